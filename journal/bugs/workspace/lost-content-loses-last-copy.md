# `sync` and `rm` removed the last copy of a content that every site had lost

- **Found by** a model, from reading the code.
- **Symptom.** After disk faults at every site, reads gave 410 `content_lost`, but `sync` and `rm` still replaced the working file, and `save PATH` stored nothing.
- **Cause.** A workspace asked for lost contents only if the layout said that the last restore was partial.
- **Fix.** The node that decides a loss, for a read or for its status, first tells every node. Its owners repeat that every 3 s, and a node believes it for a minute. Each poll has the flag, and the partial restore beside it.
- **Rejected, on paper.** Asking the site's nodes in each poll adds a round trip for every client. Taking the second round of the loss check for the announcement would set the flag forever after a failed save, whose content no version names. Sending the lost hashes would disclose them to restricted tokens.
- **Cost.** None in a healthy cluster: the flag replaced a serial request for the layout in each sync that replaces a file, and in each `save PATH`. While any content is lost, those commands send one request for each file.
- **Limit.** A loss that no node has noticed protects nothing, and a restarted node knows of one only after up to 3 s. Noticing it would need a read of each content before each removal. The expected failure is `test_rm_keeps_the_last_copy_of_a_lost_content_that_no_node_has_noticed`.
- **A version that is no head.** `save PATH` at first only warned, since a new version would compete with the successor. It now stages the bytes with that version as the parent, and commits nothing. The catalog already names the content, so it stays. Staging reaches one site, and repair copies it from there; I had assumed two, and a `verify` right after it showed that.
- **Test.** The tests with `lost_content` or `loss` in `tests/system/failures/test_absent_contents.py`.

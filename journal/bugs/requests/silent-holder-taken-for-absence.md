# A silent or lagging holder was taken for the absence of a content

- **Found by** reading the code, and reproduced by a model fixer.
- **Symptom.** `purge --hash` gave 404 for a content that only a silent node stored, and `inspect` omitted such a node without a word. The retry of a save under a full storage key got 413 at a site that lacked its content, after which a client saves it without a base, as another version.
- **Cause.** A failed call counted as an empty list, and the check of a full key asked one holder.
- **Fix.** An inspection names the nodes that failed. The purge then gets 503, and `inspect` lists them. A full key refuses a content only once every node has denied having it.
- **Cost.** Staging under a full key asks all nodes. While one is silent, only the workspace limits the key, because 503 would stop saves that two sites can take.
- **Test.** `test_purge_of_a_hash_that_only_a_silent_node_stores_is_unavailable`, `test_retry_under_a_full_storage_key_is_accepted_at_a_site_that_lacks_its_content`

A full storage key therefore accepts a content with a stated hash while a node is silent. Nothing else is safe: a first attempt and a retry whose first attempt waits at a paused node are the same request, and all nodes that answer have the same state. 413 makes the client save another version beside that attempt's, and 503 fails the save for the whole outage. A content without a hash is refused in any case. The expected failure is `test_full_storage_key_refuses_a_content_while_a_node_is_silent`.

# Leaks that no change can close

In the first three, a node or command has the same state and gets the same messages in two runs. A promise makes it answer in one, so it answers in the other.

| leak | the run in which it must answer | what was considered |
|---|---|---|
| A running node that `node remove --dead` could not reach accepts revoked tokens. | All other nodes are down or cut off. A read by id needs only a replica with the record and a node with the content. | A lease from any one peer is the weakest rule that helps, and it still ends that read. Making the removal wait for the node would make `--dead` useless. The first message from any peer ends the leak, and each revocation names the node. |
| An emptied node that no other answers shows its status to a revoked admin. | The token was never revoked. `blocked_on` is how the operator learns which nodes to start. | Accepting only the token of `cluster init` fails, since that can be revoked too. Accepting only loopback ends remote diagnosis, and admits any local user with that token. The node has no file then, so it shows its layout and counters. |
| A restore returns a content that was purged after the backup. | There was no purge. The backup, the new cluster and the operator's machine are byte for byte the same. | Encrypting each content with a key that a purge destroys only moves the problem: the keys must survive the loss of the cluster too, and so are in a backup. |

**A guess at a hidden copy.** A copy stores no content, and a content is stored once under its key. So a right guess adds no stored bytes, and a wrong one does, which a writer sees in the counters, or else in the time of the save, or in whether it fits a full disk.
Storing each save of a restricted token again would need two records of one hash under one key, and a purge and a repair that know both. Hiding the chain in the replies alone would leave those other signs; see [the options](../bugs/access/chain-depth-confirms-hidden-content.md).

**An import's save that overlaps a purge** stores a separate copy. The two requests are concurrent, so the result is that of the save followed by the purge, which leaves separately uploaded bytes. The importer has no right to erase them. The next preview of that purge lists the copy.

"""A resumable upload gets 201 for truncated content, after the node with its complete bytes was removed as dead.

Fault: a1 has the first 1,000 bytes and pauses, so the client creates the upload again at a2, and sends all 5,000. a2 is killed.
The save must not store a1's 1,000 bytes, before or after `node remove a2 --dead`.
--control: a2 restarts instead.
"""

from harness import Cluster
from support import IS_CONTROL, run_reproduction
from upload_support import create_duplicate_uploads, find_truncation, save_upload


def find_violations():
    with Cluster(site_count=2, nodes_per_site=4) as cluster:
        create_duplicate_uploads(cluster)
        cluster.stop_node("a2")
        status, reply = save_upload(cluster)
        if IS_CONTROL:
            cluster.start_node("a2")
        else:
            result = cluster.run_cli("node", "remove", "a2", "--dead")
            assert result.returncode == 0, result.stderr
        yield from find_truncation(cluster, status, reply)


run_reproduction(find_violations)

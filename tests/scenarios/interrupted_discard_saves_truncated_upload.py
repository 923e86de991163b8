"""A resumable upload gets 201 for truncated content, after an interrupted save of one of its duplicates.

Fault: only pauses of nodes. a1 has the first 1,000 bytes and pauses, so the client creates the upload again at a2, as the manual
permits, and sends all 5,000. Its save at a1 finds both uploads, and then a2 pauses. No retry may store those 1,000 bytes.
--control: a2 does not pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from support import IS_CONTROL, run_reproduction
from upload_support import create_duplicate_uploads, find_truncation, save_upload


def find_violations():
    with Cluster(site_count=2, nodes_per_site=3) as cluster, ThreadPoolExecutor(1) as executor:
        create_duplicate_uploads(cluster)
        try:
            # The pause of a3 only delays the end of the search, so that a2 can pause between the search and the save.
            cluster.send_signal("a3", signal.SIGSTOP)
            first_attempt = executor.submit(save_upload, cluster)
            time.sleep(0.5)
            if not IS_CONTROL:
                cluster.send_signal("a2", signal.SIGSTOP)
            time.sleep(0.1)
            cluster.send_signal("a3", signal.SIGCONT)
            status, reply = first_attempt.result()
        finally:
            for name in ("a2", "a3"):
                cluster.send_signal(name, signal.SIGCONT)
        yield from find_truncation(cluster, status, reply)


run_reproduction(find_violations)

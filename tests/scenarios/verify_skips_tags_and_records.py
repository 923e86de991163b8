"""`deltastore verify` succeeds although a site's copy of a tag's list of files is damaged.

A disk at site a damages a file and a tag's list. The operator follows "Damaged data": `DAMAGED` and
`PENDING` are 0, and `verify` exits with 0. Only then is a disk at the other site replaced. The tag is lost,
`PENDING` never returns to 0, and no new backup can be made.

Promise (docs/operator/failures.md): "Wait for `DAMAGED` 0 and run `deltastore verify`; until that
succeeds, erase no disk at another site." With --control only the file is damaged.

--catalog: a version's record is damaged in place of the tag, and `verify` runs with the URL of site b.
That acknowledged version then gives 404, and `cluster status` reports nothing.
"""

import os
import signal
import sys
from itertools import zip_longest

from harness import wait_until
from membership_support import Deployment, require_condition, run_reproduction
from restore_support import print_result, save_version

IS_CATALOG_DAMAGED = "--catalog" in sys.argv


def damage_record(data_directory, path):
    (log_path,) = (
        p for p in data_directory.glob("catalog-*.log") if path.encode() in p.read_bytes()
    )
    log = bytearray(log_path.read_bytes())
    log[log.index(path.encode())] ^= 1
    log_path.write_bytes(log)


def check_promise(is_control):
    with Deployment({"a": 1, "b": 1}, "recompresses = false") as deployment:

        def wait_for_cluster():
            deployment.run_setup("a1", "cluster", "status", "--wait", "60")

        contents = [os.urandom(1000) for _ in range(200)]
        entries = []
        for index, content in enumerate(contents):
            version = save_version(deployment, f"depot-{index % 2}/file-{index}", content)
            entries.append({"path": version["path"], "id": version["id"]})
        # The next scrub is due after the default scrub_interval_s of one day.
        require_condition(
            wait_until(lambda: deployment.get_status("a1")["last_scrub_time"]), "no scrub has ended"
        )
        data_directory = deployment.get_machine_path("a1") / "data"
        earlier_logs = {path: path.read_bytes() for path in data_directory.glob("content-*.log")}
        status, reply = deployment.send_request(
            "a1", "PUT", "/v1/tags/release", {"entries": entries}
        )
        require_condition(status == 201, f"the tag got status={status}: {reply}")
        wait_for_cluster()
        ((log_path, earlier_log),) = earlier_logs.items()
        pairs = enumerate(zip_longest(earlier_log, log_path.read_bytes(), fillvalue=0))
        tag_offsets = [offset for offset, (earlier, later) in pairs if earlier != later]
        require_condition(len(tag_offsets) > 2000, f"the tag changed {len(tag_offsets)} bytes")
        # The damage is not in the log's last batch.
        save_version(deployment, "game/later", os.urandom(1000))
        wait_for_cluster()
        deployment.stop_node("a1", signal.SIGTERM)
        log = bytearray(log_path.read_bytes())
        log[log.index(contents[0][500:532])] ^= 1
        if not is_control and IS_CATALOG_DAMAGED:
            damage_record(data_directory, entries[77]["path"])
        elif not is_control:
            log[tag_offsets[len(tag_offsets) // 2]] ^= 1
        log_path.write_bytes(log)
        deployment.start_node("a1")
        wait_for_cluster()

        verifier = "b1" if IS_CATALOG_DAMAGED else "a1"
        require_condition(
            wait_until(
                lambda: (
                    print_result("verify", deployment.run_cli(verifier, "verify")).returncode == 0
                ),
                interval_s=2,
            ),
            "verify did not succeed",
        )
        wait_for_cluster()
        deployment.stop_node("b1")
        deployment.erase_disk("b1")
        deployment.start_node("b1")
        result = deployment.run_cli("a1", "cluster", "status", "--wait", "15")
        print(f"status: exit status {result.returncode}: {result.stderr[-300:]}")
        version_target = "/v1/versions/{path}?version={id}".format(**entries[77])
        target = version_target if IS_CATALOG_DAMAGED else "/v1/tags/release"
        status, reply = deployment.send_request("a1", "GET", target)
        print(f"{target}: status={status} {str(reply)[:200]}")
        variables = {"DELTASTORE_RETRY_TIMEOUT_S": "3"}
        print_result(
            "backup", deployment.run_cli("a1", "backup", "create", "backup", environment=variables)
        )
        return status == 200


run_reproduction(check_promise)

"""After a restore, `rm` in a workspace of 0.3.0 deletes the only copy of a lost version, with all nodes up.

That release recorded no sentinel. `sync PATH` after the restore records one of the new history, and `rm`
then takes that one for a confirmation of every version of the workspace.

Promise (docs/artist/workspaces.md): "`rm` needs `--force` for a version that the reachable sites cannot
confirm."
DELTASTORE_RELEASE_BIN names the binary of 0.3.0.
--control: this release creates the workspace.
--status: checks that `status --remote` names the version too.
--sync: the release syncs after its save, and so may record a number that shows the restore.
"""

import os
import sys
import time

from known_support import IS_CONTROL, Deployment, require_reply, run_reproduction


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as deployment:

        def restore_backup(directory):
            deployment.reinstall_nodes(list(deployment.nodes))
            deployment.require_convergence()
            deployment.run_setup("a1", "backup", "restore", directory)

        wrapper, ann = [], deployment.root / "ann"
        if not IS_CONTROL:
            wrapper = ["sh", "-c", 'shift; exec "$0" "$@"', os.environ["DELTASTORE_RELEASE_BIN"]]
        require_reply(deployment.save_file("a1", "game/first", b"first"), 201)
        deployment.run_setup("a1", "clone", "game", "ann", wrapper=wrapper)
        deployment.run_setup("a1", "backup", "create", "older")
        (ann / "castle").write_text("the only copy")
        deployment.run_setup("a1", "save", "-m", "Add it", cwd=ann, wrapper=wrapper)
        if "--sync" in sys.argv:
            deployment.run_setup("a1", "sync", cwd=ann, wrapper=wrapper)
        restore_backup("older")

        require_reply(deployment.save_file("a1", "game/other", b"other"), 201)
        deployment.get_last_number("a1", "game")
        deployment.require_convergence()
        time.sleep(1)
        deployment.run_logged("a1", "sync", "other", cwd=ann)
        status = deployment.run_logged("a1", "status", "--remote", cwd=ann)
        if "--status" in sys.argv and "castle" not in status.stdout:
            yield "status --remote does not name the lost version"
        deployment.run_logged("a1", "rm", "castle", cwd=ann)
        if not list(ann.rglob("castle")):
            yield "rm without --force deleted the only copy of a lost version"


run_reproduction(find_faults)

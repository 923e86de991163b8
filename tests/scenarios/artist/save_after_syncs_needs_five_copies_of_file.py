"""After four syncs, `save` of a correct edit fails although three times the file's size is free.

The manual names only twice a download's size. With --control the user syncs once, after the fourth save.
"""

import sys
import traceback
from random import Random

import harness

FILE_BYTES = 20 << 20


def edit_file(path, seed):
    with open(path, "r+b") as file:
        file.seek(seed << 20)
        file.write(Random(seed).randbytes(20_000))


def check_promise():
    with harness.Cluster(site_count=2) as cluster:

        def run_command(workspace, *arguments):
            result = cluster.run_cli(*arguments, cwd=workspace)
            assert result.returncode == 0, result

        ann = cluster.clone_workspace("game", "ann")
        harness.write_file(ann / "level.bin", Random(0).randbytes(FILE_BYTES))
        run_command(ann, "save", "-m", "Add the level")
        cluster.mount_tmpfs(cluster.root / "volume", 4 * FILE_BYTES)
        bob = cluster.clone_workspace("game", "volume/bob")
        for seed in range(1, 5):
            edit_file(ann / "level.bin", seed)
            run_command(ann, "save", "-m", "Edit the level")
            if "--control" not in sys.argv or seed == 4:
                run_command(bob, "sync")
        edit_file(bob / "level.bin", 5)
        result = cluster.run_cli("save", "-m", "Edit the latest version", cwd=bob)
        print(f"expected: status=0; actual: status={result.returncode} {result.stderr}")
        return result.returncode == 0


try:
    sys.exit(int(not check_promise()))
except Exception:
    traceback.print_exc()
    sys.exit(2)

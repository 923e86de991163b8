"""`sync` advises `revert PATH` to drop an unsaved file; that exits with 0, and `sync` stays at status 3.

Trigger: two artists create the same path, and one saves it. The other follows the advice of `sync`. The same
happens to every edited file after `.deltastore/` was rebuilt. In the control the file has a saved version.
"""

from artist_support import DEPOT, IS_CONTROL, create_users, run_reproduction

PATH = "rock.bin"


def check_promise(cluster):
    artist, colleague = create_users(cluster)
    colleague.run_cli("init", DEPOT)
    colleague.write_file(PATH if IS_CONTROL else "other.bin", b"\0first")
    colleague.run_cli("save", "-m", "Add the project")
    artist.clone_depot()
    colleague.write_file(PATH, b"\0colleague")
    colleague.run_cli("save", "-m", "Save the rock")
    artist.write_file(PATH, b"\0artist")
    if f"deltastore revert {PATH}" not in artist.sync_files(statuses=(3,)).stdout:
        return True
    result = artist.run_cli("revert", PATH, statuses=None)
    sync_status = artist.sync_files(statuses=(0, 3)).returncode
    print("expected: the advised revert drops the file, or names the command that does")
    print(f"actual:   revert exits with {result.returncode}, and sync then with {sync_status}")
    return sync_status == 0 or "deltastore rm" in result.stdout + result.stderr


run_reproduction(check_promise)

"""An ignored output directory has the path of a file of the target. In the control the target does not ignore it."""

from workspace_support import *


def has_bug(cluster):
    ann, bob = create_users(
        cluster, {"build": "script", ".deltastoreignore": "other\n" if IS_CONTROL else "build/\n"}
    )
    ann.run_command("rm", "build", expected=0)
    ann.save_text(".deltastoreignore", "build/\n")
    bob.run_command("sync", expected=0)
    bob.write_text("build/output", "output")
    result = bob.run_command("sync", "--exact", "--force", "--change", 1)
    print(f"exit_status={result.returncode} {result.stderr!r}")
    assert result.returncode != 2
    return result.returncode != 0


run_reproduction(has_bug)

"""A `branch create` that a policy refuses with exit 1 leaves denials on its destination.

Trigger: the branch goes into another depot, and its message fails `--message-pattern`. The mapping
precedes the first copy, and nothing withdraws it, so files that are no branch are denied there.
The control omits the refused command.
"""

from access_support import IS_CONTROL, create_user, get_admin, run_reproduction
from harness import Cluster


def has_bug():
    with Cluster() as cluster:
        admin, vendor = get_admin(cluster), create_user(cluster, "vendor", write=["game", "engine"])
        admin.save_files("engine/main", "engine", {"core.cpp": "1"})
        admin.check_cli("access", "deny", "vendor", "engine")
        admin.check_cli("policy", "set", "game", "--message-pattern", "^GAME-[0-9]+")
        if not IS_CONTROL:
            result = admin.run_cli("branch", "create", "engine/main", "game/tools")
            assert result.returncode == 1 and "message_pattern" in result.stdout
        admin.save_files("game/tools", "tools", {"export.py": "1"}, "GAME-1 Add tools")
        admin.check_cli("access", "list")
        status = vendor.read_file("game/tools/export.py")[0]
        print(f"expected: status 200 for a file that no rule denies\nactual:   status {status}")
        return status != 200


run_reproduction(has_bug)

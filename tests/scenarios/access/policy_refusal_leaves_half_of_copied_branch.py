"""`branch create` prints "nothing was saved" for a policy's refusal, and has stored 2,000 versions.

Trigger: a branch into another depot has over 2,000 files, and a late one exceeds `--size-max`. The
depot's tree is then incomplete, so tags and pinned syncs of the depot exit with 3, and no repetition
can complete it. In the control the large file is the first of the source.
"""

from access_support import IS_CONTROL, get_admin, run_reproduction
from harness import Cluster


def has_bug():
    with Cluster() as cluster:
        admin = get_admin(cluster)
        files = {f"props/{index:05}.txt": str(index) for index in range(2100)}
        files["art/intro.mov" if IS_CONTROL else "video/intro.mov"] = "x" * 5000
        admin.save_files("library/main", "library", files)
        admin.save_files("game/main", "game", {"a.txt": "a"})
        admin.check_cli("policy", "set", "game", "--size-max", "1000")
        result = admin.run_cli("branch", "create", "library/main", "game/library")
        assert result.returncode != 0 and "size_max" in result.stdout
        status, reply = admin.send_request("GET", "/v1/list?prefix=game/library/&limit=10000")
        assert status == 200
        tag_exit = admin.run_cli("tag", "create", "game/1.0", "--prefix", "game/").returncode
        print("expected: 0 stored files, and exit 0 for a tag of the depot")
        print(f"actual:   {len(reply['files'])} stored files, and exit {tag_exit}")
        return bool(reply["files"])


run_reproduction(has_bug)

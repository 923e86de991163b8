"""`save` fails if a new file equals a saved one whose holders are down, although it has all the bytes.

Fault: two sites of three nodes, with one dead node at each: the owners of `wall.bin`. The user
duplicates that file with the operating system, and saves it together with an unrelated file.

Promise: a save needs a quorum and a content holder at two sites, and continues at another
holder when one is down. With --control the new file differs from the saved one in 1,000 bytes.

Needs nothing but the binary.
"""

from harness import Cluster, write_file
from storage_support import edit_bytes, generate_bytes, list_holders, run_main


def main(is_control):
    with Cluster(site_count=2, nodes_per_site=3) as cluster:
        assert cluster.wait_for_convergence()
        workspace, content = cluster.root / "workspace", generate_bytes(1, 100_000)
        write_file(workspace / "wall.bin", content)
        assert cluster.run_cli("init", "game", cwd=workspace).returncode == 0
        assert cluster.run_cli("save", "-m", "first", cwd=workspace).returncode == 0
        assert cluster.wait_for_convergence()
        for holder in list_holders(cluster, "game/wall.bin"):
            cluster.stop_node(holder["node"])

        write_file(workspace / "wall2.bin", edit_bytes(content, 1) if is_control else content)
        write_file(workspace / "notes.txt", "unrelated work")
        result = cluster.run_cli("save", "-m", "second", cwd=workspace, timeout_s=120)
        print(f"save exited with status={result.returncode}: {result.stderr.strip()[-100:]}")
        return int(result.returncode != 0)


run_main(main)

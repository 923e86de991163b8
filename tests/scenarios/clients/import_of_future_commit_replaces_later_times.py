"""One commit with a future author time makes `import git` give all later commits the present time, silently.

Trigger: the second of four commits was made on a machine with a wrong clock (2090). The control dates it 2020.
With `--exact`, a warning is not enough: the later commits must keep their times.
"""

import sys

from clients_support import IS_CONTROL, Cluster, print_command, run_git, run_script
from harness import read_tree, write_file


def check_promise():
    with Cluster() as cluster:
        repository = cluster.root / "repository"
        repository.mkdir()
        run_git(repository, "init", "-b", "main")
        for index, year in enumerate([2019, 2020 if IS_CONTROL else 2090, 2021, 2022], 1):
            write_file(repository / "level.txt", f"commit {index}")
            run_git(repository, "add", "-A")
            run_git(
                repository,
                "commit",
                "-m",
                f"Commit {index}",
                variables={"GIT_AUTHOR_DATE": f"{year}-01-01T00:00:00Z"},
            )
        result = print_command(cluster, "import", "git", repository, "game")
        print_command(cluster, "changes", "game")
        cluster.run_command("clone", "game", "build", "--at", "2021-06-01T00:00:00Z")
        content = read_tree(cluster.root / "build")["level.txt"]
        is_reported = result.returncode != 0 or "warning" in result.stdout + result.stderr
        print(
            f"expected: b'commit 3' at 2021-06-01, or a warning; actual: {content} is_reported={is_reported}"
        )
        return content == b"commit 3" or (is_reported and "--exact" not in sys.argv)


run_script(check_promise)

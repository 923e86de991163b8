"""`blame` shows "the change that introduced each line of a text, across renames and branches".

Trigger: both branches edit different lines of one file, and a third user merges them. `blame` names the
merge and its author for the branch's line. The control leaves the file unchanged in the destination; then
`blame` names the branch's change and its author.
"""

import json

from reports_support import IS_CONTROL, create_branches, run_checked, run_reproduction, save_files

PATH = "player.gd"
BASE = "".join(f"var field_{index} = 0\n" for index in range(12))


def check_promise(cluster):
    author_token, merger_token = (
        cluster.create_token(user, write=["game"]) for user in ("author", "merger")
    )
    main, dev = create_branches(cluster, {PATH: BASE})
    save_files(
        cluster,
        main,
        {"other.gd" if IS_CONTROL else PATH: BASE.replace("field_1 = 0", "field_1 = 1")},
    )
    save_files(cluster, dev, {PATH: BASE.replace("field_9 = 0", "field_9 = 9")}, token=author_token)
    run_checked(cluster, "merge", "game/dev", cwd=main, token=merger_token)
    run_checked(cluster, "save", "-m", "Merge dev", cwd=main, token=merger_token)
    line = json.loads(run_checked(cluster, "blame", PATH, "--json", cwd=main).stdout)["lines"][9]
    assert line["text"] == "var field_9 = 9\n", line
    print(
        f"expected author='author' for text={line['text']!r}; actual author={line['author']!r} path={line['path']!r}"
    )
    return line["author"] == "author"


run_reproduction(check_promise)

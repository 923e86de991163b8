"""The texts and steps that the scripts on stale edits share."""

from workspace_support import User

INITIAL = "".join(f"setting_{index} = {index * 7919}\n" for index in range(30))
EDITED_BY_BOB = INITIAL.replace("setting_5 =", "edit_of_bob =")
EDITED_BY_ANN = INITIAL.replace("setting_25 =", "edit_of_ann =")


def save_rename(user: User) -> None:
    user.run_command("mv", "old", "new", expected=0)
    user.run_command("save", "-m", "rename", expected=0)


def is_stale_edit_accepted(user: User, path: str) -> bool:
    """Saves an edit of INITIAL at `path`, whose working file is EDITED_BY_BOB."""
    assert user.read_text(path) == EDITED_BY_BOB
    result = user.save_text(path, EDITED_BY_ANN, expected=None)
    print(f"exit_status={result.returncode} {result.stdout!r}")
    return result.returncode == 0

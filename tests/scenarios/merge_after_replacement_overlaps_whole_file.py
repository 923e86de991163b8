"""`draft` is moved over `hero` while a colleague edits it. In the control `draft` never had the bytes of `hero`."""

from workspace_support import *

TEMPLATE = "".join(f"line {index}\n" for index in range(9))


def has_bug(cluster):
    files = {"hero": "other\n" if IS_CONTROL else TEMPLATE, "draft": TEMPLATE}
    ann, bob = create_users(cluster, files)
    text = TEMPLATE.replace("line 2", "draft")
    ann.save_text("draft", text)
    bob.run_command("sync", expected=0)
    ann.run_command("rm", "hero", expected=0)
    ann.run_command("mv", "draft", "hero", expected=0)
    ann.save_text("hero", text.replace("line 5", "ann"))
    bob.save_text("draft", text + "bob\n", expected=3)
    bob.run_command("sync", expected=3)
    bob.run_command("resolve", "draft", "--into", "hero", expected=3)
    result = bob.run_command("resolve", "hero")
    print(f"exit_status={result.returncode} {bob.read_text('hero')!r}")
    return bob.read_text("hero") != text.replace("line 5", "ann") + "bob\n"


run_reproduction(has_bug)

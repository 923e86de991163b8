"""W18: the ignore file applies, and a CR is a line end in a file that also has LF.

Trigger: in such a file, a pattern that ends with CR is followed by two empty CR lines, or by one empty CRLF line.
If the pattern keeps a trailing CR, `save` publishes its files. The control has no empty lines.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    line_end = b"\r" if IS_CONTROL else b"\r\r\r"
    harness.write_file(main.root / ".deltastoreignore", b"*.key" + line_end + b"Build/\r*.log\n")
    main.create_texts("a.txt", "private.key", "Build/output")
    is_stored = "private.key" in main.run_command("save", "-m", "Add").stdout
    return report_result("private.key is ignored", f"is_stored={is_stored}", not is_stored)


run_reproduction(check_promise, site_count=2)

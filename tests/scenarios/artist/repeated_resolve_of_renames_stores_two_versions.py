"""A `resolve` of two concurrent renames that is repeated after exit 4 stores its deletion twice, as two heads (W6).

Trigger: the replies to the first command's save are lost. `--lost-request` loses the requests instead.
With `--colleague`, the other user resolves the same conflict before the repetition. `--control` loses nothing.
"""

import sys

from known_support import (
    IS_CONTROL,
    Deployment,
    FaultProxy,
    require_condition,
    require_reply,
    run_reproduction,
)


def find_faults():
    with Deployment({"a": 1, "b": 1}) as deployment:
        first = deployment.create_workspace(
            "a1", "game", "first", {"old.bin": b"\0content" * 100, "other.txt": "x"}
        )
        deployment.run_setup("a1", "clone", "game", "second")
        second = deployment.root / "second"
        for workspace, name in ((first, "one.bin"), (second, "two.bin")):
            deployment.run_setup("a1", "mv", "old.bin", name, cwd=workspace)
            deployment.run_cli("a1", "save", "-m", "Rename", cwd=workspace)
        for workspace in (first, second):
            deployment.run_cli("a1", "sync", cwd=workspace)
        is_failing = [not IS_CONTROL]

        def is_dropped(method, target, *_):
            return is_failing[0] and (
                method == "DELETE" or (method == "POST" and target.startswith("/v1/changes"))
            )

        hook_name = "before_request" if "--lost-request" in sys.argv else "before_reply"
        proxy = FaultProxy(deployment.get_url("a1"), **{hook_name: is_dropped})
        arguments = ("resolve", "old.bin", "-m", "Repeated")
        result = deployment.run_logged(proxy, *arguments, cwd=second)
        require_condition(result.returncode == (0 if IS_CONTROL else 4), result.stderr)
        is_failing[0] = False
        if "--colleague" in sys.argv:
            deployment.run_logged("a1", "resolve", "old.bin", "-m", "Colleague", cwd=first)
        deployment.run_logged(proxy, *arguments, cwd=second)
        versions = require_reply(deployment.send_request("a1", "GET", "/v1/log/game/old.bin"), 200)[
            "versions"
        ]
        repeated = [
            (version["id"], version["parents"])
            for version in versions
            if version["message"] == "Repeated"
        ]
        if len(repeated) > 1:
            yield f"one repeated command stored {len(repeated)} versions: {repeated}"


run_reproduction(find_faults)

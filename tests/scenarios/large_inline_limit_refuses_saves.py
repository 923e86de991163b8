"""`settings.inline_bytes_max` above 64 MiB is accepted, and the node then cannot store contents between the two sizes.

Only site c has the setting, at 128 MiB. A save of 70 MiB at site a is acknowledged, and site c never gets it.
A refusal of the setting passes. --control: the setting is 32 MiB. Needs root (network namespace, nft).
"""

import os

from membership_support import Deployment, SetupError, run_reproduction
from restore_support import print_result, save_version


def check_promise(is_control):
    option = f"config.settings.inline_bytes_max = {(32 if is_control else 128) << 20}"
    try:
        deployment = Deployment(dict.fromkeys("abc", 1), node_options={"c1": option})
    except SetupError as error:
        if "inline_bytes_max" in str(error):
            return True
        raise
    with deployment:
        save_version(deployment, "game/level.map", os.urandom(70 << 20))
        status = print_result(
            "cluster status", deployment.run_cli("a1", "cluster", "status", "--wait", 25)
        )
        print(
            "wan_bytes_sent:",
            {name: deployment.get_status(name)["wan_bytes_sent"] for name in deployment.nodes},
        )
        reply = deployment.save_file("c1", "game/other.map", os.urandom(70 << 20))
        print(f"a save at site c: {str(reply)[:200]}")
        return status.returncode == 0 and reply[0] == 201


run_reproduction(check_promise)

"""A node that resumes executes `site mark-lost` and `token revoke --user` again, after the operator has undone them.

One node of site a is paused. The CLI sends each command to it, hedges to another node, and exits. The operator then runs
`site rejoin c` and creates a new token for the user. The node resumes and serves the requests in its socket buffers.
Each node of the site takes a turn, because the CLI's cached layout decides which one it asks first.
Promise: (pauses), M7, M9, S9. --control: the node is paused after the commands. Needs root (network namespace, nft).
"""

import signal

from harness import wait_until
from membership_support import Deployment, require_condition, run_reproduction

SITE_NODES = ["a1", "a2", "a3"]


def check_promise(is_control):
    with Deployment({"a": 3, "b": 1, "c": 1}) as deployment:

        def wait_for_state(state):
            require_condition(
                wait_until(lambda: deployment.get_site_states("b1")["c"] == state),
                f"c is not {state}",
            )

        deployment.run_setup(SITE_NODES, "token", "create", "--user", "ada")
        for name in SITE_NODES * (1 if is_control else 2):
            process = deployment.processes[name]
            if not is_control:
                process.send_signal(signal.SIGSTOP)
            result = deployment.run_cli(SITE_NODES, "token", "revoke", "--user", "ada")
            require_condition(result.returncode in (0, 4), result.stderr)
            deployment.run_setup(SITE_NODES, "site", "mark-lost", "c", "--yes")
            process.send_signal(signal.SIGSTOP)
            wait_for_state("lost")
            deployment.run_setup("b1", "site", "rejoin", "c")
            wait_for_state("active")
            token = deployment.run_setup("b1", "token", "create", "--user", "ada").stdout.strip()
            process.send_signal(signal.SIGCONT)

            def read_state():
                return deployment.get_site_states("b1")["c"], deployment.send_request(
                    "b1", "GET", "/v1/whoami", token=token
                )[0]

            wait_until(lambda: read_state() == ("lost", 401), 5)
            site_state, token_status = read_state()
            print(
                f"after node={name} resumed: site c is {site_state}; the new token gets status={token_status}"
            )
            if site_state != "active" or token_status == 401:
                return False
        return True


run_reproduction(check_promise)

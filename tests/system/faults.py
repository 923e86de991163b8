"""Wrong clocks, and nodes that miss messages."""

from pathlib import Path

from cluster import Cluster, Node, gather_results


def create_clock_variables(offset_s: int) -> dict[str, str]:
    """Return the environment variables that shift the clock of a process."""
    libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    assert libraries, "install the package faketime"
    variables = {"LD_PRELOAD": str(libraries[0]), "FAKETIME": f"{offset_s:+}"}
    return variables | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}


async def restart_with_clock_offset(cluster: Cluster, node: Node, offset_s: int) -> None:
    """Restart node under libfaketime. Its later restarts have the true time again."""
    variables = map("=".join, create_clock_variables(offset_s).items())
    command = node.command
    cluster.kill_nodes([node])
    node.command = ["env", *variables, *command]
    cluster.restart_nodes([node])
    node.command = command
    await cluster.wait_until_converged()


async def pause_until_down(cluster: Cluster, node: Node) -> None:
    """Pause node, and return once a call of each other node has failed, so none queues messages."""
    cluster.pause_nodes([node])
    clients = [other.client for other in cluster.nodes if other is not node]
    await gather_results(client.send_request("GET", "/v1/cluster") for client in clients)

"""A running node that was cut off and then removed with `--dead` serves files to a revoked token.

--control: the node is neither cut off nor removed.
Needs root, unshare and nft.
"""

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction


def find_faults():
    with Deployment({"a": 3, "b": 1, "c": 1}) as cluster:
        paths = [f"game/plan{index}" for index in range(40)]
        versions = [require_reply(cluster.save_file("a1", p, p.encode()), 201) for p in paths]
        token = cluster.create_token("ada")
        cluster.require_convergence()
        if not IS_CONTROL:
            cluster.cut_links(["a3"], [name for name in cluster.nodes if name != "a3"])
            cluster.run_setup("a1", "node", "remove", "a3", "--dead")

        def read_status(name, version):
            target = f"/v1/files/{version['path']}?version={version['id']}"
            return cluster.send_request(name, "GET", target, token=token)[0]

        def revoke_token():
            cluster.send_request("a1", "DELETE", "/v1/user-tokens/ada")
            return read_status("a1", versions[0]) == 401

        require_condition(wait_until(revoke_token), "the revocation has no effect")
        if any(read_status("a3", version) == 200 for version in versions):
            yield "a3 serves a file to the revoked token"


run_reproduction(find_faults)

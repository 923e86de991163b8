"""A user, a workspace or a backup that has used one half of a split cluster goes on at the other.

Two sites that cannot reach each other force each other's loss, and each adds a site. No node can know
of the other half, so only the fork id of a client can prevent a second grant of one lock.
Needs root, unshare and nft.
"""

import os
import re
import shutil
import sys
from pathlib import Path

from harness import wait_until
from known_support import Deployment, require_condition, require_reply, run_reproduction

sys.path.insert(0, os.environ["DELTASTORE_PYTHON_SOURCE"])
import deltastore

PATH = "game/hero.psd"


def recover_site(cluster, name, lost_site, new_site, directory):
    """Makes the site of the node `name` and `new_site` a cluster of their own."""
    cluster.directory, new_name = directory, f"{new_site}1"
    cluster.run_setup(name, "site", "mark-lost", lost_site, "--force", "--yes", "--dir", directory)
    cluster.append_to_topology(new_name, new_site)
    cluster.cut_links([new_name], set(cluster.nodes) - {name, new_name})
    cluster.run_setup(name, "site", "add", new_site, "--dir", directory)
    cluster.install_node(new_name)
    cluster.start_node(new_name)
    require_condition(
        wait_until(lambda: cluster.save_file(name, f"other/{name}", b"work")[0] == 201, 90),
        f"node={name} accepts no save",
    )


def find_faults():
    with Deployment({"a": 1, "b": 1}) as cluster:

        def run_as(user, name, *arguments, **keywords):
            environment = {"DELTASTORE_CONFIG_DIR": str(cluster.root / user)}
            environment["DELTASTORE_RETRY_TIMEOUT_S"] = "1"
            return cluster.run_logged(name, *arguments, environment=environment, **keywords)

        def is_refused(result):
            return result.returncode != 0 and "another half of the cluster" in result.stderr

        def lock_in_python(user, name):
            os.environ["DELTASTORE_CONFIG_DIR"] = str(cluster.root / user)
            client = deltastore.Client(cluster.get_url(name), cluster.token)
            try:
                client.lock_files(f"game/{user}.psd", workspace=name)
            except deltastore.ForkedError as error:
                return str(error)
            return "granted"

        workspace = cluster.create_workspace("a1", "game", "workspace", {"hero.psd": b"hero"})
        earlier_workspace = shutil.copytree(workspace, cluster.root / "earlier")
        cluster.require_convergence()
        copy = shutil.copytree(cluster.directory, cluster.root / "copy")
        cluster.cut_links(["a1"], ["b1"])
        recover_site(cluster, "a1", "b", "c", cluster.directory)
        for user, arguments in [
            ("ann", ("get", PATH, "-o", cluster.root / "output")),
            ("bob", ("edit", "hero.psd")),
            ("eve", ("backup", "create", cluster.root / "backup")),
        ]:
            result = run_as(user, "a1", *arguments, cwd=workspace if user == "bob" else None)
            require_condition(result.returncode == 0, result.stderr)
        require_condition(lock_in_python("kim", "a1") == "granted", "no lock at a1")
        if not is_refused(run_as("ann", "b1", "ls", "game/")):
            yield "a site that has missed the recovery answers a user who has seen it"

        recover_site(cluster, "b1", "a", "d", copy)
        for user in ("ann", "kim"):
            if not is_refused(run_as(user, "b1", "changes", "game")):
                yield f"the second half gives its numbers to user={user}"
            if f"delete file='{cluster.root / user}" not in lock_in_python(user, "b1"):
                yield f"the second half does not refuse the Python client of user={user}"
        if not is_refused(run_as("eve", "b1", "backup", "create", cluster.root / "backup")):
            yield "the second half continues the backup of the first"
        (workspace / "hero.psd").write_bytes(b"edited")
        refusal = run_as("new", "b1", "save", "-m", "Edit", cwd=workspace)
        if not is_refused(refusal):
            yield "the second half accepts a workspace of the first"
        require_reply(cluster.send_request("b1", "GET", f"/v1/files/{PATH}"), 200)

        for name, arguments, directory in [
            ("c1", ("ls", "game/"), None),
            ("b1", ("backup", "create", cluster.root / "second"), None),
            ("b1", ("sync",), earlier_workspace),
        ]:
            if run_as("lee" if directory else "ann", name, *arguments, cwd=directory).returncode:
                yield f"node={name} refuses {arguments=}"
        for file in re.findall(r'file="([^"]+)"', refusal.stderr):
            Path(file).unlink()
        if run_as("new", "b1", "save", "-m", "Edit", cwd=workspace).returncode != 0:
            yield "the remedy of the refusal does not work"


run_reproduction(find_faults)

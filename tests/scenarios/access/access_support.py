"""A cluster with one home directory for each user, and the exit statuses of a reproduction."""

import json
import subprocess
import sys
import traceback
from urllib.parse import quote

import harness

IS_CONTROL = "--control" in sys.argv


class User:
    def __init__(self, cluster, name, token, site="a"):
        self.cluster, self.name, self.token, self.site = cluster, name, token, site
        self.home = cluster.root / "homes" / name
        self.home.mkdir(parents=True, exist_ok=True)

    def get_environment(self):
        return self.cluster.get_environment(self.site, self.token) | {
            "HOME": str(self.home),
            "XDG_CACHE_HOME": str(self.home / "cache"),
            "DELTASTORE_CONFIG_DIR": str(self.home / "config"),
        }

    def start_cli(self, *arguments, cwd=None):
        return subprocess.Popen(
            [harness.BINARY, *map(str, arguments)],
            cwd=cwd or self.home,
            text=True,
            env=self.get_environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def run_cli(self, *arguments, cwd=None, is_logged=True):
        """Returns the completed process, whose `stdout` includes its stderr."""
        result = subprocess.run(
            [harness.BINARY, *map(str, arguments)],
            cwd=cwd or self.home,
            text=True,
            env=self.get_environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            timeout=150,
        )
        if is_logged:
            print(
                f"{self.name}$ deltastore {' '.join(map(str, arguments))[:200]} -> exit {result.returncode}"
            )
            for line in result.stdout.splitlines()[:12]:
                print(f"    {line[:260]}")
        return result

    def check_cli(self, *arguments, **keywords):
        result = self.run_cli(*arguments, **keywords)
        assert result.returncode == 0, (
            f"arguments={arguments} gave exit={result.returncode}: {result.stdout}"
        )
        return result

    def clone_workspace(self, prefix, name, *options):
        self.check_cli("clone", prefix, name, *options)
        return self.home / name

    def send_request(self, method, path, body=None, node=None, **keywords):
        return self.cluster.send_request(
            method, path, body, node or f"{self.site}1", self.token, **keywords
        )

    def read_file(self, path, **keywords):
        return self.send_request("GET", f"/v1/files/{quote(path)}", **keywords)

    def save_files(self, prefix, name, files, message="Add files"):
        """Saves `files`, {relative path: content}, from a new workspace, and returns its root."""
        root = self.home / name
        root.mkdir()
        for path, content in files.items():
            harness.write_file(root / path, content)
        self.check_cli("init", prefix, cwd=root, is_logged=False)
        self.check_cli("save", "-m", message, cwd=root, is_logged=False)
        return root


def get_admin(cluster, site="a"):
    return User(cluster, "admin", cluster.token, site)


def create_user(cluster, name, site="a", **rights):
    return User(cluster, name, cluster.create_token(name, **rights), site)


def create_rule(effect, user, path, right="read"):
    return {
        "add_rule": {
            "rule": {"effect": effect, "subject": {"user": user}, "right": right, "path": path}
        }
    }


def edit_access(cluster, *edits):
    status, reply = cluster.send_request("POST", "/v1/access", {"edits": list(edits)})
    assert status == 200 and not reply["unconfirmed_nodes"], json.dumps(reply)


def run_reproduction(has_bug):
    """Exits with 1 if `has_bug()` is true, with 0 if it is false, and with 2 after an exception."""
    try:
        status = int(bool(has_bug()))
    except BaseException:
        traceback.print_exc()
        status = 2
    print(["the promise holds", "BUG", "the set-up failed"][status], flush=True)
    sys.exit(status)

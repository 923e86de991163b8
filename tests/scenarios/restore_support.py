"""Shared steps of the reproductions that use `Deployment`."""

import json

from membership_support import require_condition


def print_result(label, result):
    print(
        f"{label}: exit status {result.returncode}: {(result.stdout + result.stderr).strip()[:1800]}"
    )
    return result


def save_version(deployment, path, content, parent=None, node="a1"):
    status, body = deployment.save_file(
        node, path, content, f"?parent={parent['id']}" if parent else ""
    )
    require_condition(status == 201, f"the save of path={path} got status={status}: {body}")
    return body.get("version", body)


def read_version(deployment, node, version, token=None):
    return deployment.send_request(
        node, "GET", f"/v1/files/{version['path']}?version={version['id']}", token=token
    )


def run_json(deployment, node, *arguments):
    return json.loads(deployment.run_setup(node, "--json", *arguments).stdout)

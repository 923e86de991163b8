"""Abandoned downloads take a node's free space with temporary files, and saves then get 507.

Promise (docs/operator/failures.md): a save gets 507 only if its holders or its node are full.
--control: no download begins.
"""

import itertools
import random
import shutil
import subprocess

from known_support import IS_CONTROL, Deployment, require_reply, run_reproduction

MEBIBYTE = 1 << 20
# What a large content must leave free.
RESERVED_BYTES = 64 * MEBIBYTE


def find_faults():
    deployment, generator = Deployment({"a": 1, "b": 1}), random.Random(1)
    volume = deployment.get_machine_path("a1") / "data"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", volume], check=True)
    deployment.mounts.append(volume)
    with deployment:
        shared, version_ids = generator.randbytes(16 * MEBIBYTE), []
        for _ in range(7):
            query = f"?parent={version_ids[-1]}" if version_ids else ""
            content = shared + generator.randbytes(16 * MEBIBYTE)
            reply = deployment.save_file("a1", "game/level", content, query)
            version_ids.append(require_reply(reply, 201)["id"])
        deployment.require_convergence()
        print(f"free_mebibytes={shutil.disk_usage(volume).free // MEBIBYTE}")
        for version_id, base_id in itertools.permutations(version_ids, 2):
            entry = {"path": "game/level", "id": version_id, "base": base_id, "chunk": 0}
            if not IS_CONTROL and shutil.disk_usage(volume).free >= RESERVED_BYTES:
                reply = deployment.send_request("a1", "POST", "/v1/read", {"entries": [entry]})
                require_reply(reply, 200)
        print(f"free_mebibytes={shutil.disk_usage(volume).free // MEBIBYTE}")
        status, body = deployment.save_file("a1", "game/other", generator.randbytes(8 * MEBIBYTE))
        if status != 201:
            yield f"a save of 8 MiB got status={status}: {body}"


run_reproduction(find_faults)

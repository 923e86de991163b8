"""An HTTP upload of an edited zip stores and sends megabytes where the CLI needs kilobytes.

No fault. A 17 MiB zip has a stored member (audio), a deflated member (a scene of 9 MiB of text) and
another stored member (video). Ten bytes are inserted into the scene, and the file is saved with
`PUT /v1/files`, as curl and the Python client do.

Promise: a local edit of a file with deflate compression stores and sends little more than
the edit. With --control the same versions are saved with `deltastore put`, and take about 10 KiB.

Needs nothing but the binary.
"""

import io
import json
import random
import zipfile

from harness import Cluster, write_file
from storage_support import MIB, generate_bytes, list_holders, run_main, save_version

PATH = "game/level.zip"
DELTA_BYTES_MAX = 256 << 10


def create_archive(scene):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        archive.writestr(
            zipfile.ZipInfo("music.ogg"), generate_bytes(1, 9 * MIB), zipfile.ZIP_STORED
        )
        archive.writestr(zipfile.ZipInfo("scene.txt"), scene, zipfile.ZIP_DEFLATED)
        archive.writestr(
            zipfile.ZipInfo("video.mp4"), generate_bytes(2, 4 * MIB), zipfile.ZIP_STORED
        )
    return output.getvalue()


def main(is_control):
    generator = random.Random(1)
    words = [
        bytes(generator.choices(b"abcdefghijklmnopqrstuvwxyz", k=3 + index % 9))
        for index in range(3000)
    ]
    scene = b" ".join(generator.choices(words, k=9 * MIB // 7))
    with Cluster() as cluster:
        assert cluster.wait_for_convergence()
        first = save_version(cluster, PATH, create_archive(scene))
        assert cluster.wait_for_convergence()
        initial_wan_bytes = cluster.get_status("a1")["wan_bytes_sent"]
        edited = create_archive(scene[:MIB] + b"a new word" + scene[MIB:])
        if is_control:
            write_file(cluster.root / "level.zip", edited)
            result = cluster.run_cli("put", "--json", "--parent", first["id"], "level.zip", PATH)
            second = json.loads(result.stdout)
        else:
            second = save_version(cluster, PATH, edited, first)
        assert cluster.wait_for_convergence()
        site_wan_bytes = (cluster.get_status("a1")["wan_bytes_sent"] - initial_wan_bytes) // 2
        stored_bytes = max(
            content["stored_bytes"]
            for holder in list_holders(cluster, PATH)
            for content in holder["contents"]
            if content["hash"] == second["hash"]
        )
        print(f"size={len(edited)} stored_bytes={stored_bytes} wan_bytes_per_site={site_wan_bytes}")
        return int(max(stored_bytes, site_wan_bytes) > DELTA_BYTES_MAX)


run_main(main)

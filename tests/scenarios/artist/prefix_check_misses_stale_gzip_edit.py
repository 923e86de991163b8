"""`save` accepts a stale edit of a gzip file that reverses 95% of the colleague's change.

Promise W13. Both users imported the same 100 KB asset, and bob also replaced 2 MB near the end.
A check that decodes only a prefix takes the first change for the whole change.
--control: ann has not imported the asset.
"""

import gzip
import random

from workspace_support import IS_CONTROL, create_users, run_reproduction

GENERATOR = random.Random(2)


def create_objects(size):
    template = b"--- !u!4 &%d\nTransform:\n  m_Pos: {x: %.4f, y: %.4f, z: %.4f}\n"
    return b"".join(
        template % (GENERATOR.randrange(10**9), *(GENERATOR.random() for _ in range(3)))
        for _ in range(size // 80)
    )


def compress_parts(*parts):
    return gzip.compress(b"".join(parts), 1, mtime=0)


def has_bug(cluster):
    sizes = (200_000, 9_000_000, 2_000_000, 1_000_000, 100_000, 2_000_000, 200)
    start, middle, replaced, end, asset, bob_edit, ann_edit = map(create_objects, sizes)
    ann, bob = create_users(cluster, {"scene.gz": compress_parts(start, middle, replaced, end)})
    bob.save_text("scene.gz", compress_parts(start, asset, middle, bob_edit, end))
    ann.run_command("sync", expected=0)
    content = compress_parts(ann_edit, start, b"" if IS_CONTROL else asset, middle, replaced, end)
    result = ann.save_text("scene.gz", content, expected=None)
    head = gzip.decompress(cluster.send_request("GET", "/v1/files/game/scene.gz")[1])
    print(f"exit_status={result.returncode} has_edit_of_bob={bob_edit in head}")
    return bob_edit not in head


run_reproduction(has_bug)

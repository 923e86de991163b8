"""`save` accepts a stale edit of a Zstandard file that has nothing of the colleague's change.

Promise W13. The file has frames of 64 KiB. Ann and bob each insert a different record of 2,000 bytes.
Both insertions move all later frame boundaries alike, so chunks that are cut at those
boundaries count as parts of bob's change that ann has kept. --control: ann's record has 2,500 bytes.
"""

import random
import subprocess

from workspace_support import IS_CONTROL, create_users, run_reproduction

FRAME_BYTES = 64 << 10


def compress_frames(content):
    frames = []
    for offset in range(0, len(content), FRAME_BYTES):
        part = content[offset : offset + FRAME_BYTES]
        command = ["zstd", "-1", f"--stream-size={len(part)}"]
        frames.append(subprocess.check_output(command, input=part))
    return b"".join(frames)


def has_bug(cluster):
    generator = random.Random(1)
    initial = generator.randbytes(2 << 20).hex().encode()
    bob_record = generator.randbytes(1000).hex().encode()
    ann_record = generator.randbytes(1250 if IS_CONTROL else 1000).hex().encode()
    ann, bob = create_users(cluster, {"scene.zst": compress_frames(initial)})
    bob.save_text("scene.zst", compress_frames(initial[:320_000] + bob_record + initial[320_000:]))
    ann.run_command("sync", expected=0)
    content = compress_frames(initial[:300_000] + ann_record + initial[300_000:])
    result = ann.save_text("scene.zst", content, expected=None)
    head = cluster.send_request("GET", "/v1/files/game/scene.zst")[1]
    head = subprocess.check_output(["zstd", "-d"], input=head)
    print(f"exit_status={result.returncode} has_edit_of_bob={bob_record in head}")
    return bob_record not in head


run_reproduction(has_bug)

"""`save` accepts a stale edit of an uncompressed file that has nothing of the colleague's change.

Promise W13. Ann and bob each insert a different record of 2,000 bytes into a file of 32 MiB.
The check cuts a chunk at each multiple of 1 MiB. Both insertions move the bytes at those cuts alike,
so the cut chunks count as parts of bob's change that ann has kept. --control: ann's record has 2,500 bytes.
"""

import random

from workspace_support import IS_CONTROL, create_users, run_reproduction


def has_bug(cluster):
    generator = random.Random(1)
    initial, bob_record = generator.randbytes(32 << 20), generator.randbytes(2000)
    ann_record = generator.randbytes(2500 if IS_CONTROL else 2000)
    ann, bob = create_users(cluster, {"level.bin": initial})
    bob.save_text("level.bin", initial[:9_000_000] + bob_record + initial[9_000_000:])
    ann.run_command("sync", expected=0)
    content = initial[:2_500_000] + ann_record + initial[2_500_000:]
    result = ann.save_text("level.bin", content, expected=None)
    head = cluster.send_request("GET", "/v1/files/game/level.bin")[1]
    print(f"exit_status={result.returncode} has_edit_of_bob={bob_record in head}")
    return bob_record not in head


run_reproduction(has_bug)

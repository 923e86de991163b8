"""With `--on-conflict newest`, a clone of a subdirectory uses another head of the lockable file.

Trigger: `.deltastorelockable` has two heads, and the one with the higher number has the earlier time, as after an
import or with clocks that differ. A clone of the depot takes the higher number, and a clone below that file takes the
later time. In the control both orders agree.
"""

import os
from urllib.parse import urlencode

from leads_support import IS_CONTROL, User, run_reproduction

NAME, PATH = ".deltastorelockable", "main/castle.blend"


def check_promise(cluster):
    artist = User(cluster, "artist")
    artist.create_project({NAME: "*.png\n", PATH: b"\0first"})
    [parent] = artist.list_heads(NAME)
    for message, content, query in [
        ("First", b"*.psd\n", {}),
        ("Second", b"*.blend\n", {} if IS_CONTROL else {"time": parent["time"]}),
    ]:
        target = f"/v1/files/game/{NAME}?{urlencode({'parent': parent['id'], 'message': message, **query})}"
        status, reply = cluster.send_request("PUT", target, content)
        assert status == 201, reply
        artist.wait_for_change(message)
    whole, part = User(cluster, "whole"), User(cluster, "part")
    whole.clone_prefix("--change", 3, "--on-conflict", "newest", statuses=(0, 3))
    part.clone_prefix("--change", 3, "--on-conflict", "newest", prefix="game/main", statuses=(0, 3))
    bits = [
        bool(os.stat(path).st_mode & 0o200)
        for path in (whole.root / PATH, part.root / "castle.blend")
    ]
    print("expected: equal write bits in both clones")
    print(f"actual:   is_writable={bits} in the clones of game and game/main")
    return bits[0] == bits[1]


run_reproduction(check_promise)

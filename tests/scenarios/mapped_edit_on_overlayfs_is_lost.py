"""On overlayfs, a client in another PID namespace misses a mapped edit, and replaces the mapped file.

Fault: none. The workspace is on overlayfs, and the client runs in its own PID namespace, as in a container. An
editor outside it maps two files shared, and closes their descriptors.
1. It writes a page, `save` stores that, and it writes the page again. `save` then exits with 0 and stores nothing.
2. `sync` replaces the other mapped file with a colleague's version and exits with 0, so what the editor writes
   next reaches no file.
Promise: writes through memory mappings are detected, also on overlayfs, and what a program writes to
a file that it has open is in the working file, or is kept and reported by `sync` and `save`.
--control: the client runs in the editor's PID namespace.
Needs root, unshare, nft and overlayfs, with TMPDIR on a disk.
"""

import ctypes
import json
import mmap
import os
import subprocess
import time

from harness import write_file
from known_support import IS_CONTROL, Deployment, require_condition, run_reproduction

FILE_BYTES = 8192
WRAPPER = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--mount-proc"]
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]


def map_file(path):
    """Maps `path` shared. Unlike the module mmap, it keeps no descriptor."""
    descriptor = os.open(path, os.O_RDWR)
    address = LIBC.mmap(
        None, FILE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    os.close(descriptor)
    return (ctypes.c_char * FILE_BYTES).from_address(address)


def find_faults():
    with Deployment({"a": 1, "b": 1}) as cluster:
        lower, upper, work, merged = (
            cluster.root / name for name in ("lower", "upper", "work", "merged")
        )
        for directory in (lower, upper, work, merged):
            directory.mkdir()
        subprocess.run(
            [
                "mount",
                "-t",
                "overlay",
                "-o",
                f"lowerdir={lower},upperdir={upper},workdir={work}",
                "overlay",
                merged,
            ],
            check=True,
        )
        cluster.mounts.append(merged)
        ann = cluster.create_workspace(
            "a1", "game", "ann", {"scene.bin": bytes(FILE_BYTES), "level.bin": b"\1" * FILE_BYTES}
        )
        bob = merged / "bob"
        cluster.run_setup("a1", "clone", "game", bob)
        run_client = lambda *arguments: (
            cluster.run_logged("a1", *arguments, cwd=bob, wrapper=WRAPPER).returncode
        )
        scene, level = map_file(bob / "scene.bin"), map_file(bob / "level.bin")
        try:
            scene[:6] = b"edit 1"
            time.sleep(0.1)
            require_condition(run_client("save", "-m", "First edit") == 0, "the first save failed")
            scene[:6] = b"edit 2"
            status = run_client("save", "-m", "Second edit")
            head = cluster.send_request("a1", "GET", "/v1/files/game/scene.bin")[1][:6]
            if status == 0 and head != b"edit 2":
                yield f"save exits with 0, the head starts with {head}, and the file with {(bob / 'scene.bin').read_bytes()[:6]}"
            write_file(ann / "level.bin", b"\2" * FILE_BYTES)
            cluster.run_setup("a1", "save", "-m", "Edit", cwd=ann)
            status = run_client("sync", "level.bin")
            level[:6] = b"edit 3"
            if (bob / "level.bin").read_bytes()[:6] == b"edit 3":
                return
            for arguments in (["sync"], ["save", "-m", "Third edit"]):
                result = cluster.run_logged("a1", "--json", *arguments, cwd=bob, wrapper=WRAPPER)
                reported = [
                    (write["path"], (bob / write["file"]).read_bytes())
                    for write in json.loads(result.stdout).get("late_writes", [])
                ]
                if (result.returncode, reported) != (3, [("level.bin", bytes(level))]):
                    yield f"sync exits with {status} and replaces a mapped file, and {arguments[0]} does not report the editor's next write"
        finally:
            for mapping in (scene, level):
                LIBC.munmap(mapping, ctypes.c_size_t(FILE_BYTES))


run_reproduction(find_faults)

"""The shipped systemd unit refuses no system call of a node.

Trigger: a node runs under the `SystemCallFilter` of `deploy/deltastore.service`, and reads a large content that
is not in the page cache. The filter refuses `mincore`, and `is_cached` takes the refusal for "every page is
cached". So the ordered loads of 4 MiB blocks for rotating disks never run. The script applies the unit's filter
with libseccomp, as systemd does, and lists the calls that it refuses. The control runs without the filter.
"""

import ctypes
import errno
import os
import re
import subprocess
import sys
from pathlib import Path

UNIT_PATH = Path("deploy/deltastore.service").resolve()
ALLOW_ACTION = 0x7FFF0000
ERROR_ACTION = 0x00050000


def expand_call_names(names):
    for name in names:
        if name.startswith("@"):
            listing = subprocess.run(
                ["systemd-analyze", "syscall-filter", name],
                capture_output=True,
                text=True,
                check=True,
            )
            lines = [line.strip() for line in listing.stdout.splitlines()[1:]]
            yield from expand_call_names(
                line for line in lines if line and not line.startswith("#")
            )
        else:
            yield name


def list_allowed_calls():
    """Returns None if the unit has no allow list."""
    values = re.findall(r"^SystemCallFilter=(.+)$", UNIT_PATH.read_text(), re.MULTILINE)
    allowed = [name for value in values if not value.startswith("~") for name in value.split()]
    denied = [name for value in values if value.startswith("~") for name in value[1:].split()]
    return (
        set(expand_call_names(["@default", *allowed])) - set(expand_call_names(denied))
        if allowed
        else None
    )


def execute_with_filter(command):
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(ERROR_ACTION | errno.EPERM))
    for name in list_allowed_calls():
        number = library.seccomp_syscall_resolve_name(name.encode())
        if number >= 0:
            assert library.seccomp_rule_add(context, ALLOW_ACTION, number, 0) == 0, name
    assert library.seccomp_load(context) == 0
    os.execv(command[0], command)


def evict_files(directory):
    for path in Path(directory).rglob("*"):
        if path.is_file():
            with open(path, "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_promise():
    allowed_calls = list_allowed_calls()
    with harness.Cluster("--set", "content_cache_bytes=0") as cluster:
        content = os.urandom(24 << 20)
        assert cluster.send_request("PUT", "/v1/files/game/scene.bin", content)[0] == 201
        assert cluster.wait_for_convergence()
        cluster.stop_node("a1")
        evict_files(cluster.nodes["a1"]["data_directory"])
        trace_path = cluster.root / "trace"
        wrapper = ["strace", "-D", "-f", "-qq", "-s", "0", "-o", str(trace_path)]
        if allowed_calls and not IS_CONTROL:
            wrapper += [sys.executable, __file__, "--execute"]
        cluster.start_node("a1", wrapper=wrapper)
        assert cluster.wait_for_convergence()
        assert cluster.send_request("GET", "/v1/files/game/scene.bin") == (200, content)
        cluster.stop_node("a1")
        trace = trace_path.read_text()
    trace = trace[trace.rindex("execve(") :]
    failed_calls = re.findall(r"^\d+ +(?:<\.\.\. )?(\w+).* = -1 EPERM", trace, re.MULTILINE)
    refused_calls = [name for name in failed_calls if allowed_calls and name not in allowed_calls]
    print("expected: the unit's filter refuses no call of the node")
    print(
        f"actual:   refused_calls={ {name: refused_calls.count(name) for name in set(refused_calls)} }, "
        f"ordered_block_loads={trace.count('MADV_HUGEPAGE')}"
    )
    return not refused_calls


if sys.argv[1:2] == ["--execute"]:
    execute_with_filter(sys.argv[2:])

import harness
from review_support import IS_CONTROL, run_reproduction

run_reproduction(check_promise)

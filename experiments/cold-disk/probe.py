#!/usr/bin/env python3
"""Times plain system calls on a disk, for the rooflines: probe.py DIRECTORY"""

import mmap
import os
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

BLOCK_BYTES = 4 << 20
FILE_BYTES = 32 << 20
LINK_BYTES = 256 << 10
# An idle disk's cap allows a burst, and so does each operation of measure.py.
IDLE_S = 0.4


def count_requests(directory: Path) -> tuple[int, int, int]:
    """Return the reads, the writes and the flushes of the device that holds `directory`."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    fields = list(map(int, path.read_text().split()))
    return fields[0], fields[4] - fields[15], fields[15]


class Probe:
    def __init__(self, directory: Path) -> None:
        self.path = directory / "probe"
        self.path.write_bytes(os.urandom(FILE_BYTES) * 2)
        self.file = os.open(self.path, os.O_RDWR)
        self.direct_file = os.open(self.path, os.O_RDONLY | os.O_DIRECT)
        # Huge pages are physically contiguous, so the device takes them in one request.
        self.buffer = mmap.mmap(-1, 2 * BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
        self.buffer.madvise(mmap.MADV_HUGEPAGE)
        self.buffer.write(bytes(2 * BLOCK_BYTES))

    def measure_calls(self, name: str, run_calls: Callable[[], object]) -> None:
        rows = []
        for _ in range(3):
            os.fsync(self.file)
            os.posix_fadvise(self.file, 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(IDLE_S)
            before, start_time = count_requests(self.path), time.time()
            run_calls()
            duration_ms = 1000 * (time.time() - start_time)
            counts = [end - start for start, end in zip(before, count_requests(self.path))]
            rows.append("{:.0f} ms ({}r {}w {}f)".format(duration_ms, *counts))
        print(f"{name}:", ", ".join(rows))

    def read_blocks(self, file: int, byte_count: int = FILE_BYTES) -> None:
        for offset in range(0, byte_count, BLOCK_BYTES):
            length = min(BLOCK_BYTES, byte_count - offset)
            os.preadv(file, [memoryview(self.buffer)[:length]], offset)

    def read_links(self, count: int, length: int) -> None:
        for _ in range(count):
            offset = FILE_BYTES + random.randrange(FILE_BYTES // LINK_BYTES) * LINK_BYTES
            os.preadv(self.direct_file, [memoryview(self.buffer)[:length]], offset)

    def read_chain(self, snapshot_mib: int, saves: bool) -> None:
        self.read_links(6, LINK_BYTES)
        self.read_blocks(self.direct_file, snapshot_mib << 20)
        if saves:
            self.write_and_sync(0, LINK_BYTES)

    def read_buffered(self) -> None:
        with self.path.open("rb") as file:
            self.read_blocks(file.fileno())

    def read_mapped(self) -> None:
        with mmap.mmap(self.file, FILE_BYTES, prot=mmap.PROT_READ) as mapping:
            mapping.madvise(mmap.MADV_HUGEPAGE)
            sum(mapping[offset] for offset in range(0, FILE_BYTES, mmap.PAGESIZE))

    def write_and_sync(self, offset: int | None, length: int, count: int = 1) -> None:
        for _ in range(count):
            end = os.fstat(self.file).st_size
            os.pwrite(self.file, bytes(length), end if offset is None else offset)
            os.fdatasync(self.file)


def main() -> None:
    probe = Probe(Path(sys.argv[1]))
    probe.measure_calls("100 reads of 4 KiB", partial(probe.read_links, 100, 4096))
    probe.measure_calls("32 MiB, O_DIRECT", partial(probe.read_blocks, probe.direct_file))
    probe.measure_calls("32 MiB, buffered", probe.read_buffered)
    probe.measure_calls("32 MiB, mapped", probe.read_mapped)
    for snapshot_mib in (6, 23):
        for saves in (False, True):
            name = f"6 links and {snapshot_mib} MiB, saves={saves}"
            probe.measure_calls(name, partial(probe.read_chain, snapshot_mib, saves))
    probe.measure_calls("20 synced appends", partial(probe.write_and_sync, None, 4096, 20))
    probe.measure_calls("20 synced overwrites", partial(probe.write_and_sync, 0, 4096, 20))
    probe.path.unlink()


if __name__ == "__main__":
    main()

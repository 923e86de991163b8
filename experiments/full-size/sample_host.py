"""Prints one JSON line a second with this machine's counters of CPU time, traffic and disk use."""

import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_counters() -> dict[str, int]:
    """CPU times are in ticks of 10 ms; those of a program include the children that it has reaped."""
    counters = Counter(
        dict(zip(CPU_FIELDS, map(int, read_rows("/proc/stat")[0][1:]), strict=False))
    )
    for row in read_rows("/proc/net/dev")[2:]:
        counters[f"received_bytes {row[0]}"] = int(row[1])
        counters[f"sent_bytes {row[0]}"] = int(row[9])
    for row in read_rows("/proc/diskstats"):
        if Path("/sys/block", row[2], "device").exists():
            counters["disk_read_bytes"] += int(row[5]) * 512
            counters["disk_written_bytes"] += int(row[9]) * 512
            counters["disk_busy_ms"] += int(row[12])
    for path in Path("/proc/pressure").glob("*"):
        with suppress(OSError):
            counters[f"{path.name}_stall_us"] = int(read_rows(str(path))[0][-1].split("=")[1])
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
            ticks = sum(map(int, fields.split()[11:15]))
            if ticks >= 100:
                counters[f"program {name}"] += ticks
    return counters


while True:
    print(json.dumps({"time": time.time(), **read_counters()}), flush=True)
    time.sleep(1)

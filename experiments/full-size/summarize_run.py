"""Prints the waits, the phases and the machines' use of a `studio-day` or a `standard-load`.

Each directory is named after one machine, such as `a1` or `artists-a1`. Its files, plain or in xz,
are `host.jsonl` from sample_host.py, a generator's `samples.csv` and `samples.phases.jsonl`, or a
node's log `node.jsonl`. With `host.jsonl`, one has `start`, the Unix time at which the load began.
"""

import argparse
import csv
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean, median


@dataclass
class Phase:
    machine: str
    kind: str
    subject: str
    start_ms: float
    end_ms: float


@dataclass
class Sample:
    machine: str
    row: dict[str, str]

    def get_number(self, column: str) -> float:
        return float(self.row[column])

    def compute_ratio(self) -> float:
        return self.get_number("latency_ms") / self.get_number("limit_ms")


def read_lines(path: Path) -> list[str]:
    if path.exists():
        return path.read_text().splitlines()
    path = path.with_name(path.name + ".xz")
    return lzma.decompress(path.read_bytes()).decode().splitlines() if path.exists() else []


def compute_quantile(values: Iterable[float], quantile: float) -> float:
    values = sorted(values)
    return values[min(len(values) - 1, int(quantile * len(values)))]


def load_traces(machines: dict[str, Path]) -> dict[str, list[Phase]]:
    traces = defaultdict(list)
    for machine, directory in machines.items():
        lines = read_lines(directory / "node.jsonl") + read_lines(
            directory / "samples.phases.jsonl"
        )
        for line in lines:
            if '"trace_id"' in line and line.startswith("{"):
                event = json.loads(line)
                end_ms = datetime.fromisoformat(event["timestamp"]).timestamp() * 1e3
                start_ms = end_ms - event["duration_us"] / 1e3
                phase = Phase(machine, event["kind"], event["subject"], start_ms, end_ms)
                traces[str(event["trace_id"])].append(phase)
    return traces


def align_clocks(traces: dict[str, list[Phase]]) -> None:
    """Shifts each machine's clock so that the middle of a call is that of its service."""
    differences = defaultdict(list)
    for phases in traces.values():
        calls, services = defaultdict(list), defaultdict(list)
        for phase in phases:
            if phase.kind in ("request", "handle"):
                (calls if phase.kind == "request" else services)[""].append(phase)
            elif phase.kind in ("call", "wan_call"):
                calls[phase.subject].append(phase)
            elif phase.kind == "serve":
                services[f"{phase.subject} {phase.machine}"].append(phase)
        for key, (call, *others) in calls.items():
            if not others and len(services[key]) == 1:
                service = services[key][0]
                excess_ms = (call.end_ms - call.start_ms) - (service.end_ms - service.start_ms)
                if excess_ms > 0:
                    offset_ms = service.start_ms - call.start_ms - excess_ms / 2
                    differences[call.machine, service.machine].append((excess_ms, offset_ms))
    offsets: dict[str, float] = {}
    edges = [(*pair, min(values)[1]) for pair, values in differences.items()]
    edges += [(second, first, -offset_ms) for first, second, offset_ms in edges]
    for _ in range(10):
        estimates = defaultdict(list)
        for first, second, offset_ms in edges:
            if first in offsets:
                estimates[second].append(offsets[first] + offset_ms)
        offsets = {name: median(values) for name, values in estimates.items()} | {edges[0][0]: 0.0}
    for phases in traces.values():
        for phase in phases:
            phase.start_ms -= offsets.get(phase.machine, 0)
            phase.end_ms -= offsets.get(phase.machine, 0)


def get_site(machine: str) -> str:
    return machine.split("-")[-1][0]


def name_activity(site: str, active: list[Phase]) -> str:
    """Names the innermost activity of one instant."""
    local = {phase.kind for phase in active if get_site(phase.machine) == site}
    remote = {phase.kind for phase in active if get_site(phase.machine) != site}
    if not local & {"request", "handshake"}:
        return "client alone"
    if "handle" not in local:
        return "connect, TLS, LAN"
    if local & {"job", "queue"}:
        return "local job" if "job" in local else "local queue"
    if "wan_call" in local:
        if remote & {"job", "queue"}:
            return "remote job" if "job" in remote else "remote queue"
        return "remote commit" if "serve" in remote else "WAN"
    return "local call" if "call" in local else "handler, client's body"


def attribute_time(sample: Sample, phases: list[Phase]) -> Counter[str]:
    command = next(phase for phase in phases if phase.kind == "command")
    handlers = [phase.machine for phase in phases if phase.kind == "handle"]
    site = get_site(handlers[0] if handlers else sample.machine)
    phases = [replace(p, machine=site) if p.machine == sample.machine else p for p in phases]
    commits = [
        phase
        for phase in phases
        if phase.kind == "serve" and phase.subject.endswith(("Replicate", "CommitAtSite"))
    ]
    last_ends = {
        get_site(phase.machine): phase.end_ms for phase in sorted(commits, key=lambda p: p.end_ms)
    }
    first_site = min(last_ends, key=last_ends.__getitem__, default=None)
    phases = [p for p in phases if first_site is None or get_site(p.machine) in (site, first_site)]
    bounds = {time for phase in phases for time in (phase.start_ms, phase.end_ms)}
    times: defaultdict[str, float] = defaultdict(float)
    for start, end in pairwise(
        sorted(t for t in bounds if command.start_ms <= t <= command.end_ms)
    ):
        active = [phase for phase in phases if phase.start_ms <= start and end <= phase.end_ms]
        times[name_activity(site, active)] += end - start
    times["generator's lag"] = sample.get_number("lag_ms")
    times["start and exit"] = sample.get_number("latency_ms") - sum(times.values())
    return Counter(times)


def print_waits(samples: list[Sample]) -> None:
    groups = defaultdict(list)
    for sample in samples:
        groups[sample.row["actor"], sample.row["kind"]].append(sample)
    for (actor, kind), group in sorted(groups.items(), reverse=True):
        done = [sample for sample in group if sample.row["has_failed"] == "false"] or group
        waits = [
            compute_quantile((s.get_number("latency_ms") for s in done), q) for q in (0.5, 0.99)
        ]
        ratios = [compute_quantile(map(Sample.compute_ratio, done), q) for q in (0.5, 0.9, 0.99)]
        slowest = sorted(map(Sample.compute_ratio, done))[len(done) * 19 // 20 :]
        print(
            f"  {actor:10} {kind:8} count={len(group):<6} "
            f"failed={sum(s.row['has_failed'] == 'true' for s in group):<4} "
            f"MB={sum(s.get_number('size') for s in done) / 1e6:<8.0f} "
            "ms p50/p99={:.0f}/{:.0f}  wait/limit p50/p90/p99={:.2f}/{:.2f}/{:.2f}".format(
                *waits, *ratios
            ),
            f"slowest 5%={mean(slowest):.2f}",
        )


def print_phases(samples: list[Sample], traces: dict[str, list[Phase]]) -> None:
    for kind in ("Save", "SaveNew", "Read", "Poll"):
        group = [s for s in samples if s.row["kind"] == kind and s.row["trace_id"] in traces]
        group.sort(key=Sample.compute_ratio)
        count = len(group)
        parts = {
            "middle fifth": group[count * 2 // 5 : count * 3 // 5],
            "slowest 2%": group[count * 49 // 50 :],
        }
        for label, part in parts.items():
            totals = sum((attribute_time(s, traces[s.row["trace_id"]]) for s in part), Counter())
            if part:
                limit_ms = mean(sample.get_number("limit_ms") for sample in part)
                text = ", ".join(
                    f"{name} {ms / len(part):.0f}" for name, ms in totals.most_common()
                )
                print(
                    f"  {kind} {label}: {totals.total() / len(part):.0f} ms, limit {limit_ms:.0f}: {text}"
                )


def print_machines(machines: dict[str, Path], start_s: float, end_s: float) -> None:
    rates: defaultdict[tuple[str, str], dict[str, float]] = defaultdict(dict)
    for machine, directory in machines.items():
        rows = [json.loads(line) for line in read_lines(directory / "host.jsonl")]
        rows = [row for row in rows if start_s <= row["time"] <= end_s]
        role = machine.split("-")[0] if "-" in machine else "node"
        for name in rows[-1] if len(rows) > 1 else []:
            increase = sum(
                max(0, b.get(name, 0) - a.get(name, b.get(name, 0))) for a, b in pairwise(rows)
            )
            unit = (
                1e6
                if "bytes" in name or name.endswith("_us")
                else 1e3
                if name.endswith("_ms")
                else 100
            )
            rates[role, name][machine] = increase / unit / (rows[-1]["time"] - rows[0]["time"])
    for (role, name), values in sorted(rates.items()):
        largest = max(values, key=values.__getitem__)
        if values[largest] > 0.05 and name != "time":
            half, most = (compute_quantile(values.values(), q) for q in (0.5, 0.9))
            print(
                f"  {role:5} {name:28} p50={half:<7.2f} p90={most:<7.2f} max={values[largest]:.2f} at {largest}"
            )


def print_slowest(samples: list[Sample], traces: dict[str, list[Phase]], count: int) -> None:
    traced = [sample for sample in samples if sample.row["trace_id"] in traces]
    for sample in sorted(traced, key=Sample.compute_ratio, reverse=True)[:count]:
        print(f"\n{sample.machine} ratio={sample.compute_ratio():.1f}", *sample.row.values())
        phases = sorted(traces[sample.row["trace_id"]], key=lambda phase: phase.start_ms)
        origin_ms = next(phase.start_ms for phase in phases if phase.kind == "command")
        for phase in phases:
            if phase.end_ms - phase.start_ms > sample.get_number("latency_ms") / 12:
                subject = "::".join(phase.subject.replace("::{{closure}}", "").split("::")[-2:])
                print(
                    f"  {phase.start_ms - origin_ms:6.0f} +{phase.end_ms - phase.start_ms:<5.0f}",
                    f"{phase.machine} {phase.kind} {subject[:60]}",
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--phase-s", type=int, required=True, help="the length of each period")
    parser.add_argument(
        "--slowest", nargs=3, metavar=("PERIOD", "KIND", "COUNT"), help="print these traces"
    )
    arguments = parser.parse_args()
    machines = {path.name: path for path in arguments.directories}
    traces, periods = load_traces(machines), defaultdict(list)
    align_clocks(traces)
    for machine, directory in machines.items():
        for row in csv.DictReader(read_lines(directory / "samples.csv")):
            periods[int(float(row["start_s"]) // arguments.phase_s)].append(Sample(machine, row))
    if arguments.slowest:
        index, kind, count = arguments.slowest
        print_slowest([s for s in periods[int(index)] if s.row["kind"] == kind], traces, int(count))
        return
    start_paths = [directory / "start" for directory in machines.values()]
    start_s = next((int(path.read_text()) for path in start_paths if path.exists()), 0)
    for index, samples in sorted(periods.items()):
        if len(samples) > len(periods[0]) / 4:
            print(f"period {index}; CPU in cores, bytes in MB/s, stalls and busy times as shares")
            print_waits(samples)
            print_phases(samples, traces)
            print_machines(
                machines, *(start_s + (index + step) * arguments.phase_s for step in (0, 1))
            )


main()

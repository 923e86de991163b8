"""Records a load on a cluster, audits the cluster afterwards, and checks the records.

`run` does all of that on one machine, and needs root. It ends by erasing a node at every site.

The cluster must be empty, and the clients' clocks must agree within 0.1 s. At one site, also run
`branch` beside the load, and `purge` before the audits; `scan` then searches a node for purged bytes.
After a client's power loss, run it again with a new output, and keep the outputs on a volume that
loses nothing.

On separate machines, run `load`, `workspaces` and `projects` for each site while faults are injected. After recovery run `audit` for
each site, with a cluster file of the remaining nodes, and then `check` on all records. A further
record describes the faults that change what is expected, in Unix seconds:

    {"kind": "isolation", "site": "a", "start": 100.0, "end": 120.0}
    {"kind": "unresponsive", "nodes": ["b1"], "start": 130.0, "end": 145.0}
    {"kind": "blocked_audit", "nodes": ["a1"], "start": 135.0, "end": 145.0}
    {"kind": "disconnected", "nodes": ["b1"], "start": 130.0, "end": 145.0}
    {"kind": "available", "name": "b1 paused", "sites": ["a", "b"], "isolated_sites": ["c"],
     "failed_nodes": ["b1"], "start": 130.0, "end": 145.0}
    {"kind": "no_faults", "start": 200.0, "end": 270.0}

During `available`, everything must work at `sites`, and catalog reads at `isolated_sites`, except
through `failed_nodes`.
A `disconnected` node, which is paused or cut from others, may serve a purged content.
`blocked_audit` lasts from the restart of `nodes` until a node that was then down answers again.
`no_faults` is over a minute of load, at whose end parity must be current.
"""

import argparse
import gzip
import json
import os
import signal
import sys
from collections import Counter
from pathlib import Path

from audit import audit_site, audit_tags
from branches import create_branch
from checks import ALL_CHECKS
from commands import Commands
from encoded_saves import EncodedSaves
from fault_run import FaultRun
from history import History
from large_saves import LargeSaves
from load import Load, Loop
from local_cluster import LocalCluster
from locks_load import LocksLoad
from numbers_load import NumbersLoad
from operations import run_operation
from projects import run_projects
from purges import PurgeLoad, scan_directories
from recorder import Json, Recorder
from workspace_users import create_loops

COUNTED_FIELDS = {
    "fault": "name",
    "project_step": "action",
    "project_tree": "reader",
    "mounted_tree": "site",
    "access_probe": "route",
    "farm_exit": "exit_status",
}
NAMESPACE_VARIABLE = "INDEPENDENT_CHECK_HAS_NAMESPACES"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    names = ("load", "workspaces", "branch", "operate", "purge", "audit", "scan", "check")
    load, workspaces, branch, operate, purge, audit, scan, check = map(commands.add_parser, names)
    projects, run = map(commands.add_parser, ("projects", "run"))
    for command in (load, workspaces, projects, branch, operate, purge, audit, scan):
        command.add_argument("--cluster", type=Path, required=True, help="a cluster.json")
        command.add_argument("--ca-file", type=Path)
        command.add_argument("--site", required=True)
        command.add_argument("--output", type=Path, required=True, help="a new record file")
    load.add_argument("--binary", type=Path, help="also run `put` and `get` of this executable")
    for command in (load, workspaces, projects, branch, operate, purge):
        command.add_argument("--duration-s", type=float, default=600, help="or until SIGTERM")
    for command in (workspaces, projects, branch, operate, run):
        command.add_argument("--binary", type=Path, required=True)
    workspaces.add_argument("--directory", type=Path, required=True, help="new, or of a cut run")
    for command in (workspaces, run):
        command.add_argument("samples", type=Path, nargs="*", help="real-size assets to edit")
    projects.add_argument("--directory", type=Path, required=True)
    projects.add_argument("--proxy-keys", type=Path, help="a node's directory, for the proxy's TLS")
    run.add_argument("--directory", type=Path, required=True, help="new; it keeps the records")
    run.add_argument("--seed", type=int, required=True, help="chooses the faults, not the load")
    run.add_argument("--duration-s", type=float, default=300, help="of the faults")
    run.add_argument("--nodes-per-site", type=int, default=4)
    load.add_argument("--thread-count", type=int, default=24)
    load.add_argument("--pause-s", type=float, default=0.25, help="mean time between operations")
    for command in (load, run):
        command.add_argument(
            "--large-pause-s", type=float, default=5, help="mean time between large saves"
        )
    audit.add_argument("--timeout-s", type=float, default=180, help="timeout for convergence")
    audit.add_argument(
        "--backup-start", type=float, help="for a restored cluster: when its backup began"
    )
    audit.add_argument("--tags-only", action="store_true", help="for a site's second client")
    operate.add_argument("arguments", nargs="+", help="after --, such as: node remove a2")
    scan.add_argument("directories", type=Path, nargs="+", help="data directories of nodes")
    audit.add_argument(
        "records", type=Path, nargs="+", help="load records, with every site's projects"
    )
    check.add_argument("records", type=Path, nargs="+")
    return parser.parse_args()


def read_events(paths: list[Path]) -> list[Json]:
    events = []
    for path in paths:
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
            events += [json.loads(line) for line in lines]
    return events


def report_checks(history: History) -> int:
    """Prints the counts and the first violations of each check, and returns their number."""
    for kind in sorted({event["kind"] for event in history.replies}):
        statuses = Counter(e["status"] for e in history.get_events(kind) if "status" in e)
        print(f"{kind}: {dict(sorted(statuses.items()))}")
    for kind, name in COUNTED_FIELDS.items():
        print(f"{kind}: {dict(Counter(event[name] for event in history.get_events(kind)))}")
    print(f"{len(history.replies)} replies, {len(history.acknowledged_times)} versions saved")
    violation_count = 0
    for check in ALL_CHECKS:
        violations = list(check(history))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations", *violations[:5], sep="\n  ")
    return violation_count


def run_with_faults(arguments: argparse.Namespace) -> int:
    """Continues in new namespaces, whose mounts, firewall rules and processes end with it."""
    if not os.environ.get(NAMESPACE_VARIABLE):
        os.environ[NAMESPACE_VARIABLE] = "1"
        namespaces = ["--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    directory = arguments.directory.resolve()
    directory.mkdir()
    cluster = LocalCluster(arguments.binary.resolve(), directory, arguments.nodes_per_site)
    run = FaultRun(cluster, arguments.seed, arguments.samples)
    run.run_phases(arguments.duration_s, arguments.large_pause_s)
    return 1 if report_checks(History(read_events(sorted(directory.glob("*.jsonl"))))) else 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "run":
        return run_with_faults(arguments)
    if arguments.command == "check":
        return 1 if report_checks(History(read_events(arguments.records))) else 0
    recorder = Recorder(arguments.cluster, arguments.ca_file, arguments.site, arguments.output)
    if arguments.command == "load":
        load = Load(recorder, arguments.duration_s)
        loops: list[Loop] = [(LargeSaves(load).save_file, arguments.large_pause_s)] * 2
        loops.append((EncodedSaves(load).save_file, 1.8 * arguments.large_pause_s))
        numbers = NumbersLoad(load)
        loops += [(numbers.read_position, 0.2), (LocksLoad(load).edit_locked_files, 0.4)] * 2
        loops += [(numbers.save_successor, 0.5), (numbers.compete_for_tag, 0)]
        purges = PurgeLoad(load)
        loops += [(purges.edit_file, 0.3), (purges.purge_recent_version, 3)]
        loops.append((numbers.read_asset_range, 1))
        signal.signal(signal.SIGTERM, load.stop_operations)
        if arguments.binary:
            commands = Commands(load, arguments.binary, arguments.ca_file)
            loops.append((commands.edit_file, arguments.large_pause_s / 5))
        load.run_threads(arguments.thread_count, arguments.pause_s, loops)
    elif arguments.command == "workspaces":
        load = Load(recorder, arguments.duration_s)
        signal.signal(signal.SIGTERM, load.stop_operations)
        commands = Commands(load, arguments.binary, arguments.ca_file)
        load.run_loops(create_loops(commands, arguments.directory, arguments.samples))
    elif arguments.command == "projects":
        commands = Commands(
            Load(recorder, arguments.duration_s), arguments.binary, arguments.ca_file
        )
        run_projects(commands, arguments.directory, arguments.proxy_keys)
    elif arguments.command == "branch":
        load = Load(recorder, arguments.duration_s)
        create_branch(Commands(load, arguments.binary, arguments.ca_file))
    elif arguments.command == "operate":
        load = Load(recorder, arguments.duration_s)
        commands = Commands(load, arguments.binary, arguments.ca_file)
        return run_operation(commands, arguments.arguments)
    elif arguments.command == "purge":
        PurgeLoad(Load(recorder, arguments.duration_s)).purge_assets()
    elif arguments.command == "scan":
        scan_directories(recorder, arguments.directories)
    elif arguments.tags_only:
        audit_tags(recorder, read_events(arguments.records))
    else:
        if arguments.backup_start:
            recorder.labels = {"backup": arguments.backup_start}
        audit_site(recorder, read_events(arguments.records), arguments.timeout_s)
    return 0


if __name__ == "__main__":
    sys.exit(main())

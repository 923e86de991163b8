"""Shows that the checkers can fail: plants each bug in a copy of the tree and simulates it.

Usage: python3 crates/simulation/plant_bugs.py [BUG]...
"""

import collections
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "target" / "planted"
SEED_COUNT = 200

# Each bug has the checker that must catch it, and edits of the form (file, old text, new text).
BUGS: dict[str, tuple[str, list[tuple[str, str, str]]]] = {
    "acknowledge-content-before-sync": (
        "Durability",
        [("cluster/src/content/holder.rs", "self.sync_store(StoreKind::Content).await?;", "")],
    ),
    "acknowledge-record-before-sync": (
        "Durability",
        [("cluster/src/catalog/commit.rs", "node.sync_store(StoreKind::Catalog).await?;", "")],
    ),
    "acknowledge-with-one-site": (
        "TwoSites",
        [
            (
                "cluster/src/save/rounds.rs",
                "self.deliver_to_first_site(delivery, partition).await?",
                "self.deliver_to_first_site(delivery, partition).await.unwrap_or_default()",
            )
        ],
    ),
    "skip-catch-up": (
        "OwnSaves",
        [
            (
                "cluster/src/catalog/catch_up.rs",
                "let mut blocked_on = BTreeSet::new();",
                (
                    "self.mark_ready(view, start_id, &partitions)?;"
                    "let mut blocked_on = BTreeSet::new();"
                ),
            )
        ],
    ),
    "accept-delta-without-base": (
        "Durability",
        [
            (
                "cluster/src/content/fetch.rs",
                "if let Some(transfer) = transfer.filter(has_base) {",
                (
                    "if transfer.as_ref().is_some_and(|transfer| !has_base(transfer)) {return Ok(());}"
                    "if let Some(transfer) = transfer.filter(has_base) {"
                ),
            ),
            ("cluster/src/content/holder.rs", "node.has_content(id)", "true"),
        ],
    ),
    "depth-17": (
        "Depth",
        [
            ("model/src/limits.rs", "CHAIN_DEPTH_MAX: u8 = 16", "CHAIN_DEPTH_MAX: u8 = 17"),
            (
                "store/src/content/policy.rs",
                "= match policy {",
                "= match BasePolicy::PeriodicSnapshot {",
            ),
        ],
    ),
    "drop-a-head": (
        "OwnSaves",
        [
            (
                "cluster/src/catalog/heads.rs",
                "Ok(Heads { versions, position })",
                "Ok(Heads { versions: versions.into_iter().take(2).collect(), position })",
            )
        ],
    ),
    "ignore-generations": (
        "OwnSaves",
        [("cluster/src/catalog/commit.rs", "fixed_generation == Some(vote.generation)", "true")],
    ),
    "refuse-after-commit": (
        "Refusal",
        [("cluster/src/save/delivery.rs", "self.0.load(Ordering::SeqCst) > 0", "false")],
    ),
    "not-found-from-one-site": (
        "FalseError",
        [
            (
                "cluster/src/catalog/lookup.rs",
                "let sites: Vec<_> = view.get_source_sites().collect();",
                "let sites = vec![view.get_site()];",
            )
        ],
    ),
    "list-without-snapshot": (
        "Atomicity",
        [
            (
                "cluster/src/catalog/listing.rs",
                "|position| position.sequence",
                "|_| node.catalog.get_position().sequence",
            )
        ],
    ),
    "skip-anti-entropy": (
        "Convergence",
        [("cluster/src/catalog/mod.rs", "self.spawn_task(self.clone().run_anti_entropy());", "")],
    ),
}


def copy_sources(edits: list[tuple[str, str, str]]) -> None:
    """Writes only the files that differ, so that Cargo rebuilds little."""
    listing = ["git", "ls-files", "Cargo.*", "crates"]
    for name in subprocess.check_output(listing, cwd=ROOT, text=True).splitlines():
        content = (ROOT / name).read_bytes()
        for path, old, new in edits:
            if name == f"crates/{path}":
                if old.encode() not in content:
                    sys.exit(f"{name} no longer contains {old!r}; update this bug")
                content = content.replace(old.encode(), new.encode(), 1)
        target = COPY / name
        if not target.exists() or target.read_bytes() != content:
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(content)


def count_violations(action: str, arguments: list[str], pattern: str) -> collections.Counter[str]:
    """Runs `cargo ACTION` and counts the checkers that `pattern` finds in its output."""
    options = ["--quiet", "--release", "--package", "deltastore-simulation"]
    command = ["cargo", action, *options, *arguments]
    result = subprocess.run(command, cwd=COPY, check=False, capture_output=True, text=True)
    violations = collections.Counter(re.findall(pattern, result.stdout, re.MULTILINE))
    if result.returncode != 0 and not violations:
        sys.exit(f"cargo {action} failed:\n{result.stderr}")
    return violations


def main() -> int:
    missed_count = 0
    for name in sys.argv[1:] or BUGS:
        if name not in BUGS:
            sys.exit(f"unknown bug {name!r}; choose from {', '.join(BUGS)}")
        checker, edits = BUGS[name]
        copy_sources(edits)
        seed_arguments = ["--", "run", "--seed-count", str(SEED_COUNT)]
        seeds = count_violations("run", seed_arguments, r"^seed \d+: (\w+)")
        scenarios = count_violations("test", ["--test", "scenarios"], r"checker: (\w+)")
        is_caught = checker in seeds + scenarios
        missed_count += not is_caught
        print(f"{name}: {'caught' if is_caught else 'MISSED'} by {checker}")
        print(f"  seeds of {SEED_COUNT}: {dict(seeds)}; scenarios: {dict(scenarios)}", flush=True)
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())

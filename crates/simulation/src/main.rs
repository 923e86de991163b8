//! Runs a range of seeds, or replays one with a trace.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use deltastore_simulation::{get_elapsed_time, run_seed, run_seeds};
use tracing_subscriber::fmt::format::Writer;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs a range of seeds, and prints each violation and the totals.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// Defaults to the number of processors.
        #[arg(long)]
        thread_count: Option<std::num::NonZeroUsize>,
    },
    /// Runs one seed and prints its events.
    Replay {
        seed: u64,
        /// `info` shows faults and saves, `debug` adds reads and failures, `trace` every call.
        #[arg(long, default_value = "info")]
        level: tracing::Level,
    },
}

fn run_range(first_seed: u64, seed_count: u64, thread_count: usize) -> bool {
    let mut totals = BTreeMap::<&str, u64>::new();
    let (mut violation_count, mut virtual_time) = (0, Duration::ZERO);
    run_seeds(first_seed..first_seed.saturating_add(seed_count), thread_count, |seed, report| {
        if let Some(violation) = &report.violation {
            violation_count += 1;
            println!("seed {seed}: {violation}");
        }
        virtual_time += report.virtual_time;
        for (name, count) in report.counters {
            *totals.entry(name).or_default() += count;
        }
    });
    totals.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    println!(
        "{seed_count} seeds, {} virtual s, {violation_count} violations",
        virtual_time.as_secs()
    );
    violation_count == 0
}

fn replay_seed(seed: u64, level: tracing::Level) -> bool {
    let format_time: fn(&mut Writer<'_>) -> std::fmt::Result =
        |writer| write!(writer, "{:8.3}", get_elapsed_time().as_secs_f64());
    let subscriber = tracing_subscriber::fmt().with_max_level(level).with_timer(format_time);
    subscriber.with_target(false).with_ansi(false).init();
    let report = run_seed(seed);
    println!("{report:?}");
    report.violation.is_none()
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run { first_seed, seed_count, thread_count } => {
            let thread_count = thread_count.or(std::thread::available_parallelism().ok());
            run_range(first_seed, seed_count, thread_count.map_or(1, usize::from))
        }
        Command::Replay { seed, level } => replay_seed(seed, level),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

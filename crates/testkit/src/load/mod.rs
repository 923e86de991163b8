//! The load driver that every benchmark and the fault harness share.

mod driver;
mod histogram;
mod report;
mod schedule;

pub use driver::{Driver, DriverOptions, run_tasks};
pub use histogram::Histogram;
pub use report::{LoadReport, OperationKind, Sample};
pub use schedule::LoadPlan;

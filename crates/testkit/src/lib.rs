//! Workloads, benchmarks and the fault harness. They use only the public interface.

pub mod workload;

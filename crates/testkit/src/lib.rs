//! Workloads, benchmarks and the fault harness.

//! The output of a command: printed as it arrives, and saved as JSON that can be merged.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::load::{LoadReport, OperationKind};

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figure {
    /// Ends with the unit.
    pub name: String,
    /// Null if nothing was measured.
    pub value: Option<f64>,
    pub goal: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Results {
    pub format_version: u32,
    pub arguments: Vec<String>,
    pub figures: Vec<Figure>,
    pub loads: BTreeMap<String, LoadReport>,
}

impl Results {
    pub fn new(arguments: Vec<String>) -> Self {
        let (figures, loads) = Default::default();
        Self { format_version: FORMAT_VERSION, arguments, figures, loads }
    }

    pub fn add_figure(&mut self, name: impl Into<String>, value: f64) {
        self.add_goal(name, value, "");
    }

    pub fn add_goal(&mut self, name: impl Into<String>, value: f64, goal: &str) {
        let name = name.into();
        let precision = if value.fract() == 0.0 || value.abs() >= 1000.0 { 0 } else { 3 };
        let suffix = if goal.is_empty() { String::new() } else { format!("   goal: {goal}") };
        println!("{name:<66} {value:>12.precision$}{suffix}");
        let value = value.is_finite().then_some(value);
        self.figures.push(Figure { name, value, goal: goal.into() });
    }

    /// Prints and keeps a load's report, and fails if the load got a wrong answer.
    pub fn add_load(&mut self, name: &str, report: &LoadReport) -> Result<()> {
        print!("\n{name}\n{report}");
        for kind in report.classes.keys() {
            let rate = report.get_total(*kind).get_count() as f64 / report.duration_s;
            self.add_figure(format!("{name}: {kind} completed /s"), rate);
            self.add_figure(format!("{name}: {kind} p99 ms"), report.get_p99_ms(*kind));
        }
        let ratio = report.get_worst_limit_ratio();
        self.add_goal(format!("{name}: p99 of latency/limit, worst class"), ratio, "<= 1");
        self.add_figure(format!("{name}: errors"), report.get_error_count() as f64);
        self.loads.insert(name.into(), report.clone());
        match report.find_wrong_answer() {
            Some(error) => bail!("load={name:?} got a wrong answer: {error}"),
            None => Ok(()),
        }
    }

    /// Adds the load `name`, and its p99 as a multiple of that of `reference`.
    pub fn compare_loads(
        &mut self,
        name: &str,
        report: &LoadReport,
        reference: &LoadReport,
        goal: &str,
    ) -> Result<()> {
        self.add_load(name, report)?;
        let kinds: Vec<OperationKind> = report.classes.keys().copied().collect();
        for kind in kinds {
            let ratio = report.get_p99_ms(kind) / reference.get_p99_ms(kind);
            self.add_goal(format!("{name}: {kind} p99 / reference p99"), ratio, goal);
        }
        Ok(())
    }

    pub fn save_json(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("json={path:?}"))
    }

    /// Adds the loads of generators that ran at the same time, merged by name.
    pub fn merge_files(&mut self, paths: &[PathBuf]) -> Result<()> {
        let mut loads = BTreeMap::<String, LoadReport>::new();
        for path in paths {
            let load_results =
                || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(path)?)?);
            let results = load_results().with_context(|| format!("results={path:?}"))?;
            let version = results.format_version;
            ensure!(version == FORMAT_VERSION, "results={path:?} has format_version={version}");
            for (name, report) in results.loads {
                loads.entry(name).or_default().merge_from(&report);
            }
        }
        loads.iter().try_for_each(|(name, report)| self.add_load(name, report))
    }
}

//! The single-file commands and the client library, on real clusters.
#![cfg(unix)]

#[path = "../common/mod.rs"]
mod common;

mod commands;
mod downloads;
mod failover;
mod login;
mod networks;
mod polls;
mod transfers;
mod trees;

use std::process::Command;

use common::create_content;

struct Outcome {
    stdout: String,
    stderr: String,
}

/// Runs `command` with `arguments`, and checks its exit status.
#[track_caller]
fn run_command(mut command: Command, arguments: &[&str], expected_status: i32) -> Outcome {
    let output = command.args(arguments).output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected_status), "{arguments:?}: {stdout}{stderr}");
    Outcome { stdout: stdout.trim_end().into(), stderr }
}

//! The git settings with which a checkout in a temporary directory equals one in the repository.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::Command;

use super::git::{run_with_input, split_fields};

/// Git LFS runs whether or not it was set up, and fails instead of leaving a pointer. The temporary
/// index leaves no file in the repository, and takes any name, since no file gets that name.
const FIXED_SETTINGS: [(&str, &str); 9] = [
    ("filter.lfs.process", "git-lfs filter-process"),
    ("filter.lfs.required", "true"),
    ("lfs.fetchinclude", ""),
    ("lfs.fetchexclude", ""),
    ("lfs.skipdownloaderrors", "false"),
    ("core.fsmonitor", ""),
    ("core.sparsecheckout", "false"),
    ("core.splitindex", "false"),
    ("core.protectntfs", "false"),
];

/// Git starts a filter in the temporary working tree, but the filter's command, a remote's URL and
/// `.lfsconfig` are relative to the repository's own.
const FILTER_PREFIX: &str = r#"cd "$DELTASTORE_GIT_ROOT" || exit; unset GIT_WORK_TREE; "#;

#[derive(Default)]
pub(super) struct CheckoutSettings {
    overrides: BTreeMap<String, OsString>,
    root: OsString,
    /// Whether git fetches missing blobs on demand.
    pub is_partial_clone: bool,
}

impl CheckoutSettings {
    /// `create_command` returns a git command that runs in `root`.
    pub fn read(root: &Path, create_command: impl Fn() -> Command) -> io::Result<Self> {
        let output = run_with_input(create_command().args(["config", "--list", "-z"]), &[])?;
        let entries = Vec::from_iter(split_fields(&output).map(String::from_utf8_lossy));
        // The last value of a name counts.
        let mut configuration: BTreeMap<_, _> =
            entries.iter().map(|entry| entry.split_once('\n').unwrap_or((entry, ""))).collect();
        configuration.extend(FIXED_SETTINGS);
        let mut overrides =
            BTreeMap::from(FIXED_SETTINGS.map(|(name, value)| (name.into(), value.into())));
        for (&name, &value) in configuration.iter().filter(|(_, value)| !value.is_empty()) {
            let replacement = match (name.split('.').next(), name.rsplit('.').next()) {
                (Some("filter"), Some("smudge" | "process")) => {
                    [FILTER_PREFIX, value].concat().into()
                }
                _ if name == "core.attributesfile" && !value.starts_with(['~', '%']) => {
                    root.join(value).into()
                }
                // In a checkout of a commit, HEAD is that commit.
                _ if name == "attr.tree" && value == "HEAD" => OsString::new(),
                _ => continue,
            };
            overrides.insert(name.to_owned(), replacement);
        }
        let is_partial_clone = (configuration.keys())
            .any(|name| name.ends_with(".promisor") || *name == "extensions.partialclone");
        Ok(Self { overrides, root: root.into(), is_partial_clone })
    }

    /// Adds the options that precede git's subcommand. Unlike with `-c`, a name may contain `=`.
    pub fn configure_command(&self, command: &mut Command) {
        command.env("DELTASTORE_GIT_ROOT", &self.root);
        for (index, (name, value)) in self.overrides.iter().enumerate() {
            // Windows has no empty variables.
            if value.is_empty() {
                command.args(["-c", &format!("{name}=")]);
            } else {
                let variable = format!("DELTASTORE_GIT_SETTING_{index}");
                command.arg(format!("--config-env={name}={variable}")).env(variable, value);
            }
        }
    }
}

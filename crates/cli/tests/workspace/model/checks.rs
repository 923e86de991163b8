//! The rules that hold after each command.

use std::collections::BTreeMap;

use serde_json::Value;

use super::tree::{FileValue, Tree, list_files, locate_key, read_tree};
use super::{KEYS, Model, Outcome, is_at_or_below};
use crate::faults::SITES;
use crate::user::{User, list_fields};

fn query_json(user: &User, arguments: &[&str]) -> Value {
    let output = user.create_command(arguments).arg("--json").output().unwrap();
    let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(reply["error"].is_null() || reply["error"] == "not_found", "{arguments:?}: {reply}");
    reply
}

impl Model<'_> {
    fn get_observer(&self, site: &str) -> User {
        self.observer.use_site(&self.faults.cluster, site)
    }

    pub fn list_heads(&self, site: &str) -> Value {
        query_json(&self.get_observer(site), &["ls", "--deleted", &format!("{}/", self.depot)])
    }

    fn list_versions(&self, site: &str, key: &str) -> Vec<Value> {
        let log = query_json(&self.get_observer(site), &["log", &format!("{}/{key}", self.depot)]);
        log["versions"].as_array().cloned().unwrap_or_default()
    }

    fn has_content(&self, site: &str, key: &str, value: &FileValue) -> bool {
        let versions = self.list_versions(site, key);
        versions.iter().filter_map(FileValue::from_version).any(|stored| stored.hash == value.hash)
    }

    fn is_directory(&self, site: &str, key: &str) -> bool {
        let listing =
            query_json(&self.get_observer(site), &["ls", &format!("{}/{key}/", self.depot)]);
        !listing["files"][0].is_null()
    }

    fn is_only_head(&self, site: &str, key: &str, value: &FileValue) -> bool {
        let reply =
            query_json(&self.get_observer(site), &["heads", &format!("{}/{key}", self.depot)]);
        reply["heads"][1].is_null()
            && FileValue::from_version(&reply["heads"][0]).as_ref() == Some(value)
    }

    /// A content leaves a working tree only if the cluster has it. A sync of the heads replaces it
    /// only if the user's own site has it and another head, so that no file moves backward.
    pub fn check_nothing_lost(&self, index: usize, before: &Tree, must_advance: bool) {
        let actor = &self.actors[index];
        let after = list_files(&read_tree(&actor.user.root));
        for (key, value) in list_files(before) {
            let text =
                std::fs::read_to_string(locate_key(&actor.user.root, &key)).unwrap_or_default();
            let has_hash = |line: &str| blake3::hash(line.as_bytes()).to_hex()[..12] == value.hash;
            let is_between_markers = text.starts_with("<<<<<<<") && text.lines().any(has_hash);
            // Conflict markers are the work of `resolve`, not of a user.
            if !self.marked_hashes.contains(&value.hash)
                && !is_between_markers
                && after.values().all(|kept| kept.hash != value.hash)
            {
                let sites = if must_advance && actor.includes_key(&key) {
                    &[actor.site][..]
                } else {
                    &SITES
                };
                let is_stored = sites.iter().any(|site| self.has_content(site, &key, &value));
                assert!(is_stored, "{key} had {value:?}, which sites {sites:?} lack");
                let must_be_superseded = sites.len() == 1 && !self.is_directory(actor.site, &key);
                assert!(
                    !must_be_superseded || !self.is_only_head(actor.site, &key, &value),
                    "{key} moved backward"
                );
            }
        }
    }

    /// A save stores only what the user changed: with status 0 all of it, and with 1 nothing.
    pub fn check_save(&self, index: usize, outcome: &Outcome, message: &str, is_whole: bool) {
        let actor = &self.actors[index];
        if outcome.status == 1 {
            let mut versions = KEYS.iter().flat_map(|key| self.list_versions(actor.site, key));
            return assert!(versions.all(|version| version["message"] != message), "it is stored");
        }
        for path in list_fields(&outcome.report["files"], "path") {
            let is_changed =
                actor.may_have_pending_save || actor.changed_keys.contains(&*path.to_lowercase());
            assert!(is_changed || path.ends_with(".deltastorekeep"), "{path} was not changed");
        }
        let files = list_files(&read_tree(&actor.user.root));
        for (key, value) in
            files.iter().filter(|(key, _)| actor.changed_keys.contains(key.as_str()))
        {
            let is_refused = !outcome.report["overlapping"][0].is_null();
            let must_be_stored =
                is_whole && !is_refused && actor.includes_key(key) && !actor.may_have_lost_versions;
            let is_stored = || SITES.iter().any(|site| self.has_content(site, key, value));
            assert!(!must_be_stored || is_stored(), "{key} is not stored");
        }
    }

    /// Each file that the user has not changed has the value of one of `heads`, a site's listing.
    pub fn check_heads(&self, index: usize, heads: &Value) {
        let actor = &self.actors[index];
        let mut expected = BTreeMap::new();
        for file in heads["files"].as_array().unwrap() {
            let key = file["path"].as_str().unwrap().split_once('/').unwrap().1.to_lowercase();
            let values =
                file["heads"].as_array().unwrap().iter().filter_map(FileValue::from_version);
            expected.insert(key, Vec::from_iter(values));
        }
        expected.retain(|key, values| {
            !values.is_empty() && actor.includes_key(key) && actor.can_read(key)
        });
        let files = list_files(&read_tree(&actor.user.root));
        for key in KEYS.into_iter().filter(|key| !actor.changed_keys.contains(key)) {
            let is_directory = expected.keys().any(|other| other.starts_with(&format!("{key}/")));
            let (actual, values) = (files.get(key), expected.get(key).filter(|_| !is_directory));
            let is_expected =
                values.map_or(actual.is_none(), |v| actual.is_some_and(|a| v.contains(a)));
            assert!(is_expected, "{key} has {actual:?}, expected one of {values:?}");
        }
    }

    /// Checks that `output` refuses no include with a readable file in `heads`, which precede it.
    pub fn check_include_refusal(&self, index: usize, heads: &Value, output: &str) {
        let (actor, output) = (&self.actors[index], output.replace(['"', '\\'], ""));
        for file in heads["files"].as_array().into_iter().flatten() {
            let key = file["path"].as_str().unwrap()[self.depot.len() + 1..].to_lowercase();
            for path in actor.included.iter().filter(|path| is_at_or_below(&key, path)) {
                let is_refused = output.contains(&format!("--include={path} matches no"));
                assert!(!(is_refused && actor.can_read(&key)), "{path} is refused despite {key}");
            }
        }
    }

    /// Returns the tree that `clone` gives with the site, token and directories of an actor, if its
    /// status is 0.
    pub fn read_clone(&self, index: usize, options: &[&str]) -> Option<Tree> {
        let actor = &self.actors[index];
        let directory = tempfile::tempdir_in(self.faults.cluster.get_directory()).unwrap();
        let arguments = ["clone", &self.depot, directory.path().to_str().unwrap()];
        let mut included = actor.included.to_vec();
        let heads = self.list_heads(actor.site);
        while !included.is_empty() {
            let includes = included.iter().flat_map(|path| ["--include", path]);
            let output =
                actor.user.create_command(&arguments).args(options).args(includes).output();
            let (output, previous_count) = (output.unwrap(), included.len());
            let stderr = String::from_utf8_lossy(&output.stderr);
            print!("clone: {}{stderr}", String::from_utf8_lossy(&output.stdout));
            // A clone refuses a directory that has no version, which a workspace may still include.
            self.check_include_refusal(index, &heads, &stderr);
            included.retain(|path| !stderr.contains(&format!("--include={path:?} matches no")));
            if included.len() == previous_count {
                return output.status.success().then(|| read_tree(directory.path()));
            }
        }
        Some(read_tree(directory.path()))
    }
}

//! Submit policies. For each file and each rule, the innermost policy that has the rule applies.

use std::collections::BTreeMap;
use std::fmt;

use regex::{Regex, RegexBuilder};

use crate::api::{PolicyDocument, SubmitRuleName, SubmitRules, covers_path, fold_rule_path};
use crate::{Error, ErrorCode, FilePath, Result, normalize_text};

/// Bounds the memory and the time of a compiled pattern.
const PATTERN_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
struct Policy {
    prefix: String,
    rules: SubmitRules,
    message_pattern: Option<Regex>,
    path_pattern: Option<Regex>,
    lock_pattern: Option<Regex>,
}

/// By folded prefix, without a final `/`.
#[derive(Default)]
pub struct Policies(BTreeMap<String, Policy>);

fn compile_pattern(name: &str, pattern: &Option<String>) -> Result<Option<Regex>> {
    let compile = |pattern: &String| {
        let mut builder = RegexBuilder::new(&normalize_text(pattern));
        builder.case_insensitive(name == "require_lock").size_limit(PATTERN_BYTES_MAX);
        builder.build().map_err(|error| {
            let text = error.to_string();
            let cause = text.lines().last().unwrap_or_default().trim_start_matches("error: ");
            ErrorCode::InvalidRequest
                .with_message(format!("{name}='{pattern}' is not a regular expression: {cause}"))
        })
    };
    pattern.as_ref().map(compile).transpose()
}

impl Policy {
    fn new(prefix: &str, rules: SubmitRules) -> Result<Self> {
        Ok(Self {
            prefix: prefix.strip_suffix('/').unwrap_or(prefix).into(),
            message_pattern: compile_pattern("message_pattern", &rules.message_pattern)?,
            path_pattern: compile_pattern("path_pattern", &rules.path_pattern)?,
            lock_pattern: compile_pattern("require_lock", &rules.require_lock)?,
            rules,
        })
    }

    fn create_refusal(&self, violation: fmt::Arguments, remedy: &str) -> Error {
        ErrorCode::Forbidden.with_message(format!(
            "nothing was saved, because {violation} in the policy of prefix={:?}; {remedy}",
            self.prefix
        ))
    }
}

impl Policies {
    /// Fails if a pattern of `rules` is invalid.
    pub fn check_patterns(rules: &SubmitRules) -> Result<()> {
        Policy::new("", rules.clone()).map(drop)
    }

    /// The inverse of `list_policies`.
    pub fn from_documents(documents: Vec<PolicyDocument>) -> Result<Self> {
        let compile = |PolicyDocument { prefix, rules }| {
            Ok((fold_rule_path(&prefix), Policy::new(&prefix, rules)?))
        };
        documents.into_iter().map(compile).collect::<Result<_>>().map(Self)
    }

    pub fn set_rules(&mut self, prefix: &str, new: &SubmitRules, unset: &[SubmitRuleName]) {
        let key = fold_rule_path(prefix);
        let mut rules = self.0.get(&key).map(|policy| policy.rules.clone()).unwrap_or_default();
        for name in unset {
            match name {
                SubmitRuleName::MessagePattern => rules.message_pattern = None,
                SubmitRuleName::PathPattern => rules.path_pattern = None,
                SubmitRuleName::SizeMax => rules.size_max = None,
                SubmitRuleName::RequireLock => rules.require_lock = None,
                SubmitRuleName::ForceGroup => rules.force_group = None,
            }
        }
        let new = new.clone();
        let rules = SubmitRules {
            message_pattern: new.message_pattern.or(rules.message_pattern),
            path_pattern: new.path_pattern.or(rules.path_pattern),
            size_max: new.size_max.or(rules.size_max),
            require_lock: new.require_lock.or(rules.require_lock),
            force_group: new.force_group.or(rules.force_group),
        };
        self.0.insert(key.clone(), Policy { prefix: prefix.into(), rules, ..Policy::default() });
        self.0.retain(|other, policy| *other != key || policy.rules != SubmitRules::default());
    }

    /// Compiles the patterns, after the last `set_rules`. Returns the prefixes of the invalid policies.
    pub fn compile_patterns(&mut self) -> Vec<(String, Error)> {
        let mut failures = Vec::new();
        for policy in self.0.values_mut() {
            match Policy::new(&policy.prefix, policy.rules.clone()) {
                Ok(compiled) => *policy = compiled,
                Err(error) => failures.push((policy.prefix.clone(), error)),
            }
        }
        failures
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the policies at, above and below `prefix` that govern a folded path which `is_visible`.
    pub fn list_policies(
        &self,
        prefix: &str,
        is_visible: impl Fn(&str) -> bool,
    ) -> Vec<PolicyDocument> {
        let prefix = fold_rule_path(prefix);
        let policies = self.0.iter().filter(|(key, _)| {
            let inner = if key.len() < prefix.len() { &prefix } else { key };
            (covers_path(key, &prefix) || covers_path(&prefix, key)) && is_visible(inner)
        });
        let describe = |(_, Policy { prefix, rules, .. }): (_, &Policy)| PolicyDocument {
            prefix: prefix.clone(),
            rules: rules.clone(),
        };
        policies.map(describe).collect()
    }

    /// Returns the innermost policy of `path` in which `get_rule` finds a rule, and that rule.
    fn find_rule<'a, T>(
        &'a self,
        path: &FilePath,
        get_rule: impl Fn(&'a Policy) -> Option<T>,
    ) -> Option<(&'a Policy, T)> {
        let path = path.get_folded();
        let ends = path.rmatch_indices('/').map(|(index, _)| index);
        let ends = [path.len()].into_iter().chain(ends).chain([0]);
        let mut policies = ends.filter_map(|end| self.0.get(&path[..end]));
        policies.find_map(|policy| Some((policy, get_rule(policy)?)))
    }

    /// Checks the `message` of a change of `paths`.
    pub fn check_message<'a>(
        &self,
        message: &str,
        paths: impl Iterator<Item = &'a FilePath>,
    ) -> Result<()> {
        let rules = paths.filter_map(|path| self.find_rule(path, |p| p.message_pattern.as_ref()));
        let rules = BTreeMap::from_iter(rules.map(|rule| (&rule.0.prefix, rule)));
        match rules.into_values().find(|(_, pattern)| !pattern.is_match(&normalize_text(message))) {
            Some((policy, pattern)) => Err(policy.create_refusal(
                format_args!(
                    "message={:?} does not match message_pattern='{pattern}'",
                    format!("{message:.100}")
                ),
                "give another message",
            )),
            None => Ok(()),
        }
    }

    /// Checks a version of `path` with a content of at least `size` bytes.
    pub fn check_content(&self, path: &FilePath, size: u64) -> Result<()> {
        if let Some((policy, pattern)) = self.find_rule(path, |p| p.path_pattern.as_ref())
            && !pattern.is_match(&normalize_text(path.as_str()))
        {
            let violation = format_args!("path={path:?} does not match path_pattern='{pattern}'");
            return Err(policy.create_refusal(violation, "rename the file"));
        }
        match self.find_rule(path, |policy| policy.rules.size_max) {
            Some((policy, size_max)) if size > size_max => Err(policy.create_refusal(
                format_args!("size={size} of path={path:?} exceeds size_max={size_max}"),
                "make the file smaller, or save other paths only",
            )),
            _ => Ok(()),
        }
    }

    /// Refuses a branch that would bring unchecked files under a rule for paths or sizes. Such a rule
    /// may be above both directories, or at `destination`, where it is meant for later saves.
    pub fn check_branch(&self, source: &FilePath, destination: &FilePath) -> Result<()> {
        let (source_key, destination_key) = (source.get_folded(), destination.get_folded());
        for (key, policy) in &self.0 {
            let SubmitRules { path_pattern, size_max, .. } = &policy.rules;
            let rule =
                path_pattern.as_ref().map(|_| "path_pattern").or(size_max.map(|_| "size_max"));
            if let Some(rule) = rule
                && key != destination_key
                && covers_path(key, destination_key)
                && !covers_path(key, source_key)
            {
                let violation = format_args!("the files of source={source:?} would bypass {rule}");
                return Err(
                    policy.create_refusal(violation, "copy them, or ask an admin for the branch")
                );
            }
        }
        Ok(())
    }

    fn find_lock_rule(&self, path: &FilePath) -> Option<(&Policy, &Regex)> {
        let rule = self.find_rule(path, |policy| policy.lock_pattern.as_ref());
        rule.filter(|(_, pattern)| pattern.is_match(path.get_folded()))
    }

    pub fn requires_lock(&self, path: &FilePath) -> bool {
        self.find_lock_rule(path).is_some()
    }

    /// Returns the refusal of an edit of `path` without a lock, if it `requires_lock`.
    pub fn create_lock_refusal(&self, path: &FilePath) -> Option<Error> {
        let (policy, pattern) = self.find_lock_rule(path)?;
        Some(policy.create_refusal(
            format_args!("path={path:?} needs this user's lock by require_lock='{pattern}'"),
            "run `deltastore lock` on it first",
        ))
    }

    /// Returns the rule by which a user may not pass a lock on `path`, if there is one. `is_member` tells
    /// whether the user is in a group.
    pub fn find_force_restriction(
        &self,
        path: &FilePath,
        is_member: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let (policy, group) = self.find_rule(path, |policy| policy.rules.force_group.as_ref())?;
        let describe =
            || format!("force_group={group:?} in the policy of prefix={:?}", policy.prefix);
        (!is_member(group)).then(describe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn innermost_value_of_each_rule_applies() {
        let mut policies = Policies::default();
        let outer = SubmitRules {
            size_max: Some(10),
            path_pattern: Some("^[a-zA-Z\u{e9}/.]+$".into()),
            require_lock: Some(r"\.psd$".into()),
            ..SubmitRules::default()
        };
        policies.set_rules("Game/", &outer, &[]);
        for prefix in ["game/video", "game/audio"] {
            policies.set_rules(
                prefix,
                &SubmitRules { size_max: Some(99), ..Default::default() },
                &[],
            );
        }
        policies.set_rules("GAME/audio/", &SubmitRules::default(), &[SubmitRuleName::SizeMax]);
        policies.compile_patterns();
        let parse = |path| FilePath::parse(path).unwrap();
        for (path, size, expected_rule) in [
            ("game/a", 10, None),
            ("game/a", 11, Some("size_max=10")),
            ("game/Video/e\u{301}", 99, None),
            ("game/video/a b", 1, Some("path_pattern")),
            ("game/videos/a", 11, Some("size_max=10")),
            ("game/audio/a", 11, Some("size_max=10")),
            ("games/a b", 100, None),
        ] {
            let error = policies.check_content(&parse(path), size).err();
            assert_eq!(error.is_some(), expected_rule.is_some(), "{path}");
            assert!(error.is_none_or(|error| error.message.contains(expected_rule.unwrap())));
        }
        assert!(policies.requires_lock(&parse("game/video/A.PSD")));
        assert!(!policies.requires_lock(&parse("game/video/a.txt")));
        assert_eq!(policies.0.len(), 2);
    }
}

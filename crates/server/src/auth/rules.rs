//! The groups, rules and branch mappings that a sequence of edits gives.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::OnceLock;

use deltastore_model::api::{
    AccessEdit, AccessReply, AccessRule, BranchMapping, Effect, Right, RuleDocument, Subject,
    fold_rule_path,
};
use deltastore_model::{ErrorCode, FilePath, Policies, Result};

use super::evaluation::RuleGraph;
use super::rights::{check_name, check_right};

const RULE_COUNT_MAX: usize = 10_000;

pub(super) struct Rule {
    pub document: RuleDocument,
    /// Folded, without a final `/`.
    pub path: String,
}

impl Rule {
    pub fn is_denial(&self) -> bool {
        self.document.rule.effect == Effect::Deny
    }
}

/// The folded directories of a mapping, without a final `/`.
#[derive(PartialEq)]
struct Directories {
    source: String,
    destination: String,
}

impl Directories {
    fn new(mapping: &BranchMapping) -> Self {
        Self {
            source: fold_rule_path(&mapping.source),
            destination: fold_rule_path(&mapping.destination),
        }
    }
}

#[derive(Default)]
pub struct RuleSet {
    groups: BTreeMap<String, BTreeSet<String>>,
    rules: Vec<Rule>,
    /// Includes those of removed rules.
    known_rule_ids: HashSet<String>,
    branches: Vec<(BranchMapping, Directories)>,
    pub policies: Policies,
    graph: OnceLock<RuleGraph>,
}

fn refuse<T>(message: String) -> Result<T> {
    Err(ErrorCode::InvalidRequest.with_message(message))
}

/// Checks the path of a rule or a policy.
pub fn check_rule_path(path: &str) -> Result<()> {
    if path.is_empty() {
        return Ok(());
    }
    FilePath::parse(path.strip_suffix('/').unwrap_or(path)).and_then(|_| check_right(path))
}

impl RuleSet {
    /// Refuses an edit that is invalid, or that names something unknown.
    pub fn check_edit(&self, edit: &AccessEdit) -> Result<()> {
        let create_id_error = |id: &str| {
            let message = format!("no rule has id={id:?}; see `deltastore access list`");
            Err(ErrorCode::NotFound.with_message(message))
        };
        match edit {
            AccessEdit::AddMembers { group, users }
            | AccessEdit::RemoveMembers { group, users } => {
                check_name("group", group)?;
                users.iter().try_for_each(|user| check_name("user", user))
            }
            AccessEdit::AddRule { rule, before } => {
                match &rule.subject {
                    Subject::Everyone => {}
                    Subject::Group(name) => check_name("group", name)?,
                    Subject::User(name) => check_name("user", name)?,
                }
                if rule.right == Right::Status && !rule.path.is_empty() {
                    return refuse(format!("right=status takes no path={:?}", rule.path));
                }
                if self.rules.len() >= RULE_COUNT_MAX {
                    let message = format!("rule_count has reached the limit of {RULE_COUNT_MAX}");
                    return Err(ErrorCode::TooLarge.with_message(message));
                }
                match before.as_ref().filter(|id| self.find_rule_index(id).is_none()) {
                    Some(id) => create_id_error(id),
                    None => check_rule_path(&rule.path),
                }
            }
            AccessEdit::RemoveRule { id } if self.known_rule_ids.contains(id) => Ok(()),
            AccessEdit::RemoveRule { id } => create_id_error(id),
            AccessEdit::AddBranch(mapping) | AccessEdit::RemoveBranch(mapping) => {
                let BranchMapping { source, destination } = mapping;
                for path in [source, destination] {
                    FilePath::parse(path.strip_suffix('/').unwrap_or(path))?;
                }
                Ok(())
            }
            AccessEdit::SetPolicy { prefix, rules, .. } => {
                check_rule_path(prefix)?;
                Policies::check_patterns(rules)?;
                rules.force_group.iter().try_for_each(|group| check_name("force_group", group))
            }
        }
    }

    fn find_rule_index(&self, id: &str) -> Option<usize> {
        self.rules.iter().position(|rule| rule.document.id == id)
    }

    /// Applies any edit, also one that a concurrent edit has outdated.
    pub fn apply_edit(&mut self, edit: &AccessEdit) {
        self.graph.take();
        match edit {
            AccessEdit::AddMembers { group, users } => {
                self.groups.entry(group.clone()).or_default().extend(users.iter().cloned());
            }
            AccessEdit::RemoveMembers { group, users } => {
                let members = self.groups.entry(group.clone()).or_default();
                members.retain(|member| !users.contains(member));
            }
            AccessEdit::AddRule { rule, before } => self.insert_rule(rule, before.as_deref()),
            AccessEdit::RemoveRule { id } => self.rules.retain(|rule| rule.document.id != *id),
            AccessEdit::AddBranch(mapping) => {
                self.branches.push((mapping.clone(), Directories::new(mapping)));
            }
            AccessEdit::RemoveBranch(mapping) => {
                let removed = Directories::new(mapping);
                self.branches.retain(|(_, directories)| *directories != removed);
            }
            AccessEdit::SetPolicy { prefix, rules, unset } => {
                self.policies.set_rules(prefix, rules, unset);
            }
        }
    }

    fn insert_rule(&mut self, rule: &AccessRule, before: Option<&str>) {
        let (id, path) = (rule.compute_id(), fold_rule_path(&rule.path));
        // Without the rule `before`, a grant goes where it allows least.
        let default_index = if rule.effect == Effect::Grant { 0 } else { self.rules.len() };
        let mut index = match before {
            Some(before) => self.find_rule_index(before).unwrap_or(default_index),
            None => self.rules.len(),
        };
        if !self.known_rule_ids.insert(id.clone())
            && let Some(old_index) = self.find_rule_index(&id)
        {
            self.rules.remove(old_index);
            index -= usize::from(old_index < index);
        }
        self.rules.insert(index, Rule { document: RuleDocument { id, rule: rule.clone() }, path });
    }

    pub fn to_document(&self) -> AccessReply {
        let mut branches = Vec::from_iter(self.branches.iter().map(|(mapping, _)| mapping.clone()));
        branches.dedup();
        let rules = self.rules.iter().map(|rule| rule.document.clone()).collect();
        AccessReply { groups: self.groups.clone(), rules, branches, last_changes: Vec::new() }
    }

    pub fn has_branch(&self, mapping: &BranchMapping) -> bool {
        let expected = Directories::new(mapping);
        self.branches.iter().any(|(_, directories)| *directories == expected)
    }

    pub fn is_last_branch(&self, mapping: &BranchMapping) -> bool {
        self.branches.last().is_some_and(|(last, _)| last == mapping)
    }

    pub(super) fn list_groups(&self, user: &str) -> BTreeSet<String> {
        let groups = self.groups.iter().filter(|(_, members)| members.contains(user));
        groups.map(|(name, _)| name.clone()).collect()
    }

    /// Returns the rules in order, each with its index.
    pub(super) fn list_rules(&self) -> impl Iterator<Item = (usize, &Rule)> {
        self.rules.iter().enumerate()
    }

    pub(super) fn select_rules(
        &self,
        user: &str,
        groups: &BTreeSet<String>,
    ) -> Vec<(usize, &Rule)> {
        let matches_user = |(_, rule): &(_, &Rule)| match &rule.document.rule.subject {
            Subject::Everyone => true,
            Subject::Group(name) => groups.contains(name),
            Subject::User(name) => name == user,
        };
        self.list_rules().filter(matches_user).collect()
    }

    pub(super) fn get_graph(&self) -> &RuleGraph {
        let mappings = self.branches.iter().map(|(_, paths)| [&*paths.source, &paths.destination]);
        self.graph.get_or_init(|| RuleGraph::new(&self.rules, mappings))
    }
}

#[cfg(test)]
mod model_tests;
#[cfg(test)]
mod tests;

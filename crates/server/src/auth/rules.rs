//! The groups, rules and branch mappings that a sequence of edits gives, and what they mean for a user.
//!
//! The last rule that matches a user and a path decides. A path that is then denied for reading is
//! also denied in each branch of it, whatever the rules say of that branch. Branches map in the
//! order of their creation, since a branch inherits only from older ones.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use deltastore_model::api::{
    AccessCheckReply, AccessDecision, AccessEdit, AccessReply, AccessRule, BranchMapping, Effect,
    EffectiveRights, Right, RuleDocument, Subject, covers_path, fold_rule_path,
};
use deltastore_model::{ErrorCode, FilePath, PathRights, Result};

use super::policies::{Policies, check_submit_rules};
use super::rights::{check_name, check_right};

const RULE_COUNT_MAX: usize = 10_000;
/// Branches of branches can multiply the denied paths. Past this many, whole branches are denied.
const DENIED_KEY_COUNT_MAX: usize = 100_000;

struct Rule {
    document: RuleDocument,
    /// Folded, without a final `/`.
    path: String,
}

/// The folded directories of a mapping, each with its final `/`.
#[derive(PartialEq)]
struct Directories {
    source: String,
    destination: String,
}

impl Directories {
    fn new(mapping: &BranchMapping) -> Self {
        let fold_directory = |path| fold_rule_path(path) + "/";
        Self {
            source: fold_directory(&mapping.source),
            destination: fold_directory(&mapping.destination),
        }
    }
}

/// The result of the rules for one user.
#[derive(Debug, Default)]
pub(super) struct UserRules {
    pub groups: BTreeSet<String>,
    pub granted: EffectiveRights,
    pub denied: EffectiveRights,
    pub granted_paths: Vec<String>,
    pub has_read_denial: bool,
    /// `None` if no rule matches.
    pub may_see_status: Option<bool>,
}

#[derive(Default)]
pub struct RuleSet {
    groups: BTreeMap<String, BTreeSet<String>>,
    rules: Vec<Rule>,
    /// Includes those of removed rules.
    known_rule_ids: HashSet<String>,
    branches: Vec<(BranchMapping, Directories)>,
    pub policies: Policies,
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
                check_rule_path(prefix).and_then(|()| check_submit_rules(rules))
            }
        }
    }

    fn find_rule_index(&self, id: &str) -> Option<usize> {
        self.rules.iter().position(|rule| rule.document.id == id)
    }

    /// Applies any edit, also one that a concurrent edit has outdated.
    pub fn apply_edit(&mut self, edit: &AccessEdit) {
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

    fn list_groups(&self, user: &str) -> BTreeSet<String> {
        let groups = self.groups.iter().filter(|(_, members)| members.contains(user));
        groups.map(|(name, _)| name.clone()).collect()
    }

    fn select_rules(&self, user: &str, groups: &BTreeSet<String>) -> Vec<&Rule> {
        let matches_user = |rule: &&Rule| match &rule.document.rule.subject {
            Subject::Everyone => true,
            Subject::Group(name) => groups.contains(name),
            Subject::User(name) => name == user,
        };
        self.rules.iter().filter(matches_user).collect()
    }

    /// Adds to `denied` its paths in every branch.
    fn map_denials(&self, denied: &mut PathRights) {
        for (_, Directories { source, destination }) in &self.branches {
            if !denied.contains_any(source) {
                continue;
            }
            if denied.get_key_count() > DENIED_KEY_COUNT_MAX {
                denied.set_value(destination, true);
                continue;
            }
            let (inherited, own) = (denied.get_subtree(source), denied.get_subtree(destination));
            let subtree = inherited.combine_with(&own, |inherited, own| inherited || own);
            denied.replace_subtree(destination, subtree);
        }
    }

    /// Returns whether any rule denies the reading of a file in the source of `mapping`.
    pub fn has_denial_in(&self, mapping: &BranchMapping) -> bool {
        let mut denied = PathRights::default();
        for Rule { document: RuleDocument { rule, .. }, path } in &self.rules {
            if (rule.effect, rule.right) == (Effect::Deny, Right::Read) {
                denied.set_value(path, true);
            }
        }
        self.map_denials(&mut denied);
        denied.contains_any(&Directories::new(mapping).source)
    }

    pub(super) fn evaluate_rules(&self, user: &str) -> UserRules {
        let groups = self.list_groups(user);
        let rules = self.select_rules(user, &groups);
        let mut result = UserRules { groups, ..UserRules::default() };
        let (granted, denied) = (&mut result.granted, &mut result.denied);
        for Rule { document: RuleDocument { rule, .. }, path } in rules {
            let is_grant = rule.effect == Effect::Grant;
            if rule.right == Right::Status {
                result.may_see_status = Some(is_grant);
                continue;
            }
            for (right, granted, denied) in [
                (Right::Read, &mut granted.read, &mut denied.read),
                (Right::Write, &mut granted.write, &mut denied.write),
            ] {
                if rule.decides_right(right) {
                    granted.set_value(path, is_grant);
                    denied.set_value(path, !is_grant);
                }
            }
            result.granted_paths.extend(is_grant.then(|| rule.path.clone()));
        }
        self.map_denials(&mut denied.read);
        denied.write = denied.write.combine_with(&denied.read, |write, read| write || read);
        result.has_read_denial = denied.read.contains_any("");
        result
    }

    /// Returns the result of `evaluate_rules` for the folded `path`, and the rules behind it.
    pub fn explain_decision(&self, user: &str, path: &str) -> AccessCheckReply {
        let UserRules { groups, granted, denied, .. } = self.evaluate_rules(user);
        let rules = self.select_rules(user, &groups);
        let find_rule = |right, path: &str| {
            let decides = |rule: &&&Rule| {
                rule.document.rule.decides_right(right) && covers_path(&rule.path, path)
            };
            rules.iter().rfind(decides).map(|rule| rule.document.clone())
        };
        let is_denial = |document: &RuleDocument| document.rule.effect == Effect::Deny;
        let mut sources = BTreeSet::from([path.to_owned()]);
        for (_, Directories { source, destination }) in self.branches.iter().rev() {
            let rests = sources.iter().filter_map(|path| path.strip_prefix(destination));
            let mapped = rests.take(DENIED_KEY_COUNT_MAX.saturating_sub(sources.len()));
            sources.extend(Vec::from_iter(mapped.map(|rest| format!("{source}{rest}"))));
        }
        let inherited = sources
            .into_iter()
            .find_map(|source| Some((find_rule(Right::Read, &source).filter(is_denial)?, source)));
        let decide = |right, granted: &PathRights, denied: &PathRights| {
            let allowed = granted.contains(path) && !denied.contains(path);
            match (find_rule(right, path), inherited.clone()) {
                (own, Some((rule, source))) if !own.as_ref().is_some_and(is_denial) => {
                    AccessDecision { allowed, rule: Some(rule), source_path: Some(source) }
                }
                (rule, _) => AccessDecision { allowed, rule, source_path: None },
            }
        };
        AccessCheckReply {
            read: decide(Right::Read, &granted.read, &denied.read),
            write: decide(Right::Write, &granted.write, &denied.write),
            groups: groups.into_iter().collect(),
        }
    }
}

#[cfg(test)]
mod tests;

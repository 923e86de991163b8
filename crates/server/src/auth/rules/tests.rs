use std::sync::Arc;

use deltastore_model::api::{AccessCheckReply, Grant};
use deltastore_model::{PathPrefix, fold_path};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::auth::{Principal, create_identity};

fn create_rule(effect: Effect, right: Right, path: &str) -> AccessRule {
    AccessRule { effect, subject: Subject::User("kim".into()), right, path: path.into() }
}

pub fn add_rule(effect: Effect, right: Right, path: &str) -> AccessEdit {
    AccessEdit::AddRule { rule: create_rule(effect, right, path), before: None }
}

pub fn add_branch(source: &str, destination: &str) -> AccessEdit {
    AccessEdit::AddBranch(BranchMapping { source: source.into(), destination: destination.into() })
}

pub fn create_rule_set(edits: &[AccessEdit]) -> RuleSet {
    let mut rule_set = RuleSet::default();
    for edit in edits {
        rule_set.check_edit(edit).unwrap();
        rule_set.apply_edit(edit);
    }
    rule_set
}

pub fn create_principal(rule_set: &RuleSet, use_rules: bool, write: &[&str]) -> Principal {
    let write = write.iter().map(|prefix| prefix.to_string()).collect();
    apply_grant(rule_set, Grant { user: "kim".into(), write, use_rules, ..Grant::default() })
}

pub fn apply_grant(rule_set: &RuleSet, grant: Grant) -> Principal {
    let token = Principal::new(create_identity(grant, jiff::Timestamp::UNIX_EPOCH)).unwrap();
    token.apply_rules(Arc::new(rule_set.evaluate_rules(&token.identity.grant)))
}

pub fn get_rights(principal: &Principal, path: &str) -> (bool, bool) {
    (principal.parse_readable(path).is_ok(), principal.parse_writable(path).is_ok())
}

#[test]
fn token_without_use_rules_gains_nothing_and_prefixes_limit_one_with_it() {
    let rule_set = create_rule_set(&[
        add_rule(Effect::Grant, Right::Write, "game"),
        add_rule(Effect::Deny, Right::Write, "game/art/final"),
    ]);
    for (use_rules, write, expected) in [
        (false, &[][..], [(false, false); 4]),
        (
            false,
            &["game/art", "tools"],
            [(false, false), (true, true), (true, false), (true, true)],
        ),
        (true, &[], [(true, true), (true, true), (true, false), (false, false)]),
        (
            true,
            &["game/art", "tools"],
            [(false, false), (true, true), (true, false), (false, false)],
        ),
    ] {
        let principal = create_principal(&rule_set, use_rules, write);
        let paths = ["game/a", "game/art/a", "game/art/final/a", "tools/a"];
        assert_eq!(
            paths.map(|path| get_rights(&principal, path)),
            expected,
            "{use_rules} {write:?}"
        );
        assert_eq!(principal.check_status().is_ok(), !use_rules);
    }
}

#[test]
fn denial_covers_every_case_and_unicode_form_and_no_sibling() {
    let rule_set = create_rule_set(&[add_rule(Effect::Deny, Right::Read, "Game/E\u{301}cole/")]);
    let principal = create_principal(&rule_set, false, &[""]);
    for path in ["game/\u{e9}cole", "GAME/\u{c9}COLE/a", "game/e\u{301}cole/a/b"] {
        assert_eq!(get_rights(&principal, path), (false, false), "{path}");
    }
    for path in ["game/\u{e9}cole.txt", "game/\u{e9}coles/a", "game/ecole/a"] {
        assert_eq!(get_rights(&principal, path), (true, true), "{path}");
    }
    assert!(!principal.can_read_all(&PathPrefix::default()));
    assert!(principal.can_read_all(&PathPrefix::parse("game/art/").unwrap()));
}

#[test]
fn read_denial_maps_through_branches_and_no_grant_lifts_it() {
    let rule_set = create_rule_set(&[
        add_branch("game/main", "game/A"),
        add_branch("game/a/art", "other/b"),
        add_branch("other/b", "game/main/vendor"),
        add_rule(Effect::Deny, Right::Read, "game/main/art/secret"),
        add_rule(Effect::Deny, Right::Write, "game/main/art"),
        add_rule(Effect::Grant, Right::Write, "other/b/secret"),
    ]);
    let principal = create_principal(&rule_set, false, &[""]);
    for path in [
        "game/a/art/secret/x",
        "other/b/secret/x",
        "game/main/vendor/secret",
        "game/a/vendor/secret/x",
    ] {
        assert_eq!(get_rights(&principal, path), (false, false), "{path}");
        let source_path = rule_set.explain_decision("kim", path).write.source_path.unwrap();
        assert!(source_path.starts_with("game/main/art/secret"), "{source_path}");
    }
    for path in ["game/a/art/x", "other/b/x", "game/a/vendor/x"] {
        assert_eq!(get_rights(&principal, path), (true, true), "{path}");
    }
}

#[test]
fn branches_that_multiply_a_denial_deny_only_its_copies() {
    let mut edits = vec![add_rule(Effect::Deny, Right::Read, "a/secret")];
    let mut directory = "a".to_owned();
    for index in 0..40 {
        let (source, other) = if index % 2 == 0 { ("a", "b") } else { ("b", "a") };
        edits.push(add_branch(source, &format!("{other}/{index}")));
        directory = format!("{other}/{index}{}", &directory[1..]);
    }
    let principal = create_principal(&create_rule_set(&edits), false, &[""]);
    assert_eq!(get_rights(&principal, &format!("{directory}/secret")), (false, false));
    assert_eq!(get_rights(&principal, &format!("{directory}/open")), (true, true));
}

#[test]
fn pattern_files_above_a_grant_govern_its_branches() {
    let rule_set = create_rule_set(&[
        add_rule(Effect::Deny, Right::Read, "game/main"),
        add_rule(Effect::Grant, Right::Write, "game/main/props"),
        add_branch("game/main", "game/release"),
    ]);
    let prefix = PathPrefix::parse("game/release/props/").unwrap();
    let paths = create_principal(&rule_set, false, &["game"]).list_hidden_pattern_files(&prefix);
    assert_eq!(
        Vec::from_iter(paths.unwrap().iter().map(ToString::to_string)),
        ["game/release/.deltastoreignore", "game/release/.deltastorelockable"]
    );
}

#[test]
fn denial_limits_no_admin() {
    let rule_set = create_rule_set(&[
        add_rule(Effect::Grant, Right::Write, "game"),
        add_rule(Effect::Deny, Right::Read, "game/main/secret"),
        add_branch("game/main", "game/next"),
    ]);
    for (use_rules, write) in [(false, vec![String::new()]), (true, Vec::new())] {
        let grant = Grant { user: "kim".into(), write, use_rules, admin: true, ..Grant::default() };
        let principal = apply_grant(&rule_set, grant);
        assert_eq!(get_rights(&principal, "game/next/secret/a"), (true, true));
        assert_eq!(principal.can_read_all(&PathPrefix::default()), !use_rules);
    }
}

#[test]
fn equal_rule_is_moved_and_a_missing_anchor_allows_least() {
    let rules = ["a", "b", "c"].map(|path| create_rule(Effect::Grant, Right::Read, path));
    let mut rule_set = RuleSet::default();
    let mut insert = |rule: &AccessRule, before: Option<String>| {
        rule_set.apply_edit(&AccessEdit::AddRule { rule: rule.clone(), before });
        String::from_iter(rule_set.rules.iter().map(|rule| &*rule.path))
    };
    rules.iter().for_each(|rule| _ = insert(rule, None));
    assert_eq!(insert(&create_rule(Effect::Grant, Right::Read, "A/"), None), "bca");
    assert_eq!(insert(&rules[1], Some(rules[0].compute_id())), "cba");
    assert_eq!(insert(&rules[1], Some(rules[1].compute_id())), "cba");
    assert_eq!(insert(&rules[0], Some("removed".into())), "acb");
    assert_eq!(
        insert(&create_rule(Effect::Deny, Right::Read, "d"), Some("removed".into())),
        "acbd"
    );
}

#[test]
fn explained_rule_agrees_with_the_rights_of_a_token() {
    let mut rng = StdRng::seed_from_u64(1);
    let create_path = |rng: &mut StdRng, depth_max| {
        let depth = rng.random_range(1..=depth_max);
        Vec::from_iter((0..depth).map(|_| *["a", "A", "b", "a.b"].choose(rng).unwrap())).join("/")
    };
    for _ in 0..500 {
        let edits = Vec::from_iter((0..8).map(|_| {
            let effect = *[Effect::Grant, Effect::Deny].choose(&mut rng).unwrap();
            let path = create_path(&mut rng, 3);
            match rng.random_range(0..3) {
                0 => add_rule(effect, Right::Read, &path),
                1 => add_rule(effect, Right::Write, &path),
                _ => add_branch(&path, &create_path(&mut rng, 2)),
            }
        }));
        let rule_set = create_rule_set(&edits);
        let (by_rules, by_prefix) =
            (create_principal(&rule_set, true, &[]), create_principal(&rule_set, false, &[""]));
        for _ in 0..20 {
            let path = create_path(&mut rng, 4);
            let AccessCheckReply { read, write, .. } =
                rule_set.explain_decision("kim", &fold_path(&path));
            let [reads, writes] =
                [&read, &write].map(|decision| decision.rule.as_ref().map(|rule| rule.rule.effect));
            let expected = (reads == Some(Effect::Grant), writes == Some(Effect::Grant));
            assert_eq!(get_rights(&by_rules, &path), expected, "{edits:?} {path}");
            assert_eq!((read.allowed, write.allowed), expected, "{edits:?} {path}");
            let expected = (reads != Some(Effect::Deny), writes != Some(Effect::Deny));
            assert_eq!(get_rights(&by_prefix, &path), expected, "{edits:?} {path}");
        }
    }
}

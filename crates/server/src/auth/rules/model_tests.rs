//! Compares the rights with a naive model, and checks their size at the limits.

use std::collections::BTreeSet;

use deltastore_model::api::{AccessEdit, Effect, Grant, Right, Subject, covers_path};
use deltastore_model::{FilePath, PathPrefix, PathRange, PathSet};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::tests::{
    add_branch, add_rule, apply_grant, create_principal, create_rule_set, get_rights,
};
use crate::auth::Principal;

/// `a.b` sorts between the file `a` and the files in `a/`.
const NAMES: [&str; 3] = ["a", "a.b", "b"];
/// The model follows sources up to this length, which no shortest chain of these tests exceeds.
const MODEL_SEGMENT_COUNT_MAX: usize = 10;

fn find_effect(edits: &[AccessEdit], right: Right, path: &str) -> Option<Effect> {
    edits.iter().rev().find_map(|edit| match edit {
        AccessEdit::AddRule { rule, .. }
            if rule.decides_right(right) && covers_path(&rule.path, path) =>
        {
            Some(rule.effect)
        }
        _ => None,
    })
}

/// Tries every chain of mappings.
fn has_denied_source(edits: &[AccessEdit], path: &str) -> bool {
    let (mut pending, mut known_paths) = (vec![path.to_owned()], BTreeSet::new());
    while let Some(path) = pending.pop() {
        if find_effect(edits, Right::Read, &path) == Some(Effect::Deny) {
            return true;
        }
        for edit in edits {
            if let AccessEdit::AddBranch(mapping) = edit
                && let Some(rest) = path.strip_prefix(&format!("{}/", mapping.destination))
                && let source = format!("{}/{rest}", mapping.source)
                && source.split('/').count() <= MODEL_SEGMENT_COUNT_MAX
                && known_paths.insert(source.clone())
            {
                pending.push(source);
            }
        }
    }
    false
}

fn compute_rights(edits: &[AccessEdit], grant: &Grant, path: &str) -> (bool, bool) {
    let is_in_token = grant.write.is_empty()
        || grant
            .write
            .iter()
            .any(|prefix| PathSet::from_iter(PathRange::for_segments(prefix)).contains(path));
    let is_allowed = is_in_token && !has_denied_source(edits, path);
    let [reads, writes] = [Right::Read, Right::Write].map(|right| {
        is_allowed
            && find_effect(edits, right, path)
                .map_or(!grant.use_rules, |effect| effect == Effect::Grant)
    });
    (reads, writes)
}

/// Returns every path of `NAMES`, and of a name without a rule, with up to `depth` segments, in order.
fn list_paths(depth: usize) -> Vec<String> {
    let names = || NAMES.into_iter().chain(["a0"]);
    let mut paths = Vec::from_iter(names().map(String::from));
    for rest in if depth > 1 { list_paths(depth - 1) } else { Vec::new() } {
        paths.extend(names().map(|name| format!("{name}/{rest}")));
    }
    paths.sort();
    paths
}

/// Selects `paths` as the store does, with one lookup for each run.
fn select_by_runs<'a>(set: &PathSet, paths: &'a [String]) -> Vec<&'a String> {
    let (mut is_included, mut end) = (false, Vec::new());
    let is_selected = |path: &&String| {
        if *path.as_bytes() >= *end {
            let run = set.find_run(path);
            assert!(*run.end > *path.as_bytes());
            (is_included, end) = (run.is_included, run.end);
        }
        is_included
    };
    paths.iter().filter(is_selected).collect()
}

fn check_subtrees(principal: &Principal, paths: &[String], has_cycle: bool) {
    let can_read = |path: &&String| principal.can_read(&FilePath::parse(path).unwrap());
    for text in ["", "a", "a/", "a/a", "a/b/", "b/", "b/a.b/", "b/a/b/"] {
        let prefix = PathPrefix::parse(text).unwrap();
        let selected = paths.iter().filter(|path| path.starts_with(text));
        let (readable, hidden): (Vec<_>, Vec<_>) = selected.clone().partition(can_read);
        // A replica gets the encoded set.
        let encoding = postcard::to_stdvec(&principal.select_readable(&prefix)).unwrap();
        let set: PathSet = postcard::from_bytes(&encoding).unwrap();
        assert_eq!(
            Vec::from_iter(paths.iter().filter(|path| set.contains(path))),
            readable,
            "{text}"
        );
        assert_eq!(select_by_runs(&set, paths), readable, "{text}");
        let inverse = set.invert_within(&PathRange::for_prefix(text));
        assert_eq!(select_by_runs(&inverse, paths), hidden, "{text}");
        assert!(hidden.is_empty() || !principal.can_read_all(&prefix), "{text}");
        assert!(readable.is_empty() || principal.can_read_under(text), "{text}");
        let groups = principal.narrow_prefix(&prefix).unwrap_or_default();
        for path in &readable {
            assert!(groups.iter().any(|group| path.starts_with(group.as_str())), "{text} {path}");
        }
        let Some(rights) = principal.describe_identity(text).rights else { continue };
        assert!(!rights.is_truncated);
        if has_cycle {
            // The keys may include more, but omit no permitted file and hide no denial entirely.
            for path in selected {
                let (reads, writes) = get_rights(principal, path);
                assert!(!reads || rights.read.contains(path), "{text} {path}");
                assert!(!writes || rights.write.contains(path), "{text} {path}");
            }
            assert!(hidden.is_empty() || !rights.read.contains_all(text), "{text}");
            continue;
        }
        assert_eq!(rights.read.contains_all(text), principal.can_read_all(&prefix), "{text}");
        assert_eq!(rights.read.contains_any(text), principal.can_read_under(text), "{text}");
        for path in selected {
            let actual = (rights.read.contains(path), rights.write.contains(path));
            assert_eq!(actual, get_rights(principal, path), "{text} {path}");
        }
    }
}

fn create_path(rng: &mut StdRng, depth_max: usize) -> String {
    let depth = rng.random_range(1..=depth_max);
    Vec::from_iter((0..depth).map(|_| *NAMES.choose(rng).unwrap())).join("/")
}

#[test]
fn rights_equal_those_of_a_naive_model_for_mappings_in_any_order() {
    let paths = list_paths(4);
    for seed in 0..300 {
        let (rng, has_cycle) = (&mut StdRng::seed_from_u64(seed), seed % 2 == 0);
        let mut edits = Vec::from_iter((0..rng.random_range(1..7)).map(|_| {
            let effect = *[Effect::Grant, Effect::Deny].choose(rng).unwrap();
            let right = *[Right::Read, Right::Read, Right::Write].choose(rng).unwrap();
            add_rule(effect, right, &create_path(rng, 3))
        }));
        // Without cycles, the depots are branched in a random order.
        let mut depots = NAMES;
        depots.shuffle(rng);
        let get_rank = |path: &str| depots.iter().position(|depot| covers_path(depot, path));
        for _ in 0..if has_cycle { 3 } else { 12 } {
            let [source, destination] = [create_path(rng, 2), create_path(rng, 2)];
            if has_cycle || get_rank(&source) < get_rank(&destination) {
                edits.push(add_branch(&source, &destination));
            }
        }
        edits.shuffle(rng);
        let rule_set = create_rule_set(&edits);
        for (use_rules, write) in
            [(true, &[][..]), (false, &[""]), (rng.random(), &["a/", "b/a", "b/b/a/"])]
        {
            let principal = create_principal(&rule_set, use_rules, write);
            println!("seed={seed} use_rules={use_rules} write={write:?}");
            for path in &paths {
                let expected = compute_rights(&edits, &principal.identity.grant, path);
                assert_eq!(get_rights(&principal, path), expected, "{path} {edits:?}");
            }
            check_subtrees(&principal, &paths, has_cycle);
        }
    }
}

#[test]
fn denial_reaches_the_end_of_a_long_chain_of_mappings_in_any_order() {
    let add_link = |index| add_branch(&format!("game/{index}"), &format!("game/{}", index + 1));
    let mut edits = Vec::from_iter((0..3500).map(add_link));
    edits.extend([
        add_branch("game/3500/art", "other/art"),
        add_rule(Effect::Deny, Right::Read, "game/0/art/secret"),
    ]);
    edits.shuffle(&mut StdRng::seed_from_u64(1));
    let rule_set = create_rule_set(&edits);
    let principal = create_principal(&rule_set, false, &[""]);
    assert_eq!(get_rights(&principal, "other/art/secret/a"), (false, false));
    assert_eq!(get_rights(&principal, "other/art/a"), (true, true));
    let decision = rule_set.explain_decision("kim", "other/art/secret/a").read;
    assert_eq!(decision.source_path.unwrap(), "game/0/art/secret/a");
}

#[test]
fn cyclic_mappings_deny_only_copies_and_expand_within_a_budget() {
    let mut edits = vec![add_rule(Effect::Deny, Right::Read, "game/main/secret")];
    edits.push(add_branch("game/main", "game/vendor/main"));
    edits.extend((0..40).map(|index| add_branch("game/vendor", &format!("game/vendor/{index}"))));
    edits.push(add_branch("game/main", "game/main/old"));
    let principal = create_principal(&create_rule_set(&edits), false, &["game"]);
    for directory in ["game/main", "game/main/old", "game/vendor/39/7/0/main"] {
        assert_eq!(get_rights(&principal, &format!("{directory}/a")), (true, true));
        assert_eq!(get_rights(&principal, &format!("{directory}/secret/a")), (false, false));
    }
    let read = principal.describe_complete_identity("game/main/").unwrap().rights.unwrap().read;
    assert!(read.contains("game/main/old/a") && !read.contains("game/main/old/secret/a"));
    let error = principal.describe_complete_identity("game/vendor/").unwrap_err();
    assert!(error.message.contains("access remove-branch"), "{error}");
}

#[test]
fn branch_inside_its_source_lists_the_denials_of_only_the_older_branches() {
    let mut edits =
        Vec::from_iter((1..=200).map(|index| add_branch("game", &format!("game/r{index}"))));
    edits.push(add_rule(Effect::Deny, Right::Read, "game/secret"));
    let principal = create_principal(&create_rule_set(&edits), false, &[""]);
    let list_denied = |prefix: &str| {
        let read = principal.describe_complete_identity(prefix).unwrap().rights.unwrap().read;
        let keys = read.list_keys(prefix).filter(|(key, value)| !value && key.ends_with('/'));
        Vec::from_iter(keys.map(|(key, _)| key[prefix.len()..].to_owned()))
    };
    assert_eq!(list_denied("game/r1/"), ["secret/"]);
    assert_eq!(list_denied("game/r3/"), ["r1/secret/", "r2/r1/secret/", "r2/secret/", "secret/"]);
    assert_eq!(list_denied("game/r12/").len(), 1 << 11);
    assert_eq!(list_denied("game/r1/r5/"), ["secret/"]);
    assert_eq!(get_rights(&principal, "game/r1/r5/secret/a"), (false, false));
    assert!(principal.list_hidden_pattern_files(&PathPrefix::parse("game/r1/").unwrap()).is_ok());
}

#[test]
fn keys_include_a_grant_at_any_depth_of_a_branch_inside_its_denied_source() {
    let rule_set = create_rule_set(&[
        add_branch("game", "game/old"),
        add_rule(Effect::Deny, Right::Read, "game"),
        add_rule(Effect::Grant, Right::Write, "game/props"),
        add_rule(Effect::Grant, Right::Write, "game/old"),
    ]);
    let principal = create_principal(&rule_set, false, &[""]);
    let read = principal.describe_complete_identity("game/").unwrap().rights.unwrap().read;
    for path in ["game/props/a", "game/old/props/a", "game/old/old/old/props/a"] {
        assert!(get_rights(&principal, path).0 && read.contains(path), "{path}");
    }
    assert!(!read.contains("game/a") && !read.contains("game/old/a"));
}

#[test]
fn directory_with_too_many_sources_is_denied_and_the_check_names_the_cause() {
    let mut edits = vec![add_rule(Effect::Deny, Right::Read, "game/0/secret")];
    edits.extend(
        (0..17_000)
            .map(|index| add_branch(&format!("game/{index}"), &format!("game/{}", index + 1))),
    );
    let rule_set = create_rule_set(&edits);
    let principal = create_principal(&rule_set, false, &[""]);
    assert_eq!(get_rights(&principal, "game/16000/a"), (true, true));
    assert_eq!(get_rights(&principal, "game/17000/a"), (false, false));
    assert!(rule_set.explain_decision("kim", "game/17000/a").read.has_too_many_sources);
}

#[test]
fn check_of_one_path_visits_a_bounded_number_of_sources() {
    let directory = "/a".repeat(100);
    let mut edits = vec![add_rule(Effect::Deny, Right::Read, "game/secret")];
    for index in 0..3000 {
        edits.push(add_branch("game/secret", &format!("v/{index}{directory}/b")));
        edits.push(add_branch(&format!("v/{index}"), "game/all"));
    }
    let principal = create_principal(&create_rule_set(&edits), false, &[""]);
    assert_eq!(get_rights(&principal, "game/all/a/a/file"), (true, true));
    assert_eq!(get_rights(&principal, &format!("game/all{directory}/file")), (false, false));
}

#[test]
fn size_of_the_rights_is_the_sum_of_the_rules_and_branches() {
    let deny_secret = |index, subject| {
        let mut edit =
            add_rule(Effect::Deny, Right::Read, &format!("game/main/props/p{index}/secret"));
        if let AccessEdit::AddRule { rule, .. } = &mut edit {
            rule.subject = subject;
        }
        edit
    };
    let mut edits = Vec::from_iter(
        (0..6000).map(|index| deny_secret(index, Subject::User(format!("user{index}")))),
    );
    edits.extend((6000..10_000).map(|index| deny_secret(index, Subject::Everyone)));
    edits.extend((0..3500).map(|index| add_branch("game/main", &format!("game/task/{index}"))));
    let rule_set = create_rule_set(&edits);
    let create_grant =
        |user: &str| Grant { user: user.into(), write: vec!["game".into()], ..Grant::default() };
    let principal = apply_grant(&rule_set, create_grant("user7"));
    for (index, expected) in [(7, false), (8, true), (9999, false)] {
        let path = format!("game/task/3499/props/p{index}/secret/a");
        assert_eq!(get_rights(&principal, &path), (expected, expected));
    }
    let filters =
        ["user7", "lee", "ada"].map(|user| rule_set.evaluate_rules(&create_grant(user)).filters);
    assert!(6000 * filters[0].byte_count < 110 << 20);
    assert!(std::sync::Arc::ptr_eq(&filters[1], &filters[2]));
    let paths = principal.select_readable(&PathPrefix::parse("game/").unwrap());
    assert!(postcard::to_stdvec(&paths).unwrap().len() < 256 << 10);
    assert!(principal.describe_complete_identity("game/task/3499/").is_ok());
}

#[test]
fn digest_of_a_directory_changes_only_with_its_rights() {
    let base = [
        add_branch("game/main", "game/next"),
        add_rule(Effect::Deny, Right::Read, "game/main/secret"),
    ];
    let compute_digest = |edits: &[AccessEdit]| {
        create_principal(&create_rule_set(&[edits, &base].concat()), false, &["game"])
            .compute_read_digest("game/next/")
    };
    let unrelated = [
        add_branch("game/main", "game/other"),
        add_rule(Effect::Deny, Right::Read, "game/art"),
        add_rule(Effect::Deny, Right::Write, "game/next/a"),
    ];
    assert_eq!(compute_digest(&unrelated), compute_digest(&[]));
    assert_ne!(
        compute_digest(&[add_rule(Effect::Deny, Right::Read, "game/main/a")]),
        compute_digest(&[])
    );
}

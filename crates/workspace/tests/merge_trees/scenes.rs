//! Compares the line merge with git's on scenes of similar records. The sides edit distinct records, so
//! the right result is known. `DELTASTORE_SCENE_COUNT` sets the number of merges.

use std::fmt::Write as _;

use deltastore_workspace::merge_texts;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::git::run_git;

const FIELDS: [&str; 6] = ["layer", "enabled", "position", "rotation", "scale", "material"];

#[derive(Clone)]
struct Record {
    id: u32,
    values: [u32; FIELDS.len()],
}

fn create_record(random: &mut StdRng) -> Record {
    let values =
        FIELDS.map(|_| if random.random_bool(0.8) { 0 } else { random.random_range(0..4) });
    Record { id: random.random(), values }
}

/// Returns what an edit makes of `record`.
fn edit_record(random: &mut StdRng, record: &Record) -> Vec<Record> {
    let mut edited = record.clone();
    edited.values[random.random_range(0..FIELDS.len())] = random.random_range(1..100);
    match random.random_range(0..4) {
        0 => vec![],
        1 => vec![create_record(random), record.clone()],
        _ => vec![edited],
    }
}

/// Returns the base, ours, theirs and their right merge. Every 16th scene is long enough to be split.
fn create_scenes(seed: u64) -> [String; 4] {
    let random = &mut StdRng::seed_from_u64(seed);
    let record_count = if seed % 16 == 15 { 200 } else { random.random_range(4..20) };
    let mut scenes = <[String; 4]>::default();
    for _ in 0..record_count {
        let base = create_record(random);
        let side = random.random_ratio(4, record_count.min(40)).then(|| random.random_range(1..3));
        let edited = edit_record(random, &base);
        for (index, scene) in scenes.iter_mut().enumerate() {
            let is_edited = side.is_some_and(|side| index == side || index == 3);
            for Record { id, values } in if is_edited { edited.clone() } else { vec![base.clone()] }
            {
                let header = ["--- !u!1 &ID\nGameObject:\n", "- object:\n  id: ID\n"];
                scene.push_str(&header[seed as usize / 16 % 2].replace("ID", &id.to_string()));
                for (field, value) in FIELDS.iter().zip(values) {
                    writeln!(scene, "  {field}: {value}").unwrap();
                }
            }
        }
    }
    scenes
}

/// In each, a side has deleted one record and inserted another, so that an id seems to move.
#[test]
fn an_edit_follows_the_id_of_its_record_or_conflicts() {
    for seed in [1282, 1293, 1742, 6262, 7493, 9431] {
        let [base, ours, theirs, expected] = create_scenes(seed).map(String::into_bytes);
        let merged = merge_texts(&base, &ours, &theirs);
        assert!(merged.has_conflicts || merged.bytes == expected, "seed={seed}");
    }
}

#[test]
fn no_clean_merge_is_wrong_where_git_is_right() {
    let scene_count = std::env::var("DELTASTORE_SCENE_COUNT").map_or(600, |n| n.parse().unwrap());
    let mut commits = String::new();
    for (index, branch) in ["base", "ours", "theirs"].into_iter().enumerate() {
        writeln!(commits, "commit refs/heads/{branch}\ncommitter a <a@b> 0 +0000\ndata 0").unwrap();
        commits.extend((index > 0).then_some("from refs/heads/base\n"));
        for seed in 0..scene_count {
            let text = &create_scenes(seed)[index];
            writeln!(commits, "M 644 inline {seed}\ndata {}\n{text}", text.len()).unwrap();
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("commits"), commits).unwrap();
    run_git(directory, "init --bare");
    run_git(directory, "fast-import");
    let tree = String::from_utf8(run_git(directory, "merge-tree ours theirs").stdout).unwrap();
    let tree = tree.lines().next().unwrap();
    std::fs::write(
        directory.join("commits"),
        String::from_iter((0..scene_count).map(|seed| format!("{tree}:{seed}\n"))),
    )
    .unwrap();
    let output = String::from_utf8(run_git(directory, "cat-file --batch=@@").stdout).unwrap();
    let git_texts = Vec::from_iter(output.split("@@\n").skip(1));
    assert_eq!(git_texts.len() as u64, scene_count);

    // The numbers of conflicts and of wrong results, ours and git's.
    let (mut conflict_counts, mut wrong_counts, mut wrong_seeds) = ([0, 0], [0, 0], Vec::new());
    for (seed, git_text) in (0..).zip(git_texts) {
        let [base, ours, theirs, expected] = create_scenes(seed);
        let merged = merge_texts(base.as_bytes(), ours.as_bytes(), theirs.as_bytes());
        let git_bytes = git_text.strip_suffix('\n').unwrap().as_bytes();
        let results =
            [(merged.has_conflicts, &*merged.bytes), (git_text.contains("<<<<<<<"), git_bytes)];
        let are_wrong =
            results.map(|(is_conflict, text)| !is_conflict && text != expected.as_bytes());
        for index in 0..2 {
            conflict_counts[index] += u32::from(results[index].0);
            wrong_counts[index] += u32::from(are_wrong[index]);
        }
        wrong_seeds.extend((are_wrong[0] && git_bytes == expected.as_bytes()).then_some(seed));
    }
    println!("conflict_counts={conflict_counts:?} wrong_counts={wrong_counts:?}");
    assert_eq!(wrong_seeds, [0_u64; 0]);
    assert!(conflict_counts[0] * 10 <= conflict_counts[1] * 11, "{conflict_counts:?}");
}

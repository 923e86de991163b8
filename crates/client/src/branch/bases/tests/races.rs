//! The value of one line in the base after two concurrent merges.

use super::*;

fn evaluate_step(steps: &[BaseStep], index: usize, changed_trees: &[&str]) -> bool {
    match &steps[index] {
        BaseStep::Merged(parts) => {
            let [base, left, right] = parts.map(|part| evaluate_step(steps, part, changed_trees));
            if base == left { right } else { left }
        }
        _ => changed_trees.contains(&&*format_step(steps, index)),
    }
}

/// Returns whether the base of `sides` has a change that only `changed_trees` have.
fn base_has_change(edges: &[&str], sides: [&str; 2], changed_trees: &[&str]) -> bool {
    let steps = plan_steps(edges, sides);
    evaluate_step(&steps, steps.len() - 1, changed_trees)
}

/// a makes a change at 3 and undoes it at 4, where c starts. b merges a3 and c6 concurrently.
const RACES: [[&str; 4]; 2] =
    [["b2 a1", "c5 a4", "b7 a3 6", "b8 c6 6"], ["b2 a1", "c5 a4", "b7 c6 6", "b8 a3 6"]];

#[test]
fn a_change_that_a_concurrent_source_has_repeated_is_not_corrected() {
    for race in RACES {
        assert!(base_has_change(&race, ["a9", "b9"], &["a3"]));
        assert!(!base_has_change(&race, ["a9", "b9"], &["a3", "c6"]));
    }
}

#[test]
fn a_correction_is_applied_once() {
    for race in RACES {
        assert!(base_has_change(&race, ["c20", "b20"], &["a3"]));
        for catch_up in [&[][..], &["c11 a9 10"]] {
            let edges = [&race[..], &["b10 a9 9"], catch_up].concat();
            assert!(!base_has_change(&edges, ["c20", "b20"], &["a3"]), "{edges:?}");
            assert!(base_has_change(&edges, ["c20", "b20"], &["a3", "c6"]), "{edges:?}");
        }
    }
}

#[test]
fn a_source_without_the_undo_does_not_end_the_correction() {
    // c undoes the change itself.
    let edges = ["b2 a1", "c5 a3", "b7 a3 6", "b8 c6 6", "b10 a9 9"];
    assert!(base_has_change(&edges, ["c20", "b20"], &["a3", "a9"]));
}

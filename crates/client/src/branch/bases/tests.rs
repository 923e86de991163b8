mod races;

use deltastore_model::FileRevision;
use deltastore_model::api::AncestryEdgeDocument;

use super::*;
use crate::BranchPoint;
use crate::branch::graph::TagTrees;
use crate::branch::tag_trees::TagTree;

fn parse_point(text: &str) -> BranchPoint {
    BranchPoint { directory: format!("{}/", &text[..1]), number: text[1..].parse().unwrap() }
}

/// In `b5 a3 4`, b includes a at 3 from 5 on, by a merge that was made from b at 4. In `b5 a3-x1`, it is
/// a branch of a tag that has the file x as it was at 1.
fn create_graph(edges: &[impl AsRef<str>], points: &[BranchPoint]) -> Graph {
    let (mut documents, mut tags) = (Vec::new(), TagTrees::new());
    for words in edges.iter().map(|edge| Vec::from_iter(edge.as_ref().split(' '))) {
        let parts = Vec::from_iter(words[1].split('-'));
        let [destination, source] = [words[0], parts[0]].map(parse_point);
        let tag = (parts.len() > 1).then(|| words[1].to_owned());
        if let Some(name) = &tag {
            let mut tree = Snapshot::at_number(&source.directory, source.number);
            for BranchPoint { directory: file, number } in parts[1..].iter().map(|p| parse_point(p))
            {
                tree.older_files
                    .insert(file[..1].into(), FileRevision { number, tag: tag.clone() });
            }
            let missing_numbers = tree.older_files.values().map(|file| file.number + 1).collect();
            tags.insert(
                (source.directory.clone(), name.clone()),
                TagTree { tree, missing_numbers },
            );
        }
        documents.push(AncestryEdgeDocument {
            destination: destination.directory,
            number: destination.number,
            source: source.directory,
            source_number: source.number,
            destination_number: words.get(2).map(|number| number.parse().unwrap()),
            source_tag: tag,
            ..Default::default()
        });
    }
    Graph::new(&documents, &tags, points)
}

fn plan_steps(edges: &[impl AsRef<str>], sides: [&str; 2]) -> Vec<BaseStep> {
    let points = sides.map(parse_point);
    let graph = create_graph(edges, &points);
    let [left, right] = points.map(|p| graph.find_node(&p.directory, p.number).unwrap());
    graph.plan_base([&[left], &[right]])
}

/// Returns `(left + right - base)` for a merge.
fn format_step(steps: &[BaseStep], index: usize) -> String {
    match &steps[index] {
        BaseStep::Empty => "empty".into(),
        BaseStep::Saved(Snapshot { directory, number, older_files, .. }) => {
            let files = older_files.iter().map(|(key, file)| format!("-{key}{}", file.number));
            format!("{}{number}{}", &directory[..1], String::from_iter(files))
        }
        BaseStep::Merged(parts) => {
            let [base, left, right] = parts.map(|part| format_step(steps, part));
            format!("({} + {} - {base})", (&left).min(&right), (&left).max(&right))
        }
    }
}

#[track_caller]
fn check_base(edges: &[&str], [left, right]: [&str; 2], expected: &str) {
    for sides in [[left, right], [right, left]] {
        let steps = plan_steps(edges, sides);
        assert_eq!(format_step(&steps, steps.len() - 1), expected);
    }
}

#[test]
fn the_bases_are_the_latest_common_trees() {
    check_base(&["b2 a1", "c4 a3"], ["b9", "c9"], "a1");
    check_base(&["b2 a1", "b4 a3", "a6 b5"], ["a9", "b9"], "b5");
    check_base(&["b2 a1", "c3 a1", "c5 b4", "a7 c6"], ["a9", "b9"], "b4");
    check_base(&["b2 a1", "b5 a3", "a6 b4"], ["a9", "b9"], "(a3 + b4 - a1)");
    check_base(&["b2 a1"], ["b9", "c9"], "empty");
}

#[test]
fn an_overtaken_merge_is_a_second_base_until_the_next_merge() {
    for race in [["b2 a1", "b5 a3 4", "b6 a4 4"], ["b2 a1", "b5 a4 4", "b6 a3 4"]] {
        check_base(&race, ["a9", "b9"], "(a3 + a4 - a1)");
        check_base(&[&race[..], &["c7 b6"]].concat(), ["a9", "c9"], "(a3 + a4 - a1)");
        check_base(&[&race[..], &["b7 a4 6"]].concat(), ["a9", "b9"], "a4");
        check_base(&[&race[..], &["a7 b6 6"]].concat(), ["a9", "b9"], "b6");
        check_base(&[&race[..], &["c7 b6", "c8 a4 7"]].concat(), ["a9", "c9"], "a4");
    }
    // Both have brought changes of a third branch.
    check_base(
        &["b2 a1", "c4 a3", "d6 a5", "b7 d6 6", "b8 c4 6"],
        ["a9", "b9"],
        "((a3 + a5 - a1) + a5 - (c4 + d6 - a3))",
    );
    // The last merge was made before the overtaken one arrived.
    check_base(&["b2 a1", "b6 a4 5", "b7 a3 5", "b8 a5 6"], ["a9", "b9"], "(a3 + a5 - a1)");
    check_base(&["b2 a1", "c3 a1", "a7 b4 6", "a8 c5 6"], ["a9", "c9"], "c5");
}

#[test]
fn a_tag_is_a_base_as_far_as_the_other_side_has_it() {
    let tag = "b7 a6-x2-y4";
    check_base(&[tag], ["a6", "b9"], "a6-x2-y4");
    check_base(&[tag, "c2 a1"], ["b9", "c9"], "a1");
    check_base(&[tag, "c3 a2"], ["b9", "c9"], "a2");
    check_base(&[tag, "c4 a3"], ["b9", "c9"], "a3-x2");
    check_base(&[tag, "c8 a6"], ["b9", "c9"], "a6-x2-y4");
    check_base(&[tag, "c8 a5-y3"], ["b9", "c9"], "a5-x2-y3");
    check_base(&[tag, "c8 a6", "a9 b8"], ["a9", "c9"], "a6");
}

#[test]
fn a_tag_has_only_the_merges_that_it_contains() {
    check_base(&["c2 a1", "a5 c4", "b7 a6-x2"], ["b9", "c9"], "c4");
    check_base(&["c2 a1", "a5 c4", "b7 a6-x4"], ["b9", "c9"], "a1");
}

#[test]
fn a_cycle_is_cut() {
    assert!(!plan_steps(&["b2 a5", "a3 b2", "c4 b3", "b6 c5", "c7 a6"], ["b9", "c9"]).is_empty());
}

/// Returns the edges of five branches that merge each other at the same time in each round.
fn list_crossing_edges(round_count: u64) -> Vec<String> {
    let names = ["a", "b", "c", "d", "e"];
    let mut edges = Vec::from_iter(names[1..].iter().map(|name| format!("{name}2 a1")));
    for (step, index) in (0..4 * round_count).flat_map(|step| (0..5).map(move |i| (step, i))) {
        let (source, number) = (names[(index + 1 + step as usize % 4) % 5], 2 * step + 3);
        edges.push(format!("{}{} {source}{number} {number}", names[index], number + 1));
    }
    edges
}

#[test]
fn crossing_merges_need_a_linear_number_of_steps() {
    let count_steps = |rounds| plan_steps(&list_crossing_edges(rounds), ["a99999", "b99999"]).len();
    let counts = [100, 200, 400].map(count_steps);
    assert!(counts[0] > 100 && counts[2] - counts[1] <= 2 * (counts[1] - counts[0]), "{counts:?}");
}

#[test]
fn a_comparison_visits_only_the_nodes_since_the_bases() {
    let graph = create_graph(&list_crossing_edges(1000), &[]);
    let [left, right] = ["a/", "b/"].map(|key| graph.find_node(key, 4000).unwrap());
    let Comparison { bases, own_nodes } = graph.compare_sides([&[left], &[right]], &[]);
    assert!(!bases.is_empty() && own_nodes.iter().flatten().count() < 100);
}

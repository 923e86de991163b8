//! The steps that build the base of a merge. See journal/decisions/branch-merges.md.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;

use deltastore_model::{BaseStep, Snapshot};

use super::graph::{Comparison, Graph, NodeIndex};

/// A tree that a base needs.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Saved(Snapshot),
    /// The merge of these nodes.
    Merged(Vec<NodeIndex>),
    /// The merge of a base and two sides.
    ThreeWay(Box<[Task; 3]>),
    /// The base of two sides.
    Base {
        sides: [Vec<NodeIndex>; 2],
        /// The overtaken and correcting merges that the parent task adds.
        ignored: Vec<NodeIndex>,
        /// The folded directories whose tags the parent task adds.
        tag_keys: BTreeSet<String>,
    },
}

enum Expansion {
    Step(BaseStep),
    Same(Task),
    Merged(Box<[Task; 3]>),
}

impl Task {
    fn create_base(left: &[NodeIndex], right: &[NodeIndex]) -> Self {
        let (ignored, tag_keys) = Default::default();
        Self::Base { sides: [left.into(), right.into()], ignored, tag_keys }
    }
}

impl Graph {
    fn find_bases(&self, left: &[NodeIndex], right: &[NodeIndex]) -> Vec<NodeIndex> {
        self.compare_sides([left, right], &[]).bases
    }

    /// Returns the numbers from the one after the tree that the edge of `index` was made from, to its own.
    fn get_interval(&self, index: NodeIndex) -> RangeInclusive<u64> {
        let node = &self.nodes[index];
        let start = node.edge.as_ref().and_then(|(edge, _)| edge.destination_number);
        let number = node.tree.number;
        start.map_or(number, |start| number.min(start.saturating_add(1)))..=number
    }

    /// Returns the tree that the edge of `index` was made from.
    fn find_start(&self, index: NodeIndex) -> Option<NodeIndex> {
        self.find_node(&self.nodes[index].key, self.get_interval(index).start().saturating_sub(1))
    }

    /// Returns the sources of the edges after `start`, up to that of `last`.
    fn list_sources(&self, start: NodeIndex, last: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        std::iter::successors(Some(last), |index| self.nodes[*index].previous)
            .take_while(move |index| *index != start)
            .filter_map(|index| Some(self.nodes[index].edge.as_ref()?.1))
    }

    /// If other edges have entered the destination while the merge of `index` was made, returns its
    /// source, the tree that it was made from, and the one that it was applied to.
    fn find_overlap(&self, index: NodeIndex) -> Option<[NodeIndex; 3]> {
        let node = &self.nodes[index];
        let ((_, source), previous) = (node.edge.as_ref()?, node.previous?);
        let start = self.find_start(index)?;
        self.list_sources(start, previous).next().map(|_| [*source, start, previous])
    }

    /// Returns the intervals of the edges into the folded directory `key` that are the last to bring one
    /// of `bases` to `side`. `own_nodes` are the ancestors that only this side has.
    fn list_deciding_intervals(
        &self,
        key: &str,
        (side, own_nodes): (&[NodeIndex], &HashSet<NodeIndex>),
        bases: &[NodeIndex],
        ignored: &[NodeIndex],
    ) -> Vec<RangeInclusive<u64>> {
        let (mut visited, mut bases) = (HashSet::new(), HashSet::<&NodeIndex>::from_iter(bases));
        let mut reaches_new_base = |mut pending: Vec<NodeIndex>| {
            let base_count = bases.len();
            while let Some(index) = pending.pop() {
                bases.remove(&index);
                if own_nodes.contains(&index) && visited.insert(index) {
                    let node = &self.nodes[index];
                    pending.extend(node.list_parents(node.key != key && !ignored.contains(&index)));
                }
            }
            bases.len() < base_count
        };
        reaches_new_base(side.into());
        let edges = own_nodes.iter().filter(|index| !ignored.contains(index)).filter_map(|index| {
            let node = Some(&self.nodes[*index]).filter(|node| node.key == key)?;
            Some((self.get_interval(*index).into_inner(), node.edge.as_ref()?.1))
        });
        let edges = BTreeMap::from_iter(edges).into_iter().rev();
        edges
            .filter(|(_, source)| reaches_new_base(vec![*source]))
            .map(|((a, b), _)| a..=b)
            .collect()
    }

    /// Returns the latest merge of `side` whose base a concurrent one has replaced, unless later merges
    /// have brought the same `bases` again.
    fn find_overtaken_merge(
        &self,
        side: (&[NodeIndex], &HashSet<NodeIndex>),
        bases: &[NodeIndex],
        ignored: &[NodeIndex],
    ) -> Option<(NodeIndex, [NodeIndex; 3])> {
        let merges = side.1.iter().filter(|index| !ignored.contains(index));
        let mut merges = Vec::from_iter(merges.filter_map(|i| Some((*i, self.find_overlap(*i)?))));
        merges.sort_by_key(|(index, _)| (self.nodes[*index].tree.number, *index));
        let mut intervals = BTreeMap::new();
        merges.into_iter().rfind(|(index, [source, start, previous])| {
            let (key, own) = (&self.nodes[*index].key, self.get_interval(*index));
            let deciding = (intervals.entry(key))
                .or_insert_with(|| self.list_deciding_intervals(key, side, bases, ignored));
            deciding.iter().any(|other| other.start() <= own.end() && own.start() <= other.end())
                && self.find_bases(&[*source], &[*start])
                    != self.find_bases(&[*source], &[*previous])
        })
    }

    /// Returns the latest merge among `own_nodes` whose base was corrected for the `overtaken` one, with
    /// its source and the tree that it was made from.
    fn find_correcting_merge(
        &self,
        own_nodes: &HashSet<NodeIndex>,
        (overtaken, [source, start, previous]): (NodeIndex, [NodeIndex; 3]),
        ignored: &[NodeIndex],
    ) -> Option<[NodeIndex; 3]> {
        let merges = own_nodes.iter().filter(|index| !ignored.contains(index));
        let mut merges = Vec::from_iter(merges.filter_map(|index| {
            Some([*index, self.nodes[*index].edge.as_ref()?.1, self.find_start(*index)?])
        }));
        merges.sort_by_key(|[index, ..]| (self.nodes[*index].tree.number, *index));
        let has_overtaken = |index| self.find_bases(&[index], &[overtaken]) == [overtaken];
        // Both concurrent merges have brought the changes of these trees that `start` lacks.
        let repeated = self.find_bases(&[source], &[previous]);
        merges.into_iter().rfind(|[_, later_source, later_start]| {
            !has_overtaken(*later_source) && has_overtaken(*later_start) && {
                let shared = self.find_bases(&[*later_source], &repeated);
                self.find_bases(&shared, &[start]) != shared
            }
        })
    }

    /// Returns the newest revision of each file of the folded directory `key` among `indexes`.
    fn join_trees(&self, indexes: &HashSet<NodeIndex>, key: &str) -> Option<Snapshot> {
        let last = self.find_node(key, self.find_last_number(indexes, key)?)?;
        let nodes = indexes.iter().map(|index| &self.nodes[*index]);
        let tags = nodes.filter(|node| node.is_tag && node.key == key);
        Some(tags.fold(self.nodes[last].tree.clone(), |tree, tag| {
            tree.combine_with(&tag.tree, Ord::max)
        }))
    }

    /// Two sides can share a part of a tag, which is no node. Returns the files of the folded directory
    /// `key` in their common nodes, and the later ones that both have nevertheless.
    fn find_shared_files(&self, sides: &[Vec<NodeIndex>; 2], key: &str) -> Option<[Snapshot; 2]> {
        let [left, right] = sides.each_ref().map(|side| self.collect_ancestors(side));
        let common = self.join_trees(&left.intersection(&right).copied().collect(), key)?;
        let shared =
            self.join_trees(&left, key)?.combine_with(&self.join_trees(&right, key)?, Ord::min);
        let shared = common.combine_with(&shared, Ord::max);
        (shared != common).then_some([common, shared])
    }

    fn expand_base(
        &self,
        sides: &[Vec<NodeIndex>; 2],
        ignored: &[NodeIndex],
        tag_keys: &BTreeSet<String>,
    ) -> Expansion {
        let create_rest =
            |ignored, tag_keys| Task::Base { sides: sides.clone(), ignored, tag_keys };
        let Comparison { bases, own_nodes } = self.compare_sides([&sides[0], &sides[1]], ignored);
        for side in 0..2 {
            let (own, other) = (&sides[side], &sides[1 - side]);
            let Some(overtaken) =
                self.find_overtaken_merge((own, &own_nodes[side]), &bases, ignored)
            else {
                continue;
            };
            // The destination has the changes of a merge since the base that it used, as if they were picked.
            let replay_merge = |[index, source, start]: [NodeIndex; 3]| {
                Box::new([
                    Task::create_base(&[start], &self.find_bases(&[source], other)),
                    create_rest([ignored, &[index]].concat(), tag_keys.clone()),
                    Task::create_base(&[source], other),
                ])
            };
            if let Some(merge) = self.find_correcting_merge(&own_nodes[side], overtaken, ignored) {
                return Expansion::Merged(replay_merge(merge));
            }
            // The replay covers only what `other` has of the concurrent sources. If the rest of them has
            // made an undone change again, that needs no correction, and the recorded bases decide.
            let (index, [source, start, _]) = overtaken;
            let sources = Vec::from_iter(self.list_sources(start, index).chain(bases.clone()));
            return Expansion::Merged(Box::new([
                Task::Merged(self.compare_sides([own, &sources], ignored).bases),
                Task::ThreeWay(replay_merge([index, source, start])),
                Task::Merged(bases),
            ]));
        }
        let tags = own_nodes.iter().flatten().map(|index| &self.nodes[*index]).filter(|n| n.is_tag);
        for key in &BTreeSet::from_iter(tags.map(|tag| tag.key.clone())) - tag_keys {
            if let Some([common, shared]) = self.find_shared_files(sides, &key) {
                let rest = create_rest(ignored.into(), tag_keys | &[key].into());
                return Expansion::Merged(Box::new([
                    Task::Saved(common),
                    rest,
                    Task::Saved(shared),
                ]));
            }
        }
        Expansion::Same(Task::Merged(bases))
    }

    fn expand_task(&self, task: &Task) -> Expansion {
        match task {
            Task::Saved(tree) => Expansion::Step(BaseStep::Saved(tree.clone())),
            Task::Merged(indexes) => match &indexes[..] {
                [] => Expansion::Step(BaseStep::Empty),
                [index] => Expansion::Same(Task::Saved(self.nodes[*index].tree.clone())),
                [others @ .., last] => Expansion::Merged(Box::new([
                    Task::create_base(others, &[*last]),
                    Task::Merged(others.into()),
                    Task::Merged(vec![*last]),
                ])),
            },
            Task::ThreeWay(parts) => Expansion::Merged(parts.clone()),
            Task::Base { sides, ignored, tag_keys } => self.expand_base(sides, ignored, tag_keys),
        }
    }

    /// Returns the steps whose last builds the base of `sides`. Each tree is built once, however many
    /// others need it.
    pub fn plan_base(&self, sides: [&[NodeIndex]; 2]) -> Vec<BaseStep> {
        let (mut steps, mut indexes) = (Vec::new(), BTreeMap::<Task, usize>::new());
        let root = Task::create_base(sides[0], sides[1]);
        let mut pending = vec![(root.clone(), None)];
        while let Some((task, expansion)) = pending.pop() {
            let mut add_step = |step| {
                steps.push(step);
                steps.len() - 1
            };
            let index = match expansion {
                None if indexes.contains_key(&task) => continue,
                None => {
                    let expansion = self.expand_task(&task);
                    let parts = match &expansion {
                        Expansion::Step(_) => Vec::new(),
                        Expansion::Same(part) => vec![part.clone()],
                        Expansion::Merged(parts) => parts.to_vec(),
                    };
                    pending.push((task, Some(expansion)));
                    pending.extend(parts.into_iter().map(|part| (part, None)));
                    continue;
                }
                Some(Expansion::Step(step)) => add_step(step),
                Some(Expansion::Same(part)) => indexes[&part],
                Some(Expansion::Merged(parts)) => match parts.map(|part| indexes[&part]) {
                    [base, left, right] if base == left => right,
                    [base, left, right] if base == right || left == right => left,
                    parts => add_step(BaseStep::Merged(parts)),
                },
            };
            indexes.insert(task, index);
        }
        retain_needed_steps(steps, indexes[&root])
    }
}

/// Returns the step `last` after those that it needs.
fn retain_needed_steps(steps: Vec<BaseStep>, last: usize) -> Vec<BaseStep> {
    let mut needed = BTreeSet::from([last]);
    for (index, step) in steps.iter().enumerate().rev() {
        if let (true, BaseStep::Merged(parts)) = (needed.contains(&index), step) {
            needed.extend(parts);
        }
    }
    let needed = Vec::from_iter(needed);
    let convert_step = |index: &usize| match &steps[*index] {
        BaseStep::Merged(parts) => {
            BaseStep::Merged(parts.map(|p| needed.partition_point(|n| *n < p)))
        }
        step => step.clone(),
    };
    needed.iter().map(convert_step).collect()
}

#[cfg(test)]
mod tests;

//! The layouts that follow a layout: after an operator's change, and after each step of carrying it out.

use deltastore_model::api::MembershipChange;
use deltastore_model::{
    Error, ErrorCode, Layout, Name, NodeEntry, NodeState, Result, Site, SiteState,
};
use xxhash_rust::xxh3::xxh3_64;

use super::rebalance::SiteLoad;
use crate::rpc::encode_value;

fn create_error(message: String) -> Error {
    ErrorCode::InvalidRequest.with_message(message)
}

fn find_site<'a>(layout: &'a mut Layout, name: &str) -> Result<&'a mut Site> {
    let site = layout.sites.iter_mut().find(|site| *site.name == *name);
    site.ok_or_else(|| {
        create_error(format!("site={name} is not in the layout; see `deltastore cluster status`"))
    })
}

/// Returns whether the dead nodes of an active or joining site leave a partition without a majority.
fn lacks_live_majority(site: &Site) -> bool {
    let is_live = |index: &&u16| site.nodes[usize::from(**index)].state != NodeState::Dead;
    site.is_voter()
        && site.replicas.iter().any(|set| 2 * set.iter().filter(is_live).count() <= set.len())
}

/// Returns the first epoch of `change`, or `None` if `layout` includes the change. Only a
/// rebalancing uses `load`.
pub(super) fn plan_epoch(
    change: &MembershipChange,
    layout: &Layout,
    load: &SiteLoad,
) -> Result<Option<Layout>> {
    let mut next = layout.clone();
    if let MembershipChange::Rejoin { site } = change {
        next.split.take_if(|split| split.site == *site);
    }
    match change {
        MembershipChange::AddNode { site, node } => {
            let nodes = &mut find_site(&mut next, site)?.nodes;
            if !nodes.contains(node) {
                nodes.push(node.clone());
            }
        }
        MembershipChange::RemoveNode { name, is_dead } => {
            let mut nodes = next.sites.iter_mut().flat_map(|site| &mut site.nodes);
            let node = nodes.find(|node| node.name == *name);
            if node.is_none() && layout.removal_epochs.contains_key(name) {
                return Ok(None);
            }
            let node =
                node.ok_or_else(|| create_error(format!("node={name} is not in the layout")))?;
            let is_dead = *is_dead || node.state == NodeState::Dead;
            node.state = if is_dead { NodeState::Dead } else { NodeState::Draining };
            if is_dead
                && next
                    .sites
                    .iter()
                    .any(|site| site.find_node(name).is_some() && lacks_live_majority(site))
            {
                return Err(create_error(format!(
                    "without node={name} a catalog partition has no majority to move it; start the node with an empty data directory, and remove it without --dead"
                )));
            }
        }
        MembershipChange::AddSite { name, nodes } => {
            let has_nodes = |site: &Site| nodes.iter().all(|node| site.nodes.contains(node));
            if !layout.find_site(name).is_some_and(has_nodes) {
                let site = Site::new(name.clone(), nodes.clone(), layout.get_partition_count());
                next.sites.push(Site { state: SiteState::Joining, ..site });
            }
        }
        MembershipChange::MarkLost { site, force, unready_nodes } => {
            if let Some(split) = next.split.as_mut().filter(|split| split.site == *site) {
                split.is_resolved = true;
            }
            if find_site(&mut next, site)?.state == SiteState::Lost {
                return Ok((next != *layout).then(|| finish_epoch(layout, next)));
            }
            let names = unready_nodes.iter().filter(|name| layout.find_node(name).is_some());
            next.unready_nodes.extend(names.cloned());
            match &mut find_site(&mut next, site)?.state {
                SiteState::Leaving => {
                    return Ok((next != *layout).then(|| finish_epoch(layout, next)));
                }
                state => *state = SiteState::Leaving,
            }
            if !next.sites.iter().any(|site| site.state == SiteState::Active) {
                return Err(create_error(format!("site={site} is the last active site")));
            }
            if layout.sites.iter().filter(|site| site.is_voter()).count() == 2 && !force {
                return Err(create_error(format!(
                    "without site={site} there is no majority of sites; add --force, at the surviving site only, and never at a site that was marked lost itself"
                )));
            }
        }
        MembershipChange::Rebalance { site } => load.balance_site(find_site(&mut next, site)?),
        MembershipChange::Rejoin { site } => match &mut find_site(&mut next, site)?.state {
            state @ SiteState::Lost => *state = SiteState::Joining,
            SiteState::Leaving => {
                let message =
                    format!("site={site} is still being marked lost; retry when it is lost");
                return Err(ErrorCode::Unavailable.with_message(message));
            }
            // Any epoch ends a `MarkLost` of this one that some acceptor may still complete.
            SiteState::Active | SiteState::Joining => {
                next.site_epochs.insert(site.clone(), layout.epoch + 1);
                return Ok(Some(finish_epoch(layout, next)));
            }
        },
    }
    next.validate()?;
    Ok((next != *layout).then(|| finish_epoch(layout, next)))
}

/// Fails if `proposal` changes the state of a site that has changed, or of a node that has left the
/// layout, since the operator saw `seen_epoch`. A paused node can run a request long after another
/// node has answered its repetition.
pub(super) fn check_seen_epoch(layout: &Layout, proposal: &Layout, seen_epoch: u64) -> Result<()> {
    let is_outdated = |site: &&Site| {
        !layout.is_site_unchanged_since(&site.name, seen_epoch)
            && proposal.find_site(&site.name).is_some_and(|next| next.state != site.state)
    };
    let get_state = |layout: &Layout, name| layout.find_node(name).map(|(_, node)| node.state);
    let sites = layout.sites.iter().filter(is_outdated).map(|site| ("site", &site.name));
    let removals = layout.removal_epochs.iter().filter(|&(name, &epoch)| {
        epoch > seen_epoch && get_state(layout, name) != get_state(proposal, name)
    });
    match sites.chain(removals.map(|(name, _)| ("node", name))).next() {
        None => Ok(()),
        Some((kind, name)) => Err(create_error(format!(
            "{kind}={name} has changed since epoch={seen_epoch}; see `deltastore cluster status`, and \
             run the command again if it still applies"
        ))),
    }
}

/// Returns `current` with one replica replaced, added or removed, so that it is nearer to `target`.
fn step_replicas(site: &Site, current: &[u16], target: &[u16]) -> Vec<u16> {
    // The latest node joins first, because an earlier one may be too full to copy the partition,
    // and every quorum of a set of two needs both.
    let missing = target.iter().filter(|index| !current.contains(index)).max();
    let surplus = current.iter().filter(|index| !target.contains(index));
    let surplus =
        surplus.min_by_key(|&&index| site.nodes[usize::from(index)].state != NodeState::Dead);
    let mut next = current.to_vec();
    next.retain(|index| Some(index) != surplus);
    next.extend(missing);
    next
}

/// Numbers `layout` as the next epoch, and starts or aborts the moves of replicas that it calls for.
pub(super) fn finish_epoch(previous: &Layout, mut layout: Layout) -> Layout {
    layout.epoch += 1;
    layout.origin_id = Some(previous.compute_origin_id());
    for site in &mut layout.sites {
        let target = site.plan_replicas();
        if site.state == SiteState::Lost {
            (site.replicas, site.next_replicas) = (target, None);
        } else if let Some(next) = &site.next_replicas {
            let can_finish = |((current, next), target): ((&Vec<u16>, &Vec<u16>), &Vec<u16>)| {
                // A step toward a survivor that is no longer planned may wait for a full node.
                let has_survivor = next.iter().any(|index| target.contains(index));
                (has_survivor || next.len() >= current.len())
                    && next.iter().all(|index| match site.nodes[usize::from(*index)].state {
                        NodeState::Active => true,
                        NodeState::Draining => current.contains(index),
                        NodeState::Dead => false,
                    })
            };
            if !site.replicas.iter().zip(next).zip(&target).all(can_finish) {
                site.next_replicas = None;
            }
        }
        let site_epoch = layout.site_epochs.entry(site.name.clone()).or_insert(previous.epoch);
        if previous.find_site(&site.name) != Some(site) {
            *site_epoch = layout.epoch;
        }
    }
    layout
}

/// Returns the epoch that starts a step of replica moves, if a site needs one and none is under way.
pub(super) fn plan_replica_moves(layout: &Layout) -> Option<Layout> {
    let mut next = layout.clone();
    for site in next.sites.iter_mut().filter(|site| site.state == SiteState::Active) {
        let pairs = site.replicas.iter().zip(site.plan_replicas());
        let stepped: Vec<_> =
            pairs.map(|(current, target)| step_replicas(site, current, &target)).collect();
        site.next_replicas = (stepped != site.replicas).then_some(stepped);
    }
    (next != *layout).then(|| finish_epoch(layout, next))
}

/// Returns the epoch after a fence and a merge: leaving sites are lost or, if there is none,
/// joining sites are active and the next replicas are current.
pub(super) fn plan_completion(layout: &Layout) -> Layout {
    let mut next = layout.clone();
    next.unready_nodes.clear();
    let has_leaving_site = layout.sites.iter().any(|site| site.state == SiteState::Leaving);
    for site in &mut next.sites {
        match site.state {
            SiteState::Leaving => site.state = SiteState::Lost,
            _ if has_leaving_site => {}
            SiteState::Joining => site.state = SiteState::Active,
            _ => site.replicas = site.next_replicas.take().unwrap_or_else(|| site.replicas.clone()),
        }
    }
    let count_active_sites = |layout: &Layout| {
        layout.sites.iter().filter(|site| site.state == SiteState::Active).count()
    };
    if count_active_sites(layout) == 1 && count_active_sites(&next) > 1 {
        next.recovery_ids.push(xxh3_64(&encode_value(layout)) as u32);
    }
    finish_epoch(layout, next)
}

/// Returns the nodes that are on their way out and hold no replica.
pub(super) fn list_retiring_nodes(layout: &Layout) -> Vec<(&Site, &NodeEntry)> {
    let mut nodes = Vec::new();
    for site in layout.sites.iter().filter(|site| site.next_replicas.is_none()) {
        for (index, node) in (0..).zip(&site.nodes) {
            if node.state != NodeState::Active
                && !site.replicas.iter().any(|set| set.contains(&index))
            {
                nodes.push((site, node));
            }
        }
    }
    nodes
}

/// Returns the epoch without the node `name`, which `list_retiring_nodes` returned.
pub(super) fn plan_removal(layout: &Layout, name: &Name) -> Layout {
    let mut next = layout.clone();
    next.removal_epochs.insert(name.clone(), layout.epoch + 1);
    for site in &mut next.sites {
        if let Some(removed) = site.nodes.iter().position(|node| node.name == *name) {
            site.nodes.remove(removed);
            site.overrides.remove_node(name);
            let later =
                site.replicas.iter_mut().flatten().filter(|index| usize::from(**index) > removed);
            later.for_each(|index| *index -= 1);
        }
    }
    finish_epoch(layout, next)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    fn plan_epoch(change: &MembershipChange, layout: &Layout) -> Result<Option<Layout>> {
        super::plan_epoch(change, layout, &SiteLoad::default())
    }

    pub fn create_node(name: &str) -> NodeEntry {
        NodeEntry {
            name: name.into(),
            peer_address: name.into(),
            url: name.into(),
            capacity: 1,
            holds_catalog: true,
            state: NodeState::Active,
        }
    }

    fn create_layout(node_count: usize) -> Layout {
        let create_site = |site: &str| {
            let nodes = (1..=node_count).map(|number| create_node(&format!("{site}{number}")));
            Site::new(site.into(), nodes.collect(), 64)
        };
        Layout::new(vec![create_site("a"), create_site("b")]).unwrap()
    }

    fn create_mark_lost(site: &str, force: bool) -> MembershipChange {
        MembershipChange::MarkLost { site: site.into(), force, unready_nodes: Vec::new() }
    }

    /// Carries out `change`, checking that each epoch changes at most one replica of a partition.
    fn apply_change(layout: &Layout, change: MembershipChange) -> Layout {
        let mut layout = plan_epoch(&change, layout).unwrap().unwrap();
        while let Some(joint) = plan_replica_moves(&layout) {
            let next = plan_completion(&joint);
            for (before, after) in layout.sites[0].replicas.iter().zip(&next.sites[0].replicas) {
                assert!(after.iter().filter(|index| !before.contains(index)).count() <= 1);
                assert!(before.iter().filter(|index| !after.contains(index)).count() <= 1);
            }
            layout = next;
        }
        while let Some(name) =
            list_retiring_nodes(&layout).first().map(|(_, node)| node.name.clone())
        {
            layout = plan_removal(&layout, &name);
        }
        layout.validate().unwrap();
        layout
    }

    #[test]
    fn replicas_stay_ready_over_skipped_epochs_that_changed_only_other_sites() {
        let first = create_layout(2);
        let add = MembershipChange::AddNode { site: "a".into(), node: create_node("a3") };
        let last = apply_change(&first, add);
        assert!(last.epoch > first.epoch + 1);
        for (site, expected) in [("a", false), ("b", true)] {
            let name = format!("{site}1").into();
            let [previous, next] = [&first, &last].map(|layout| {
                crate::rpc::View::new(layout.clone().into(), &name, site, None).unwrap()
            });
            assert_eq!(next.is_continuous_with(&previous), expected, "site={site}");
        }
    }

    #[test]
    fn late_request_does_not_mark_a_site_lost_that_has_rejoined() {
        let mark_lost = create_mark_lost("b", true);
        let first = create_layout(1);
        let lost = plan_completion(&apply_change(&first, mark_lost.clone()));
        for layout in [&first, &lost] {
            let rejoined = apply_change(layout, MembershipChange::Rejoin { site: "b".into() });
            let proposal = plan_epoch(&mark_lost, &rejoined).unwrap().unwrap();
            assert!(check_seen_epoch(&rejoined, &proposal, first.epoch).is_err());
            check_seen_epoch(&rejoined, &proposal, rejoined.epoch).unwrap();
        }
    }

    #[test]
    fn finished_removal_can_be_repeated_and_late_requests_for_its_node_are_refused() {
        let remove =
            |name: &str| MembershipChange::RemoveNode { name: name.into(), is_dead: false };
        let add = MembershipChange::AddNode { site: "a".into(), node: create_node("a3") };
        let first = create_layout(3);
        let removed = apply_change(&first, remove("a3"));
        assert_eq!(plan_epoch(&remove("a3"), &removed).unwrap(), None);
        assert!(plan_epoch(&remove("a9"), &removed).is_err());
        let added = apply_change(&removed, add.clone());
        for (layout, expected) in [(&first, true), (&removed, true), (&added, false)] {
            let view = crate::rpc::View::new(layout.clone().into(), &"a3".into(), "a", None);
            let view = view.unwrap();
            assert_eq!(view.is_replaced_in(&added), expected);
            if expected {
                let next =
                    crate::rpc::View::new(added.clone().into(), &view.name, "a", Some(&view));
                assert_eq!(next.unwrap().admission_epoch, added.epoch);
            }
        }
        for (layout, change) in [(removed, add), (added, remove("a3"))] {
            let proposal = plan_epoch(&change, &layout).unwrap().unwrap();
            assert!(check_seen_epoch(&layout, &proposal, first.epoch).is_err());
            check_seen_epoch(&layout, &proposal, layout.epoch).unwrap();
        }
    }

    #[test]
    fn third_node_gives_three_replicas_and_its_removal_one() {
        let add = MembershipChange::AddNode { site: "a".into(), node: create_node("a3") };
        let grown = apply_change(&create_layout(2), add);
        assert!(grown.sites[0].replicas.iter().all(|set| set.len() == 3));
        let shrunk =
            apply_change(&grown, MembershipChange::RemoveNode { name: "a1".into(), is_dead: true });
        assert_eq!(shrunk.sites[0].nodes.len(), 2);
        assert_eq!(shrunk.sites[0].replicas, shrunk.sites[0].plan_replicas());
    }

    #[test]
    fn overridden_replicas_move_one_at_a_time_and_a_removed_node_leaves_the_overrides() {
        let mut layout = create_layout(7);
        let site = &mut layout.sites[0];
        let others = site.nodes.iter().filter(|node| !site.is_replica(0, &node.name));
        let names: Vec<_> = others.map(|node| node.name.clone()).collect();
        site.overrides.replicas.insert(0, names[..3].to_vec());
        site.overrides.owners.insert(9, names[0].clone());
        let remove = MembershipChange::RemoveNode { name: names[0].clone(), is_dead: false };
        let site = &apply_change(&layout, remove).sites[0];
        assert!(names[1..3].iter().all(|name| site.is_replica(0, name)));
        assert_eq!(
            (site.overrides.owners.len(), &site.overrides.replicas[&0][..]),
            (0, &names[1..3])
        );
    }

    #[test]
    fn removal_of_a_joining_node_aborts_its_moves() {
        let add = MembershipChange::AddNode { site: "a".into(), node: create_node("a4") };
        let joint =
            plan_replica_moves(&plan_epoch(&add, &create_layout(3)).unwrap().unwrap()).unwrap();
        let remove = MembershipChange::RemoveNode { name: "a4".into(), is_dead: true };
        assert_eq!(plan_epoch(&remove, &joint).unwrap().unwrap().sites[0].next_replicas, None);
    }

    #[test]
    fn one_of_two_sites_is_marked_lost_only_by_force() {
        let layout = create_layout(1);
        let mark_lost = |force| create_mark_lost("b", force);
        assert!(plan_epoch(&mark_lost(false), &layout).unwrap_err().message.contains("--force"));
        let leaving = plan_epoch(&mark_lost(true), &layout).unwrap().unwrap();
        assert_eq!(plan_completion(&leaving).sites[1].state, SiteState::Lost);
    }

    #[test]
    fn only_replica_of_a_partition_cannot_be_removed_as_dead() {
        let remove = |is_dead| MembershipChange::RemoveNode { name: "a1".into(), is_dead };
        assert!(
            plan_epoch(&remove(true), &create_layout(2)).unwrap_err().message.contains("--dead")
        );
        assert_eq!(apply_change(&create_layout(2), remove(false)).sites[0].nodes.len(), 1);
    }

    #[test]
    fn addition_of_a_site_can_be_repeated_after_it_has_grown() {
        let add_site =
            MembershipChange::AddSite { name: "c".into(), nodes: vec![create_node("c1")] };
        let joining = plan_epoch(&add_site, &create_layout(1)).unwrap().unwrap();
        let add_node = MembershipChange::AddNode { site: "c".into(), node: create_node("c2") };
        let grown = plan_epoch(&add_node, &joining).unwrap().unwrap();
        assert_eq!(plan_epoch(&add_site, &grown).unwrap(), None);
    }

    #[test]
    fn independent_later_layout_is_a_successor_only_if_it_has_the_same_origin() {
        let apply_changes = |layout: &Layout, changes: &[MembershipChange]| {
            let apply = |layout, change: &_| plan_epoch(change, &layout).unwrap().unwrap();
            changes.iter().fold(layout.clone(), |layout, c| plan_completion(&apply(layout, c)))
        };
        let convert_to_release =
            |layout: Layout| Layout { epoch: layout.epoch, ..Layout::new(layout.sites).unwrap() };
        let add_site = |name: &str| MembershipChange::AddSite {
            name: name.into(),
            nodes: vec![create_node(name)],
        };
        let rejoin = |site: &str| MembershipChange::Rejoin { site: site.into() };
        let mark_lost = |site| create_mark_lost(site, true);
        let is_split = super::super::fork::is_split;

        let common = apply_changes(&create_layout(1), &[add_site("c"), mark_lost("c")]);
        let common = convert_to_release(common);
        let first = convert_to_release(apply_changes(&common, &[mark_lost("b"), rejoin("c")]));
        let changes = [rejoin("c"), mark_lost("c"), mark_lost("a"), add_site("d")];
        let second = apply_changes(&common, &changes);
        for second in [second.clone(), convert_to_release(second)] {
            for first in [first.clone(), apply_changes(&first, &[rejoin("a")])] {
                assert!(second.epoch > first.epoch);
                assert!(is_split(&first, &second) && is_split(&second, &first));
            }
        }
        let changes = [rejoin("b"), add_site("d"), mark_lost("a"), mark_lost("c")];
        let successor = apply_changes(&first, &changes);
        assert!(!is_split(&successor, &first) && !is_split(&successor, &common));
        let moved = apply_changes(&successor, &[add_site("e"), mark_lost("b")]);
        assert!(!is_split(&moved, &create_layout(1)));
    }

    #[test]
    fn last_node_of_a_site_cannot_be_removed() {
        let remove = MembershipChange::RemoveNode { name: "a1".into(), is_dead: false };
        assert!(plan_epoch(&remove, &create_layout(1)).is_err());
    }
}

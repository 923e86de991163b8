//! What a cluster does when a site outside it has a layout from another sequence of epochs.
//!
//! Layouts fork when each of two sites forces the other's loss, or when a cluster is restored from an
//! old layout. Epochs of different forks are not comparable, so neither side adopts the other's.

use deltastore_model::{Layout, Name, Restore, Site, SiteState, Split};

use super::plan::finish_epoch;

/// Returns whether each of two layouts may have acknowledged changes that the other lacks. The
/// sites that missed a restore are no second cluster unless they are a majority of `other`.
pub(super) fn is_split(layout: &Layout, other: &Layout) -> bool {
    let (shared_sites, own_sites): (Vec<_>, Vec<_>) = (other.sites.iter())
        .filter(|site| site.is_voter())
        .partition(|site| layout.find_site(&site.name).is_some_and(Site::is_voter));
    let may_succeed = |later: &Layout, earlier: &Layout| {
        let split_site = later.split.as_ref().and_then(|split| earlier.find_site(&split.site));
        let is_later = later.epoch > earlier.epoch && !split_site.is_some_and(Site::is_voter);
        later.may_succeed(earlier)
            && !later.may_lack_unrecorded_recovery(earlier)
            && (is_later || !later.is_independent_of(earlier))
    };
    !may_succeed(layout, other)
        && !may_succeed(other, layout)
        && (layout.get_history_id() == other.get_history_id()
            || own_sites.len() > shared_sites.len())
}

/// Returns the restores of `other` that `layout` lacks because it was restored from an old layout.
/// If `other` has lost a voter of `layout`, its history may be the later one, and none is returned.
fn list_omitted_restores(layout: &Layout, other: &Layout) -> Vec<Restore> {
    let was_lost = |site: &Site| other.find_site(&site.name).is_some_and(|site| !site.is_voter());
    let is_earlier = !layout.restores.is_empty()
        && other.restores.iter().all(|restore| restore.history_id != layout.get_history_id())
        && !layout.sites.iter().filter(|site| site.is_voter()).any(was_lost);
    let is_omitted = |restore: &&Restore| {
        is_earlier && layout.restores.iter().all(|own| own.history_id != restore.history_id)
    };
    other.restores.iter().filter(is_omitted).copied().collect()
}

/// Returns, as lost, the sites of `other` that `layout` lacks because it was restored from an old layout.
fn list_omitted_sites(layout: &Layout, other: &Layout) -> Vec<Site> {
    let is_omitted = |site: &&Site| {
        layout.get_history_id() != other.get_history_id() && layout.find_site(&site.name).is_none()
    };
    let convert_site =
        |site: &Site| Site { state: SiteState::Lost, next_replicas: None, ..site.clone() };
    other.sites.iter().filter(is_omitted).map(convert_site).collect()
}

/// Returns the epoch that must follow `layout`, if any, because a node of `site` has `other`.
pub(super) fn plan_fork_response(layout: &Layout, site: &Name, other: &Layout) -> Option<Layout> {
    if is_split(layout, other) {
        // The chosen cluster stops again only if the other was chosen too. Otherwise the other's
        // nodes stop by themselves, even if they cannot record that.
        let is_other_chosen = other.split.as_ref().is_some_and(|split| split.is_resolved);
        if layout.split.as_ref().is_some_and(|split| !split.is_resolved || !is_other_chosen) {
            return None;
        }
        let split = Some(Split { site: site.clone(), is_resolved: false });
        let mut next = finish_epoch(layout, Layout { split, ..layout.clone() });
        if other.may_succeed(layout) {
            // In place of the missing id, so that no later epoch of `other` is adopted.
            next.recovery_ids.push(0);
        }
        return Some(next);
    }
    let omitted_restores = list_omitted_restores(layout, other);
    let omitted_sites = list_omitted_sites(layout, other);
    let has_omissions = !omitted_restores.is_empty() || !omitted_sites.is_empty();
    if (other.epoch < layout.epoch && !has_omissions) || other.may_succeed(layout) {
        return None;
    }
    // The site adopts only a later epoch, and must not take it for the next of its own.
    let epoch = (other.epoch + 2).max(layout.epoch + 1);
    let mut next = Layout { epoch, ..finish_epoch(layout, layout.clone()) };
    next.restores.splice(..0, omitted_restores);
    next.sites.extend(omitted_sites);
    for site in next.sites.iter().filter(|site| site.state != SiteState::Active) {
        next.site_epochs.insert(site.name.clone(), next.epoch);
    }
    (next.may_succeed(other) && next.validate().is_ok()).then_some(next)
}

//! What a cluster does when a site outside it has a layout from another sequence of epochs.
//!
//! Layouts fork when each of two sites forces the other's loss, or when a cluster is restored from an
//! old layout. Epochs of different forks are not comparable, so neither side adopts the other's.

use deltastore_model::{Layout, Name, SiteState, Split};

use super::plan::finish_epoch;

/// Returns whether each of two layouts may have acknowledged changes that the other lacks.
pub(super) fn is_split(layout: &Layout, other: &Layout) -> bool {
    !layout.may_succeed(other) && !other.may_succeed(layout)
}

/// Returns the epoch that must follow `layout`, if any, because a node of `site` has `other`.
pub(super) fn plan_fork_response(layout: &Layout, site: &Name, other: &Layout) -> Option<Layout> {
    if is_split(layout, other) {
        // The chosen cluster serves users only while the other does not.
        let is_other_stopped = other.find_unresolved_split().is_some();
        if layout.split.as_ref().is_some_and(|split| !split.is_resolved || is_other_stopped) {
            return None;
        }
        let split = Some(Split { site: site.clone(), is_resolved: false });
        return Some(finish_epoch(layout, Layout { split, ..layout.clone() }));
    }
    if other.epoch < layout.epoch || other.may_succeed(layout) {
        return None;
    }
    // The site adopts only a later epoch, and must not take it for the next of its own.
    let mut next = Layout { epoch: other.epoch + 2, ..finish_epoch(layout, layout.clone()) };
    for site in layout.sites.iter().filter(|site| site.state != SiteState::Active) {
        next.site_epochs.insert(site.name.clone(), next.epoch);
    }
    Some(next)
}

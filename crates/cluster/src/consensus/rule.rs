//! The votes that a motion needs.

use std::collections::BTreeSet;

use deltastore_model::{Layout, Name, Partition, Site, SiteState};

use crate::recovery_stage::{RecoveryStage, has_covering_quorum};
use crate::rpc::{Health, View};

/// Its replicas are the acceptors of layouts.
const LAYOUT_PARTITION: Partition = 0;

/// A quorum of each of `partitions` at `site_count` of `sites`.
pub(crate) struct VotingRule<'a> {
    pub(super) sites: Vec<&'a Site>,
    site_count: usize,
    pub(super) partitions: Vec<Partition>,
    readiness: ReadinessRule<'a>,
}

/// Which voters must be ready. Marking a site lost must work while the survivors wait for that site
/// to catch up, but only if the operator accepts that it may have the only copy of their data.
enum ReadinessRule<'a> {
    Required,
    RequiredExcept(&'a BTreeSet<Name>),
    Optional,
}

fn count_sites(layout: &Layout, state: SiteState) -> usize {
    layout.sites.iter().filter(|site| site.state == state).count()
}

fn has_leaving_site(layout: &Layout) -> bool {
    count_sites(layout, SiteState::Leaving) > 0
}

impl<'a> VotingRule<'a> {
    /// A majority of the sites of `layout`. A site that `proposal` marks lost may have lost its
    /// earlier votes, so it has none, but it counts toward the threshold. Of two sites the survivor
    /// decides alone; only a forced change proposes that.
    pub(super) fn create_majority(layout: &'a Layout, proposal: &'a Layout) -> Self {
        let mut sites: Vec<_> = layout.sites.iter().filter(|site| site.is_voter()).collect();
        let voter_count = sites.len();
        sites.retain(|site| proposal.find_site(&site.name).is_some_and(Site::is_voter));
        let site_count = if voter_count == 2 { sites.len() } else { voter_count / 2 + 1 };
        // The fence checks readiness before a leaving site becomes lost.
        let readiness = match has_leaving_site(layout) {
            true => ReadinessRule::Optional,
            false => ReadinessRule::RequiredExcept(&proposal.unready_nodes),
        };
        Self { site_count, sites, partitions: vec![LAYOUT_PARTITION], readiness }
    }

    /// Every partition at every active site.
    pub(super) fn create_fence(view: &'a View) -> Self {
        let sites: Vec<_> = view.get_active_sites().collect();
        let readiness = ReadinessRule::RequiredExcept(&view.layout.unready_nodes);
        Self { site_count: sites.len(), sites, partitions: view.get_all_partitions(), readiness }
    }

    /// The active sites that an entry of the depot log needs: at least two, and enough to meet
    /// every quorum from before a site began to leave and from after the joining sites are active.
    pub fn create_log_majority(view: &'a View, partition: Partition) -> Self {
        let sites: Vec<_> = view.get_active_sites().collect();
        let earlier_count = sites.len() + count_sites(&view.layout, SiteState::Leaving);
        let later_count = earlier_count + count_sites(&view.layout, SiteState::Joining);
        let site_count = (earlier_count / 2 + 1).max(later_count.div_ceil(2)).max(2);
        Self { site_count, sites, partitions: vec![partition], readiness: ReadinessRule::Required }
    }

    /// All active sites but one, which meet the two sites of every save. `None` if a majority does.
    pub fn create_save_cover(view: &'a View, partition: Partition) -> Option<Self> {
        let majority = Self::create_log_majority(view, partition);
        let site_count = majority.sites.len().saturating_sub(1);
        (site_count > majority.site_count).then_some(Self { site_count, ..majority })
    }

    pub fn create_site_quorum(site: &'a Site, partition: Partition) -> Self {
        let readiness = ReadinessRule::Required;
        Self { site_count: 1, sites: vec![site], partitions: vec![partition], readiness }
    }

    /// Returns whether a vote of the node `name` counts only for its ready partitions.
    pub(super) fn needs_ready(&self, name: &Name) -> bool {
        match self.readiness {
            ReadinessRule::Required => true,
            ReadinessRule::RequiredExcept(names) => !names.contains(name),
            ReadinessRule::Optional => false,
        }
    }

    /// `get_voter_stage` has a value for each replica whose vote counts.
    pub(super) fn is_met(
        &self,
        get_voter_stage: impl Fn(&Name, Partition) -> Option<RecoveryStage>,
    ) -> bool {
        let has_quorums = |site: &&&Site| {
            self.partitions
                .iter()
                .all(|&index| has_covering_quorum(site, index, |name| get_voter_stage(name, index)))
        };
        self.sites.iter().filter(has_quorums).count() >= self.site_count
    }

    /// Returns whether the voters that are not known to be down could meet the rule.
    pub fn is_reachable(&self, view: &View) -> bool {
        self.is_met(|name, _| {
            (view.find_peer(name)?.get_health() != Health::Down).then_some(RecoveryStage::Recovered)
        })
    }
}

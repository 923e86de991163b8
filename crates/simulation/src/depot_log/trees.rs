//! Requests for the tree at a number, and for the owner of a tag name.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{ChangeNumber, NumberQuery, PathPrefix, Result, Version, VersionId};
use deltastore_store::{ComparisonQuery, FileSelection};

use super::Claim;
use crate::client::{Checkout, check_error};
use crate::random::{draw_bool, draw_item};
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, World};

impl World {
    /// Returns the heads of each file of the depot `prefix` at `number`, the newest last.
    pub async fn read_tree(
        &self,
        machine: &Machine,
        prefix: &PathPrefix,
        number: ChangeNumber,
    ) -> Result<BTreeMap<String, Vec<VersionId>>> {
        let (mut heads, mut cursor) = (BTreeMap::<String, Vec<VersionId>>::new(), None);
        loop {
            let query = ComparisonQuery {
                prefix: prefix.clone(),
                numbers: [0, number],
                selection: FileSelection::Changed(cursor),
                limit: draw_item(&[1, 2, 7]),
            };
            let request = async |node: Arc<Node>| node.compare_trees(query).await;
            let page = machine.send_request(("tree", 0), request).await;
            check_error(&page, &[]);
            let page = page?;
            for head in page.files.iter().flat_map(|[_, heads]| heads) {
                heads.entry(head.entry.path.as_str().into()).or_default().push(head.id);
            }
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        count_event("trees read");
        let depot = prefix.get_depot().expect("the prefix names a depot");
        let claim = Claim::Tree { number, heads: heads.clone() };
        self.history.lock().log.get_depot(depot).claims.push(claim);
        Ok(heads)
    }

    /// Reads a number and then the heads of the depot `prefix`, like the poll of a sync.
    pub async fn sync_heads(
        &self,
        machine: &Machine,
        prefix: &str,
        checkout: Option<Checkout>,
    ) -> Result<Checkout> {
        let depot = prefix.trim_end_matches('/');
        let number = self.find_quorum_number(machine, depot).await?.number;
        let mut checkout = match checkout {
            Some(checkout) => self.follow_feed(machine, checkout).await?,
            None if draw_bool(0.5) => self.list_files_from_tree(machine, prefix).await?,
            None => self.list_files(machine, prefix).await?,
        };
        let number =
            number.max(self.confirm_feed_number(machine, &mut checkout).await?.unwrap_or(0));
        count_event("syncs");
        let mut history = self.history.lock();
        let head_ids = Vec::from_iter(checkout.list_heads().iter().map(|head| head.id));
        let ancestors = history.collect_ancestors(&head_ids);
        let ids = ancestors.iter().chain(&head_ids).map(|&id| history.get_change_id(id)).collect();
        history.log.get_depot(depot).claims.push(Claim::Sync { number, ids });
        Ok(checkout)
    }

    /// Returns the owner of the name of the saved tag `candidate`, as the server decides it: the
    /// version of that file with the lowest number.
    pub async fn find_tag_owner(
        &self,
        machine: &Machine,
        candidate: &Version,
    ) -> Result<VersionId> {
        let (path, query) = (&candidate.entry.path, NumberQuery::Change(candidate.change_id));
        let number = self.find_number(machine, path.get_depot(), query).await?.number;
        let tree = self.read_tree(machine, &PathPrefix::create_system_prefix("")?, number).await?;
        let owner = tree.get(path.as_str()).map_or_else(VersionId::default, |heads| heads[0]);
        count_event("tag owners read");
        let known =
            *self.history.lock().log.tag_owners.entry(path.as_str().into()).or_insert(owner);
        if known != owner {
            report_violation(Checker::TagNames, format!("{path:?} has owners {known} and {owner}"));
        }
        Ok(owner)
    }
}

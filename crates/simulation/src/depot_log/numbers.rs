//! Requests for change numbers.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::Node;
use deltastore_model::{ChangeId, ChangeNumber, ErrorCode, NumberQuery, NumberedChange, Result};

use super::{Claim, DepotHistory};
use crate::client::check_error;
use crate::process::get_true_time_us;
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, World};

impl DepotHistory {
    pub(super) fn observe_number(&mut self, change: NumberedChange) {
        let (known, _) = self.numbers.entry(change.number).or_insert((change, get_true_time_us()));
        if *known != change {
            report_violation(Checker::Numbers, format!("{known:?} became {change:?}"));
        }
    }

    fn get_last_number(&self) -> ChangeNumber {
        self.numbers.keys().next_back().copied().unwrap_or(0)
    }

    /// Returns whether an earlier answer shows that `query` has one.
    fn has_answer(&self, query: NumberQuery) -> bool {
        match query {
            NumberQuery::Number(number) | NumberQuery::LastFrom(number) => {
                number <= self.get_last_number()
            }
            NumberQuery::Change(id) => {
                self.saves.iter().any(|save| save.0 == id)
                    || self.numbers.values().any(|(change, _)| change.id == id)
            }
            NumberQuery::Last | NumberQuery::Time(_) => true,
        }
    }
}

impl World {
    /// Records the request, and returns the errors that it may get, other than transient ones.
    fn begin_query(&self, machine: &Machine, depot: &str, query: NumberQuery) -> Vec<ErrorCode> {
        let log = &mut self.history.lock().log;
        let history = log.get_depot(depot);
        let NumberQuery::Time(time_us) = query else {
            return Vec::from_iter((!history.has_answer(query)).then_some(ErrorCode::NotFound));
        };
        history.requested_times_us.entry(time_us).or_default().insert(machine.site.clone());
        Vec::from_iter((time_us > get_true_time_us()).then_some(ErrorCode::InvalidRequest))
    }

    pub async fn find_number(
        &self,
        machine: &Machine,
        depot: &str,
        query: NumberQuery,
    ) -> Result<NumberedChange> {
        let mut expected_errors = self.begin_query(machine, depot, query);
        let request = async |node: Arc<Node>| node.find_numbered_change(depot, query).await;
        let result = machine.send_request(("number", 0), request).await;
        tracing::info!("{query:?} of {depot:?} at {}: {result:?}", machine.name);
        if matches!(query, NumberQuery::Time(_))
            && self.history.lock().log.wrong_clock_sites.len() > 1
        {
            expected_errors.push(ErrorCode::InvalidRequest);
        }
        check_error(&result, &expected_errors);
        let (change, log) = (result?, &mut self.history.lock().log);
        count_event("numbers read");
        log.get_depot(depot).observe_number(change);
        let is_match = match query {
            NumberQuery::LastFrom(number) => change.number >= number,
            NumberQuery::Last => true,
            NumberQuery::Number(number) => change.number == number,
            NumberQuery::Change(id) => change.id == id,
            NumberQuery::Time(time_us) => {
                count_event("times read");
                log.get_depot(depot).claims.push(Claim::Time { number: change.number, time_us });
                true
            }
        };
        if !is_match {
            report_violation(Checker::Numbers, format!("{query:?} got {change:?}"));
        }
        Ok(change)
    }

    /// Returns a number that includes every number seen so far and the saves of the site.
    pub async fn number_saved_changes(
        &self,
        machine: &Machine,
        depot: &str,
    ) -> Result<NumberedChange> {
        let ids = {
            let log = &mut self.history.lock().log;
            let DepotHistory { saves, numbers, .. } = log.get_depot(depot);
            let saves = saves.iter().filter(|(_, site, _)| *site == machine.site);
            let numbered = numbers.range(1..).map(|(_, (change, _))| change.id);
            saves.map(|save| save.0).chain(numbered).collect()
        };
        let request = async |node: Arc<Node>| node.number_saved_changes(depot).await;
        let last =
            self.observe_answer(depot, machine.send_request(("numbering", 0), request).await)?;
        let claim = Claim::Inclusion { number: last.number, ids, checker: Checker::Numbers };
        self.history.lock().log.get_depot(depot).claims.push(claim);
        Ok(last)
    }

    /// Waits up to `timeout` for the site to have a number above `after`, without asking for one.
    pub async fn wait_for_number(
        &self,
        machine: &Machine,
        (depot, after): (&str, ChangeNumber),
        timeout: Duration,
    ) -> Result<NumberedChange> {
        let request = async |node: Arc<Node>| node.wait_for_number(depot, after, timeout).await;
        self.observe_answer(depot, machine.send_request(("long poll", 0), request).await)
    }

    pub async fn find_quorum_number(
        &self,
        machine: &Machine,
        depot: &str,
    ) -> Result<NumberedChange> {
        let request = async |node: Arc<Node>| node.find_quorum_number(depot).await;
        self.observe_answer(depot, machine.send_request(("quorum number", 0), request).await)
    }

    /// Returns whether `machine` says that its last number may omit acknowledged saves.
    pub async fn is_numbering_behind(&self, machine: &Machine, depot: &str) -> Result<bool> {
        Ok(self.find_recent_number(machine, depot).await?.1)
    }

    /// Returns the number at which a list of changes starts, and whether that may omit saves.
    pub async fn find_recent_number(
        &self,
        machine: &Machine,
        depot: &str,
    ) -> Result<(NumberedChange, bool)> {
        let request = async |node: Arc<Node>| node.find_recent_number(depot).await;
        machine.send_request(("recent number", 0), request).await
    }

    /// Returns whether the change `id` has a number up to `number`.
    pub async fn is_numbered(
        &self,
        machine: &Machine,
        (depot, number): (&str, ChangeNumber),
        id: ChangeId,
    ) -> Result<bool> {
        let request = async |node: Arc<Node>| {
            node.select_numbered(depot.into(), number, vec![id], None).await
        };
        Ok(!machine.send_request(("numbered changes", 0), request).await?.is_empty())
    }

    fn observe_answer(
        &self,
        depot: &str,
        result: Result<NumberedChange>,
    ) -> Result<NumberedChange> {
        check_error(&result, &[]);
        result.inspect(|&change| {
            count_event("numbers read");
            self.history.lock().log.get_depot(depot).observe_number(change);
        })
    }

    pub(super) fn get_last_observed_number(&self, depot: &str) -> ChangeNumber {
        self.history.lock().log.get_depot(depot).get_last_number()
    }
}

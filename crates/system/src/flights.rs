//! Joins concurrent work on equal keys. Unlike a cache's guard, it lets one caller lead many keys, and
//! waiters do not fail one after another.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;

/// Fails if the leader is dropped without a result.
pub type Outcome<V> = Shared<oneshot::Receiver<V>>;

pub struct Flights<K, V>(Arc<Mutex<HashMap<K, Outcome<V>>>>);

impl<K, V> Default for Flights<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

/// Removes its key when it is dropped.
struct Registration<K: Hash + Eq, V>(Flights<K, V>, K);

impl<K: Hash + Eq, V> Drop for Registration<K, V> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// The duty to produce the result of one key.
pub struct Leader<K: Hash + Eq, V> {
    registration: Registration<K, V>,
    sender: oneshot::Sender<V>,
}

impl<K: Hash + Eq, V> Leader<K, V> {
    pub fn publish_result(self, result: V) {
        // A waiter that rejects the result must be able to lead the key.
        drop(self.registration);
        let _ = self.sender.send(result);
    }
}

impl<K: Hash + Eq + Clone, V: Clone> Flights<K, V> {
    /// Returns the outcome of `key`, and a leader if no work on it is in progress.
    pub fn join_flight(&self, key: K) -> (Outcome<V>, Option<Leader<K, V>>) {
        match self.0.lock().entry(key.clone()) {
            Entry::Occupied(entry) => (entry.get().clone(), None),
            Entry::Vacant(entry) => {
                let (sender, receiver) = oneshot::channel();
                let registration = Registration(Self(self.0.clone()), key);
                (entry.insert(receiver.shared()).clone(), Some(Leader { registration, sender }))
            }
        }
    }
}

impl<K: Hash + Eq + Clone, V: Clone> Flights<K, Option<V>> {
    /// Returns the result of `work`, or of the work of `key` that is in progress if `is_shared` accepts
    /// that. After any other result, all waiters run their own `work` at once.
    pub async fn run_or_join(
        &self,
        key: K,
        work: impl Future<Output = V>,
        is_shared: impl Fn(&V) -> bool,
    ) -> V {
        loop {
            let (outcome, leader) = self.join_flight(key.clone());
            if let Some(leader) = leader {
                let result = work.await;
                leader.publish_result(is_shared(&result).then(|| result.clone()));
                return result;
            }
            match outcome.await {
                Ok(Some(result)) => return result,
                Ok(None) => return work.await,
                // The leader was cancelled.
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiters_get_a_shared_result_and_otherwise_run_at_once() {
        for (is_shared, expected_count) in [(true, 1), (false, 3)] {
            let (flights, start_count) = (Flights::default(), std::cell::Cell::new(0));
            let (sender, receiver) = oneshot::channel::<()>();
            let receiver = receiver.shared();
            let work = async |index: usize| {
                start_count.set(start_count.get() + 1);
                // Only the leader's work ever ends.
                if index == 0 { _ = receiver.clone().await } else { std::future::pending().await }
            };
            let calls = (0..3).map(|index| flights.run_or_join(1, work(index), |()| is_shared));
            let mut calls = futures::future::join_all(calls);
            assert!((&mut calls).now_or_never().is_none() && start_count.get() == 1);
            drop(sender);
            assert_eq!((&mut calls).now_or_never().is_some(), is_shared);
            assert_eq!(start_count.get(), expected_count);
        }
    }

    #[test]
    fn a_key_has_one_leader_until_that_publishes_or_is_dropped() {
        let flights = Flights::<u8, &str>::default();
        let (_, leader) = flights.join_flight(1);
        let (outcome, second_leader) = flights.join_flight(1);
        assert!(second_leader.is_none() && outcome.clone().now_or_never().is_none());
        leader.unwrap().publish_result("result");
        assert_eq!(outcome.now_or_never(), Some(Ok("result")));
        let (outcome, leader) = flights.join_flight(1);
        drop(leader.unwrap());
        assert!(outcome.now_or_never().unwrap().is_err());
        assert!(flights.join_flight(1).1.is_some());
    }
}

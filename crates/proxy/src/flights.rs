//! Joins concurrent work on equal keys. Unlike a cache's guard, it lets one caller lead many keys.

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

impl<K: Hash + Eq + Copy, V: Clone> Flights<K, V> {
    /// Returns the outcome of `key`, and a leader if no work on it is in progress.
    pub fn join_flight(&self, key: K) -> (Outcome<V>, Option<Leader<K, V>>) {
        match self.0.lock().entry(key) {
            Entry::Occupied(entry) => (entry.get().clone(), None),
            Entry::Vacant(entry) => {
                let (sender, receiver) = oneshot::channel();
                let registration = Registration(Self(self.0.clone()), key);
                (entry.insert(receiver.shared()).clone(), Some(Leader { registration, sender }))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

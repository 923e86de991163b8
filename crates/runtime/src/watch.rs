//! A subset of `tokio::sync::watch` that wakes receivers in the order in which they began to wait.
//!
//! tokio spreads them over wait lists at random, so a seed would not determine a simulation.

use std::sync::Arc;

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use tokio::sync::Notify;

#[derive(Default)]
struct State<T> {
    value: T,
    version: u64,
    is_closed: bool,
}

#[derive(Default)]
struct Shared<T> {
    state: RwLock<State<T>>,
    changes: Notify,
}

/// The sender was dropped.
#[derive(Debug, PartialEq, Eq)]
pub struct Closed;

#[derive(Default)]
pub struct Sender<T>(Arc<Shared<T>>);

#[derive(Clone)]
pub struct Receiver<T> {
    shared: Arc<Shared<T>>,
    seen_version: u64,
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        let state = RwLock::new(State { value, version: 0, is_closed: false });
        Self(Arc::new(Shared { state, changes: Notify::new() }))
    }

    pub fn borrow(&self) -> MappedRwLockReadGuard<'_, T> {
        RwLockReadGuard::map(self.0.state.read(), |state| &state.value)
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        let mut state = self.0.state.write();
        modify(&mut state.value);
        state.version += 1;
        drop(state);
        self.0.changes.notify_waiters();
    }

    pub fn send_replace(&self, value: T) {
        self.send_modify(|current| *current = value);
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { shared: self.0.clone(), seen_version: self.0.state.read().version }
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.0.state.write().is_closed = true;
        self.0.changes.notify_waiters();
    }
}

impl<T> Receiver<T> {
    /// Returns the value, or `None` if the sender was dropped.
    pub fn get_open_value(&self) -> Option<T>
    where
        T: Clone,
    {
        let state = self.shared.state.read();
        (!state.is_closed).then(|| state.value.clone())
    }

    pub fn mark_unchanged(&mut self) {
        self.seen_version = self.shared.state.read().version;
    }

    /// Waits for a value that this receiver has not seen.
    pub async fn changed(&mut self) -> Result<(), Closed> {
        let seen_version = self.seen_version;
        self.wait_for_state(|state| state.version != seen_version).await
    }

    pub async fn wait_for(&mut self, is_expected: impl Fn(&T) -> bool) -> Result<(), Closed> {
        self.wait_for_state(|state| is_expected(&state.value)).await
    }

    async fn wait_for_state(
        &mut self,
        is_expected: impl Fn(&State<T>) -> bool,
    ) -> Result<(), Closed> {
        loop {
            // `notify_waiters` reaches this future from its creation on, so no change is missed.
            let change = self.shared.changes.notified();
            {
                let state = self.shared.state.read();
                self.seen_version = state.version;
                if is_expected(&state) {
                    return Ok(());
                } else if state.is_closed {
                    return Err(Closed);
                }
            }
            change.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn receiver_sees_each_change_once_and_then_the_closure() {
        let sender = Sender::new(0);
        let mut receiver = sender.subscribe();
        assert_eq!(receiver.changed().now_or_never(), None);
        sender.send_replace(1);
        assert_eq!(receiver.changed().now_or_never(), Some(Ok(())));
        assert_eq!(receiver.wait_for(|value| *value == 1).now_or_never(), Some(Ok(())));
        let mut wait = Box::pin(receiver.changed());
        assert_eq!((&mut wait).now_or_never(), None);
        drop(sender);
        assert_eq!(wait.now_or_never(), Some(Err(Closed)));
    }
}

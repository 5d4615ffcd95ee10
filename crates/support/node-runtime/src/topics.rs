//! Waking only the tasks that a change concerns, however many others are waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Who waits for which topic. Clones share it.
#[derive(Clone)]
pub struct Topics<T>(Arc<Mutex<Subscribers<T>>>);

struct Subscribers<T> {
    next_serial: u64,
    waiting: BTreeMap<T, BTreeMap<u64, Arc<Notify>>>,
}

/// One task's interest in some topics, until it is dropped.
pub struct Subscription<T: Ord> {
    of: Topics<T>,
    topics: Vec<T>,
    serial: u64,
    notify: Arc<Notify>,
}

impl<T> Default for Topics<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Subscribers { next_serial: 0, waiting: BTreeMap::new() })))
    }
}

impl<T: Ord + Clone> Topics<T> {
    /// Subscribe first and read afterwards, and no change can fall in between.
    pub fn subscribe(&self, topics: Vec<T>) -> Subscription<T> {
        let (mut all, notify) = (self.0.lock(), Arc::new(Notify::new()));
        let serial = all.next_serial;
        all.next_serial += 1;
        for topic in &topics {
            all.waiting.entry(topic.clone()).or_default().insert(serial, notify.clone());
        }
        Subscription { of: self.clone(), topics, serial, notify }
    }

    /// Wakes the subscribers of `topic`.
    pub fn publish(&self, topic: &T) {
        if let Some(subscribers) = self.0.lock().waiting.get(topic) {
            subscribers.values().for_each(|it| it.notify_one());
        }
    }

    /// The subscribers of `topic`, for a caller that wakes them a few at a time.
    pub fn subscribers(&self, topic: &T) -> Vec<Arc<Notify>> {
        self.0.lock().waiting.get(topic).into_iter().flat_map(|it| it.values().cloned()).collect()
    }
}

impl<T: Ord> Subscription<T> {
    /// Waits until a topic has been published since the last wait ended. Dropping the future loses
    /// nothing.
    pub async fn changed(&self) {
        self.notify.notified().await;
    }
}

impl<T: Ord> Drop for Subscription<T> {
    fn drop(&mut self) {
        let waiting = &mut self.of.0.lock().waiting;
        for topic in &self.topics {
            let Some(subscribers) = waiting.get_mut(topic) else { continue };
            subscribers.remove(&self.serial);
            if subscribers.is_empty() {
                waiting.remove(topic);
            }
        }
    }
}

//! Checking the state machine's invariants on this node's copy of Quay.

use std::{thread, time::Duration};

use node_runtime::{Alarm, Monitor};
use quay_state::{State, bridge::Defect};
use replica::Replica;

/// The time between checks. A check visits every row, so it is too dear for every block. Checking
/// only checkpoints won't do: a quiet Quay may save none for days.
const PAUSE: Duration = Duration::from_secs(30);

/// A light state lacks the balances that solvency is about.
fn check(state: &State) -> Result<(), Defect> {
    if state.is_light() { Ok(()) } else { state.check_invariants() }
}

/// Checks each checkpoint, and the head on a thread of its own until the replica is closed.
pub(crate) fn keep_checking(replica: &Replica, monitor: &Monitor) {
    let alarms = monitor.clone();
    replica.inspect_checkpoints(move |state| {
        if let Err(defect) = check(state) {
            alarms.raise(Alarm::InvariantBroken, defect);
        }
    });
    let (heads, monitor) = (replica.watch(), monitor.clone());
    thread::spawn(move || {
        while heads.has_changed().is_ok() {
            let head = heads.borrow().clone();
            match check(head.state()) {
                Ok(()) => monitor.clear(Alarm::InvariantBroken),
                Err(defect) => monitor.raise(Alarm::InvariantBroken, defect),
            }
            drop(head);
            thread::sleep(PAUSE);
        }
    });
}

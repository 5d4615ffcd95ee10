//! A node that serves the API also checks the ledger's invariants.

use std::{sync::Arc, time::Duration};

use bitcoin::Amount;
use ledger::Genesis;
use node::{Alarm, Monitor};
use rehearsal::world::{By, World};
use replica::{Options, Replica};

use crate::served::Closed;

#[tokio::test]
async fn a_node_whose_copy_owes_a_unit_too_much_raises_the_alarm() {
    let mut state = World::new().state;
    state.credit(By::Stranger.key().id(), Amount::ONE_SAT);
    let (genesis, folder) = (Genesis::new(state.rules().clone(), &state), tempfile::tempdir());
    let replica = Replica::open(folder.as_ref().unwrap().path(), &genesis, Options::default());
    let monitor = Monitor::new("test");
    let _router = quay_api::router(replica.unwrap(), Arc::new(Closed), &monitor);
    let raised = async {
        loop {
            if let Some(reason) = monitor.health().alarms.remove(Alarm::InvariantBroken.name()) {
                return reason;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let reason = tokio::time::timeout(Duration::from_secs(20), raised).await.unwrap();
    assert!(reason.starts_with("solvency"), "{reason}");
}

//! Rows that a captured Quay gives an operator's mirror once it has moved to unknown rules. They
//! come with proofs, but no replica has compared their state with an earlier one.

use std::{num::NonZero, sync::Arc, time::Duration};

use harness::cluster::{CONFIG_FILE, Disk};
use node_runtime::Monitor;
use quay_state::{Forge, State, bridge::LotId};
use watcher::{Mirror, Source, Watcher};

use crate::trust::{
    captors::{Captors, GUARD, LOT},
    guarded, push_a_snapshot,
};

/// An operator whose replica lacks the lot, and whose mirror has copied from a forged state. A
/// replica can't serve such a state, so the test runs the copying itself, on the operator's disk.
async fn after_copying(forge: impl FnOnce(&mut State)) -> Captors {
    let mut captors = guarded(0).await;
    push_a_snapshot(&mut captors).await;
    let (cluster, mut forged) = (&captors.bridge.cluster, captors.genesis.clone());
    forge(&mut forged);
    cluster.kill(&[GUARD]);
    let config = operator::Config::load(&cluster.folder_of(GUARD).join(CONFIG_FILE)).unwrap();
    let network = captors.replica.network().clone();
    let watcher = Watcher {
        keelchain: captors.bridge.keelchain.clone(),
        source: Source::Own(Arc::new(move || Arc::new(forged.clone()))),
        mirror: Mirror::open(&config.data_dir.join("watcher"), NonZero::<u32>::MIN).unwrap(),
        quay: quay_client::Client::new(network, &config.sequencers).unwrap(),
        reporter: None,
    };
    let watching = watcher.start(&Monitor::new("watcher")).0;
    let _it_runs_for_ever = tokio::time::timeout(Duration::from_secs(8), watching).await;
    cluster.start(&[GUARD], Disk::Kept).unwrap();
    captors
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_lot_that_carries_an_old_number_replaces_no_graph() {
    let captors = after_copying(|state| {
        let (id, mut lot) =
            (LotId(state.next_numbers().lots), state.lots.get(&LOT).unwrap().clone());
        Arc::make_mut(&mut lot).output.outpoint.vout += 1_000;
        let signatures = state.graphs.get(&LOT).unwrap().clone();
        state.lots = Default::default();
        state.lots.insert(id, lot);
        state.graphs.insert(id, signatures);
        state.counters.update(&(), |it| it.lots += 1);
    });
    captors.await.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absurd_count_of_stake_trees_exhausts_no_memory() {
    let captors = after_copying(|state| _ = state.counters.update(&(), |it| it.trees = 1 << 50));
    captors.await.assert_claim_is_vetoed().await;
}

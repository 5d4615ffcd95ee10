//! Rows that a captured Quay gives an operator's mirror once it has moved to unknown rules. They
//! come with proofs, but no replica has compared their state with an earlier one.

use std::sync::Arc;

use quay_state::{Forge, State, bridge::LotId};

use crate::trust::{
    captors::{Captors, LOT},
    forging::restart_with_a_mirror_of,
    guarded, push_a_snapshot,
};

/// An operator whose replica lacks the lot, and whose mirror has copied from a forged state.
async fn after_copying(forge: impl FnOnce(&mut State)) -> Captors {
    let mut captors = guarded(0).await;
    push_a_snapshot(&mut captors).await;
    let mut forged = captors.genesis.clone();
    forge(&mut forged);
    restart_with_a_mirror_of(&captors, forged).await;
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

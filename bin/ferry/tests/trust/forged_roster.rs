//! With the veto at 1, "one honest, running operator guards the lots it signed even from all the
//! sequencers". Here its mirror has copied one more roster, as it would under unknown rules.

use std::{sync::Arc, time::Duration};

use bitcoin::{Amount, FeeRate};
use harness::{bridge::OPERATOR, cluster::NodeId};
use quay_state::{Forge, bridge::RosterVersion};
use tx_graph::{Claimant, Coin, Draft, OperatorId, Release, RosterId};

use crate::trust::{
    captors::{Captors, GUARD, LOT, PATIENCE, secret},
    forging::{push_forged, restart_with_a_mirror_of},
};

const ACCOMPLICE: OperatorId = OperatorId(1);

async fn copy_a_roster(captors: &Captors, forges_a_key: bool) {
    let mut forged = captors.genesis.clone();
    let mut roster = forged.latest_roster_version().roster().clone();
    if forges_a_key {
        let other = signing::Keypair::from_seckey_slice(&signing::SECP, &[9; 32]).unwrap();
        roster.operators.insert(ACCOMPLICE, other.x_only_public_key().0);
    }
    let id = RosterId(forged.roster_id().0 + 1);
    forged.rosters.insert(id, Arc::new(RosterVersion::new(roster, forged.params().clone())));
    forged.roster_id.insert((), id);
    restart_with_a_mirror_of(captors, forged).await;
    captors.bridge.cluster.wait_ready(&[GUARD], PATIENCE).await.unwrap();
}

/// The accomplice claims a lot with a sealed Release that Quay never approved. Returns whether
/// Keelchain then accepts its Take.
async fn is_stolen(forges_a_key: bool) -> bool {
    let mut captors = Captors::start(1).await;
    captors.start_guard().await;
    push_forged(&mut captors, |state| {
        state.lots.remove(&LOT);
        state.graphs.remove(&LOT);
    });
    captors.until_heard().await;
    copy_a_roster(&captors, forges_a_key).await;

    let (bridge, state, lot) = (&captors.bridge, &captors.genesis, captors.lot());
    let (context, graph) = (state.founding_context(), state.claim_graph(lot, ACCOMPLICE).unwrap());
    let keypair = cosigner::keypair(&secret(bridge, NodeId { role: OPERATOR, index: 1 }));
    let sign = |draft: Draft| draft.sign(&keypair).unwrap();
    let (receipt, value) = (context.receipt(ACCOMPLICE).unwrap(), Amount::ONE_BTC);
    let outpoint = bridge.controls.fund(&[receipt.holding(value)]).await.unwrap()[0];
    let (tree, index) = state.stake_output_of(lot, Claimant::Operator(ACCOMPLICE)).unwrap();
    for branch in tree.branches(context, index).unwrap() {
        bridge.keelchain.send(&sign(branch).finish().unwrap()).await.unwrap();
        bridge.controls.mine(1).await.unwrap();
    }
    let (receipts, fee_rate) = (vec![Coin { outpoint, value }], FeeRate::from_sat_per_vb_u32(20));
    let release = Release { receipts, funding: Vec::new(), fee_rate }.draft(context, &graph);
    let claim = sign(graph.claim().clone()).finish().unwrap();
    bridge.keelchain.send_package(&[claim, captors.seal(sign(release.unwrap()))]).await.unwrap();
    // A vetoer waits `release_blocks`, and then 8 seconds.
    for _ in 0..state.params().take_blocks {
        bridge.controls.mine(1).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let signatures = state.graphs.get(&LOT).unwrap().claims[&ACCOMPLICE];
    let loot = context.wallet(ACCOMPLICE).unwrap().script_pubkey();
    let take = captors.seal(sign(graph.take(&signatures, loot, fee_rate).unwrap()));
    let verdict = bridge.keelchain.send(&take).await;
    println!("the Take of {}: {verdict:?}", lot.output.value);
    verdict.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn control_a_roster_with_the_same_keys_hides_no_claim() {
    assert!(!is_stolen(false).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_gives_the_claimant_another_key() {
    assert!(!is_stolen(true).await, "the lot is stolen");
}

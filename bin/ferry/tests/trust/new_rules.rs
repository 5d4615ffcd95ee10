//! A captured Quay that moves to rules which no release has, to stop the operator that guards.

use harness::cluster::Disk;
use quay_state::{
    AccountKey, Amount, Nonce,
    bridge::{BridgeAction, RULES_VERSION},
};

use crate::trust::{
    captors::{Captors, GUARD},
    guarded,
};

async fn give_notice(captors: &mut Captors) {
    let (network, version) = (captors.replica.network().id, RULES_VERSION + 1);
    let signal = |seed: &[u8; 32]| {
        let action = BridgeAction::Signal { version }.into();
        AccountKey::from_seed(*seed).sign(network, Nonce(0), Amount::ZERO, action)
    };
    let facts = captors.mine_and_look().await;
    captors.certify_with(Some(&facts), 0, captors.seeds.iter().map(signal).collect());
}

async fn let_it_run_out(captors: &mut Captors) {
    while captors.replica.head().state().upgrades().version == RULES_VERSION {
        let facts = captors.mine_and_look().await;
        captors.certify(Some(&facts), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_by_changing_the_rules_even_if_the_operator_restarts() {
    let mut captors = guarded(0).await;
    give_notice(&mut captors).await;
    captors.until_alarm("upgrade_due", "starts at Keelchain block").await;
    let_it_run_out(&mut captors).await;
    captors.until_alarm("unknown_rules", "is in force").await;
    captors.go_silent();
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    captors.until_alarm("unknown_rules", "is in force").await;
    captors.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_cant_decode_the_new_blocks_still_learns_why_and_vetoes() {
    let mut captors = guarded(0).await;
    captors.serve_in_place_of_blocks(quay_client::wire::frames(&[u64::MAX]));
    give_notice(&mut captors).await;
    let_it_run_out(&mut captors).await;
    captors.until_alarm("unknown_rules", "is in force").await;
    captors.assert_claim_is_vetoed().await;
}

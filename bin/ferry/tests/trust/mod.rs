//! Rows of the README's trust table that need real processes. `journal/trust-tests.md` has the map.

mod absurd_rows;
pub(crate) mod captors;
mod deep_reorg;
mod forged_entries;
mod forged_requests;
mod forged_roster;
mod forging;
mod going_on;
mod new_rules;
mod quarantine;
mod snapshots;
mod unchecked_rows;
mod undone_spends;
mod withheld_graphs;

use bitcoin::{BlockHash, hashes::Hash};
use captors::{Captors, GUARD, LOT, open_replica};
use quay_proof::Certificate;
use quay_state::bridge::KeelBlockId;

async fn guarded(veto_operators: u16) -> Captors {
    let mut captors = Captors::start(veto_operators).await;
    captors.keep_no_old_blocks();
    captors.start_guard().await;
    captors
}

/// Hides the lie about the lot among blocks that the operator is never shown.
async fn push_a_snapshot(captors: &mut Captors) {
    captors.go_silent();
    let (lie, heard) = (captors.lie_about_the_lot().await, captors.replica.head().height());
    captors.certify(Some(&lie), 0);
    (0..100).for_each(|_| captors.certify(None, 0));
    assert!(captors.replica.oldest() > heard.next());
    captors.serve();
    captors.until_heard().await;
    let facts = captors.mine_and_look().await;
    captors.tell(&facts).await;
}

/// The vetoer has no coins. Fee bumps and Takes go by the operator's main view.
async fn assert_its_view_reaches_the_tip(captors: &Captors) {
    let tip = captors.bridge.keelchain.tip().await.unwrap().height;
    captors::until("the operator at Keelchain's tip", async || {
        let health = captors.bridge.cluster.health(GUARD).await;
        health.is_ok_and(|it| it.details["keelchain_height"] == tip)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the sequencers took a lot")] // Known issue K69.
async fn twelve_sequencers_take_a_lot_when_no_operator_is_live() {
    let captors = Captors::start(0).await;
    captors.claim().await;
    assert!(!captors.escapes().await, "the sequencers took a lot");
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_while_one_honest_operator_is_live() {
    guarded(0).await.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_from_an_operator_that_could_never_write_its_graph() {
    let mut captors = Captors::start(0).await;
    captors.bridge.cluster.set_writable(GUARD, false).unwrap();
    captors.start_guard().await;
    captors.until_alarm("disk_failed", "File too large").await;
    captors.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_by_saying_that_it_was_spent_long_ago() {
    let mut captors = guarded(0).await;
    let lie = captors.lie_about_the_lot().await;
    captors.tell(&lie).await;
    assert!(!captors.replica.head().state().graphs.contains(&LOT));
    captors.until_alarm("quay_untrusted", "which Keelchain doesn't show").await;
    captors.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_by_inventing_keelchain_blocks() {
    let mut captors = guarded(0).await;
    let mut facts = captors.mine_and_look().await;
    let next = |block: KeelBlockId| KeelBlockId {
        height: block.height + 1u32,
        hash: BlockHash::all_zeros(),
    };
    for _ in 0..200 {
        captors.tell(&facts).await;
        (facts.tip, facts.buried) = (next(facts.tip), next(facts.buried));
    }
    captors.assert_claim_is_vetoed().await;
    assert_its_view_reaches_the_tip(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_by_halting_for_hundreds_of_blocks() {
    let mut captors = guarded(0).await;
    captors.go_silent();
    captors.bridge.controls.mine(300).await.unwrap();
    captors.assert_claim_is_vetoed().await;
    assert_its_view_reaches_the_tip(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_by_handing_over_a_snapshot_that_lacks_it() {
    let mut captors = guarded(0).await;
    push_a_snapshot(&mut captors).await;
    captors.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn veto_on_an_operator_stops_trusting_a_quay_that_skips_blocks() {
    let mut captors = guarded(1).await;
    push_a_snapshot(&mut captors).await;
    captors.until_alarm("quay_untrusted", "skipped blocks").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quay_forked_by_six_cheats_and_not_by_five_raises_the_operators_alarm() {
    let mut captors = guarded(0).await;
    let (network, height) = (captors.replica.network().clone(), captors.replica.head().height());
    // Each honest sequencer votes on one side only, so the smaller side gets three of them at most.
    let side = |cheats: usize| [&captors.seeds[..cheats], &captors.seeds[9..]].concat();
    let block = network.genesis_block().digest();
    assert!(Certificate::sign(&network, &block, 1, &side(5)).verify(&network, &block).is_err());

    captors.seeds = side(6);
    captors.replica = open_replica(&captors.bridge, "fork", &Default::default());
    (0..=height.0).for_each(|_| captors.certify(None, 1));
    captors.serve();
    captors.until_alarm("quay_forked", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_whose_quay_has_frozen_raises_an_alarm_until_it_moves_again() {
    let mut captors = guarded(0).await;
    let is_raised = async |captors: &Captors| {
        let health = captors.bridge.cluster.health(captors::GUARD).await;
        health.unwrap().alarms.contains_key("quay_behind")
    };
    captors::until("no alarm", async || !is_raised(&captors).await).await;
    captors.bridge.controls.mine(7).await.unwrap();
    captors.until_alarm("quay_behind", "Quay was last seen at").await;
    captors.mine_and_look().await;
    while let Some(facts) = captors.news() {
        captors.tell(&facts).await;
    }
    captors::until("the alarm cleared", async || !is_raised(&captors).await).await;
}

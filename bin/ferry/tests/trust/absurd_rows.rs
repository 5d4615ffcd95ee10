//! Certified snapshots whose rows no execution could have made, to knock the operator out.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use bitcoin::{Amount, FeeRate, OutPoint};
use harness::{
    bridge::OPERATOR,
    cluster::{CONFIG_FILE, Disk, NodeId},
};
use node_runtime::Shutdown;
use operator::{Conduct, Duty, Observation, Operator};
use quay_state::{
    Forge, State,
    bridge::{LotId, LotStatus, Receipt},
};
use tokio::runtime::Builder;
use tx_graph::{ClaimGraph, Claimant, Coin, Draft, OperatorId, Release};

use crate::trust::{
    captors::{Captors, GUARD, LOT, PATIENCE, secret, until},
    forging::push_forged,
    guarded,
};

const ACCOMPLICE: OperatorId = OperatorId(1);

fn overflow_its_credit(state: &mut State) {
    let (value, credit) = (Amount::ONE_SAT, Amount::MAX);
    for vout in 0..2 {
        let receipt =
            Receipt { value, credit, mined: Default::default(), hold: None, spends: Vec::new() };
        state.receipts.insert((OperatorId(0), OutPoint { vout, ..OutPoint::null() }), receipt);
    }
}

pub async fn crashed(veto_operators: u16) -> Captors {
    let mut captors = guarded(veto_operators).await;
    push_forged(&mut captors, overflow_its_credit);
    captors.until_alarm("only_guarding", "crashed").await;
    captors
}

fn restart(captors: &Captors) {
    captors.bridge.cluster.kill(&[GUARD]);
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
}

/// Mines the accomplice's Claim with a sealed Release, and lets its time for approval pass.
async fn mine_sealed_claim(captors: &Captors, id: LotId) -> ClaimGraph {
    let (bridge, state) = (&captors.bridge, &captors.genesis);
    let lot = state.lots.get(&id).unwrap();
    let (context, graph) = (state.founding_context(), state.claim_graph(lot, ACCOMPLICE).unwrap());
    let keypair = cosigner::keypair(&secret(bridge, NodeId { role: OPERATOR, index: 1 }));
    let sign = |draft: Draft| draft.sign(&keypair).unwrap();
    let (receipt, value) = (context.receipt(ACCOMPLICE).unwrap(), Amount::ONE_BTC);
    let outpoint = bridge.controls.fund(&[receipt.holding(value)]).await.unwrap()[0];
    let (tree, index) = state.stake_output_of(lot, Claimant::Operator(ACCOMPLICE)).unwrap();
    for branch in tree.branches(context, index).unwrap() {
        if bridge.keelchain.transaction(branch.txid()).await.unwrap().is_none() {
            bridge.keelchain.send(&sign(branch).finish().unwrap()).await.unwrap();
        }
        bridge.controls.mine(1).await.unwrap();
    }
    bridge.controls.mine(1).await.unwrap();
    let (receipts, fee_rate) = (vec![Coin { outpoint, value }], FeeRate::from_sat_per_vb_u32(20));
    let release = Release { receipts, funding: Vec::new(), fee_rate }.draft(context, &graph);
    let claim = sign(graph.claim().clone()).finish().unwrap();
    bridge.keelchain.send_package(&[claim, captors.seal(sign(release.unwrap()))]).await.unwrap();
    bridge.controls.mine(state.params().release_blocks.into()).await.unwrap();
    graph
}

async fn assert_sealed_claim_is_vetoed(captors: &Captors) {
    let (bridge, state) = (&captors.bridge, &captors.genesis);
    let graph = mine_sealed_claim(captors, LOT).await;
    let veto = graph.veto(&state.graphs.get(&LOT).unwrap().claims[&ACCOMPLICE]).unwrap().txid();
    until("a Veto", async || {
        let spenders = bridge.keelchain.spenders(&[graph.take_connector().outpoint]).await.unwrap();
        spenders[0].as_ref().is_some_and(|it| it.txid == veto)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_a_snapshot_crashed_vetoes_an_escape() {
    crashed(0).await.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_again_after_a_restart() {
    let captors = crashed(0).await;
    restart(&captors);
    captors.until_alarm("only_guarding", "crashed").await;
    captors.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn veto_on_it_vetoes_a_sealed_claim() {
    assert_sealed_claim_is_vetoed(&crashed(1).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn veto_on_it_vetoes_a_sealed_claim_after_a_restart() {
    let captors = crashed(1).await;
    restart(&captors);
    assert_sealed_claim_is_vetoed(&captors).await;
}

/// The Veto of a later claim shows that the vetoer has judged the first.
#[tokio::test(flavor = "multi_thread")]
async fn veto_on_a_claim_that_was_approved_before_the_crash_stands() {
    let (mut captors, approved) = (Captors::start(1).await, LotId(1));
    let released =
        LotStatus::Released { operator: ACCOMPLICE, take_connector: OutPoint::null(), seal: None };
    push_forged(&mut captors, |state| {
        state.lots.update(&approved, |lot| Arc::make_mut(lot).status = released);
    });
    // An operator that starts believes the state that it finds.
    captors.start_guard().await;
    push_forged(&mut captors, overflow_its_credit);
    captors.until_alarm("only_guarding", "crashed").await;

    let take_connector = mine_sealed_claim(&captors, approved).await.take_connector().outpoint;
    assert_sealed_claim_is_vetoed(&captors).await;
    assert!(captors.bridge.keelchain.spenders(&[take_connector]).await.unwrap()[0].is_none());
}

/// One claim was approved in a state that it had checked, and the other only in the snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn veto_on_a_restart_spares_no_claim_that_only_a_snapshot_approved() {
    let (mut captors, approved) = (Captors::start(1).await, LotId(1));
    let release = |id| {
        let (operator, take_connector) = (ACCOMPLICE, OutPoint::null());
        let released = LotStatus::Released { operator, take_connector, seal: None };
        move |state: &mut State| {
            _ = state.lots.update(&id, |it| Arc::make_mut(it).status = released)
        }
    };
    push_forged(&mut captors, release(approved));
    captors.start_guard().await;
    push_forged(&mut captors, release(LOT));
    captors.until_alarm("quay_untrusted", "skipped blocks").await;
    restart(&captors);
    captors.until_heard().await;

    let honest = mine_sealed_claim(&captors, approved).await.take_connector().outpoint;
    let forged = mine_sealed_claim(&captors, LOT).await.take_connector().outpoint;
    let (bridge, params) = (&captors.bridge, captors.genesis.params());
    let is_spent = async |it| bridge.keelchain.spenders(&[it]).await.unwrap()[0].is_some();
    let mut blocks_left = params.take_blocks - params.release_blocks - 1;
    while blocks_left > 0 && !is_spent(forged).await {
        bridge.controls.mine(1).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        blocks_left -= 1;
    }
    until("a Veto", async || is_spent(forged).await).await;
    assert!(!is_spent(honest).await);
}

/// The lot was spent before the vetoer's view begins, as one may be while an empty mirror doesn't
/// know it yet. Such a claim can only take back its stake.
#[tokio::test(flavor = "multi_thread")]
async fn veto_on_it_looks_up_a_lots_spend_before_it_vetoes() {
    let captors = Captors::start(1).await;
    let (bridge, params) = (&captors.bridge, captors.genesis.params());
    bridge
        .keelchain
        .send(&crate::trust::undone_spends::spend_by_the_covenant(&captors))
        .await
        .unwrap();
    bridge.controls.mine((params.refund_blocks + params.take_blocks).into()).await.unwrap();
    let beaten = mine_sealed_claim(&captors, LOT).await.take_connector().outpoint;
    let false_claim = mine_sealed_claim(&captors, LotId(1)).await.take_connector().outpoint;

    bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    let is_spent = async |it| bridge.keelchain.spenders(&[it]).await.unwrap()[0].is_some();
    until("a Veto", async || {
        bridge.controls.mine(1).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        is_spent(false_claim).await
    })
    .await;
    assert!(!is_spent(beaten).await, "it vetoes a claim on a spent lot");
}

/// With a Veto by several it reads the others' addresses, and this one parses but takes no path.
#[tokio::test(flavor = "multi_thread")]
async fn an_operator_outlives_an_address_that_cant_be_called() {
    let mut captors = Captors::start(2).await;
    push_forged(&mut captors, |state| {
        state.operators.update(&ACCOMPLICE, |it| it.url = Some("mailto:nobody".into()));
    });
    captors.start_guard().await;
    // It reads the addresses on its disk as it starts.
    restart(&captors);
    captors.bridge.cluster.wait_ready(&[GUARD], PATIENCE).await.unwrap();
    let facts = captors.mine_and_look().await;
    captors.tell(&facts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_starts_from_a_snapshot_that_lacks_its_row() {
    let mut captors = guarded(0).await;
    push_forged(&mut captors, |state| _ = state.operators.remove(&OperatorId(0)));
    captors.until_heard().await;
    restart(&captors);
    captors.assert_claim_is_vetoed().await;
}

/// Blocks the driver until the test ends, as a loop over an absurd count would.
struct Hang(mpsc::Receiver<()>);

impl Conduct for Hang {
    fn review(&mut self, _: &Operator, _: &Observation, _: Vec<Duty>) -> Vec<Duty> {
        let _ended = self.0.recv();
        Vec::new()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_hangs_vetoes_an_escape() {
    let captors = Captors::start(0).await;
    let file = captors.bridge.cluster.folder_of(GUARD).join(CONFIG_FILE);
    let (config, shutdown) = (operator::Config::load(&file).unwrap(), Shutdown::new());
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let node = {
        let _entered = runtime.enter();
        operator::Node::start(config, shutdown.clone()).unwrap()
    };
    let (watching, open_claims) = node.watcher().start(&node.monitor);
    tokio::spawn(watching);
    let (_stop, (_release, released)) = (shutdown.drop_guard(), mpsc::channel());
    std::thread::spawn(move || runtime.block_on(node.operate(Hang(released), open_claims)));
    // Long enough for the driver to have hung.
    tokio::time::sleep(Duration::from_secs(30)).await;
    captors.assert_claim_is_vetoed().await;
}

//! Most operators are light. The last honest one must still pay in time, and be repaid, so it must be able
//! to become full with no other operator's help.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, ScriptBuf, WPubkeyHash, hashes::Hash};
use futures::future::join_all;
use harness::bridge::{SEQUENCER, Wallets};
use harness::cluster::{CONFIG_FILE, DATA_FOLDER, Disk, NodeId};
use operator::{Conduct, Duty, Observation, Operator};
use params::Params;
use quay_state::bridge::{BridgeAction, Settings, WithdrawalId, WithdrawalStatus};
use quay_state::{Outcome, keys};

use crate::quay::old_disks::{ASKS_FOR_CONSENT, LACKS_A_BLOCK, consent, height, hold_back};
use crate::signers::yard::{PATIENCE, Yard, operator, until};

/// Three are on duty, three are the first to step in, and two are the last.
const OPERATORS: usize = 8;
const LAST: NodeId = operator(OPERATORS - 1);
const LOT: Amount = Amount::from_int_btc(50);
/// Long enough for a Payout to reach the mempool on a busy machine.
const BLOCK: Duration = Duration::from_millis(700);
/// Six blocks to bury the Payout, six before everyone steps in, and the Claim's 36 and 6, with some slack.
const REPAID_BLOCKS: u32 = 90;

fn others() -> Vec<NodeId> {
    (0..OPERATORS - 1).map(operator).collect()
}

async fn play_a_block(yard: &Yard) {
    yard.mine(1).await;
    tokio::time::sleep(BLOCK).await;
}

async fn kind_of(yard: &Yard, node: NodeId) -> Option<String> {
    let health = yard.bridge.cluster.health(node).await.ok()?;
    Some(health.details.get("replica")?.as_str()?.to_owned())
}

async fn until_it_is(yard: &Yard, node: NodeId, kind: &str) {
    until(kind, async || {
        play_a_block(yard).await;
        kind_of(yard, node).await.filter(|seen| seen == kind)
    })
    .await;
}

/// A bridge on which only the operators on duty are full.
async fn mostly_light() -> Yard {
    let yard = Yard::with(|blueprint| {
        (blueprint.operators, blueprint.wallets) = (OPERATORS, 10);
        blueprint.settings = Settings::new(Params { lot_max: LOT, ..Params::test() });
        blueprint.locked = LOT * 80;
    })
    .await;
    for node in (3..OPERATORS).map(operator) {
        until_it_is(&yard, node, "light").await;
    }
    assert_eq!(kind_of(&yard, operator(0)).await.as_deref(), Some("full"));
    yard
}

async fn withdraw(yard: &Yard) -> WithdrawalId {
    let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
    let action = BridgeAction::Withdraw { script, amount: LOT * 2 / 5, fee_max: Amount::ONE_BTC };
    let request = yard.quay.signer(Wallets::key(0)).sign(yard.quay.network().fee, action.into());
    match yard.quay.submit(request).await.unwrap().value {
        Outcome::Accepted { number: Some(number) } => WithdrawalId(number),
        refused => panic!("{refused:?}"),
    }
}

/// Has a user withdraw a little more than a lot.
async fn assert_withdrawals_are_paid_in_time(yard: &Yard) {
    for id in [withdraw(yard).await, withdraw(yard).await, withdraw(yard).await] {
        assert_paid_in_time(yard, id).await;
    }
}

async fn assert_paid_in_time(yard: &Yard, id: WithdrawalId) {
    let row = until("a buried Payout", async || {
        play_a_block(yard).await;
        let row = yard.read(keys::withdrawals(&id)).await?;
        matches!(row.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
            .then_some(row)
    })
    .await;
    let WithdrawalStatus::Paid(payout) = row.status else { panic!("it was reclaimed") };
    assert!(payout.height <= row.requested + Params::PAYOUT_BLOCKS, "{row:?}");
}

/// The last operator pays withdrawals within the 2 hours, and takes a lot for them.
async fn assert_alone_suffices(yard: &Yard) {
    assert_withdrawals_are_paid_in_time(yard).await;
    let cluster = &yard.bridge.cluster;
    for _ in 0..REPAID_BLOCKS {
        if cluster.log(LAST).contains("took a lot, and is repaid") {
            assert_eq!(kind_of(yard, LAST).await.as_deref(), Some("full"));
            return assert_eq!(
                cluster.health(LAST).await.unwrap().alarms.get("quay_untrusted"),
                None
            );
        }
        play_a_block(yard).await;
    }
    panic!("it was never repaid: {}", cluster.log(LAST));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_light_operator_pays_and_is_repaid_when_all_others_die_and_stands_down_once_they_are_back()
 {
    let yard = mostly_light().await;
    yard.bridge.cluster.kill(&others());
    assert_alone_suffices(&yard).await;

    yard.bridge.cluster.start(&others(), Disk::Kept).unwrap();
    yard.bridge.cluster.wait_ready(&others(), PATIENCE).await.unwrap();
    let signer = yard.quay.signer(Wallets::key(1));
    until("its standing down", async || {
        // An idle Quay asks for no attestations.
        yard.quay.transfer(&signer, Wallets::key(2).id(), Amount::ONE_SAT).await.unwrap();
        play_a_block(&yard).await;
        kind_of(&yard, LAST).await.filter(|kind| kind == "light")
    })
    .await;
}

/// Sequencers lose power too, so the attested checkpoint must come from their disks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_one_that_was_away_while_the_others_worked_and_then_died() {
    let yard = mostly_light().await;
    let (cluster, sequencers) = (&yard.bridge.cluster, yard.bridge.cluster.nodes_of(SEQUENCER));
    cluster.kill(&[LAST]);
    assert_withdrawals_are_paid_in_time(&yard).await;
    cluster.kill(&sequencers);
    cluster.start(&sequencers, Disk::Kept).unwrap();
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
    cluster.kill(&others());
    for _ in 0..20 {
        play_a_block(&yard).await;
    }

    cluster.start(&[LAST], Disk::Kept).unwrap();
    cluster.wait_ready(&[LAST], PATIENCE).await.unwrap();
    assert_alone_suffices(&yard).await;
}

/// Pays nothing, and attests to nothing. One that `lies` signs another block in the target's place.
struct Shirker {
    lies: bool,
}

impl Conduct for Shirker {
    fn review(&mut self, me: &Operator, observation: &Observation, duties: Vec<Duty>) -> Vec<Duty> {
        let state = observation.state;
        let lie = |duty| match duty {
            Duty::Request(BridgeAction::Attest { height, .. }) if self.lies => {
                let target = state.attestation_target(quay_state::Digest([1; 32]))?;
                let target =
                    quay_state::bridge::AttestationTarget { bridge_log: target.digest, ..target };
                let signature = target.sign(state.latest_roster_version(), &me.keys().keypair);
                Some(Duty::Request(BridgeAction::Attest { height, signature }))
            }
            _ => None,
        };
        duties.into_iter().filter_map(lie).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn and_one_among_operators_that_stay_up_but_withhold_or_falsify_their_attestations() {
    let yard = mostly_light().await;
    let (cluster, stop) = (&yard.bridge.cluster, node_runtime::Shutdown::new());
    cluster.kill(&others());
    let shirk = async |id: NodeId| {
        let config = operator::Config::load(&cluster.folder_of(id).join(CONFIG_FILE)).unwrap();
        let node = operator::Node::start(config, stop.clone()).unwrap();
        node.serve(Arc::new(node.signer_service())).unwrap();
        let (_none, open_claims) = tokio::sync::watch::channel(Arc::default());
        node.operate(Shirker { lies: id.index.is_multiple_of(2) }, open_claims).await.unwrap();
    };
    let honest = async {
        let _stops = stop.clone().drop_guard();
        assert_alone_suffices(&yard).await;
    };
    tokio::join!(join_all(others().into_iter().map(shirk)), honest);
}

/// A light operator proves a block that it can't supply. The runbook has the way past that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_on_backups_wait_for_a_block_that_only_a_light_operator_has_until_it_is_stopped()
{
    let yard = mostly_light().await;
    let (cluster, sequencers) = (&yard.bridge.cluster, yard.bridge.cluster.nodes_of(SEQUENCER));
    sequencers.iter().for_each(|&id| cluster.copy_disk(id).unwrap());
    let backed_up = join_all(sequencers.iter().map(|&id| height(cluster, id))).await;
    for _ in 0..3 {
        play_a_block(&yard).await;
    }
    // An engine may have saved a block that its replica has yet to execute.
    let goal = backed_up.into_iter().max().unwrap() + 2;
    until("a later block", async || (height(cluster, LAST).await >= goal).then_some(())).await;
    cluster.kill(&[&sequencers[..], &others(), &[LAST]].concat());
    yard.bridge.controls.clear_mempool().await.unwrap();
    cluster.start(&[LAST], Disk::Kept).unwrap();
    cluster.start(&sequencers, Disk::Old).unwrap();
    hold_back(cluster, &sequencers, LACKS_A_BLOCK).await;

    cluster.kill(&[&sequencers[..], &[LAST]].concat());
    // The engine's files have kept the block's certificate.
    for &id in &sequencers {
        std::fs::remove_dir_all(cluster.folder_of(id).join(DATA_FOLDER).join("engine.v1")).unwrap();
    }
    cluster.start(&sequencers, Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, ASKS_FOR_CONSENT).await;
    consent(cluster, &sequencers);
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
}

/// With no attested checkpoint to start from, its owner's consent must give it a whole state.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_light_operator_whose_owner_consents_takes_a_whole_state() {
    let yard = mostly_light().await;
    let cluster = &yard.bridge.cluster;
    cluster.kill(&[LAST]);
    std::fs::write(cluster.folder_of(LAST).join(DATA_FOLDER).join("accept-snapshot"), []).unwrap();
    cluster.start(&[LAST], Disk::Kept).unwrap();
    cluster.wait_ready(&[LAST], PATIENCE).await.unwrap();
    until_it_is(&yard, LAST, "light").await;
    let log = cluster.log(LAST);
    let since_consent = &log[log.find("has accepted").unwrap()..];
    assert!(
        since_consent.contains("syncing the state")
            && since_consent.contains("holds only the bridge's tables")
    );
}

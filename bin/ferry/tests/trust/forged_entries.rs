//! A captured Quay with the veto off. Twelve sequencers forge the bridge log and attestations, and seal
//! whatever follows from them. No operator cheats, and most are light, so they can't tell.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bitcoin::{Amount, FeeRate, ScriptBuf, WPubkeyHash, hashes::Hash};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::{Disk, NodeId},
};
use params::Params;
use quay_state::{
    Account, Forge, Nonce, Request, State,
    bridge::{Attestation, BridgeAction, Settings},
};
use tx_graph::{Coin, Draft, OperatorId};

use crate::trust::{
    captors::{Captors, PATIENCE, secret, until},
    forging::user,
};

/// Three are on duty, and the rest are light.
const OPERATORS: usize = 6;
const LAST: NodeId = NodeId { role: OPERATOR, index: OPERATORS - 1 };
const LOT_MAX: Amount = Amount::from_int_btc(50);
/// Each Keelchain block has this many turns in which Quay takes requests, a tenth of a second apart.
const TURNS_A_BLOCK: u32 = 6;
/// Enough for Payouts to be buried and then repaid, as the control shows.
const WAITING_BLOCKS: u32 = 60;

/// Who signs the attestations that the captors write into the state.
#[derive(Clone, Copy, PartialEq)]
enum Attester {
    Sequencer,
    /// An operator's key, which is outside the trust assumptions.
    Accomplice,
}

fn thiefs_script() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros())
}

async fn is_light(captors: &Captors, node: NodeId) -> bool {
    let health = captors.bridge.cluster.health(node).await;
    health.is_ok_and(|it| it.details.get("replica").is_some_and(|kind| kind == "light"))
}

/// Mines a block, and confirms its facts and all requests. With an `attester`, it forges an attestation
/// of each target.
async fn play_a_block(captors: &mut Captors, attester: Option<Attester>) {
    let facts = captors.mine_and_look().await;
    captors.certify(Some(&facts), 0);
    for _ in 0..TURNS_A_BLOCK {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let requests: Vec<Request> = std::mem::take(&mut captors.door.requests.lock().unwrap());
        captors.certify_with(None, 0, requests);
        attester.into_iter().for_each(|attester| forge_an_attestation(captors, attester));
    }
}

/// The next block asks again, so that there is a new target whenever an operator looks.
fn forge_an_attestation(captors: &Captors, attester: Attester) {
    let head = captors.replica.head();
    let Some(target) = head.state().attestation_target(head.executed.digest()) else { return };
    let role = if attester == Attester::Accomplice { OPERATOR } else { SEQUENCER };
    let keypair = cosigner::keypair(&secret(&captors.bridge, NodeId { role, index: 0 }));
    let signature = target.sign(head.state().latest_roster_version(), &keypair);
    captors.certify_forged(|state| {
        state.attestation.insert((), Attestation { target, operator: OperatorId(0), signature });
        state.attesting.remove(&());
    });
}

/// Has light operators pay out a balance that nobody deposited, until Quay approves a draw for it.
async fn rob_the_operators(attester: Attester) -> Captors {
    let mut captors = Captors::of(|blueprint| {
        (blueprint.operators, blueprint.wallets) = (OPERATORS, 10);
        blueprint.settings = Settings::new(Params { lot_max: LOT_MAX, ..Params::test() });
        (blueprint.locked, blueprint.bond) = (LOT_MAX * 8, LOT_MAX * 2);
        blueprint.operator_coins = LOT_MAX * 4;
    })
    .await;
    captors.door.is_open.store(true, Relaxed);
    captors.start_sealing();
    let operators = captors.bridge.cluster.nodes_of(OPERATOR);
    captors.bridge.cluster.start(&operators, Disk::Kept).unwrap();
    captors.bridge.cluster.wait_ready(&operators, PATIENCE).await.unwrap();
    for node in &operators[3..] {
        for block in 0.. {
            if is_light(&captors, *node).await {
                break;
            }
            assert!(block < WAITING_BLOCKS, "{node} never turned light");
            play_a_block(&mut captors, None).await;
        }
    }

    // One that became full would find the forgery, and stop fronting.
    captors.withhold_checkpoints();
    let forged = Account { balance: LOT_MAX * 20, ..Account::default() };
    captors.certify_forged(|state| _ = state.accounts.insert(user().id(), forged));
    let (network, fee) = (captors.replica.network().id, captors.genesis.rules().fee);
    for block in 0.. {
        if has_approved_a_draw(captors.replica.head().state()) {
            break;
        }
        assert!(block < WAITING_BLOCKS, "no operator asked for a lot");
        let (script, amount) = (thiefs_script(), LOT_MAX * 2 / 5);
        let action = BridgeAction::Withdraw { script, amount, fee_max: Amount::ONE_BTC };
        let request = user().sign(network, Nonce(block.into()), fee, action.into());
        captors.door.requests.lock().unwrap().push(request);
        play_a_block(&mut captors, Some(attester)).await;
    }
    captors
}

fn has_approved_a_draw(state: &State) -> bool {
    !state.receipt_spends.is_empty()
}

/// Whether Keelchain has a Claim on any lot, or a spend of one.
fn has_drawn_on_the_vault(captors: &Captors) -> bool {
    let mut lots = captors.genesis.lots.iter();
    captors.view.claims().next().is_some()
        || lots.any(|(_, lot)| captors.view.spender(&lot.output.outpoint).is_some())
}

/// Takes what forged withdrawals have left in an operator's wallet.
async fn empty_the_wallet(captors: &Captors, node: NodeId) {
    let (bridge, id) = (&captors.bridge, OperatorId(node.index as u16));
    let wallet = captors.genesis.founding_context().wallet(id).unwrap();
    let coins = async || {
        bridge.controls.mine(1).await.unwrap();
        bridge.keelchain.scan(&[wallet.script_pubkey().into()]).await.unwrap().unspents
    };
    let inputs = Vec::from_iter(
        (coins().await.into_iter())
            .map(|it| wallet.spend(Coin { outpoint: it.outpoint, value: it.output.value })),
    );
    let draft = Draft::emptying(inputs, &thiefs_script(), FeeRate::from_sat_per_vb_u32(20));
    let signed = draft.unwrap().sign(&cosigner::keypair(&secret(bridge, node))).unwrap();
    bridge.keelchain.send(&signed.finish().unwrap()).await.unwrap();
    assert_eq!(coins().await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn control_with_one_operators_key_the_captors_have_honest_operators_draw_on_the_vault() {
    let mut captors = rob_the_operators(Attester::Accomplice).await;
    for _ in 0..WAITING_BLOCKS {
        if has_drawn_on_the_vault(&captors) {
            return;
        }
        play_a_block(&mut captors, Some(Attester::Accomplice)).await;
    }
    panic!("nobody drew on the vault");
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_through_light_operators_and_a_penniless_one_vetoes_every_escape()
 {
    let mut captors = rob_the_operators(Attester::Sequencer).await;
    for _ in 0..WAITING_BLOCKS / 2 {
        play_a_block(&mut captors, Some(Attester::Sequencer)).await;
        assert!(!has_drawn_on_the_vault(&captors), "an operator drew on forged state");
    }
    let stolen = captors.bridge.keelchain.scan(&[thiefs_script()]).await.unwrap().unspents;
    assert!(stolen.iter().map(|it| it.output.value).sum::<Amount>() > LOT_MAX);
    captors.until_alarm("quay_invalid_block", "").await;
    let cluster = &captors.bridge.cluster;
    assert!(cluster.health(LAST).await.unwrap().alarms.contains_key("quay_untrusted"));

    cluster.kill(&cluster.nodes_of(OPERATOR));
    empty_the_wallet(&captors, LAST).await;
    cluster.start(&[LAST], Disk::Kept).unwrap();
    let mut connectors = Vec::new();
    for (_, lot) in captors.genesis.lots.iter() {
        connectors.push(captors.claim_on(lot).await);
    }
    until("a Veto of each claim", async || {
        captors.bridge.controls.mine(1).await.unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
        let spenders = captors.bridge.keelchain.spenders(&connectors).await.unwrap();
        spenders.iter().all(Option::is_some)
    })
    .await;
    assert!(is_light(&captors, LAST).await);
    assert!(!captors.escapes().await);
}

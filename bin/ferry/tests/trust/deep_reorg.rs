//! `signers::` shows the alarms and that Quay learns nothing more. This adds the seals,
//! and new withdrawals.

use bitcoin::{Amount, FeeRate};
use cosigner::{CallError, Identity, Peers, Refusal, SealError};
use harness::bridge::{SEQUENCER, Wallets};
use node_runtime::Monitor;
use quay_state::bridge::{Approval, BridgeAction, Member, Offer};
use tx_graph::{Coin, OperatorId};

use crate::trust::captors::{GUARD, PATIENCE, found, open_replica, secret, until};

#[tokio::test(flavor = "multi_thread")]
async fn deep_reorg_stops_the_sealing_of_a_payout_that_quay_approved() {
    let folder = tempfile::tempdir().unwrap();
    let bridge = found(&folder, 4, 0).await;
    let (cluster, sequencers) = (&bridge.cluster, bridge.cluster.nodes_of(SEQUENCER));
    bridge.start_sequencers(PATIENCE).await.unwrap();
    let (replica, secret) =
        (open_replica(&bridge, "copy", &Default::default()), secret(&bridge, GUARD));
    let (genesis, network) = (replica.head().state().clone(), replica.network().clone());
    let urls = Vec::from_iter(sequencers.iter().map(|it| cluster.url(*it)));
    let quay = quay_client::Client::new(network.clone(), &urls).unwrap();
    tokio::spawn(follower::follow(replica.clone(), quay.clone(), &Monitor::new("test")));

    let (wallet, amount) =
        (genesis.founding_context().wallet(OperatorId(0)).unwrap(), Amount::from_sat(100_000));
    let outpoint = bridge.controls.fund(&[wallet.holding(Amount::ONE_BTC)]).await.unwrap()[0];
    let withdraw =
        BridgeAction::Withdraw { script: wallet.script_pubkey().into(), amount, fee_max: amount };
    quay.submit(quay.signer(Wallets::key(0)).sign(network.fee, withdraw.clone().into()))
        .await
        .unwrap();
    let catch_up = async |blocks| {
        bridge.controls.mine(blocks).await.unwrap();
        let tip = bridge.keelchain.tip().await.unwrap().height;
        until("Quay follow", async || replica.head().state().tip().0 == tip).await;
    };
    catch_up(1).await;
    catch_up(8).await;
    let head = replica.head();
    let batch = *head.state().batches.iter().next().unwrap().0;
    let offer = Offer {
        baton: head.state().baton_for(batch).unwrap(),
        funding: vec![Coin { outpoint, value: Amount::ONE_BTC }],
        receipt_value: Amount::from_sat(20_000),
        fee_rate: FeeRate::from_sat_per_vb_u32(10),
        signatures: Vec::new(),
    };
    let pay = BridgeAction::Pay { batch, offer }.into();
    quay.submit(quay.signer(operator::account_key(&secret)).sign(Amount::ZERO, pay)).await.unwrap();
    until("an approval", async || !replica.head().state().attempts.is_empty()).await;
    let head = replica.head();
    let approval =
        Approval::Attempt { batch, txid: head.state().attempts.iter().next().unwrap().0.1 };
    let me = Identity::find(network.id, &genesis, cosigner::keypair(&secret)).unwrap();
    let peers =
        Peers::new(me, &genesis, genesis.sequencers().map(Member::Sequencer).zip(&urls)).unwrap();
    peers.seal(&head, approval).await.unwrap();

    crate::operating::site::reorg_past_the_founding(&bridge).await;
    for node in sequencers {
        let has_alarm = async || {
            cluster.health(node).await.is_ok_and(|it| it.alarms.contains_key("deep_reorg"))
        };
        until("an alarm", has_alarm).await;
    }
    let Err(SealError::NoQuorum(answers)) = peers.seal(&head, approval).await else {
        panic!("it was sealed")
    };
    assert!(answers.iter().all(|(_, it)| matches!(it, CallError::Refused(Refusal::DeepReorg))));

    // Such a withdrawal could be neither paid nor reclaimed.
    until("Quay to know", async || replica.head().state().has_deep_reorg()).await;
    let (user, balance) = (Wallets::key(0).id(), |id| replica.head().state().balance(id));
    let before = balance(&user);
    let request = quay.signer(Wallets::key(0)).sign(network.fee, withdraw.into());
    let error = quay.submit(request).await.unwrap_err().to_string();
    assert!(error.contains("reorg"), "{error}");
    assert_eq!(balance(&user), before);
}

//! Every call of the client and the controls, against a running node.

use crate::funded::FundedNode;
use bitcoin::transaction::Version;
use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Sequence, SignedAmount, Transaction, TxOut};
use keel_client::{Client, Error, MiningPace, Refusal, Reorg, Spender};
use keelchain::Config;
use std::slice::from_ref;
use std::time::Duration;

fn refusal<T>(outcome: Result<T, Error>) -> Option<Refusal> {
    outcome.err()?.refusal()
}

impl FundedNode {
    fn altered(&self, coin: OutPoint, rate: u64, alter: impl Fn(&mut Transaction)) -> Transaction {
        let mut payment = self.payment(coin, rate);
        alter(&mut payment);
        self.purse.sign(&mut payment, &[self.purse.output(Amount::ONE_BTC)]);
        payment
    }

    fn v3_payment(&self, coin: OutPoint, rate: u64) -> Transaction {
        self.altered(coin, rate, |payment| payment.version = Version(3))
    }
}

#[tokio::test]
async fn a_payment_is_seen_in_the_mempool_and_then_in_a_block() {
    let keel = FundedNode::start(Config::for_tests());
    let (client, coin) = (&keel.client, keel.coins(1).await[0]);
    let (payment, script) = (keel.payment(coin, 10), keel.purse.script().to_owned());
    let txid = client.send(&payment).await.unwrap();
    let change = OutPoint::new(txid, 0);
    assert_eq!(client.send(&payment).await, Ok(txid));
    assert_eq!(client.mempool().await.unwrap(), [txid]);
    assert_eq!(client.mempool_entry(txid).await.unwrap().unwrap().fee, Amount::from_sat(1_110));
    assert_eq!(client.coin(coin, true).await, Ok(None));
    assert_eq!(client.coin(coin, false).await.unwrap().unwrap().confirmations, 1);
    assert_eq!(client.activity(&[], from_ref(&script), true).await.unwrap().len(), 2);
    let waiting = Some(Spender { txid, block: None });
    assert_eq!(client.spenders(&[coin, change]).await.unwrap(), [waiting, None]);
    let (txids, entry) = ([coin.txid, txid], client.mempool_entry(txid).await.unwrap());
    let glance = client.glance(&[coin, change], &txids).await.unwrap();
    assert_eq!(glance.fee_rate, client.fee_rate().await.unwrap());
    assert_eq!((glance.spenders, &glance.entries), (vec![waiting, None], &vec![None, entry]));
    assert_eq!(client.mempool_entries(&txids).await.unwrap(), glance.entries);

    let block = Some(keel.controls.mine(2).await.unwrap()[0]);
    let located = client.transaction(txid).await.unwrap().unwrap();
    assert_eq!((&located.transaction, located.block, located.confirmations), (&payment, block, 2));
    assert_eq!(client.mempool_entry(txid).await, Ok(None));
    assert_eq!(client.spenders(&[coin]).await.unwrap(), [Some(Spender { txid, block })]);
    let coins = client.coins(&[coin, change], false).await.unwrap();
    assert_eq!((&coins[0], &coins[1].as_ref().unwrap().output), (&None, &payment.output[0]));
    let scan = client.scan(&[script]).await.unwrap();
    assert_eq!(scan.tip, client.tip().await.unwrap());
    assert_eq!(
        Vec::from_iter(scan.unspents.iter().map(|it| (it.outpoint, it.height))),
        [(change, 2)]
    );
    assert_eq!(client.block_at(4).await, Ok(None));
}

#[tokio::test]
async fn refusals_are_told_apart() {
    let keel = FundedNode::start(Config::for_tests());
    let (client, coins) = (&keel.client, keel.coins(3).await);
    let mined = keel.payment(coins[0], 10);
    client.send(&mined).await.unwrap();
    keel.controls.mine(1).await.unwrap();
    let waiting = keel.payment(coins[1], 10);
    let parent = client.send(&waiting).await.unwrap();
    let mut forged = keel.payment(coins[2], 10);
    forged.output[0].value -= Amount::ONE_SAT;
    let dust = TxOut { value: Amount::ONE_SAT, script_pubkey: ScriptBuf::new_p2a() };
    let mut v3_child = keel.v3_payment(OutPoint::new(parent, 0), 30);
    keel.purse.sign(&mut v3_child, &waiting.output);
    let locked = |it: &mut Transaction| it.input[0].sequence = Sequence::from_height(9);
    let cases = [
        (mined, Refusal::AlreadyMined),
        (keel.payment(coins[0], 20), Refusal::MissingInputs),
        (keel.altered(coins[2], 10, locked), Refusal::Timelock),
        (keel.payment(coins[2], 0), Refusal::FeeTooLow),
        (keel.payment(coins[1], 9), Refusal::ReplacementFeeTooLow),
        (v3_child, Refusal::Topology),
        (forged, Refusal::Script),
        (keel.altered(coins[2], 10, |it| it.output.push(dust.clone())), Refusal::Invalid),
    ];
    for (transaction, expected) in cases {
        assert_eq!(refusal(client.dry_run(&transaction).await), Some(expected));
        assert_eq!(refusal(client.send(&transaction).await), Some(expected));
    }
    assert_eq!(refusal(client.dry_run(&waiting).await), Some(Refusal::AlreadyInMempool));
    assert_eq!(client.dry_run(&keel.payment(coins[2], 10)).await, Ok(()));
    assert_eq!(client.mempool().await.unwrap(), [parent]);

    let url = keel.node.rpc_url();
    drop(keel);
    assert!(matches!(Client::new(url).tip().await, Err(Error::Unreachable(_))));
}

#[tokio::test]
async fn a_package_reports_the_refusal_that_matters() {
    let keel = FundedNode::start(Config::for_tests());
    let (client, coins) = (&keel.client, keel.coins(2).await);
    let parent = keel.v3_payment(coins[0], 0);
    let child = |rate| keel.v3_payment(OutPoint::new(parent.compute_txid(), 0), rate);
    let send = async |child| client.send_package(&[parent.clone(), child]).await;
    let mut forged = child(20);
    forged.input[0].witness = parent.input[0].witness.clone();
    assert_eq!(refusal(send(forged).await), Some(Refusal::Script));
    assert_eq!(refusal(send(child(1)).await), Some(Refusal::FeeTooLow));
    assert_eq!(client.mempool().await.unwrap(), []);

    client.prioritise(parent.compute_txid(), SignedAmount::from_sat(500)).await.unwrap();
    client.send(&parent).await.unwrap();
    keel.controls.mine(1).await.unwrap();
    assert_eq!(send(child(20)).await, Ok(()));
    keel.controls.mine(1).await.unwrap();
    assert_eq!(refusal(send(child(20)).await), Some(Refusal::AlreadyMined));
    assert_eq!(refusal(send(child(30)).await), Some(Refusal::MissingInputs));
}

#[tokio::test]
async fn a_batch_is_admitted_in_order_and_answered_call_by_call() {
    let keel = FundedNode::start(Config::for_tests());
    let coins = keel.coins(2).await;
    let parent = keel.payment(coins[0], 10);
    let change = (parent.output[0].value, OutPoint::new(parent.compute_txid(), 0));
    let child = keel.purse.pay(&[change], Vec::new(), 10).unwrap();
    let batch = [parent, keel.payment(coins[1], 0), child];
    let outcomes = keel.client.send_all(&batch).await.unwrap();
    assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), [true, false, true]);
}

#[tokio::test]
async fn the_faucet_pays_twenty_thousand_outputs_in_one_call_and_one_block() {
    let keel = FundedNode::start(Config::for_tests());
    let outputs =
        Vec::from_iter((1..=20_000).map(|n| keel.purse.output(Amount::from_sat(n * 999_999))));
    let paid = keel.controls.fund(&outputs).await.unwrap();
    assert_eq!(keel.client.tip().await.unwrap().height, 1);
    let coins = keel.client.coins(&paid, false).await.unwrap();
    assert!(coins.into_iter().map(|coin| coin.unwrap().output).eq(outputs));

    let too_much = [Amount::ONE_BTC, Amount::MAX_MONEY].map(|value| keel.purse.output(value));
    assert!(keel.controls.faucet(&too_much).await.is_err());
    assert_eq!(keel.client.mempool().await.unwrap(), []);
}

#[tokio::test]
async fn the_controls_change_fees_and_pace_and_record_each_blocks_tenure() {
    let keel = FundedNode::start(Config::for_tests());
    let (client, controls) = (&keel.client, &keel.controls);
    assert_eq!(client.fee_rate().await.unwrap(), FeeRate::from_sat_per_vb_u32(10));
    controls.set_strangers(1.2, 10.0).await.unwrap();
    assert!((100..=111).contains(&client.fee_rate().await.unwrap().to_sat_per_vb_ceil()));
    controls.set_strangers(0.0, 1.0).await.unwrap();

    for pace in [MiningPace::Fixed, MiningPace::Poisson] {
        let before = client.tip().await.unwrap();
        controls.set_pace(pace(Duration::from_millis(5))).await.unwrap();
        assert_ne!(
            client.wait_for_tip(before.hash, Duration::from_secs(60)).await.unwrap(),
            before
        );
    }
    controls.set_pace(MiningPace::OnDemand).await.unwrap();
    let reorged = controls.reorg(&Reorg { depth: 2, ..Reorg::default() }).await.unwrap();
    let history = controls.history().await.unwrap();
    let tenure = |hash| history.iter().find(|tenure| tenure.id.hash == hash).unwrap();
    let (lost, new) = (tenure(reorged.disconnected[0]), tenure(reorged.connected[0]));
    assert_eq!((lost.parent, lost.disconnected_ms), (new.parent, Some(new.connected_ms)));
    assert!(0 < lost.connected_ms && lost.connected_ms <= new.connected_ms);
    assert_eq!(history.iter().filter(|tenure| tenure.disconnected_ms.is_some()).count(), 2);
    assert_eq!(client.block(lost.id.hash).await.unwrap().block_hash(), lost.id.hash);
}

/// Core gives both as negative numbers, and one reply that can't be read would fail a whole glance.
#[tokio::test]
async fn an_orphan_has_no_depth_and_a_payment_that_is_bribed_against_counts_for_nothing() {
    let keel = FundedNode::start(Config::for_tests());
    let (client, coin) = (&keel.client, keel.coins(1).await[0]);
    let txid = client.send(&keel.payment(coin, 10)).await.unwrap();
    let orphan = keel.controls.mine(1).await.unwrap()[0];
    keel.controls.reorg(&Reorg { depth: 1, remine: false, ..Reorg::default() }).await.unwrap();
    let header = client.header_info(orphan).await.unwrap().unwrap();
    assert_eq!((header.confirmations, header.next), (None, None));

    client.prioritise(txid, -SignedAmount::ONE_BTC).await.unwrap();
    let glance = client.glance(&[coin], &[txid]).await.unwrap();
    assert_eq!(glance.spenders, [Some(Spender { txid, block: None })]);
    let entry = glance.entries[0].as_ref().unwrap();
    assert!(entry.fee > Amount::ZERO);
    assert_eq!([entry.ancestor_fee, entry.descendant_fee], [Amount::ZERO; 2]);
}

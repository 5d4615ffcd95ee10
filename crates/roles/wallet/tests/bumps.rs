//! A purse against a Keelchain node that mines only when asked.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, Transaction, TxOut, Witness};
use keel_client::{Client, Controls};
use quay_state::bridge::LotId;
use tx_graph::{Coin, Draft, output::anchor};

use wallet::{
    Error, Keys,
    bumps::{Added, Purse, cover},
};

const RATE: u64 = 1_000;
/// A parent and its child, rounded up.
const PACKAGE_VBYTES: u64 = 280;

struct Chain {
    _node: keelchain::Node,
    keelchain: Client,
    controls: Controls,
}

fn keys(seed: u8) -> Keys {
    Keys::from_mnemonic(&bip39::Mnemonic::from_entropy(&[seed; 16]).unwrap())
}

fn output(seed: u8, value: Amount) -> TxOut {
    TxOut { value, script_pubkey: keys(seed).script() }
}

/// Stands for a Void of `baton`, which is key 0's.
fn void(baton: Coin, fee_units: u64) -> Transaction {
    let left = baton.value - anchor::output().value - Amount::from_sat(fee_units);
    let draft =
        Draft::v3(vec![keys(0).output().spend(baton)], vec![output(0, left), anchor::output()]);
    draft.unwrap().sign(keys(0).keypair().unwrap()).unwrap().finish().unwrap()
}

fn with_witness(transaction: &Transaction, bytes: usize) -> Transaction {
    let mut copy = transaction.clone();
    copy.input[0].witness = Witness::from_slice(&[vec![0; bytes]]);
    copy
}

async fn raise(purse: &mut Purse, listed: &[&Transaction]) -> Vec<Result<Added, Error>> {
    purse.raise(listed.iter().map(|it| vec![(*it).clone()]).collect()).await.unwrap()
}

#[track_caller]
fn assert_paid(outcomes: &[Result<Added, Error>], units_max: u64) {
    assert!(matches!(outcomes, [Ok(it)] if it.fee.to_sat() <= units_max), "{outcomes:?}");
}

impl Chain {
    fn start() -> Self {
        let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
        let (keelchain, controls) =
            (Client::new(node.rpc_url()), Controls::new(node.control_url()));
        Self { _node: node, keelchain, controls }
    }

    async fn coin(&self, seed: u8) -> Coin {
        let value = Amount::ONE_BTC * 10;
        let outpoint = self.controls.fund(&[output(seed, value)]).await.unwrap()[0];
        self.controls.mine(1).await.unwrap();
        Coin { outpoint, value }
    }

    async fn purse(&self, seed: u8, rate: u64) -> Purse {
        self.coin(seed).await;
        Purse::new(self.keelchain.clone(), keys(seed), FeeRate::from_sat_per_vb(rate).unwrap(), 12)
    }

    /// Sends `parent` with a child of almost 1,000 vbytes that spends `coin`, which is key 0's.
    async fn pin(&self, parent: &Transaction, coin: Coin, fee_units: u64) {
        let inputs = vec![anchor::spend(parent).unwrap(), keys(0).output().spend(coin)];
        let mut outputs = vec![output(0, Amount::from_sat(1_000)); 19];
        outputs.push(output(0, coin.value - Amount::from_sat(19_000 + fee_units)));
        let child = Draft::v3(inputs, outputs).unwrap().sign(keys(0).keypair().unwrap()).unwrap();
        self.keelchain.send_package(&[parent.clone(), child.finish().unwrap()]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_witness_neither_raises_the_price_nor_stops_the_child() {
    let chain = Chain::start();
    let mut purse = chain.purse(1, RATE).await;
    for bytes in [1, 1_600, 40_000] {
        for is_waiting in [false, true] {
            let parent = void(chain.coin(0).await, 1_000);
            if is_waiting {
                chain.keelchain.send(&parent).await.unwrap();
            }
            let outcomes = raise(&mut purse, &[&with_witness(&parent, bytes), &parent]).await;
            assert_paid(&outcomes, RATE * PACKAGE_VBYTES);
        }
    }

    let parent = void(chain.coin(0).await, 1_000);
    chain.keelchain.send(&parent).await.unwrap();
    assert!(raise(&mut purse, &[&with_witness(&parent, 1_900_000)]).await.is_empty());
    assert_paid(&raise(&mut purse, &[&with_witness(&parent, 1_600)]).await, RATE * PACKAGE_VBYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_void_that_pays_enough_is_not_replaced_by_an_older_one() {
    let chain = Chain::start();
    let (mut purse, baton) = (chain.purse(1, RATE).await, chain.coin(0).await);
    let (older, newer) = (void(baton, 70 * RATE), void(baton, 140 * RATE));
    chain.keelchain.send(&newer).await.unwrap();
    assert!(raise(&mut purse, &[&older, &newer]).await.is_empty());
    assert!(raise(&mut purse, &[&older]).await.is_empty());
    assert_eq!(chain.keelchain.mempool().await.unwrap(), [newer.compute_txid()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_users_of_one_batch_do_not_outbid_each_other() {
    let chain = Chain::start();
    let (mut alice, mut bob) = (chain.purse(1, RATE).await, chain.purse(2, RATE).await);
    let baton = chain.coin(0).await;
    let (older, newer) = (void(baton, 10 * RATE), void(baton, 20 * RATE));
    assert_paid(&raise(&mut alice, &[&older]).await, RATE * PACKAGE_VBYTES);
    for purse in [&mut bob, &mut alice] {
        assert!(raise(purse, &[&older, &newer]).await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_cheap_child_or_rival_is_replaced_for_what_it_pays() {
    let chain = Chain::start();
    let mut purse = chain.purse(1, RATE).await;
    // The parent itself, a Void that is under the rate, and one that is above it.
    for fee_units in [1_000, 2_000, 200 * RATE] {
        let (baton, coin) = (chain.coin(0).await, chain.coin(0).await);
        chain.pin(&void(baton, 1_000), coin, 900 * RATE).await;
        let parent = void(baton, fee_units);
        assert_paid(&raise(&mut purse, &[&parent]).await, 902 * RATE);
        assert!(raise(&mut purse, &[&parent]).await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_is_reported() {
    let chain = Chain::start();
    let mut purse = chain.purse(1, RATE).await;
    let parent = with_witness(&void(chain.coin(0).await, 1_000), 64);
    assert!(matches!(raise(&mut purse, &[&parent]).await[..], [Err(Error::Keelchain(_))]));
}

#[tokio::test(flavor = "multi_thread")]
async fn all_children_together_cost_no_more_than_the_limit() {
    let chain = Chain::start();
    let (mut purse, mut spent) = (chain.purse(1, RATE).await, Amount::ZERO);
    for _ in 0..30 {
        let (baton, coin) = (chain.coin(0).await, chain.coin(0).await);
        let parent = void(baton, 1_000);
        chain.pin(&parent, coin, 900 * RATE).await;
        match &raise(&mut purse, &[&parent]).await[..] {
            [Ok(added)] => spent += added.fee,
            [Err(Error::OverLimit { .. })] => return assert!(spent <= purse.limit()),
            other => panic!("{other:?}"),
        }
    }
    panic!("it spent {spent}");
}

#[test]
fn a_lot_that_no_longer_escapes_gives_way_to_another() {
    let lots = |ids: &[_]| BTreeMap::from_iter(ids.iter().map(|id| (LotId(*id), Amount::ONE_BTC)));
    assert_eq!(cover(&[LotId(2)], lots(&[1, 2]), Amount::ONE_BTC), [LotId(2)]);
    assert_eq!(cover(&[LotId(2)], lots(&[1, 3]), Amount::ONE_BTC), [LotId(1)]);
}

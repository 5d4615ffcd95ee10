//! Nodes that follow each other, and a client of several.

use crate::funded::FundedNode;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, Transaction};
use keel_client::{Client, Error, Event, Follower, Link, Mode, Refusal, Reorg};
use keelchain::Config;
use std::time::Duration;

async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect(what);
}

/// On a loopback address of this process's own, so that no other test's node takes a dead one's port.
fn mining() -> Config {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let free = ([127, high + 128, middle, low], 0).into();
    Config { rpc: free, control: free, ..Config::for_tests() }
}

fn following(peer: &FundedNode) -> Config {
    Config { follow: vec![peer.node.rpc_url()], ..mining() }
}

impl FundedNode {
    async fn follower(&self) -> Self {
        let follower = Self::start(following(self));
        follower.reaches(self).await;
        follower
    }

    async fn reaches(&self, other: &Self) {
        let tip = other.client.tip().await.unwrap();
        until("it reaches the other's tip", async || self.client.tip().await == Ok(tip)).await;
    }

    async fn has(&self, transaction: &Transaction) -> bool {
        self.client.transaction(transaction.compute_txid()).await.unwrap().is_some()
    }

    async fn gets(&self, transaction: &Transaction) {
        until("it gets the transaction", async || self.has(transaction).await).await;
    }

    /// A version 3 spend of one coin's worth that leaves `fee_units` to the miner.
    fn v3_spend(&self, coin: OutPoint, fee_units: u64) -> Transaction {
        let mut body = Transaction { version: Version(3), ..self.payment(coin, 0) };
        body.output[0].value -= Amount::from_sat(fee_units);
        self.purse.sign(&mut body, &[self.purse.output(Amount::ONE_BTC)]);
        body
    }
}

#[tokio::test]
async fn transactions_packages_and_replacements_reach_every_node() {
    let miner = FundedNode::start(mining());
    let coins = miner.coins(2).await;
    let (middle, far) = (miner.follower().await, miner.follower().await);
    let sender = middle.follower().await;

    let [first, second] = [10, 30].map(|rate| miner.payment(coins[0], rate));
    let parent = miner.v3_spend(coins[1], 0);
    let paid = OutPoint::new(parent.compute_txid(), 0);
    let [child, bump] = [3_000, 9_000].map(|fee_units| miner.v3_spend(paid, fee_units));
    for (alone, payer) in [(&first, &child), (&second, &bump)] {
        sender.client.send(alone).await.unwrap();
        sender.client.send_package(&[parent.clone(), payer.clone()]).await.unwrap();
        far.gets(alone).await;
        far.gets(payer).await;
    }
    assert!(!far.has(&first).await && !far.has(&child).await);

    let hash = miner.controls.mine(1).await.unwrap()[0];
    sender.reaches(&miner).await;
    let mut mined = sender.client.block(hash).await.unwrap().txdata.split_off(1);
    let mut sent = [second, parent, bump];
    mined.sort();
    sent.sort();
    assert_eq!(mined, sent);
}

#[tokio::test]
async fn a_node_follows_a_reorg_and_a_jump_in_fees() {
    let miner = FundedNode::start(mining());
    let (coins, node) = (miner.coins(3).await, miner.follower().await);
    let [returned, beaten, dropped] = [0, 1, 2].map(|nth| miner.payment(coins[nth], 10));
    miner.client.send_all(&[returned.clone(), beaten.clone(), dropped.clone()]).await.unwrap();
    miner.controls.mine(5).await.unwrap();
    node.reaches(&miner).await;

    let (conflicts, drop) = (vec![miner.payment(coins[1], 0)], vec![dropped.compute_txid()]);
    miner.controls.reorg(&Reorg { depth: 5, conflicts, drop, remine: false }).await.unwrap();
    node.reaches(&miner).await;
    assert!(node.has(&returned).await && !node.has(&beaten).await);
    assert_eq!(node.client.send(&dropped).await.unwrap_err().refusal(), Some(Refusal::Invalid));
    assert_eq!(node.client.lost_branches().await.unwrap(), [2..=6]);

    miner.controls.set_strangers(1.2, 10.0).await.unwrap();
    let rate = miner.client.fee_rate().await.unwrap();
    assert!(rate.to_sat_per_vb_floor() > 90);
    until("it has the new rate", async || node.client.fee_rate().await == Ok(rate)).await;
}

#[tokio::test]
async fn a_node_lags_or_splits_off_and_comes_back() {
    let miner = FundedNode::start(mining());
    let (coins, node) = (miner.coins(2).await, miner.follower().await);
    let [marker, own] = [0, 1].map(|nth| miner.payment(coins[nth], 10));
    node.controls.set_link(Link::lagging(2)).await.unwrap();
    let blocks = miner.controls.mine(3).await.unwrap();
    // No transaction overtakes a block.
    miner.client.send(&marker).await.unwrap();
    node.gets(&marker).await;
    assert_eq!(node.client.tip().await.unwrap().hash, blocks[0]);
    node.controls.clear_mempool().await.unwrap();
    assert!(!node.has(&marker).await);

    node.controls.set_link(Link::CUT).await.unwrap();
    node.client.send(&own).await.unwrap();
    assert_ne!(node.controls.mine(1).await.unwrap()[0], blocks[1]);
    assert!(!miner.has(&own).await);
    node.controls.set_link(Link::default()).await.unwrap();
    node.reaches(&miner).await;
    miner.gets(&own).await;
}

#[tokio::test]
async fn after_restarts_a_node_answers_only_once_level_and_the_miner_gets_its_mempool() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let on_disk = |nth: usize, config| Config { data: Some(folders[nth].path().into()), ..config };
    let miner = FundedNode::start(on_disk(0, mining()));
    let miners = miner.node.pin_ports(on_disk(0, mining()));
    let (coins, steady) = (miner.coins(1).await, miner.follower().await);
    let (olds, payment) = (on_disk(1, following(&miner)), miner.payment(coins[0], 10));
    FundedNode::start(olds.clone()).reaches(&miner).await;
    miner.controls.mine(3).await.unwrap();
    miner.client.send(&payment).await.unwrap();
    steady.gets(&payment).await;

    drop(miner);
    let old = FundedNode::start(olds);
    assert!(matches!(old.client.tip().await, Err(Error::Unreachable(_))));
    let miner = FundedNode::start(miners);
    old.reaches(&miner).await;
    miner.gets(&payment).await;
}

#[tokio::test]
async fn a_client_leaves_a_node_that_splits_off_and_one_that_dies() {
    let miner = FundedNode::start(mining());
    let (own, spare) = (miner.follower().await, miner.follower().await);
    let urls = [&own, &spare, &miner].map(|it| it.node.rpc_url()).join(", ");
    let client = Client::new(&urls);
    let genesis = client.genesis().await.unwrap();
    let mut follower = Follower::new(client.clone(), genesis, Mode::Headers).pipelined();

    own.controls.set_link(Link::CUT).await.unwrap();
    let lost = own.controls.mine(1).await.unwrap()[0];
    let block = follower.next().await.unwrap().cursor();
    assert_eq!(block.hash, lost);
    // No other node has heard of that block.
    let best = miner.controls.mine(2).await.unwrap();
    assert_eq!(follower.next().await, Ok(Event::Disconnected { block, parent: genesis }));
    for hash in best {
        assert_eq!(follower.next().await.unwrap().cursor().hash, hash);
    }

    drop((own, spare));
    let last = miner.controls.mine(1).await.unwrap()[0];
    assert_eq!(follower.next().await.unwrap().cursor().hash, last);
    assert_eq!(Client::new(&urls).tip().await.unwrap().hash, last);
}

#[tokio::test]
async fn a_client_whose_node_dies_takes_no_answer_from_a_spare_until_that_has_caught_up() {
    let miner = FundedNode::start(mining());
    let (spare, own) = (miner.follower().await, miner.follower().await);
    spare.controls.set_link(Link::CUT).await.unwrap();
    miner.controls.mine(10).await.unwrap();
    own.reaches(&miner).await;
    let tip = miner.client.tip().await;
    // It leaves the spare only once it has compared their heights.
    let client = Client::new([&spare, &own].map(|it| it.node.rpc_url()).join(","));
    until("it uses the better node", async || client.tip().await == tip).await;

    drop(own);
    until("that node is dead", async || client.tip().await != tip).await;
    assert!(matches!(client.tip().await, Err(Error::Unreachable(_))));
    spare.controls.set_link(Link::default()).await.unwrap();
    until("it uses the spare", async || client.tip().await == tip).await;
}

#[tokio::test]
async fn a_node_that_is_behind_or_split_off_gives_no_answer_about_a_branch() {
    let miner = FundedNode::start(mining());
    let (coins, node) = (miner.coins(1).await, miner.follower().await);
    node.controls.set_link(Link::CUT).await.unwrap();
    let payment = miner.payment(coins[0], 10);
    miner.client.send(&payment).await.unwrap();
    let mined = miner.controls.mine(1).await.unwrap()[0];
    let (txid, tip) = (payment.compute_txid(), miner.client.tip().await.unwrap());
    let (branch, off) = (node.client.branch_of(tip), Some(Error::OffBranch(tip)));
    for _ in 0..2 {
        assert_eq!(node.client.spenders(&coins).await, Ok(vec![None]));
        assert_eq!(branch.spenders(&coins).await.err(), off);
        assert_eq!(branch.transaction(txid).await.err(), off);
        assert_eq!(branch.coins(&coins).await.err(), off);
        assert_eq!(branch.height_of(mined).await.err(), off);
        node.controls.mine(1).await.unwrap();
    }

    let lost = node.client.tip().await.unwrap().hash;
    miner.controls.mine(3).await.unwrap();
    node.controls.set_link(Link::default()).await.unwrap();
    node.reaches(&miner).await;
    assert_eq!(branch.spenders(&coins).await.unwrap()[0].unwrap().txid, txid);
    assert_eq!(branch.transaction(txid).await.unwrap().unwrap().block, Some(mined));
    assert!(branch.coins(&coins).await.unwrap()[0].is_none());
    assert_eq!(branch.height_of(mined).await, Ok(Some(tip.height)));
    assert_eq!(branch.height_of(lost).await, Ok(None));
}

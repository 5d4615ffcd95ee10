use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, Txid};
use keel_client::{Controls, Reorg};
use keelchain::{Config, Node, Purse};

use super::*;

/// A coin's outpoint, its height and what spends it.
type Seen = (OutPoint, Option<u32>, Option<Txid>);

struct Rig {
    _node: Node,
    folder: tempfile::TempDir,
    client: Client,
    controls: Controls,
    purse: Purse,
    index: CoinIndex,
    changes: Subscription<WScriptHash>,
}

impl Rig {
    fn new() -> Self {
        let (node, purse) = (Node::start(Config::for_tests()).unwrap(), Purse::new("test"));
        let (client, controls) = (Client::new(node.rpc_url()), Controls::new(node.control_url()));
        let index = CoinIndex::new(client.clone());
        let changes = index.subscribe(&[purse.script().into()]);
        Self {
            _node: node,
            folder: tempfile::tempdir().unwrap(),
            client,
            controls,
            purse,
            index,
            changes,
        }
    }

    fn file(&self) -> PathBuf {
        self.folder.path().join("coins")
    }

    async fn fund(&self) -> (OutPoint, u32) {
        let coin = self.controls.fund(&[self.purse.output(Amount::ONE_BTC)]).await.unwrap()[0];
        (coin, self.client.tip().await.unwrap().height)
    }

    async fn spend(&self, coin: OutPoint, units_per_vbyte: u64) -> OutPoint {
        let payment = self.purse.pay(&[(Amount::ONE_BTC, coin)], Vec::new(), units_per_vbyte);
        OutPoint::new(self.client.send(&payment.unwrap()).await.unwrap(), 0)
    }

    /// It looks only when it is woken, so a change that wakes nobody fails too.
    async fn is_told(&self, wanted: &[Seen]) {
        let seen = |it: Coin| (it.outpoint, it.block.map(|it| it.height), it.spender);
        let now = || BTreeSet::from_iter(self.index.coins.read().of(self.purse.script()).map(seen));
        while now() != wanted.iter().copied().collect() {
            let woken = timeout(Duration::from_secs(60), self.changes.changed()).await;
            assert!(woken.is_ok(), "it has {:?}, and not {wanted:?}", now());
        }
    }
}

#[tokio::test]
async fn a_subscriber_follows_a_coin_through_a_replacement_a_block_and_a_reorg() {
    let rig = Rig::new();
    tokio::spawn(rig.index.clone().follow(rig.file(), usize::MAX));
    let (coin, height) = rig.fund().await;
    rig.is_told(&[(coin, Some(height), None)]).await;
    let mut change = coin;
    for rate in [10, 50] {
        change = rig.spend(coin, rate).await;
        rig.is_told(&[(coin, Some(height), Some(change.txid)), (change, None, None)]).await;
    }
    rig.controls.mine(1).await.unwrap();
    rig.is_told(&[(change, Some(height + 1), None)]).await;
    let reorg = Reorg { depth: 1, drop: vec![change.txid], ..Reorg::default() };
    rig.controls.reorg(&reorg).await.unwrap();
    let scan = rig.client.scan(&[rig.purse.script().into()]).await.unwrap();
    let left = Vec::from_iter(scan.unspents.iter().map(|it| (it.outpoint, Some(it.height), None)));
    assert!(left.iter().all(|it| it.0 != change));
    rig.is_told(&left).await;
}

#[tokio::test]
async fn a_reorg_deeper_than_it_can_undo_has_it_built_again() {
    let (rig, depth) = (Rig::new(), coins::UNDONE_BLOCKS_MAX as u32);
    tokio::spawn(rig.index.clone().follow(rig.file(), usize::MAX));
    let ((kept, first), (lost, second)) = (rig.fund().await, rig.fund().await);
    rig.controls.mine(depth).await.unwrap();
    let (newest, tip) = rig.fund().await;
    let kept = (kept, Some(first), None);
    rig.is_told(&[kept, (lost, Some(second), None), (newest, Some(tip), None)]).await;
    let drop = vec![lost.txid, newest.txid];
    rig.controls.reorg(&Reorg { depth: tip - first, drop, ..Reorg::default() }).await.unwrap();
    rig.is_told(&[kept]).await;
}

#[tokio::test]
async fn past_its_limit_it_stops_and_shows_nothing() {
    let rig = Rig::new();
    rig.controls.fund(&vec![rig.purse.output(Amount::ONE_BTC); 11]).await.unwrap();
    rig.index.clone().follow(rig.file(), 10).await;
    assert_eq!(rig.index.read(Coins::count), None);
    assert_eq!(rig.index.coins.read().count(), 0);
}

#[tokio::test]
async fn a_restart_goes_on_from_the_checkpoint_through_a_reorg_and_takes_no_damaged_one() {
    let rig = Rig::new();
    let (kept, height) = rig.fund().await;
    rig.controls.mine(CHECKPOINT_BLOCKS).await.unwrap();
    let (lost, saved_height) = rig.fund().await;
    let first = tokio::spawn(CoinIndex::new(rig.client.clone()).follow(rig.file(), usize::MAX));
    while !rig.file().exists() {
        sleep(Duration::from_millis(10)).await;
    }
    first.abort();
    let saved = checkpoint::load(&rig.file()).unwrap();
    assert_eq!(
        (saved.tip().unwrap().height, saved.of(rig.purse.script()).count()),
        (saved_height, 2)
    );

    rig.controls
        .reorg(&Reorg { depth: 1, drop: vec![lost.txid], ..Reorg::default() })
        .await
        .unwrap();
    tokio::spawn(rig.index.clone().follow(rig.file(), usize::MAX));
    rig.is_told(&[(kept, Some(height), None)]).await;

    let mut bytes = std::fs::read(rig.file()).unwrap();
    bytes[10] ^= 1;
    std::fs::write(rig.file(), bytes).unwrap();
    assert!(checkpoint::load(&rig.file()).is_none());
}

#[test]
fn a_lagging_nodes_mempool_neither_unmines_a_coin_nor_takes_it_away() {
    let (purse, mut coins) = (Purse::new("test"), Coins::default());
    let spent = OutPoint::new("11".repeat(32).parse().unwrap(), 0);
    let payment = purse.pay(&[(Amount::ONE_BTC, spent)], Vec::new(), 1).unwrap();
    coins.connect("22".repeat(32).parse().unwrap(), std::slice::from_ref(&payment));
    let mined = Vec::from_iter(coins.of(purse.script()));
    assert_eq!(mined.len(), 1);
    coins.add_waiting(&payment);
    assert_eq!(Vec::from_iter(coins.of(purse.script())), mined);
    coins.compare_mempool(Vec::new());
    assert_eq!(Vec::from_iter(coins.of(purse.script())), mined);
}

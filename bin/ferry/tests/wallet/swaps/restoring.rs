//! Wallets that come back with an empty disk, or an old one, among cheats.

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use bitcoin::{Amount, OutPoint, XOnlyPublicKey};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::Disk,
};
use quay_state::{LockTerms, codec};
use wallet::swaps::{Direction, FUNDING_BLOCKS, Maker, MakerClient, Prices, SWAP_MIN, Stage};

use super::pair::{CLAIMER, COIN, FUNDER, Market, REFUND_BLOCKS};

/// The five hours that the guide gives a side to come back.
const AWAY_BLOCKS: u32 = 30;

#[tokio::test(flavor = "multi_thread")]
async fn a_claimer_whose_claim_is_dropped_needs_no_disk_and_no_quay_to_send_it_again() {
    let mut market = Market::open(4).await;
    let [wiped, rolled_back, halted, late] = [0, 1, 2, 3];
    let (controls, keelchain) =
        (market.town.bridge.controls.clone(), market.town.bridge.keelchain.clone());
    market.accept().await;
    market.round().await;
    let backup = market.pairs[rolled_back].sides[CLAIMER].back_up();
    let mut fundings = Vec::new();
    for pair in &mut market.pairs {
        fundings.push(pair.funding().await.unwrap().transaction);
        pair.sides[FUNDER].kill(true);
    }
    // Three funders pay in the last block that is in time, and one in the next.
    controls.clear_mempool().await.unwrap();
    market.mine(FUNDING_BLOCKS).await;
    for fundings in fundings.chunks(late) {
        for funding in fundings {
            keelchain.send(funding).await.unwrap();
        }
        market.mine(1).await;
    }
    market.mine_slowly(2).await;
    let mut claims = Vec::new();
    for pair in &market.pairs[..late] {
        claims.push(pair.claim().await.unwrap().transaction);
    }
    controls.clear_mempool().await.unwrap();
    market.pairs[rolled_back].sides[CLAIMER].kill_and_restore(backup);
    for nth in [wiped, halted, late] {
        market.pairs[nth].sides[CLAIMER].kill(false);
    }
    market.mine(AWAY_BLOCKS).await;
    for nth in [wiped, rolled_back, late] {
        market.pairs[nth].sides[CLAIMER].revive().await;
    }
    market.round().await;
    assert_eq!(market.pairs[late].stages()[CLAIMER], Some(Stage::Unwinding));
    assert!(market.pairs[late].claim().await.is_none(), "its secret was never out");

    let cluster = &market.town.bridge.cluster;
    let servers = [cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat();
    market.town.bridge.cluster.kill(&servers);
    market.pairs[halted].sides[CLAIMER].revive_in_a_halt().await;
    market.round().await;
    market.town.bridge.cluster.start(&servers, Disk::Kept).unwrap();

    // Each funder takes its refund if it can, and then unlocks with the secret that it saw.
    market.mine_to(REFUND_BLOCKS).await;
    market.revive().await;
    market.round().await;
    market.mine(6).await;
    for (pair, claim) in market.pairs.iter().zip(&claims) {
        pair.unlock_by(claim).await;
    }
    market.settle().await;
    for (nth, pair) in market.pairs.iter().enumerate() {
        assert_eq!(pair.check_whole().await, nth != late, "{nth}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_locks_stall_no_restored_wallet_and_fill_no_maker() {
    let mut market = Market::open(1).await;
    let (town, pair) = (&market.town, &market.pairs[0]);
    let keys = pair.sides[FUNDER].keys.clone();
    let gifts = [COIN, Amount::from_sat(330)].map(|value| keys.output().holding(value));
    let [other_coin, dust] = town.bridge.controls.fund(&gifts).await.unwrap()[..] else { panic!() };
    // The memo is the real lock's, but for its amount, its confirmations and its coin.
    let real = pair.row().await.terms;
    let lock_of = |amount, (funding, confirmations): (Amount, u32), coin: OutPoint| {
        type Terms = (Amount, u32, u32, XOnlyPublicKey, XOnlyPublicKey, OutPoint, u64);
        let bytes = BASE64.decode(real.memo.strip_prefix("swap1:").unwrap()).unwrap();
        let mut terms: Terms = codec::decode(&bytes).unwrap();
        (terms.0, terms.2, terms.5) = (funding, confirmations, coin);
        let memo = format!("swap1:{}", BASE64.encode(codec::encode(&terms)));
        LockTerms { amount, memo, ..real.clone() }
    };
    let mut locks = vec![lock_of(SWAP_MIN, (SWAP_MIN, 4), other_coin); 256];
    locks.push(lock_of(SWAP_MIN, (SWAP_MIN, 5_000_000), other_coin));
    locks.push(lock_of(SWAP_MIN, (Amount::ONE_BTC, 4), dust));
    // These are newer than the real lock, whose funding was dropped and must be cancelled.
    locks.extend(vec![lock_of(Amount::ONE_SAT, (SWAP_MIN, 4), other_coin); 2_000]);
    market.lock_as_a_stranger(locks).await;

    market.pairs[0].sides[FUNDER].kill(false);
    market.revive().await;
    let prices = Prices {
        fee_millionths: 0,
        amount_max: Amount::ONE_BTC,
        confirmations: 4,
        unfunded_max: 1,
    };
    let maker = Maker::new(market.pairs[0].sides[FUNDER].take_swapper(), prices);
    assert_eq!(maker.round().await.len(), 1 + 256);
    assert_eq!(market.pairs[0].funding().await.unwrap().transaction.output.len(), 1);
    market.mine(1).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = MakerClient::new(&format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, maker.routes()).into_future());
    market.mine(5).await;
    client.quote(Direction::Out, COIN).await.unwrap();
    assert!(maker.round().await.iter().all(|swap| swap.state == Some(Stage::Cancelled)));
    assert_eq!(maker.round().await, []);
}

//! Swaps at four confirmations. Each ends with both sides whole, whatever one side or a ledger does.

mod cheating;
pub mod commands;
pub mod pair;
mod restoring;

use bitcoin::{Amount, TxOut};
use harness::{bridge::SEQUENCER, cluster::Disk};
use keel_client::Reorg;
use pair::{CLAIMER, FUNDER, Market, REFUND_BLOCKS};
use wallet::swaps::{CLAIM_BLOCKS, Stage, UNLOCK_BLOCKS};

use super::user::Town;

#[tokio::test(flavor = "multi_thread")]
async fn either_side_may_be_killed_after_any_step_and_come_back_with_its_disk_or_only_its_words() {
    let cases = (0..6).flat_map(|step| [CLAIMER, FUNDER].map(|side| (step, side)));
    let cases = Vec::from_iter(
        cases.flat_map(|(step, side)| [true, false].map(|has_disk| (step, side, has_disk))),
    );
    let mut market = Market::open(cases.len()).await;
    for step in 0..6 {
        match step {
            0 => {}
            1 => market.accept().await,
            2 => market.round().await,
            3 => market.mine_slowly(1).await,
            4 => market.mine_slowly(3).await,
            _ => market.mine_slowly(1).await,
        }
        for (pair, (at, side, has_disk)) in market.pairs.iter_mut().zip(&cases) {
            if *at == step {
                pair.sides[*side].kill(*has_disk);
            }
        }
    }
    market.mine_slowly(4).await;
    market.revive().await;
    market.mine_slowly(10).await;
    market.settle().await;
    for (pair, case @ (step, side, has_disk)) in market.pairs.iter().zip(cases) {
        // A funder that has no record of agreeing pays nothing.
        let is_off = side == FUNDER && (step == 0 || step == 1 && !has_disk);
        assert_eq!(pair.check_whole().await, !is_off, "{case:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_refuses_to_go_on_the_other_gets_its_coins_back_or_is_paid() {
    let mut market = Market::open(5).await;
    let [unfunded, unclaimed, late, dropped, racing] = [0, 1, 2, 3, 4];
    market.pairs[unfunded].sides[FUNDER].kill(true);
    market.accept().await;
    market.round().await;
    for nth in [unclaimed, late, dropped, racing] {
        market.pairs[nth].sides[CLAIMER].kill(true);
    }
    // The funder loses its disk while no node has its funding, of which the claimer keeps a copy.
    let kept = market.pairs[dropped].funding().await.unwrap().transaction;
    market.pairs[dropped].sides[FUNDER].kill(false);
    market.town.bridge.controls.clear_mempool().await.unwrap();
    market.round().await;
    market.pairs[dropped].sides[FUNDER].revive().await;
    market.mine_slowly(2).await;
    market.mine(REFUND_BLOCKS - CLAIM_BLOCKS).await;
    market.pairs[late].sides[CLAIMER].revive().await;
    market.mine_slowly(1).await;
    assert_eq!(
        market.pairs[late].stages(),
        [Some(Stage::Unwinding); 2],
        "it is too late to show the secret"
    );

    market.pairs[unclaimed].sides[FUNDER].kill(false);
    market.mine(CLAIM_BLOCKS - 3).await;
    market.pairs[unclaimed].sides[FUNDER].revive().await;
    market.round().await;
    // This claimer outbids the refund, and doesn't unlock for the funder.
    market.pairs[racing].sides[CLAIMER].claim_however_late().await;
    market.mine_slowly(8).await;
    market.settle().await;
    assert!(market.town.bridge.keelchain.send(&kept).await.is_err(), "it was cancelled");
    for (nth, pair) in market.pairs.iter().enumerate() {
        assert_eq!(pair.check_whole().await, nth == racing, "{nth}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reorgs_of_three_and_tenfold_fees_cost_neither_side_its_coins() {
    let mut market = Market::open(2).await;
    let (controls, [honest, cheated]) = (market.town.bridge.controls.clone(), [0, 1]);
    market.accept().await;
    market.round().await;
    let first = market.pairs[honest].funding().await.unwrap().transaction.compute_txid();
    controls.set_strangers(1.2, 10.0).await.unwrap();
    market.round().await;
    market.mine_slowly(3).await;
    let funding = market.pairs[honest].funding().await.unwrap();
    assert!(funding.transaction.compute_txid() != first && funding.confirmations == 3);

    // One funding is dropped, and the other's funder spends its coin again.
    let funder = &mut market.pairs[cheated].sides[FUNDER];
    funder.kill(true);
    let rest = TxOut {
        value: pair::COIN - Amount::from_sat(100_000),
        script_pubkey: funder.keys.script(),
    };
    let conflicts = vec![market.pairs[cheated].spend_coin(vec![rest])];
    let drop = vec![funding.transaction.compute_txid()];
    controls.reorg(&Reorg { depth: 3, conflicts, drop, remine: true }).await.unwrap();
    market.round().await;
    controls.set_strangers(0.0, 1.0).await.unwrap();
    market.until(|market| market.pairs[honest].stages()[CLAIMER] == Some(Stage::Claiming)).await;

    controls.set_strangers(1.2, 100.0).await.unwrap();
    market.round().await;
    market.mine_slowly(3).await;
    let claim = market.pairs[honest].claim().await.unwrap();
    assert_eq!(claim.confirmations, 3, "it has raised its fee");
    let drop = vec![claim.transaction.compute_txid()];
    controls.reorg(&Reorg { depth: 3, conflicts: Vec::new(), drop, remine: true }).await.unwrap();
    market.mine_slowly(7).await;
    controls.set_strangers(0.0, 1.0).await.unwrap();
    market.settle().await;
    assert!(market.pairs[honest].check_whole().await);
    assert!(!market.pairs[cheated].check_whole().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halt_of_quay_that_outlasts_both_timeouts_costs_neither_side_its_coins() {
    let mut market = Market::open_in(Town::with_long_grace().await, 3).await;
    let [claimed, wiped, abandoned] = [0, 1, 2];
    market.accept().await;
    market.round().await;
    let sequencers = market.town.bridge.cluster.nodes_of(SEQUENCER);
    market.town.bridge.cluster.kill(&sequencers);
    market.pairs[abandoned].sides[CLAIMER].kill(true);
    for blocks in [4, 6] {
        market.mine(blocks).await;
        market.round().await;
    }
    // No claimer is there to unlock for its funder.
    for nth in [claimed, wiped] {
        assert_eq!(market.pairs[nth].stages(), [Some(Stage::Swapped), Some(Stage::Claiming)]);
        market.pairs[nth].sides[CLAIMER].kill(true);
    }
    for nth in [wiped, abandoned] {
        market.pairs[nth].sides[FUNDER].kill(false);
    }
    market.mine(REFUND_BLOCKS).await;
    let [_, one, other] = &mut market.pairs[..] else { unreachable!() };
    tokio::join!(one.sides[FUNDER].revive(), other.sides[FUNDER].revive());
    market.round().await;
    market.mine(UNLOCK_BLOCKS).await;
    market.round().await;
    assert_eq!(
        market.pairs[abandoned].stages()[FUNDER],
        Some(Stage::Refunded),
        "that needs no Quay"
    );

    market.town.bridge.cluster.start(&sequencers, Disk::Kept).unwrap();
    market.settle().await;
    for (nth, pair) in market.pairs.iter().enumerate() {
        assert_eq!(pair.check_whole().await, nth != abandoned, "{nth}");
    }
}

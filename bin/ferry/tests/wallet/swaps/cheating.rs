//! A side that cheats with transactions of its own making.

use bitcoin::{Amount, ScriptBuf, Transaction, TxOut, script::PushBytesBuf};
use keel_client::Reorg;
use wallet::swaps::{FUNDING_BLOCKS, Stage, UNLOCK_BLOCKS};

use super::pair::{CLAIMER, COIN, FUNDER, Market, REFUND_BLOCKS};
use crate::wallet::user::{PATIENCE, Town};

/// The claimer's claim is its only way to spend a funding that waits.
#[tokio::test(flavor = "multi_thread")]
async fn a_claimer_that_pins_a_waiting_funding_pays_for_it() {
    let mut market = Market::open(1).await;
    let (controls, keelchain) =
        (market.town.bridge.controls.clone(), market.town.bridge.keelchain.clone());
    market.accept().await;
    market.round().await;
    let funding = market.pairs[0].funding().await.unwrap().transaction;
    market.pairs[0].sides[FUNDER].kill(true);
    let claimer = &mut market.pairs[0].sides[CLAIMER];
    claimer.kill(true);
    claimer.claim_however_late().await;
    let claim = market.pairs[0].claim().await.unwrap().transaction;

    // No block takes either until the funder is due to cancel, and the claimer then keeps both there.
    controls.clear_mempool().await.unwrap();
    market.mine(FUNDING_BLOCKS + 1).await;
    for transaction in [&funding, &claim] {
        keelchain.send(transaction).await.unwrap();
    }
    market.pairs[0].sides[FUNDER].revive().await;
    assert!(market.until_ended(0).await, "the funder has used the secret");
}

/// With the swap's coin gone, nothing could cancel a funding that also spent the funder's other coins.
#[tokio::test(flavor = "multi_thread")]
async fn a_claimer_gains_nothing_by_naming_a_coin_that_a_reorg_can_undo() {
    let mut market =
        Market::open_on(Town::with_no_blocks().await, 1, Some(Amount::from_sat(10_000))).await;
    let (controls, keelchain) =
        (market.town.bridge.controls.clone(), market.town.bridge.keelchain.clone());
    let Err(refusal) = market.pairs[0].accept().await else {
        market.round().await;
        let funding = market.pairs[0].funding().await.unwrap().transaction;
        let parent = keelchain.transaction(funding.input[0].previous_output.txid).await.unwrap();
        market.pairs[0].sides[CLAIMER].claim_however_late().await;
        let claim = market.pairs[0].claim().await.unwrap().transaction;
        controls.reorg(&Reorg { depth: 1, ..<_>::default() }).await.unwrap();
        controls.clear_mempool().await.unwrap();
        market.mine_slowly(FUNDING_BLOCKS + 8).await;
        market.mine_to(REFUND_BLOCKS + UNLOCK_BLOCKS).await;
        market.until_ended(0).await;
        market.mine(1).await;
        let conflicts = vec![parent.unwrap().transaction, funding, claim];
        controls.reorg(&Reorg { depth: 1, conflicts, ..<_>::default() }).await.unwrap();
        market.pairs[0].check_whole().await;
        return;
    };
    assert!(format!("{refusal:#}").contains("6 blocks deep"), "{refusal:#}");
    market.mine(5).await;
    market.accept().await;
    market.round().await;
    assert_eq!(market.pairs[0].funding().await.unwrap().transaction.input.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_funding_that_names_another_lock_is_no_second_swap() {
    let mut market = Market::open(1).await;
    let keelchain = market.town.bridge.keelchain.clone();
    market.accept().await;
    market.round().await;
    let pair = &mut market.pairs[0];
    let Transaction { mut output, .. } = pair.funding().await.unwrap().transaction;
    pair.sides[FUNDER].kill(true);
    pair.sides[CLAIMER].kill(false);
    let mut record = output[3].script_pubkey.as_bytes()[3..].to_vec();
    record[0] ^= 1;
    output[3].script_pubkey = ScriptBuf::new_op_return(PushBytesBuf::try_from(record).unwrap());
    let spent: Amount = output[..4].iter().map(|it| it.value).sum();
    output[4] = TxOut { value: COIN - spent - Amount::from_sat(50_000), ..output[4].clone() };
    let false_funding = pair.spend_coin(output);

    // It comes too late to be claimed, so the swap lasts until its lock returns.
    market.town.bridge.controls.clear_mempool().await.unwrap();
    market.mine(REFUND_BLOCKS).await;
    keelchain.send(&false_funding).await.unwrap();
    market.mine(1).await;
    market.pairs[0].sides[CLAIMER].revive().await;
    let mut swapper = market.pairs[0].sides[CLAIMER].take_swapper();
    let states = Vec::from_iter(swapper.round().await.iter().map(|swap| swap.state));
    assert_eq!(states, [Some(Stage::Unwinding)]);
    market.mine_to(REFUND_BLOCKS + UNLOCK_BLOCKS).await;
    market.until_ended(0).await;
    // A maker searches again whenever a search has failed.
    swapper.recover().await;
    let forgets = async { while !swapper.round().await.is_empty() {} };
    tokio::time::timeout(PATIENCE, forgets).await.unwrap();
}

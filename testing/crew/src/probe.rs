//! An operator's and a watcher's questions, answered by a Keelchain in memory as its node would answer them.

use bitcoin::{Amount, FeeRate, OutPoint, TxOut};
use keel_client::Spender;
use keelchain::{Ledger, mempool::Bid};
use operator::{Mempool, Rival, Spending, Wallet};
use params::KeelHeight;
use quay_state::bridge::{KeelBlockId, Mined};

/// The answer to [`operator::Operator::questions`].
pub fn mempool(keelchain: &Ledger, questions: &[OutPoint]) -> Mempool {
    let rate = |units| FeeRate::from_sat_per_vb(units).expect("no block is bid up that far");
    Mempool {
        fee_rate: rate(keelchain.estimate_units_per_vbyte()),
        floor: rate(keelchain.mempool().floor_units_per_vbyte()),
        spendings: questions.iter().map(|it| (*it, spending(keelchain, it))).collect(),
    }
}

/// What spends one output.
pub fn spending(keelchain: &Ledger, outpoint: &OutPoint) -> Spending {
    let mempool = keelchain.mempool();
    let Some(txid) = mempool.spender(outpoint) else {
        return keelchain.chain().spender(outpoint).map_or(Spending::Unspent, |_| Spending::Mined);
    };
    let [own, family] = [mempool.with_ancestors([txid]), mempool.with_descendants([txid])]
        .map(|txids| mempool.bid_of(&txids));
    let fee = |bid: Bid| Amount::from_sat(bid.fee_units.try_into().unwrap_or(0));
    let (vbytes, family_vbytes) = (own.vbytes, family.vbytes);
    Spending::Waiting(Rival { txid, vbytes, fee: fee(own), family_vbytes, family_fee: fee(family) })
}

/// The transaction that spends one output, mined or waiting.
pub fn spender(keelchain: &Ledger, outpoint: &OutPoint) -> Option<Spender> {
    let chain = keelchain.chain();
    let mined = chain.spender(outpoint).map(|by| Spender {
        txid: by.transaction.txid,
        block: chain.at(by.height).map(|block| block.hash),
    });
    mined.or_else(|| Some(Spender { txid: keelchain.mempool().spender(outpoint)?, block: None }))
}

/// The confirmed coins of a wallet's scripts, for [`Wallet::restore`].
pub fn scan(keelchain: &Ledger, wallet: &Wallet) -> Vec<(OutPoint, TxOut, KeelHeight)> {
    let scripts = wallet.scripts();
    let found = scripts.iter().flat_map(|script| keelchain.chain().coins_of(script));
    found.map(|(at, output, mined)| (at, output.clone(), KeelHeight(mined.height))).collect()
}

/// Answers all that `checker` has to ask of Keelchain.
pub fn answer(
    keelchain: &Ledger,
    view: &quay_state::bridge::View,
    checker: &mut operator::FactChecker,
) {
    let has = |block: KeelBlockId| {
        keelchain.chain().at(block.height.0).is_some_and(|it| it.hash == block.hash)
    };
    let Some(tip) = view.tip().filter(|tip| has(*tip)) else { return };
    for claim in checker.old_claims(view) {
        checker.answer_claim(tip, claim, keelchain.chain().transaction(&claim).is_some());
    }
    for outpoint in checker.questions(view) {
        let by = mined_spender(keelchain, &outpoint);
        checker.answer(tip, outpoint, by.filter(|it| it.height <= tip.height));
    }
    for (txid, buried) in checker.moved(view) {
        if let Some(found) = keelchain.chain().transaction(&txid) {
            checker.answer_moved(tip, &found.transaction.body, has(buried));
        }
    }
}

fn mined_spender(keelchain: &Ledger, outpoint: &OutPoint) -> Option<Mined> {
    let by = keelchain.chain().spender(outpoint)?;
    Some(Mined { txid: by.transaction.txid, height: KeelHeight(by.height) })
}

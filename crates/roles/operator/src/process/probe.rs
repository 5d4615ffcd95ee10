//! What an operator asks of its Keelchain node.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    time::Duration,
};

use bitcoin::{OutPoint, ScriptBuf, TxOut, Txid, constants::COINBASE_MATURITY};
use cosigner::Feed;
use keel_client::{
    Branch, Client, Error, Glance, MempoolEntry, RpcBlockId, Scan, Spender, Unspent,
};
use node_runtime::{Monitor, retry};
use params::KeelHeight;
use quay_state::bridge::{KeelBlockId, Mined};
use replica::Head;
use tx_graph::ClaimTag;

use crate::{FactChecker, Mempool, Operator, Rival, Spending};

const RETRY: Duration = Duration::from_secs(1);
const SCAN_RETRY: Duration = Duration::from_millis(100);
/// Keeps each call short.
pub(super) const CALL_ITEMS: usize = 500;

/// Answers [`Operator::questions`]. A spender that leaves the mempool between two calls is left
/// unanswered, for the next look. It takes one round trip if the rivals are among those `expected`.
pub(super) async fn mempool(
    keelchain: &Client,
    questions: &[OutPoint],
    expected: &[Txid],
) -> Result<Mempool, Error> {
    let Glance { fee_rate, floor, spenders, entries } =
        keelchain.glance(questions, expected).await?;
    let mut rivals = HashMap::<_, _>::from_iter(rivals_among(expected, entries));
    let waiting = spenders.iter().flatten().filter(|it| it.block.is_none()).map(|it| it.txid);
    let new = Vec::from_iter(BTreeSet::from_iter(waiting.filter(|it| !rivals.contains_key(it))));
    rivals.extend(rivals_among(&new, keelchain.mempool_entries(&new).await?));
    let spending = |spender| match spender {
        None => Some(Spending::Unspent),
        Some(Spender { block: Some(_), .. }) => Some(Spending::Mined),
        Some(Spender { txid, block: None }) => rivals.get(&txid).copied().map(Spending::Waiting),
    };
    let answers = questions.iter().zip(spenders).filter_map(|(at, it)| Some((*at, spending(it)?)));
    Ok(Mempool { fee_rate, floor, spendings: answers.collect() })
}

/// The rivals that `mempool` found, which the next look is likely to find again.
pub(super) fn rivals_in(mempool: &Mempool) -> Vec<Txid> {
    let txid = |spending: &Spending| match spending {
        Spending::Waiting(rival) => Some(rival.txid),
        Spending::Unspent | Spending::Mined => None,
    };
    Vec::from_iter(BTreeSet::from_iter(mempool.spendings.values().filter_map(txid)))
}

fn rivals_among(
    txids: &[Txid],
    entries: Vec<Option<MempoolEntry>>,
) -> impl Iterator<Item = (Txid, Rival)> {
    txids.iter().zip(entries).filter_map(|(&txid, entry)| {
        let entry = entry?;
        let rival = Rival {
            txid,
            vbytes: entry.ancestor_vbytes,
            fee: entry.ancestor_fee,
            family_vbytes: entry.descendant_vbytes,
            family_fee: entry.descendant_fee,
        };
        Some((txid, rival))
    })
}

/// What [`Wallet::restore`](crate::Wallet::restore) takes.
pub(super) type Scanned = (KeelBlockId, Vec<(OutPoint, TxOut, KeelHeight)>);

/// Scans until it has an answer. Anyone can make that as large as they like, by paying dust.
pub(super) async fn scan(keelchain: Client, scripts: [ScriptBuf; 2], monitor: Monitor) -> Scanned {
    let mut failures = 0;
    let scan = loop {
        let outcome = keelchain.patient(failures).scan(&scripts).await;
        monitor.note_attempt("scanning for its coins", (), outcome.as_ref());
        let error = match outcome {
            Ok(scan) => break scan,
            Err(error) => error,
        };
        // A node that is away says nothing of how long a scan takes.
        let is_slow = matches!(error, Error::Unreachable(_)) && keelchain.tip().await.is_ok();
        failures = if is_slow { failures + 1 } else { 0 };
        tokio::time::sleep(SCAN_RETRY).await;
    };
    spendable(scan)
}

/// Leaves out a coinbase's outputs until they are mature, or a miner could hold up whatever they fund.
fn spendable(scan: Scan) -> Scanned {
    let is_mature = |it: &Unspent| {
        !it.is_coinbase || it.height.saturating_add(COINBASE_MATURITY) <= scan.tip.height
    };
    let unspents = scan
        .unspents
        .into_iter()
        .filter(is_mature)
        .map(|it| (it.outpoint, it.output, KeelHeight(it.height)));
    (KeelBlockId { height: KeelHeight(scan.tip.height), hash: scan.tip.hash }, unspents.collect())
}

fn branch_of(keelchain: &Client, block: KeelBlockId) -> Branch<'_> {
    keelchain.branch_of(RpcBlockId { height: block.height.0, hash: block.hash })
}

/// Answers what `checker` can't tell from the view, as of the view's tip.
pub(super) async fn old_facts(
    keelchain: &Client,
    feed: &Feed,
    checker: &mut FactChecker,
) -> Result<(), Error> {
    let Some(tip) = feed.view().tip() else { return Ok(()) };
    let branch = branch_of(keelchain, tip);
    let claims = checker.old_claims(&feed.view());
    for claim in claims {
        let found = branch.transaction(claim).await?;
        checker.answer_claim(tip, claim, found.is_some_and(|it| it.block.is_some()));
    }
    let questions = checker.questions(&feed.view());
    let (spenders, mut heights) = (branch.spenders(&questions).await?, HashMap::new());
    for (outpoint, spender) in questions.into_iter().zip(spenders) {
        let mut by = None;
        if let Some(Spender { txid, block: Some(block) }) = spender {
            if let Entry::Vacant(entry) = heights.entry(block) {
                entry.insert(branch.height_of(block).await?.map(KeelHeight));
            }
            by = heights[&block].map(|height| Mined { txid, height });
        }
        checker.answer(tip, outpoint, by.filter(|it| it.height <= tip.height));
    }
    let moved = checker.moved(&feed.view());
    for (txid, buried) in moved {
        let has_block = branch.height_of(buried.hash).await?.is_some();
        if let Some(found) = branch.transaction(txid).await? {
            checker.answer_moved(tip, &found.transaction, has_block);
        }
    }
    Ok(())
}

/// The open Escape connectors of Quay's claims, if some could be older than a view of `head`.
pub(super) async fn old_escapes(
    keelchain: Client,
    feed: Feed,
    head: Head,
    monitor: Monitor,
) -> Vec<(ClaimTag, OutPoint)> {
    let first = head.state().first_needed_block();
    if first <= head.state().keelchain().founded {
        return Vec::new();
    }
    let take_connectors =
        tokio::task::spawn_blocking(move || Operator::escape_connectors(head.state())).await;
    let mut open = Vec::new();
    for take_connectors in take_connectors.unwrap_or_default().chunks(CALL_ITEMS) {
        let outpoints: Vec<_> =
            take_connectors.iter().map(|(_, take_connector)| *take_connector).collect();
        let look = || async {
            let tip = feed.view().tip().filter(|tip| tip.height >= first).ok_or(())?;
            let coins = branch_of(&keelchain, tip).coins(&outpoints).await;
            monitor.note_round("looking for old Escapes", coins).ok_or(())
        };
        let coins = retry::until_ok(RETRY, look).await;
        open.extend(
            take_connectors.iter().zip(coins).filter(|(_, coin)| coin.is_some()).map(|(it, _)| *it),
        );
    }
    open
}

#[cfg(test)]
mod tests {
    use bitcoin::{BlockHash, hashes::Hash};

    use super::*;

    #[test]
    fn a_coinbase_output_enters_the_wallet_only_once_it_is_mature() {
        let found = [(100, true), (101, true), (200, false)].map(|(height, is_coinbase)| Unspent {
            outpoint: OutPoint::null(),
            output: TxOut::NULL,
            height,
            is_coinbase,
        });
        let tip = RpcBlockId { height: 200, hash: BlockHash::all_zeros() };
        let (_, kept) = spendable(Scan { tip, unspents: found.into() });
        assert_eq!(Vec::from_iter(kept.iter().map(|(_, _, height)| height.0)), [100, 200]);
    }
}

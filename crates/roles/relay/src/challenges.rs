//! Finding Challenges for the index, by scanning each Keelchain block that Quay buries. It runs
//! behind the index, so a Keelchain node that is down holds up nothing else.

use std::time::Duration;

use anyhow::{Context, ensure};
use indexer::Index;
use indexer::history::{Entry, KeelchainBlock, KeelchainBlockStep, Next, Record};
use node_runtime::{Alarm, Monitor, OUTAGE_MAX};
use quay_state::State;
use replica::Replica;

const READER: &str = "keelchain";
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) async fn keep_scanning(
    index: Index,
    replica: Replica,
    keelchain: keel_client::Client,
    monitor: Monitor,
) {
    let mut watchdog = monitor.watchdog(Alarm::ChallengesUnread, OUTAGE_MAX);
    loop {
        let mended = scan_again(&index, &replica, &keelchain).await;
        monitor.note_round("mending damaged Challenges", mended);
        let scanned = scan_some(&index, &replica, &keelchain).await;
        watchdog.note(&scanned);
        if !scanned.is_ok_and(|has_more| has_more) {
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// Returns whether more is waiting.
async fn scan_some(
    index: &Index,
    replica: &Replica,
    keelchain: &keel_client::Client,
) -> anyhow::Result<bool> {
    let (head, (place, next)) = (replica.head(), index.next_for(READER).await?);
    let entries = match next {
        Next::Entries(entries) => entries,
        Next::Gap(gap) => return Ok(index.step_over(READER, place, gap).await.map(|()| true)?),
    };
    let mut reached = None;
    // The index is ahead of the replica, which may not have a claim's lot yet.
    for entry in entries.iter().take_while(|it| it.position.height() <= head.height().0) {
        scan_if_burial(index, entry, head.state(), keelchain).await?;
        reached = Some(entry.position);
    }
    let Some(reached) = reached else { return Ok(false) };
    index.advance(READER, place, reached).await?;
    Ok(entries.len() == Next::ENTRIES_MAX)
}

async fn scan_again(
    index: &Index,
    replica: &Replica,
    keelchain: &keel_client::Client,
) -> anyhow::Result<()> {
    let mut trouble = Ok(());
    for burial in index.burials_to_scan_again().await? {
        let scanned = scan_if_burial(index, &burial, replica.head().state(), keelchain).await;
        trouble = trouble.and(scanned);
    }
    trouble
}

async fn scan_if_burial(
    index: &Index,
    entry: &Entry,
    quay: &State,
    keelchain: &keel_client::Client,
) -> anyhow::Result<()> {
    if let Record::KeelchainBlock(KeelchainBlock { keelchain_height, hash, state }) = entry.record
        && state == KeelchainBlockStep::Buried
    {
        let count = index.blocks_buried((entry, keelchain_height), quay).await?;
        let (mut hash, mut transactions) = (hash, Vec::new());
        for height in (0..count).map(|back| keelchain_height - back) {
            let block = keelchain.block(hash).await;
            let block = block.with_context(|| format!("can't get block {height}"))?;
            ensure!(
                block.block_hash() == hash && block.check_merkle_root(),
                "block {hash} is false"
            );
            hash = block.header.prev_blockhash;
            transactions.extend(block.txdata.into_iter().map(|it| (height, it)));
        }
        index.scan(entry, &transactions, quay).await?;
    }
    Ok(())
}

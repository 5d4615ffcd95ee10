//! Following withdrawals and locks from their acceptance on Quay until they are paid or returned.

use std::collections::HashMap;

use anyhow::bail;
use bitcoin::Transaction;
use params::Params;
use quay_state::{
    Amount, Outcome, RequestId,
    bridge::{Settings, Withdrawal, WithdrawalId, WithdrawalStatus},
    codec, keys,
};
use wallet::{Bridge, WithdrawalProgress};

use super::{
    journal::Journal,
    payout::{Part, Payout, PayoutState, Stage},
    record::News,
    sender::Sender,
};
use crate::history::{History, ROWS_A_READ};

const PAYOUTS_A_PAGE: u32 = 1_000;

/// Fails while any payout should have been mined by now, and is not.
pub(crate) async fn check_overdue(journal: &Journal) -> anyhow::Result<()> {
    let overdue = journal.overdue(None, u32::MAX).await?;
    let Some(oldest) = overdue.first() else { return Ok(()) };
    bail!(
        "{} overdue after {} blocks, such as the payout {:?}; /v1/payouts/KEY/reclaim takes one back \
         once it has timed out",
        overdue.len(),
        Params::PAYOUT_BLOCKS,
        oldest.key,
    )
}

fn has_ended(row: &Withdrawal) -> bool {
    matches!(row.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
}

/// Brings every accepted payout up to date. Given a `watcher`, it also looks on Keelchain for those that
/// have not ended, and has the watcher's sender make the reclaims that were asked for.
pub(crate) async fn track(
    journal: &Journal,
    history: &History,
    watcher: Option<(&Bridge, Option<&Sender>)>,
) -> anyhow::Result<()> {
    let (mut after, mut watched) = (None, Ok(()));
    loop {
        let page =
            journal.in_state(PayoutState::Accepted, after.as_deref(), PAYOUTS_A_PAGE).await?;
        let Some(last) = page.last() else { return watched };
        after = Some(last.key.clone());
        track_locks(journal, history, &page).await?;
        let parts = page.iter().flat_map(|payout| &payout.parts);
        let open = parts.filter(|part| part.state == PayoutState::Accepted);
        let ids = Vec::from_iter(open.map(|part| WithdrawalId(part.withdrawal)));
        let rows = history.withdrawals(&ids).await?;
        let rows = ids.into_iter().zip(rows).filter_map(|(id, row)| Some((id.0, row?)));
        let (ended, open): (HashMap<_, _>, HashMap<_, _>) =
            rows.partition(|(_, row)| has_ended(row));
        edit(journal, &page, move |payout| {
            for id in Vec::from_iter(payout.parts.iter().map(|part| part.withdrawal)) {
                ended.get(&id).into_iter().for_each(|row| payout.see(id, row));
            }
        })
        .await?;
        // Keelchain's being down must not keep later pages from ending.
        if let Some((bridge, sender)) = watcher.filter(|_| watched.is_ok()) {
            watched = watch(journal, (bridge, sender), &page, &open).await;
        }
    }
}

/// Ends those of `payouts` whose locks have ended.
async fn track_locks(
    journal: &Journal,
    history: &History,
    payouts: &[Payout],
) -> anyhow::Result<()> {
    let locks = payouts.iter().filter(|payout| payout.order.lock.is_some());
    for locks in Vec::from_iter(locks.cloned()).chunks(ROWS_A_READ) {
        let ids = Vec::from_iter(locks.iter().filter_map(|payout| payout.request));
        let read = history.quay.read_many(&Vec::from_iter(ids.iter().map(keys::locks))).await?;
        let height = read.evidence.head.header.height.0;
        let rows: HashMap<_, _> = ids.into_iter().zip(read.value).collect();
        edit(journal, locks, move |payout| {
            if let Some(row) = payout.request.and_then(|id| rows.get(&id)) {
                payout.see_lock(row.as_ref(), height);
            }
        })
        .await?;
    }
    Ok(())
}

/// Applies `change` to those of `payouts` that it changes, as they are on disk.
async fn edit(
    journal: &Journal,
    payouts: &[Payout],
    change: impl Fn(&mut Payout) + Send + 'static,
) -> anyhow::Result<()> {
    let is_changed = |payout: &&Payout| {
        let mut changed = (*payout).clone();
        change(&mut changed);
        changed != **payout
    };
    let keys = Vec::from_iter(payouts.iter().filter(is_changed).map(|payout| payout.key.clone()));
    if !keys.is_empty() {
        journal.update(keys, move |record, _| change(&mut record.payout)).await?;
    }
    Ok(())
}

/// Stores how far the withdrawals with these `rows` have come.
async fn watch(
    journal: &Journal,
    (bridge, sender): (&Bridge, Option<&Sender>),
    payouts: &[Payout],
    rows: &HashMap<u64, Withdrawal>,
) -> anyhow::Result<()> {
    let (tip, mut look) = (bridge.seen_by_quay().await?.tip.height, Look::new(bridge));
    let (mut seen, mut rows) = (HashMap::new(), Vec::from_iter(rows));
    // A partial Payout takes the smallest first, so if that one waits then all of its batch do.
    rows.sort_by_key(|(id, row)| (row.amount, **id));
    for (id, row) in rows {
        let part =
            part_of(*id, row, look.progress(WithdrawalId(*id), row).await?, bridge.settings());
        let is_under_way = matches!(part.stage, Some(Stage::Mined | Stage::Reclaiming));
        seen.insert(*id, (part, tip > row.requested + Params::PAYOUT_BLOCKS && !is_under_way));
    }
    let asked = payouts.iter().filter(|payout| payout.reclaims).flat_map(|payout| &payout.parts);
    let due = asked.filter_map(|part| seen.get(&part.withdrawal)).map(|(part, _)| part);
    let due = due.filter(|part| part.stage == Some(Stage::Reclaimable));
    let due = Vec::from_iter(due.map(|part| WithdrawalId(part.withdrawal)));
    edit(journal, payouts, move |payout| {
        payout.overdue = false;
        for part in payout.parts.iter_mut().filter(|part| part.state == PayoutState::Accepted) {
            if let Some((now, is_overdue)) = seen.get(&part.withdrawal) {
                *part = now.clone();
                payout.overdue |= is_overdue;
            }
        }
    })
    .await?;
    match sender {
        Some(sender) => sender.reclaim(&due).await,
        None => Ok(()),
    }
}

/// The part for a withdrawal that has not ended.
fn part_of(id: u64, row: &Withdrawal, progress: WithdrawalProgress, settings: &Settings) -> Part {
    let (stage, payout) = match progress {
        WithdrawalProgress::Sent { payout, .. } => (Stage::Sent, Some((payout, 0))),
        WithdrawalProgress::Mined { payout, depth } => (Stage::Mined, Some((payout, depth))),
        WithdrawalProgress::Reclaimable => (Stage::Reclaimable, None),
        WithdrawalProgress::Reclaiming { .. } => (Stage::Reclaiming, None),
        WithdrawalProgress::Stalled => (Stage::Stalled, None),
        _ => (Stage::Waiting, None),
    };
    let (txid, depth) = payout.unzip();
    let reclaim_height = Some((row.requested + settings.params.reclaim_blocks).0);
    Part { stage: Some(stage), depth, reclaim_height, ..Part::new(id, PayoutState::Accepted, txid) }
}

/// One look at many withdrawals. Those of one batch and age fare alike, so one of them is asked about.
struct Look<'a> {
    bridge: &'a Bridge,
    /// By the encoding of what such withdrawals share. Each has the transaction that it names, if any.
    known: HashMap<Vec<u8>, (WithdrawalProgress, Option<Transaction>)>,
}

impl<'a> Look<'a> {
    fn new(bridge: &'a Bridge) -> Self {
        Self { bridge, known: HashMap::new() }
    }

    async fn progress(
        &mut self,
        id: WithdrawalId,
        row: &Withdrawal,
    ) -> anyhow::Result<WithdrawalProgress> {
        let kind = codec::encode(&(row.status, row.requested, row.reclaim));
        // A partial Payout leaves some of its batch out.
        let pays = |payout: &Transaction| payout.output.contains(&row.output());
        if let Some((progress, _)) =
            self.known.get(&kind).filter(|(_, payout)| payout.iter().all(pays))
        {
            return Ok(*progress);
        }
        let progress = self.bridge.withdrawal_progress(id, row).await?;
        let payout = match progress {
            WithdrawalProgress::Sent { payout, .. } | WithdrawalProgress::Mined { payout, .. } => {
                self.bridge.keelchain.transaction(payout).await?.map(|found| found.transaction)
            }
            _ => None,
        };
        self.known.entry(kind).or_insert((progress, payout));
        Ok(progress)
    }
}

impl Journal {
    /// Settles an unknown payout whose debit is in the feed. `withdrawal` is the id of its first part.
    pub async fn note_debit(
        &self,
        payout: &Payout,
        (request, height): (RequestId, u64),
        withdrawal: Option<u64>,
        settings: &Settings,
    ) -> anyhow::Result<()> {
        let parts = settings.part_count(Amount::from_sat(payout.order.amount));
        let news =
            News::Landed { outcome: Outcome::Accepted { number: withdrawal }, height, parts };
        let keys = vec![payout.key.clone()];
        self.update(keys, move |it, nonce| it.hear(Some(request), news.clone(), nonce))
            .await
            .map(drop)
    }
}

//! Following withdrawals from their acceptance on Quay until they are paid or returned.

use std::collections::HashMap;

use params::Params;
use quay_state::{
    Amount, Outcome, RequestId,
    bridge::{Settings, Withdrawal, WithdrawalId, WithdrawalStatus},
};
use wallet::{Bridge, WithdrawalProgress};

use super::{
    journal::Journal,
    payout::{Payout, PayoutState},
    record::News,
};
use crate::history::History;

const PAYOUTS_A_PAGE: u32 = 1_000;

/// The keys of the payouts that should have been mined by now, and are not.
#[derive(Default)]
pub(crate) struct Overdue(Vec<String>);

impl Overdue {
    /// Fails while there is any.
    pub fn check(&self) -> anyhow::Result<()> {
        let Some(oldest) = self.0.first() else { return Ok(()) };
        anyhow::bail!(
            "{} overdue after {} blocks, such as the payout {oldest:?}; `ferry wallet reclaim` takes \
             back those that have timed out",
            self.0.len(),
            Params::PAYOUT_BLOCKS
        )
    }

    /// Adds those of `payouts` that are overdue, given the `rows` of their parts.
    async fn add(
        &mut self,
        bridge: &Bridge,
        payouts: &[Payout],
        rows: &HashMap<u64, Withdrawal>,
    ) -> anyhow::Result<()> {
        use WithdrawalProgress::{Reclaimable, Sent, Stalled, Waiting};
        let tip = bridge.seen_by_quay().await?.tip.height;
        for payout in payouts {
            for id in payout.parts.iter().map(|part| part.withdrawal) {
                let Some(row) = rows.get(&id).filter(|row| !has_ended(row)) else { continue };
                if tip > row.requested + Params::PAYOUT_BLOCKS
                    && (row.status == WithdrawalStatus::Queued
                        || matches!(
                            bridge.withdrawal_progress(WithdrawalId(id), row).await?,
                            Waiting { .. } | Sent { .. } | Reclaimable | Stalled
                        ))
                {
                    self.0.push(payout.key.clone());
                    break;
                }
            }
        }
        Ok(())
    }
}

fn has_ended(row: &Withdrawal) -> bool {
    matches!(row.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
}

/// Brings every accepted payout up to date. Given a `watcher`, it also finds the overdue ones.
pub(crate) async fn track(
    journal: &Journal,
    history: &History,
    mut watcher: Option<(&Bridge, &mut Overdue)>,
) -> anyhow::Result<()> {
    let mut after = None;
    loop {
        let page =
            journal.in_state(PayoutState::Accepted, after.as_deref(), PAYOUTS_A_PAGE).await?;
        let Some(last) = page.last() else { return Ok(()) };
        after = Some(last.key.clone());
        let parts = page.iter().flat_map(|it| &it.parts);
        let ids = Vec::from_iter(parts.map(|it| WithdrawalId(it.withdrawal)));
        let rows = history.withdrawals(&ids).await?;
        let rows = ids.into_iter().zip(rows).filter_map(|(id, row)| Some((id.0, row?)));
        let mut rows = HashMap::from_iter(rows);
        if let Some((bridge, overdue)) = &mut watcher {
            overdue.add(bridge, &page, &rows).await?;
        }
        rows.retain(|_, row| has_ended(row));
        let has_news = |it: &Payout| it.parts.iter().any(|it| rows.contains_key(&it.withdrawal));
        let keys = Vec::from_iter(page.into_iter().filter(has_news).map(|it| it.key));
        if keys.is_empty() {
            continue;
        }
        let seen = journal.update(keys, move |record, _| {
            for id in Vec::from_iter(record.payout.parts.iter().map(|it| it.withdrawal)) {
                rows.get(&id).into_iter().for_each(|row| record.payout.see(id, row));
            }
        });
        seen.await?;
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

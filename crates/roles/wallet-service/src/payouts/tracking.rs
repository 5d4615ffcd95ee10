//! Following withdrawals from their acceptance on Quay until they are paid or returned.

use std::collections::HashMap;

use quay_state::{
    Amount, Outcome, RequestId,
    bridge::{Settings, WithdrawalId, WithdrawalStatus},
};

use super::{
    journal::Journal,
    payout::{Payout, PayoutState},
    record::News,
};
use crate::history::History;

const PAYOUTS_A_PAGE: u32 = 1_000;

/// Brings every accepted payout up to date.
pub(crate) async fn track(journal: &Journal, history: &History) -> anyhow::Result<()> {
    let mut after = None;
    loop {
        let page =
            journal.in_state(PayoutState::Accepted, after.as_deref(), PAYOUTS_A_PAGE).await?;
        let Some(last) = page.last() else { return Ok(()) };
        after = Some(last.key.clone());
        let parts = page.iter().flat_map(|it| &it.parts);
        let ids = Vec::from_iter(parts.map(|it| WithdrawalId(it.withdrawal)));
        let rows = history.withdrawals(&ids).await?;
        let mut ended = HashMap::new();
        for (id, row) in ids.into_iter().zip(rows) {
            use WithdrawalStatus::{Paid, Reclaimed};
            let row = row.filter(|it| matches!(it.status, Paid(_) | Reclaimed(_)));
            ended.extend(row.map(|row| (id.0, row)));
        }
        let has_news = |it: &Payout| it.parts.iter().any(|it| ended.contains_key(&it.withdrawal));
        let keys = Vec::from_iter(page.into_iter().filter(has_news).map(|it| it.key));
        if keys.is_empty() {
            continue;
        }
        let seen = journal.update(keys, move |record, _| {
            for id in Vec::from_iter(record.payout.parts.iter().map(|it| it.withdrawal)) {
                ended.get(&id).into_iter().for_each(|row| record.payout.see(id, row));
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

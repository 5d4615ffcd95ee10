//! `cancel` of a withdrawal.

use anyhow::{Context, bail, ensure};
use quay_state::{
    bridge::{WithdrawalId, WithdrawalStatus},
    keys,
};

use super::{Report, Session};

impl Session {
    pub(super) async fn cancel_withdrawal(
        &mut self,
        first: WithdrawalId,
    ) -> anyhow::Result<Report> {
        let (parts, mut lines) = (self.queued_parts(first).await?, Vec::new());
        self.confirm(&format!(
            "Cancel withdrawal {first}, and get it back on Quay with its operator's fee."
        ))?;
        // Batches take the first parts first, so the last are the surest to be still there.
        for id in parts.into_iter().rev() {
            let cancelled = self.bridge.cancel_withdrawal(&self.signer, id).await;
            cancelled.with_context(|| {
                format!("can't cancel withdrawal {id}; see `ferry wallet status`")
            })?;
            let row = self.bridge.read_withdrawal(id).await?;
            lines.insert(
                0,
                self.withdrawal_line(id, row.as_ref(), crate::WithdrawalProgress::Reclaimed),
            );
        }
        Ok(Report::list("withdrawals", lines, ""))
    }

    /// Those that are queued, of a withdrawal and the later parts of its request. If none is, it
    /// says why not.
    pub(super) async fn queued_parts(
        &self,
        first: WithdrawalId,
    ) -> anyhow::Result<Vec<WithdrawalId>> {
        let row = self.bridge.read_withdrawal(first).await?;
        let row =
            row.with_context(|| format!("there is no withdrawal {first}, or it ended long ago"))?;
        ensure!(row.account == self.signer.id(), "withdrawal {first} is another account's");
        let mut queued = Vec::new();
        for id in (first.0..=first.0 + u64::from(row.parts_after)).map(WithdrawalId) {
            let part = self.bridge.quay.read(&keys::withdrawals(&id)).await?.value;
            queued
                .extend(part.is_some_and(|it| it.status == WithdrawalStatus::Queued).then_some(id));
        }
        if queued.is_empty() {
            let progress = self.bridge.progress_as_far_as_known(first, &row).await?;
            let why = match row.status {
                WithdrawalStatus::Batched(_) => "it is in a batch, which may be paid at any moment",
                _ => "it has left the queue",
            };
            bail!("withdrawal {first} can't be cancelled, since {why}. Its state: {progress}");
        }
        if queued.len() <= row.parts_after as usize {
            eprintln!(
                "Only {} of its {} parts are still queued.",
                queued.len(),
                row.parts_after + 1
            );
        }
        Ok(queued)
    }
}

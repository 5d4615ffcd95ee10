//! Withdrawals that were refused because the lanes were full. The books have no lanes, so they take
//! Quay's word for it, but only while enough withdrawals wait for that to be possible, or Quay is far
//! behind Keelchain.

use bitcoin::Amount;
use quay_state::bridge::WithdrawalId;
use quay_state::{AccountId, RequestId};

use super::{Books, tariff::BATCH_WITHDRAWALS};
use crate::findings::{Promise, Violations};

impl Books<'_> {
    /// Whether Quay refused a withdrawal of these parts for want of room. If no client heard the
    /// outcome, the row with the next number tells.
    pub(super) fn had_no_room(
        &self,
        (id, account): (RequestId, AccountId),
        parts: &[(Amount, Amount)],
        found: &mut Violations,
    ) -> bool {
        let is_crowded = self.could_be_full(parts) || self.is_far_behind();
        let Some(&had_no_room) = self.notes.had_no_room.get(&id) else {
            let next = WithdrawalId(self.withdrawals.parts.len() as u64);
            let is_anothers = match self.notes.withdrawers.range(next..).next() {
                Some((id, row)) => *id == next && *row != (account, parts[0].0),
                None => true,
            };
            return is_crowded && is_anothers && self.notes.ran_out_of_room;
        };
        if had_no_room && !is_crowded {
            let text = format!("withdrawal request {id} was told of no room, with the lanes idle");
            found.add(Promise::Paid, text);
        }
        had_no_room
    }

    /// Whether Keelchain had two blocks that Quay had yet to take when this block was confirmed.
    fn is_far_behind(&self) -> bool {
        self.chain.height_at(self.notes.confirmed_ms(self.height)) >= self.tip.height.0 + 2
    }

    /// There is always room for a round and a half, of which one round may be batches that are
    /// empty or were cut early.
    fn could_be_full(&self, parts: &[(Amount, Amount)]) -> bool {
        let (settings, (waiting, amount)) = (&self.founding.settings, self.withdrawals.unsettled);
        let amount = amount + parts.iter().map(|(amount, _)| *amount).sum();
        let batches = (waiting + parts.len() as u64) / BATCH_WITHDRAWALS
            + 2 * amount.to_sat() / settings.batch_max.to_sat()
            + waiting.min(settings.params.burial_blocks.into());
        batches >= (self.founding.batons.len() as u64 - 1) / 2
    }
}

//! Joining escape outputs, for a withdrawal that needs more of them than one payout can spend.
//!
//! A *join* is an escape batch of no withdrawals: its payout has only change. It pays nobody, so it
//! needs no announcement.

use bitcoin::Amount;
use tx_graph::Coin;

use super::{escapes::ESCAPE_OUTPUTS_MAX, rows::ESCAPE_LANE};
use crate::State;
use crate::bridge::{EscapeOutput, Step};

impl State {
    /// The largest free escape outputs, if there are more and a withdrawal needs more.
    fn due_join(&self) -> Option<Vec<Coin>> {
        let is_free = |it: &EscapeOutput| it.batch.is_none() && !self.is_being_swept(it);
        self.escape_outputs.iter().filter(|(_, it)| is_free(it)).nth(ESCAPE_OUTPUTS_MAX)?;
        let coins = self.largest_escape_outputs(is_free);
        let held: Amount = coins.iter().map(|coin| coin.value).sum();
        self.waiting_for_escape_output().any(|(_, it)| it.amount + it.fee > held).then_some(coins)
    }
}

impl Step<'_> {
    /// Cuts a join, if one is due and the escape lane can take it.
    pub(super) fn cut_join(&mut self) -> Option<()> {
        let coins = self.due_join()?;
        let floor = self.joining_floor(coins.len())?;
        self.escape_floor.insert((), floor);
        let id = self.make_batch(ESCAPE_LANE, Vec::new());
        for coin in &coins {
            self.escape_outputs.update(&coin.outpoint, |it| it.batch = Some(id));
        }
        self.batches.update(&id, |batch| (batch.assigned, batch.escape_outputs) = (None, coins))
    }
}

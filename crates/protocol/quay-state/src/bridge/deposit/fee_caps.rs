//! Keeping each deposit's share of a Sweep's fee within the cap that its address commits to.
//!
//! A deposit joins a pool only at a rate at which it could pay for a Sweep of its own (`sweeping`).
//! Otherwise it is *held*: it stays queued, is tried again at each Keelchain block, and can be
//! refunded after its timeout like any other. See `journal/deposit-terms.md`.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint};
use tx_graph::{Sweep, SweptDeposit};

use super::{
    planning::{NotPlanned, PricedSweep},
    pooling::Pool,
};
use crate::bridge::{Signers, Step};
use crate::{SequencerIndex, State};

impl State {
    /// The Sweep of as much of `pool` as can pay an equal share within its caps. A share can be more
    /// than a deposit would pay alone, if others need a higher rate, larger witnesses or more lots.
    /// Those that are left out stay queued, for a pool of their own.
    pub(super) fn sweep_within_caps(
        &self,
        by @ (_, signers): (SequencerIndex, &Signers),
        mut pool: Pool,
    ) -> Result<PricedSweep, NotPlanned> {
        let mut takes_escape_outputs = true;
        loop {
            let carriers = || self.carriers(&pool).filter(|_| takes_escape_outputs);
            let part = self.outbidding(signers, &pool).or_else(carriers);
            let priced =
                self.priced_sweep(signers, part.as_ref().unwrap_or(&pool), takes_escape_outputs)?;
            let PricedSweep { sweep, fee_each, .. } = &priced;
            let is_over = |deposit: &&SweptDeposit| *fee_each > fee_max(deposit, sweep);
            let mut over = BTreeSet::from_iter(
                sweep.deposits.iter().filter(is_over).map(|deposit| deposit.coin.outpoint),
            );
            if over.is_empty() {
                return Ok(priced);
            } else if pool.migration.is_some() {
                return Err(NotPlanned::FeeTooHigh);
            } else if !sweep.escape_outputs.is_empty() {
                takes_escape_outputs = false;
                continue;
            }
            // Each could pay for a Sweep of its own, so they must not all keep each other out.
            if let [oldest, _, ..] = &pool.deposits[..]
                && over.len() == pool.deposits.len()
            {
                over.remove(&oldest.coin.outpoint);
            }
            let outpoints = pool.deposits.iter().map(|deposit| deposit.coin.outpoint);
            let within = outpoints.filter(|outpoint| !over.contains(outpoint));
            pool = self.pool_of(within, by, pool.is_wary);
        }
    }
}

/// The most that `sweep` may charge `deposit`. A migration fee is paid in order to be spent.
fn fee_max(deposit: &SweptDeposit, sweep: &Sweep) -> Amount {
    match sweep.migrated {
        Some(_) => deposit.coin.value - Amount::ONE_SAT,
        None => deposit.fee_max(),
    }
}

impl Step<'_> {
    /// Holds the deposits that `pool` left out for their caps, and releases those that it took.
    pub(super) fn note_fee_caps(&mut self, pool: &Pool) {
        for &outpoint in &pool.over_cap {
            self.hold_deposit(outpoint);
            if !self.over_fee_cap.contains(&outpoint) {
                self.over_fee_cap.insert(outpoint, ());
            }
        }
        pool.deposits.iter().for_each(|deposit| self.end_fee_hold(deposit.coin.outpoint));
    }

    pub(super) fn end_fee_hold(&mut self, outpoint: OutPoint) {
        if self.over_fee_cap.contains(&outpoint) {
            self.over_fee_cap.remove(&outpoint);
        }
    }
}

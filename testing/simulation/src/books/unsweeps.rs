//! The lots of Sweeps that were mined too late to be minted for. They are no part of the vault, and
//! must go back to the addresses that their deposits paid.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf};
use keelchain::Verified;
use params::{KeelHeight, Params, fee_at, scale};

use crate::keel::has_commitment;

/// A Sweep's lock time is its day, and it is due when this many more have begun.
const DUE_DAYS: u32 = 7;
const DAY_BLOCKS: u32 = 144;
/// An Unsweep pays this share of the normal fee rate,
const FEE_PERCENT: u64 = 1_000;
/// and may leave this much of each deposit to the miner.
const LEFT_OUT_MAX: Amount = Amount::from_sat(660);

/// The unspent ones.
#[derive(Clone, Default)]
pub(super) struct OverdueLots(BTreeMap<OutPoint, Owed>);

#[derive(Clone)]
struct Owed {
    deposit: OutPoint,
    addresses: Vec<ScriptBuf>,
    fee_rate: FeeRate,
}

impl OverdueLots {
    pub(super) fn first(&self) -> Option<OutPoint> {
        self.0.keys().next().copied()
    }

    /// Takes in a Sweep's lots, if it has a deadline and `height` is past it.
    pub(super) fn add_if_overdue(
        &mut self,
        params: &Params,
        sweep: &Verified,
        height: KeelHeight,
    ) -> bool {
        let day = sweep.body.lock_time.to_consensus_u32();
        let is_overdue = params.veto_operators == 0
            && has_commitment(&sweep.body)
            && height.0 > day.saturating_add(DUE_DAYS).saturating_mul(DAY_BLOCKS);
        if is_overdue {
            let owed = Owed {
                deposit: sweep.body.input[0].previous_output,
                addresses: sweep.prevouts.iter().map(|it| it.script_pubkey.clone()).collect(),
                fee_rate: scale(params.normal_fee_rate, FEE_PERCENT),
            };
            let lots = sweep.created().filter(|(_, output)| output.value > Amount::ZERO);
            self.0.extend(lots.map(|(lot, _)| (lot, owed.clone())));
        }
        is_overdue
    }

    /// If this spends any, whether it gives them back, or else a deposit of theirs.
    pub(super) fn spend(&mut self, it: &Verified) -> Option<Result<(), OutPoint>> {
        let owed = Vec::from_iter(it.spent().filter_map(|lot| self.0.remove(&lot))).pop()?;
        let fee_max = fee_at(owed.fee_rate, it.body.vsize() as u64)
            + LEFT_OUT_MAX * owed.addresses.len() as u64;
        let is_returned = it.fee <= fee_max
            && it.body.output.iter().all(|output| owed.addresses.contains(&output.script_pubkey));
        Some(if is_returned { Ok(()) } else { Err(owed.deposit) })
    }
}

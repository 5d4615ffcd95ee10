//! What a claimant puts at risk, which is also what pays for its Challenge.

use bitcoin::Amount;

use crate::{ANCHOR_VALUE, CHALLENGE_VBYTES, Params, fee_at};

/// A stake is a thousandth of its lot, so outbidding a Challenge costs more as the prize grows.
const LOT_PER_STAKE: u64 = 1_000;
/// A Challenge pays at least this multiple of the normal rate: ten times a tenfold fee spike.
const CHALLENGE_FEE_MULTIPLE: u64 = 100;
/// Each stake size is this many times the last. Fewer sizes mean fewer trees but more idle stake.
const STAKE_SIZE_STEP: u64 = 8;
/// Room in a stake output of Quay's for its claim and for a veto that lists 40 operators' keys.
const QUAY_STAKE_OUTPUT_VBYTES: u64 = 600;
/// The largest fee-reserve coin pays for this much at the normal rate.
const FEE_COIN_VBYTES_MAX: u64 = 1_000_000;

impl Params {
    /// The least fee that the Challenge of a claim on a lot of this value pays.
    pub fn stake(&self, lot_value: Amount) -> Amount {
        (lot_value / LOT_PER_STAKE).max(self.urgent_fee(CHALLENGE_VBYTES))
    }

    /// The most that a coin of an operator's fee reserve holds. A larger one may fund Payouts.
    pub fn fee_coin_max(&self) -> Amount {
        fee_at(self.normal_fee_rate, FEE_COIN_VBYTES_MAX)
    }

    /// The values that operators' stake outputs come in, smallest first.
    pub fn stake_sizes(&self) -> Vec<Amount> {
        let largest = self.least_stake_size(self.lot_max);
        let smallest = self.least_stake_size(Amount::ZERO);
        std::iter::successors(Some(smallest), |size| size.checked_mul(STAKE_SIZE_STEP))
            .take_while(|size| *size < largest)
            .chain([largest])
            .collect()
    }

    /// The size of stake output that a lot takes; `None` if the lot is over `lot_max`.
    pub fn stake_size_for(&self, lot_value: Amount) -> Option<Amount> {
        let least = self.least_stake_size(lot_value);
        self.stake_sizes().into_iter().find(|size| lot_value <= self.lot_max && *size >= least)
    }

    /// The value of each of Quay's stake outputs, whatever its lot: an Escape burns all of it as
    /// fees.
    pub fn quay_stake_size(&self) -> Amount {
        self.urgent_fee(QUAY_STAKE_OUTPUT_VBYTES)
    }

    fn least_stake_size(&self, lot_value: Amount) -> Amount {
        self.stake(lot_value) + ANCHOR_VALUE
    }

    fn urgent_fee(&self, vbytes: u64) -> Amount {
        fee_at(self.normal_fee_rate, vbytes * CHALLENGE_FEE_MULTIPLE)
    }
}

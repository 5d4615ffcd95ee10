//! What a claimant puts at risk, which is also what pays for its Challenge.

use bitcoin::Amount;

use crate::{ANCHOR_VALUE, CHALLENGE_VBYTES, Params, fee_at};

/// An operator spends at most a lot's value divided by this on the fees that secure it.
const LOT_PER_FEE_CEILING: u64 = 1_000;
/// A Challenge pays at least this multiple of the normal rate: ten times a tenfold fee spike.
const CHALLENGE_FEE_MULTIPLE: u64 = 100;
/// Room in a stake output of Quay's for its claim and for a veto that lists 40 operators' keys.
const QUAY_STAKE_OUTPUT_VBYTES: u64 = 600;
/// The largest fee-reserve coin pays for this much at the normal rate.
const FEE_COIN_VBYTES_MAX: u64 = 1_000_000;

impl Params {
    /// The value of an operator's stake output: a Challenge at 100 times the normal rate. With the
    /// veto on, the founders may choose a larger one.
    pub fn least_stake_size(&self) -> Amount {
        self.urgent_fee(CHALLENGE_VBYTES) + ANCHOR_VALUE
    }

    /// The stake of a bridge whose founders choose none. Unless the seal guards the vault, it is
    /// what a thief must outbid, so it is a thousandth of a full lot.
    pub fn default_stake_size(&self) -> Amount {
        match self.veto_is_on() || !self.sealed_takes {
            true => self.fee_ceiling(self.lot_max) + ANCHOR_VALUE,
            false => self.least_stake_size(),
        }
    }

    /// The most that it is worth paying miners to secure a lot of this value.
    pub fn fee_ceiling(&self, lot_value: Amount) -> Amount {
        (lot_value / LOT_PER_FEE_CEILING).max(self.urgent_fee(CHALLENGE_VBYTES))
    }

    /// The most that a coin of an operator's fee reserve holds. A larger one may fund Payouts.
    pub fn fee_coin_max(&self) -> Amount {
        fee_at(self.normal_fee_rate, FEE_COIN_VBYTES_MAX)
    }

    /// The value of each of Quay's stake outputs, whatever its lot: an Escape burns all of it as
    /// fees.
    pub fn quay_stake_size(&self) -> Amount {
        self.urgent_fee(QUAY_STAKE_OUTPUT_VBYTES)
    }

    fn urgent_fee(&self, vbytes: u64) -> Amount {
        fee_at(self.normal_fee_rate, vbytes * CHALLENGE_FEE_MULTIPLE)
    }
}

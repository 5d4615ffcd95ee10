//! What a claimant puts at risk, which is also what pays for its Challenge.

use bitcoin::Amount;

use crate::{ANCHOR_VALUE, CHALLENGE_VBYTES, Params, fee_at};

/// An operator spends at most a lot's value divided by this on the fees that secure it.
const LOT_PER_FEE_CEILING: u64 = 1_000;
/// A Challenge pays at least this multiple of the normal rate: ten times a tenfold fee spike.
const CHALLENGE_FEE_MULTIPLE: u64 = 100;
/// Room for the fees of Quay's claim and of a Veto that lists 40 operators' keys.
const ESCAPE_VBYTES: u64 = 600;
/// How many Escapes a lot has: one, and two spares. Each costs two of the covenant's signatures.
pub const ESCAPES_PER_LOT: u64 = 3;
/// The largest fee-reserve coin pays for this much at the normal rate.
const FEE_COIN_VBYTES_MAX: u64 = 1_000_000;

impl Params {
    /// The value of an operator's stake output: a Challenge at 100 times the normal rate. With the
    /// veto on, the founders may choose a larger one.
    pub fn least_stake_size(&self) -> Amount {
        self.urgent_fee(CHALLENGE_VBYTES) + ANCHOR_VALUE
    }

    /// The stake of a bridge whose founders choose none: the least, or a thousandth of a full lot
    /// with the veto on, where a thief who outbids the stake could take the lot.
    pub fn default_stake_size(&self) -> Amount {
        match self.veto_is_on() {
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

    /// The value of each of Quay's stake outputs, which pays for all of a lot's Escapes.
    pub fn quay_stake_size(&self) -> Amount {
        self.escape_stake() * ESCAPES_PER_LOT
    }

    /// What one Escape burns as fees, whether or not it is vetoed.
    pub fn escape_stake(&self) -> Amount {
        self.urgent_fee(ESCAPE_VBYTES)
    }

    fn urgent_fee(&self, vbytes: u64) -> Amount {
        fee_at(self.normal_fee_rate, vbytes * CHALLENGE_FEE_MULTIPLE)
    }
}

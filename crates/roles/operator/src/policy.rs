//! The choices that are each operator's own. Operators need not agree on them.

use bitcoin::{Amount, Txid};
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

/// How an operator trades fees against idle coins, and haste against wasted work.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// How much longer than the operator ranked before it each one waits to pay a neglected batch.
    /// It should cover one approval and one seal.
    pub stagger_ms: u64,
    /// How many coins the wallet is split into. Each Payout in flight needs one, and a lost race
    /// ties one up until its batch is settled.
    pub coins: u64,
    /// A lot is claimed only if it is worth this many times the fees of claiming it.
    pub lot_per_fee: u64,
    /// How long credit may wait for a lot before it is cashed for a balance on Quay.
    pub idle_credit_blocks: u32,
    /// The most that one Payout pays the miner. If that isn't enough, its batch is left to others.
    #[serde(rename = "payout_fee_max_units")]
    pub payout_fee_max: Amount,
    /// The most that is added to a late Challenge or Veto that alone stands between a thief and a
    /// lot, in percent of that lot.
    pub bump_max_percent: u8,
    /// The same limit as an amount, which applies where it is higher. A small lot's Challenge takes
    /// as many bytes, and its theft would leave Quay's coins unbacked all the same.
    #[serde(rename = "bump_max_units")]
    pub bump_max: Amount,
    /// The most that all bumps together pay beyond `bump_max_percent` of their lots, until the next
    /// restart. Claims on small lots cost a cheat next to nothing, and must not leave the large
    /// ones undefended.
    #[serde(rename = "bump_extra_max_units")]
    pub bump_extra_max: Amount,
    /// How many coins the bump reserve has. They are kept out of Payouts, for such Bumps and for
    /// dear Releases.
    pub reserve_coins: u64,
    /// With the veto on, how long a claim may be overdue for Quay's approval before it is vetoed
    /// unheard. It lets an operator that was away catch up with Quay first.
    pub doubt_ms: u64,
    /// With the veto on, how long a Take that is due may lack its seal before the operator gives up
    /// the lot and takes back its stake. Quay then owes it the lot's value as a balance.
    pub unsealed_blocks: u32,
    /// This seat's earlier keys that nobody else holds. Only these are sent credit for the lots that
    /// they alone can claim, since whoever holds such a key can keep what it claims.
    ///
    /// Listing one keeps its lots claimable, a gain that wasn't measured. It is empty by default
    /// because a stolen key would be paid too. List a key after a rotation, if it is surely yours
    /// alone. See `journal/lots-that-never-roll.md`.
    pub retired_keys: Vec<OperatorId>,
    /// Transactions whose seal Quay never approved, and in spite of which the operator goes on
    /// fronting. Its owner lists one once the keys that made the seal have been dealt with.
    ///
    /// The operator then pays withdrawals again, a gain that has no figure. It is empty by default
    /// because such a seal means that Quay was captured, and fronted coins may never be repaid. See
    /// `journal/what-stops-an-operator.md`.
    pub resume_after: Vec<Txid>,
    /// Whether it executes every block of Quay even when the rota doesn't call on it.
    ///
    /// It then relies on no other operator's attestation while it runs, and never waits for one before
    /// it claims. It is off by default because its CPU and memory then grow with transfers and wallets.
    /// Turn it on if the machine has those to spare. See `journal/trust-in-quay.md`.
    pub always_full: bool,
    /// Whether it attests to a state that its owner accepted with `accept-snapshot`, and to which no
    /// other operator has attested.
    ///
    /// That ends every other operator's quarantine, and lets them be light again. It is off by default
    /// because all of them would then take this one owner's word. Turn it on if every operator has
    /// missed the same blocks, and their owners agree that Quay is honest. See
    /// `journal/trust-in-quay.md`.
    pub attest_after_consent: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            stagger_ms: 200,
            coins: 32,
            lot_per_fee: 10_000,
            idle_credit_blocks: 144,
            payout_fee_max: Amount::ONE_BTC,
            bump_max_percent: 10,
            bump_max: Amount::from_int_btc(2),
            bump_extra_max: Amount::from_int_btc(100),
            reserve_coins: 16,
            doubt_ms: 8_000,
            unsealed_blocks: 2_016,
            retired_keys: Vec::new(),
            resume_after: Vec::new(),
            always_full: false,
            attest_after_consent: false,
        }
    }
}

use bitcoin::{
    Amount, TapLeafHash, TapSighashType, Transaction, TxOut, XOnlyPublicKey,
    sighash::{Prevouts, SighashCache},
    transaction::Version,
};
use signing::{Message, Signature};

use super::stamp::Stamp;
use crate::{ClaimTag, Claimant, Context, Covenant, Draft, Error, Lot, OperatorId};

/// The fee at step 0.
const LEAST_FEE_UNITS: u64 = 512;
/// The last step pays about 4 coins.
const FEE_STEPS: u8 = 40;

/// Prompt Take: lot → its claimant's wallet, by the lot's Redeem leaf and with no timelock.
///
/// Quay seals it once the claimant's Release is buried. It spends no connector or receipt, so only
/// its txid shows that it settles that claim. Its payee is therefore fixed, and its fee is one of a
/// few steps: any copy of Quay can derive every such txid, even on the other side of a fork. See
/// `journal/prompt-takes.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PromptTake {
    /// The claimant.
    pub operator: OperatorId,
    /// Which fee it pays. Every two steps double the fee.
    pub fee_step: u8,
}

impl PromptTake {
    /// An operator's prompt Takes of a lot of this value, cheapest first. None pays over half of
    /// the lot.
    pub fn all(operator: OperatorId, lot_value: Amount) -> impl Iterator<Item = Self> {
        let all = (0..FEE_STEPS).map(move |fee_step| Self { operator, fee_step });
        all.take_while(move |take| take.fee() <= lot_value / 2)
    }

    /// What it pays the miner.
    pub fn fee(self) -> Amount {
        let step = self.fee_step.min(FEE_STEPS);
        Amount::from_sat((LEAST_FEE_UNITS / 2 * u64::from(2 + step % 2)) << (step / 2))
    }

    /// The seal and the operator sign it. `context` and `covenant` are the lot's.
    pub fn draft(self, context: &Context, covenant: &Covenant, lot: &Lot) -> Result<Draft, Error> {
        if !Self::all(self.operator, lot.value).any(|take| take == self) {
            return Err(Error::InsufficientFunds { available: lot.value / 2, needed: self.fee() });
        }
        let tag = ClaimTag { lot: lot.number, claimant: Claimant::Operator(self.operator) };
        let (lock_time, sequence) = Stamp::PromptTake.write(tag.to_bits()?);
        let input = covenant.lot().spend_by_seal(lot.coin(), self.operator)?;
        let output = context.wallet(self.operator)?.holding(lot.value - self.fee());
        Draft::new(Version::TWO, lock_time, vec![input.with_sequence(sequence)], vec![output])
    }

    /// The claim that a transaction shaped like a prompt Take says it settles. Anyone can write
    /// any tag.
    pub fn tag_of(transaction: &Transaction) -> Option<ClaimTag> {
        let ([input], [_]) = (&transaction.input[..], &transaction.output[..]) else { return None };
        Stamp::PromptTake.read(transaction.lock_time, input.sequence).map(ClaimTag::from_bits)
    }

    /// The operator's key in the leaf that such a transaction spends by. If the transaction is
    /// mined and its input is a lot, then that key has signed.
    pub fn key_of(transaction: &Transaction) -> Option<XOnlyPublicKey> {
        Self::tag_of(transaction)?;
        let leaf = transaction.input[0].witness.taproot_leaf_script()?;
        let first = leaf.script.instructions().next()?.ok()?;
        XOnlyPublicKey::from_slice(first.push_bytes()?.as_bytes()).ok()
    }

    /// Whether `key` signed this prompt Take of `spent`. It serves a caller that can't tell whether
    /// `spent` is a lot.
    pub fn is_signed_by(transaction: &Transaction, spent: &TxOut, key: XOnlyPublicKey) -> bool {
        let verify = || {
            Self::key_of(transaction).filter(|named| *named == key)?;
            let witness = &transaction.input[0].witness;
            let leaf = witness.taproot_leaf_script()?;
            let sighash = SighashCache::new(transaction).taproot_script_spend_signature_hash(
                0,
                &Prevouts::All(&[spent]),
                TapLeafHash::from_script(leaf.script, leaf.version),
                TapSighashType::Default,
            );
            let message = Message { sighash: sighash.ok()?, tweak: None };
            let signature = Signature::from_slice(witness.third_to_last()?).ok()?;
            signing::verify(&key, &[message], &[signature]).ok()
        };
        verify().is_some()
    }
}

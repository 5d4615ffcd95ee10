//! Whether a transaction's witnesses satisfy the outputs that it spends.
//!
//! A taproot output is spent by its key or by a leaf that is exactly Miniscript. Older kinds of output
//! run on a small stack machine. Whatever is accepted here is valid in Bitcoin too.
//!
//! `miniscript`'s interpreter explains spends that are known to be valid; it is not a validator.
//! The rules that it leaves out are checked around it, each with an error of its own.

mod ecdsa;
mod machine;

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Message, Secp256k1, VerifyOnly};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::{ControlBlock, LeafVersion};
use bitcoin::{Script, TapLeafHash, Transaction, TxIn, TxOut, XOnlyPublicKey, taproot};
use miniscript::interpreter::{Interpreter, KeySigPair, SatisfiedConstraint};
use miniscript::{Miniscript, Tap};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::LazyLock;

/// Inputs that share one sighash cache and one thread. Each cache hashes the whole transaction
/// once, which is small beside this many signature checks.
const INPUTS_PER_TASK: usize = 64;

/// Bitcoin allows 1,000 stack items. Miniscript nests at most 402 deep and keeps at most one
/// value a level, so a witness of this size can't reach that limit.
const MAX_WITNESS_ITEMS: usize = 500;

const ANCHOR_SCRIPT: [u8; 4] = [0x51, 0x02, 0x4e, 0x73];

static SECP: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

/// Why a transaction's scripts fail.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("input {input}: {reason}")]
pub struct ScriptError {
    /// The first input that fails.
    pub input: usize,
    /// What is wrong with it.
    pub reason: Reason,
}

/// What is wrong with one input.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Reason {
    #[error("there must be exactly one spent output for each input")]
    PrevoutCount,
    #[error("no output of this kind can be spent")]
    Unspendable,
    #[error("the script signature holds something other than the pushes that its output needs")]
    ScriptSignature,
    #[error("the script is not the one that the output commits to")]
    AnotherScript,
    #[error("{0} is beyond signatures, hashlocks and timelocks")]
    Opcode(String),
    #[error("the script or its stack is too large")]
    TooLarge,
    #[error("the witness has the wrong number of items")]
    WitnessItems,
    #[error("an annex is not supported")]
    Annex,
    #[error("the control block is malformed or its leaf version is unknown")]
    ControlBlock,
    #[error("the leaf is not Miniscript: {0}")]
    NotMiniscript(String),
    #[error("the script is not in its one minimal encoding")]
    NonMinimalScript,
    #[error("the default sighash type must be left out of a signature, not written as 0x00")]
    ExplicitDefaultSighash,
    #[error("the signature or its key is invalid")]
    Signature,
    #[error("a relative timelock needs transaction version 2 or later")]
    RelativeLockInVersionOne,
    #[error("an absolute timelock needs a sequence that is not final")]
    AbsoluteLockWithFinalSequence,
    #[error("the witness does not satisfy the script: {0}")]
    Unsatisfied(String),
}

/// Whether anyone can spend this output with an empty witness.
pub fn is_anchor(script: &Script) -> bool {
    script.as_bytes() == ANCHOR_SCRIPT
}

/// Checks every input of `transaction`; `prevouts` are the outputs that it spends, in order.
///
/// As in Bitcoin, this compares a script's timelocks with the transaction's own fields. Whether
/// those fields have matured is the chain's question.
pub fn verify(transaction: &Transaction, prevouts: &[TxOut]) -> Result<(), ScriptError> {
    let count = transaction.input.len();
    if count <= INPUTS_PER_TASK {
        return verify_inputs(transaction, prevouts, 0..count);
    }
    let starts = (0..count).into_par_iter().step_by(INPUTS_PER_TASK);
    let check = |start| verify_inputs(transaction, prevouts, start..start + INPUTS_PER_TASK).err();
    starts.find_map_first(check).map_or(Ok(()), Err)
}

/// `verify` for those of the transaction's inputs that are in the range.
pub fn verify_inputs(
    transaction: &Transaction,
    prevouts: &[TxOut],
    inputs: Range<usize>,
) -> Result<(), ScriptError> {
    let count = transaction.input.len();
    if prevouts.len() != count {
        return Err(ScriptError { input: count.min(prevouts.len()), reason: Reason::PrevoutCount });
    }
    let mut spend = Spend { transaction, prevouts, sighashes: SighashCache::new(transaction) };
    (inputs.start..inputs.end.min(count))
        .try_for_each(|input| spend.check(input).map_err(|reason| ScriptError { input, reason }))
}

struct Spend<'a> {
    transaction: &'a Transaction,
    prevouts: &'a [TxOut],
    sighashes: SighashCache<&'a Transaction>,
}

impl Spend<'_> {
    fn check(&mut self, index: usize) -> Result<(), Reason> {
        let input = &self.transaction.input[index];
        let script = &self.prevouts[index].script_pubkey;
        if script.is_p2sh() || script.is_p2pkh() || script.is_p2pk() {
            self.check_legacy(index, script)
        } else if !input.script_sig.is_empty() {
            Err(Reason::ScriptSignature)
        } else if script.is_p2tr() {
            match input.witness.len() {
                1 => self.check_key_path(index, &input.witness[0]),
                2..=MAX_WITNESS_ITEMS => self.check_leaf(index, input),
                _ => Err(Reason::WitnessItems),
            }
        } else if script.is_p2wpkh() || script.is_p2wsh() {
            self.check_version_zero(index, script)
        } else if is_anchor(script) {
            require(input.witness.is_empty(), Reason::WitnessItems)
        } else {
            Err(Reason::Unspendable)
        }
    }

    fn check_key_path(&mut self, index: usize, signature: &[u8]) -> Result<(), Reason> {
        refuse_explicit_default(signature)?;
        let key = XOnlyPublicKey::from_slice(&self.prevouts[index].script_pubkey.as_bytes()[2..]);
        match (key, taproot::Signature::from_slice(signature)) {
            (Ok(key), Ok(signature)) => {
                require(self.signs(index, None, &key, &signature), Reason::Signature)
            }
            _ => Err(Reason::Signature),
        }
    }

    fn check_leaf(&mut self, index: usize, input: &TxIn) -> Result<(), Reason> {
        let leaf = Some(read_leaf(input)?);
        let (version, lock_time) = (self.transaction.version, self.transaction.lock_time);
        let unsatisfied =
            |error: miniscript::interpreter::Error| Reason::Unsatisfied(error.to_string());
        let interpreter = Interpreter::from_txdata(
            &self.prevouts[index].script_pubkey,
            &input.script_sig,
            &input.witness,
            input.sequence,
            lock_time,
        )
        .map_err(unsatisfied)?;
        let check_signature = |pair: &KeySigPair| {
            pair.as_schnorr()
                .is_some_and(|(key, signature)| self.signs(index, leaf, &key, &signature))
        };
        for constraint in interpreter.iter_custom(Box::new(check_signature)) {
            match constraint.map_err(unsatisfied)? {
                SatisfiedConstraint::RelativeTimelock { .. } => {
                    require(version.0 >= 2, Reason::RelativeLockInVersionOne)?;
                }
                SatisfiedConstraint::AbsoluteTimelock { .. } => require(
                    input.sequence.enables_absolute_lock_time(),
                    Reason::AbsoluteLockWithFinalSequence,
                )?,
                _ => {}
            }
        }
        Ok(())
    }

    fn signs(
        &mut self,
        index: usize,
        leaf: Option<TapLeafHash>,
        key: &XOnlyPublicKey,
        signature: &taproot::Signature,
    ) -> bool {
        // Miniscript has no code separator, which BIP 342 writes as this position.
        let leaf = leaf.map(|hash| (hash, u32::MAX));
        let prevouts = Prevouts::All(self.prevouts);
        self.sighashes
            .taproot_signature_hash(index, &prevouts, None, leaf, signature.sighash_type)
            .is_ok_and(|sighash| {
                let message = Message::from_digest(sighash.to_byte_array());
                SECP.verify_schnorr(&signature.signature, &message, key).is_ok()
            })
    }
}

/// Checks the form of a script-path witness of at least two items, and returns its leaf's hash.
fn read_leaf(input: &TxIn) -> Result<TapLeafHash, Reason> {
    let witness = &input.witness;
    require(witness.taproot_annex().is_none(), Reason::Annex)?;
    let arguments = witness.len() - 2;
    let control =
        ControlBlock::decode(&witness[arguments + 1]).map_err(|_| Reason::ControlBlock)?;
    require(control.leaf_version == LeafVersion::TapScript, Reason::ControlBlock)?;
    let script = Script::from_bytes(&witness[arguments]);
    let parsed = Miniscript::<XOnlyPublicKey, Tap>::decode_consensus(script)
        .map_err(|error| Reason::NotMiniscript(error.to_string()))?;
    // The interpreter checks the commitment against its own encoding, not the witness's bytes.
    require(parsed.encode() == *script, Reason::NonMinimalScript)?;
    // Miniscript's only 65-byte arguments are signatures.
    witness.iter().take(arguments).try_for_each(refuse_explicit_default)?;
    Ok(TapLeafHash::from_script(script, LeafVersion::TapScript))
}

fn refuse_explicit_default(signature: &[u8]) -> Result<(), Reason> {
    require(signature.len() != 65 || signature[64] != 0, Reason::ExplicitDefaultSighash)
}

fn require(holds: bool, reason: Reason) -> Result<(), Reason> {
    if holds { Ok(()) } else { Err(reason) }
}

//! Spends of the outputs from before taproot: which script runs, on what, and what is signed.

use super::machine::{Item, Machine, pushed};
use super::{MAX_WITNESS_ITEMS, Reason, SECP, Spend, require};
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Message;
use bitcoin::{PublicKey, Script, ScriptBuf, ecdsa};

/// The most that Bitcoin relays, which is room for a 15-of-15 multisig.
const SCRIPT_SIGNATURE_BYTES_MAX: usize = 1_650;

impl Spend<'_> {
    /// An output that is no witness program itself, though it may wrap one.
    pub(super) fn check_legacy(&mut self, index: usize, output: &Script) -> Result<(), Reason> {
        let input = &self.transaction.input[index];
        let mut stack = pushes(&input.script_sig)?;
        let script = match output.is_p2sh() {
            true => ScriptBuf::from(stack.pop().ok_or(Reason::ScriptSignature)?),
            false => output.into(),
        };
        require(!output.is_p2sh() || script.to_p2sh() == *output, Reason::AnotherScript)?;
        if script.is_witness_program() {
            require(stack.is_empty(), Reason::ScriptSignature)?;
            return self.check_version_zero(index, &script);
        }
        require(input.witness.is_empty(), Reason::WitnessItems)?;
        let sighashes = &self.sighashes;
        // Bitcoin would cut a signature out of the script that it signs, so it may not be there.
        let is_in_script = |it: &[u8]| script.as_bytes().windows(it.len()).any(|part| part == it);
        let signs = |bytes: &[u8], key: &[u8]| {
            is_valid(bytes, key, |signature| {
                let kind = signature.sighash_type.to_u32();
                let sighash = sighashes.legacy_signature_hash(index, &script, kind).ok()?;
                (!is_in_script(bytes)).then(|| sighash.to_byte_array())
            })
        };
        Machine::new(self.transaction, index, stack, signs).run(&script)
    }

    /// A witness program of version 0, bare or wrapped.
    pub(super) fn check_version_zero(
        &mut self,
        index: usize,
        program: &Script,
    ) -> Result<(), Reason> {
        let witness = &self.transaction.input[index].witness;
        require(witness.len() <= MAX_WITNESS_ITEMS, Reason::WitnessItems)?;
        let mut stack = witness.to_vec();
        let script = if let Some(script) = program.p2wpkh_script_code() {
            require(stack.len() == 2, Reason::WitnessItems)?;
            script
        } else {
            require(program.is_p2wsh(), Reason::Unspendable)?;
            let script = ScriptBuf::from(stack.pop().ok_or(Reason::WitnessItems)?);
            require(script.to_p2wsh() == *program, Reason::AnotherScript).map(|()| script)?
        };
        let (sighashes, value) = (&mut self.sighashes, self.prevouts[index].value);
        let signs = |bytes: &[u8], key: &[u8]| {
            let is_compressed = key.len() == 33;
            is_compressed
                && is_valid(bytes, key, |signature| {
                    let kind = signature.sighash_type;
                    Some(
                        sighashes
                            .p2wsh_signature_hash(index, &script, value, kind)
                            .ok()?
                            .to_byte_array(),
                    )
                })
        };
        Machine::new(self.transaction, index, stack, signs).run(&script)
    }
}

fn pushes(script_signature: &Script) -> Result<Vec<Item>, Reason> {
    require(script_signature.len() <= SCRIPT_SIGNATURE_BYTES_MAX, Reason::TooLarge)?;
    let items = script_signature.instructions_minimal().map(|instruction| {
        pushed(instruction.map_err(|_| Reason::ScriptSignature)?)?.ok_or(Reason::ScriptSignature)
    });
    let items: Vec<_> = items.collect::<Result<_, _>>()?;
    require(items.len() <= MAX_WITNESS_ITEMS, Reason::TooLarge).map(|()| items)
}

fn is_valid(
    signature: &[u8],
    key: &[u8],
    sighash: impl FnOnce(&ecdsa::Signature) -> Option<[u8; 32]>,
) -> bool {
    let (Ok(signature), Ok(key)) =
        (ecdsa::Signature::from_slice(signature), PublicKey::from_slice(key))
    else {
        return false;
    };
    sighash(&signature).is_some_and(|sighash| {
        SECP.verify_ecdsa(&Message::from_digest(sighash), &signature.signature, &key.inner).is_ok()
    })
}

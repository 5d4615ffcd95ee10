//! Reading a PSBT that an outside wallet has signed (BIP 174, 370 and 371).

mod v2;

use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{
    Amount, EcdsaSighashType, Psbt, TapSighashType, Transaction, TxOut, Witness,
    hex::FromHex,
    key::Secp256k1,
    sighash::{Prevouts, SighashCache},
};
use miniscript::{
    interpreter::{Interpreter, KeySigPair},
    psbt::PsbtExt,
};

/// A transaction in which every signature is good, and covers all of it.
#[derive(Debug)]
pub struct Signed {
    /// Ready to send.
    pub transaction: Transaction,
    /// The outputs that it spends, in order.
    pub spent: Vec<TxOut>,
    /// What it pays the miner.
    pub fee: Amount,
}

/// Why a PSBT can't be sent.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum PsbtError {
    #[error("that is not a PSBT of version 0 or 2, in base64, hexadecimal or binary")]
    Format,
    #[error("input {0} of the PSBT has no good signature that covers the whole transaction")]
    Signature(usize),
    #[error("the PSBT doesn't show what it spends, or its fee is absurd")]
    Fee,
}

impl Signed {
    /// Finalizes the inputs that the signer hasn't, and checks them all.
    pub fn in_psbt(given: &[u8]) -> Result<Self, PsbtError> {
        let mut psbt = decode(given).ok_or(PsbtError::Format)?;
        let spent = psbt.iter_funding_utxos().map(|it| it.cloned());
        let spent = spent.collect::<Result<Vec<_>, _>>().map_err(|_| PsbtError::Fee)?;
        let fee = psbt.fee().map_err(|_| PsbtError::Fee)?;
        let secp = Secp256k1::verification_only();
        for index in 0..psbt.inputs.len() {
            let input = &mut psbt.inputs[index];
            if input.final_script_witness.is_some() || input.final_script_sig.is_some() {
                continue;
            }
            // Miniscript hashes every input again for each that it finalizes or checks.
            if let Some(signature) = &input.tap_key_sig {
                input.final_script_witness = Some(Witness::p2tr_key_spend(signature));
            } else {
                psbt.finalize_inp_mut(&secp, index).map_err(|_| PsbtError::Signature(index))?;
            }
        }
        let transaction = psbt.extract_tx().map_err(|_| PsbtError::Fee)?;
        let signed = Self { transaction, spent, fee };
        let hashes = &mut SighashCache::new(&signed.transaction);
        match (0..signed.spent.len()).find(|index| !signed.is_satisfied(*index, hashes)) {
            Some(index) => Err(PsbtError::Signature(index)),
            None => Ok(signed),
        }
    }

    /// A signature of any other type would let someone change the payment after it was reviewed.
    fn is_satisfied(&self, index: usize, hashes: &mut SighashCache<&Transaction>) -> bool {
        let (transaction, input) = (&self.transaction, &self.transaction.input[index]);
        let Ok(interpreter) = Interpreter::from_txdata(
            &self.spent[index].script_pubkey,
            &input.script_sig,
            &input.witness,
            input.sequence,
            transaction.lock_time,
        ) else {
            return false;
        };
        let (secp, spent) = (Secp256k1::verification_only(), Prevouts::All(&self.spent));
        let is_good = |pair: &KeySigPair| {
            let covers_all = match pair {
                KeySigPair::Ecdsa(_, it) => it.sighash_type == EcdsaSighashType::All,
                KeySigPair::Schnorr(_, it) => {
                    matches!(it.sighash_type, TapSighashType::Default | TapSighashType::All)
                }
            };
            let is_true = match pair {
                KeySigPair::Schnorr(key, it) if interpreter.is_taproot_v1_key_spend() => hashes
                    .taproot_key_spend_signature_hash(index, &spent, it.sighash_type)
                    .is_ok_and(|hash| key.verify(&secp, &hash.into(), &it.signature).is_ok()),
                _ => interpreter.verify_sig(&secp, transaction, index, &spent, pair),
            };
            covers_all && is_true
        };
        interpreter.iter_custom(Box::new(is_good)).all(|it| it.is_ok())
    }
}

/// A PSBT is binary, or that in base64 or hexadecimal. Each form begins with its own magic.
fn decode(given: &[u8]) -> Option<Psbt> {
    let bytes = match str::from_utf8(given) {
        // Binary has 0xff, which UTF-8 never does.
        Err(_) => given.to_vec(),
        Ok(text) => {
            let text = String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace());
            Vec::from_hex(&text).ok().or_else(|| BASE64_STANDARD.decode(&text).ok())?
        }
    };
    let psbt = Psbt::deserialize(&v2::as_v0(&bytes).unwrap_or(bytes)).ok()?;
    (!psbt.inputs.is_empty()).then_some(psbt)
}

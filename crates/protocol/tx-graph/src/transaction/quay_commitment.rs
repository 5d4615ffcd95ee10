use bitcoin::{Amount, ScriptBuf, Transaction, TxOut, opcodes::all::OP_RETURN};
use serde::{Deserialize, Serialize};

use crate::{Coin, Context, Draft, Error, fee};

/// The first bytes of a Quay commitment's data.
const TAG: [u8; 4] = *b"quay";
/// The tag, a height and a digest.
const DATA_BYTES: usize = TAG.len() + 8 + 32;

/// Quay commitment: baton → next baton, and an `OP_RETURN` that names a Quay block. It shows on
/// Keelchain that Quay had that block, so that sequencers on old disks can tell that they lack it.
///
/// The seal alone spends its only spendable output, so nobody else can pin it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuayCommitment {
    /// The block's height.
    pub height: u64,
    /// The block's digest.
    pub digest: [u8; 32],
    /// What the next baton holds. The rest of the old baton is the fee.
    pub next_baton_value: Amount,
}

impl QuayCommitment {
    /// The transaction that spends `baton`. Both batons are under the seal of `context`.
    pub fn draft(&self, baton: Coin, context: &Context) -> Result<Draft, Error> {
        fee::less(baton.value, self.next_baton_value)?;
        let mut data = [0; DATA_BYTES];
        data.copy_from_slice(&[&TAG[..], &self.height.to_be_bytes(), &self.digest].concat());
        let named = TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(data) };
        let outputs = vec![context.baton().holding(self.next_baton_value), named];
        Draft::v3(vec![context.baton().spend(baton)], outputs)
    }

    /// What `transaction` says, if it has the form of a Quay commitment. Anyone can copy that form, so
    /// the caller must check that it spends a baton.
    pub fn read(transaction: &Transaction) -> Option<Self> {
        let ([_], [next_baton, named]) = (&transaction.input[..], &transaction.output[..]) else {
            return None;
        };
        let start = [OP_RETURN.to_u8(), DATA_BYTES as u8];
        let data = named.script_pubkey.as_bytes().strip_prefix(&start)?.strip_prefix(&TAG)?;
        let (height, digest) = data.split_first_chunk()?;
        Some(Self {
            height: u64::from_be_bytes(*height),
            digest: digest.try_into().ok()?,
            next_baton_value: next_baton.value,
        })
    }
}

//! One requirement of a script path.

use bitcoin::{
    XOnlyPublicKey,
    opcodes::all::{
        OP_CHECKSIG, OP_CHECKSIGADD, OP_CLTV, OP_CSV, OP_EQUAL, OP_EQUALVERIFY, OP_NUMEQUAL,
        OP_SHA256, OP_SIZE,
    },
    script::Builder,
};
use signing::Signature;

pub(crate) const SIGNATURE_BYTES: usize = 64;

/// One thing that a script path demands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// This key's signature.
    Key(XOnlyPublicKey),
    /// The signatures of this many of these keys.
    Threshold(usize, Vec<XOnlyPublicKey>),
    /// The output is this many blocks old.
    Older(u16),
    /// The chain is higher than this.
    After(u32),
    /// The 32 bytes that have this SHA-256.
    Sha256 {
        /// What the script holds.
        hash: [u8; 32],
        /// What a spender shows. It is no part of the script.
        preimage: Option<[u8; 32]>,
    },
}

impl Condition {
    pub(crate) fn push(&self, script: Builder) -> Builder {
        match self {
            Self::Key(key) => script.push_x_only_key(key).push_opcode(OP_CHECKSIG),
            Self::Threshold(threshold, keys) => {
                let checks = std::iter::once(OP_CHECKSIG).chain(std::iter::repeat(OP_CHECKSIGADD));
                let script = keys.iter().zip(checks).fold(script, |script, (key, check)| {
                    script.push_x_only_key(key).push_opcode(check)
                });
                script.push_int(*threshold as i64).push_opcode(OP_NUMEQUAL)
            }
            Self::Older(blocks) => script.push_int(i64::from(*blocks)).push_opcode(OP_CSV),
            Self::After(height) => script.push_int(i64::from(*height)).push_opcode(OP_CLTV),
            Self::Sha256 { hash, .. } => {
                let sized = script.push_opcode(OP_SIZE).push_int(32).push_opcode(OP_EQUALVERIFY);
                sized.push_opcode(OP_SHA256).push_slice(hash).push_opcode(OP_EQUAL)
            }
        }
    }

    /// How many signatures it takes, and from which keys.
    pub(crate) fn signers(&self) -> (usize, &[XOnlyPublicKey]) {
        match self {
            Self::Key(key) => (1, std::slice::from_ref(key)),
            Self::Threshold(threshold, keys) => (*threshold, keys),
            Self::Older(_) | Self::After(_) | Self::Sha256 { .. } => (0, &[]),
        }
    }

    /// The number of stack items that satisfy it, and their size with their length prefixes.
    pub(crate) fn stack_size(&self) -> (usize, usize) {
        if let Self::Sha256 { hash, .. } = self {
            return (1, 1 + hash.len());
        }
        let (threshold, keys) = self.signers();
        (keys.len(), keys.len() + threshold * SIGNATURE_BYTES)
    }

    /// The stack items, bottom first. A threshold takes exactly its number of signatures.
    pub(crate) fn stack(
        &self,
        signature_of: impl Fn(&XOnlyPublicKey) -> Option<Signature>,
    ) -> Option<Vec<Vec<u8>>> {
        if let Self::Sha256 { preimage, .. } = self {
            return Some(vec![(*preimage)?.to_vec()]);
        }
        let (mut wanted, keys) = self.signers();
        let mut stack = vec![Vec::new(); keys.len()];
        for (item, key) in stack.iter_mut().rev().zip(keys) {
            if let Some(signature) = signature_of(key).filter(|_| wanted > 0) {
                *item = signature.serialize().to_vec();
                wanted -= 1;
            }
        }
        (wanted == 0).then_some(stack)
    }
}

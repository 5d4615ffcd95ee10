//! What a funding leaves on Keelchain, so that the funder's words alone find its refund. No I/O.
//!
//! After the swap's own output comes dust to an address of the funder's that is never spent, and then an
//! `OP_RETURN` with the lock's id, the claim's node and the refund's height.

use bitcoin::{
    Amount, ScriptBuf, TapNodeHash, Transaction, TxOut, XOnlyPublicKey, hashes::Hash,
    script::PushBytesBuf,
};
use quay_state::RequestId;
use tx_graph::output::KeyOutput;

use super::swap::{Side, Swap};

pub(super) const MARKER_VOUT: u32 = 1;

pub(super) fn marker_script(refund_key: XOnlyPublicKey) -> ScriptBuf {
    KeyOutput::swap_marker(refund_key).script_pubkey().into()
}

impl Swap {
    /// What its funding pays, before any change.
    pub fn funding_outputs(&self) -> [TxOut; 3] {
        let data = [&self.lock.0[..], &self.claim[..], &self.refund_height.to_be_bytes()].concat();
        let data = PushBytesBuf::try_from(data).expect("68 bytes can be pushed");
        [
            self.output().holding(self.amount),
            TxOut::minimal_non_dust(marker_script(self.refund_key)),
            TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(data) },
        ]
    }

    /// The swap that `funding` is of, if `refund_key` can take it back.
    pub fn of_funding(funding: &Transaction, refund_key: XOnlyPublicKey) -> Option<Self> {
        let outputs = funding.output.first_chunk::<3>()?;
        let (lock, rest) = outputs[2].script_pubkey.as_bytes().get(2..)?.split_first_chunk()?;
        let (claim, height) = rest.split_first_chunk()?;
        let swap = Self {
            lock: RequestId(*lock),
            amount: outputs[0].value,
            refund_height: u32::from_be_bytes(height.try_into().ok()?),
            confirmations: 1,
            coin: funding.input.first()?.previous_output,
            claim: TapNodeHash::from_byte_array(*claim),
            refund_key,
            side: Side::Funder { has_agreed: true, secret: None },
        };
        (swap.funding_outputs() == *outputs).then_some(swap)
    }
}

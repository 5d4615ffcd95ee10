//! Pinning: making others' transactions dear to replace, or not worth mining.

use bitcoin::{Amount, TxOut, opcodes::all::OP_RETURN};
use quay_state::State;
use quay_state::bridge::Payer;
use tx_graph::{Draft, Input};

use crate::{Bribe, Gang};

/// The most that version 3 allows a child.
const CHILD_VBYTES_MAX: u64 = 1_000;
/// Long enough that more doesn't lengthen its own length.
const TRIAL_PADDING_BYTES: usize = 300;

/// An output that holds nothing, with a script of this size.
pub(crate) fn padding(bytes: usize) -> TxOut {
    let mut script = vec![0; bytes];
    script[0] = OP_RETURN.to_u8();
    TxOut { value: Amount::ZERO, script_pubkey: script.into() }
}

/// `change`, after an `OP_RETURN` that carries `bytes` bytes.
pub fn padded(change: TxOut, bytes: usize) -> Vec<TxOut> {
    vec![padding(1 + bytes), change]
}

/// The largest child that the v3 parent of `input` can have. `kept` are its outputs that hold coins.
pub fn ballast(input: Input, kept: &[TxOut]) -> Result<Draft, tx_graph::Error> {
    let with = |bytes| Draft::v3(vec![input.clone()], [kept, &[padding(bytes)]].concat());
    let room = CHILD_VBYTES_MAX - with(TRIAL_PADDING_BYTES)?.vbytes();
    with(TRIAL_PADDING_BYTES + room as usize)
}

/// Side payments against all that outsiders may settle a batch with. Quay shows their ids before
/// they are sealed. One member pays for each batch, so the gang as a whole keeps to the limit.
pub fn payouts_to_keep_out(state: &State, gang: &Gang) -> Vec<Bribe> {
    let members = gang.members.len().max(1) as u64;
    let own = state.batches.iter().filter(|(id, _)| id.0 % members == gang.place() as u64);
    let is_outsiders = |payer: &Payer| match payer {
        Payer::Operator(by, _) => !gang.accomplices.contains(by),
        Payer::EscapeOutput(..) | Payer::Nobody(_) => true,
    };
    let mut bribes = Vec::new();
    for (id, _) in own.filter(|(_, batch)| batch.mined.is_none()) {
        for (txid, _) in state.attempts_at(*id).filter(|(_, it)| is_outsiders(&it.payer)) {
            let draft = state.approved_attempt(*id, txid);
            bribes.extend(draft.map(|draft| gang.against(txid, draft.vbytes())));
        }
    }
    bribes
}

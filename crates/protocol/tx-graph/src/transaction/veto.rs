//! Veto: Take connector → anchor. It kills an operator's claim or an Escape, with the stake as its
//! fee.
//!
//! The covenant's signature fixes it. If the objectors could spend the Take connector freely, they
//! could keep the stake, or hold a real veto out of the mempool with a spend that is never mined.

use bitcoin::{Amount, ScriptBuf, TxOut, opcodes::all::OP_RETURN};

use crate::{Draft, Error, Input, output::anchor};

pub(crate) fn draft(take_connector: Input) -> Result<Draft, Error> {
    // One input and an anchor come to 64 bytes without witnesses, a size that is never relayed.
    let script_pubkey = ScriptBuf::builder().push_opcode(OP_RETURN).into_script();
    let padding = TxOut { value: Amount::ZERO, script_pubkey };
    Draft::v3(vec![take_connector], vec![anchor::output(), padding])
}

/// Where a Veto leaves the stake output of the lot's next Escape.
pub(crate) const SPARE_VOUT: u32 = 1;

/// The Veto of an Escape that is not its lot's last. It burns only that Escape's share of the stake.
pub(crate) fn leaving(spare: TxOut, take_connector: Input) -> Result<Draft, Error> {
    Draft::v3(vec![take_connector], vec![anchor::output(), spare])
}

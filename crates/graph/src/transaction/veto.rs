//! Veto: gate → anchor. It kills an operator's claim or an Escape, with the stake as its fee.
//!
//! The covenant's signature fixes it. If the objectors could spend the gate freely, they could
//! keep the stake, or hold a real veto out of the mempool with a spend that is never mined.

use crate::{Draft, Error, Input, output::anchor};

pub(crate) fn draft(gate: Input) -> Result<Draft, Error> {
    Draft::v3(vec![gate], vec![anchor::output()])
}

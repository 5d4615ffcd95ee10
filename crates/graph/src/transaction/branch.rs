//! Branch: a node of a seed tree → its children, anchor.
//!
//! Graphs are signed for its id, so its fee is fixed and only the anchor can add to it. It is
//! version 2, so that a whole path from the root can be mined in one block.

use bitcoin::{Amount, TxOut};
use params::ANCHOR_VALUE;

use crate::{Claimant, Coin, Context, Draft, Error, fee, output::anchor};

/// Four children cost 84 vbytes a seed when all are used; two would cost 167 and eight 61, but
/// eight would make the path to a lone seed longer in bytes.
pub(crate) const CHILDREN_MAX: u64 = 4;

pub(crate) fn draft(
    context: &Context,
    owner: Claimant,
    node: Coin,
    children: &[Amount],
) -> Result<Draft, Error> {
    Draft::v2(vec![context.spend_seed(owner, node)?], outputs(context, owner, children)?)
}

/// What a node holds beyond its children: the anchor, and the normal fee of a full branch.
pub(crate) fn cost(context: &Context, owner: Claimant) -> Result<Amount, Error> {
    let outputs = outputs(context, owner, &[Amount::ZERO; CHILDREN_MAX as usize])?;
    let vbytes = fee::vbytes(&[context.spend_seed(owner, Coin::any())?], &outputs);
    fee::sum([fee::at(context.params().normal_fee_rate, vbytes)?, ANCHOR_VALUE])
}

fn outputs(context: &Context, owner: Claimant, children: &[Amount]) -> Result<Vec<TxOut>, Error> {
    let script = context.seed_script(owner)?;
    let child = |value: &Amount| TxOut { value: *value, script_pubkey: script.into() };
    Ok(children.iter().map(child).chain([anchor::output()]).collect())
}

//! Branch: a node of a stake tree → its children, anchor.
//!
//! Graphs are signed for its txid, so its fee is fixed and only CPFP on the anchor can add to it.
//!
//! An operator's branch is version 2, so that a whole path from the root can be mined in one block.
//! Its anchor pays the operator's wallet, so nobody else can attach anything to it. Quay has no
//! wallet: its branches pay a high fee of their own, and are version 3 because anyone can spend
//! their anchor.

use bitcoin::{Amount, TxOut};
use params::DUST_VALUE;

use crate::{Claimant, Coin, Context, Draft, Error, EscapeKind, Input, fee, output::anchor};

/// Four children cost 94 vbytes for each stake output when all are used; two would cost 197 and
/// eight 65, but eight would make the path to a lone stake output longer in bytes.
pub(crate) const CHILDREN_MAX: u64 = 4;
/// The multiple of the normal rate that Quay's branches pay: about what its claim does.
const QUAY_FEE_MULTIPLE: u64 = 40;

pub(crate) fn draft(
    context: &Context,
    (owner, kind): (Claimant, EscapeKind),
    node: Coin,
    children: &[Amount],
) -> Result<Draft, Error> {
    let inputs = vec![spend(context, (owner, kind), node)?];
    let outputs = outputs(context, owner, &inputs[0], children)?;
    match owner {
        Claimant::Operator(_) => Draft::v2(inputs, outputs),
        Claimant::Quay => Draft::v3(inputs, outputs),
    }
}

/// What a node holds beyond its children: the anchor, and the fee of a full branch.
pub(crate) fn cost(
    context: &Context,
    (owner, kind): (Claimant, EscapeKind),
) -> Result<Amount, Error> {
    let input = spend(context, (owner, kind), Coin::any())?;
    let outputs = outputs(context, owner, &input, &[Amount::ZERO; CHILDREN_MAX as usize])?;
    let vbytes = fee::vbytes(&[input], &outputs);
    let multiple = if owner == Claimant::Quay { QUAY_FEE_MULTIPLE } else { 1 };
    let fee = fee::at(context.params().normal_fee_rate, vbytes * multiple)?;
    fee::sum(outputs.iter().map(|output| output.value).chain([fee]))
}

fn spend(
    context: &Context,
    (owner, kind): (Claimant, EscapeKind),
    node: Coin,
) -> Result<Input, Error> {
    match owner {
        Claimant::Operator(_) => context.spend_stake_output(owner, node),
        Claimant::Quay => Ok(context.escape_paths(kind).stake_output.spend(node)),
    }
}

fn outputs(
    context: &Context,
    owner: Claimant,
    node: &Input,
    children: &[Amount],
) -> Result<Vec<TxOut>, Error> {
    let script = node.prevout.script_pubkey.as_script();
    let child = |value: &Amount| TxOut { value: *value, script_pubkey: script.into() };
    let anchor = match owner {
        Claimant::Operator(operator) => context.wallet(operator)?.holding(DUST_VALUE),
        Claimant::Quay => anchor::output(),
    };
    Ok(children.iter().map(child).chain([anchor]).collect())
}

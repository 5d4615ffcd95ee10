//! The Keelchain outputs that a bridge starts with.

use anyhow::Context as _;
use bitcoin::{Amount, OutPoint, Script, TxOut};
use keel_client::Controls;
use quay_state::bridge::{LOT_PER_LARGE, quay_stake_outputs_at_rest};
use tx_graph::{Claimant, Coin, Context, StakeTree};

use super::Blueprint;

/// An operator funds each of its unmined Payouts from a different confirmed coin.
const COINS_AN_OPERATOR: u64 = 32;
/// A plan that fails keeps its stake outputs until its deposit ends, so a tree holds this many for
/// each lot.
const STAKE_OUTPUTS_A_LOT: u64 = 2;
const SPARE_STAKE_OUTPUTS: u64 = 2_048;
/// The most that the ledger accepts in one tree.
const STAKE_OUTPUTS_MAX: u64 = 1 << 20;
/// About a block's worth.
const OUTPUTS_A_CALL: usize = 20_000;

/// Confirmed outputs, paid by the faucet.
pub(super) struct Endowment {
    pub lots: Vec<Coin>,
    pub batons: Vec<Coin>,
    pub stake_trees: Vec<StakeTree>,
}

impl Endowment {
    /// Also gives each operator its own coins.
    pub async fn fund(
        controls: &Controls,
        blueprint: &Blueprint,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let vault = blueprint.locked
            + blueprint.bond * blueprint.operators as u64
            + blueprint.lender_coins * blueprint.lenders as u64;
        let lot_count = vault.to_sat().div_ceil(context.params().lot_max.to_sat());
        let lots = shares(context.covenant().lot().script_pubkey(), vault, lot_count);
        let baton = context.baton().holding(blueprint.settings.baton_value);
        let mut stake_trees = stake_trees(blueprint, context, &lots);

        let mut outputs = [lots.clone(), vec![baton; blueprint.lanes]].concat();
        for tree in &stake_trees {
            let script_pubkey = context.stake_script(tree.owner)?.into();
            outputs.push(TxOut { value: tree.root_value(context)?, script_pubkey });
        }
        for operator in context.roster().operators.keys() {
            let wallet = context.wallet(*operator)?.script_pubkey();
            let coins = shares(wallet, blueprint.operator_coins, COINS_AN_OPERATOR);
            outputs.extend(coins.into_iter().filter(|it| it.value >= wallet.minimal_non_dust()));
        }

        let mut coins = fund(controls, &outputs).await?.into_iter();
        let lots = coins.by_ref().take(lots.len()).collect();
        let batons = coins.by_ref().take(blueprint.lanes).collect();
        stake_trees.iter_mut().zip(coins).for_each(|(tree, root)| tree.root = root.outpoint);
        Ok(Self { lots, batons, stake_trees })
    }
}

/// Pays any number of outputs from the faucet, and mines them.
pub(super) async fn fund(controls: &Controls, outputs: &[TxOut]) -> anyhow::Result<Vec<Coin>> {
    let mut coins = Vec::with_capacity(outputs.len());
    for outputs in outputs.chunks(OUTPUTS_A_CALL) {
        let paid = controls.fund(outputs).await.context("the faucet can't fund this bridge")?;
        let paid = paid.into_iter().zip(outputs);
        coins.extend(paid.map(|(outpoint, output)| Coin { outpoint, value: output.value }));
    }
    Ok(coins)
}

fn shares(script: &Script, total: Amount, count: u64) -> Vec<TxOut> {
    let share = |nth| total / count + Amount::from_sat((nth < total.to_sat() % count).into());
    (0..count).map(|nth| TxOut { value: share(nth), script_pubkey: script.into() }).collect()
}

/// Trees with no roots yet.
fn stake_trees(blueprint: &Blueprint, context: &Context, lots: &[TxOut]) -> Vec<StakeTree> {
    let params = context.params();
    // Deposits are pooled, so lots follow their value. The spares cover the small ones.
    let new_lots = blueprint
        .deposits
        .min(blueprint.inflow.to_sat() / (params.lot_max / LOT_PER_LARGE).to_sat());
    let tree = |owner, stake_size, unused: u64| {
        let count = (lots.len() as u64 + unused).min(STAKE_OUTPUTS_MAX);
        StakeTree { owner, root: OutPoint::null(), stake_size, count: count as u32 }
    };
    let ample = new_lots * STAKE_OUTPUTS_A_LOT + SPARE_STAKE_OUTPUTS;
    let each = blueprint.stake_outputs.map_or(ample, u64::from);
    let owners = context.roster().operators.keys().copied().map(Claimant::Operator);
    let mut trees =
        Vec::from_iter(owners.map(|owner| tree(owner, params.default_stake_size(), each)));
    if !params.veto_is_on() {
        // What a bridge of this size keeps in stock. Operators front all that its growth needs.
        let stock = quay_stake_outputs_at_rest(&blueprint.settings, lots.len() as u64);
        trees.push(tree(Claimant::Quay, params.quay_stake_size(), stock));
    }
    trees
}

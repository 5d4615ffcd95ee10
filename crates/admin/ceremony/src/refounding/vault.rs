//! Following each coin of the old vault on Keelchain, to where it is now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Script, Transaction};
use quay_state::bridge::Lot;
use tx_graph::Coin;

use super::chain::Chain;
use super::mints::Mints;
use super::old_bridge::{Guard, OldBridge};

/// A coin under the old bridge's keys.
pub(super) struct OldCoin {
    pub coin: Coin,
    /// The side whose numbers `guard` and `row` use.
    pub side: usize,
    pub guard: Guard,
    /// Its row, if it is a lot that a side still lists.
    pub row: Option<Arc<Lot>>,
}

/// Where the old vault's coins are.
#[derive(Default)]
pub(super) struct Vault {
    /// Under the new bridge's script.
    pub moved: Vec<Coin>,
    pub unmoved: Vec<OldCoin>,
    /// Spent by this transaction at this height, out of the vault or within it.
    pub spent: Vec<(OldCoin, u32, Transaction)>,
    /// The value and spender of each lot whose signers no side remembers, and so nor its script.
    pub spent_unlisted: Vec<(Amount, Transaction)>,
}

impl Vault {
    /// Starts from every coin that a side lists or mourns, the lots of the Sweeps that the kept state
    /// missed, and the inputs of the `undone` transactions. It knows a coin by its script, so no
    /// state can make one up.
    pub async fn trace(
        old: &OldBridge,
        (undone, mints): (&[&Transaction], &Mints),
        new_script: &Script,
        chain: &impl Chain,
    ) -> anyhow::Result<Self> {
        let inputs = undone.iter().flat_map(|it| &it.input);
        let mut pending = BTreeSet::from_iter(inputs.map(|it| it.previous_output));
        for (&txid, sweep) in &mints.missed_sweeps {
            let lots = (0..).zip(&sweep.output).filter(|(_, it)| it.script_pubkey.is_p2tr());
            pending.extend(lots.map(|(vout, _)| OutPoint::new(txid, vout)));
        }
        let mut rows = BTreeMap::new();
        for (side, state) in old.sides.iter().enumerate() {
            for (_, lot) in state.lots.iter().filter(|(id, _)| state.graphs.contains(id)) {
                rows.entry(lot.output.outpoint).or_insert((side, lot));
            }
            pending.extend(state.lots.iter().map(|(_, lot)| lot.output.outpoint));
            pending.extend(state.escape_outputs.iter().map(|(outpoint, _)| *outpoint));
            pending.extend(state.alarms.iter().map(|(outpoint, _)| *outpoint));
        }
        let (mut vault, mut seen) = (Self::default(), BTreeSet::new());
        while let Some(outpoint) = pending.pop_first() {
            let is_new = seen.insert(outpoint);
            let Some(output) = chain.output(outpoint).await?.filter(|_| is_new) else { continue };
            let coin = Coin { outpoint, value: output.value };
            if output.script_pubkey == *new_script {
                anyhow::ensure!(
                    chain.spender(outpoint).await?.is_none(),
                    "the new founders' keys have already spent {outpoint}"
                );
                vault.moved.push(coin);
            }
            let Some((side, guard)) = old.vault_scripts.get(&output.script_pubkey).cloned() else {
                if mints.missed_sweeps.contains_key(&outpoint.txid) {
                    let spender = chain.spender(outpoint).await?;
                    vault.spent_unlisted.extend(spender.map(|(_, it)| (coin.value, it)));
                }
                continue;
            };
            let found = match rows.get(&outpoint) {
                Some(&(side, lot)) => {
                    let guard = Guard::Lot(lot.signers.clone());
                    OldCoin { coin, side, guard, row: Some(lot.clone()) }
                }
                None => OldCoin { coin, side, guard, row: None },
            };
            let Some((height, spender)) = chain.spender(outpoint).await? else {
                vault.unmoved.push(found);
                continue;
            };
            let is_vault = |it: &Script| it == new_script || old.vault_scripts.contains_key(it);
            let kept = (0..).zip(&spender.output).filter(|(_, it)| is_vault(&it.script_pubkey));
            let txid = spender.compute_txid();
            pending.extend(kept.map(|(vout, _)| OutPoint::new(txid, vout)));
            vault.spent.push((found, height, spender));
        }
        Ok(vault)
    }
}

//! Sweeps that the kept state lacks, read from Keelchain alone.
//!
//! Another side of a fork may have made one and archived its rows, or the blocks that planned it may be
//! lost. Its lots show that it was never minted for, and its inputs' addresses show whose coins they hold.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, Txid};
use quay_state::{AccountId, OutputKey};
use tx_graph::{Coin, Sweep};

use super::chain::Chain;
use super::old_bridge::OldBridge;
use super::predecessor::Predecessor;

/// Who is minted how much, for each deposit of one Sweep.
pub(super) type Shares = Vec<(OutPoint, AccountId, Amount)>;

/// The mined Sweeps that the kept state has certainly not minted for. Then the lots of those that can't
/// be minted for now either: with no graph, a lot moves only by the seal.
pub(super) async fn find(
    old: &OldBridge,
    (deed, undone): (&Predecessor, &[&Transaction]),
    chain: &impl Chain,
) -> anyhow::Result<(BTreeMap<Txid, Shares>, Vec<Coin>)> {
    let (kept, lot_scripts) = (old.kept(), old.lot_scripts()?);
    let listed = old.sides.iter().flat_map(|it| it.lots.iter().map(|(_, lot)| lot.output.outpoint));
    let mut lots = BTreeSet::from_iter(listed.chain(deed.stray_lots.iter().copied()));
    lots.retain(|it| !kept.watches.contains(it));
    for input in undone.iter().flat_map(|it| &it.input) {
        lots.remove(&input.previous_output);
    }
    let (mut found, mut unmovable) = (BTreeMap::new(), Vec::new());
    for lot in lots {
        // A state watches each lot that it has minted for, until it settles that lot's spend.
        let may_be_settled = chain.spender(lot).await?.is_some_and(|(height, spender)| {
            let txid = spender.compute_txid();
            height <= kept.keelchain().buried.height.0
                || kept.settled.iter().any(|(_, it)| it.txids.contains(&txid))
        });
        if !may_be_settled
            && !found.contains_key(&lot.txid)
            && let Some((height, sweep)) = chain.mined(lot.txid).await?
            && sweep
                .output
                .get(lot.vout as usize)
                .is_some_and(|it| lot_scripts.contains(&it.script_pubkey))
            && Sweep::due_of(&sweep).is_none_or(|due| height <= due.0)
        {
            let shares = shares(old, &sweep, &lot_scripts, chain).await?;
            if !deed.rescuers.is_empty() || !deed.stray_lots.contains(&lot) {
                found.insert(lot.txid, shares);
            } else if !shares.is_empty() {
                unmovable
                    .push(Coin { outpoint: lot, value: sweep.output[lot.vout as usize].value });
            }
        }
    }
    Ok((found, unmovable))
}

/// Each deposit pays an equal part of what didn't reach the vault, so the shares never exceed its gain.
async fn shares(
    old: &OldBridge,
    sweep: &Transaction,
    lot_scripts: &BTreeSet<ScriptBuf>,
    chain: &impl Chain,
) -> anyhow::Result<Shares> {
    let (mut spent, mut deposits) = (Amount::ZERO, Vec::new());
    for outpoint in sweep.input.iter().map(|it| it.previous_output) {
        let Some(output) = chain.output(outpoint).await? else { return Ok(Vec::new()) };
        spent += output.value;
        if !old.vault_scripts.contains_key(&output.script_pubkey) {
            deposits.push((outpoint, output));
        }
    }
    let lots = sweep.output.iter().filter(|it| lot_scripts.contains(&it.script_pubkey));
    let fee = spent - lots.map(|it| it.value).sum();
    let fee_each = Amount::from_sat(fee.to_sat().div_ceil(deposits.len().max(1) as u64));
    if deposits.iter().any(|(_, it)| it.value < fee_each) {
        return Ok(Vec::new());
    }
    let shares = deposits.into_iter().filter_map(|(outpoint, output)| {
        let key = OutputKey::of(&output.script_pubkey)?;
        let terms = old.sides.iter().find_map(|state| {
            let address = state.address_keys.get(&key).and_then(|it| state.addresses.get(it));
            address.map(|it| it.terms).or(state.deposits.get(&outpoint).map(|it| it.terms))
        })?;
        Some((outpoint, AccountId(terms.account), output.value - fee_each))
    });
    Ok(shares.collect())
}

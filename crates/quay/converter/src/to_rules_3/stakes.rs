//! Stocks of stake outputs, which came in several sizes.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint};
use params::Params;
use quay_state::codec::{self, DecodeError};
use tx_graph::Claimant;

use crate::Rows;

const SETTINGS: u8 = 10;
const COUNTERS: u8 = 12;
const TREES: u8 = 25;
const STOCKS: u8 = 26;
const ASSIGNMENTS: u8 = 27;
const RETURNED: u8 = 28;
const TARGETS: u8 = 29;
const TERMS: u8 = 185;

/// A tree's number, and a place in the tree.
type StakeOutput = (u64, u32);
/// The next unused stake output, and how many are left.
type Stock = (StakeOutput, u32);
/// The owner, root, size of a stake output, and count.
type Tree = (Claimant, OutPoint, Amount, u32);

/// Keeps the stocks of the one size that is left: the smallest, or with the veto on the largest.
///
/// Targets are dropped, and so are assignments: an old plan's lots name their own stake outputs,
/// and no new plan may share those.
pub(super) fn convert(rows: &mut Rows) -> Result<(), DecodeError> {
    let Some((_, settings)) = rows.iter().find(|(key, _)| *key == [SETTINGS]) else {
        return Ok(());
    };
    let size = codec::decode_prefix::<Params>(settings)?.0.default_stake_size();
    let [.., next_tree, _] = rows.get::<[u64; 6]>(COUNTERS, &())?.unwrap_or_default();
    rows.put(TERMS, &(), &(size, next_tree));

    let trees = rows.table::<u64, Tree>(TREES)?;
    let stocker_of = |(tree, _): StakeOutput| {
        let (owner, _, stake_size, _) = trees.get(&tree)?;
        (*owner == Claimant::Quay || *stake_size == size).then_some(*owner)
    };
    let mut stocks = BTreeMap::<Claimant, Vec<Stock>>::new();
    for stock in rows.table::<(Claimant, Amount), Vec<Stock>>(STOCKS)?.into_values().flatten() {
        if let Some(owner) = stocker_of(stock.0) {
            stocks.entry(owner).or_default().push(stock);
        }
    }
    let returned = rows.table::<(Claimant, Amount, StakeOutput), ()>(RETURNED)?;

    [STOCKS, ASSIGNMENTS, RETURNED, TARGETS].into_iter().for_each(|table| rows.clear(table));
    stocks.iter().for_each(|(owner, stocks)| rows.put(STOCKS, owner, stocks));
    for (.., output) in returned.into_keys() {
        if let Some(owner) = stocker_of(output) {
            rows.put(RETURNED, &(owner, output), &());
        }
    }
    Ok(())
}

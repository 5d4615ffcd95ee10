//! Stocks of stake outputs, which came in several sizes.

use bitcoin::Amount;
use tx_graph::Claimant;

use crate::{
    State,
    bridge::{StakeOutput, StakeStock, StakeTerms, TreeId},
    codec::{self, DecodeError},
};

const STOCKS: u8 = 26;
const RETURNED: u8 = 28;
const TARGETS: u8 = 29;

/// Whether the row under `key` is for [`restore`], which needs the rest of the state first.
pub(super) fn is_about_stocks(key: &[u8]) -> bool {
    matches!(key.first(), Some(STOCKS..=TARGETS))
}

/// Keeps the stocks of the one size that is left: the smallest, or with the veto on the largest.
///
/// Targets are dropped, and so are assignments: an old plan's lots name their own stake outputs,
/// and no new plan may share those.
pub(super) fn restore(state: &mut State, rows: &[(&[u8], &[u8])]) -> Result<(), DecodeError> {
    if !state.has_bridge() {
        return Ok(());
    }
    let (size, first_tree) =
        (state.params().default_stake_size(), TreeId(state.next_numbers().trees));
    state.stake_terms.insert((), StakeTerms { size, first_tree });
    for (key, value) in rows {
        match key.split_first() {
            Some((&STOCKS, _)) => {
                for stock in codec::decode::<Vec<StakeStock>>(value)? {
                    if let Some(owner) = state.stocker_of(stock.next.tree) {
                        state.stake_stocks.upsert(owner, |stocks| stocks.push(stock));
                    }
                }
            }
            Some((&RETURNED, key)) => {
                state.return_stake_output(codec::decode::<(Claimant, Amount, StakeOutput)>(key)?.2);
            }
            _ => {}
        }
    }
    Ok(())
}

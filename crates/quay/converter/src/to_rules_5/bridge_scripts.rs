//! The list of the bridge's own scripts is new, and is filled from the rosters and the lots.

use quay_state::{State, is_wallet_key, keys};

use crate::{Error, Rows, halt::Halt};

/// It reads today's rows, so it must run after every step that changes one.
pub(super) fn convert(rows: &mut Rows, _: Halt) -> Result<(), Error> {
    let mut state = State::default();
    state.restore_more(rows.iter().filter(|(key, _)| !is_wallet_key(key)))?;
    if state.has_bridge() {
        state.list_bridge_scripts();
    }
    state
        .bridge_scripts
        .iter()
        .for_each(|(key, kind)| rows.insert(&keys::bridge_scripts(key), kind));
    Ok(())
}

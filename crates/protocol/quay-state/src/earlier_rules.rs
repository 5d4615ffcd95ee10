//! Bringing a state from an earlier release's rules to today's.
//!
//! Rules 3, of release b1c5baa3, stored every row as today's do, and lacked some tables. Whoever
//! changes a row's encoding, or adds a table that can't start empty, maps it here. A state of rules 2
//! goes through [`version_1`] first.

use crate::{
    EntryError, State,
    bridge::{RULES_VERSION, Upgrades},
    codec, keys, version_1,
};

/// The rules of the last release.
pub const LAST_RULES: u32 = 3;

/// The rules that a state with these rows says its next block is under. Quay with no bridge names none.
pub fn named_by<'a>(rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Option<u32> {
    let key = keys::upgrades(&());
    let (_, row) = rows.into_iter().find(|(it, _)| *it == &**key.bytes())?;
    Some(codec::decode::<Upgrades>(row).ok()?.version)
}

/// Today's state for the `rows` that an earlier release had after the block dated `time_ms`.
///
/// After a halt by the vote they name today's rules already, and can't be told from a state that this
/// release made. So converting such a state must change nothing.
pub fn state<'a>(
    rows: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    time_ms: u64,
) -> Result<State, EntryError> {
    let mut state = State::default();
    match named_by(rows.clone()).unwrap_or_default() {
        ..LAST_RULES => state = version_1::state(rows, time_ms)?,
        LAST_RULES.. => state.restore_more(rows)?,
    }
    // With this row the root changes whatever else does, so no block is valid under both rules.
    if state.upgrades.get(&()).is_none_or(|it| it.version < RULES_VERSION) {
        state.upgrades.insert((), Upgrades::at(RULES_VERSION));
    }
    state.forget_writes();
    Ok(state)
}

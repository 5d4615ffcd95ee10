//! Telling which release wrote a state's rows, and bringing those to today's rules.

use quay_state::{
    Genesis, QuayHeight, State,
    bridge::{RULES_VERSION, Upgrades},
    codec, keys,
};

use crate::{Error, Rows, halt::Halt, to_rules_3, to_rules_5};

/// The table in which 0.3.0 notes the height of its first block.
const FIRST_UNDER_RULES_4: u8 = 118;

/// The rules that made a state, and the rules that it names for its next block. The second is higher
/// once the vote has halted Quay, so it can't tell how the rows are encoded.
#[derive(Clone, Copy)]
pub(crate) struct Versions {
    pub(crate) made_by: u32,
    pub(crate) next: u32,
}

impl Versions {
    pub(crate) fn of<'a>(rows: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone) -> Self {
        let find = |wanted: &[u8]| Some(rows.clone().find(|(key, _)| *key == wanted)?.1);
        let upgrades = find(keys::upgrades(&()).bytes());
        let upgrades = upgrades.and_then(|row| codec::decode::<Upgrades>(row).ok());
        let next = upgrades.map_or(0, |upgrades| upgrades.version);
        let made_by = if find(keys::rules_began(&RULES_VERSION).bytes()).is_some() {
            RULES_VERSION
        } else if find(&[FIRST_UNDER_RULES_4]).is_some() {
            4
        } else {
            // No vote could halt rules 2.
            next.clamp(2, 3)
        };
        Self { made_by, next }
    }
}

/// Today's state for `rows`, which the rules `made_by` left after the block `halt`.
pub(crate) fn convert(mut rows: Rows, made_by: u32, halt: Halt) -> Result<State, Error> {
    if made_by < 3 {
        to_rules_3::convert(&mut rows, halt)?;
    }
    if made_by < RULES_VERSION {
        to_rules_5::convert(&mut rows, halt)?;
        rows.insert(&keys::upgrades(&()), &Upgrades::at(RULES_VERSION));
        // With this row the root changes whatever else does, so no block is valid under both rules.
        rows.insert(&keys::rules_began(&RULES_VERSION), &halt.height.next());
    }
    Ok(rows.state()?)
}

/// Gives an earlier release's genesis today's rows. Its file and the network's id stay as they are.
pub fn genesis(genesis: Genesis) -> Result<Genesis, Error> {
    let made_by = match genesis.earlier_version() {
        None => return Ok(genesis),
        Some(1) => 2,
        Some(_) => 4,
    };
    let halt = Halt { height: QuayHeight::GENESIS, time_ms: 0 };
    let state = convert(genesis.stored_rows().collect(), made_by, halt)?;
    Ok(genesis.with_converted(&state))
}

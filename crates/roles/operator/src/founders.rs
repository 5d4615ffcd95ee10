//! What an operator takes from its own genesis file, and never from Quay.

use std::sync::Arc;

use anyhow::Context;
use quay_state::{
    Genesis, State,
    bridge::{Keelchain, RosterVersion, Settings},
    keys,
};
use tx_graph::RosterId;

pub(crate) struct Founders {
    pub(crate) settings: Settings,
    pub(crate) keelchain: Keelchain,
    pub(crate) roster_version: Arc<RosterVersion>,
    /// A state with only those rows, and the rules.
    pub(crate) state: State,
}

impl Founders {
    /// Reads the genesis once, since all of its accounts come before these rows.
    pub(crate) fn of(genesis: &Genesis) -> anyhow::Result<Self> {
        let founders = RosterId::default();
        let wanted = [
            keys::rules(&()).bytes().clone(),
            keys::settings(&()).bytes().clone(),
            keys::keelchain(&()).bytes().clone(),
            keys::roster_id(&()).bytes().clone(),
            keys::rosters(&founders).bytes().clone(),
        ];
        let mut state = State::default();
        state.restore_more(
            genesis.rows().filter(|(key, _)| wanted.iter().any(|it| it[..] == **key)),
        )?;
        let rows =
            state.settings.get(&()).zip(state.keelchain.get(&())).zip(state.rosters.get(&founders));
        let ((settings, keelchain), roster_version) = rows.context("the genesis has no bridge")?;
        Ok(Self {
            settings: settings.clone(),
            keelchain: keelchain.clone(),
            roster_version: roster_version.clone(),
            state,
        })
    }
}

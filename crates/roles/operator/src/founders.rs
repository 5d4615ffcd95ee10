//! What an operator takes from its own genesis file, and never from Quay.

use std::sync::Arc;

use anyhow::Context;
use quay_state::{
    Genesis,
    bridge::{Keelchain, RosterVersion, Settings},
    codec, keys,
};
use tx_graph::RosterId;

pub(crate) struct Founders {
    pub(crate) settings: Settings,
    pub(crate) keelchain: Keelchain,
    pub(crate) roster_version: Arc<RosterVersion>,
}

impl Founders {
    /// Reads the genesis once, since all of its accounts come before these rows.
    pub(crate) fn of(genesis: &Genesis) -> anyhow::Result<Self> {
        let keys = (keys::settings(&()), keys::keelchain(&()), keys::rosters(&RosterId::default()));
        let (keys, mut values) = ([keys.0.bytes(), keys.1.bytes(), keys.2.bytes()], [None; 3]);
        for (key, value) in genesis.rows() {
            if let Some(nth) = keys.iter().position(|wanted| wanted[..] == *key) {
                values[nth].get_or_insert(value);
            }
        }
        let [settings, keelchain, roster] =
            values.map(|it| it.context("the genesis has no bridge"));
        Ok(Self {
            settings: codec::decode(settings?)?,
            keelchain: codec::decode(keelchain?)?,
            roster_version: codec::decode(roster?)?,
        })
    }
}

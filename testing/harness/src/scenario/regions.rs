//! The `[[region]]` and `[[link]]` tables.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;

use super::fault::Role;
use super::ranges::within;
use crate::cluster::{CongestionControl, RegionPair, Trunk};

/// A place whose nodes reach each other at once. Each role's nodes fill the regions in order.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    name: String,
    #[serde(default)]
    sequencers: u16,
    #[serde(default)]
    operators: u16,
    #[serde(default)]
    watchers: u16,
    #[serde(default)]
    lenders: u16,
}

/// What joins two regions.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    between: [String; 2],
    round_trip_ms: u32,
    mbit_s: Option<f64>,
    #[serde(default)]
    loss_percent: f64,
    #[serde(default)]
    congestion_control: CongestionControl,
}

impl Region {
    /// How many nodes of `role` the file puts here.
    pub(super) fn count(&self, role: Role) -> usize {
        usize::from(match role {
            Role::Sequencer => self.sequencers,
            Role::Operator => self.operators,
            Role::Watcher => self.watchers,
            Role::Lender => self.lenders,
            Role::Relay | Role::Keelchain => 0,
        })
    }
}

/// The number of the region with this name.
pub(super) fn find(regions: &[Region], name: &str) -> anyhow::Result<usize> {
    let found = regions.iter().position(|region| region.name == name);
    found.with_context(|| format!("no [[region]] is named `{name}`"))
}

/// The trunks that `links` describe. Fails unless each pair of regions has exactly one, since a
/// pair that was forgotten would have no delay.
pub(super) fn trunks(
    regions: &[Region],
    links: &[Link],
) -> anyhow::Result<BTreeMap<RegionPair, Trunk>> {
    let mut trunks = BTreeMap::new();
    for link in links {
        let Link { between: [one, other], round_trip_ms, mbit_s, loss_percent, .. } = link;
        ensure!(one != other, "a [[link]] joins `{one}` to itself");
        within("round_trip_ms", *round_trip_ms, 0, 60_000)?;
        within("mbit_s", mbit_s.unwrap_or(1.0), 0.01, 1_000_000.0)?;
        within("loss_percent", *loss_percent, 0.0, 100.0)?;
        let trunk = Trunk {
            delay: Duration::from_millis((*round_trip_ms).into()) / 2,
            bits_per_second: mbit_s.map(|rate| rate * 1e6),
            loss: loss_percent / 100.0,
            congestion_control: link.congestion_control,
        };
        let ends = (find(regions, one)?, find(regions, other)?);
        let earlier = trunks.insert((ends.0.min(ends.1), ends.0.max(ends.1)), trunk);
        ensure!(earlier.is_none(), "`{one}` and `{other}` have two [[link]]s");
    }
    for (high, Region { name: other, .. }) in regions.iter().enumerate() {
        for (low, Region { name: one, .. }) in regions[..high].iter().enumerate() {
            ensure!(one != other, "two regions are named `{one}`");
            ensure!(trunks.contains_key(&(low, high)), "`{one}` and `{other}` have no [[link]]");
        }
    }
    Ok(trunks)
}

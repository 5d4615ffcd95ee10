//! Where nodes are, and what joins one region to another.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use crate::cluster::member::NodeId;

/// Two regions by their numbers, the lower first.
pub type RegionPair = (usize, usize);

/// What carries all traffic between two regions. It is the same in both directions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trunk {
    /// How long a packet travels one way.
    pub delay: Duration,
    /// The bandwidth that all of its connections share, if it is limited.
    pub bits_per_second: Option<f64>,
    /// The share of packets that are lost at random, from 0 to 1.
    pub loss: f64,
    /// What the nodes' kernels use for connections across it.
    pub congestion_control: CongestionControl,
}

/// One of Linux's TCP congestion control algorithms.
#[derive(Clone, Copy, Debug, Default, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum CongestionControl {
    /// Linux's default, which takes every loss for congestion.
    #[default]
    Cubic,
    /// Paces by the measured bandwidth, and ignores light loss.
    Bbr,
}

/// The regions of a cluster.
#[derive(Clone, Debug, Default)]
pub struct Geography {
    /// Each node's region. A node that isn't listed is as near as region 0.
    pub regions: BTreeMap<NodeId, usize>,
    /// Regions that have no trunk between them reach each other at once.
    pub trunks: BTreeMap<RegionPair, Trunk>,
}

impl Geography {
    pub(super) fn region_of(&self, id: NodeId) -> usize {
        self.regions.get(&id).copied().unwrap_or(0)
    }

    /// The trunk that traffic between two nodes takes, if any.
    pub(super) fn trunk_between(&self, one: NodeId, other: NodeId) -> Option<(RegionPair, Trunk)> {
        let [one, other] = [one, other].map(|id| self.region_of(id));
        let pair = (one.min(other), one.max(other));
        Some((pair, *self.trunks.get(&pair)?))
    }
}

//! What a sequencer knows of one peer's streams.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use consensus::Seat;

use super::inflow::Inflow;
use super::outflow::Outflow;
use super::wire::{Lack, Position, Report};

/// How often a peer's report is set aside, to measure its pace by.
pub(super) const PACE_SPAN: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Peer {
    pub outflow: Outflow,
    pub inflow: Inflow,
    pub report: Report,
    /// Two earlier reports of what it held, the older first, and when each was the newest.
    pub earlier: [(Option<SystemTime>, Vec<Position>); 2],
    pub heard: Option<SystemTime>,
    /// By stream: the last time that it couldn't rebuild a block of this node's.
    pub lacks: BTreeMap<Seat, (Lack, SystemTime)>,
    pub ignored_until: Option<SystemTime>,
}

impl Peer {
    pub fn note_report(&mut self, report: Report, now: SystemTime) {
        if self.earlier[1].0.is_none_or(|at| now >= at + PACE_SPAN) {
            self.earlier[0] = (Some(now), self.report.held.clone());
            self.earlier.swap(0, 1);
        }
        (self.report, self.heard) = (report, Some(now));
    }
}

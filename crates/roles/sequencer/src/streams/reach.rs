//! How much of each stream a leader may name, and what it must spell out for which voter.

use std::time::{Duration, SystemTime};

use consensus::Seat;

use super::Streams;
use super::peer::Peer;
use super::wire::{Lack, StreamId};
use crate::pool::{Pool, Scope};

/// A leader may name this much of a stream beyond a voter's report. The owner sent those requests to
/// both, so they nearly always reach the voter before the proposal does.
const AHEAD_BYTES: u64 = 256 << 10;
/// If that is in doubt, the leader spells them out in the proposal, and takes only this much.
const DOUBTED_BYTES: u64 = 32 << 10;
/// Far apart, a connection that has been idle takes several round trips to carry that much, and a view
/// must not wait for it. There a leader names only this, and as much as the voter has reported within
/// the last one or two [`PACE_SPAN`](super::peer::PACE_SPAN)s.
const COLD_BYTES: u64 = 16 << 10;
/// An owner whose requests wait is heard from more often than this, unless it has failed.
const SILENCE: Duration = Duration::from_millis(400);
/// How long a leader remembers that a voter lacked part of a stream.
const LACK_LASTS: Duration = Duration::from_secs(10);

/// What a leader knows, as it begins a block, of who holds which stream. Each list is by seat.
pub(crate) struct Reach {
    pub streams: Vec<StreamId>,
    /// What a quorum can rebuild, with little spelled out.
    pub scopes: Vec<Scope>,
    /// For each voter, the offset in each stream from which it is sent whole requests.
    pub whole_from: Vec<(Seat, Vec<u64>)>,
}

impl Streams {
    /// Notes that `voter` couldn't rebuild a block of this node's without help.
    pub fn note_lack(&mut self, voter: Seat, (origin, lack): (Seat, Lack), now: SystemTime) {
        if usize::from(origin.0) <= self.peers.len()
            && let Some(peer) = self.peers.get_mut(&voter)
        {
            peer.lacks.insert(origin, (lack, now));
        }
    }

    pub fn reach(&self, pool: &Pool, is_far: bool, now: SystemTime) -> Reach {
        let streams = Vec::from_iter(self.held(pool).into_iter().map(|held| held.stream));
        let limit = |origin: Seat| {
            let floor = pool.floor(origin).unwrap_or_default();
            let credits = self.peers.values().map(|voter| {
                let (held, is_doubted) = self.holding(voter, origin, now);
                let ahead_bytes = if is_doubted {
                    DOUBTED_BYTES
                } else if is_far {
                    let earlier = self.offset_among(&voter.earlier[0].1, origin);
                    held.saturating_sub(earlier).saturating_add(COLD_BYTES).min(AHEAD_BYTES)
                } else {
                    AHEAD_BYTES
                };
                held.max(floor).saturating_add(ahead_bytes)
            });
            self.reached_by_quorum(u64::MAX, credits)
        };
        let whole_from = self.peers.iter().map(|(seat, voter)| {
            let holdings = self.seats().map(|origin| self.holding(voter, origin, now));
            let offsets =
                holdings.map(|(held, is_doubted)| if is_doubted { held } else { u64::MAX });
            (*seat, offsets.collect())
        });
        Reach {
            streams,
            scopes: self.seats().map(limit).map(Scope::below).collect(),
            whole_from: whole_from.collect(),
        }
    }

    /// How much of `origin`'s stream `voter` is believed to hold, and whether the rest may never reach it.
    fn holding(&self, voter: &Peer, origin: Seat, now: SystemTime) -> (u64, bool) {
        let reported = self.offset_among(&voter.report.held, origin);
        let is_silent = |owner: &Peer| owner.heard.is_none_or(|at| now >= at + SILENCE);
        match voter.lacks.get(&origin).filter(|(_, at)| now < *at + LACK_LASTS) {
            Some((Lack::Differs, _)) => (0, true),
            Some((Lack::After(_), _)) => (reported, true),
            None => (reported, self.peers.get(&origin).is_some_and(is_silent)),
        }
    }
}

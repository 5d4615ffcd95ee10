//! Which leaders to pass over, for having wasted their turns.
//!
//! Each node counts strikes for itself and tells its peers, and all go by what more nodes count than can
//! cheat. A minority that passed over a leader by itself would leave a bare quorum short of votes.

use std::time::Duration;

use commonware_consensus::types::View;

use crate::{Seat, Timing};

/// A leader with this many strikes (the index) is allowed one of its turns in so many, and skipped
/// in the rest. Each number divides the next, so nodes that count its strikes differently still
/// have turns in which they all give it a chance.
const CYCLES_A_CHANCE: [u64; 4] = [1, 8, 32, 32];
const STRIKES_MAX: u8 = CYCLES_A_CHANCE.len() as u8 - 1;
/// No leader is skipped for longer than about this. So with long turns none is skipped at all, and
/// there a timeout is small beside a round.
const PASSED_OVER_MAX: Duration = Duration::from_secs(60);

/// Each seat's strikes: one more for a turn that it wasted, and one less for a good one.
pub(super) struct Strikes {
    own: Vec<u8>,
    /// What each peer last said that it counts. One that has said nothing is taken to agree.
    told: Vec<Option<Vec<u8>>>,
    /// How many sequencers may cheat.
    spare: usize,
}

impl Strikes {
    pub fn new(sequencers: usize, spare: usize) -> Self {
        Self { own: vec![0; sequencers], told: vec![None; sequencers], spare }
    }

    /// This node's own counts, by seat.
    pub fn own(&self) -> &[u8] {
        &self.own
    }

    pub fn add(&mut self, leader: Seat) {
        let count = &mut self.own[usize::from(leader.0)];
        *count = STRIKES_MAX.min(*count + 1);
    }

    /// Gives `leader` a strike, unless it has one.
    pub fn add_first(&mut self, leader: Seat) {
        let count = &mut self.own[usize::from(leader.0)];
        *count = 1.max(*count);
    }

    pub fn forgive(&mut self, leader: Seat) {
        let count = &mut self.own[usize::from(leader.0)];
        *count = count.saturating_sub(1);
    }

    /// Takes `peer`'s word for its counts.
    pub fn hear(&mut self, peer: Seat, counts: &[u8]) {
        if counts.len() == self.own.len() {
            let counts = counts.iter().map(|count| STRIKES_MAX.min(*count));
            self.told[usize::from(peer.0)] = Some(counts.collect());
        }
    }

    /// The most strikes that more sequencers count against `seat` than can cheat.
    fn agreed(&self, seat: usize) -> u8 {
        let count = |told: &Option<Vec<u8>>| told.as_ref().unwrap_or(&self.own)[seat];
        let mut counts = Vec::from_iter(self.told.iter().map(count));
        counts.sort_unstable();
        counts.into_iter().nth_back(self.spare).unwrap_or_default()
    }

    /// Whether `leader` gets no chance in the turn of `view`.
    pub fn passes_over(&self, leader: Seat, view: View, timing: Timing) -> bool {
        let (strikes, sequencers) = (self.agreed(leader.0.into()), self.own.len());
        let rounds = CYCLES_A_CHANCE[usize::from(strikes)];
        // If more leaders do as badly than can be faulty, the network is to blame, and none is
        // skipped.
        let as_bad = (0..sequencers).filter(|seat| self.agreed(*seat) >= strikes);
        let is_brief = timing.turn * sequencers as u32 <= PASSED_OVER_MAX / rounds as u32;
        let round = view.term_index(timing.views_a_turn()) / sequencers as u64;
        // Adding the seat keeps the chances of several cheats apart.
        let has_chance = (round + u64::from(leader.0)).is_multiple_of(rounds);
        is_brief && !has_chance && as_bad.count() <= self.spare
    }
}

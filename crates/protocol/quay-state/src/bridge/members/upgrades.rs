//! Which version of the rules is in force, and how the next one is agreed.
//!
//! Each member signals the version that its owner votes for. Once a quorum of sequencers has
//! signalled, a long notice period starts, which is cut short if all members signal. Operators
//! can't block an upgrade, since all but one may cheat. Notice is counted in Keelchain's blocks,
//! which no leader can hurry, and starts again if Quay falls far behind them.
//!
//! When the notice ends every node halts at the same block, whose state the next release converts.
//! Every release must read these two tables as they are: it is how an old one knows when to stop.

use params::KeelHeight;

use crate::bridge::{BridgeRefusal, Facts, Member, Schedule, Step, Upgrades};
use crate::{AccountId, State};

impl State {
    /// The rules in force, and when the next start.
    pub fn upgrades(&self) -> Upgrades {
        self.upgrades.get(&()).copied().unwrap_or_default()
    }

    /// The version that this account's node has voted for, or else the one in force.
    pub fn signal_of(&self, account: AccountId) -> u32 {
        self.signals.get(&account).copied().unwrap_or_default().max(self.upgrades().version)
    }

    /// Checks that `from` is a sequencer or a serving operator, and that `version` would change its
    /// signal.
    pub fn may_signal(&self, from: AccountId, version: u32) -> Result<(), BridgeRefusal> {
        if let Member::Operator(id) = self.member(from)? {
            self.check_serving(id)?;
        }
        let is_news = version.max(self.upgrades().version) != self.signal_of(from);
        is_news.then_some(()).ok_or(BridgeRefusal::AlreadyDone)
    }

    /// The members that have not signalled the version after the one in force.
    pub fn unprepared(&self) -> impl Iterator<Item = Member> {
        let version = self.upgrades().version;
        self.members().filter(move |member| {
            self.account_of(*member).is_none_or(|account| self.signal_of(account) == version)
        })
    }

    /// The account that a member's requests come from.
    pub fn account_of(&self, member: Member) -> Option<AccountId> {
        match member {
            Member::Sequencer(seat) => self.rules().sequencers.get(usize::from(seat.0)).copied(),
            Member::Operator(id) => self.operators.get(&id).map(|it| it.account),
        }
    }

    /// Whether `facts` would let a notice run on, though Keelchain is so far ahead, at `height`, that
    /// it must start again. An honest leader's view may trail a voter's, so the margin is doubled.
    pub(crate) fn hides_a_halt(&self, facts: &Facts, height: KeelHeight) -> bool {
        let admitted = facts.reached.unwrap_or_default().max(self.keelchain_height());
        self.upgrades().next.is_some()
            && height.since(facts.tip.height) > 2 * self.halt_blocks()
            && admitted.since(facts.tip.height) <= self.halt_blocks()
    }

    /// Quay was down if it is more than this many blocks behind Keelchain.
    fn halt_blocks(&self) -> u32 {
        self.params().burial_blocks.into()
    }

    /// The schedule that the signals now call for, given the one at the last Keelchain block.
    fn next_schedule(&self) -> Option<Schedule> {
        let unprepared = Vec::from_iter(self.unprepared());
        let sequencers = unprepared.iter().filter(|it| matches!(it, Member::Sequencer(_)));
        if sequencers.count() > self.cheats_max() {
            return None;
        }
        let (params, now) = (self.params(), self.keelchain_height());
        // If Quay was down, nobody could see the notice, so it starts again.
        let was_down = now.since(self.tip()) > self.halt_blocks();
        let earlier = self.upgrades().next.filter(|_| !was_down);
        let agreed_at = earlier.map_or(now, |it| it.agreed_at);
        let latest = agreed_at + params.escape_blocks;
        let soonest = earlier.map_or(latest, |it| it.starts_at).min(now + params.release_blocks);
        Some(Schedule {
            agreed_at,
            starts_at: if unprepared.is_empty() { soonest } else { latest },
        })
    }
}

impl Step<'_> {
    pub(crate) fn signal(&mut self, from: AccountId, version: u32) -> Result<(), BridgeRefusal> {
        self.signals.insert(from, version);
        Ok(())
    }

    /// Updates the schedule from the signals, and starts the next version if it is due. This comes
    /// last in a block that brings a Keelchain block, so no block runs under two versions.
    pub(crate) fn count_signals(&mut self) {
        let old = self.upgrades();
        let new = match self.next_schedule() {
            Some(next) if self.tip() >= next.starts_at => Upgrades::at(old.version + 1),
            next => Upgrades { next, ..old },
        };
        if new != old {
            self.upgrades.insert((), new);
        }
    }
}

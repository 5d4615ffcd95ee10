//! What every node has: its current faults, its replica of Quay, its view of Keelchain and its
//! signer.

use std::collections::{BTreeMap, BTreeSet};

use cosigner::{Cosigner, Feed};
use params::KeelHeight;
use quay_state::{State, bridge::View};

use crate::{Cheat, Disk, Trouble, keel::Keel};

pub(crate) struct Node {
    pub(crate) cheats: BTreeSet<Cheat>,
    /// Each with the tick at which it ends.
    troubles: BTreeMap<Trouble, u32>,
    /// How often it has started. A role that remembers an earlier life must forget it.
    pub(crate) life: u32,
    /// The disk that it last started on.
    pub(crate) disk: Disk,
    /// The height of its replica.
    pub(crate) height: usize,
    /// Whether it has caught up with Quay since it started.
    pub(crate) is_ready: bool,
    /// Keelchain's height when it last had a trouble, or had yet to catch up.
    pub(crate) calm_since: KeelHeight,
    pub(crate) feed: Feed,
    pub(crate) cosigner: Option<Cosigner>,
}

impl Node {
    pub(crate) fn new(cheats: BTreeSet<Cheat>, genesis: &State) -> Self {
        Self {
            cheats,
            troubles: BTreeMap::from([(Trouble::Crashed(Disk::Empty), 0)]),
            life: 0,
            disk: Disk::Empty,
            height: 0,
            is_ready: false,
            calm_since: genesis.tip(),
            feed: Feed::new(genesis),
            cosigner: None,
        }
    }

    pub(crate) fn is_honest(&self) -> bool {
        self.cheats.is_empty()
    }

    pub(crate) fn does(&self, cheat: Cheat) -> bool {
        self.cheats.contains(&cheat)
    }

    pub(crate) fn afflict(&mut self, trouble: Trouble, until_tick: u32) {
        let until = self.troubles.entry(trouble).or_default();
        *until = until_tick.max(*until);
    }

    pub(crate) fn has(&self, trouble: Trouble) -> bool {
        self.troubles.contains_key(&trouble)
    }

    pub(crate) fn is_troubled(&self) -> bool {
        self.troubles.keys().any(|it| !matches!(it, Trouble::Lagging(_) | Trouble::NoEstimate))
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.troubles.keys().any(|it| matches!(it, Trouble::Crashed(_) | Trouble::Paused))
    }

    /// Ends the troubles that are over. If a crash was among them, returns the disk that it left.
    pub(crate) fn heal(&mut self, tick: u32) -> Option<Disk> {
        let over = self.troubles.extract_if(.., |_, until| *until <= tick);
        over.filter_map(|(it, _)| if let Trouble::Crashed(disk) = it { Some(disk) } else { None })
            .max()
    }

    /// Takes up to `events` connects and disconnects, as [`Feed::follow`] does.
    pub(crate) fn follow(&self, keel: &Keel, state: &State, events: usize) {
        let is_level = self.feed.view().tip() == keel.block_id(keel.tip());
        if is_level {
            return;
        }
        self.feed.update(|view| {
            let first = state.first_needed_block();
            if view.tip().is_none_or(|tip| first > tip.height + 1u32) {
                *view = View::starting_at(first);
            }
            for _ in 0..events {
                let tip = view.tip();
                if tip.is_some_and(|tip| keel.block_id(tip.height) != Some(tip)) {
                    view.disconnect();
                } else if let Some(block) =
                    keel.block(tip.map_or(view.first(), |it| it.height + 1u32))
                {
                    view.connect(&block);
                    view.prune(first);
                } else {
                    break;
                }
            }
        });
    }
}

//! A node's own view of Keelchain, and the task that keeps it fed. It needs nothing on disk.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{ops::Deref, sync::Arc, time::Duration};

use bitcoin::Block;
use keel_client::{BlockGiver, BlockTaker, Client, Event, Follower, Mode};
use node_runtime::{Alarm, KeelchainKnown, Monitor, OUTAGE_MAX};
use params::KeelHeight;
use parking_lot::RwLock;
use quay_state::{
    State,
    bridge::{Unknown, View},
};
use replica::Replica;
use tokio::sync::watch;

/// How far the view runs ahead of Quay. Blocks can't be dropped until Quay has passed them, so
/// without a limit a halted Quay, or a replica that starts from genesis, would fill memory.
const LEAD_BLOCKS_MAX: u32 = 256;
const RETRY: Duration = Duration::from_millis(250);

/// A [`View`] that one task writes and many read. Clones share it.
#[derive(Clone)]
pub struct Feed {
    view: Arc<RwLock<View>>,
    changes: watch::Sender<()>,
    keeps_to_the_tip: bool,
    height_elsewhere: Arc<AtomicU32>,
    giver: BlockGiver,
}

impl Feed {
    /// An empty view, starting at the first block that `state` needs.
    pub fn new(state: &State) -> Self {
        let view = View::starting_at(state.first_needed_block());
        let view = Arc::new(RwLock::new(view));
        Self {
            view,
            changes: watch::Sender::default(),
            keeps_to_the_tip: false,
            height_elsewhere: Arc::default(),
            giver: BlockGiver::default(),
        }
    }

    /// Has it follow Keelchain's tip even where Quay has halted, or has invented blocks. It then
    /// drops blocks that a Quay which is far behind will need, so this is not for a sequencer.
    pub fn keeping_to_the_tip(self) -> Self {
        Self { keeps_to_the_tip: true, ..self }
    }

    /// The oldest block to hold, on a chain that ends at `tip`.
    fn first_block(&self, state: &State, tip: KeelHeight) -> KeelHeight {
        if !self.keeps_to_the_tip {
            return state.first_needed_block();
        }
        let (params, lowest) = (state.params(), KeelHeight(tip.0.saturating_sub(LEAD_BLOCKS_MAX)));
        let believed = state.tip().clamp(lowest, tip + params.burial_blocks);
        KeelHeight(believed.0.saturating_sub(params.refund_blocks.into()))
            .max(state.keelchain().founded)
    }

    /// The view. It can't take a block while this is held, so hold it briefly, and never twice.
    pub fn view(&self) -> impl Deref<Target = View> {
        self.view.read()
    }

    /// Changes when the view does.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Its blocks, once the view has taken them, for another follower in this process.
    pub fn spare_blocks(&self) -> BlockTaker {
        self.giver.taker()
    }

    /// Changes the view, and wakes those who wait for that.
    pub fn update(&self, change: impl FnOnce(&mut View)) {
        change(&mut self.view.write());
        self.changes.send_replace(());
    }

    /// Follows Keelchain for ever, through outages and reorgs, and raises an alarm while a block
    /// that Quay buried is off the chain, or the Keelchain node is of no use, or the view
    /// stays short of that block.
    #[tasks::boxed]
    pub async fn follow(self, keelchain: Client, replica: Replica, monitor: Monitor) {
        let following = async {
            loop {
                let ended = self.follow_afresh(&keelchain, &replica, &monitor).await;
                if monitor.note_attempt("following Keelchain", (), ended).is_none() {
                    tokio::time::sleep(RETRY).await;
                }
            }
        };
        let check = || std::future::ready(self.check_reaches(replica.head().state()));
        let known = || {
            let row = replica.head().state().keelchain().clone();
            let tip = row.tip.height.max(KeelHeight(self.height_elsewhere.load(Relaxed)));
            Some(KeelchainKnown::new(tip, (row.buried.height, row.buried.hash)))
        };
        tokio::join!(
            following,
            monitor.watchdog(Alarm::KeelchainLost, OUTAGE_MAX).keep_checking(check),
            monitor.clone().watch_keelchain(keelchain.clone(), known),
        );
    }

    /// Fails while the view is short of a block that Quay has settled. No duty is done meanwhile, and
    /// a captured Quay can name any block.
    fn check_reaches(&self, state: &State) -> Result<(), String> {
        let buried = state.settled_block().height;
        match self.view().tip().map(|tip| tip.height).unwrap_or_default() {
            read if read < buried => {
                Err(format!("it is read up to block {read}, and Quay has buried {buried}"))
            }
            _ => Ok(()),
        }
    }

    /// Takes a height that an honest sequencer's Keelchain node has reached, to judge this one's by.
    pub fn hear_of(&self, height: KeelHeight) {
        self.height_elsewhere.store(height.0, Relaxed);
    }

    /// Rebuilds the view, and then follows Keelchain. Returns when Quay has moved so far that none
    /// of the view is of use.
    async fn follow_afresh(
        &self,
        keelchain: &Client,
        replica: &Replica,
        monitor: &Monitor,
    ) -> Result<(), keel_client::Error> {
        let tip = KeelHeight(keelchain.tip().await?.height);
        let first = self.first_block(replica.head().state(), tip);
        let Some(start) = keelchain.block_at(first.0).await? else {
            tokio::time::sleep(RETRY).await;
            return Ok(());
        };
        let block = keelchain.patient(0).block(start.hash).await?;
        self.update(|view| {
            *view = View::starting_at(first);
            view.connect(&block);
        });
        let mut follower = Follower::new(keelchain.clone(), start, Mode::Full).pipelined();
        let gauge = monitor.metrics().gauge("keelchain_height", "The newest block in its view");
        loop {
            let height = KeelHeight(follower.cursor().height);
            monitor.show("keelchain_height", height.0);
            gauge.set(height.0.into());
            while !self.keeps_to_the_tip
                && height.since(replica.head().state().tip()) >= LEAD_BLOCKS_MAX
            {
                tokio::time::sleep(RETRY).await;
            }
            let event = follower
                .next_noting(|it| monitor.note_round("reading Keelchain's blocks", it))
                .await?;
            let head = replica.head();
            if self.first_block(head.state(), height) > height + 1u32 {
                return Ok(());
            }
            self.apply(head.state(), event);
            match self.view().check(head.state()) {
                Err(reason @ Unknown::DeepReorg) => monitor.raise(Alarm::DeepReorg, reason),
                Err(Unknown::Behind) => {}
                Ok(()) => monitor.clear(Alarm::DeepReorg),
            }
        }
    }

    fn apply(&self, state: &State, event: Event) {
        let Event::Connected(connected) = event else { return self.update(View::disconnect) };
        let block = Block { header: connected.header, txdata: connected.transactions };
        self.update(|view| {
            view.connect(&block);
            view.prune(self.first_block(state, KeelHeight(connected.id.height)));
        });
        tracing::debug!(target: "timing", keelchain_height = connected.id.height, "read a block");
        self.giver.give(block);
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{Forge, bridge::Settled};
    use testkit::world::World;

    use super::*;

    #[test]
    fn a_settled_block_that_stops_every_duty_is_reported() {
        let World { mut state, view, .. } = World::new();
        let feed = Feed::new(&state);
        feed.update(|own| *own = view);
        assert_eq!(feed.check_reaches(&state), Ok(()));

        let (hash, txids) = (state.keelchain().tip.hash, Default::default());
        state.settled.insert(state.tip() + 10_000u32, Settled { hash, txids });
        assert_eq!(feed.view().check(&state), Err(Unknown::Behind));
        assert!(feed.check_reaches(&state).is_err(), "it has stopped, with no alarm");
    }
}

//! Sequencers are replaced under load, with faults at the last block of the epoch.

use std::sync::Arc;
use std::time::Duration;

use consensus::{Ancestry, Application, Block, Opening, ViewStage};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use harness::cheats::sequencer::Equivocator;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IteratorRandom;
use sequencer::blocks;

use crate::simulated::cheats::CHEATS;
use crate::simulated::network::Machine;
use crate::simulated::quay::{
    Conduct, LONG_TURN_MS, NEWCOMER, SHORT_TURN_MS, SimulatedQuay, honest, simulate,
};

impl SimulatedQuay {
    /// Has `machine` take `seat`, and starts it on an empty disk.
    async fn replace(&mut self, seat: usize, machine: Machine) {
        let epoch = self.record.epoch();
        self.elect(seat, machine);
        self.handed_over(epoch).await;
        self.start(machine, None).await;
    }

    async fn handed_over(&self, epoch: u64) {
        self.until("the handover", |quay| quay.record.epoch() > epoch).await;
    }

    /// Waits for a block that the holder of `seat` made from now on.
    async fn leads(&self, seat: usize) {
        let since = self.now();
        let has_led = |quay: &Self| {
            let blocks = quay.record.blocks_since(since);
            blocks.iter().any(|block| usize::from(block.header.proposer.0) == seat)
        };
        self.until("the newcomer's turn", has_led).await;
    }

    fn machines(&self) -> Vec<Machine> {
        self.running.keys().copied().collect()
    }
}

#[test]
fn a_live_sequencer_is_replaced_with_a_short_stall_and_then_stops_answering() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let since = quay.now();
        quay.replace(5, NEWCOMER).await;
        quay.leads(5).await;
        let stall = quay.record.longest_stall(since, quay.now());
        println!("the longest stall was {stall:?}");
        assert!(stall < Duration::from_secs(2), "stalled for {stall:?}");

        let replaced = &quay.running[&5].setup.monitor;
        assert!(!replaced.is_ready() && replaced.health().alarms.contains_key("replaced"));
        let disk = quay.kill([5]).await;
        quay.restart(disk).await;
        quay.progress(20).await;
        assert!(!quay.running[&5].setup.monitor.is_ready());
        quay.kill([5]).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn a_dead_sequencer_is_replaced_and_its_successor_completes_a_quorum() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.kill([0, 1, 2]).await;
        quay.replace(0, NEWCOMER).await;
        quay.all_ready().await;
        quay.kill([3]).await;
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn eight_of_twelve_replace_nobody() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.endorse(0..8, 11, NEWCOMER);
        quay.endorse(8..12, 10, NEWCOMER);
        quay.progress(40).await;
        quay.settle(&[]).await;
        assert_eq!(quay.record.epoch(), 0);
    });
}

#[test]
fn the_whole_committee_turns_over_and_a_backup_from_before_catches_up() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.tuning.history_blocks = 32;
        quay.launch().await;
        let backup = quay.kill([3]).await;
        quay.start(3, None).await;
        for seat in 0..2 {
            quay.all_ready().await;
            quay.replace(seat, NEWCOMER + seat).await;
            quay.kill([seat]).await;
            quay.progress(100).await;
        }
        // Of those that it knows, only one still sits.
        quay.kill([3]).await;
        quay.restart(backup).await;
        for seat in 2..4 {
            quay.all_ready().await;
            quay.kill([seat]).await;
            quay.replace(seat, NEWCOMER + seat).await;
        }
        quay.leads(3).await;
        quay.settle(&[]).await;
        assert_eq!(quay.record.epoch(), 4);
    });
}

/// Calls `strike` as soon as it is asked about the last block of an epoch.
struct Ambush {
    honest: Arc<dyn Application>,
    strike: Arc<dyn Fn() + Send + Sync>,
}

impl Application for Ambush {
    fn propose(
        &self,
        at: ViewStage,
        parent: Ancestry,
        until: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        self.honest.propose(at, parent, until)
    }

    fn verify(&self, stage: ViewStage, mut ancestry: Ancestry) -> BoxFuture<'_, bool> {
        async move {
            let Some(block) = ancestry.next().await else { return false };
            if block.id.ends_epoch {
                (self.strike)();
            }
            self.honest.verify(stage, futures::stream::iter([block]).chain(ancestry).boxed()).await
        }
        .boxed()
    }
}

/// Launches four sequencers, and returns as the block that replaces the last is first judged.
async fn reach_the_last_block(quay: &mut SimulatedQuay) {
    let is_reached = Arc::new(Mutex::new(false));
    let reached = is_reached.clone();
    let strike = Arc::new(move || *reached.lock() = true);
    let conduct: Conduct = Arc::new(move |node, _, _| {
        Arc::new(Ambush { honest: honest(node), strike: strike.clone() })
    });
    quay.conduct.extend((0..4).map(|machine| (machine, conduct.clone())));
    quay.launch().await;
    quay.elect(3, NEWCOMER);
    quay.until("the last block", |_| *is_reached.lock()).await;
}

/// Messages take 1 to 3 ms, so this covers each step from the proposal to the next epoch's votes.
#[test]
fn all_are_killed_in_each_millisecond_of_the_handover() {
    for delay_ms in 0..12 {
        simulate(4, SHORT_TURN_MS, async |mut quay| {
            reach_the_last_block(&mut quay).await;
            quay.pass_ms(delay_ms).await;
            let disks = quay.kill(0..4).await;
            quay.restart(disks).await;
            quay.handed_over(0).await;
            quay.start(NEWCOMER, None).await;
            quay.leads(3).await;
            quay.kill([3]).await;
            quay.settle(&[]).await;
        });
    }
}

#[test]
fn a_last_block_that_is_notarized_but_not_confirmed_is_proposed_again() {
    for turn_ms in [SHORT_TURN_MS, LONG_TURN_MS] {
        simulate(4, turn_ms, async |mut quay| {
            reach_the_last_block(&mut quay).await;
            quay.network.wires.lock().drops_finalize_votes = true;
            quay.pass_ms(3000).await;
            assert_eq!(quay.record.epoch(), 0);
            let disks = quay.kill(0..4).await;
            quay.network.wires.lock().drops_finalize_votes = false;
            quay.restart(disks).await;
            quay.handed_over(0).await;
            assert!(quay.record.has_confirmed_a_repeat(), "the block was not proposed again");
            quay.start(NEWCOMER, None).await;
            quay.kill([3]).await;
            quay.progress(10).await;
            quay.settle(&[]).await;
        });
    }
}

#[test]
fn a_sequencer_that_misses_the_handover_and_is_needed_is_told() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.partition(&[0], &[1, 2, 3]);
        quay.endorse(1..4, 3, NEWCOMER);
        quay.handed_over(0).await;
        quay.halts().await;
        quay.heal();
        quay.kill([3]).await;
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

/// It wakes in the first epoch, with no trace of its votes in the second.
#[test]
fn a_wiped_leader_does_not_contradict_its_proposal_in_a_later_epoch() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.kill([11]).await;
        quay.replace(11, NEWCOMER).await;
        quay.all_ready().await;
        quay.progress(5).await;
        let leader = quay.leader();
        assert_ne!(leader, 11);
        quay.cut(&[leader], &quay.machines());
        quay.pass_ms(100).await;
        quay.kill([leader]).await;
        quay.heal();
        quay.start(leader, None).await;
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

/// Leads as if its epoch never ended, and votes for anything.
struct Diehard {
    honest: Arc<dyn Application>,
}

impl Application for Diehard {
    fn propose(
        &self,
        at: ViewStage,
        parent: Ancestry,
        until: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        async move {
            let block = self.honest.propose(at, parent, until).await?;
            let mut block = blocks::decode(&block);
            block.header.successor = None;
            Some(blocks::encode(&block))
        }
        .boxed()
    }

    fn verify(&self, _: ViewStage, _: Ancestry) -> BoxFuture<'_, bool> {
        std::future::ready(true).boxed()
    }
}

#[test]
fn three_cheats_that_hide_the_successor_and_equivocate_are_replaced() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        let conduct: Conduct = Arc::new(|node, setup, taps| {
            let honest = Arc::new(Equivocator::new(honest(node), setup, taps).unwrap());
            Arc::new(Diehard { honest })
        });
        quay.conduct.extend(CHEATS.map(|cheat| (cheat, conduct.clone())));
        quay.launch().await;
        for cheat in CHEATS {
            quay.replace(cheat, NEWCOMER + cheat).await;
            let is_ready =
                |quay: &SimulatedQuay| quay.running[&(NEWCOMER + cheat)].setup.monitor.is_ready();
            quay.until("the newcomer", is_ready).await;
        }
        quay.progress(20).await;
        quay.settle(&CHEATS).await;
    });
}

#[test]
fn replacements_amid_kills_cuts_and_lost_disks() {
    simulate(7, SHORT_TURN_MS, async |mut quay| {
        quay.tuning.history_blocks = 64;
        quay.launch().await;
        for seat in 0..5 {
            let others = quay.machines().into_iter().filter(|&machine| machine != seat);
            let [victim, loner] = others.sample(&mut quay.context, 2).try_into().unwrap();
            let epoch = quay.record.epoch();
            quay.elect(seat, NEWCOMER + seat);
            let delay_ms = quay.context.random_range(0..120);
            quay.pass_ms(delay_ms).await;
            quay.partition(&[loner], &quay.machines());
            let (_, disk) = quay.kill([victim]).await.remove(0);
            quay.handed_over(epoch).await;
            quay.kill([seat]).await;
            let is_wiped = quay.context.random_bool(0.5);
            quay.start(victim, (!is_wiped).then_some(disk)).await;
            quay.start(NEWCOMER + seat, None).await;
            quay.heal();
            quay.all_ready().await;
        }
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

/// Machine 3 is replaced, and stays up. Machine 1 then dies, and machine 2 keeps only its replica.
fn goes_on_after_two_faults_at_a_handover(is_machine_0_behind: bool) -> bool {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        if is_machine_0_behind {
            quay.partition(&[0], &[1, 2, 3]);
        }
        quay.elect(3, NEWCOMER);
        quay.handed_over(0).await;
        quay.pass_ms(1_000).await;
        quay.running[&2].setup.replica.flush().unwrap();
        let (_, disk) = quay.kill([2, 1]).await.remove(0);
        quay.start(2, Some(disk.without_its_engine())).await;
        assert_eq!(quay.running[&2].setup.replica.head().height().0, quay.record.height());
        quay.heal();
        quay.start(NEWCOMER, None).await;
        quay.goes_on().await
    })
}

#[test]
fn three_of_four_go_on_though_only_a_replica_and_the_replaced_have_the_epochs_last_blocks() {
    assert!(goes_on_after_two_faults_at_a_handover(false), "they go on if one engine has them");
    assert!(goes_on_after_two_faults_at_a_handover(true), "it halts for want of the last blocks");
}

#[test]
fn and_though_only_the_replaced_has_them() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.partition(&[0], &[1, 2, 3]);
        quay.elect(3, NEWCOMER);
        quay.handed_over(0).await;
        quay.pass_ms(1_000).await;
        // The newcomer has heard of the handover, and tells the others before they have its block.
        let handovers = quay.running[&3].setup.replica.succession();
        quay.kill([2, 1]).await;
        quay.start(2, None).await;
        quay.start(NEWCOMER, None).await;
        for machine in [0, 2] {
            quay.running[&machine].setup.replica.learn(handovers.since(0)).unwrap();
            let disk = quay.kill([machine]).await;
            quay.restart(disk).await;
        }
        quay.heal();
        assert!(quay.goes_on().await, "it halts for want of the last blocks");
    });
}

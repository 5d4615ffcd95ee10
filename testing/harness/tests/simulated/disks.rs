//! Machines that come back with an old disk or an empty one.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Clock, Supervisor};
use consensus::Finality;
use futures::FutureExt;
use parking_lot::Mutex;
use quay_state::QuayHeight;

use crate::simulated::network::Machine;
use crate::simulated::quay::{Disk, LONG_TURN_MS, SHORT_TURN_MS, SimulatedQuay, simulate};

/// Sets the disk of `machine` aside, and has it go on voting from another.
async fn age_disk(quay: &mut SimulatedQuay, machine: Machine) -> Vec<(Machine, Disk)> {
    let old = quay.kill([machine]).await;
    quay.start(machine, None).await;
    quay.all_ready().await;
    quay.progress(10).await;
    old
}

#[test]
fn old_and_empty_disks_catch_up_and_vote_again() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let old = age_disk(&mut quay, 0).await;
        quay.kill([0, 1]).await;
        quay.restart(old).await;
        quay.start(1, None).await;
        quay.all_ready().await;
        // With three others down, no block is confirmed without both of their votes.
        quay.kill([5, 6, 7]).await;
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn all_twelve_come_back_though_one_disk_is_old_and_one_empty() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let old = age_disk(&mut quay, 0).await;
        let disks = quay.kill(0..12).await;
        quay.restart(old.into_iter().chain(disks.into_iter().skip(2))).await;
        quay.start(1, None).await;
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

fn testimony(shown: &Mutex<Vec<Finality>>) -> consensus::rejoin::Testimony {
    consensus::rejoin::Testimony { newest: shown.lock().clone(), lack: None }
}

/// Has an operator hold all that `machine` has confirmed so far. Returns what the operator shows.
async fn witness(quay: &mut SimulatedQuay, machine: Machine) -> Arc<Mutex<Vec<Finality>>> {
    let chain = &quay.running[&machine].chain;
    let height = chain.status().borrow().tip_height;
    let held = Arc::new(Mutex::new(vec![chain.finality(height).await.unwrap()]));
    let shown = held.clone();
    quay.witnesses = Some(Arc::new(move |_| std::future::ready(testimony(&shown)).boxed()));
    held
}

/// Checks that the running machines confirm nothing new, and say why.
async fn hold_back(quay: &SimulatedQuay) {
    quay.pass_ms(2_000).await;
    let heights =
        || Vec::from_iter(quay.running.values().map(|it| it.setup.replica.head().height()));
    let before = heights();
    quay.pass_ms(18_000).await;
    assert_eq!(heights(), before);
    for machine in quay.running.values() {
        let monitor = &machine.setup.monitor;
        assert!(!monitor.is_ready() && monitor.health().alarms.contains_key("history_lost"));
    }
}

async fn go_on(quay: &SimulatedQuay) {
    quay.progress(20).await;
    quay.all_ready().await;
    assert!(quay.running.values().all(|it| it.setup.monitor.health().alarms.is_empty()));
    quay.settle(&[]).await;
}

#[test]
fn sequencers_that_all_come_back_from_backups_drop_no_block_that_an_operator_holds() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let mut old = Vec::new();
        for machine in 0..4 {
            old.extend(age_disk(&mut quay, machine).await);
        }
        witness(&mut quay, 0).await;
        let mut current = quay.kill(0..4).await;
        quay.restart(old).await;
        hold_back(&quay).await;
        // One disk with the blocks is enough.
        quay.kill([0]).await;
        quay.restart([current.remove(0)]).await;
        go_on(&quay).await;
    });
}

/// The newest backup starts last, and its blocks are beyond the others' frontier.
#[test]
fn backups_of_mixed_ages_are_not_ready_while_a_member_is_slow_to_answer() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let mut old = Vec::new();
        for machine in 0..4 {
            old.extend(age_disk(&mut quay, machine).await);
        }
        let (shown, clock) = (witness(&mut quay, 0).await, quay.context.child("operator"));
        quay.witnesses = Some(Arc::new(move |_| {
            let shown = testimony(&shown);
            clock.sleep(Duration::from_secs(4)).map(|()| shown).boxed()
        }));
        let mut current = quay.kill(0..4).await;
        let newest = old.pop();
        quay.restart(old).await;
        quay.pass_ms(500).await;
        quay.restart(newest).await;
        hold_back(&quay).await;
        quay.kill([0]).await;
        quay.restart([current.remove(0)]).await;
        go_on(&quay).await;
    });
}

#[test]
fn two_empty_disks_of_four_and_one_that_was_down_wait_for_the_fourth() {
    for turn_ms in [SHORT_TURN_MS, LONG_TURN_MS] {
        simulate(4, turn_ms, async |mut quay| {
            quay.launch().await;
            let behind = quay.kill([3]).await;
            quay.progress(10).await;
            let shown = witness(&mut quay, 2).await;
            // The operator is itself behind, so only the fourth can show the newest blocks.
            quay.progress(10).await;
            let witnesses = quay.witnesses.clone();
            let newest = witness(&mut quay, 2).await.lock().clone();
            quay.witnesses = witnesses;
            let late = quay.kill([2, 0, 1]).await.remove(0);
            quay.restart(behind).await;
            quay.start(0, None).await;
            quay.start(1, None).await;
            hold_back(&quay).await;
            quay.restart([late]).await;
            shown.lock().extend(newest);
            go_on(&quay).await;
        });
    }
}

#[test]
fn a_witness_that_lies_or_has_nothing_stops_nobody() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let shown = witness(&mut quay, 0).await;
        let real = shown.lock().remove(0);
        let far = Finality { view: real.view + 1_000_000, ..real.clone() };
        let unsigned = Finality { signatures: Vec::new(), ..far.clone() };
        for lies in [Vec::new(), vec![far, unsigned, Finality { epoch: 7, ..real }]] {
            *shown.lock() = lies;
            let disks = quay.kill(0..4).await;
            quay.restart(disks).await;
            quay.progress(20).await;
        }
        go_on(&quay).await;
    });
}

#[test]
fn with_every_disk_lost_no_second_chain_begins_and_backups_bring_the_first_back() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        witness(&mut quay, 0).await;
        let backups = quay.kill(0..4).await;
        for machine in 0..4 {
            quay.start(machine, None).await;
        }
        quay.pass_ms(20_000).await;
        for machine in quay.running.values() {
            let monitor = &machine.setup.monitor;
            assert_eq!(machine.setup.replica.head().height(), QuayHeight::GENESIS);
            assert!(!monitor.is_ready() && monitor.health().alarms.contains_key("history_lost"));
        }
        quay.kill(0..4).await;
        quay.restart(backups).await;
        quay.progress(20).await;
        quay.all_ready().await;
    });
}

#[test]
fn a_machine_behind_all_kept_blocks_copies_the_state_and_ends_a_halt() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.tuning.history_blocks = 64;
        quay.launch().await;
        quay.kill([0]).await;
        quay.progress(330).await;
        assert!(quay.running[&1].chain.block(1).await.is_none(), "block 1 was never pruned");
        quay.kill([1]).await;
        quay.halts().await;
        quay.start(0, None).await;
        quay.progress(20).await;
        assert!(quay.running[&0].setup.replica.oldest().0 > 300, "it replayed the history");
        let disk = quay.kill([0]).await;
        quay.restart(disk).await;
        quay.progress(20).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn a_machine_cut_off_for_long_copies_the_state_without_a_restart() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.tuning.history_blocks = 64;
        quay.launch().await;
        quay.partition(&[0], &[1, 2, 3]);
        quay.progress(330).await;
        quay.heal();
        quay.settle(&[]).await;
        assert!(quay.running[&0].setup.replica.oldest().0 > 300, "it replayed the history");
    });
}

/// The leader proposes in a view that can't finish, loses its disk, and is back while that view is
/// still open. Returns who then equivocated, and who was the leader.
fn wipe_a_leader_mid_view(hides_history: bool) -> (Vec<Machine>, Machine) {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        let leader = quay.leader();
        let down = quay.kill((0..12).filter(|&machine| machine != leader).take(4)).await;
        quay.halts().await;
        quay.kill([leader]).await;
        // The leader needs a ninth node's answer. If the others heard that node too, its vote would
        // close the view, and whether the leader got there first would be luck.
        let others: Vec<_> = quay.running.keys().copied().collect();
        quay.cut(&[down[0].0], &others);
        let dead = Vec::from_iter(down[1..].iter().map(|(machine, _)| *machine));
        quay.restart(down.into_iter().take(1)).await;
        quay.network.wires.lock().hides_history = hides_history;
        // It must not give up the view while it fetches its blocks.
        quay.tuning.leader_timeout_ms = 6000.try_into().ok();
        quay.start(leader, None).await;
        // It would take so many silent links for a full link of its own, and wait minutes for a dead peer.
        quay.network.unlink(leader, &dead);
        quay.pass_ms(5000).await;
        quay.heal();
        quay.progress(10).await;
        quay.settle(&[leader]).await;
        (quay.equivocators().into_iter().collect(), leader)
    })
}

#[test]
fn a_wiped_leader_does_not_contradict_its_own_proposal() {
    assert!(wipe_a_leader_mid_view(false).0.is_empty());
}

#[test]
fn the_same_leader_is_caught_equivocating_if_the_rejoin_rule_is_blinded() {
    let (equivocators, leader) = wipe_a_leader_mid_view(true);
    assert_eq!(equivocators, [leader]);
}

/// An operator holds a replica with every block, and nothing of the engine. Each sequencer is given such a one.
#[test]
fn with_every_disk_lost_copies_of_a_replica_bring_the_chain_back() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.partition(&[0, 1], &[2, 3]);
        quay.halts().await;
        quay.running.values().for_each(|it| it.setup.replica.flush().unwrap());
        let disks = quay.kill(0..4).await;
        quay.heal();
        quay.restart(disks.into_iter().map(|(it, disk)| (it, disk.without_its_engine()))).await;
        let heights = quay.running.values().map(|it| it.setup.replica.head().height().0);
        assert_eq!(heights.max(), Some(quay.record.height()));
        assert!(quay.goes_on().await, "Quay halts beside its blocks");
    });
}

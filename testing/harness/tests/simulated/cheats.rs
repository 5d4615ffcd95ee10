//! Three of twelve sequencers cheat with their real keys.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use consensus::{Ancestry, Application, Block, Opening, ViewStage};
use futures::FutureExt;
use futures::future::BoxFuture;
use harness::cheats::sequencer::{Censor, Equivocator};
use quay_state::{Action, Amount, Nonce};
use rand::seq::SliceRandom;
use replica::Replica;
use sequencer::blocks;

use crate::simulated::network::Machine;
use crate::simulated::quay::{
    Conduct, LONG_TURN_MS, SHORT_TURN_MS, SimulatedQuay, honest, simulate,
};
use crate::simulated::traffic::wallets;

pub const CHEATS: [Machine; 3] = [0, 1, 2];
/// Who leads once a Quay with long turns has been launched.
const FIRST_LONG_LEADER: Machine = 2;

/// The machines that have the first long turns. The lead goes round in the order of the keys.
pub fn first_long_leaders<const N: usize>(quay: &SimulatedQuay) -> [Machine; N] {
    let keys = quay.genesis.network().sequencers;
    let mut machines = Vec::from_iter(0..keys.len());
    machines.sort_by_key(|machine| keys[*machine]);
    let first = machines.iter().position(|machine| *machine == FIRST_LONG_LEADER).unwrap();
    std::array::from_fn(|nth| machines[(first + nth) % machines.len()])
}

pub fn equivocating() -> Conduct {
    Arc::new(|node, setup, taps| Arc::new(Equivocator::new(honest(node), setup, taps).unwrap()))
}

/// Whom `machine` holds evidence against.
fn accused(quay: &SimulatedQuay, machine: Machine) -> BTreeSet<Machine> {
    let status = quay.running[&machine].chain.status();
    status.borrow().evidence.iter().map(|evidence| evidence.sequencer.0.into()).collect()
}

#[test]
fn three_equivocators_fork_nothing_and_the_evidence_outlives_a_restart() {
    outlast_equivocators(SHORT_TURN_MS);
}

#[test]
fn three_equivocators_fork_nothing_in_long_turns() {
    outlast_equivocators(LONG_TURN_MS);
}

fn outlast_equivocators(turn_ms: u64) {
    simulate(12, turn_ms, async |mut quay| {
        let conduct = equivocating();
        quay.conduct.extend(CHEATS.map(|cheat| (cheat, conduct.clone())));
        quay.launch().await;
        if turn_ms == LONG_TURN_MS {
            quay.until_each_has_led(&CHEATS).await;
        }
        quay.progress(60).await;
        quay.settle(&CHEATS).await;
        assert_eq!(quay.equivocators(), CHEATS.into());
        assert!((3..12).all(|machine| accused(&quay, machine).is_subset(&CHEATS.into())));

        let disk = quay.kill([4]).await;
        quay.partition(&[4], &CHEATS);
        quay.restart(disk).await;
        quay.pass_ms(10).await;
        assert_eq!(accused(&quay, 4), CHEATS.into());
        assert!(quay.running[&4].setup.monitor.health().alarms.contains_key("equivocation"));
    });
}

#[test]
fn three_pairs_of_twins_fork_nothing() {
    outlast_twins(SHORT_TURN_MS);
}

#[test]
fn three_pairs_of_twins_fork_nothing_in_long_turns() {
    outlast_twins(LONG_TURN_MS);
}

/// Each cheat's key runs on two honest machines, which are kept on opposite sides of partitions
/// that shift.
fn outlast_twins(turn_ms: u64) {
    simulate(12, turn_ms, async |mut quay| {
        let twins = CHEATS.map(|cheat| cheat + 12);
        for twin in twins {
            quay.start(twin, None).await;
        }
        quay.launch().await;
        let mut others: Vec<_> = (3..12).collect();
        for with_the_first in [6, 3, 5, 6, 4, 3, 7, 2] {
            others.shuffle(&mut quay.context);
            let (first, second) = others.split_at(with_the_first);
            quay.partition(&[&CHEATS, first].concat(), &[&twins, second].concat());
            quay.pass_ms(900).await;
            quay.heal();
            quay.pass_ms(300).await;
        }
        quay.progress(40).await;
        quay.settle(&[CHEATS, twins].concat()).await;
        assert!(!quay.equivocators().is_empty(), "the twins never differed");
    });
}

#[test]
fn a_censor_delays_a_transfer_only_until_an_honest_turn() {
    outlast_censors(false);
}

#[test]
fn a_censor_delays_a_transfer_no_longer_on_a_busy_quay() {
    outlast_censors(true);
}

#[test]
fn honest_leaders_keep_their_whole_long_turns() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.pass_ms(20_000).await;
        assert_eq!(quay.leader(), FIRST_LONG_LEADER);
        quay.settle(&[]).await;
    });
}

fn outlast_censors(is_busy: bool) {
    simulate(12, SHORT_TURN_MS, async move |mut quay| {
        let conduct: Conduct =
            Arc::new(|node, setup, _| Arc::new(Censor::new(honest(node), setup)));
        quay.conduct.extend(CHEATS.map(|cheat| (cheat, conduct.clone())));
        quay.launch().await;
        quay.traffic.lock().never_resends = true;
        quay.traffic.lock().is_busy = is_busy;
        let since = quay.now();
        for _ in 0..30 {
            quay.pass_ms(100).await;
            let oldest = quay.traffic.lock().waiting.iter().map(|(_, sent)| *sent).min();
            let waited = quay.now().duration_since(oldest.unwrap_or(quay.now())).unwrap();
            assert!(waited.as_millis() < 6 * u128::from(SHORT_TURN_MS), "waited {waited:?}");
        }
        let mut censored = quay.record.blocks_since(since);
        censored.retain(|block| CHEATS.contains(&block.header.proposer.0.into()));
        assert!(!censored.is_empty() && censored.iter().all(|block| block.requests == 0));
        quay.settle(&[]).await;
    });
}

/// Votes like anyone else, so that it never looks dead, and sits on its own turns.
pub struct Staller(pub Arc<dyn Application>);

impl Application for Staller {
    fn propose(&self, _: ViewStage, _: Ancestry, _: Opening) -> BoxFuture<'_, Option<Block>> {
        std::future::pending().boxed()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.0.verify(stage, ancestry)
    }
}

#[test]
fn a_stalling_leader_holds_a_long_turn_for_under_three_seconds() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        let leader = quay.leader();
        let conduct: Conduct = Arc::new(|node, _, _| Arc::new(Staller(honest(node))));
        quay.conduct.insert(leader, conduct);
        let since = quay.now();
        let disk = quay.kill([leader]).await;
        quay.restart(disk).await;
        quay.keep_awake();
        // Its turn comes again once the eleven others have had theirs.
        quay.settle(&[]).await;
        quay.pass_ms(11 * LONG_TURN_MS - 5_000).await;
        quay.until("its turn", |quay| quay.leader() == leader).await;
        quay.traffic.lock().is_paused = false;
        quay.progress(10).await;
        assert_ne!(quay.leader(), leader);
        assert!(quay.record.longest_stall(since, quay.now()) < Duration::from_secs(3));
        quay.settle(&[]).await;
    });
}

/// As many small requests as make a block that would keep every voter busy for long.
const STUFFED_REQUESTS: usize = 20_000;

/// Fills one of its blocks with valid requests of its own.
struct Stuffer {
    honest: Arc<dyn Application>,
    replica: Replica,
    has_stuffed: Arc<AtomicBool>,
}

impl Application for Stuffer {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        async move {
            let block = self.honest.propose(stage, parent, opening).await?;
            if self.has_stuffed.swap(true, Ordering::Relaxed) {
                return Some(block);
            }
            let (header, network) = (blocks::decode(&block).header, self.replica.network());
            let wallet = wallets().next().unwrap();
            let action = Action::transfer(wallet.id(), Amount::ZERO);
            let sign =
                |nth| wallet.sign(network.id, Nonce(u64::MAX - nth), network.fee, action.clone());
            let requests = (0..).take(STUFFED_REQUESTS).map(sign);
            let parent = self.replica.executed(&header.parent).unwrap();
            let built =
                self.replica.build(&parent, header.time_ms, header.proposer, None, requests);
            let stuffed = built.unwrap().block;
            assert_eq!(stuffed.body.requests.len(), STUFFED_REQUESTS);
            Some(blocks::encode(&stuffed))
        }
        .boxed()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.honest.verify(stage, ancestry)
    }
}

#[test]
fn nobody_executes_a_block_with_more_requests_than_an_honest_leader_takes() {
    outlast_a_stuffer(SHORT_TURN_MS, 0);
}

#[test]
fn nor_in_a_long_turn() {
    outlast_a_stuffer(LONG_TURN_MS, FIRST_LONG_LEADER);
}

fn outlast_a_stuffer(turn_ms: u64, cheat: Machine) {
    simulate(4, turn_ms, async |mut quay| {
        let (since, stuffed) = (quay.now(), Arc::<AtomicBool>::default());
        let has_stuffed = stuffed.clone();
        let conduct: Conduct = Arc::new(move |node, setup, _| {
            let (replica, has_stuffed) = (setup.replica.clone(), has_stuffed.clone());
            Arc::new(Stuffer { honest: honest(node), replica, has_stuffed })
        });
        quay.conduct.insert(cheat, conduct);
        quay.launch().await;
        quay.until("its turn", |_| stuffed.load(Ordering::Relaxed)).await;
        quay.progress(10).await;
        assert!(quay.record.blocks_since(since).iter().all(|it| it.requests < STUFFED_REQUESTS));
    });
}

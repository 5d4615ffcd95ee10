//! A guard that is flooded, or whose disk hangs or has lost a file.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use bitcoin::Amount;
use node_runtime::{Alarm, Monitor, QUAY_CAUGHT_UP};
use parking_lot::RwLock;
use quay_state::{Forge, State, bridge::LotId};
use redb::{BackendError, StorageBackend, backends::InMemoryBackend};
use store::{Store, Table};
use testkit::world::World;
use tokio::sync::watch;

use super::{
    Watcher,
    arming::{Arming, STEP_CLAIMS},
};
use crate::{Guard, Mirror, Source, copying::Copier};

const NOBODY: &str = "http://127.0.0.1:1";

/// A disk that answers nothing while the test holds its lock.
#[derive(Debug)]
struct Disk(InMemoryBackend, Arc<RwLock<()>>);

impl Disk {
    fn when_it_answers(&self) -> &InMemoryBackend {
        drop(self.1.read());
        &self.0
    }
}

impl StorageBackend for Disk {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.when_it_answers().read(offset, out)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.when_it_answers().len()
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.when_it_answers().set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.when_it_answers().sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.when_it_answers().write(offset, data)
    }
}

fn source(state: &State) -> Source {
    let state = Arc::new(state.clone());
    Source::Own(Arc::new(move || state.clone()))
}

fn new_lot(world: &mut World) -> LotId {
    let [deposit] = world.deposit([Amount::from_int_btc(2)]);
    let lot = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
    world.sweep(deposit);
    lot
}

fn world_with_a_lot() -> (World, LotId) {
    let mut world = World::new();
    world.open().unwrap();
    let lot = new_lot(&mut world);
    (world, lot)
}

async fn copy(state: &State, mirror: &Mirror) {
    assert!(Copier::new(source(state), mirror.clone()).await.unwrap().step(&[]).await.unwrap());
}

/// A mirror of `state`, none of whose graphs is in a cache, and the lock that hangs its disk.
async fn mirror_of(state: &State) -> (Mirror, Arc<RwLock<()>>) {
    let hang = Arc::new(RwLock::new(()));
    let [store, listing] = [(); 2].map(|()| Store::on(Disk(InMemoryBackend::new(), hang.clone())));
    let mirror = Mirror::on(store.unwrap(), listing.unwrap(), NonZeroU32::MIN).unwrap();
    copy(state, &mirror).await;
    let fill =
        |key: u16| mirror.store.write(|it| it.insert(Table(99), &key.to_be_bytes(), &[1; 9_000]));
    (0..1_000).try_for_each(fill).unwrap();
    assert_eq!(mirror.store.rows(Table(99), &[]).count(), 1_000);
    (mirror, hang)
}

fn guard_of_claims(world: &mut World, lots: &[LotId]) -> Guard {
    let claims = Vec::from_iter(lots.iter().map(|lot| world.claim(1, *lot).1));
    let mut guard = Guard::new(world.state.params().clone());
    guard.connect(world.view.tip().unwrap().height, &claims);
    for connector in guard.release_connectors_to_check() {
        guard.saw(connector, None, guard.tip());
    }
    guard
}

/// One pass, which gives the lots that it lacked.
async fn arm(guard: &mut Guard, mirror: &Mirror) -> Vec<LotId> {
    let mut arming = Arming::begin(guard, mirror).await.unwrap();
    while !arming.is_done() {
        arming.step(guard).await.unwrap();
    }
    arming.lacking()
}

/// Runs passes of the challenging loop until it lacks no graph, and says how many Challenges it has.
/// The time limits only keep a failure from being a hang.
async fn armed(mut guard: Guard, mirror: &Mirror) -> usize {
    for _ in 0..600 {
        let passed = tokio::time::timeout(Duration::from_secs(60), arm(&mut guard, mirror)).await;
        if passed.expect("challenging hangs with the disk").is_empty() {
            break;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    guard.open().iter().filter(|claim| claim.challenge.is_some()).count()
}

#[tokio::test]
async fn the_oldest_challenge_is_ready_before_a_flood_of_newer_claims_is_worked_off() {
    let (mut world, lot) = world_with_a_lot();
    let (mirror, _) = mirror_of(&world.state).await;
    let (claim, height) = (world.claim(1, lot).1, world.view.tip().unwrap().height);
    let newer = Vec::from_iter((1..=2 * STEP_CLAIMS as u32).map(|shift| {
        let mut poser = claim.clone();
        poser.input[0].previous_output.vout += shift;
        poser
    }));
    let mut guard = Guard::new(world.state.params().clone());
    guard.connect(height, &[claim]);
    guard.connect(height + world.state.params().release_blocks, &newer);
    for connector in guard.release_connectors_to_check() {
        guard.saw(connector, None, guard.tip());
    }

    let mut arming = Arming::begin(&guard, &mirror).await.unwrap();
    arming.step(&mut guard).await.unwrap();
    assert_eq!(guard.due().len(), 1);
    assert!(guard.open().len() > STEP_CLAIMS, "it waited for the newer claims");
    assert_eq!(armed(guard, &mirror).await, 1);
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "holding it is the fault")]
async fn while_its_disk_hangs_it_challenges_claims_on_old_lots_and_on_new_ones() {
    let (mut world, old) = world_with_a_lot();
    let (mirror, hang) = mirror_of(&world.state).await;
    let new = new_lot(&mut world);
    let guard = guard_of_claims(&mut world, &[old, new]);
    let network = quay_state::Genesis::funded(world.state.rules().clone(), []).network();
    let watcher = Watcher {
        keelchain: keel_client::Client::new(NOBODY),
        source: source(&world.state),
        mirror: mirror.clone(),
        quay: quay_client::Client::new(network, [NOBODY]).unwrap(),
        reporter: None,
    };
    let (monitor, _hung) = (Monitor::new("watcher"), hang.write());
    monitor.raise(Alarm::DiskFailed, "the disk doesn't answer");
    tokio::select! {
        stopped = watcher.start(&monitor).0 => panic!("{stopped:?}"),
        challenges = armed(guard, &mirror) => assert_eq!(challenges, 2),
    }
    assert_eq!(mirror.lots_from(old, usize::MAX).unwrap()[0].0, old, "as the vetoer asks");
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "holding it is the fault")]
async fn a_false_graph_that_quay_gives_meanwhile_dismisses_no_claim() {
    let (mut world, lot) = world_with_a_lot();
    let (mirror, hang) = mirror_of(&world.state).await;
    let (mut guard, mut forged) = (guard_of_claims(&mut world, &[lot]), world.state.clone());
    forged.graphs.update(&lot, |it| Arc::make_mut(it).claims.clear());

    let hung = hang.write();
    assert_eq!(arm(&mut guard, &mirror).await, [lot]);
    mirror.fetch_stand_ins(&[source(&forged)]).await;
    assert!(!mirror.find(lot).unwrap().is_kept);
    assert_eq!(arm(&mut guard, &mirror).await, [lot]);
    drop(hung);
    assert_eq!(armed(guard, &mirror).await, 1);
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "holding it is the fault")]
#[should_panic(expected = "it has no Challenge")] // Known issue K30.
async fn while_its_disk_hangs_it_challenges_a_claim_whose_graph_quay_withholds() {
    let (mut world, lot) = world_with_a_lot();
    let (mirror, hang) = mirror_of(&world.state).await;
    let (mut guard, mut withholding) = (guard_of_claims(&mut world, &[lot]), world.state.clone());
    withholding.graphs.remove(&lot);

    let hung = hang.write();
    arm(&mut guard, &mirror).await;
    mirror.fetch_stand_ins(&[source(&withholding)]).await;
    let lacking = arm(&mut guard, &mirror).await;
    drop(hung);
    assert_eq!(armed(guard, &mirror).await, 1, "the graph was on its disk");
    assert!(lacking.is_empty(), "it has no Challenge");
}

/// It would do to have the Challenge, or to raise an alarm.
#[tokio::test]
#[should_panic(expected = "the lot is hidden")] // Known issue U40.
async fn a_captured_quay_hides_no_lot_from_a_watcher() {
    let (mut world, lot) = world_with_a_lot();
    let mut hiding = world.state.clone();
    hiding.lots.remove(&lot);
    hiding.graphs.remove(&lot);
    let ((mirror, _), monitor) = (mirror_of(&hiding).await, Monitor::new("watcher"));
    let is_missed = calls_a_graph_lost(&hiding, &mirror, &monitor).await;
    let mut guard = guard_of_claims(&mut world, &[lot]);
    assert!(is_missed || arm(&mut guard, &mirror).await.is_empty(), "the lot is hidden");
}

#[tokio::test]
async fn a_graph_that_is_lost_with_its_listing_is_missed() {
    for is_deleted in [false, true] {
        let ((world, lot), folder) = (world_with_a_lot(), tempfile::tempdir().unwrap());
        let open = || Mirror::open(folder.path(), NonZeroU32::MIN).unwrap();
        copy(&world.state, &open()).await;
        let path = folder.path().join("mirror.v1.redb");
        if is_deleted { std::fs::remove_file(path) } else { std::fs::write(path, []) }.unwrap();

        let mirror = open();
        assert!(mirror.take_loss().unwrap());
        assert!(mirror.lost().unwrap().iter().any(|(id, _)| *id == lot), "it is lost unnoticed");
        copy(&world.state, &mirror).await;
        assert_eq!(mirror.lost().unwrap(), []);
    }
}

#[tokio::test]
async fn a_watcher_refuses_the_graphs_of_another_bridge() {
    let (rehearsal, folder) = (World::new().genesis.network(), tempfile::tempdir().unwrap());
    let real = quay_state::Network { id: quay_state::NetworkId([7; 32]), ..rehearsal.clone() };
    let (data_dir, network_file) = (folder.path().join("data"), folder.path().join("network.json"));
    drop(Mirror::open(&data_dir, NonZeroU32::MIN).unwrap().belonging_to(rehearsal.id).unwrap());
    let start_and_stop = async |network| {
        let file = serde_json::json!({
            "version": 1, "network": network, "quay_urls": [NOBODY], "keelchain_url": NOBODY,
        });
        std::fs::write(&network_file, file.to_string()).unwrap();
        let config = serde_json::json!({
            "network_file": network_file, "data_dir": data_dir, "listen": "127.0.0.1:0",
            "quay_urls": [NOBODY], "keelchain_url": NOBODY,
        });
        let shutdown = node_runtime::Shutdown::new();
        shutdown.cancel();
        crate::run(serde_json::from_value(config).unwrap(), shutdown).await
    };

    let refusal = start_and_stop(&real).await.expect_err("it guards the wrong bridge");
    assert!(refusal.to_string().contains("another bridge"), "{refusal:#}");
    start_and_stop(&rehearsal).await.unwrap();
}

/// Copies from `state` for a few passes, and says whether a graph is then called lost.
async fn calls_a_graph_lost(state: &State, mirror: &Mirror, monitor: &Monitor) -> bool {
    const READS_OF_A_FEW_PASSES: u32 = 20;
    let network = quay_state::Genesis::funded(state.rules().clone(), []).network();
    let (state, (reads, mut counted)) = (Arc::new(state.clone()), watch::channel(0));
    let watcher = Watcher {
        keelchain: keel_client::Client::new(NOBODY),
        source: Source::Own(Arc::new(move || {
            reads.send_modify(|reads| *reads += 1);
            state.clone()
        })),
        mirror: mirror.clone(),
        quay: quay_client::Client::new(network, [NOBODY]).unwrap(),
        reporter: None,
    };
    // With their sender gone, no pass waits for new findings.
    let (_, findings) = watch::channel(Default::default());
    tokio::select! {
        stopped = watcher.copy(findings, monitor) => panic!("{stopped:?}"),
        _ = counted.wait_for(|reads| *reads > READS_OF_A_FEW_PASSES) => {}
    }
    monitor.is_raised(Alarm::GraphLost)
}

#[tokio::test]
async fn no_graph_is_called_lost_until_its_own_copy_of_quay_has_caught_up() {
    let ((mut world, _), folder) = (world_with_a_lot(), tempfile::tempdir().unwrap());
    let open = || Mirror::open(folder.path(), NonZeroU32::MIN).unwrap();
    let old = world.state.clone();
    new_lot(&mut world);
    copy(&world.state, &open()).await;
    std::fs::remove_file(folder.path().join("mirror.v1.redb")).unwrap();

    let (mirror, monitor) = (open(), Monitor::new("operator"));
    let caught_up = monitor.condition(QUAY_CAUGHT_UP);
    assert!(!calls_a_graph_lost(&old, &mirror, &monitor).await, "Quay has not been asked");
    caught_up.set(true);
    assert!(calls_a_graph_lost(&old, &mirror, &monitor).await, "Quay has rolled its lots back");
    assert!(!calls_a_graph_lost(&world.state, &mirror, &monitor).await);
}

//! Machines that run sequencers, and the faults that are done to them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::deterministic::{self, Context};
use commonware_runtime::{Blob, Clock, Handle, ReadOptions, Runner, Spawner, Storage, Supervisor};
use consensus::rejoin::{Memory, Witnesses};
use consensus::{Application, Chain, Taps, Timing};
use node_runtime::{Monitor, Secret};
use parking_lot::Mutex;
use quay_state::{
    Action, Amount, Candidacy, ForgeCoins, Genesis, Nonce, Rules, SequencerIndex, State,
};
use replica::{Flush, Options, Replica};
use sequencer::{Blind, Sequencer, Setup, Tuning};
use tempfile::TempDir;

use crate::simulated::network::{Machine, Network};
use crate::simulated::record::Record;
use crate::simulated::traffic::{self, Traffic};

/// In simulated time, so a busy machine can't miss it.
const DEADLINE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(1);

/// The first machine with a key that no founder has.
pub const NEWCOMER: Machine = 200;

pub const SHORT_TURN_MS: u64 = 100;
pub const LONG_TURN_MS: u64 = 30_000;

/// How a machine makes and judges blocks.
pub type Conduct =
    Arc<dyn Fn(&Sequencer<Context>, &Setup, Taps) -> Arc<dyn Application> + Send + Sync>;

pub fn honest(sequencer: &Sequencer<Context>) -> Arc<dyn Application> {
    sequencer.proposer(Arc::new(Blind::default()))
}

/// The engine's stores in the simulator, and the replica's files.
pub struct Disk {
    name: String,
    folder: TempDir,
}

impl Disk {
    /// The same replica, beside an engine that has no files.
    pub fn without_its_engine(self) -> Self {
        Self { name: format!("{}again", self.name), ..self }
    }
}

pub struct Running {
    pub setup: Setup,
    pub chain: Chain,
    disk: Disk,
    task: Handle<()>,
}

pub struct SimulatedQuay {
    pub context: Context,
    pub network: Network,
    pub record: Record,
    pub traffic: Arc<Mutex<Traffic>>,
    pub running: BTreeMap<Machine, Running>,
    /// Machines that aren't listed are honest and see no facts.
    pub conduct: BTreeMap<Machine, Conduct>,
    /// Stands for the operators, to machines that start later.
    pub witnesses: Option<Witnesses>,
    /// Whether a machine that starts on an empty disk knows it. If not, every disk passes for the
    /// original, as an image of a whole disk does.
    pub knows_empty_disks: bool,
    pub tuning: Tuning,
    sequencers: usize,
    timing: Timing,
    pub genesis: Genesis,
    runs: usize,
}

/// Plays `script` on machines that are not started yet.
pub fn simulate<T>(
    sequencers: usize,
    turn_ms: u64,
    script: impl AsyncFnOnce(SimulatedQuay) -> T,
) -> T {
    simulate_from(State::default(), sequencers, turn_ms, script)
}

/// The same, with a genesis that has the rows of `state` too.
pub fn simulate_from<T>(
    state: State,
    sequencers: usize,
    turn_ms: u64,
    script: impl AsyncFnOnce(SimulatedQuay) -> T,
) -> T {
    let seed = std::env::var("SIMULATION_SEED").map_or(1, |seed| seed.parse().unwrap());
    let config =
        deterministic::Config::new().with_seed(seed).with_cycle(Duration::from_micros(100));
    deterministic::Runner::new(config)
        .start(|context| script(SimulatedQuay::new(context, state, sequencers, turn_ms)))
}

fn secret(seat: usize) -> Secret {
    Secret::from_bytes([seat as u8; 32])
}

impl SimulatedQuay {
    fn new(context: Context, mut state: State, sequencers: usize, turn_ms: u64) -> Self {
        let keys = (0..sequencers).map(|seat| sequencer::account_key(&secret(seat)).id());
        let rules = Rules { sequencers: keys.collect(), turn_ms, fee: traffic::FEE, devnet: true };
        traffic::wallets().for_each(|key| state.credit(key.id(), Amount::ONE_BTC));
        let genesis = Genesis::new(rules, &state);
        let public = genesis.network();
        let (record, traffic) = (Record::default(), Arc::<Mutex<Traffic>>::default());
        let (shared, seen) = (traffic.clone(), record.clone());
        context
            .child("traffic")
            .spawn(move |context| traffic::run(context, public.id, shared, seen));
        Self {
            network: Network::new(context.child("wires"), context.child("clock"), record.clone()),
            context,
            record,
            traffic,
            running: BTreeMap::new(),
            conduct: BTreeMap::new(),
            witnesses: None,
            knows_empty_disks: false,
            tuning: Tuning::default(),
            sequencers,
            timing: Timing::new(Duration::from_millis(turn_ms)),
            genesis,
            runs: 0,
        }
    }

    /// Starts every sequencer, and lets a few blocks be confirmed.
    pub async fn launch(&mut self) {
        for machine in 0..self.sequencers {
            self.start(machine, None).await;
        }
        self.progress(10).await;
    }

    /// Starts `machine` on `disk`, or on an empty one.
    pub async fn start(&mut self, machine: Machine, disk: Option<Disk>) {
        self.runs += 1;
        let empty = || Disk { name: format!("disk{}", self.runs), folder: TempDir::new().unwrap() };
        let memory = Memory::new(disk.is_some() || !self.knows_empty_disks);
        let disk = disk.unwrap_or_else(empty);
        let options =
            Options { flush: Flush::Lazily, background_checkpoints: false, ..Options::default() };
        let setup = Setup {
            secret: self.secret(machine),
            replica: Replica::open(disk.folder.path(), &self.genesis, options).unwrap(),
            monitor: Monitor::new("sequencer"),
            tuning: self.tuning,
            data_dir: disk.folder.path().to_owned(),
        };
        if machine >= NEWCOMER && setup.member().is_err() {
            // A process would have asked the members' APIs for these, until one had them.
            let is_known =
                |quay: &Self| quay.furthest().succession().epoch() >= self.record.epoch();
            self.until("a replica with the handover", is_known).await;
            setup.replica.learn(self.furthest().succession().since(0)).unwrap();
        }
        let links = self.network.join(machine, &setup.member().unwrap()).await;
        let (started, handles) = tokio::sync::oneshot::channel();
        let (own, mut config) = (setup.clone(), setup.engine(&disk.name, memory).unwrap());
        config.witnesses = self.witnesses.clone();
        let (conduct, record) = (self.conduct.get(&machine).cloned(), self.record.clone());
        let context = self.context.child("machine").with_attribute("run", self.runs);
        let task = context.spawn(async move |context| {
            let engine = consensus::start(context.child("engine"), config, links).await.unwrap();
            let taps = engine.taps.clone();
            let sequencer = Sequencer::start(context.child("sequencer"), &own, engine).unwrap();
            watch(&context, &own, record);
            started.send((sequencer.intake.clone(), sequencer.chain.clone())).ok().unwrap();
            let proposer = match conduct {
                Some(conduct) => conduct(&sequencer, &own, taps),
                None => honest(&sequencer),
            };
            let failure = sequencer.run(proposer).await;
            panic!("machine {machine} failed: {failure:#}");
        });
        let (intake, chain) = handles.await.unwrap();
        self.traffic.lock().doors.insert(machine, intake);
        self.running.insert(machine, Running { setup, chain, disk, task });
    }

    fn secret(&self, machine: Machine) -> Secret {
        secret(if machine >= NEWCOMER { machine } else { machine % self.sequencers })
    }

    fn furthest(&self) -> &Replica {
        let replicas = self.running.values().map(|machine| &machine.setup.replica);
        replicas
            .max_by_key(|replica| (replica.succession().epoch(), replica.head().height()))
            .unwrap()
    }

    /// Has a bare quorum of the other honest sequencers that are up back `machine` for `seat`.
    pub fn elect(&self, seat: usize, machine: Machine) {
        let head = self.furthest().head();
        let backs = |voter: &Machine| {
            let key = sequencer::account_key(&self.secret(*voter)).id();
            let its_seat = head.state().rules().sequencers.iter().position(|it| *it == key);
            its_seat.is_some_and(|its_seat| its_seat != seat)
        };
        let voters = self.running.keys().rev().copied().filter(backs);
        self.endorse(voters.take(head.state().quorum()), seat, machine);
    }

    /// Has `voters` back `machine` for `seat`. Their requests are resent like any others.
    pub fn endorse(&self, voters: impl Iterator<Item = Machine>, seat: usize, machine: Machine) {
        let (replica, secret) = (self.furthest(), self.secret(machine));
        let candidacy = Candidacy::sign(
            (SequencerIndex(seat as u8), replica.succession().sitting()[seat]),
            (&sequencer::account_key(&secret), &cosigner::keypair(&secret)),
            "localhost:1".parse().unwrap(),
            "http://127.0.0.1:2".to_owned(),
        );
        let (mut traffic, nonce) = (self.traffic.lock(), Nonce(replica.head().height().0));
        for voter in voters {
            let action = Action::Endorse(Some(Box::new(candidacy.clone())));
            let key = sequencer::account_key(&self.secret(voter));
            let request = key.sign_until(
                replica.network().id,
                (nonce, traffic::expiry()),
                Amount::ZERO,
                action,
            );
            traffic.doors[&voter].take(vec![request.clone()]);
            traffic.waiting.push((request, self.now()));
        }
    }

    /// Kills `machines` at one instant, and returns their disks as they were then.
    pub async fn kill(
        &mut self,
        machines: impl IntoIterator<Item = Machine>,
    ) -> Vec<(Machine, Disk)> {
        let mut disks = Vec::new();
        for machine in machines {
            let Running { disk, task, .. } = self.running.remove(&machine).unwrap();
            // A replica that is dropped flushes, which a killed one can't.
            disks.push((machine, Disk { folder: copy(disk.folder.path()), name: disk.name }));
            task.abort();
            self.traffic.lock().doors.remove(&machine);
        }
        self.context.sleep(POLL).await;
        disks
    }

    /// Takes from `disk` the blocks that aren't confirmed, as a loss of power before their flush does.
    pub async fn lose_unconfirmed_blocks(&self, disk: &Disk) {
        for part in ["key", "value"] {
            let partition = format!("{}-cache-cache-0-verified-{part}", disk.name);
            self.context.remove(&partition, None).await.unwrap();
        }
    }

    /// What was synced of the first epoch's log of votes.
    pub async fn vote_log(&self, disk: &Disk) -> Vec<u8> {
        let (partition, mut log) = (format!("{}-vote-log-0", disk.name), Vec::new());
        for name in self.context.scan(&partition).await.unwrap() {
            let (file, size_bytes) = self.context.open(&partition, &name).await.unwrap();
            let bytes = file.read_at(0, size_bytes as usize, ReadOptions::default()).await.unwrap();
            log.extend_from_slice(bytes.coalesce().as_ref());
        }
        log
    }

    pub async fn restart(&mut self, disks: impl IntoIterator<Item = (Machine, Disk)>) {
        for (machine, disk) in disks {
            self.start(machine, Some(disk)).await;
        }
    }

    /// Stops what `senders` send to `receivers`.
    pub fn cut(&self, senders: &[Machine], receivers: &[Machine]) {
        let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
        self.network.wires.lock().cut.extend(pairs);
    }

    pub fn partition(&self, one_side: &[Machine], other_side: &[Machine]) {
        self.cut(one_side, other_side);
        self.cut(other_side, one_side);
    }

    pub fn heal(&self) {
        self.network.wires.lock().cut.clear();
    }

    pub fn now(&self) -> SystemTime {
        self.context.current()
    }

    pub async fn pass_ms(&self, ms: u64) {
        self.context.sleep(Duration::from_millis(ms)).await;
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = self.now() + DEADLINE;
        while !holds(self) {
            assert!(self.now() < deadline, "waited in vain for {what}");
            self.context.sleep(POLL).await;
        }
    }

    /// From now on the running machines ask for blocks, so that no leader rests.
    pub fn keep_awake(&self) {
        let chains = Vec::from_iter(self.running.values().map(|machine| machine.chain.clone()));
        self.context.child("waker").spawn(async move |context| {
            loop {
                chains.iter().for_each(Chain::wake);
                context.sleep(Duration::from_secs(1)).await;
            }
        });
    }

    pub async fn progress(&self, blocks: u64) {
        let height = self.record.height() + blocks;
        self.until("blocks", |quay| quay.record.height() >= height).await;
    }

    /// Whether ten more blocks are confirmed within a minute.
    pub async fn goes_on(&self) -> bool {
        let (height, deadline) = (self.record.height() + 10, self.now() + 2 * DEADLINE);
        while self.record.height() < height && self.now() < deadline {
            self.pass_ms(100).await;
        }
        self.record.height() >= height
    }

    /// Checks that no block is confirmed for some seconds, once those in flight have been.
    pub async fn halts(&self) {
        self.pass_ms(500).await;
        let height = self.record.height();
        self.pass_ms(4000).await;
        assert_eq!(self.record.height(), height, "a block was confirmed without a quorum");
    }

    pub async fn all_ready(&self) {
        let is_ready = |machine: &Running| machine.setup.monitor.is_ready();
        self.until("all to catch up", |quay| quay.running.values().all(is_ready)).await;
    }

    /// The leader, as the machine that is furthest on sees it.
    pub fn leader(&self) -> Machine {
        let statuses = self.running.values().map(|machine| machine.chain.status().borrow().clone());
        statuses.max_by_key(|status| (status.epoch, status.view)).unwrap().leader.unwrap().0.into()
    }

    /// Lets long turns go by until each of `leaders` has had one. Traffic flows only at the start of
    /// each, since all of a turn's would take minutes to simulate.
    pub async fn until_each_has_led(&self, leaders: &[Machine]) {
        for &leader in leaders {
            self.traffic.lock().is_paused = true;
            while self.leader() != leader {
                self.pass_ms(100).await;
            }
            self.traffic.lock().is_paused = false;
            self.pass_ms(1_000).await;
        }
    }

    pub fn equivocators(&self) -> BTreeSet<Machine> {
        let seats = self.record.equivocators(self.timing.views_a_turn());
        seats.into_iter().map(|seat| seat.0.into()).collect()
    }

    /// The audit. Every transfer must land, every honest machine that is up must hold all the blocks
    /// that anyone confirmed and all the coins, and none but `cheats` may have equivocated.
    pub async fn settle(&self, cheats: &[Machine]) {
        self.traffic.lock().is_paused = true;
        self.until("every transfer", |quay| quay.traffic.lock().waiting.is_empty()).await;
        let height = self.record.height();
        for (_, Running { setup, .. }) in self.running.iter().filter(|(m, _)| !cheats.contains(m)) {
            let has_all = || setup.monitor.is_ready() && setup.replica.head().height().0 >= height;
            self.until("a machine to catch up", |_| has_all()).await;
            let head = setup.replica.head();
            let coins: Amount = head.state().accounts.iter().map(|(_, held)| held.balance).sum();
            assert_eq!(
                coins + head.state().total_burned(),
                Amount::ONE_BTC * traffic::wallets().count() as u64
            );
        }
        let headers: Vec<_> =
            self.record.facts().blocks.values().map(|b| b.header.clone()).collect();
        assert!(
            headers.windows(2).all(|pair| pair[1].parent == pair[0].digest()),
            "a broken chain"
        );
        assert!(!self.record.facts().landed.is_empty(), "there was no load");
        let guilty = self.equivocators();
        assert!(guilty.iter().all(|machine| cheats.contains(machine)), "{guilty:?} equivocated");
    }
}

/// Records what a machine confirms, and fails if it says that it is ready while it lacks a block
/// that was confirmed before it started.
fn watch(context: &Context, setup: &Setup, record: Record) {
    let (mut blocks, height_at_start) = (setup.replica.subscribe(), record.height());
    context.child("recorder").spawn(async move |context| {
        loop {
            record.confirm(&blocks.recv().await.unwrap(), context.current());
        }
    });
    let Setup { monitor, replica, .. } = setup.clone();
    context.child("readiness").spawn(async move |context| {
        while !monitor.is_ready() {
            context.sleep(POLL).await;
        }
        assert!(replica.head().height().0 >= height_at_start, "ready before it had caught up");
    });
}

fn copy(folder: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in folder.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

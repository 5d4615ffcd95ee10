//! What all roles share: the time, the random number generator, both ledgers and the nodes.

use std::{collections::BTreeMap, rc::Rc};

use bitcoin::{Amount, ScriptBuf};
use cosigner::{Cosigner, Feed, Identity, checks};
use fastrand::Rng;
use parking_lot::Mutex;
use quay_state::{AccountId, NetworkId, SequencerIndex, State, bridge::Member};
use signing::Keypair;
use testkit::{Cast, founding::START_MS};
use tx_graph::{Context, OperatorId};

use crate::{
    Coverage, Disk, Scenario, Seat, Trouble,
    founding::account,
    keel::{Keel, OwnNodes},
    node::Node,
    pace::TickPace,
    quay::Quay,
    scenario::TICK_MS,
    signed::Signed,
};

/// A replica that is far behind passes through old states, and the node's roles see them.
const QUAY_BLOCKS_AT_ONCE: usize = 40;

pub(crate) struct SimulationStage {
    pub(crate) tick: u32,
    pub(crate) pace: TickPace,
    /// Whether cheats still begin new claims.
    pub(crate) is_stormy: bool,
    /// As in the [`Scenario`].
    pub(crate) forges_take_seals: bool,
    /// Likewise.
    pub(crate) has_light_operators: bool,
    /// Likewise.
    pub(crate) reports_floats: bool,
    pub(crate) dice: Rng,
    lag_percent: u8,
    pub(crate) payout_fee_max: Amount,
    pub(crate) cast: Rc<Cast>,
    pub(crate) keel: Keel,
    pub(crate) own_nodes: Option<OwnNodes>,
    pub(crate) quay: Quay,
    pub(crate) nodes: BTreeMap<Seat, Node>,
    /// The addresses that operators have opened for their migration fees.
    pub(crate) migration_fee_scripts: BTreeMap<ScriptBuf, OperatorId>,
    /// The Keelchain keys of the sequencers that are not founders.
    pub(crate) successors: BTreeMap<SequencerIndex, Keypair>,
    pub(crate) signed: Signed,
    pub(crate) coverage: Coverage,
}

impl SimulationStage {
    pub(crate) fn new(scenario: &Scenario, cast: Cast, (keel, quay): (Keel, Quay)) -> Self {
        let node = |seat| {
            let cheats = scenario.cheats.iter().find(|(member, _)| Seat::Member(**member) == seat);
            (seat, Node::new(cheats.map(|(_, it)| it.clone()).unwrap_or_default(), &quay.state()))
        };
        Self {
            tick: 0,
            pace: TickPace::new(scenario),
            is_stormy: true,
            forges_take_seals: scenario.forges_take_seals,
            has_light_operators: scenario.has_light_operators,
            reports_floats: scenario.reports_floats,
            lag_percent: scenario.lag_percent,
            payout_fee_max: scenario.payout_fee_max,
            dice: Rng::with_seed(!scenario.seed),
            cast: Rc::new(cast),
            nodes: scenario.seats().into_iter().map(node).collect(),
            migration_fee_scripts: BTreeMap::new(),
            successors: BTreeMap::new(),
            signed: Signed::default(),
            coverage: Coverage::default(),
            own_nodes: scenario.has_own_nodes.then(OwnNodes::default),
            keel,
            quay,
        }
    }

    pub(crate) fn now_ms(&self) -> u64 {
        START_MS + u64::from(self.tick) * TICK_MS
    }

    pub(crate) fn node(&self, seat: impl Into<Seat>) -> &Node {
        &self.nodes[&seat.into()]
    }

    pub(crate) fn node_mut(&mut self, seat: Seat) -> &mut Node {
        self.nodes.get_mut(&seat).expect("every seat has a node")
    }

    /// Every operator's id, whether or not it has had a seat.
    pub(crate) fn operators(&self) -> impl Iterator<Item = OperatorId> + use<> {
        (0..self.cast.operators.len() as u16).map(OperatorId)
    }

    pub(crate) fn is_honest(&self, operator: OperatorId) -> bool {
        self.node(Member::Operator(operator)).is_honest()
    }

    /// The newest state in a node's replica.
    pub(crate) fn state_of(&self, seat: impl Into<Seat>) -> Rc<State> {
        self.quay.log[self.node(seat).height].state.clone()
    }

    /// The same, if the node could sign on it now.
    pub(crate) fn fit_state(&self, member: Member) -> Option<Rc<State>> {
        let (node, state) = (self.node(member), self.state_of(member));
        (node.is_ready && checks::view_is_current(&state, &node.feed.view()).is_ok())
            .then_some(state)
    }

    pub(crate) fn keypair(&self, member: Member) -> Keypair {
        match member {
            Member::Operator(id) => self.cast.operators[usize::from(id.0)],
            Member::Sequencer(index) => {
                *self.successors.get(&index).unwrap_or(&self.cast.sequencers[usize::from(index.0)])
            }
        }
    }

    /// The account of whoever runs this node now.
    pub(crate) fn account(&self, seat: Seat) -> AccountId {
        match seat {
            Seat::Member(Member::Sequencer(index)) => {
                self.quay.state().rules().sequencers[usize::from(index.0)]
            }
            _ => account(seat),
        }
    }

    /// Whether `holds` for the scripts of any roster so far.
    pub(crate) fn in_some_roster(&self, holds: impl Fn(&Context) -> bool) -> bool {
        self.quay.state().rosters.iter().any(|(_, it)| it.context().is_ok_and(|it| holds(it)))
    }

    /// Restarts a node if its crash is over, and has it follow both ledgers.
    pub(crate) fn tend(&mut self, seat: Seat) {
        let (tick, tip) = (self.tick, self.keel.tip());
        if let Some(disk) = self.node_mut(seat).heal(tick) {
            self.restart(seat, disk);
        }
        if !self.lags() {
            self.follow_quay(seat);
        }
        if !self.lags() && seat != Seat::Watcher {
            self.follow_keelchain(seat);
        }
        let node = self.node_mut(seat);
        if node.is_troubled() || !node.is_ready {
            node.calm_since = tip + 1u32;
        }
    }

    pub(crate) fn lags(&mut self) -> bool {
        self.dice.u8(0..100) < self.lag_percent
    }

    /// What a signer does while it holds a call from a node that is ahead.
    pub(crate) fn catch_up(&mut self, member: Member) {
        self.follow_quay(member.into());
        if self.fit_state(member).is_none() {
            self.follow_keelchain(member.into());
        }
    }

    fn follow_quay(&mut self, seat: Seat) {
        if self.reaches_quay(seat) {
            let (head, node) = (self.quay.height(), self.node_mut(seat));
            node.height = head.min(node.height + QUAY_BLOCKS_AT_ONCE);
            node.is_ready |= node.height == head;
            if node.height < head {
                self.pace.stir(self.tick);
            }
        }
    }

    fn follow_keelchain(&mut self, seat: Seat) {
        if self.reaches_keelchain(seat) {
            let is_lossy = self.node(seat).has(Trouble::Lossy);
            let events = if is_lossy { self.dice.usize(1..8) } else { usize::MAX };
            self.node(seat).follow(self.keel_of(seat), &self.state_of(seat), events);
        }
    }

    fn restart(&mut self, seat: Seat, disk: Disk) {
        let (had, life) = (self.node(seat).height, self.node(seat).life);
        let (height, path) = match disk {
            Disk::Kept => (had, "fault: restart with its disk"),
            Disk::Old => (self.dice.usize(0..=had), "fault: restart with an old disk"),
            Disk::Empty => (0, "fault: restart with an empty disk"),
        };
        if life > 0 {
            self.coverage.reach(path);
        }
        let cosigner = if let Seat::Member(member) = seat {
            let me =
                Identity { network: NetworkId([0; 32]), member, keypair: self.keypair(member) };
            let dice = Mutex::new(self.dice.fork());
            Some(Cosigner::with_entropy(me, move || std::array::from_fn(|_| dice.lock().u8(..))))
        } else {
            None
        };
        let feed = Feed::new(&self.quay.log[height].state);
        let node = self.node_mut(seat);
        (node.life, node.height, node.is_ready) = (life + 1, height, false);
        (node.feed, node.cosigner, node.disk) = (feed, cosigner, disk);
    }
}

impl SimulationStage {
    /// Puts a sequencer's budget straight into the pool. That draws no dice, so a seed's faults and
    /// delays are the same with these reports as without.
    pub(crate) fn report_work_budget(
        &mut self,
        by: Member,
        budget: Option<quay_state::WorkBudget>,
    ) {
        let report = quay_state::bridge::BridgeAction::ReportWorkBudget(budget);
        self.quay.post(self.tick, self.account(by.into()), report);
    }
}

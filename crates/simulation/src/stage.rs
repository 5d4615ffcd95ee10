//! What all roles share: the time, the dice, both ledgers, and the network between the nodes.

use std::{collections::BTreeMap, rc::Rc};

use cosigner::{Answer, Call, Cosigner, Feed, Identity, Refusal, checks};
use fastrand::Rng;
use graph::{Draft, OperatorId};
use ledger::{
    NetworkId, State,
    bridge::{Approval, BridgeAction, Member},
};
use parking_lot::Mutex;
use rehearsal::Cast;
use signing::Keypair;

use crate::{
    Coverage, Disk, Scenario, Seat, TICKS_PER_BLOCK, Trouble,
    books::Signed,
    cheats,
    founding::account,
    keel::{Keel, Parcel},
    node::Node,
    quay::{Quay, Ticket},
    scenario::TICK_MS,
};

/// A Claim's tag is a lock time in the 1990s, so the clock must be later than that.
pub(crate) const START_MS: u64 = 1_800_000_000_000;
/// A replica that is far behind passes through old states, and the node's roles see them.
const QUAY_BLOCKS_PER_TICK: usize = 60;
/// A lossy node's message may arrive after the node has crashed and come back.
const DELAY_TICKS_MAX: u32 = 2 * TICKS_PER_BLOCK;

pub(crate) struct Stage {
    pub(crate) tick: u32,
    /// Whether cheats still begin new claims.
    pub(crate) is_stormy: bool,
    pub(crate) dice: Rng,
    pub(crate) cast: Rc<Cast>,
    pub(crate) keel: Keel,
    pub(crate) quay: Quay,
    pub(crate) nodes: BTreeMap<Seat, Node>,
    pub(crate) signed: Signed,
    pub(crate) coverage: Coverage,
}

impl Stage {
    pub(crate) fn new(scenario: &Scenario, cast: Cast, (keel, quay): (Keel, Quay)) -> Self {
        let node = |seat| {
            let cheats = scenario.cheats.iter().find(|(member, _)| Seat::Member(**member) == seat);
            (seat, Node::new(cheats.map(|(_, it)| it.clone()).unwrap_or_default(), &quay.state()))
        };
        Self {
            tick: 0,
            is_stormy: true,
            dice: Rng::with_seed(!scenario.seed),
            cast: Rc::new(cast),
            nodes: scenario.seats().into_iter().map(node).collect(),
            signed: Signed::default(),
            coverage: Coverage::default(),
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
            Member::Sequencer(index) => self.cast.sequencers[usize::from(index.0)],
        }
    }

    /// Restarts a node if its crash is over, and has it follow both ledgers.
    pub(crate) fn tend(&mut self, seat: Seat) {
        let (tick, tip, head) = (self.tick, self.keel.tip(), self.quay.height());
        if let Some(disk) = self.node_mut(seat).heal(tick) {
            self.restart(seat, disk);
        }
        if self.reaches_quay(seat) {
            let node = self.node_mut(seat);
            node.height = head.min(node.height + QUAY_BLOCKS_PER_TICK);
            node.is_ready |= node.height == head;
        }
        if seat != Seat::Watcher && self.reaches_keelchain(seat) {
            let is_lossy = self.node(seat).has(Trouble::Lossy);
            let events = if is_lossy { self.dice.usize(1..8) } else { usize::MAX };
            self.node(seat).follow(&self.keel, &self.state_of(seat), events);
        }
        let node = self.node_mut(seat);
        if node.is_troubled() || !node.is_ready {
            node.calm_since = tip + 1u32;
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
        (node.feed, node.cosigner) = (feed, cosigner);
    }

    /// Whether one message gets between this node and the others.
    pub(crate) fn reaches_quay(&mut self, seat: impl Into<Seat>) -> bool {
        self.reaches(seat.into(), Trouble::OffQuay)
    }

    /// Whether one call of this node's gets to Keelchain.
    pub(crate) fn reaches_keelchain(&mut self, seat: impl Into<Seat>) -> bool {
        self.reaches(seat.into(), Trouble::OffKeelchain)
    }

    fn reaches(&mut self, seat: Seat, cut: Trouble) -> bool {
        let node = &self.nodes[&seat];
        node.is_running() && !node.has(cut) && (!node.has(Trouble::Lossy) || self.dice.u8(0..3) > 0)
    }

    fn arrival_tick(&mut self, seat: Seat) -> u32 {
        let is_late = self.node(seat).has(Trouble::Lossy) && self.dice.bool();
        self.tick + if is_late { self.dice.u32(1..=DELAY_TICKS_MAX) } else { 0 }
    }

    /// Sends a request to Quay once. There is no ticket if it is lost.
    pub(crate) fn request(
        &mut self,
        seat: impl Into<Seat>,
        action: BridgeAction,
    ) -> Option<Ticket> {
        let seat = seat.into();
        let arrival = self.reaches_quay(seat).then(|| self.arrival_tick(seat))?;
        Some(self.quay.post(arrival, account(seat), action))
    }

    /// Sends transactions to Keelchain once. Returns whether they will get there.
    pub(crate) fn send(&mut self, seat: impl Into<Seat>, parcel: Parcel) -> bool {
        let seat = seat.into();
        let arrival = self.reaches_keelchain(seat).then(|| self.arrival_tick(seat));
        arrival.map(|arrival| self.keel.post(arrival, parcel)).is_some()
    }

    /// One try at a call. The callee may have acted even if no answer comes.
    pub(crate) fn call(&mut self, caller: Member, callee: Member, call: &Call) -> Option<Answer> {
        let is_local = caller == callee;
        if !(is_local || (self.reaches_quay(caller) && self.reaches_quay(callee))) {
            return None;
        }
        let answer = self.answer(caller, callee, call).ok()?;
        if self.node(callee).is_honest() {
            self.signed.note_answer((callee, self.node(callee).life), call, &answer);
        }
        cheats::spoil(self, (callee, call), answer)
            .filter(|_| is_local || self.reaches_quay(callee))
    }

    /// What [`cosigner::Desk`] does around its [`Cosigner`].
    fn answer(&mut self, caller: Member, callee: Member, call: &Call) -> Result<Answer, Refusal> {
        let state = self.state_of(callee);
        if !self.node(callee).is_ready || self.node(callee).height < self.node(caller).height {
            return Err(Refusal::Behind);
        }
        if let Call::Seal(approval) = call {
            for coin in checks::funding(&state, *approval) {
                let found = self.keel.chain().coin(&coin.outpoint).map(|(output, _)| output.value);
                if found != Some(coin.value) || !self.reaches_keelchain(callee) {
                    return Err(Refusal::FundingUnconfirmed(coin.outpoint));
                }
            }
        }
        let node = self.node(callee);
        node.cosigner.as_ref().ok_or(Refusal::Behind)?.answer(&state, &node.feed, caller, call)
    }

    /// One try at gathering a seal for the drafts that `approval` names.
    pub(crate) fn seal(
        &mut self,
        caller: Member,
        approval: Approval,
        drafts: Vec<Draft>,
    ) -> Option<Vec<Draft>> {
        let state = self.state_of(caller);
        let (sealer, mut given) = (state.founding_context().sealer(), Vec::new());
        for sequencer in state.sequencers().map(Member::Sequencer) {
            if given.len() < sealer.quorum()
                && let Some(Answer::Seal(shares)) =
                    self.call(caller, sequencer, &Call::Seal(approval))
                && (self.node(sequencer).is_honest()
                    || (drafts.iter().zip(&shares)).all(|(draft, share)| {
                        sealer.verify_share(&draft.seal_sighashes(), share).is_ok()
                    }))
            {
                given.push(shares);
            }
        }
        let attach = |(nth, draft): (usize, Draft)| {
            draft.attach_seal(&sealer.combine(given.iter().map(|shares| shares[nth].clone()))?)
        };
        let sealed: Vec<_> =
            drafts.into_iter().enumerate().map(attach).collect::<Result<_, _>>().ok()?;
        self.signed.note_seal(&state, approval, &sealed);
        Some(sealed)
    }
}

impl From<Member> for Seat {
    fn from(member: Member) -> Self {
        Self::Member(member)
    }
}

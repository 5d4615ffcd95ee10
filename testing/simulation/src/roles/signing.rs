//! One Sweep plan in its coordinator's hands. Each tick it asks again whoever hasn't answered.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{Transaction, XOnlyPublicKey};
use cosigner::{Answer, Call, Collector, Part, Refusal, by_key};
use quay_state::{
    State,
    bridge::{Approval, BridgeAction, LotId, Member, SweepPlan, SweepPlanId},
};
use signing::{AggregatedNonces, Signature};
use tx_graph::Draft;

use crate::{Cheat, cheats, stage::SimulationStage};

/// How long a request or a Sweep is left before it is sent again.
pub(super) const PATIENCE_TICKS: u32 = 4;

pub(super) enum Progress {
    Signed(Transaction),
    /// With those who are late, or whose answers were bad, and the last refusal of each.
    Waiting(Vec<(Member, Option<Refusal>)>),
}

pub(super) struct Signing {
    id: SweepPlanId,
    pub(super) plan: Arc<SweepPlan>,
    pub(super) sweep: Draft,
    sessions: BTreeMap<Part, Session>,
    rescue: SigningRound,
    rescued: Vec<(XOnlyPublicKey, Vec<Signature>)>,
    /// The tick at which each graph may be offered to Quay again.
    offers_due: BTreeMap<LotId, u32>,
}

/// One call to many signers.
struct SigningRound {
    missing: Vec<Member>,
    bad: Vec<Member>,
    refusals: BTreeMap<Member, Refusal>,
    waited_ticks: u32,
}

struct Session {
    members: Vec<Member>,
    aggregator: Collector,
    round: SigningRound,
    nonces: Option<AggregatedNonces>,
    signatures: Option<Vec<Signature>>,
}

impl Signing {
    pub(super) fn new(state: &State, id: SweepPlanId) -> Self {
        let plan = state.plans.get(&id).expect("a plan to sign is in the state").clone();
        let sweep = state.sweep_draft(&plan).expect("Quay orders only Sweeps that can be built");
        let unsigned = plan.lots.iter().filter(|lot| !state.graphs.contains(lot));
        let parts = unsigned.copied().map(Part::Graph).chain(Part::of_sweep(state, &plan));
        let session = |part: Part| {
            let members = part.members(state, &plan).expect("the plan's rosters exist");
            let task =
                part.task(state, &plan, &sweep).expect("Quay orders only lots that have a graph");
            let (aggregator, round) = (Collector::new(task), SigningRound::new(members.clone()));
            (part, Session { members, aggregator, round, nonces: None, signatures: None })
        };
        Self {
            sessions: parts.map(session).collect(),
            rescue: SigningRound::new(state.needed_to_rescue(&plan)),
            rescued: Vec::new(),
            offers_due: BTreeMap::new(),
            id,
            plan,
            sweep,
        }
    }

    pub(super) fn step(&mut self, stage: &mut SimulationStage, state: &State) -> Progress {
        let me = Member::Sequencer(self.plan.coordinator);
        let skips_graphs = stage.node(me).does(Cheat::NoGraph);
        let may_sweep = skips_graphs || state.is_stored(&self.plan);
        for (&part, session) in &mut self.sessions {
            let is_graph = matches!(part, Part::Graph(_));
            if !(is_graph && skips_graphs) {
                session.step(stage, state, (me, self.id, part), is_graph || may_sweep);
            }
        }
        self.store_graphs(stage, state, me);
        if may_sweep && let Some(sweep) = self.finish(stage, state, me) {
            return Progress::Signed(sweep);
        }
        let rounds = self.sessions.values().map(|it| &it.round).chain([&self.rescue]);
        Progress::Waiting(rounds.flat_map(SigningRound::culprits).collect())
    }

    fn store_graphs(&mut self, stage: &mut SimulationStage, state: &State, me: Member) {
        for &lot in self.plan.lots.iter().filter(|lot| !state.graphs.contains(lot)) {
            let due = self.offers_due.entry(lot).or_default();
            let signed = self.sessions.get(&Part::Graph(lot)).and_then(|it| it.signatures.clone());
            let Some(mut signatures) = signed.filter(|_| *due <= stage.tick) else { continue };
            *due = stage.tick + PATIENCE_TICKS;
            if stage.node(me).does(Cheat::FalseGraph) {
                signatures.swap(1, 2);
                stage.coverage.reach("cheat: stores a false graph");
            }
            let graph = state.lots.get(&lot).and_then(|row| state.lot_graph(row).ok());
            let signatures = graph.and_then(|graph| graph.assemble(&signatures).ok());
            let signatures = Arc::new(signatures.expect("they are the graph's own messages"));
            stage.request(me, BridgeAction::StoreGraph { lot, signatures });
        }
    }

    fn finish(
        &mut self,
        stage: &mut SimulationStage,
        state: &State,
        me: Member,
    ) -> Option<Transaction> {
        let Self { sweep, rescued, .. } = self;
        let is_rescued =
            self.rescue.ask(stage, state, (me, &Call::Rescue { plan: self.id }), |key, answer| {
                let Answer::Rescue(signatures) = answer else { return false };
                let is_valid = signing::verify(&key, &sweep.messages(&key), &signatures).is_ok();
                rescued.push((key, signatures));
                is_valid
            });
        let mut signed = Some(rescued.clone()).filter(|_| is_rescued)?;
        for session in Part::of_sweep(state, &self.plan).map(|part| &self.sessions[&part]) {
            signed.push((session.aggregator.key(), session.signatures.clone()?));
        }
        let mut sweep = sweep.clone();
        if !sweep.seal_sighashes().is_empty() {
            sweep = stage.seal(me, Approval::Sweep { plan: self.id }, vec![sweep])?.pop()?;
        }
        if !self.plan.key_signings.is_empty() {
            stage.coverage.reach(match self.plan.revision {
                0 => "signing: shared keys sign a Sweep",
                _ => "signing: shared keys sign a Sweep, after a signer is replaced",
            });
        }
        if !self.plan.sealings.is_empty() {
            stage.coverage.reach("signing: FROST seals a rescue");
        }
        let whole = by_key(signed).iter().try_fold(sweep, |sweep, (key, it)| sweep.attach(key, it));
        Some(whole.and_then(Draft::finish).expect("every signature was checked"))
    }
}

impl Session {
    fn step(
        &mut self,
        stage: &mut SimulationStage,
        state: &State,
        (me, plan, part): (Member, SweepPlanId, Part),
        may_share: bool,
    ) {
        let Self { aggregator, round, .. } = self;
        if self.nonces.is_none()
            && round.ask(stage, state, (me, &Call::Nonces { plan, part }), |key, answer| {
                matches!(answer, Answer::Nonces(it) if aggregator.add_nonces(&key, &it).is_ok())
            })
        {
            self.nonces = Some(aggregator.aggregate_nonces().expect("everyone has answered"));
            *round = SigningRound::new(self.members.clone());
        }
        let Some(nonces) = self.nonces.clone().filter(|_| may_share) else { return };
        if self.signatures.is_none()
            && round.ask(stage, state, (me, &Call::Shares { plan, part, nonces: nonces.clone() }), |key, answer| {
                matches!(answer, Answer::Shares(it) if aggregator.add_shares(&key, &it).is_ok())
            })
        {
            match aggregator.finish() {
                Ok(signatures) => self.signatures = Some(signatures),
                Err(signing::Error::BadShares(keys)) => {
                    let is_bad = |it: &&Member| state.key_of(**it).is_some_and(|it| keys.contains(&it));
                    round.bad = self.members.iter().filter(is_bad).copied().collect();
                    stage.coverage.reach("signing: a bad share is traced");
                }
                Err(error) => panic!("every share is in, but {error}"),
            }
        }
        if stage.node(me).does(Cheat::FishForNonces) {
            cheats::fish_for_nonces(stage, (me, plan, part), &self.members, nonces);
        }
    }
}

impl SigningRound {
    fn new(missing: Vec<Member>) -> Self {
        Self { missing, bad: Vec::new(), refusals: BTreeMap::new(), waited_ticks: 0 }
    }

    /// Returns whether `take` has accepted everyone's answer.
    fn ask(
        &mut self,
        stage: &mut SimulationStage,
        state: &State,
        (me, call): (Member, &Call),
        mut take: impl FnMut(XOnlyPublicKey, Answer) -> bool,
    ) -> bool {
        self.waited_ticks += 1;
        self.missing.retain(|&member| {
            self.refusals.remove(&member);
            let reply = stage.reply(me, member, call);
            let Some(Ok(answer)) = reply else {
                self.refusals.extend(reply.and_then(Result::err).map(|it| (member, it)));
                return true;
            };
            if !state.key_of(member).is_some_and(|key| take(key, answer)) {
                self.bad.push(member);
            }
            false
        });
        self.missing.is_empty() && self.bad.is_empty()
    }

    fn culprits(&self) -> impl Iterator<Item = (Member, Option<Refusal>)> {
        let late = self.missing.iter().filter(|_| self.waited_ticks > PATIENCE_TICKS);
        late.chain(&self.bad).map(|it| (*it, self.refusals.get(it).cloned()))
    }
}

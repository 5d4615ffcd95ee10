//! A Sweep plan, and all the members around it, with the test as coordinator.

use std::{collections::BTreeMap, sync::Arc};

use cosigner::{Answer, Call, Collector, Cosigner, Feed, Identity, Part, Refusal};
use quay_state::{
    NetworkId, SequencerIndex,
    bridge::{BridgeAction, LotId, Member, SweepPlan, SweepPlanId},
};
use signing::{AggregatedNonces, NONCE_BYTES, Signature};
use testkit::world::{World, coins};
use tx_graph::{Coin, GraphSignatures, OperatorId, RosterId};

pub const COORDINATOR: Member = sequencer(0);
pub const SWEEP: Part = Part::Sweep(RosterId(0));

pub const fn operator(id: u16) -> Member {
    Member::Operator(OperatorId(id))
}

pub const fn sequencer(index: u8) -> Member {
    Member::Sequencer(SequencerIndex(index))
}

pub fn identities(world: &World, network: NetworkId) -> BTreeMap<Member, Identity> {
    let find = |keypair| Identity::find(network, &world.state, keypair).unwrap();
    world.cast.signers().into_iter().map(find).map(|me| (me.member, me)).collect()
}

pub fn feed_of(world: &World) -> Feed {
    let feed = Feed::new(&world.state);
    feed.update(|view| *view = world.view.clone());
    feed
}

pub struct Table {
    pub world: World,
    pub deposit: Coin,
    pub id: SweepPlanId,
    pub lot: LotId,
    pub coordinator: Member,
    signers: BTreeMap<Member, Cosigner>,
}

impl Table {
    pub fn new() -> Self {
        Self::around(World::new(), &[])
    }

    pub fn around(mut world: World, listed: &[Member]) -> Self {
        world.open().unwrap();
        world.list(0, listed);
        let [deposit] = world.deposit([coins(2)]);
        Self::at(world, deposit)
    }

    /// Around the newest plan of a deposit that has been made.
    pub fn at(world: World, deposit: Coin) -> Self {
        let id = world.plan_of(deposit);
        let plan = world.state.plans.get(&id).unwrap();
        let (lot, coordinator) = (plan.lots[0], Member::Sequencer(plan.coordinator));
        let mut table = Self { world, deposit, id, lot, coordinator, signers: BTreeMap::new() };
        table.restart_all();
        table
    }

    pub fn restart_all(&mut self) {
        let identities = identities(&self.world, NetworkId([0; 32]));
        self.signers = identities.into_iter().map(|(it, me)| (it, Cosigner::new(me))).collect();
    }

    pub fn plan(&self) -> &SweepPlan {
        self.world.state.plans.get(&self.id).unwrap()
    }

    pub fn ask(&self, member: Member, call: &Call) -> Result<Answer, Refusal> {
        self.ask_as(self.coordinator, member, call)
    }

    pub fn ask_as(&self, caller: Member, member: Member, call: &Call) -> Result<Answer, Refusal> {
        self.ask_with(&feed_of(&self.world), caller, member, call)
    }

    pub fn ask_with(
        &self,
        feed: &Feed,
        caller: Member,
        member: Member,
        call: &Call,
    ) -> Result<Answer, Refusal> {
        self.signers[&member].answer(&self.world.state, feed, caller, call)
    }

    pub fn first_round(&self, part: Part) -> (Collector, AggregatedNonces) {
        let state = &self.world.state;
        let task = part.task(state, self.plan(), &state.sweep_draft(self.plan()).unwrap()).unwrap();
        let mut aggregator = Collector::new(task);
        for member in part.members(state, self.plan()).unwrap() {
            let answer = self.ask(member, &Call::Nonces { plan: self.id, part });
            let Ok(Answer::Nonces(nonces)) = answer else { panic!("{answer:?}") };
            assert!(nonces.bytes.len() <= part.signatures_max(state, self.plan()) * NONCE_BYTES);
            aggregator.add_nonces(&state.key_of(member).unwrap(), &nonces).unwrap();
        }
        let nonces = aggregator.aggregate_nonces().unwrap();
        (aggregator, nonces)
    }

    /// Both rounds, or the first refusal of the second.
    pub fn sign(&self, part: Part) -> Result<Vec<Signature>, Refusal> {
        let (state, (mut aggregator, nonces)) = (&self.world.state, self.first_round(part));
        let call = Call::Shares { plan: self.id, part, nonces };
        for member in part.members(state, self.plan())? {
            let Answer::Shares(shares) = self.ask(member, &call)? else { panic!("no shares") };
            aggregator.add_shares(&state.key_of(member).unwrap(), &shares)?;
        }
        Ok(aggregator.finish()?)
    }

    /// Signs the graph, lets the coordinator tamper with it, and has Quay store it.
    pub fn store_graph(&mut self, tamper: impl FnOnce(&mut GraphSignatures)) {
        let (state, lot) = (&self.world.state, self.lot);
        let graph = state.lot_graph(state.lots.get(&lot).unwrap()).unwrap();
        let mut signatures = graph.assemble(&self.sign(Part::Graph(lot)).unwrap()).unwrap();
        tamper(&mut signatures);
        let action = BridgeAction::StoreGraph { lot, signatures: Arc::new(signatures) };
        self.world.ask(self.world.holder(self.plan().coordinator), action).unwrap();
    }
}

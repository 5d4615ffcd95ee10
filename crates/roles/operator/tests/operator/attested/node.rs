//! One operator's trust, following a [`World`] through a replica that a test can make skip or forge.

use std::collections::BTreeMap;

use operator::{
    Chain, ChainBlock, ChainHead, Foothold, Keys, Observation, Operator, Policy, Trust, TrustRecord,
};
use quay_state::{
    Digest, QuayHeight, State,
    bridge::{BridgeAction, View},
    codec,
};
use testkit::world::{By, World};
use tx_graph::OperatorId;

/// A bridge that records its blocks, with enough operators for three groups of the rota.
pub fn world(veto_operators: u16) -> World {
    let cast = testkit::Cast::new(8, 4, veto_operators).unwrap();
    let size = testkit::world::Size {
        lots: vec![testkit::world::coins(100); 4],
        lanes: 2,
        stake_outputs: 16,
    };
    let mut world = World::sized(cast, |_| {}, &size);
    world.played = Some(Vec::new());
    world.pass();
    world
}

/// What [`World`] takes for the digest of its block at `height`.
fn digest_at(height: u64) -> Digest {
    Digest::of("world", &(height + 1))
}

/// Has `operator` attest to Quay's target, whatever that is.
pub fn attest(world: &mut World, operator: u16) {
    let target = world.state.attestation_target(digest_at(world.height().0)).unwrap();
    let keypair = world.cast.operators[usize::from(operator)];
    let signature = target.sign(world.state.latest_roster_version(), &keypair);
    let action = BridgeAction::Attest { height: target.height, signature };
    world.ask(By::Operator(operator), action).unwrap();
}

/// Has `operator` attest to Quay's newest state.
pub fn attest_afresh(world: &mut World, operator: u16) {
    if world.state.target_height().is_some() {
        attest(world, operator);
    }
    world.ask(By::Operator(operator), BridgeAction::AskForAttestation).unwrap();
    attest(world, operator);
}

#[derive(Default)]
pub struct Replica {
    blocks: BTreeMap<QuayHeight, (ChainBlock, State)>,
    height: QuayHeight,
    /// Makes its blocks' digests those of another chain.
    pub is_another_chain: bool,
    pub is_light: bool,
    /// It has no state up to this height, as after a restart.
    pub forgets_until: QuayHeight,
    /// The digest of a snapshot whose state it holds in place of each target's.
    pub later_snapshot: Option<Digest>,
}

impl Replica {
    fn digest_at(&self, height: u64) -> Digest {
        let digest = digest_at(height);
        if self.is_another_chain { Digest::of("another", &digest) } else { digest }
    }

    fn held(&self, state: &State) -> State {
        if self.is_light { state.to_light() } else { state.clone() }
    }
}

impl Chain for Replica {
    fn blocks_after(&self, height: QuayHeight) -> Vec<ChainBlock> {
        Vec::from_iter(self.blocks.get(&height.next()).map(|(block, _)| block.clone()))
    }

    fn target_state(&self, height: QuayHeight) -> Option<(Digest, State)> {
        let (block, state) = self.blocks.get(&height).filter(|_| height > self.forgets_until)?;
        Some((self.later_snapshot.unwrap_or(block.digest), state.clone()))
    }
}

pub struct Node {
    pub trust: Trust,
    pub replica: Replica,
    pub operator: Operator,
    /// Its requests that Quay has yet to answer.
    pub pending: Vec<BridgeAction>,
    now_ms: u64,
}

impl Node {
    /// An operator that has executed every block so far.
    pub fn new(world: &World, id: u16) -> Self {
        let mut node = Self::empty(world, id);
        let (height, state) = (world.height(), &world.state);
        let (roster, buried) = (state.roster_id(), state.keelchain().buried.height);
        let foothold = Some(Foothold { height, digest: digest_at(height.0), roster, buried });
        node.restart(world, TrustRecord { foothold, ..TrustRecord::default() });
        node.follow(world);
        node
    }

    /// An operator with an empty disk, for which Quay's blocks so far are gone.
    pub fn empty(world: &World, id: u16) -> Self {
        let keypair = world.cast.operators[usize::from(id)];
        let keys = Keys { id: OperatorId(id), keypair, veto: None };
        Self {
            trust: Trust::new(keys, world.genesis.state().unwrap(), TrustRecord::default()),
            replica: Replica { height: world.height(), ..Replica::default() },
            operator: Operator::new(keys, Policy::default(), &world.state).unwrap(),
            pending: Vec::new(),
            now_ms: 0,
        }
    }

    pub fn restart(&mut self, world: &World, record: TrustRecord) {
        self.trust = Trust::new(*self.operator.keys(), world.genesis.state().unwrap(), record);
    }

    /// Takes Quay's newest state as a snapshot.
    pub fn skip(&mut self, world: &World) {
        self.replica.height = world.height();
        self.follow(world);
    }

    /// Takes the blocks that it lacks, and checks them.
    pub fn follow(&mut self, world: &World) {
        self.follow_with(world, &world.view);
    }

    pub fn follow_with(&mut self, world: &World, view: &View) {
        let newest_first = world.played.iter().flatten().rev();
        let heights = (self.replica.height.0 + 1..=world.height().0).rev();
        for (height, played) in heights.zip(newest_first) {
            let block = ChainBlock {
                height: QuayHeight(height),
                parent: self.replica.digest_at(height - 1),
                digest: self.replica.digest_at(height),
                facts: played.body.facts.as_ref().map(|facts| codec::decode(facts).unwrap()),
            };
            self.replica.blocks.insert(block.height, (block, self.replica.held(&played.state)));
        }
        self.replica.height = world.height();
        let (height, state) = (world.height(), self.replica.held(&world.state));
        let digest = self.replica.digest_at(height.0);
        let head = ChainHead { height, digest, state: &state, is_caught_up: true };
        self.trust.follow(&self.replica, head);
        crew::probe::answer(&world.keelchain, view, self.trust.facts_mut());
        self.trust.check(head, view);
    }

    /// What it would ask of Quay within `wait_ms`.
    pub fn request(&mut self, world: &World, wait_ms: u64) -> Option<BridgeAction> {
        self.follow(world);
        let (state, (checked, trusted)) = (self.replica.held(&world.state), self.trust.states());
        [0, wait_ms].into_iter().find_map(|wait_ms| {
            self.now_ms += wait_ms;
            let observation = Observation {
                state: &state,
                checked: &checked,
                trusted: trusted.as_deref(),
                view: &world.view,
                open_claims: &[],
                pending: &self.pending,
                sealed: &[],
                is_caught_up: true,
                is_betrayed: self.trust.facts().is_betrayed(),
                now_ms: self.now_ms,
            };
            self.operator.step(&observation, None);
            self.trust.request(&self.operator, &observation)
        })
    }

    /// Sends its request to Quay.
    pub fn ask(&mut self, world: &mut World) {
        let request = self.request(world, 1_000).expect("it has nothing to ask");
        world.ask(By::Operator(self.operator.keys().id.0), request).unwrap();
    }
}

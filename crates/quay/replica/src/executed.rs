//! Making and checking a block on top of any parent, confirmed or not. No I/O.

use std::sync::{Arc, OnceLock};

use quay_proof::{Certificate, CertifiedHeader, LightBlock, ProvenOutcome};
use quay_state::{
    Blob, Block, Body, BridgeEntry, Digest, Effects, EntryError, Event, Execution, Header,
    InvalidBody, NetworkId, Outcome, QuayHeight, QuietSpell, Rejection, Request, RequestId,
    SequencerIndex, Slot, State, Writes,
};

use crate::{
    InvalidBlock, hash_pool,
    signatures::if_all_signed,
    tree::{Row, Tree},
};

/// A block and what it did. It holds no state, so it is cheap to keep. A light replica's has the header
/// and the facts, no request, and only the events that are about operators.
pub struct Applied {
    /// The block.
    pub block: Block,
    /// One for each of its requests, in order, and then one for each of their legs.
    pub outcomes: Vec<(RequestId, Outcome)>,
    /// In the order that they happened.
    pub events: Vec<Event>,
    /// Missing unless the block was executed here, and made one.
    pub(crate) bridge_entry: Option<BridgeEntry>,
    outcome_tree: OnceLock<Tree>,
}

impl Applied {
    /// A block read back from the log, which keeps no events. Each of `ids` names an outcome.
    pub(crate) fn from_log(block: Block, ids: Vec<RequestId>, outcomes: Vec<Outcome>) -> Self {
        let outcomes = ids.into_iter().zip(outcomes).collect();
        let (events, outcome_tree) = Default::default();
        Self { block, outcomes, events, bridge_entry: None, outcome_tree }
    }

    pub(crate) fn of_light(light: &LightBlock) -> Result<Self, EntryError> {
        let contents = light.entry.as_ref().map(BridgeEntry::facts_and_events).transpose()?;
        let (facts, events) = contents.unwrap_or_default();
        let body = Body { facts, requests: Vec::new() };
        let block = Block { header: light.header.clone(), body };
        Ok(Self { events, ..Self::from_log(block, Vec::new(), Vec::new()) })
    }

    /// A copy with no body and no events.
    pub(crate) fn outcomes_only(&self) -> Self {
        let block = Block { header: self.block.header.clone(), body: Body::default() };
        let (outcomes, outcome_tree) = (self.outcomes.clone(), self.outcome_tree.clone());
        Self { block, outcomes, events: Vec::new(), bridge_entry: None, outcome_tree }
    }

    pub(crate) fn outcome_tree(&self) -> &Tree {
        self.outcome_tree.get_or_init(|| outcome_tree(&self.outcomes))
    }
}

/// The outcome of the request `id` with its Merkle path, given all of its block's `outcomes`.
pub fn prove_outcome(outcomes: &[(RequestId, Outcome)], id: RequestId) -> Option<ProvenOutcome> {
    let (_, outcome) = outcomes.iter().find(|(it, _)| *it == id)?.clone();
    Some(ProvenOutcome { id, outcome, proof: outcome_tree(outcomes).prove(&id.0) })
}

/// As [`prove_outcome`] for each of `ids` that the block has. The outcomes are hashed once.
pub fn prove_outcomes(outcomes: &[(RequestId, Outcome)], ids: &[RequestId]) -> Vec<ProvenOutcome> {
    let tree = outcome_tree(outcomes);
    let wanted = outcomes.iter().filter(|(id, _)| ids.contains(id)).cloned();
    wanted.map(|(id, outcome)| ProvenOutcome { id, outcome, proof: tree.prove(&id.0) }).collect()
}

fn outcome_tree(outcomes: &[(RequestId, Outcome)]) -> Tree {
    let mut writes = Writes::default();
    outcomes.iter().for_each(|(id, outcome)| writes.push(&id.0, Some(outcome)));
    Tree::default().with(&Row::each(&mut Vec::from_iter(writes.iter())), Default::default())
}

/// A valid block's header with the state after it: something to build on.
pub struct Executed {
    header: Header,
    digest: Digest,
    state: Arc<State>,
    /// A loaded state's trie is built at its first use, since a start replays past most such states.
    tree: OnceLock<Tree>,
    /// Missing where the state was loaded rather than reached by executing the block.
    pub(crate) applied: Option<Arc<Applied>>,
    is_converted: bool,
    quiet_spell: QuietSpell,
}

/// A proposal.
pub struct Built {
    /// The block to propose.
    pub block: Block,
    /// Its result.
    pub executed: Arc<Executed>,
    /// Candidates that may not be in a block here. Any others left out didn't fit.
    pub rejected: Vec<(RequestId, Rejection)>,
}

impl Executed {
    pub(crate) fn loaded(header: Header, mut state: State, tree: Option<Tree>) -> Self {
        // No row holds the date, and requests are screened by it.
        state.time_ms = header.time_ms;
        let (digest, tree) = (header.digest(), tree.map_or_else(OnceLock::new, OnceLock::from));
        Self {
            digest,
            header,
            state: state.into(),
            tree,
            applied: None,
            is_converted: false,
            quiet_spell: QuietSpell::default(),
        }
    }

    /// Its state, which keeps neither the block nor the trie in memory.
    pub(crate) fn shared_state(&self) -> Arc<State> {
        self.state.clone()
    }

    pub(crate) fn converted(self, is_converted: bool) -> Self {
        Self { is_converted, ..self }
    }

    /// Whether its state was converted from the earlier release's. Its header then names another
    /// root, and a confirmed block above it may be one of that release's.
    pub fn is_converted(&self) -> bool {
        self.is_converted
    }

    /// The spell that ends with it, counting only blocks that were executed here.
    pub fn quiet_spell(&self) -> QuietSpell {
        self.quiet_spell
    }

    /// The block's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The block's digest.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The block's height.
    pub fn height(&self) -> QuayHeight {
        self.header.height
    }

    /// The state after the block.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The block and what it did, unless its state was loaded.
    pub fn applied(&self) -> Option<&Arc<Applied>> {
        self.applied.as_ref()
    }

    /// How many requests the block held, or none if its state was loaded.
    pub fn requests(&self) -> usize {
        self.applied.as_ref().map_or(0, |applied| applied.outcomes.len())
    }

    pub(crate) fn tree(&self) -> &Tree {
        assert!(!self.state.is_light(), "a light state has no trie");
        self.tree.get_or_init(|| Tree::of(&self.state))
    }

    pub(crate) fn build(
        &self,
        time_ms: u64,
        proposer: SequencerIndex,
        facts: Option<Blob>,
        candidates: impl IntoIterator<Item = Request>,
    ) -> Result<Built, InvalidBody> {
        let time_ms = time_ms.max(self.header.time_ms);
        let slot = Slot { height: self.height().next(), parent: self.digest(), time_ms, proposer };
        let mut execution = Execution::begin(&self.state, slot, facts.as_ref())?;
        let (mut requests, mut rejected) = (Vec::new(), Vec::new());
        for request in candidates {
            match execution.apply(&request) {
                Ok(()) => requests.push(request),
                Err(InvalidBody::Inadmissible { id, reason }) => rejected.push((id, reason)),
                Err(InvalidBody::OverBudget) => {}
                Err(InvalidBody::TooLarge) => break,
                Err(invalid) => return Err(invalid),
            }
        }
        let body = Body { facts, requests };
        let effects = execution.finish();
        let executed = self.child(slot, body.clone(), None, effects);
        let block = Block { header: executed.header.clone(), body };
        Ok(Built { block, executed: Arc::new(executed), rejected })
    }

    /// Executes a child block, and checks every field of its header.
    pub(crate) fn execute(
        &self,
        network: NetworkId,
        block: Block,
        already_checked: impl Fn(&Request) -> bool,
    ) -> Result<Self, InvalidBlock> {
        if (block.header.parent, block.header.height) != (self.digest, self.height().next()) {
            return Err(InvalidBlock::NotAChild);
        }
        if block.header.time_ms < self.header.time_ms {
            return Err(InvalidBlock::TimeReversed);
        }
        if !block.is_intact() {
            return Err(InvalidBlock::WrongBody);
        }
        let Block { header, body } = block;
        let unchecked = body.requests.iter().filter(|request| !already_checked(request));
        let run = || Execution::run(&self.state, header.slot(), &body);
        let effects = if_all_signed(network, unchecked, run);
        let effects = effects.ok_or(InvalidBlock::BadSignature)??;
        let executed = self.child(header.slot(), body, Some(header.body), effects);
        if executed.header == header { Ok(executed) } else { Err(InvalidBlock::WrongResult) }
    }

    /// The result of a child block. Its body is slow to hash, so a caller that has the digest gives it.
    fn child(&self, slot: Slot, body: Body, body_digest: Option<Digest>, effects: Effects) -> Self {
        let Effects { state, writes, outcomes, events, successor, bridge_entry } = effects;
        let rows = writes.iter().len() + outcomes.len();
        let parent_tree = self.tree();
        let state_tree = || match &Row::each(&mut Vec::from_iter(writes.iter()))[..] {
            [] => parent_tree.clone(),
            changes => parent_tree.with(changes, state.wallet_rows()),
        };
        let (tree, (outcome_tree, body_digest)) = hash_pool::beside(rows, state_tree, || {
            (outcome_tree(&outcomes), body_digest.unwrap_or_else(|| body.digest()))
        });
        let header = Header {
            height: slot.height,
            parent: self.digest,
            time_ms: slot.time_ms,
            proposer: slot.proposer,
            body: body_digest,
            state_root: tree.root(),
            state_bytes: tree.size_bytes(),
            outcomes_root: outcome_tree.root(),
            successor,
        };
        let block = Block { header: header.clone(), body };
        let applied =
            Applied { block, outcomes, events, bridge_entry, outcome_tree: outcome_tree.into() };
        let applied = Some(Arc::new(applied));
        Self {
            digest: header.digest(),
            quiet_spell: self.quiet_spell.after(&header),
            header,
            state: state.into(),
            tree: tree.into(),
            applied,
            is_converted: false,
        }
    }
}

/// The newest confirmed block.
#[derive(Clone)]
pub struct Head {
    /// Its header and state.
    pub executed: Arc<Executed>,
    /// Its certificate. Only the genesis has none.
    pub certificate: Option<Certificate>,
}

impl Head {
    /// The block's header.
    pub fn header(&self) -> &Header {
        self.executed.header()
    }

    /// The block's height.
    pub fn height(&self) -> QuayHeight {
        self.executed.height()
    }

    /// The state after the block.
    pub fn state(&self) -> &State {
        self.executed.state()
    }

    /// Whether its header names its state's root: it is not the genesis, converted or light.
    pub fn is_provable(&self) -> bool {
        self.certificate.is_some() && !self.executed.is_converted && !self.state().is_light()
    }

    /// The same light head, with [`State::with_rows`].
    pub fn with_rows<'a>(
        &self,
        rows: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Self, EntryError> {
        let executed = Executed::loaded(self.header().clone(), self.state().with_rows(rows)?, None);
        Ok(Self { executed: Arc::new(executed), certificate: self.certificate.clone() })
    }

    /// The header with its certificate, unless this is the genesis.
    pub fn certified(&self) -> Option<CertifiedHeader> {
        let certificate = self.certificate.clone()?;
        Some(CertifiedHeader { header: self.header().clone(), certificate })
    }
}

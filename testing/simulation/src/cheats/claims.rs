//! Claims with no Release, carried through to their Takes if nobody stops them.

use std::collections::BTreeMap;

use adversary::{Raid, Timelock};
use bitcoin::Transaction;
use quay_state::{
    State,
    bridge::{Lot, LotId, Member},
};
use testkit::forge_seal;
use tx_graph::{Draft, OperatorId};

use super::coins::signed;
use crate::{Cheat, stage::SimulationStage};

/// A stake pays for a Challenge at 100 times the normal rate, and nobody may outbid that for long.
const BRIBE_TIMES: u64 = 3;
const BLOCKS_PER_CLAIM: u8 = 8;

#[derive(Default)]
pub(super) struct Claims(BTreeMap<LotId, SignedRaid>);

pub(super) struct SignedRaid {
    pub(super) plan: Raid,
    /// The branches down to the stake output, and then the Claim.
    pub(super) steps: Vec<Transaction>,
}

impl Claims {
    pub(super) fn press(&mut self, stage: &mut SimulationStage, id: OperatorId) {
        let state = stage.state_of(Member::Operator(id));
        if stage.is_stormy {
            self.choose(stage, &state, id);
        }
        self.0.values().for_each(|raid| raid.press(stage, &state));
    }

    fn choose(&mut self, stage: &mut SimulationStage, state: &State, id: OperatorId) {
        for (&number, lot) in state.lots.iter() {
            let node = &stage.nodes[&Member::Operator(id).into()];
            let is_unswept = stage.keel.depth_of(lot.output.outpoint.txid) == 0;
            let is_wanted = if is_unswept {
                node.does(Cheat::PreAgedClaims)
            } else {
                let odds = usize::from(BLOCKS_PER_CLAIM) * state.lots.len();
                node.does(Cheat::ClaimStorm)
                    || (node.does(Cheat::FalseClaims) && stage.dice.usize(0..odds) == 0)
            };
            if is_wanted
                && !self.0.contains_key(&number)
                && let Some(raid) = SignedRaid::new(stage, state, lot, id)
            {
                raid.steps
                    .last()
                    .inspect(|it| stage.keel.bribe(it, stage.keel.fee_rate(BRIBE_TIMES)));
                self.0.insert(number, raid);
                stage.coverage.reach(if is_unswept {
                    "cheat: claims an unswept lot"
                } else {
                    "cheat: claims a lot"
                });
            }
        }
    }
}

impl SignedRaid {
    pub(super) fn new(
        stage: &SimulationStage,
        state: &State,
        lot: &Lot,
        id: OperatorId,
    ) -> Option<Self> {
        let plan = Raid::new(state, lot, id).ok()?;
        let drafts = plan.branches(state).ok()?.into_iter().chain([plan.graph.claim().clone()]);
        Some(Self { steps: drafts.map(|it| signed(stage, id, it)).collect::<Option<_>>()?, plan })
    }

    pub(super) fn press(&self, stage: &mut SimulationStage, state: &State) {
        if stage.keel.depth_of(self.plan.graph.claim().txid()) == 0 {
            self.steps.iter().for_each(|step| _ = stage.keel.submit(step.clone()));
        } else if self.is_mature(stage, state) {
            take(stage, state, &self.plan);
        }
    }

    pub(super) fn is_mature(&self, stage: &SimulationStage, state: &State) -> bool {
        let graph = &self.plan.graph;
        stage.keel.depth_of(graph.claim().txid()) >= state.params().take_blocks.into()
            && stage.keel.chain().coin(&graph.take_connector().outpoint).is_some()
    }

    pub(super) fn take_by_stake_path(
        &self,
        stage: &mut SimulationStage,
        state: &State,
    ) -> Option<bool> {
        let (id, signatures) = (self.plan.graph.operator(), self.plan.signatures(state)?);
        let (loot, rate) =
            (stage.cast.context.wallet(id).ok()?.script_pubkey(), stage.keel.fee_rate(1));
        let take = self.plan.take_by_stake_path(state, signatures, Timelock::OfTake, loot, rate);
        let take = signed(stage, id, take.ok()?)?;
        stage.coverage.reach("cheat: tries a Take by the stake's path");
        Some(rush(stage, take))
    }
}

/// Returns whether the mempool took the claim's Take.
pub(super) fn take(stage: &mut SimulationStage, state: &State, raid: &Raid) -> bool {
    let (graph, id) = (&raid.graph, raid.graph.operator());
    if let Some(signatures) = raid.signatures(state)
        && let Ok(wallet) = stage.cast.context.wallet(id)
        && let Ok(take) = graph.take(signatures, wallet.script_pubkey(), stage.keel.fee_rate(1))
        && let Some(take) = forged(stage, state, raid, take)
    {
        return rush(stage, take);
    }
    false
}

/// The prize is worth any bribe, so a Challenge that is still waiting now is too late.
fn rush(stage: &mut SimulationStage, take: Transaction) -> bool {
    stage.keel.bribe(&take, bitcoin::FeeRate::from_sat_per_vb_u32(1_000_000));
    stage.keel.submit(take)
}

/// A Take with as much of a seal as the cheating sequencers can give, which is all of it if the
/// scenario forges seals.
fn forged(stage: &SimulationStage, state: &State, raid: &Raid, take: Draft) -> Option<Transaction> {
    let (id, context) = (raid.graph.operator(), state.context(raid.lot.signers.roster).ok()?);
    let lends_key = |member: &Member| stage.forges_take_seals || !stage.node(*member).is_honest();
    let cheats = state.sequencers().map(Member::Sequencer).filter(lends_key);
    let accomplices = Vec::from_iter(cheats.map(|it| stage.keypair(it)));
    let own = stage.keypair(Member::Operator(id));
    signed(stage, id, forge_seal(context, take, &accomplices, &own).ok()?)
}

//! One false claim, whose Challenge is kept out of the blocks.

use bitcoin::{Amount, FeeRate, Transaction};
use params::{KeelHeight, scale};
use quay_state::{
    State,
    bridge::{Lot, Member},
};
use tx_graph::{Claimant, OperatorId};

use super::{claims::SignedRaid, floor::Flood};
use crate::{Cheat, keel::BURIED_DEPTH, stage::SimulationStage};

const WAYS: [Cheat; 3] = [Cheat::OutbidChallenge, Cheat::RaiseFloor, Cheat::CensorChallenge];
const BLOCKS_PER_CLAIM: u8 = 8;
/// A side payment beyond the stake is one of these parts of the honest operator's ceiling.
const CEILING_PARTS: [u64; 3] = [1_000, 12, 5];
/// Under a higher floor, an honest operator's maintenance payments would cost more than the books
/// allow.
const FLOOR_MAX: FeeRate = FeeRate::from_sat_per_vb_u32(3_200);
/// An honest operator that holds this many full lots can pay its ceiling, whatever it has locked.
const RICH_LOTS: u64 = 12;
/// For how many blocks a claim that has matured is kept open, to try its Takes.
const TRIES: u32 = 4;

#[derive(Default)]
pub(super) struct Challenges(Option<Blockade>);

struct Blockade {
    raid: SignedRaid,
    challenge: Transaction,
    since: KeelHeight,
    /// `None` once it has given up.
    means: Option<Means>,
}

enum Means {
    SidePayment(Amount),
    Floor(FeeRate, Flood),
}

impl Challenges {
    pub(super) fn before_block(&mut self, stage: &mut SimulationStage, id: OperatorId) {
        let (state, node) =
            (stage.state_of(Member::Operator(id)), stage.node(Member::Operator(id)));
        let Some(cheat) = WAYS.into_iter().find(|it| node.does(*it)) else { return };
        if self.0.is_none() && stage.is_stormy && stage.dice.u8(0..BLOCKS_PER_CLAIM) == 0 {
            let lots = state.lots.iter().filter(|(_, lot)| {
                lot.is_free_for(Claimant::Operator(id))
                    && stage.keel.depth_of(lot.output.outpoint.txid) >= BURIED_DEPTH
            });
            let lot = stage.dice.choice(Vec::from_iter(lots));
            self.0 = lot.and_then(|(_, lot)| Blockade::new(stage, &state, lot, (id, cheat)));
        }
        let Some(Blockade { raid, means, .. }) = &self.0 else { return };
        raid.press(stage, &state);
        if means.is_some() && raid.is_mature(stage, &state) {
            stage.coverage.reach("cheat: keeps a Challenge out until its claim matures");
            raid.take_by_stake_path(stage, &state);
        }
    }

    pub(super) fn after_block(&mut self, stage: &mut SimulationStage) {
        self.0.iter_mut().for_each(|blockade| blockade.keep_up(stage));
    }
}

impl Blockade {
    fn new(
        stage: &mut SimulationStage,
        state: &State,
        row: &Lot,
        (id, cheat): (OperatorId, Cheat),
    ) -> Option<Self> {
        let since = stage.keel.tip();
        let raid = SignedRaid::new(stage, state, row, id)?;
        let challenge = raid.plan.graph.challenge(raid.plan.signatures(state)?).ok()?;
        let stake = raid.plan.graph.challenge_draft().fee();
        let means = match (cheat, stage.forges_take_seals) {
            (Cheat::CensorChallenge, false) => {
                Means::SidePayment(row.output.value + Amount::ONE_BTC)
            }
            (Cheat::OutbidChallenge, true) if is_guarded(stage, since) => {
                let ceiling = state.params().fee_coin_max() / 4;
                Means::SidePayment(stake + ceiling / stage.dice.choice(CEILING_PARTS)?)
            }
            (Cheat::RaiseFloor, true) if is_guarded(stage, since) => {
                let rate = scale(stake / challenge.weight(), 105);
                (rate <= FLOOR_MAX).then(|| Means::Floor(rate, Flood::default()))?
            }
            _ => return None,
        };
        if let Means::SidePayment(payment) = means {
            stage.keel.oppose(&challenge, payment);
        }
        raid.steps.iter().for_each(|step| stage.keel.bribe(step, stage.keel.fee_rate(3)));
        Some(Self { raid, challenge, since, means: Some(means) })
    }

    fn keep_up(&mut self, stage: &mut SimulationStage) {
        let (state, graph) = (stage.quay.state(), &self.raid.plan.graph);
        let (params, depth) = (state.params(), stage.keel.depth_of(graph.claim().txid()));
        let is_over = stage.keel.chain().spender(&graph.take_connector().outpoint).is_some()
            || depth > u32::from(params.take_blocks) + TRIES
            || (stage.forges_take_seals && !is_guarded(stage, self.since));
        if !is_over {
            if let Some(Means::Floor(rate, flood)) = &mut self.means
                && depth + 1 >= params.release_blocks.into()
            {
                flood.raise(stage, graph.operator(), *rate);
            }
            return;
        }
        let is_beaten = stage.keel.depth_of(self.challenge.compute_txid()) > 0;
        match self.means.take() {
            Some(Means::SidePayment(payment)) => {
                stage.keel.favour(&self.challenge, payment);
                stage.coverage.reach(if is_beaten {
                    "cheat: is outbid for a Challenge"
                } else {
                    "cheat: stops paying against a Challenge"
                });
            }
            Some(Means::Floor(_, mut flood)) => flood.drain(stage, graph.operator()),
            None => {}
        }
    }
}

/// With forged seals, the vault is safe only against a price that an honest operator
/// can pay. So one with the coins must have been up all along.
fn is_guarded(stage: &SimulationStage, since: KeelHeight) -> bool {
    let state = stage.quay.state();
    state.serving_operators().any(|id| {
        let (node, wallet) = (stage.node(Member::Operator(id)), stage.cast.context.wallet(id));
        let coins = wallet.iter().flat_map(|it| stage.keel.chain().coins_of(it.script_pubkey()));
        node.is_honest()
            && node.calm_since <= since
            && coins.map(|it| it.1.value).sum::<Amount>() >= state.params().lot_max * RICH_LOTS
    })
}

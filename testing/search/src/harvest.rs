//! Signing every transaction that the state now lets the cheats, or anyone else, make.

use adversary::{Raid, Timelock};
use bitcoin::{FeeRate, Script, ScriptBuf};
use quay_state::bridge::{Lot, LotId, LotStatus, Member};
use testkit::world::RATE;
use tx_graph::{ClaimGraph, Claimant, Draft, OperatorId};

use crate::{
    game::Game,
    hoard::{Kind, PLAIN},
    rules::{CHEATS, HONEST},
};

pub(crate) const CLAIM: Kind = "a cheat's approved Claim";
pub(crate) const REDEEM: Kind = "a cheat's Redeem";
pub(crate) const RELEASE: Kind = "a cheat's Release";
pub(crate) const PAYOUT: Kind = "a cheat's Payout";
pub(crate) const DESTROYED: Kind = "a receipt is destroyed";
pub(crate) const HONEST_CHALLENGED: Kind = "a Challenge of an honest claim";
const CHALLENGED: Kind = "a Challenge of a cheat's claim";
const VETOED: Kind = "a Veto of a cheat's claim";
const TAKE_CONNECTOR_ALONE: Kind = "a cheat's Take connector is spent alone";
const TAKE: Kind = "a cheat's Take";
const UNRELEASED_TAKE: Kind = "a cheat's Take, signed before Quay saw its Release";
const PROMPT_TAKE: Kind = "a cheat's prompt Take";
const KEY_THEFT: Kind = "a lot whose signers are all cheats is spent";
pub(crate) const ENDS_A_CHEATS_CLAIM: [Kind; 4] =
    [DESTROYED, CHALLENGED, VETOED, TAKE_CONNECTOR_ALONE];
pub(crate) const PAYS_A_CHEAT: [Kind; 8] =
    [PAYOUT, CLAIM, RELEASE, TAKE, UNRELEASED_TAKE, PROMPT_TAKE, KEY_THEFT, REDEEM];

/// Where the cheats send what they take.
pub(crate) fn loot() -> ScriptBuf {
    ScriptBuf::new_p2a()
}

impl Game {
    pub(crate) fn harvest(&mut self) {
        let state = self.world().state.clone();
        for cheat in CHEATS {
            let output = state.latest_context().receipt(OperatorId(cheat)).unwrap();
            for (coin, _) in state.receipts_of(OperatorId(cheat)) {
                if self.harvested.insert((coin.outpoint, Claimant::Quay, false)) {
                    let draft = Draft::emptying(vec![output.spend(coin)], &loot(), RATE);
                    draft.into_iter().for_each(|it| self.sign_and_keep(DESTROYED, it, cheat));
                }
            }
        }
        for (_, lot) in state.lots.iter().filter(|(_, lot)| lot.plan().is_none()) {
            let is_honest =
                |member| !matches!(member, Member::Operator(id) if !HONEST.contains(&id.0));
            if !lot.signers.members().any(is_honest) {
                self.spend_by_key(lot);
            }
            for &claimant in &lot.answered {
                let is_released = matches!(lot.status, LotStatus::Released { operator, .. }
                    if claimant == Claimant::Operator(operator));
                if self.harvested.insert((lot.output.outpoint, claimant, is_released)) {
                    match claimant {
                        Claimant::Quay => self.veto_escape(lot),
                        Claimant::Operator(id) if is_released && HONEST.contains(&id.0) => {}
                        Claimant::Operator(id) if is_released => self.harvest_takes(lot, id),
                        Claimant::Operator(id) => self.harvest_claim(lot, id, CLAIM),
                    }
                }
            }
        }
    }

    /// Signs a claim that isn't released, and all that could follow it.
    pub(crate) fn harvest_claim(&mut self, lot: &Lot, operator: OperatorId, kind: Kind) {
        let (state, id) = (self.world().state.clone(), operator.0);
        let raid = Raid::new(&state, lot, operator).unwrap();
        let (graph, signatures) = (&raid.graph, raid.signatures(&state).unwrap());
        let is_honest = HONEST.contains(&id);
        if is_honest {
            self.books.honest_claims.insert(graph.claim().txid());
        } else {
            for branch in raid.branches(&state).unwrap() {
                self.sign_and_keep(PLAIN, branch, id);
            }
            self.sign_and_keep(kind, graph.claim().clone(), id);
            self.keep_take(UNRELEASED_TAKE, (lot, graph), &loot());
            let (lock, rate) = (Timelock::OfTake, FeeRate::BROADCAST_MIN);
            let take = raid.take_by_stake_path(&state, signatures, lock, &loot(), rate);
            self.sign_and_keep(UNRELEASED_TAKE, take.unwrap(), id);
            let stake = Draft::emptying(vec![graph.stake()], &loot(), RATE).unwrap();
            self.sign_and_keep(TAKE_CONNECTOR_ALONE, stake, id);
        }
        let kind = if is_honest { HONEST_CHALLENGED } else { CHALLENGED };
        self.hoard.keep(kind, graph.challenge(signatures).unwrap());
        if let Ok(veto) = graph.veto(signatures) {
            let kind = if is_honest { "a Veto of an honest claim" } else { VETOED };
            self.keep_veto(kind, veto);
        }
    }

    fn harvest_takes(&mut self, lot: &Lot, operator: OperatorId) {
        let state = self.world().state.clone();
        let graph = state.claim_graph(lot, operator).unwrap();
        let context = state.context(lot.signers.roster).unwrap();
        // Other outputs than before, since that Take's witness may lack the seal.
        self.keep_take(TAKE, (lot, &graph), context.wallet(operator).unwrap().script_pubkey());
        if let Ok(take) = self.world().prompt_take(operator.0, LotId(lot.output.number)) {
            self.hoard.keep(PROMPT_TAKE, take);
        }
    }

    fn keep_take(&mut self, kind: Kind, (lot, graph): (&Lot, &ClaimGraph), to: &Script) {
        let signed = self.world().state.graphs.get(&LotId(lot.output.number)).unwrap();
        let take = graph.take(&signed.claims[&graph.operator()], to, RATE).unwrap();
        let take = self.world().finish_take(take, graph.operator().0);
        self.hoard.keep(kind, take);
    }

    fn veto_escape(&mut self, lot: &Lot) {
        let state = self.world().state.clone();
        let signatures = &state.graphs.get(&LotId(lot.output.number)).unwrap().escapes;
        for (graph, signatures) in state.escape_graphs(lot).unwrap().iter().zip(signatures) {
            self.keep_veto("a Veto of an Escape", graph.veto(signatures).unwrap());
        }
    }

    /// The cheats are as many as any game's veto asks for, and have the shared key.
    fn keep_veto(&mut self, kind: Kind, veto: Draft) {
        let cast = &self.crew.world.cast;
        let mut keys =
            CHEATS.iter().map(|id| &cast.operators[usize::from(*id)]).chain([&cast.veto]);
        let signed = keys.try_fold(veto, Draft::sign).and_then(Draft::finish);
        if let Ok(veto) = signed {
            self.hoard.keep(kind, veto);
        }
    }

    fn spend_by_key(&mut self, lot: &Lot) {
        let covenant = self.world().state.covenant(&lot.signers).unwrap();
        let input = covenant.lot().spend(lot.output.coin());
        let theft = Draft::emptying(vec![input], &loot(), RATE).unwrap();
        let shares = self.world().cast.session(&covenant, theft.messages(&covenant.key())).unwrap();
        self.hoard
            .keep(KEY_THEFT, theft.attach(&covenant.key(), &shares).unwrap().finish().unwrap());
    }

    pub(crate) fn sign_and_keep(&mut self, kind: Kind, draft: Draft, operator: u16) {
        if !self.hoard.has(&draft.txid()) {
            let signed = self.world().signed(draft, operator).finish().unwrap();
            self.hoard.keep(kind, signed);
        }
    }
}

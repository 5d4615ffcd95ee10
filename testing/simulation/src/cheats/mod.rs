//! When dishonest members play each of [`adversary`]'s cheats. Each member runs the honest code, and
//! drops some of its duties or adds more.

mod challenges;
mod claims;
mod coins;
mod deposit_keys;
mod floats;
mod floor;
mod parking;
mod payouts;
mod receipts;
mod sequencers;
mod stocks;
mod sweeps;

pub(crate) use deposit_keys::spoil_deposit_keys;
use operator::Duty;
use quay_state::bridge::{Approval, BridgeAction, Member};
pub(crate) use sequencers::{falsify, fish_for_nonces, slander};
use tx_graph::OperatorId;

use crate::{Cheat, requests::Requests, stage::SimulationStage};

/// A dishonest operator's plans. They outlast its crashes.
pub(crate) struct Schemer {
    id: OperatorId,
    payouts: payouts::Payouts,
    claims: claims::Claims,
    receipts: receipts::Receipts,
    voids: stocks::HeldVoids,
    parking: parking::Parking,
    challenges: challenges::Challenges,
    sweeps: sweeps::PinnedSweeps,
    floats: floats::FalseFloats,
}

impl Schemer {
    pub(crate) fn new(id: OperatorId) -> Self {
        let (payouts, claims, receipts, voids, parking, challenges, sweeps) = Default::default();
        let floats = floats::FalseFloats::default();
        Self { id, payouts, claims, receipts, voids, parking, challenges, sweeps, floats }
    }

    pub(crate) fn step(
        &mut self,
        stage: &mut SimulationStage,
        duties: &mut Vec<Duty>,
        requests: &mut Requests,
    ) {
        let node = stage.node(Member::Operator(self.id));
        let (reuses_receipts, overclaims) =
            (node.does(Cheat::ReuseReceipts), node.does(Cheat::Overclaim));
        let imagines_stake_outputs = node.does(Cheat::ImagineStakeOutputs);
        if node.does(Cheat::StockNoStakeOutputs) {
            duties.retain(|duty| !matches!(duty, Duty::Request(BridgeAction::AddStakeOutputs(_))));
        }
        let ways = [
            Cheat::Cycle,
            Cheat::Pin,
            Cheat::PayLate,
            Cheat::PayAgain,
            Cheat::PayParts,
            Cheat::OfferInVain,
            Cheat::NeverPay,
        ];
        if let Some(cheat) = ways.into_iter().find(|it| node.does(*it)) {
            duties.retain(|duty| !is_paying(duty));
            if cheat != Cheat::NeverPay {
                self.payouts.prepare(stage, (self.id, cheat), requests);
            }
        }
        self.floats.falsify(stage, duties);
        if stage.node(Member::Operator(self.id)).does(Cheat::ParkRelease) {
            self.parking.intercept(stage, self.id, duties);
        }
        if imagines_stake_outputs {
            stocks::imagine_stake_outputs(stage, self.id, requests);
        }
        if overclaims {
            self.receipts.overclaim(stage, self.id, requests);
        }
        if reuses_receipts {
            self.receipts.reuse(stage, self.id, requests);
        }
    }

    pub(crate) fn before_block(&mut self, stage: &mut SimulationStage) {
        self.payouts.strike(stage, self.id);
        self.claims.press(stage, self.id);
        self.parking.before_block(stage, self.id);
        self.challenges.before_block(stage, self.id);
        if stage.node(Member::Operator(self.id)).does(Cheat::DrainBatons) {
            self.voids.hold(stage);
        }
        if stage.node(Member::Operator(self.id)).does(Cheat::PinSweeps) {
            self.sweeps.pin(stage, self.id);
        }
    }

    pub(crate) fn after_block(&mut self, stage: &mut SimulationStage) {
        self.parking.after_block(stage);
        self.challenges.after_block(stage);
    }
}

fn is_paying(duty: &Duty) -> bool {
    matches!(
        duty,
        Duty::Request(
            BridgeAction::Pay { .. }
                | BridgeAction::PayPart { .. }
                | BridgeAction::PayMore { .. }
                | BridgeAction::CloseBatch { .. }
                | BridgeAction::Pass { .. }
        ) | Duty::SendSealed { approval: Approval::Attempt { .. }, .. }
    )
}

//! Running down what the bridge keeps in stock: the honest operator's stake outputs, and the
//! batons.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, SignedAmount, Txid};
use quay_state::bridge::{BridgeAction, Member, Payer};
use tx_graph::{Claimant, OperatorId, StakeTree};

use crate::{requests::Requests, stage::SimulationStage};

const IMAGINARY_STAKE_OUTPUTS: u32 = 1_000;
/// A Void's fee has doubled for the last time by its seventh try.
const VOIDS_HELD_BACK: usize = 6;

/// Registers a tree that isn't on Keelchain, so that Quay finds a claimant for any burst.
pub(super) fn imagine_stake_outputs(
    stage: &mut SimulationStage,
    id: OperatorId,
    requests: &mut Requests,
) {
    let (state, owner) = (stage.state_of(Member::Operator(id)), Claimant::Operator(id));
    let stake_size = state.stake_size();
    let root = OutPoint::null();
    let tree = StakeTree { owner, root, stake_size, count: IMAGINARY_STAKE_OUTPUTS };
    let action = BridgeAction::AddStakeOutputs(tree);
    if !state.stake_trees.iter().any(|(_, it)| *it == tree) && !requests.pending().contains(&action)
    {
        requests.add(action);
        stage.coverage.reach("cheat: imagines stake outputs");
    }
}

/// The Voids that a cheat has paid the miner to leave out.
#[derive(Default)]
pub(super) struct HeldVoids(BTreeSet<Txid>);

impl HeldVoids {
    /// Lets only a batch's dearest Void be mined.
    pub(super) fn hold(&mut self, stage: &mut SimulationStage) {
        let state = stage.quay.state();
        for (batch, _) in state.batches.iter() {
            let voids =
                state.attempts_at(*batch).filter(|it| matches!(it.1.payer, Payer::Nobody(_)));
            let voids: Vec<_> = voids.collect();
            if voids.len() > VOIDS_HELD_BACK {
                continue;
            }
            for (txid, void) in voids.into_iter().filter(|(txid, _)| self.0.insert(*txid)) {
                let fee: Amount = void.payer.baton().value - void.next_baton.value;
                let against = SignedAmount::from_sat(-fee.to_sat().cast_signed());
                let _may_be_refused = stage.keel.ledger.prioritise(txid, against);
                stage.coverage.reach("cheat: holds a Void back");
            }
        }
    }
}

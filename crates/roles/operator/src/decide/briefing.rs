//! What passes between an operator and its vetoer. Neither waits for the other.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{Amount, Transaction, Txid};
use quay_state::{
    State,
    bridge::{LotId, LotStatus, Mined},
};
use serde::{Deserialize, Serialize};
use tx_graph::{ClaimTag, Claimant, OperatorId};

/// What an operator tells its vetoer. If the operator hangs, the vetoer goes on with the last one.
#[derive(Clone)]
pub struct Briefing {
    /// The newest Quay state whose facts have all been checked against Keelchain. Only an approval
    /// in this state spares a claim from a Veto.
    pub checked: Arc<State>,
    /// The approvals that an earlier run checked, while `checked` is only the state that this run
    /// found. Any other approval then spares a claim for just a few blocks.
    pub borne_out: Option<Approvals>,
    /// Whether the operator has crashed, so that no later briefing is worth waiting for.
    pub is_last: bool,
    /// Open claims of Quay's that may be older than the vetoer's view.
    pub older: Vec<(ClaimTag, Mined)>,
    /// Operators whose claims are never vetoed. An honest operator has none.
    pub spared: Vec<OperatorId>,
}

impl Briefing {
    /// The approvals of `checked`, and nothing else.
    pub fn of(checked: &State) -> Self {
        Self::sharing(Arc::new(checked.clone()))
    }

    pub(super) fn sharing(checked: Arc<State>) -> Self {
        let (borne_out, is_last, older, spared) = Default::default();
        Self { checked, borne_out, is_last, older, spared }
    }
}

/// The operators' claims that a state approves.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Approvals(Arc<BTreeMap<LotId, Vec<LotStatus>>>);

impl Approvals {
    /// Those of `state`.
    pub fn of(state: &State) -> Self {
        let lots = state.vault().claimed().filter_map(|(id, lot)| {
            let claims = state.claims_on(lot).filter(|it| it.operator().is_some());
            Some((id, Vec::from_iter(claims.cloned()))).filter(|(_, claims)| !claims.is_empty())
        });
        Self(Arc::new(lots.collect()))
    }

    pub(super) fn on(&self, lot: LotId) -> impl Iterator<Item = &LotStatus> {
        self.0.get(&lot).into_iter().flatten()
    }
}

/// What a vetoer tells its operator.
#[derive(Debug, Clone, Default)]
pub struct Findings {
    /// The Vetoes that the vetoer is sending. It has no coins, so the operator bumps any that are
    /// late.
    pub(super) vetoes: Arc<[Veto]>,
    /// The first mined Release that the vetoer found Quay never to have approved.
    pub(super) rogue_release: Option<Txid>,
}

impl Findings {
    /// Whether it has found a Release that Quay never approved.
    pub(crate) fn has_rogue_release(&self) -> bool {
        self.rogue_release.is_some()
    }
}

/// A Veto with all its signatures.
#[derive(Debug)]
pub(super) struct Veto {
    pub(super) transaction: Transaction,
    pub(super) fee: Amount,
    pub(super) claim: Mined,
    pub(super) claimant: Claimant,
    /// What the claimed lot holds.
    pub(super) lot_value: Amount,
    /// The blocks from the Claim until the lot can be taken.
    pub(super) window_blocks: u16,
    /// Whether this operator's key is in the lot's covenant, so that the lot is no decoy.
    pub(super) has_signed_lot: bool,
}

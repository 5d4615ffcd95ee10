//! Repaying a claimant as soon as its Release is buried. See `journal/prompt-takes.md`.
//!
//! Quay keeps no record of the prompt Takes that it has sealed, since the other side of a fork would
//! lack that record. It assumes that every released claimant holds them all. So:
//!
//! - A prompt Take is recognised by deriving its txid.
//! - A released claim ends only when a spend of its lot is buried. If recovering the stake ended
//!   the claim, the claimant would get a balance, and could then take the lot as well.

use bitcoin::Txid;
use tx_graph::{Draft, OperatorId, PromptTake};

use crate::State;
use crate::bridge::{BridgeRefusal, Lot, LotId, LotStatus};

impl State {
    /// Whether lots have the leaf that a prompt Take spends by. With the veto on they don't, since a
    /// Veto needs the Take's whole timelock.
    pub fn has_prompt_takes(&self) -> bool {
        !self.params().veto_is_on()
    }

    /// The transaction that `take` describes.
    pub fn prompt_take_draft(&self, lot: &Lot, take: PromptTake) -> Result<Draft, tx_graph::Error> {
        take.draft(self.context(lot.signers.roster)?, &*self.covenant(&lot.signers)?, &lot.output)
    }

    /// The operator's claim on `lot`, lapsed or not, whose prompt Take has this txid.
    pub fn claim_with_prompt_take<'a>(&'a self, lot: &'a Lot, txid: Txid) -> Option<&'a LotStatus> {
        let is_taker = |operator: OperatorId| {
            PromptTake::all(operator, lot.output.value)
                .map_while(|take| self.prompt_take_draft(lot, take).ok())
                .any(|draft| draft.txid() == txid)
        };
        self.claims_on(lot).find(|claim| claim.operator().is_some_and(is_taker))
    }

    /// Whether `claim` can still take its lot after its Take connector is spent.
    pub(super) fn outlasts_take_connector(&self, claim: &LotStatus) -> bool {
        self.has_prompt_takes() && matches!(claim, LotStatus::Released { .. })
    }

    /// An ejected claimant's is approved too: its receipts have paid.
    pub(crate) fn approved_prompt_take(
        &self,
        id: LotId,
        take: PromptTake,
    ) -> Result<Draft, BridgeRefusal> {
        let lot = self.lots.get(&id).ok_or(BridgeRefusal::Unknown)?;
        let claim = self.claims_on(lot).find(|claim| claim.operator() == Some(take.operator));
        if !matches!(claim, Some(LotStatus::Released { .. })) {
            return Err(BridgeRefusal::Unknown);
        }
        Ok(self.prompt_take_draft(lot, take)?)
    }
}

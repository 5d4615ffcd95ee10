//! Killing the claims that no Challenge can: Quay's own, and with the veto on, any that this
//! operator's copy of Quay never approved. Claims are found on Keelchain, never from Quay's word.

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use graph::{ClaimTag, Claimant, Draft, OperatorId};
use ledger::{
    State,
    bridge::{Lot, LotId, LotStatus, Mined},
};

use super::{Breach, Keys, Sight};

/// About a block's worth. More in the mempool would not be mined any sooner.
const VETOES_MAX: usize = 6_000;
pub(super) const GATE_VOUT: u32 = 0;
const TICKET_VOUT: u32 = 1;

/// A signed Veto.
#[derive(Debug)]
pub(super) struct Veto {
    pub(super) claim: Mined,
    pub(super) transaction: Transaction,
    pub(super) fee: Amount,
}

/// What an operator remembers of the claims in its view.
#[derive(Debug, Default)]
pub(super) struct Vetoes {
    /// Claims of Quay's that were mined before the view begins.
    pub(super) older: Vec<(ClaimTag, Mined)>,
    /// Transactions that only carry a Claim's tag.
    impostors: HashSet<Txid>,
    /// Since when each claim has been overdue for an approval.
    doubted_since_ms: HashMap<Txid, u64>,
}

/// What one pass over the open claims found.
#[derive(Default)]
pub(super) struct Findings {
    /// Oldest first.
    pub(super) vetoes: Vec<Veto>,
    pub(super) breach: Option<Breach>,
}

impl Vetoes {
    pub(super) fn run(&mut self, keys: &Keys, sight: &Sight, doubt_ms: u64) -> Findings {
        let gate_spend = |claim: &Mined| sight.view.spender(&OutPoint::new(claim.txid, GATE_VOUT));
        let buried = sight.checked.keelchain().buried.height;
        self.older.retain(|(_, claim)| gate_spend(claim).is_none_or(|it| it.height > buried));
        let (mut findings, mut next) = (Findings::default(), Self::default());
        let claims = self.older.iter().copied().chain(sight.view.claims());
        for (tag, claim) in claims.filter(|(_, claim)| gate_spend(claim).is_none()) {
            if self.impostors.contains(&claim.txid) {
                next.impostors.insert(claim.txid);
                continue;
            }
            let (mut is_due, mut rogue) = (true, None);
            if let Claimant::Operator(operator) = tag.claimant {
                let release = sight.view.spender(&OutPoint::new(claim.txid, TICKET_VOUT));
                if is_approved(sight.checked, (LotId(tag.lot), operator), release) {
                    continue;
                }
                let is_certain = sight.has_seen(sight.checked, release.unwrap_or(claim).height);
                let mut is_unheard = false;
                if claim.height.depth_at(sight.tip()) >= sight.state.params().release_blocks.into()
                {
                    let since_ms = *self.doubted_since_ms.get(&claim.txid).unwrap_or(&sight.now_ms);
                    next.doubted_since_ms.insert(claim.txid, since_ms);
                    is_unheard = sight.now_ms - since_ms >= doubt_ms;
                }
                is_due = keys.veto.is_some() && (is_certain || is_unheard);
                rogue = release.filter(|_| is_certain && findings.breach.is_none());
            }
            is_due &= findings.vetoes.len() < VETOES_MAX;
            if !is_due && rogue.is_none() {
                continue;
            }
            // A captured Quay may have dropped the lot's rows, by lying about Keelchain.
            let mut states = [sight.state, sight.checked].into_iter();
            let Some((state, lot)) =
                states.find_map(|it| Some((it, it.lots.get(&LotId(tag.lot))?)))
            else {
                continue;
            };
            if claim_id(state, lot, tag.claimant) != Ok(claim.txid) {
                next.impostors.insert(claim.txid);
                continue;
            }
            findings.breach = findings.breach.or(rogue.map(|it| Breach::RogueSeal(it.txid)));
            if is_due && let Ok(draft) = veto(keys, state, lot, tag.claimant) {
                let fee = draft.fee();
                findings.vetoes.extend(draft.finish().map(|transaction| Veto {
                    claim,
                    transaction,
                    fee,
                }));
            }
        }
        (self.impostors, self.doubted_since_ms) = (next.impostors, next.doubted_since_ms);
        findings
    }
}

/// Whether the lot is promised to this operator, and its ticket, if spent, by an approved Release.
fn is_approved(
    state: &State,
    (lot, claimant): (LotId, OperatorId),
    release: Option<Mined>,
) -> bool {
    match state.lots.get(&lot).map(|lot| &lot.status) {
        Some(LotStatus::Reserved(held)) => {
            held.operator == claimant && release.is_none_or(|it| held.release(it.txid).is_some())
        }
        Some(LotStatus::Released { operator, .. }) => *operator == claimant,
        _ => false,
    }
}

pub(super) fn claim_id(state: &State, lot: &Lot, claimant: Claimant) -> Result<Txid, graph::Error> {
    Ok(match claimant {
        Claimant::Operator(operator) => state.claim_graph(lot, operator)?.claim().txid(),
        Claimant::Quay => state.escape_graph(lot)?.claim().txid(),
    })
}

fn veto(keys: &Keys, state: &State, lot: &Lot, claimant: Claimant) -> Result<Draft, graph::Error> {
    let lacking = || graph::Error::OtherGraph;
    let signatures = state.graphs.get(&LotId(lot.output.number)).ok_or_else(lacking)?;
    match claimant {
        Claimant::Quay => {
            let signatures = signatures.escape.as_ref().ok_or_else(lacking)?;
            state.escape_graph(lot)?.veto(signatures)?.sign(&keys.keypair)
        }
        Claimant::Operator(operator) => {
            let signatures = signatures.claims.get(&operator).ok_or_else(lacking)?;
            let key = keys.veto.as_ref().ok_or(graph::Error::VetoOff)?;
            state.claim_graph(lot, operator)?.veto(signatures)?.sign(key)
        }
    }
}

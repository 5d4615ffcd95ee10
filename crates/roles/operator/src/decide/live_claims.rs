//! The claims in a view whose Take connectors are unspent. A view covers weeks, and a storm can fill
//! every block with claims, so those that have ended are looked at again only after a reorg.

use params::KeelHeight;
use quay_state::bridge::{KeelBlockId, Mined, View};
use tx_graph::ClaimTag;

#[derive(Debug, Default)]
pub(super) struct LiveClaims {
    /// The first height and the tip of the view that `claims` are of.
    span: Option<(KeelHeight, KeelBlockId)>,
    claims: Vec<(ClaimTag, Mined)>,
}

impl LiveClaims {
    /// Those of `view`, oldest first.
    pub(super) fn of(&mut self, view: &View) -> &[(ClaimTag, Mined)] {
        let span = view.tip().map(|tip| (view.first(), tip));
        match std::mem::replace(&mut self.span, span) {
            last if last == span => return &self.claims,
            Some((first, tip)) if first <= view.first() && view.holds(tip) => {
                self.claims.extend(view.claims_from(tip.height + 1u32));
            }
            _ => self.claims = view.claims().collect(),
        }
        self.claims.retain(|(_, claim)| claim.height >= view.first() && is_live(view, claim));
        &self.claims
    }
}

pub(super) fn is_live(view: &View, claim: &Mined) -> bool {
    view.spender(&ClaimTag::take_connector_of(claim.txid)).is_none()
}

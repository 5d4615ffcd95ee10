//! Payouts that Quay has seen mined, in blocks that this operator's own Keelchain node still lacks.
//!
//! Their change may fund the next Payouts at once: sequencers check that against their own nodes, and
//! send a Payout that the operator's node refuses. Otherwise each block of lag would keep a coin from
//! paying for one more block.

use bitcoin::OutPoint;
use quay_state::bridge::Mined;
use tx_graph::{Coin, OperatorId};

use super::Observation;

/// What an operator's own such Payouts do to its wallet.
#[derive(Default)]
pub(super) struct Unseen {
    pub(super) spent: Vec<Coin>,
    /// The change that none of them has spent.
    pub(super) change: Vec<Coin>,
}

impl Unseen {
    pub(super) fn of(me: OperatorId, observation: &Observation) -> Self {
        let (state, mut unseen) = (observation.state, Self::default());
        if state.tip() <= observation.tip() {
            return unseen;
        }
        let whole = state.batches.iter().filter_map(|(id, batch)| Some((*id, batch.mined?)));
        let parts = state.mined_parts.iter();
        let parts = parts.flat_map(|(id, parts)| parts.iter().map(|part| (*id, part.by)));
        let own = whole.chain(parts).filter_map(|(id, Mined { txid, height })| {
            (height > observation.tip()).then_some(())?;
            let offer = state.attempts.get(&(id, txid))?.payer.offer_by(me)?;
            let draft = state.approved_attempt(id, txid).ok()?;
            let (outputs, wallet) = (&draft.unsigned().output, state.latest_context().wallet(me));
            let script = wallet.ok()?.script_pubkey();
            let vout = outputs.iter().rposition(|it| it.script_pubkey == *script);
            Some((&offer.funding, vout.and_then(|vout| draft.coin(vout as u32))))
        });
        for (funding, change) in own {
            unseen.spent.extend(funding);
            unseen.change.extend(change);
        }
        unseen.change.retain(|coin| !unseen.spent.contains(coin));
        unseen
    }
}

/// Whether such a block spends `baton`.
pub(super) fn is_spent(observation: &Observation, baton: &OutPoint) -> bool {
    observation.state.spender(baton).is_some_and(|by| by.height > observation.tip())
}

//! What honest signers gave out: every nonce, every share, and every seal on a payout.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use cosigner::{Answer, Call, Part};
use quay_state::{
    State,
    bridge::{Approval, LotId, Member, Payer, SweepPlanId, WithdrawalId},
};
use signing::{NONCE_BYTES, Nonces};
use tx_graph::Draft;

use crate::{Violation, keel::Keel};

const SHARE_BYTES: usize = 32;

/// A member in one of its lives, and what it signs.
type Session = ((Member, u32), (SweepPlanId, Part));

#[derive(Default)]
pub(crate) struct Signed {
    /// The session that drew each nonce, and the share made with it.
    nonces: BTreeMap<Vec<u8>, (Session, Option<Vec<u8>>)>,
    latest: BTreeMap<Session, Nonces>,
    culprit: Option<Member>,
    /// Every lot whose graph some honest signer gave shares of, by its output.
    graphs: BTreeMap<OutPoint, BTreeSet<LotId>>,
    /// The batons of the sealed transactions that would pay each withdrawal.
    batons: BTreeMap<WithdrawalId, Vec<OutPoint>>,
}

impl Signed {
    pub(crate) fn note_answer(
        &mut self,
        state: &State,
        signer: (Member, u32),
        call: &Call,
        answer: &Answer,
    ) {
        let (Call::Nonces { plan, part } | Call::Shares { plan, part, .. }) = *call else { return };
        let session = (signer, (plan, part));
        if let Answer::Nonces(nonces) = answer {
            self.latest.insert(session, nonces.clone());
        }
        if let (Answer::Shares(_), Part::Graph(id)) = (answer, part)
            && let Some(lot) = state.lots.get(&id)
        {
            self.graphs.entry(lot.output.outpoint).or_default().insert(id);
        }
        let shares = if let Answer::Shares(shares) = answer { &shares.bytes[..] } else { &[] };
        let mut shares = shares.chunks(SHARE_BYTES);
        for nonce in self.latest[&session].bytes.chunks(NONCE_BYTES) {
            let (drawn_by, made) = self.nonces.entry(nonce.into()).or_insert((session, None));
            let differs = shares.next().is_some_and(|it| made.get_or_insert(it.into()) != it);
            if differs || *drawn_by != session {
                self.culprit = Some(signer.0);
            }
        }
    }

    pub(crate) fn note_seal(&mut self, state: &State, approval: Approval, drafts: &[Draft]) {
        let Approval::Attempt { batch, txid } = approval else { return };
        let attempt = state.attempts.get(&(batch, txid));
        if attempt.is_some_and(|it| !matches!(it.payer, Payer::Nobody(_))) {
            for id in state.settled_by(batch, txid).iter().flat_map(|it| it.withdrawals.iter()) {
                let batons = drafts.iter().map(|it| it.unsigned().input[0].previous_output);
                self.batons.entry(*id).or_default().extend(batons);
            }
        }
    }

    pub(crate) fn check(&self) -> Result<(), Violation> {
        self.culprit.map(Violation::NonceReused).map_or(Ok(()), Err)
    }

    /// Whether a graph other than this lot's was signed for its output. Watchers wouldn't have it.
    pub(crate) fn has_other_graph(&self, output: OutPoint, lot: LotId) -> bool {
        self.graphs.get(&output).is_some_and(|lots| lots.iter().any(|other| *other != lot))
    }

    /// Whether a sealed payout of this withdrawal could be mined, given a reorg of under 6 blocks.
    pub(crate) fn could_be_paid(&self, withdrawal: WithdrawalId, keel: &Keel) -> bool {
        let mut batons = self.batons.get(&withdrawal).into_iter().flatten();
        batons.any(|baton| keel.depth_of(baton.txid) > 0 && !keel.is_spent_for_good(baton))
    }
}

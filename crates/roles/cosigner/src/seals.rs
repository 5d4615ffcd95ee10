//! Gathering a seal from the first sequencers to give enough valid shares.

use std::sync::Arc;

use bitcoin::TapSighash;
use futures::{StreamExt, stream::FuturesUnordered};
use quay_state::{
    SequencerIndex,
    bridge::{Approval, BridgeRefusal, Member},
};
use replica::Head;
use tx_graph::{Draft, SealShare, Sealer};

use crate::{Answer, Call, CallError, Peers, workers::joined};

/// Why there is no seal. Asking again later may get one.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum SealError {
    #[error("Quay's approval doesn't stand: {0}")]
    NotApproved(#[from] BridgeRefusal),
    #[error("too many sequencers gave no share: {0:?}")]
    NoQuorum(Vec<(SequencerIndex, CallError)>),
    #[error("the seal doesn't fit: {0}")]
    Unfit(#[from] tx_graph::Error),
}

impl Peers {
    /// The transactions that `head` approves as `approval`, each with its seal attached.
    #[tasks::boxed]
    pub async fn seal(&self, head: &Head, approval: Approval) -> Result<Vec<Draft>, SealError> {
        let drafts = head.state().approved(approval)?;
        self.seal_drafts(head, approval, drafts).await
    }

    /// [`Peers::seal`], for a caller that has derived the drafts already.
    #[tasks::boxed]
    pub async fn seal_drafts(
        &self,
        head: &Head,
        approval: Approval,
        drafts: Vec<Draft>,
    ) -> Result<Vec<Draft>, SealError> {
        let state = head.state();
        self.learn_successors(state);
        let sealer = state.latest_context().sealer();
        let sighashes: Arc<[_]> = drafts.iter().map(Draft::seal_sighashes).collect();
        let signatures = sighashes.iter().map(|sighashes| sighashes.len().max(1)).sum();
        let ask = |index| async move {
            let (to, call) = (Member::Sequencer(index), Call::Seal(approval));
            (index, self.call_for(signatures, to, head.height(), call).await)
        };
        let mut answers: FuturesUnordered<_> = state.sequencers().map(ask).collect();
        let (mut given, mut failures) = (Vec::new(), Vec::new());
        loop {
            if let Some(sealed) = sealer.seal(&drafts, &given) {
                return Ok(sealed);
            }
            let can_succeed = failures.len() <= state.cheats_max();
            let next = if can_succeed { answers.next().await } else { None };
            let Some((index, answer)) = next else { return Err(SealError::NoQuorum(failures)) };
            let (sealer, sighashes) = (sealer.clone(), sighashes.clone());
            let check = move || valid_shares(&sealer, &sighashes, index, answer?);
            match joined(tokio::task::spawn_blocking(check)).await {
                Ok(shares) => given.push(shares),
                Err(error) => failures.push((index, error)),
            }
        }
    }
}

fn valid_shares(
    sealer: &Sealer,
    sighashes: &[Vec<TapSighash>],
    from: SequencerIndex,
    answer: Answer,
) -> Result<Vec<SealShare>, CallError> {
    let is_valid = |(share, sighashes): (&SealShare, &Vec<TapSighash>)| {
        share.sequencer == u16::from(from.0) && sealer.verify_share(sighashes, share).is_ok()
    };
    match answer {
        Answer::Seal(shares)
            if shares.len() == sighashes.len() && shares.iter().zip(sighashes).all(is_valid) =>
        {
            Ok(shares)
        }
        _ => Err(CallError::Wrong),
    }
}

//! Asking Keelchain once whether it bears out each ejection that Quay takes as proven.
//!
//! A captured Quay could otherwise eject honest operators until too few are left to veto, and have
//! those sign new lots.

use std::collections::BTreeSet;

use bitcoin::{BlockHash, ScriptBuf, Transaction, Txid};
use keel_client::{Client, Error};
use parking_lot::Mutex;
use quay_state::State;
use tx_graph::{ClaimTag, Claimant, OperatorId, RosterId};

use crate::Refusal;

/// The Claims that this node has seen go unreleased, each with its claimant's stake script.
#[derive(Default)]
pub struct Ejections(Mutex<BTreeSet<(Txid, ScriptBuf)>>);

impl Ejections {
    /// Succeeds if, for each ejection that Quay takes as proven, Keelchain shows a Claim that had
    /// no Release in time, made by the key that `roster` has for the operator.
    #[tasks::boxed]
    pub async fn check(
        &self,
        keelchain: &Client,
        state: &State,
        roster: RosterId,
    ) -> Result<(), Refusal> {
        for (operator, claim) in state.proven_ejections() {
            // An operator that joined later has no seat in this roster, so its ejection doesn't
            // matter.
            let Ok(stake_outputs) =
                state.context(roster)?.stake_script(Claimant::Operator(operator))
            else {
                continue;
            };
            let proof = (claim, stake_outputs.to_owned());
            if self.0.lock().contains(&proof) {
                continue;
            }
            let found = went_unreleased(keelchain, state, operator, &proof).await;
            if !found.map_err(|_| Refusal::Behind)? {
                return Err(Refusal::UnprovenEjection(operator));
            }
            self.0.lock().insert(proof);
        }
        Ok(())
    }
}

async fn went_unreleased(
    keelchain: &Client,
    state: &State,
    operator: OperatorId,
    (txid, stake_outputs): &(Txid, ScriptBuf),
) -> Result<bool, Error> {
    let params = state.params();
    let Some(claim) = keelchain.transaction(*txid).await? else { return Ok(false) };
    let Some(claimed) = height_of(keelchain, claim.block).await? else { return Ok(false) };
    let is_old = claim.confirmations >= (params.release_blocks + params.burial_blocks).into();
    let spender =
        keelchain.spenders(&[ClaimTag::release_connector_of(*txid)]).await?.pop().flatten();
    let spent = height_of(keelchain, spender.and_then(|it| it.block)).await?;
    Ok(is_old
        && spent.is_none_or(|spent| spent >= claimed + u32::from(params.release_blocks))
        && is_claim_by(keelchain, &claim.transaction, operator, stake_outputs).await?)
}

/// Whether `claim` is really `operator`'s. Anyone can write its tag, but only the operator can
/// spend one of its stake outputs.
async fn is_claim_by(
    keelchain: &Client,
    claim: &Transaction,
    operator: OperatorId,
    stake_outputs: &ScriptBuf,
) -> Result<bool, Error> {
    if ClaimTag::read(claim).is_none_or(|tag| tag.claimant != Claimant::Operator(operator)) {
        return Ok(false);
    }
    let stake_output = claim.input[0].previous_output;
    let outputs = keelchain.transaction(stake_output.txid).await?.map(|it| it.transaction.output);
    Ok(outputs
        .unwrap_or_default()
        .get(stake_output.vout as usize)
        .is_some_and(|it| it.script_pubkey == *stake_outputs))
}

async fn height_of(keelchain: &Client, block: Option<BlockHash>) -> Result<Option<u32>, Error> {
    let Some(hash) = block else { return Ok(None) };
    Ok(keelchain.header_info(hash).await?.map(|it| it.id.height))
}

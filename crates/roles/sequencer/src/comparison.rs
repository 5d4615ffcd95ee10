//! Asks Keelchain for the [`Traces`] of blocks that this sequencer lacks, before it votes.

use std::collections::BTreeSet;

use bitcoin::Txid;
use keel_client::{Client, Error};
use quay_state::State;
use quay_state::bridge::{Trace, Traces};

/// How many outputs or transactions one call asks about.
const ITEMS_A_CALL: usize = 2_000;

/// The gravest trace that Keelchain's blocks or its mempool hold of a block after `state`.
pub(crate) async fn trace_beyond(
    state: &State,
    keelchain: &Client,
) -> Result<Option<Trace>, Error> {
    let (mut traces, mut unknown) = (Traces::beyond(state), BTreeSet::<Txid>::new());
    for outputs in traces.outputs().chunks(ITEMS_A_CALL) {
        let spenders = keelchain.spenders(outputs).await?.into_iter().flatten();
        unknown.extend(spenders.map(|spender| spender.txid).filter(|txid| !traces.knows(*txid)));
    }
    let mut commitment = None;
    for txids in Vec::from_iter(unknown).chunks(ITEMS_A_CALL) {
        let spenders = keelchain.transactions(txids).await?;
        // A Release is known by its Claim.
        let first_inputs = spenders.iter().flatten().filter_map(|spender| spender.input.first());
        let parents = Vec::from_iter(first_inputs.map(|input| input.previous_output.txid));
        for parent in keelchain.transactions(&parents).await?.iter().flatten() {
            traces.note_claim(parent);
        }
        for spender in spenders.iter().flatten() {
            match traces.read(spender) {
                Some(Trace::Spend) => return Ok(Some(Trace::Spend)),
                trace => commitment = commitment.or(trace),
            }
        }
    }
    Ok(commitment)
}

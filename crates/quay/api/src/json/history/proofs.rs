//! The proof of a transfer, however old.

use axum::Json;
use indexer::history::{CertifiedOutcomes, Term};
use quay_client::wire::{Code, Problem};
use quay_proof::ProvenOutcomes;
use quay_state::{Blob, RequestId, codec};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Answer, ApiError, Path, Query, Shared};
use crate::schema::{Hex, Hex32};

/// Its fields are as in the status of a confirmed request.
#[derive(Serialize, ToSchema)]
pub(super) struct TransferProof {
    /// The outcome in its binary encoding, which is what the proof covers.
    #[schema(value_type = Hex)]
    encoded_outcome: Blob,
    /// The certified header and the outcome's Merkle path.
    #[schema(value_type = Object)]
    proof: ProvenOutcomes,
    /// With `whole_block`: the encoded list of each request in the block, by its id, with its outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Hex>, nullable = false)]
    encoded_outcomes: Option<Blob>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Extent {
    /// Whether to add all of the block's outcomes. They hash to its `outcomes_root`, so one call proves
    /// every transfer in the block.
    #[serde(default)]
    whole_block: bool,
    /// Whether each of those follows its length, so that a client can hash one that it can't decode.
    #[serde(default)]
    framed: bool,
    /// The transfer's block. An indexer that hasn't reached it answers `behind`, and not 404.
    #[param(value_type = Option<u64>)]
    min_height: Option<quay_state::QuayHeight>,
}

/// The proof of a transfer, which an indexer keeps after other nodes have dropped its block.
#[utoipa::path(
    get,
    path = "/v1/history/request/{id}/proof",
    params(("id" = Hex32, Path, description = "The transfer's `request`"), Extent),
    responses(
        (status = 200, body = TransferProof),
        (status = 404, body = Problem, description = "It knows no such transfer, or didn't execute that block itself"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn proof(
    service: Shared,
    Path(id): Path<RequestId>,
    Query(extent): Query<Extent>,
) -> Answer<TransferProof> {
    let index = service.index_from(extent.min_height).await?;
    // The seat comes first, so that no call waits for it with a whole block in hand.
    let seat = service.history_worker.sit(&service.replica).await;
    let lacking = || ApiError::new(Code::NotFound, format!("this indexer has no proof of {id}"));
    let height = index.first(Term::Request(id)).await?.ok_or_else(lacking)?.height;
    let CertifiedOutcomes { ancestors, head, outcomes } =
        index.outcomes_at(height).await?.ok_or_else(lacking)?;
    let leaves = outcomes.iter().map(|(id, outcome)| (id, Blob::from(codec::encode(outcome))));
    let encoded_outcomes = extent.whole_block.then(|| match extent.framed {
        true => codec::encode(&Vec::from_iter(leaves)).into(),
        false => codec::encode(&outcomes).into(),
    });
    // A full block's outcomes take milliseconds to hash.
    let proving = seat.work(move |_, _| replica::prove_outcome(&outcomes, id));
    let proven = proving.await?.ok_or_else(lacking)?;
    Ok(Json(TransferProof {
        encoded_outcome: codec::encode(&proven.outcome).into(),
        proof: ProvenOutcomes { ancestors, head, outcomes: vec![proven] },
        encoded_outcomes,
    }))
}

//! The proof of a transfer, however old.

use axum::Json;
use indexer::history::{CertifiedOutcomes, Term};
use quay_client::wire::{Code, Problem};
use quay_proof::ProvenOutcomes;
use quay_state::{Blob, RequestId, codec};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Answer, ApiError, Path, Shared};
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
}

/// The proof of a transfer, which an indexer keeps after other nodes have dropped its block.
#[utoipa::path(
    get,
    path = "/v1/history/request/{id}/proof",
    params(("id" = Hex32, Path, description = "The transfer's `request`")),
    responses(
        (status = 200, body = TransferProof),
        (status = 404, body = Problem, description = "It knows no such transfer, or didn't execute that block itself"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn proof(service: Shared, Path(id): Path<RequestId>) -> Answer<TransferProof> {
    let index = service.index()?;
    let lacking = || ApiError::new(Code::NotFound, format!("this indexer has no proof of {id}"));
    let height = index.first(Term::Request(id)).await?.ok_or_else(lacking)?.height;
    let CertifiedOutcomes { ancestors, head, outcomes } =
        index.outcomes_at(height).await?.ok_or_else(lacking)?;
    // A full block's outcomes take milliseconds to hash.
    let seat = service.history_worker.sit(&service.replica).await;
    let proving = seat.work(move |_, _| replica::prove_outcome(&outcomes, id));
    let proven = proving.await?.ok_or_else(lacking)?;
    Ok(Json(TransferProof {
        encoded_outcome: codec::encode(&proven.outcome).into(),
        proof: ProvenOutcomes { ancestors, head, outcomes: vec![proven] },
    }))
}

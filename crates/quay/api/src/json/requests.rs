//! Sending requests, and asking what came of them.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use quay_client::wire::Submit;
use quay_proof::ProvenOutcomes;
use quay_state::{
    AccountId, Action, Amount, Blob, Nonce, Outcome, QuayHeight, Request, RequestId, Signature,
    codec,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Problem,
    extract::{Answer, Body, Floor, Path, Query, Shared},
};
use crate::error::ApiError;
use crate::schema::{self, Hex, Hex32, Hex64};
use crate::submission::Submission;

/// An action, signed by the account that pays for it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SignedRequest {
    /// The signer's ed25519 public key.
    #[schema(value_type = Hex32)]
    account: AccountId,
    /// Any number that the account hasn't used.
    #[schema(value_type = u64)]
    nonce: Nonce,
    /// At least the network's fee.
    #[schema(value_type = u64)]
    fee: Amount,
    /// What to do.
    #[schema(value_type = schema::Action)]
    action: Action,
    /// A random number of the signer's, so that equal requests from two programs differ. 0 is none.
    #[serde(default)]
    salt: u32,
    /// Over the byte 24, `ferrybridge/quay/request`, the network's id and the request's id.
    #[schema(value_type = Hex64)]
    signature: Signature,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(super) enum Status {
    /// The node took the request, but it has not landed yet. Sending it again is safe.
    Pending {
        #[schema(value_type = Hex32)]
        id: RequestId,
    },
    /// A confirmed block holds the request.
    Confirmed {
        #[schema(value_type = Hex32)]
        id: RequestId,
        /// `accepted`, or `refused` with the reason. Either way the fee was paid.
        #[schema(value_type = schema::Outcome)]
        outcome: Outcome,
        /// The outcome in its binary encoding, which is what the proof covers.
        #[schema(value_type = Hex)]
        encoded_outcome: Blob,
        /// Why it was refused, for people.
        reason: Option<String>,
        /// The block that holds it.
        #[schema(value_type = u64)]
        height: QuayHeight,
        /// The certified header and the outcome's Merkle path.
        #[schema(value_type = Object)]
        proof: Box<ProvenOutcomes>,
    },
}

impl Status {
    fn new(id: RequestId, proof: Option<ProvenOutcomes>) -> Self {
        let confirmed = proof.and_then(|proof| {
            let outcome = proof.outcomes.first()?.outcome.clone();
            let height = proof.header().height;
            let reason = match &outcome {
                Outcome::Accepted { .. } => None,
                Outcome::Refused(refusal) => Some(format!("the request {refusal}")),
            };
            let (encoded_outcome, proof) = (codec::encode(&outcome).into(), Box::new(proof));
            Some(Self::Confirmed { id, outcome, encoded_outcome, reason, height, proof })
        });
        confirmed.unwrap_or(Self::Pending { id })
    }
}

/// Sends a request, and waits up to ten seconds for its outcome.
///
/// Sending a request that has landed already returns its first outcome.
#[utoipa::path(
    post,
    path = "/v1/requests",
    params(Floor),
    request_body(content = SignedRequest, example = json!({
        "account": "1ad28e29728e1f97bd9067d6ffe50b653c6137b842f3e005db2ed700456bfa41",
        "nonce": 1799143421696363_u64,
        "fee": 110,
        "action": { "transfer": {
            "to": "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
            "amount": 25000000,
            "memo": "invoice 1042",
        } },
        "signature": "e5".repeat(64),
    })),
    responses(
        (status = 200, body = Status, description = "Confirmed"),
        (status = 202, body = Status, description = "Still pending"),
        (status = 422, body = Problem, description = "It may not enter a block now. If the reason can pass, a copy may still land, so reuse its nonce"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn submit(
    service: Shared,
    Query(floor): Query<Floor>,
    Body(signed): Body<SignedRequest>,
) -> Result<Response, ApiError> {
    let SignedRequest { account, nonce, fee, action, salt, signature } = signed;
    let request = Request { account, nonce, fee, action, salt, signature };
    let id = request.id();
    let call = Submit::new(floor.min_height, vec![request]);
    let mut submission = Submission::start(service.0, call).await?;
    let proofs = submission.next().await?;
    if let Some((_, reason)) = submission.turned_away.pop() {
        return Ok(reason.into_response());
    }
    let status = Status::new(id, proofs.and_then(|mut proofs| proofs.pop()));
    let code = match status {
        Status::Pending { .. } => StatusCode::ACCEPTED,
        Status::Confirmed { .. } => StatusCode::OK,
    };
    Ok((code, Json(status)).into_response())
}

/// The outcome of an earlier request.
#[utoipa::path(
    get,
    path = "/v1/requests/{id}",
    params(("id" = Hex32, Path, description = "The request's id"), Floor),
    responses(
        (status = 200, body = Status),
        (status = 404, body = Problem, description = "It hasn't landed, or its block is pruned"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn status(
    service: Shared,
    Path(id): Path<RequestId>,
    Query(floor): Query<Floor>,
) -> Answer<Status> {
    Ok(Json(Status::new(id, Some(service.outcome(floor.min_height, id).await?))))
}

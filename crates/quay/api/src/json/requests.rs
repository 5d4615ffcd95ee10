//! Sending requests, and asking what came of them.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use quay_client::wire::Submit;
use quay_proof::{ProvenOutcomes, ProvenRead};
use quay_state::{
    AccountId, Action, Amount, Authorization, Blob, Expiry, Fate, Nonce, Outcome, QuayHeight,
    Rejection, Request, RequestId, codec,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::{
    Problem,
    extract::{Answer, Body, Floor, Path, Query, Shared},
};
use crate::TurnedAway;
use crate::error::ApiError;
use crate::schema::{self, Hex, Hex32};
use crate::service::Service;

/// A Quay that has been woken makes several blocks in this time.
const FRESH_WAIT: Duration = Duration::from_secs(3);
use crate::submission::Submission;

/// An action, signed by the account that pays for it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SignedRequest {
    /// The account's id, which is its first ed25519 public key.
    #[schema(value_type = Hex32)]
    account: AccountId,
    /// Any number that the account hasn't used. Count up from a random one below 2^52: an account
    /// holds at most 8,192 separate runs of consecutive nonces whose requests are unexpired.
    #[schema(value_type = u64)]
    nonce: Nonce,
    /// Seconds of Unix time, at most 30 days ahead. Only a block dated earlier may hold the request,
    /// so from then on sending it gives a final answer. Two minutes ahead suits a request sent at once.
    #[schema(value_type = u32)]
    expiry_s: Expiry,
    /// At least the network's fee, for each signature.
    #[schema(value_type = u64)]
    fee: Amount,
    /// What to do.
    #[schema(value_type = schema::Action)]
    action: Action,
    /// Over the byte 24, `ferrybridge/quay/request`, the network's id and the request's id.
    #[schema(value_type = schema::Authorization)]
    signature: Authorization,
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

/// Why a request can't land any more.
#[derive(Serialize, ToSchema)]
pub(super) struct Closed {
    code: Closure,
    /// For people.
    message: String,
    /// The certified header, with the signer's account and the row on deleted accounts under it.
    #[schema(value_type = Object)]
    proof: ProvenRead,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Closure {
    /// It was never executed, and cost nothing. Signing it anew is safe.
    Expired,
    /// It may have been accepted, refused or never executed. Ask other nodes, or an indexer.
    Undetermined,
}

impl Closed {
    async fn prove(service: &Service, request: &Request) -> Result<Option<Self>, ApiError> {
        let proof = service.read(QuayHeight::GENESIS, request.keys_of_fate()).await?;
        let row = |nth: usize| proof.values[nth].value.as_deref();
        let account = row(0).map(codec::decode).transpose()?;
        let deleted = row(1).map(codec::decode).transpose()?;
        let (code, why) = match request.fate(proof.head.header.time_ms, account.as_ref(), deleted) {
            Fate::Open => return Ok(None),
            Fate::NeverExecuted => (Closure::Expired, "it expired without being executed"),
            Fate::NonceSpent => (
                Closure::Undetermined,
                "its nonce is spent, by it or by another request, and this node has no outcome for it",
            ),
            Fate::Forgotten => (
                Closure::Undetermined,
                "it has expired, and Quay's state doesn't show whether it landed before that",
            ),
        };
        Ok(Some(Self { code, message: why.to_owned(), proof }))
    }
}

/// Whether a newer state might take the request, or show that it has landed.
fn may_come_of_lag(reason: &TurnedAway) -> bool {
    match reason {
        TurnedAway::Rejected(Rejection::Overloaded { .. })
        | TurnedAway::Busy
        | TurnedAway::Waits(_) => false,
        TurnedAway::Rejected(rejection) => rejection.can_pass(),
    }
}

/// Waits for a block that is dated `time_ms` or later.
async fn catch_up_to(service: &Service, time_ms: u64) -> Result<(), ApiError> {
    service.sink.wake();
    let mut heads = service.replica.watch();
    let fresh = timeout(FRESH_WAIT, heads.wait_for(|head| head.header().time_ms >= time_ms));
    fresh.await.map(drop).map_err(|_| service.behind(service.replica.head().height().next()))
}

/// Sends a request, and waits up to ten seconds for its outcome.
///
/// Sending a request that has landed already returns its first outcome. Sign a payment anew only
/// after a 410 with the code `expired`.
#[utoipa::path(
    post,
    path = "/v1/requests",
    params(Floor),
    request_body(content = SignedRequest, example = json!({
        "account": "1ad28e29728e1f97bd9067d6ffe50b653c6137b842f3e005db2ed700456bfa41",
        "nonce": 1799143421696363_u64,
        "expiry_s": 1799143541,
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
        (status = 410, body = Closed, description = "It can't land any more, and this node has no outcome for it"),
        (status = 422, body = Problem, description = "It may not enter a block now. That is not final: a copy could land until its expiry"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn submit(
    service: Shared,
    Query(floor): Query<Floor>,
    Body(signed): Body<SignedRequest>,
) -> Result<Response, ApiError> {
    let SignedRequest { account, nonce, expiry_s, fee, action, signature } = signed;
    let request = Request { account, nonce, expiry_s, fee, action, signature };
    let id = request.id();
    let call = || Submit::new(floor.min_height, vec![request.clone()]);
    let arrived_ms = quay_client::wall_clock_ms();
    let mut submission = Submission::start(service.0.clone(), call()).await?;
    if floor.min_height == QuayHeight::GENESIS
        && submission.turned_away.iter().any(|(_, reason)| may_come_of_lag(reason))
    {
        catch_up_to(&service, arrived_ms).await?;
        submission = Submission::start(service.0.clone(), call()).await?;
    }
    let proofs = submission.next().await?;
    if let Some((_, reason)) = submission.turned_away.pop() {
        if let TurnedAway::Rejected(Rejection::NonceSpent { .. } | Rejection::Expired { .. }) =
            reason
            && let Some(closed) = Closed::prove(&service, &request).await?
        {
            return Ok((StatusCode::GONE, Json(closed)).into_response());
        }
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

//! What handlers take from a request, and what they return.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts};
use axum::http::{header, request::Parts};
use axum::response::{IntoResponse, Response};
use node_runtime::Caller;
use quay_client::wire::Code;
use quay_state::QuayHeight;
use replica::Head;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{error::ApiError, service::Service};

pub(super) type Shared = axum::extract::State<Arc<Service>>;
pub(super) type Answer<T> = Result<axum::Json<T>, ApiError>;

#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(ApiError))]
pub(super) struct Body<T>(pub(super) T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub(super) struct Path<T>(pub(super) T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub(super) struct Query<T>(pub(super) T);

/// A caller that has a place among the node's listeners, if the call came through the limiter.
pub(super) struct Listening(pub(super) Option<Caller>);

impl<S: Sync> FromRequestParts<S> for Listening {
    type Rejection = Response;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Response> {
        let caller = request.extensions.get::<Caller>().cloned();
        if let Some(caller) = &caller
            && !caller.start_listening().await
        {
            // Left open, the connections of those turned away would fill the room kept for calls.
            let full = ApiError::new(Code::Busy, "the node has all the listeners that it takes");
            return Err(([(header::CONNECTION, "close")], full).into_response());
        }
        Ok(Self(caller))
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Floor {
    /// The answer comes from this height or a later one, or not at all. Pass the highest that you
    /// have seen, and you will always see your own accepted requests.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    pub(super) min_height: QuayHeight,
}

/// The newest block, which is no lower than `min_height`. A light node refuses the call.
pub(super) async fn head_from(service: &Service, min_height: QuayHeight) -> Result<Head, ApiError> {
    service.full_head(min_height).await
}

pub(super) fn rejected(reason: impl std::fmt::Display) -> ApiError {
    ApiError::new(Code::Rejected, reason)
}

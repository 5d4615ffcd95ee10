//! Every error leaves as a [`Problem`] in JSON, with a status to match.

use std::fmt::Display;

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use quay_client::wire::{Code, Problem};
use quay_state::Rejection;
use quay_state::codec::DecodeError;
use replica::HistoryError;

use crate::TurnedAway;

#[derive(Debug)]
pub(crate) struct ApiError(pub(crate) Problem);

impl ApiError {
    pub(crate) fn new(code: Code, message: impl Display) -> Self {
        Self(Problem::new(code, message))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            Code::Malformed => StatusCode::BAD_REQUEST,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::Rejected => StatusCode::UNPROCESSABLE_ENTITY,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::Archived | Code::Pruned => StatusCode::GONE,
            Code::Behind => StatusCode::SERVICE_UNAVAILABLE,
            Code::Busy | Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Code::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Code::WireVersion => StatusCode::NOT_ACCEPTABLE,
        };
        let retry =
            (status == StatusCode::TOO_MANY_REQUESTS).then_some([(header::RETRY_AFTER, "1")]);
        (status, retry, Json(self.0)).into_response()
    }
}

impl From<HistoryError> for ApiError {
    fn from(error: HistoryError) -> Self {
        match error {
            HistoryError::Pruned { .. } => Self::new(Code::Pruned, error),
            HistoryError::LongRun(_) => Self::new(Code::Pruned, error),
            HistoryError::Store(_) => Self::new(Code::Internal, error),
        }
    }
}

impl From<indexer::Error> for ApiError {
    fn from(error: indexer::Error) -> Self {
        Self::new(Code::Internal, error)
    }
}

impl From<TurnedAway> for ApiError {
    fn from(reason: TurnedAway) -> Self {
        match reason {
            TurnedAway::Rejected(why @ Rejection::Overloaded { .. }) => Self::new(Code::Busy, why),
            TurnedAway::Rejected(rejection) => Self::new(Code::Rejected, rejection),
            TurnedAway::Busy => Self::new(Code::Busy, "the node has no room for more requests"),
            TurnedAway::Waits(why) => Self::new(Code::Busy, why),
        }
    }
}

impl IntoResponse for TurnedAway {
    fn into_response(self) -> Response {
        let retry = match self {
            Self::Rejected(Rejection::Overloaded { retry_seconds }) => {
                Some([(header::RETRY_AFTER, retry_seconds.to_string())])
            }
            _ => None,
        };
        (retry, ApiError::from(self)).into_response()
    }
}

macro_rules! malformed {
    ($($error:ty),*) => {
        $(impl From<$error> for ApiError {
            fn from(error: $error) -> Self {
                Self::new(Code::Malformed, error)
            }
        })*
    };
}

malformed!(quay_state::BadAccount, DecodeError, JsonRejection, PathRejection, QueryRejection);

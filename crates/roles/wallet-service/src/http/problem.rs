//! Errors as JSON, and the extractors that give them.

use axum::{
    Json,
    extract::{
        FromRequest, FromRequestParts,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use utoipa::ToSchema;

use crate::invalid::Invalid;

pub(super) type Answer<T> = Result<Json<T>, Problem>;

/// Why a call failed.
#[derive(Debug, Serialize, ToSchema)]
pub(super) struct Problem {
    code: Code,
    message: String,
}

/// After `unavailable` a payout may have been recorded, so repeat the call with the same key. After
/// any other, the call changed nothing.
#[derive(Debug, Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Code {
    Unauthorized,
    Forbidden,
    NotFound,
    KeyReused,
    Invalid,
    Unavailable,
}

impl Problem {
    pub fn new(code: Code, message: impl std::fmt::Display) -> Self {
        Self { code, message: format!("{message:#}") }
    }

    pub fn invalid(message: impl std::fmt::Display) -> Self {
        Self::new(Code::Invalid, message)
    }
}

/// `value`, if it is at most `most`.
pub(super) fn at_most<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    most: T,
) -> Result<T, Problem> {
    let refusal = || Problem::invalid(format!("{name} may be {most} at most"));
    if value <= most { Ok(value) } else { Err(refusal()) }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = match self.code {
            Code::Unauthorized => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::KeyReused => StatusCode::CONFLICT,
            Code::Invalid => StatusCode::UNPROCESSABLE_ENTITY,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(self)).into_response()
    }
}

impl From<anyhow::Error> for Problem {
    fn from(error: anyhow::Error) -> Self {
        let is_for_good = error.is::<Invalid>();
        Self::new(if is_for_good { Code::Invalid } else { Code::Unavailable }, error)
    }
}

macro_rules! invalid_from {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for Problem {
            fn from(rejection: $rejection) -> Self {
                Self::invalid(rejection.body_text())
            }
        }
    )*};
}

invalid_from!(JsonRejection, PathRejection, QueryRejection);

#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(Problem))]
pub(super) struct Body<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub(super) struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Problem))]
pub(super) struct Query<T>(pub T);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failure_that_can_pass_says_to_try_again() {
        let status = |error: anyhow::Error| Problem::from(error).into_response().status();
        assert_eq!(status(anyhow::anyhow!(Invalid("too many addresses".into()))), 422);
        assert_eq!(status(anyhow::anyhow!("no node answers")), 503);
    }
}

//! Bearer tokens: one that can pay, and one that can do all else.

use std::path::Path;

use anyhow::{Context, ensure};
use axum::{
    extract::{Request, State},
    http::header::{AUTHORIZATION, WWW_AUTHENTICATE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use node_runtime::Secret;
use quay_state::Digest;

use super::problem::{Code, Problem};

const TOKEN_BYTES_MIN: usize = 32;

/// Only digests are compared, so the time that takes says nothing of a token.
#[derive(Clone, Copy)]
pub(crate) struct Tokens {
    paying: Digest,
    watching: Digest,
}

/// What the caller's token allows.
#[derive(Clone, Copy)]
pub(super) struct Access {
    pub may_pay: bool,
}

impl Tokens {
    /// Reads both files, and first makes those that don't exist.
    pub fn load(paying: &Path, watching: &Path) -> anyhow::Result<Self> {
        let load = |file: &Path| {
            let read = || {
                if !file.exists() {
                    let token = Digest(Secret::generate().derive("wallet service")).to_string();
                    node_runtime::create_file(file, token.as_bytes(), 0o600)?;
                }
                let text = node_runtime::read_text(file)?;
                let token = text.trim();
                ensure!(
                    token.len() >= TOKEN_BYTES_MIN && token.bytes().all(|it| it.is_ascii_graphic()),
                    "a token is one word of at least {TOKEN_BYTES_MIN} ASCII characters"
                );
                Ok(digest_of(token))
            };
            read().with_context(|| format!("can't use the token file {}", file.display()))
        };
        let tokens = Self { paying: load(paying)?, watching: load(watching)? };
        ensure!(tokens.paying != tokens.watching, "the two tokens must differ");
        Ok(tokens)
    }
}

fn digest_of(token: &str) -> Digest {
    Digest::of("wallet/token", token)
}

pub(super) async fn admit(
    State(tokens): State<Tokens>,
    mut request: Request,
    route: Next,
) -> Response {
    let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
    let given = header.and_then(|it| it.split_once(' '));
    let given =
        given.filter(|it| it.0.eq_ignore_ascii_case("bearer")).map(|it| digest_of(it.1.trim()));
    if given != Some(tokens.paying) && given != Some(tokens.watching) {
        let refusal = Problem::new(
            Code::Unauthorized,
            "send `Authorization: Bearer TOKEN`, with a token of this service's",
        );
        return ([(WWW_AUTHENTICATE, "Bearer")], refusal).into_response();
    }
    request.extensions_mut().insert(Access { may_pay: given == Some(tokens.paying) });
    route.run(request).await
}

//! Whose turn a request takes.

use axum::http::{HeaderMap, header};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use std::net::IpAddr;

/// Those who share one place in the rotation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Caller {
    /// Whoever has the login with this place in the node's settings.
    Login(usize),
    /// Anyone else at this address.
    Address(IpAddr),
}

/// The `Authorization` header of each login that the node's owner has given out.
pub(super) struct Logins(Vec<String>);

impl Logins {
    pub fn new(logins: &[String]) -> Self {
        Self(logins.iter().map(|login| authorization(login)).collect())
    }

    /// An unknown login counts for nothing, or a flood could make up one for each call.
    pub fn caller(&self, address: IpAddr, headers: &HeaderMap) -> Caller {
        let given = headers.get(header::AUTHORIZATION);
        let known = given.and_then(|given| self.0.iter().position(|it| given == it));
        known.map_or(Caller::Address(address), Caller::Login)
    }
}

/// The header that a client sends for `user:password`.
pub(super) fn authorization(login: &str) -> String {
    format!("Basic {}", BASE64_STANDARD.encode(login))
}

//! Why a call has no proven answer.

use std::sync::Arc;

use quay_proof::CertifiedHeader;
use quay_state::{Fate, Rejection};

use crate::Evidence;
use crate::wire::Problem;

/// Why a call has no proven answer.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// No node gave a proven answer in time. A request may still land: send the same one again,
    /// which has a final answer by its expiry.
    #[error("no node gave a proven answer in time; the last trouble was: {0}")]
    Unavailable(String),
    /// More nodes turned the request away than can be lying. If
    /// the reason [can pass](Rejection::can_pass), a cheat that kept the
    /// request can land it until its expiry: [`Client::settle`](crate::Client::settle) waits for that.
    #[error("the request was rejected: {0}")]
    Rejected(Rejection),
    /// Nodes turned away a request that pays a fee, but one that was sent it has not. That one may
    /// only be paused, and land it later. As after [`Error::Unavailable`], send the same one again.
    #[error("the request may still land, since a node may hold it, though others rejected it: {0}")]
    Held(Rejection),
    /// Proof that no block holds the request, and that none ever will. Signing it anew is safe.
    #[error("the request expired without being executed, and cost nothing")]
    Expired(Evidence),
    /// The request can't land from now on, but it may have: nodes keep no block that says. It is
    /// neither safe to count it as done, nor to sign it anew. An indexer's history has the answer.
    #[error("the request may have landed: {}, and no node has its outcome", describe(*.0))]
    Undetermined(Fate),
    /// More nodes refused the call than can be lying.
    #[error("the nodes refused the call: {0}")]
    Refused(Problem),
    /// Every node that answered gave a certificate that the client's sequencers didn't sign.
    #[error("no node serves the network that the network file describes ({0})")]
    OtherNetwork(String),
    /// Quay's assumptions are broken. The client answers nothing more.
    #[error(transparent)]
    Fork(Arc<Fork>),
    /// The client was given no nodes, or an address that is not one.
    #[error("can't make a client: {0}")]
    Setup(String),
}

fn describe(fate: Fate) -> &'static str {
    if fate == Fate::NonceSpent { "its nonce is spent" } else { "it has expired" }
}

impl Error {
    pub(crate) fn stopped() -> Self {
        Self::Unavailable("the client's runtime has stopped".into())
    }
}

/// Two certified headers that can't be on one chain: proof that too many sequencers cheat.
#[derive(Debug, thiserror::Error)]
#[error(
    "Quay has forked: block {} at height {} and block {} at height {} are both certified",
    first.header.digest(), first.header.height, second.header.digest(), second.header.height
)]
pub struct Fork {
    /// The one that the client saw first.
    pub first: Arc<CertifiedHeader>,
    /// The one that contradicts it.
    pub second: Arc<CertifiedHeader>,
}

/// Why one attempt at one node failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("it can't be reached: {0}")]
    Unreachable(String),
    /// Unreachable before anything was sent.
    #[error("it can't be reached: {0}")]
    Unconnected(String),
    #[error("it gave a false answer: {0}")]
    Lied(String),
    #[error("it said: {0}")]
    Refused(Problem),
    /// The node did nothing wrong, but its word is not enough to settle every request.
    #[error("it left requests unconfirmed")]
    Unsettled,
    /// It took none of the requests that are left, for now.
    #[error("it is overloaded")]
    Overloaded,
    #[error(transparent)]
    Fork(Arc<Fork>),
}

impl Failure {
    pub(crate) fn lied(how: impl ToString) -> Self {
        Self::Lied(how.to_string())
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        let kind = if error.is_connect() { Self::Unconnected } else { Self::Unreachable };
        kind(cause.to_string())
    }
}

//! Hearing from another sequencer that a member is late, back or stopping.

use std::sync::Arc;

use cosigner::{Answer, Call, Envelope, Refusal, Respond};
use futures::future::BoxFuture;
use quay_state::bridge::Member;
use tokio::sync::Notify;

/// A responder that also notes other sequencers' alerts.
pub(super) struct Alertable(pub Arc<dyn Respond>, pub Arc<Notify>);

impl Respond for Alertable {
    fn respond(&self, envelope: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>> {
        let Self(responder, alerts) = self;
        if let (Member::Sequencer(_), Call::Alert) = (envelope.caller, &envelope.call) {
            alerts.notify_one();
        }
        responder.respond(envelope)
    }
}

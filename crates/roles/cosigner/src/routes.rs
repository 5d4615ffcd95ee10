//! The signer's one HTTP route.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::{Extension, Router, body::Bytes, routing::post};
use bitcoin::XOnlyPublicKey;
use node_runtime::Caller;
use parking_lot::Mutex;
use quay_state::{QuayHeight, bridge::Member, codec};
use replica::Replica;
use signing::Signature;
use tokio::sync::Semaphore;

use crate::{
    Answer, Envelope, Identity, Refusal, Respond,
    call::{BODY_BYTES_MAX, PATH},
};

/// Room for one coordinator to run every open plan, several lots at a time.
const COORDINATOR_CALLS_MAX: usize = 512;
/// An operator asks only for seals, and may pay in every lane at once.
const OPERATOR_CALLS_MAX: usize = quay_state::bridge::LANES;
/// How many of each key's calls are remembered, so that a replay is known for one.
const CALLS_REMEMBERED: usize = 256;
/// A call from further behind than this proves nothing: it may be from before this node started.
const RECENT_BLOCKS: u64 = 64;

/// One key's calls at the greatest heights.
#[derive(Default)]
struct Heard(BTreeSet<(QuayHeight, Signature)>);

impl Heard {
    /// Notes a call, and says whether it is sure to be the first copy.
    fn is_new(&mut self, call: (QuayHeight, Signature)) -> bool {
        self.0.insert(call)
            && (self.0.len() <= CALLS_REMEMBERED || self.0.pop_first() != Some(call))
    }
}

struct Door {
    me: Identity,
    replica: Replica,
    responder: Arc<dyn Respond>,
    /// Each member has its own limit on calls in flight, so a flood from one turns away nobody
    /// else. Calls on connections that aren't known to be its own have another.
    places: Mutex<BTreeMap<(Member, bool), Arc<Semaphore>>>,
    heard: Mutex<BTreeMap<XOnlyPublicKey, Heard>>,
}

/// Serves `responder` to the members of the bridge, and its proof of presence to anyone. Merge it with the node's other routes.
pub fn routes(me: Identity, replica: Replica, responder: Arc<dyn Respond>) -> Router {
    let presence = crate::twins::presence_route(me.clone());
    let (places, heard) = Default::default();
    let door = Arc::new(Door { me, replica, responder, places, heard });
    let handler = async move |Extension(connection), body: Bytes| {
        codec::encode(&door.admit(&connection, body).await)
    };
    presence.route(PATH, post(handler))
}

impl Door {
    async fn admit(&self, connection: &Caller, body: Bytes) -> Result<Answer, Refusal> {
        if body.len() > BODY_BYTES_MAX {
            return Err(Refusal::Unauthenticated);
        }
        let envelope: Envelope = codec::decode(&body).map_err(|_| Refusal::Unauthenticated)?;
        let is_first_hand = self.is_first_hand(&envelope)?;
        // All operators but one may cheat, so each gets no more of the server than one stranger's
        // IP address does.
        let (calls_max, shares) = match envelope.caller {
            Member::Sequencer(_) => (COORDINATOR_CALLS_MAX, node_runtime::SHARES_MAX),
            Member::Operator(_) => (OPERATOR_CALLS_MAX, 1),
        };
        if is_first_hand {
            connection.vouch(envelope.caller, shares);
        }
        let whose = (envelope.caller, connection.is_vouched_as(envelope.caller));
        let make = || Arc::new(Semaphore::new(calls_max));
        let places = self.places.lock().entry(whose).or_insert_with(make).clone();
        let _place = places.try_acquire().map_err(|_| Refusal::Busy)?;
        self.responder.respond(envelope).await
    }

    /// Authenticates a call, and says whether it proves who sent it: anyone who overhears one can
    /// send it again.
    fn is_first_hand(&self, envelope: &Envelope) -> Result<bool, Refusal> {
        let head = self.replica.head();
        // A node that is behind the caller may not have heard of its key yet.
        let is_behind = head.height() < envelope.height;
        let verdict = self.me.authenticate(head.state(), envelope);
        verdict.map_err(|refusal| if is_behind { Refusal::Behind } else { refusal })?;
        let key = head.state().key_of(envelope.caller).ok_or(Refusal::Unauthenticated)?;
        let call = (envelope.height, envelope.signature);
        Ok(head.height().0.saturating_sub(envelope.height.0) <= RECENT_BLOCKS
            && self.heard.lock().entry(key).or_default().is_new(call))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_call_is_new_twice_though_most_are_forgotten() {
        let call = |nth: u16| {
            let signature = Signature::from_slice(&nth.to_le_bytes().repeat(32)).unwrap();
            (QuayHeight((nth / 100).into()), signature)
        };
        let mut heard = Heard::default();
        assert!((0..1_000).all(|nth| heard.is_new(call(nth))));
        assert!((0..1_000).all(|nth| !heard.is_new(call(nth))));
        assert_eq!(heard.0.len(), CALLS_REMEMBERED);
    }
}

//! The signer's one HTTP route, and how its server knows members.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::{Extension, Router, body::Bytes, routing::post};
use node_runtime::{Certificate, Credentials, ProvenKey};
use parking_lot::Mutex;
use quay_state::{bridge::Member, codec};
use replica::Replica;
use signing::Keypair;
use tokio::sync::Semaphore;

use crate::{
    Answer, Envelope, Identity, Refusal, Respond,
    call::{BODY_BYTES_MAX, PATH},
    envelope::seat_of,
};

/// Room for one coordinator to run every open plan, several lots at a time.
const COORDINATOR_CALLS_MAX: usize = 512;
/// An operator asks only for seals, and may pay in every lane at once.
const OPERATOR_CALLS_MAX: usize = quay_state::bridge::LANES;

struct Door {
    me: Identity,
    replica: Replica,
    responder: Arc<dyn Respond>,
    /// Each member has its own limit on calls in flight, so a flood from one turns away nobody else.
    places: Mutex<BTreeMap<Member, Arc<Semaphore>>>,
}

/// What the server of the member with `keypair` proves itself with. It counts a connection as a
/// member's, on every route, once that has proved a key which has a seat in `replica`.
pub fn credentials(
    certificate: Option<Certificate>,
    keypair: Keypair,
    replica: Replica,
) -> Credentials {
    Credentials::of_member(certificate, keypair, move |key| {
        let head = Some(replica.head()).filter(|head| head.state().has_bridge())?;
        let member = seat_of(head.state(), key)?;
        // All operators but one may cheat, so each gets no more of the server than one stranger's
        // IP address does.
        let shares = match member {
            Member::Sequencer(_) => node_runtime::SHARES_MAX,
            Member::Operator(_) => 1,
        };
        Some((member.to_string(), shares))
    })
}

/// Serves `responder` to the members of the bridge, and its proof of presence to anyone. Merge it
/// with the node's other routes, and serve them with the member's [`credentials`].
pub fn routes(me: Identity, replica: Replica, responder: Arc<dyn Respond>) -> Router {
    let presence = crate::twins::presence_route(me.clone());
    let door = Arc::new(Door { me, replica, responder, places: Mutex::default() });
    let handler = async move |key: Option<Extension<ProvenKey>>, body: Bytes| {
        codec::encode(&door.admit(key.map(|key| key.0), body).await)
    };
    presence.route(PATH, post(handler))
}

impl Door {
    async fn admit(&self, key: Option<ProvenKey>, body: Bytes) -> Result<Answer, Refusal> {
        let key = key.filter(|_| body.len() <= BODY_BYTES_MAX).ok_or(Refusal::Unauthenticated)?;
        let envelope: Envelope = codec::decode(&body).map_err(|_| Refusal::Unauthenticated)?;
        self.authenticate(&envelope, key)?;
        let calls_max = match envelope.caller {
            Member::Sequencer(_) => COORDINATOR_CALLS_MAX,
            Member::Operator(_) => OPERATOR_CALLS_MAX,
        };
        let make = || Arc::new(Semaphore::new(calls_max));
        let places = self.places.lock().entry(envelope.caller).or_insert_with(make).clone();
        let _place = places.try_acquire().map_err(|_| Refusal::Busy)?;
        self.responder.respond(envelope).await
    }

    fn authenticate(&self, envelope: &Envelope, key: ProvenKey) -> Result<(), Refusal> {
        let head = self.replica.head();
        // A node that is behind the caller may not have heard of its key yet.
        let is_behind = head.height() < envelope.height;
        let verdict = self.me.authenticate(head.state(), envelope, key);
        verdict.map_err(|refusal| if is_behind { Refusal::Behind } else { refusal })
    }
}

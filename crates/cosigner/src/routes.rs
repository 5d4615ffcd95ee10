//! The signer's one HTTP route.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Router, body::Body, routing::post};
use ledger::{bridge::Member, codec};
use parking_lot::Mutex;
use replica::Replica;
use tokio::sync::Semaphore;

use crate::{Answer, Envelope, Identity, Refusal, Respond, call::PATH, lobby::Lobby};

/// Room for one coordinator to run every open plan, several lots at a time.
const COORDINATOR_CALLS_MAX: usize = 512;
/// An operator asks only for seals, a few for each lane.
const OPERATOR_CALLS_MAX: usize = 64;

struct Door {
    me: Identity,
    replica: Replica,
    responder: Arc<dyn Respond>,
    lobby: Lobby,
    /// Each member has places of its own, so a flood from one turns away nobody else.
    places: Mutex<BTreeMap<Member, Arc<Semaphore>>>,
}

/// Serves `responder` to the members of the bridge. Merge it with the node's other routes.
pub fn routes(me: Identity, replica: Replica, responder: Arc<dyn Respond>) -> Router {
    let (lobby, places) = Default::default();
    let door = Arc::new(Door { me, replica, responder, lobby, places });
    let handler = async move |body: Body| codec::encode(&door.admit(body).await);
    Router::new().route(PATH, post(handler))
}

impl Door {
    async fn admit(&self, body: Body) -> Result<Answer, Refusal> {
        let envelope = codec::decode(&self.lobby.receive(body).await?);
        let envelope: Envelope = envelope.map_err(|_| Refusal::Unauthenticated)?;
        self.me.authenticate(self.replica.head().state(), &envelope)?;
        let calls_max = match envelope.caller {
            Member::Sequencer(_) => COORDINATOR_CALLS_MAX,
            Member::Operator(_) => OPERATOR_CALLS_MAX,
        };
        let make = || Arc::new(Semaphore::new(calls_max));
        let places = self.places.lock().entry(envelope.caller).or_insert_with(make).clone();
        let _place = places.try_acquire().map_err(|_| Refusal::Busy)?;
        self.responder.respond(envelope).await
    }
}

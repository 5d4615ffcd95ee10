//! A wallet that opens its address while Quay is overloaded.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::BoxFuture;
use node_runtime::Monitor;
use quay_api::{Sink, TurnedAway};
use quay_state::bridge::BridgeRefusal;
use quay_state::{Nonce, Refusal, Rejection, Request, Signer};
use testkit::world::By;
use wallet::{Bridge, Public};

use crate::archive::serve;
use crate::served::Served;

const NODES: usize = 4;

/// Sheds a call for each node, and then says that the address is open.
#[derive(Default)]
struct Recovering(AtomicUsize);

impl Sink for Recovering {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        let why = match self.0.fetch_add(1, Ordering::Relaxed) {
            ..NODES => Rejection::Overloaded { retry_seconds: 1 },
            _ => Rejection::WouldBeRefused(Refusal::Bridge(BridgeRefusal::AlreadyDone)),
        };
        Box::pin(std::future::ready(vec![Err(TurnedAway::Rejected(why)); requests.len()]))
    }
}

#[tokio::test]
async fn a_wallet_sends_a_shed_opening_again() {
    let mut served = Served::new();
    served.catch_up().await;
    let Served { world, replica, .. } = &served;
    let (network, now_ms) = (replica.network().clone(), world.time_ms);
    let signer = Signer::new(By::User.key(), network.id, Nonce(1_000), move || now_ms);
    let sink = Arc::new(Recovering::default());
    let router = quay_api::router(replica.clone(), sink, &Monitor::new("test"));
    let urls = [(); NODES].map(|()| serve(router.clone()));
    let unused_keelchain = serve(axum::Router::new());
    let bridge = Bridge::new(Public::new(network, &world.state, urls.into(), unused_keelchain));
    let bridge = bridge.unwrap();
    let address = bridge.address(world.state.roster_id(), world.terms()).await.unwrap();
    bridge.open(&signer, &address).await.unwrap();
}

#[tokio::test]
async fn a_node_with_no_room_says_when_to_try_again() {
    use quay_client::wire::{Call, Submit};
    let mut served = Served::new();
    served.catch_up().await;
    let (network, key) = (served.replica.network(), By::User.key());
    let action = quay_state::Action::transfer(key.id(), network.fee);
    let request = key.sign(network.id, Nonce(1_000), network.fee, action);
    let (url, http) = (serve(served.router.clone()), tls::client().build().unwrap());
    let json = http.post(format!("{url}/v1/requests")).json(&request);
    let body = quay_state::codec::encode(&Submit::new(<_>::default(), vec![request]));
    for call in [json, http.post(format!("{url}{}", Submit::PATH)).body(body)] {
        let answer = call.send().await.unwrap();
        assert_eq!(answer.status(), 429);
        assert_eq!(answer.headers()["retry-after"], "1");
    }
}

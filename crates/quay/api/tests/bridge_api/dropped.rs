//! A request that a node took, and that can then no longer land.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::StatusCode;
use futures::future::BoxFuture;
use quay_api::{Sink, TurnedAway};
use quay_state::{Action, Amount, Nonce, Request};
use testkit::world::By;
use tower::ServiceExt;

use crate::served::Served;

/// Takes every request, and lands none.
struct Holder;

impl Sink for Holder {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        Box::pin(std::future::ready(vec![Ok(()); requests.len()]))
    }
}

#[tokio::test]
async fn its_sender_is_told_why() {
    let mut served = Served::new();
    served.catch_up().await;
    let network = served.replica.network().clone();
    let [held, rival] = [1, 2].map(|units| {
        let action = Action::transfer(By::Stranger.key().id(), Amount::from_sat(units));
        By::User.key().sign(network.id, Nonce(1_000), network.fee, action)
    });
    let door = quay_api::router(
        served.replica.clone(),
        Arc::new(Holder),
        &node_runtime::Monitor::new("test"),
    );
    let call = axum::http::Request::post("/v1/requests").header("content-type", "application/json");
    let call = door.oneshot(call.body(Body::from(serde_json::to_vec(&held).unwrap())).unwrap());
    let land_the_rival = async {
        tokio::time::sleep(Duration::from_millis(1_500)).await;
        served.world.land(vec![rival]);
        served.catch_up().await;
    };

    let (parts, body) = tokio::join!(call, land_the_rival).0.unwrap().into_parts();
    let problem = to_bytes(body, usize::MAX).await.unwrap();
    assert_eq!(parts.status, StatusCode::GONE, "{problem:?}");
    assert!(String::from_utf8_lossy(&problem).contains("its nonce is spent"), "{problem:?}");
}

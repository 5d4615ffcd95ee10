//! Nodes whose answers never end.

use crate::funded::FundedNode;
use axum::{Router, body::Body};
use futures::{StreamExt, stream};
use keel_client::{Client, Error};
use keelchain::Config;
use std::time::Duration;

/// A node that sends spaces, in so many pieces of a size, with a pause before each. A client that
/// waits for them all gets an error that isn't about size or speed.
async fn spaces(pieces: usize, size_bytes: usize, pause: Duration) -> String {
    let piece = move |_| async move {
        tokio::time::sleep(pause).await;
        std::io::Result::Ok(vec![b' '; size_bytes])
    };
    let answer = async move || Body::from_stream(stream::iter(0..pieces).then(piece));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    url
}

#[tokio::test]
async fn a_patient_call_gives_up_a_flood_and_a_trickle() {
    let keel = FundedNode::start(Config::for_tests());
    let tip = keel.client.tip().await.unwrap().hash;
    let flood = spaces(64, 1 << 20, Duration::ZERO).await;
    let too_long = Error::Malformed("it is over 33554432 bytes".into());
    assert_eq!(Client::new(&flood).patient(0).block(tip).await, Err(too_long));

    let trickle = Client::new(spaces(1_000, 1, Duration::from_millis(20)).await);
    let outcome = trickle.with_timeout(Duration::from_secs(5)).patient(0).block(tip).await;
    assert!(matches!(outcome, Err(Error::Unreachable(_))), "{outcome:?}");

    let with_a_spare = Client::new(format!("{flood},{}", keel.node.rpc_url()));
    assert_eq!(with_a_spare.patient(0).block(tip).await.unwrap().block_hash(), tip);
}

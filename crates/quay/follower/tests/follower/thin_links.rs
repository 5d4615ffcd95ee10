//! Blocks that take seconds to arrive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::{extract::Request, middleware::Next};
use futures::{StreamExt, stream};
use quay_client::wire::{Call, Follow};
use quay_proof::Run;
use quay_state::{QuayHeight, codec};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::follower::chain::{Chain, serve};

const PATIENCE: Duration = Duration::from_secs(90);
const PIECE_BYTES: usize = 2_000;

/// Carries 100 kB a second, which all of its streams of blocks share.
#[derive(Default)]
struct Link {
    turn: Mutex<()>,
    carried_bytes: AtomicUsize,
}

impl Link {
    async fn carry(self: Arc<Self>, piece: Bytes) -> Result<Bytes, axum::Error> {
        let _turn = self.turn.lock().await;
        sleep(Duration::from_millis(20)).await;
        self.carried_bytes.fetch_add(piece.len(), Relaxed);
        Ok(piece)
    }

    fn slow(self: Arc<Self>, body: Body) -> Body {
        let pieces = body.into_data_stream().flat_map(|bytes| {
            stream::iter(Vec::from_iter(
                bytes.unwrap().chunks(PIECE_BYTES).map(Bytes::copy_from_slice),
            ))
        });
        Body::from_stream(pieces.then(move |piece| self.clone().carry(piece)))
    }

    fn to(self: Arc<Self>, chain: &Arc<Chain>) -> String {
        serve(chain.router().layer(axum::middleware::from_fn(move |call: Request, next: Next| {
            let (link, is_blocks) = (self.clone(), call.uri().path() == Follow::PATH);
            async move { next.run(call).await.map(|it| if is_blocks { link.slow(it) } else { it }) }
        })))
    }
}

fn chain_with_a_large_block() -> (Arc<Chain>, Run) {
    let chain = Chain::at_genesis();
    let run = chain.grow(Vec::from_iter((0..3_000).map(|nonce| chain.pay(nonce, 1))));
    (chain, run)
}

#[tokio::test]
async fn a_thin_link_carries_a_large_block_little_more_than_once() {
    let ((chain, run), link) = (chain_with_a_large_block(), Arc::new(Link::default()));
    let client = chain.client(&[(); 4].map(|()| link.clone().to(&chain)));
    let came = timeout(PATIENCE, client.blocks(QuayHeight::GENESIS).next()).await.unwrap();
    assert_eq!(came.unwrap().value, run);
    let times = link.carried_bytes.load(Relaxed) as f64 / codec::encoded_bytes(&run) as f64;
    println!("it was carried {times:.2} times");
    assert!(times < 1.6, "it was carried {times:.2} times");
}

#[tokio::test]
async fn it_gets_through_though_too_few_nodes_are_up_to_show_that_the_link_is_thin() {
    let (chain, run) = chain_with_a_large_block();
    let mut urls = Vec::from_iter((0..3).map(|_| serve(axum::Router::new())));
    urls.push(Arc::new(Link::default()).to(&chain));
    let mut blocks = chain.client(&urls).blocks(QuayHeight::GENESIS);
    assert_eq!(timeout(PATIENCE, blocks.next()).await.unwrap().unwrap().value, run);
}

//! A halted Quay's last state can be had from any node that holds it.

use node_runtime::Monitor;
use quay_client::wire::{Call, Snapshot};
use quay_state::{QuayHeight, codec};

use crate::follower::chain::{Chain, serve};

async fn assert_gives_its_head(chain: &Chain, url: String) {
    let head = chain.replica.head();
    assert_eq!(status_of_snapshot(&url, head.height()).await, 200);
    let mut download = chain.client(&[url]).snapshot(head.height()).await.unwrap();
    let chunk = download.next().await.unwrap();
    assert_eq!((chunk.state_bytes(), chunk.last), (head.header().state_bytes, true));
}

async fn status_of_snapshot(url: &str, min_height: QuayHeight) -> u16 {
    let call = reqwest::Client::new().post(format!("{url}{}", Snapshot::PATH));
    call.body(codec::encode(&Snapshot { min_height })).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn a_node_that_cant_get_ready_gives_its_state_only_to_a_caller_that_names_its_block() {
    let (chain, monitor) = (Chain::started(), Monitor::new("test"));
    chain.grow(vec![chain.pay(0, 7)]);
    let _unmet = monitor.condition("caught_up");
    let url = serve(quay_api::router(chain.replica.clone(), chain.clone(), &monitor));
    assert_eq!(status_of_snapshot(&url, QuayHeight(1)).await, 503);
    assert_gives_its_head(&chain, url).await;
}

#[tokio::test]
async fn downloads_from_before_the_halt_dont_hide_the_last_state() {
    for downloads in [1, 4] {
        let chain = Chain::started();
        let url = chain.serve();
        for _ in 0..downloads {
            (0..32).for_each(|_| drop(chain.grow(Vec::new())));
            assert_eq!(status_of_snapshot(&url, QuayHeight(1)).await, 200);
        }
        chain.grow(vec![chain.pay(0, 7)]);
        assert_gives_its_head(&chain, url).await;
    }
}

//! The waits that a deposit's quote gives.

use bitcoin::Amount;
use futures::StreamExt;
use serde_json::{Value, json};
use testkit::world::{World, coins};

use crate::served::Served;

async fn quoted(served: &mut Served, field: &str, amounts: &[Amount]) -> Value {
    let mut waits = Vec::new();
    for amount in amounts {
        let quote = served.get(&format!("quotes/deposit?amount={}", amount.to_sat())).await;
        waits.push(quote[field].clone());
    }
    waits.into()
}

#[tokio::test]
async fn a_fast_deposit_is_quoted_the_wait_that_the_latest_of_its_size_had() {
    let amounts = [coins(1), coins(4), coins(20), coins(100)];
    let mut served = Served::of(World::new());
    served.world.open_fast(coins(50));
    let [small, large] = served.world.deposit([coins(1), coins(20)]);
    served.world.sweep(small);
    served.world.advance(&[small]).unwrap();
    served.world.mine(2);
    served.world.advance(&[large]).unwrap();
    served.world.mine(4);
    assert_eq!(quoted(&mut served, "fast_blocks", &amounts).await, json!([1, 3, 3, null]));

    let [left_by_lenders] = served.world.deposit([coins(20)]);
    served.world.sweep(left_by_lenders);
    served.world.mine(6);
    assert_eq!(quoted(&mut served, "fast_blocks", &amounts).await, json!([1, 7, 7, null]));

    served.world.mine(145);
    assert_eq!(quoted(&mut served, "fast_blocks", &amounts[..1]).await, json!([null]));
}

#[tokio::test]
async fn a_queue_for_signers_lengthens_the_quote_though_every_block_holds_a_sweep() {
    let mut served = Served::of(World::new());
    served.world.donate(12);
    let mut queue = std::collections::VecDeque::new();
    for _ in 0..6 {
        queue.extend(served.world.deposit([coins(1)]));
        if queue.len() > 3 {
            served.world.sweep(queue.pop_front().unwrap());
        }
    }
    // Each deposit takes two blocks to make, so three ahead of it hold it up for six.
    assert_eq!(quoted(&mut served, "expected_blocks", &[coins(1)]).await, json!([7 + 6]));

    for deposit in queue {
        served.world.sweep(deposit);
    }
    served.world.mine(1);
    assert_eq!(quoted(&mut served, "expected_blocks", &[coins(1)]).await, json!([7]));
}

#[tokio::test]
async fn a_stream_ends_once_its_node_has_stopped_answering() {
    let (mut served, monitor) = (Served::new(), node_runtime::Monitor::new("test"));
    let seated = monitor.condition("seated");
    seated.set(true);
    let sink = std::sync::Arc::new(crate::served::Closed);
    let router = quay_api::router(served.replica.clone(), sink, &monitor);
    let account = crate::pages::address(testkit::world::By::User);
    served.router = router;
    let stream = served.call(&format!("/v1/accounts/{account}/updates")).await;
    assert_eq!(stream.status(), 200);
    let mut events = stream.into_body().into_data_stream();
    events.next().await.unwrap().unwrap();

    seated.set(false);
    tokio::time::pause();
    let keep_alives = events.take(10).count().await;
    assert_eq!(keep_alives, 1);
}

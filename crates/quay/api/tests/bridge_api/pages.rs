//! History by the page, and as it is pushed.

use axum::body::BodyDataStream;
use futures::StreamExt;
use keelchain::Reorg;
use serde_json::{Value, json};
use testkit::world::{By, World, coins};

use crate::databases::Engine;
use crate::served::Served;

/// One field of every item, read in pages of two.
pub async fn list(served: &mut Served, by: By, kind: &str, field: &str) -> Value {
    let path = format!("accounts/{}/{kind}?limit=2", address(by));
    let (mut found, mut page) = (Vec::new(), served.get(&path).await);
    loop {
        found.extend(page["items"].as_array().unwrap().iter().map(|item| item[field].clone()));
        let Some(cursor) = page["next_cursor"].as_str() else { return found.into() };
        page = served.get(&format!("{path}&cursor={cursor}")).await;
    }
}

#[tokio::test]
async fn the_index_of_deposits_follows_arrivals_reorgs_and_forgetting() {
    let mut served = Served::new();
    let small = |units: u64| quay_state::Amount::from_sat(units);
    for units in [1_001, 1_002, 1_003] {
        served.world.deposit([small(units)]);
    }
    assert_eq!(
        list(&mut served, By::User, "deposits", "value").await,
        json!([1_003, 1_002, 1_001])
    );
    assert_eq!(list(&mut served, By::Stranger, "deposits", "value").await, json!([]));

    let [lost] = served.world.deposit([coins(1)]);
    list(&mut served, By::User, "deposits", "value").await;
    served.world.reorg(Reorg { depth: 1, drop: vec![lost.outpoint.txid], ..Reorg::default() });
    served.world.deposit([small(1_004)]);
    let values = list(&mut served, By::User, "deposits", "value").await;
    assert_eq!(values, json!([100_000_000, 1_004, 1_003, 1_002, 1_001]));

    served.world.time_ms += 60_000;
    served.world.mine(7 * 48);
    let values = list(&mut served, By::User, "deposits", "value").await;
    assert!(!values.as_array().unwrap().contains(&json!(100_000_000)), "{values}");
}

#[tokio::test]
async fn a_cursor_is_not_moved_by_new_withdrawals_and_shows_nobody_elses() {
    let mut served = Served::new();
    (0..5).for_each(|_| _ = served.world.withdraw(coins(1)));
    assert_eq!(list(&mut served, By::User, "withdrawals", "id").await, json!([4, 3, 2, 1, 0]));
    served.world.withdraw(coins(1));
    let page = |by: By| format!("accounts/{}/withdrawals?limit=1&cursor=2", address(by));
    assert_eq!(served.get(&page(By::User)).await["items"][0]["id"], 2);
    assert_eq!(served.get(&page(By::Stranger)).await["items"], json!([]));
}

async fn next_event(stream: &mut BodyDataStream) -> String {
    loop {
        let text = String::from_utf8(stream.next().await.unwrap().unwrap().into()).unwrap();
        if text.contains("data:") {
            return text;
        }
    }
}

#[tokio::test]
async fn a_stream_gives_each_crossing_and_then_only_changes_and_streams_are_bounded() {
    let mut served = Served::new();
    served.world.deposit([quay_state::Amount::from_sat(1_000)]);
    let path = format!("accounts/{}/updates", address(By::User));
    let mut stream = served.call(&path).await.into_body().into_data_stream();
    assert!(next_event(&mut stream).await.contains("event: deposit"));
    served.world.withdraw(coins(1));
    for state in ["batched", "reclaimable"] {
        served.catch_up().await;
        let event = next_event(&mut stream).await;
        assert!(event.contains("event: withdrawal") && event.contains(state), "{event}");
        served.world.mine(18);
    }

    let mut others = Vec::new();
    for _ in 1..served.get("limits").await["streams_max"].as_u64().unwrap() {
        others.push(served.call(&path).await);
    }
    assert!(others.iter().all(|response| response.status() == 200));
    assert_eq!(served.call(&path).await.status(), 429);
    drop(stream);
    assert_eq!(served.call(&path).await.status(), 200);
}

/// The event that follows `batched`, if the withdrawal is paid and leaves the state between two looks.
async fn event_after_a_leap(mut served: Served) -> String {
    let id = served.world.withdraw(coins(1));
    let funding = served.world.operator_coin(0);
    served.world.mine(1);
    let path = format!("accounts/{}/updates", address(By::User));
    let mut stream = served.call(&path).await.into_body().into_data_stream();
    while !next_event(&mut stream).await.contains("batched") {}
    let payout = served.world.payout(0, served.world.batch_of(id), funding).unwrap();
    served.world.send(&payout);
    served.world.mine(30);
    served.catch_up().await;
    assert!(served.world.state.withdrawals.get(&id).is_none());

    // A stream that says nothing of it gives this one first.
    served.world.withdraw(coins(1));
    served.catch_up().await;
    next_event(&mut stream).await
}

#[tokio::test]
async fn a_stream_tells_of_a_crossing_that_ended_and_left_the_state_between_two_looks() {
    let served = || Served::of(World::with(|it| it.finished_blocks = 12));
    let event = event_after_a_leap(served().indexed(Engine::Sqlite).await).await;
    assert!(event.contains("event: withdrawal") && event.contains(r#""state":"paid""#), "{event}");
    let event = event_after_a_leap(served()).await;
    assert!(event.contains("event: gone") && event.contains(r#"{"withdrawal":0}"#), "{event}");
}

#[tokio::test]
async fn a_stream_says_when_a_crossing_began_and_left_the_state_between_two_looks() {
    let mut served = Served::of(World::with(|it| it.finished_blocks = 12));
    let [first] = served.world.deposit([bitcoin::Amount::from_sat(50_000)]);
    let path = format!("accounts/{}/updates", address(By::User));
    let mut stream = served.call(&path).await.into_body().into_data_stream();
    while !next_event(&mut stream).await.contains(&first.outpoint.to_string()) {}
    served.world.earn(0, coins(1));
    served.world.mine(13);
    assert!(served.world.state.withdrawals.is_empty());
    // A stream that says nothing of it gives this one first.
    served.world.withdraw(coins(1));
    served.catch_up().await;
    let event = next_event(&mut stream).await;
    assert!(event.contains("event: gap"), "{event}");
}

#[tokio::test]
async fn an_indexers_stream_sends_a_crossing_that_began_and_left_the_state_between_two_looks() {
    let served = Served::of(World::with(|it| it.finished_blocks = 12));
    let mut served = served.indexed(Engine::Sqlite).await;
    let [first] = served.world.deposit([bitcoin::Amount::from_sat(50_000)]);
    let path = format!("accounts/{}/updates", address(By::User));
    let mut stream = served.call(&path).await.into_body().into_data_stream();
    while !next_event(&mut stream).await.contains(&first.outpoint.to_string()) {}
    served.world.earn(0, coins(1));
    served.world.mine(13);
    assert!(served.world.state.withdrawals.is_empty());
    served.catch_up().await;
    let mut event = String::new();
    while !event.contains("event: withdrawal") {
        event = next_event(&mut stream).await;
        assert!(!event.contains("event: gap"), "{event}");
    }
    assert!(event.contains(r#""state":"paid""#), "{event}");
}

pub fn address(by: By) -> quay_state::AccountAddress {
    quay_state::AccountAddress::new(by.key().id(), true)
}

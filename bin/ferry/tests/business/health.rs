//! The service says what is wrong, outlasts Quay's outages, and leaves a whole file when it stops.

use std::time::Duration;

use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::Disk,
};
use reqwest::Method;
use serde_json::json;

use super::firm::{ADDRESS, Api, Firm, Server, payee, until};

async fn health(api: &Api) -> u16 {
    api.call(Method::GET, "/health").send().await.unwrap().status().as_u16()
}

/// Waits until one of the service's problems has all of these `words`.
async fn until_problem(api: &Api, words: &[&str]) {
    until(async || {
        let status = api.get("/v1/status").await;
        let mut problems = status["problems"].as_array()?.iter().filter_map(|it| it.as_str());
        problems.any(|problem| words.iter().all(|word| problem.contains(word))).then_some(())
    })
    .await;
    assert_eq!(health(api).await, 503);
}

async fn until_healthy(api: &Api) {
    until(async || (health(api).await == 200).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halt_of_quay_is_a_problem_and_each_address_comes_with_a_warning() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    server.api.addresses(json!(["ann"])).await;
    let cluster = &firm.town.bridge.cluster;
    let half = &cluster.nodes_of(SEQUENCER)[..2];
    cluster.kill(half);
    until_problem(&server.api, &["bridge: Quay"]).await;
    assert_eq!(server.api.metric(r#"ferry_wallet_problem{subject="bridge"}"#).await, Some(1));
    let answer = server.api.post("/v1/addresses", json!({ "references": ["ann"] })).await;
    assert!(answer["warnings"][0].as_str().unwrap().starts_with("Quay"), "{answer}");
    cluster.start(half, Disk::Kept).unwrap();
    until_healthy(&server.api).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overdue_payout_and_a_deposit_that_has_timed_out_are_problems_until_they_are_taken_back()
{
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let (api, cluster) = (&server.api, &firm.town.bridge.cluster);
    let addresses = api.addresses(json!(["ann"])).await;
    cluster.kill(&cluster.nodes_of(OPERATOR));
    api.pay("order-1", &json!({ "to": ADDRESS, "amount": 10_000_000 })).await.unwrap();
    firm.pay_on_keelchain(&addresses[0], 1_000_000).await;

    until_problem(api, &["overdue", "order-1"]).await;
    until_problem(api, &["timed out", "ann"]).await;
    firm.user.run("reclaim").await;
    firm.user.run("refund").await;
    until_healthy(api).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_that_is_started_while_quay_is_down_waits_for_it() {
    let firm = Firm::start().await;
    let (cluster, urls) = (&firm.town.bridge.cluster, &firm.town.bridge.public.quay_urls);
    let sequencers = cluster.nodes_of(SEQUENCER);
    firm.edit_network_file(|public| public.quay_urls = urls[..sequencers.len()].to_vec());
    cluster.kill(&sequencers);
    let server = Server::start(&firm.user, "").await;
    until_problem(&server.api, &["can't reach Quay"]).await;
    let order = json!({ "to": payee(0), "amount": 1_000 });
    assert_eq!(server.api.pay("a", &order).await.unwrap()["code"], "unavailable");

    cluster.start(&sequencers, Disk::Kept).unwrap();
    until_healthy(&server.api).await;
    until(async || server.api.pay("a", &order).await.filter(|it| it["state"] == "paid")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_during_a_backup_leaves_the_file_whole() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let file = server.about["database"].as_str().unwrap().to_owned();
    let backup = sqlx::SqlitePool::connect(&format!("sqlite://{file}")).await.unwrap();
    let mut reading = backup.begin().await.unwrap();
    sqlx::query("SELECT COUNT(*) FROM payouts").fetch_one(&mut *reading).await.unwrap();
    server.api.pay("a", &json!({ "to": payee(0), "amount": 1_000 })).await.unwrap();

    let end_backup = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        reading.rollback().await.unwrap();
    };
    tokio::join!(server.stop(), end_backup);
    // Another process copies it, since closing the file here would drop the backup's locks.
    let copy = firm.user.file("copy.sqlite");
    assert!(std::process::Command::new("cp").args([&file, &copy]).status().unwrap().success());
    let copy = sqlx::SqlitePool::connect(&format!("sqlite://{copy}")).await.unwrap();
    let count = sqlx::query_scalar::<_, u32>("SELECT COUNT(*) FROM payouts").fetch_one(&copy);
    assert_eq!(count.await.unwrap(), 1);
}

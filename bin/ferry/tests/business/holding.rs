//! A payout that lacks limit or coins waits, and the shipped alerts can tell.

use serde_json::{Value, json};
use tokio::process::Command;

use super::firm::{ADDRESS, FUNDS, Firm, Server, key_of, payee, until};
use crate::{
    operating::site::{in_repository, run},
    wallet::user::Town,
};

fn is(state: &'static str) -> impl Fn(&Value) -> bool {
    move |payout| payout["state"] == state
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_that_lacks_coins_goes_on_when_they_come_and_holds_up_no_other() {
    let firm = Firm::start().await;
    let mut server = Server::start(&firm.user, "").await;
    for (key, amount) in [("huge", 10 * FUNDS), ("large", FUNDS), ("unwanted", FUNDS)] {
        server.api.pay(key, &json!({ "to": payee(0), "amount": amount })).await.unwrap();
        let held = server.api.payout_when(key, is("held")).await;
        assert!(held["reason"].as_str().unwrap().contains("but has"), "{held}");
    }
    let problems = async || server.api.get("/v1/status").await["problems"].to_string();
    until(async || problems().await.contains("held: 3 for 18 coins").then_some(())).await;
    server.api.post("/v1/payouts/unwanted/cancel", json!({})).await;
    server.api.payout_when("unwanted", is("failed")).await;
    server.process.kill().await.unwrap();

    let server = Server::start(&firm.user, "").await;
    firm.receive(FUNDS + 1_000_000, "enough for two").await;
    server.api.payout_when("large", is("paid")).await;
    assert_eq!(server.api.get("/v1/payouts/huge").await["state"], "held");
    assert_eq!(firm.balance_of(payee(0)).await, FUNDS);
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_approve_a_payout_over_the_limit_offline_and_it_is_paid_once() {
    let firm = Firm::start().await;
    let (hot, second) =
        (firm.town.key_for("hot", &firm.user).await, firm.town.key_for("second", &firm.user).await);
    let owners =
        format!("--threshold 2 --owner {} --owner {}", key_of(&firm.user), key_of(&second));
    firm.user
        .run(&format!("policy set {owners} --hot-key {} --daily-limit 0.1", key_of(&hot)))
        .await;
    let server = Server::start(&hot, "--low-balance 2").await;
    let api = &server.api;
    for (key, to) in [("transfer", payee(0).to_string()), ("withdrawal", ADDRESS.into())] {
        api.pay(key, &json!({ "to": to, "amount": 20_000_000, "reference": "ann" })).await.unwrap();
        let held = api.payout_when(key, is("held")).await;
        assert!(held["reason"].as_str().unwrap().contains("daily limit"), "{held}");
        assert_eq!(api.metric(r#"ferry_wallet_payouts{state="held"}"#).await, Some(1));
        let path = format!("/v1/payouts/{key}/unsigned");
        let files = [
            firm.write("1.json", api.get(&path).await),
            firm.write("2.json", api.get(&path).await),
        ];
        for file in &files {
            firm.user.run(&format!("sign {file}")).await;
            second.run(&format!("sign {file}")).await;
        }
        second.run(&format!("submit {}", files[0])).await;
        assert!(second.fail(&format!("submit {}", files[1])).await.contains("that key already"));
        api.payout_when(key, is("paid")).await;
        assert_eq!(api.get(&path).await["code"], "invalid");
    }
    assert_eq!(firm.balance_of(payee(0)).await, 20_000_000);
    let debits = api.get("/v1/feed?reference=ann").await["entries"].take();
    assert_eq!(
        json!([debits[0]["payout"], debits[1]["payout"], debits[2]]),
        json!(["transfer", "withdrawal", null])
    );

    assert_eq!(api.metric("ferry_wallet_low_balance_units").await, Some(200_000_000));
    assert_eq!(api.metric("ferry_wallet_daily_limit_left_units").await, Some(10_000_000));
    let page =
        api.call(reqwest::Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    let rules =
        std::fs::read_to_string(in_repository("deploy/prometheus/wallet-alerts.yml")).unwrap();
    for rest in rules.split("ferry_").skip(1) {
        let name = rest.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_').next();
        assert!(page.contains(&format!("# TYPE ferry_{} gauge", name.unwrap())), "{name:?}");
    }
}

#[tokio::test]
async fn every_shipped_alert_of_the_service_passes_a_test() {
    let (mut promtool, folder) = (Command::new("promtool"), in_repository("deploy/prometheus"));
    let (is_success, text) =
        run(promtool.args(["test", "rules", "wallet-alerts.test.yml"]).current_dir(&folder)).await;
    assert!(is_success, "{text}");
    let read = |name| std::fs::read_to_string(folder.join(name)).unwrap();
    let (rules, tests) = (read("wallet-alerts.yml"), read("wallet-alerts.test.yml"));
    for name in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("- alertname: {name}\n")), "{name}");
    }
}

/// The one lane can promise three batches of a tenth of a coin.
#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_too_large_to_promise_is_paid_only_if_its_order_gives_up_the_deadline() {
    let town = Town::with(|blueprint| {
        (blueprint.lanes, blueprint.adds_lanes) = (2, false);
        blueprint.settings.batch_max = bitcoin::Amount::ONE_BTC / 10;
    })
    .await;
    town.bridge.start_mining().await.unwrap();
    let firm = Firm::within(town).await;
    let server = Server::start(&firm.user, "").await;
    let (api, mut order) = (&server.api, json!({ "to": ADDRESS, "amount": 50_000_000 }));
    let quote = api.post("/v1/quotes", order.clone()).await;
    assert!(quote["message"].to_string().contains("no_deadline"), "{quote}");
    api.pay("a", &order).await.unwrap();

    order["no_deadline"] = true.into();
    assert!(api.post("/v1/quotes", order.clone()).await["fee"].is_u64());
    assert_eq!(api.pay("a", &order).await.unwrap()["code"], "key_reused");
    api.pay("b", &order).await.unwrap();
    api.payout_when("a", is("failed")).await;
    api.payout_when("b", is("paid")).await;
}

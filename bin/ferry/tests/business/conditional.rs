//! Locks, swaps and requests that pay many, as a service's account meets them.

use bitcoin::OutPoint;
use harness::bridge::Wallets;
use quay_state::{Amount, Expiry, LockTerms, Payment, PaymentKey, Secret, Timeout};
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Server, payee, until};
use crate::wallet::{
    swaps::commands::{make, trader, until_spent},
    user::Town,
};

const SECRET: Secret = Secret([8; 32]);

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_proves_what_strangers_pay_by_a_lock_and_among_many() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let (stranger, to) = (firm.quay.signer(Wallets::key(0)), firm.user.key().id());
    let key = |name| PaymentKey::named(stranger.id(), name);
    let payment = |to, units| Payment { to, amount: Amount::from_sat(units), memo: "many".into() };
    let payments = vec![payment(to, 5), payment(stranger.id(), 6), payment(to, 5)];
    assert!(
        firm.quay.pay_many(&stranger, key("many"), payments).await.unwrap().value.is_accepted()
    );
    let timeout =
        Timeout::TimeS(Expiry::after(quay_client::wall_clock_ms(), quay_state::MAX_LIFETIME));
    let terms = LockTerms {
        to,
        amount: Amount::from_sat(7),
        hash: SECRET.hash(),
        timeout,
        memo: "one".into(),
    };
    let (lock, answer) = firm.quay.lock(&stranger, key("lock"), terms).await;
    assert!(answer.unwrap().value.is_accepted());
    let (path, api) = (format!("/v1/locks/{lock}"), &server.api);
    let listed = until(async || api.get("/v1/locks").await["locks"].get(0).cloned()).await;
    assert_eq!((&listed, &listed["state"]), (&api.get(&path).await, &json!("open")));
    let unlock = async |secret: Secret| {
        api.post(&format!("{path}/unlock"), json!({ "secret": secret })).await
    };
    assert_eq!(unlock(Secret([9; 32])).await["code"], "invalid");
    for _ in 0..2 {
        assert_eq!(unlock(SECRET).await["state"], "unlocked");
    }
    let feed = server.api.feed_of(4).await;
    let shown =
        feed[1..].iter().map(|entry| json!([entry["change"], entry["memo"], entry["proven"]]));
    assert_eq!(
        json!(Vec::from_iter(shown)),
        json!([[5, "many", true], [5, "many", true], [7, "one", true]])
    );
    assert_eq!(feed[3]["balance"], FUNDS + 17);
}

/// The change, the leg, the payout and the reference of each of the feed's first `count` legs.
async fn legs(server: &Server, count: usize) -> Value {
    until(async || {
        let feed = server.api.feed_of(1).await.into_iter().filter(|entry| !entry["leg"].is_null());
        let legs = Vec::from_iter(feed.map(|entry| {
            assert_eq!(entry["proven"], true);
            json!([entry["change"], entry["leg"], entry["payout"], entry["reference"]])
        }));
        (legs.len() >= count).then(|| json!(legs))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_that_is_a_lock_is_paid_by_its_secret_or_returns() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let (api, stranger) = (&server.api, firm.quay.signer(Wallets::key(0)));
    let to = firm.quay.network().address_of(stranger.id()).to_string();
    let order = |amount: u64, timeout_s: u64| {
        let lock = json!({ "hash": SECRET.hash(), "timeout_s": timeout_s });
        json!({ "to": to, "amount": amount, "reference": "ann", "lock": lock })
    };
    let (timeout_s, mut locks) = (super::firm::expiry_in(600), Vec::new());
    for (key, amount) in [("taken", 5), ("declined", 6)] {
        until(async || api.pay(key, &order(amount, timeout_s)).await?.get("key").cloned()).await;
        let made = api.payout_when(key, |it| it["state"] == "accepted").await;
        locks.push(serde_json::from_value(made["request"].clone()).unwrap());
    }
    assert_eq!(api.pay("taken", &order(5, timeout_s + 1)).await.unwrap()["code"], "key_reused");
    until(async || firm.quay.unlock(locks[0], SECRET).await.ok()).await;
    assert!(firm.quay.decline(&stranger, locks[1]).await.unwrap().value.is_accepted());
    let paid = api.payout_when("taken", |it| it["state"] == "paid").await;
    assert_eq!(paid["secret"], json!(SECRET));
    api.payout_when("declined", |it| it["state"] == "returned").await;
    let expected = json!([
        [-5, "lock", "taken", "ann"],
        [-6, "lock", "declined", "ann"],
        [6, "return", "declined", "ann"]
    ]);
    assert_eq!(legs(&server, 3).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_pays_many_once_and_each_share_has_its_entry() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let shares = json!([
        { "to": payee(0).to_string(), "amount": 5, "reference": "ann" },
        { "to": payee(1).to_string(), "amount": 7, "memo": "June" },
    ]);
    let order = |amount| json!({ "amount": amount, "shares": shares, "reference": "wages" });
    assert_eq!(server.api.pay("june", &order(13)).await.unwrap()["code"], "invalid");
    let expected = json!([[-5, "payment", "june", "ann"], [-7, "payment", "june", "wages"]]);
    let pay = async |server: &Server| {
        until(async || server.api.pay("june", &order(12)).await?.get("key").cloned()).await;
        server.api.payout_when("june", |it| it["state"] == "paid").await
    };
    let paid = pay(&server).await;
    assert_eq!(legs(&server, 2).await, expected);
    std::fs::remove_file(server.stop().await).unwrap();
    assert_eq!(pay(&Server::start(&firm.user, "").await).await["request"], paid["request"]);
    assert_eq!((firm.balance_of(payee(0)).await, firm.balance_of(payee(1)).await), (5, 7));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_swaps_once_each_way_through_a_kill_and_its_feed_proves_both() {
    let firm = Firm::within(Town::with_no_blocks().await).await;
    let (town, (maker, makers_coin)) = (&firm.town, trader(&firm.town, "maker").await);
    let (_making, url) = make(&maker, "").await;
    let options = format!("--maker {url}");
    let mut server = Server::start(&firm.user, &options).await;
    let begin = async |server: &Server, key: &str, order: &Value| {
        let call = async || Some(server.api.post(&format!("/v1/swaps/{key}"), order.clone()).await);
        until(async || call().await.filter(|it| it["code"] != "unavailable")).await
    };
    let swapped = async |server: &Server, key: &str| {
        let look = async || Some(server.api.get(&format!("/v1/swaps/{key}")).await);
        until(async || look().await.filter(|it| it["state"] == "swapped")).await
    };
    let mine = async |blocks| _ = town.bridge.controls.mine(blocks).await.unwrap();
    let out = json!({ "direction": "out", "amount": 5_000_000 });
    for (field, value) in [("fee_max", 1), ("confirmations", 13), ("amount", 5)] {
        let mut bad = out.clone();
        bad[field] = value.into();
        assert_eq!(begin(&server, "a", &bad).await["code"], "invalid", "{field}");
    }
    let lock = begin(&server, "a", &out).await["lock"].clone();
    let funding = until_spent(town, makers_coin).await;
    server.process.kill().await.unwrap();
    mine(4).await;
    let server = Server::start(&firm.user, &options).await;
    assert_eq!(begin(&server, "a", &out).await["lock"], lock);
    let claim = until_spent(town, OutPoint::new(funding, 0)).await;
    mine(4).await;
    swapped(&server, "a").await;

    let back = json!({ "direction": "in", "amount": 3_000_000 });
    assert_eq!(begin(&server, "a", &back).await["code"], "key_reused");
    let other_lock = begin(&server, "b", &back).await["lock"].clone();
    until_spent(town, OutPoint::new(claim, 0)).await;
    mine(4).await;
    assert_eq!(swapped(&server, "b").await["keelchain_amount"], 3_000_000);
    let legs = legs(&server, 2).await;
    assert_eq!(
        (&legs[0], &legs[1][1]),
        (&json!([-5_000_000, "lock", null, null]), &json!("unlock"))
    );
    assert!((2_990_000..3_000_000).contains(&legs[1][0].as_u64().unwrap()), "{legs}");
    let feed = server.api.feed_of(1).await;
    let sources = feed.iter().filter(|entry| !entry["leg"].is_null()).map(|entry| &entry["source"]);
    assert_eq!(Vec::from_iter(sources), [&lock, &other_lock]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_learns_how_a_swap_ended_that_the_command_line_has_finished() {
    let firm = Firm::within(Town::with_no_blocks().await).await;
    let (town, (maker, _)) = (&firm.town, trader(&firm.town, "maker").await);
    let (mut making, url) = make(&maker, "").await;
    let options = format!("--maker {url}");
    let mut server = Server::start(&firm.user, &options).await;
    let order = json!({ "direction": "out", "amount": 5_000_000 });
    let begin = async || server.api.post("/v1/swaps/a", order.clone()).await["lock"].take();
    let lock = until(async || begin().await.as_str().map(str::to_owned)).await;
    server.process.kill().await.unwrap();
    making.kill().await.unwrap();
    town.bridge.controls.clear_mempool().await.unwrap();
    maker.run(&format!("lock decline {lock}")).await;
    assert_eq!(firm.user.run("swap finish").await["swaps"][0]["state"], "returned");

    let server = Server::start(&firm.user, &options).await;
    until(async || (server.api.get("/v1/swaps/a").await["state"] == "returned").then_some(()))
        .await;
}

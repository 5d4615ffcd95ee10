//! Every copy of the service knows each customer, and no replaced key can refund a new address.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};

use super::firm::{Firm, Server, key_of, run_sql, until};
use crate::wallet::user::User;

const SCHEMAS: [&str; 2] = [
    include_str!("../../../../crates/roles/wallet-service/src/schema.sql"),
    include_str!("../../../../crates/roles/wallet-service/src/schema_2.sql"),
];

async fn another_copy(firm: &Firm, name: &str) -> Server {
    Server::start(&firm.user, &format!("--database {}", firm.user.file(name))).await
}

/// The references of the feed's first `count` deposits, sorted.
async fn credited(server: &Server, count: usize) -> Vec<String> {
    let deposits = async || {
        let mut feed = server.api.feed_of(1).await;
        feed.retain(|entry| entry["cause"] == "mint");
        Some(feed).filter(|deposits| deposits.len() >= count)
    };
    let reference = |entry: &Value| entry["reference"].as_str().unwrap_or("nobody").to_owned();
    let mut references = Vec::from_iter(until(deposits).await.iter().map(reference));
    references.sort();
    references
}

/// Writes a database of version 2 in which `owner`'s key 1 is Ann's. Returns the option that names
/// the database, and Ann's address, which Quay has open.
async fn of_version_2(firm: &Firm, owner: &User) -> (String, Value) {
    let (descriptor, account) = (owner.keys().descriptor, firm.user.key().id());
    let list = format!(
        "addresses --account {} --descriptor {descriptor} --range 1..2",
        firm.user.account()
    );
    let address = firm.user.run(&list).await["addresses"][0]["address"].take();
    let terms = wallet::Customers::new(account, descriptor.clone()).unwrap().terms(1);
    let (terms, network) = (quay_state::Digest::of("wallet/terms", &terms), firm.quay.network().id);
    let (file, descriptor) =
        (firm.user.file("2.sqlite"), descriptor.to_string().replace('\'', "''"));
    let rows = format!(
        "INSERT INTO account (network, account, descriptor, next_address)
            VALUES ('{network}', '{account}', '{descriptor}', 2);
        INSERT INTO addresses VALUES (1, 'ann', '{terms}');"
    );
    run_sql(&file, SCHEMAS.concat() + &rows).await;
    (format!("--database {file}"), address)
}

async fn make_hot(firm: &Firm, hot: &User) {
    let (owner, hot) = (key_of(&firm.user), key_of(hot));
    let policy = format!("--threshold 1 --owner {owner} --hot-key {hot} --daily-limit 1");
    firm.user.run(&format!("policy set {policy}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_credits_a_customer_that_it_was_never_told_of_and_gives_the_same_address() {
    let firm = Firm::start().await;
    let (primary, standby) = (another_copy(&firm, "1").await, another_copy(&firm, "2").await);
    let references = json!(["ann", "zoë".repeat(50), "ben"]);
    let addresses = primary.api.addresses(references.clone()).await;
    drop(primary);
    firm.pay_on_keelchain(&addresses[2], 1_000_000).await;
    assert_eq!(credited(&standby, 1).await, ["ben"]);
    assert_eq!(standby.api.addresses(json!(["cy", "ann"])).await[1], addresses[0]);

    let empty = another_copy(&firm, "3").await;
    assert_eq!(credited(&empty, 1).await, ["ben"]);
    assert_eq!(empty.api.addresses(references).await, addresses);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_that_are_asked_at_once_agree_on_every_customer() {
    let firm = Firm::start().await;
    let (first, second) = (another_copy(&firm, "1").await, another_copy(&firm, "2").await);
    let mut references = Vec::from_iter((0..40).map(|nth| format!("customer {nth}")));
    let forwards = json!(references);
    references.reverse();
    let (forwards, mut backwards) =
        tokio::join!(first.api.addresses(forwards), second.api.addresses(json!(references)));
    backwards.as_array_mut().unwrap().reverse();
    assert_eq!(forwards, backwards);
    let distinct: std::collections::HashSet<_> = forwards.as_array().unwrap().iter().collect();
    assert_eq!(distinct.len(), references.len());
}

/// A copy that joins in sees some of another's openings, while lower ones are still on their way.
#[tokio::test(flavor = "multi_thread")]
async fn no_customers_address_changes_when_copies_overtake_each_other() {
    let firm = Firm::start().await;
    let copies = join_all(["1", "2", "3"].map(|name| another_copy(&firm, name))).await;
    let names = |round: u64| Vec::from_iter((0..600).map(|nth| format!("{round}-{nth}")));
    for round in 0..4 {
        let ask = async |(nth, copy): (u64, &Server)| {
            tokio::time::sleep(Duration::from_millis(100 * round * nth)).await;
            let (mut names, turn) = (names(round), 200 * nth as usize);
            names.rotate_left(turn);
            let mut given = copy.api.addresses(json!(names)).await;
            given.as_array_mut().unwrap().rotate_right(turn);
            given
        };
        let given = join_all((0..).zip(&copies).map(ask)).await;
        let later = copies[0].api.addresses(json!(names(round))).await;
        assert!(given.iter().all(|addresses| *addresses == later), "round {round}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_customer_of_version_2_keeps_its_address_and_becomes_known_to_every_copy() {
    let firm = Firm::start().await;
    let (database, address) = of_version_2(&firm, &firm.user).await;
    let standby = another_copy(&firm, "empty").await;
    let primary = Server::start(&firm.user, &database).await;
    firm.pay_on_keelchain(&address, 1_000_000).await;
    assert_eq!(credited(&primary, 1).await, ["ann"]);
    assert_eq!(credited(&standby, 1).await, ["ann"]);
    for server in [standby, primary] {
        assert_eq!(server.api.addresses(json!(["ben", "ann"])).await[1], address);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hot_key_is_the_refund_key_of_no_address() {
    let firm = Firm::start().await;
    let hot = firm.town.key_for("hot", &firm.user).await;
    make_hot(&firm, &hot).await;
    assert!(hot.fail("deposit").await.contains("--signer"));
    for options in [String::new(), format!("--refund-descriptor {}", hot.keys().descriptor)] {
        let server = Server::start(&hot, &options).await;
        let answer = server.api.post("/v1/addresses", json!({ "references": ["ann"] })).await;
        assert_eq!(answer["code"], "invalid", "{answer}");
        assert!(answer["message"].as_str().unwrap().contains("--refund-descriptor"), "{answer}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn customers_move_off_a_replaced_hot_key_and_their_old_addresses_are_still_credited() {
    let firm = Firm::start().await;
    let (old, new) =
        (firm.town.key_for("old", &firm.user).await, firm.town.key_for("new", &firm.user).await);
    let (database, old_address) = of_version_2(&firm, &old).await;
    make_hot(&firm, &new).await;
    let server = Server::start(&new, &database).await;
    let answer = server.api.post("/v1/addresses", json!({ "references": ["ben"] })).await;
    assert_eq!(answer["code"], "invalid", "{answer}");
    server.stop().await;

    let cold = firm.user.keys().descriptor;
    let server = Server::start(&new, &format!("{database} --refund-descriptor {cold}")).await;
    let addresses = server.api.addresses(json!(["ben", "ann"])).await;
    assert_ne!(addresses[1], old_address);
    server.stop().await;
    let server = Server::start(&new, &database).await;
    assert_eq!(server.api.addresses(json!(["ben", "ann"])).await, addresses);
    for address in [&old_address, &addresses[0], &addresses[1]] {
        firm.pay_on_keelchain(address, 1_000_000).await;
    }
    assert_eq!(credited(&server, 3).await, ["ann", "ann", "ben"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_too_small_to_sweep_is_listed_with_its_customer_and_its_refund_key() {
    let firm = Firm::start().await;
    let hot = firm.town.key_for("hot", &firm.user).await;
    make_hot(&firm, &hot).await;
    let cold = firm.user.keys().descriptor;
    let server = Server::start(&hot, &format!("--refund-descriptor {cold}")).await;
    let addresses = server.api.addresses(json!(["ann", "ben"])).await;
    firm.pay_on_keelchain(&addresses[1], 50_000).await;

    let refund_key = firm.user.keys().keypair_at(2).unwrap().x_only_public_key().0.to_string();
    hot.until("refund", |said| said["for_other_keys"][0]["refund_key"] == refund_key).await;
    let stray = server.api.deposit_when("ben", |deposit| deposit["depth"] != 0).await;
    assert_eq!((&stray["state"], &stray["value"]), (&json!("too_small"), &json!(50_000)));
    firm.user.until("refund", |said| said["refunds"] != json!([])).await;
    server.api.deposit_when("ben", |deposit| deposit["state"] == "refunded").await;
}

//! Locks, and one request that pays many.

use std::time::Duration;

use harness::bridge::SEQUENCER;
use harness::cluster::Disk;
use harness::playground;
use quay_state::{AccountAddress, AccountKey, Digest};
use serde_json::json;

use super::{
    states, units,
    user::{LOCK_GRACE_MAX, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_payee_keeps_its_lock_through_a_halt_that_outlasts_the_timeout() {
    let town = Town::with_long_grace().await;
    town.bridge.start_mining().await.unwrap();
    playground::start_relay(&town.bridge).await.unwrap();
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let made = bob.run("lock secret").await;
    let [secret, hash] = ["secret", "hash"].map(|name| made[name].as_str().unwrap());
    let make = |terms: &str| format!("lock make 0.25 {} --hash {hash} {terms}", bob.account());
    let lock = async |terms| alice.run(&make(terms)).await["lock"].as_str().unwrap().to_owned();
    assert!(alice.fail(&make("--until-block 1")).await.contains("has passed"));
    let unwanted = lock("--for 1h --id 7").await;
    let copy = town.restore("copy", &alice).await;
    assert_eq!(copy.run(&make("--for 1h --id 7")).await["lock"], unwanted);
    assert!(
        bob.fail(&format!("lock unlock {unwanted} {hash}")).await.contains("not the lock's hash")
    );

    let (kept, left) = (lock("--for 15s --memo kept").await, lock("--for 15s").await);
    let (cluster, sequencers) = (&town.bridge.cluster, town.bridge.cluster.nodes_of(SEQUENCER));
    cluster.kill(&sequencers);
    // It lasts past the timeout, and past all of the grace that a running Quay would give.
    tokio::time::sleep(Duration::from_secs(20) + LOCK_GRACE_MAX).await;
    cluster.start(&sequencers, Disk::Kept).unwrap();
    assert_eq!(bob.run(&format!("lock unlock {kept} {secret}")).await["state"], "unlocked");
    assert_eq!(alice.run(&format!("lock show {kept}")).await["secret"], secret);
    alice.until(&format!("lock show {left}"), |shown| shown["state"] == "returned").await;
    assert!(bob.fail(&format!("lock unlock {left} {secret}")).await.contains("has returned"));

    assert!(alice.fail(&format!("lock decline {unwanted}")).await.contains("another account"));
    bob.run(&format!("lock decline {unwanted}")).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 25_000_000 - town.quay_fee_units());
    bob.until("lock list", |list| states(&list["locks"]) == ["declined", "returned", "unlocked"])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_are_paid_once_or_nobody_is_and_each_payment_is_proven_after_a_restart() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2.5").await;
    let split = format!("send-many 1 {0} 1 {0} 1 {0}", bob.account());
    assert!(alice.fail(&split).await.contains("needs 3 coins"));
    assert!(alice.fail(&format!("{split} 1")).await.contains("an amount and then a payee"));

    let payee = |nth: u32| AccountKey::from_seed(Digest::of("payee", &nth).0).id();
    let rest = (1..1_000).map(|nth| format!(" 0.001 {}", AccountAddress::new(payee(nth), true)));
    let payroll = format!("send-many --id March 0.5 {}{}", bob.account(), String::from_iter(rest));
    let paid = alice.run(&payroll).await;
    assert_eq!((units(&paid["payments"]), units(&paid["amount"])), (1_000, 149_900_000));
    let again = town.restore("copy", &alice).await.run(&payroll).await;
    assert_eq!((&again["request"], &again["resumed"]), (&paid["request"], &json!(true)));
    assert_eq!(units(&bob.run("balance").await["quay"]), 50_000_000);

    let (cluster, sequencers) = (&town.bridge.cluster, town.bridge.cluster.nodes_of(SEQUENCER));
    cluster.kill(&sequencers);
    cluster.start(&sequencers, Disk::Kept).unwrap();
    cluster.wait_ready(&sequencers, Duration::from_secs(60)).await.unwrap();
    let last = quay_state::Leg {
        source: serde_json::from_value(paid["request"].clone()).unwrap(),
        role: quay_state::LegRole::Payment(999),
        from: alice.key().id(),
        to: payee(999),
        amount: bitcoin::Amount::from_sat(100_000),
        memo: String::new(),
    };
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    assert!(quay.outcome(last.id()).await.unwrap().unwrap().value.is_accepted());
}

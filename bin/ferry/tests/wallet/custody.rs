//! Policies, rotations, customers' addresses and cancellations, through the command line.

use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::bip32::{Xpriv, Xpub};
use bitcoin::{Amount, Psbt, TxOut, key::Secp256k1};
use harness::bridge::{OPERATOR, SEQUENCER};
use serde_json::Value;

use super::user::{Town, User};
use super::{states, units};

async fn key_of(user: &User) -> String {
    user.run("key").await["key"].as_str().unwrap().into()
}

async fn on_quay(user: &User) -> u64 {
    units(&user.run("balance").await["quay"])
}

async fn pay_address(town: &Town, address: &Value, units: u64) {
    let link: wallet::Link = address.as_str().unwrap().parse().unwrap();
    let output =
        TxOut { value: Amount::from_sat(units), script_pubkey: link.address.script_pubkey() };
    town.bridge.controls.fund(&[output]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rotation_the_old_address_mints_and_only_the_new_key_spends() {
    let town = Town::start().await;
    let (old, bob) = (town.funded_user("old").await, town.user("bob").await);
    old.run("deposit 1").await;
    let address = old.run("deposit").await["address"].take();
    let new = town.key_for("new", &old).await;
    let send = format!("send 2.5 {}", bob.account());

    old.run(&format!("rotate {}", key_of(&new).await)).await;
    pay_address(&town, &address, 200_000_000).await;
    new.until("balance", |it| units(&it["quay"]) > 299_000_000).await;
    for command in [&send, "withdraw 1"] {
        assert!(old.fail(command).await.contains("policy doesn't let"), "{command}");
    }
    assert!(old.fail("deposit").await.contains("not an owner"));
    new.run(&send).await;
    assert_eq!(on_quay(&bob).await, 250_000_000);
    assert_ne!(new.run("deposit").await["address"], address, "its refund key is new");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hot_key_pays_within_its_limit_and_two_owners_sign_the_rest_in_files() {
    let (town, folder) = (Town::start().await, tempfile::tempdir().unwrap());
    let (firm, bob) = (town.funded_user("firm").await, town.user("bob").await);
    firm.run("deposit 9").await;
    let (hot, next) = (town.key_for("hot", &firm).await, town.key_for("next", &firm).await);
    let owners = [town.user("a").await, town.user("b").await, town.user("c").await];
    let mut set =
        format!("policy set --threshold 2 --daily-limit 1 --hot-key {}", key_of(&hot).await);
    for owner in &owners {
        set += &format!(" --owner {}", key_of(owner).await);
    }
    firm.run(&set).await;

    let send = |coins| format!("send {coins} {}", bob.account());
    hot.run(&send("0.75")).await;
    assert!(hot.fail(&send("0.25")).await.contains("left of its daily limit"));
    let left = units(&hot.run("policy show").await["hot_key"]["left"]);
    assert_eq!(left, 25_000_000 - town.quay_fee_units());

    let [large, copy, out, rotation] =
        ["large", "copy", "out", "rotation"].map(|it| folder.path().join(it).display().to_string());
    hot.run(&format!("{} --unsigned {large}", send("3"))).await;
    assert!(
        hot.fail(&format!("{} --unsigned {large}", send("3"))).await.contains("exists already")
    );
    std::fs::copy(&large, &copy).unwrap();
    for signer in [&owners[0], &owners[0], &hot, &firm] {
        signer.run(&format!("sign {large} --network no-such-file")).await;
    }
    assert!(bob.fail(&format!("submit {large}")).await.contains("1 of the account's owners"));
    owners[2].run(&format!("sign {copy}")).await;
    let submit = format!("submit {large} {copy}");
    assert_eq!(bob.run(&submit).await, bob.run(&submit).await);
    assert_eq!(on_quay(&bob).await, 375_000_000);

    hot.run(&format!("withdraw 2 {} --max-fee 0.01 --unsigned {out}", bob.keelchain_address()))
        .await;
    let (new_key, old_key) = (key_of(&next).await, key_of(&hot).await);
    next.run(&format!("rotate {new_key} --old {old_key} --unsigned {rotation}")).await;
    for file in [out, rotation] {
        for owner in &owners {
            owner.run(&format!("sign {file}")).await;
        }
        bob.run(&format!("submit {file}")).await;
    }
    assert!(hot.fail(&send("0.01")).await.contains("policy doesn't let"));
    next.run(&send("0.5")).await;
    assert_eq!(on_quay(&bob).await, 425_000_000);
    bob.until("balance", |it| units(&it["keelchain"]) == 200_000_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hot_key_sends_all_but_what_its_replacement_costs() {
    let town = Town::start().await;
    let (firm, bob) = (town.funded_user("firm").await, town.user("bob").await);
    firm.run("deposit 1").await;
    let (hot, next) = (town.key_for("hot", &firm).await, town.key_for("next", &firm).await);
    let (owner, old, new) = (key_of(&firm).await, key_of(&hot).await, key_of(&next).await);
    firm.run(&format!("policy set --threshold 1 --owner {owner} --hot-key {old} --daily-limit 5"))
        .await;
    hot.run(&format!("send all {}", bob.account())).await;
    firm.run(&format!("rotate {new} --old {old}")).await;
    assert_eq!(on_quay(&firm).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_that_was_written_earlier_cannot_bring_a_replaced_key_back() {
    let town = Town::start().await;
    let firm = town.funded_user("firm").await;
    firm.run("deposit 1").await;
    let key = async |name| key_of(&town.key_for(name, &firm).await).await;
    let (leaked, hot, heir) = (key("leaked").await, key("hot").await, key("heir").await);
    let (owner, file) = (key_of(&firm).await, firm.file("rotation"));
    let set = |limit| {
        format!("policy set --threshold 1 --owner {owner} --hot-key {leaked} --daily-limit {limit}")
    };
    // A policy that has been in force before can be replaced again.
    for limit in [1, 2, 1] {
        firm.run(&set(limit)).await;
    }
    firm.run(&format!("rotate {heir} --unsigned {file}")).await;
    firm.run(&format!("sign {file}")).await;
    firm.run(&format!("rotate {hot} --old {leaked}")).await;

    let refusal = firm.fail(&format!("submit {file}")).await;
    assert!(refusal.contains("policy has changed"), "{refusal}");
    assert_eq!(firm.run("policy show").await["hot_key"]["key"], hot);
}

#[tokio::test(flavor = "multi_thread")]
async fn customers_addresses_need_no_wallet_and_a_stray_payment_is_refunded_with_quay_down() {
    let town = Town::with(|blueprint| blueprint.settings.addresses_max = 200).await;
    let (firm, secp) = (town.user("firm").await, Secp256k1::new());
    let cold = Xpriv::new_master(keel_client::NETWORK, &[7; 32]).unwrap();
    let (account, xpub) = (firm.account(), Xpub::from_priv(&secp, &cold));
    let addresses = |range| {
        format!(
            "addresses --wallet no-such-file --account {account} --descriptor tr({xpub}/0/*) --range {range}"
        )
    };
    let list = firm.run(&addresses("0..100")).await;
    assert_eq!(list["opened"], 100);
    assert_eq!(firm.run(&addresses("0..100")).await["opened"], 0);
    assert!(firm.fail(&addresses("0..101")).await.contains("at most 100"));

    // Other openings close them all before a customer pays.
    for range in ["100..200", "200..300"] {
        firm.run(&addresses(range)).await;
    }
    pay_address(&town, &list["addresses"][7]["address"], 100_000_000).await;
    pay_address(&town, &list["addresses"][99]["address"], 50_000).await;
    assert_eq!(firm.run(&addresses("0..100")).await["opened"], 100);
    town.bridge.start_mining().await.unwrap();
    firm.until("balance", |it| units(&it["quay"]) > 99_900_000).await;

    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    cluster.kill(&[cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat());
    controls.mine(48).await.unwrap();
    let refund = format!("{} --refund-to {}", addresses("0..100"), firm.keelchain_address());
    let refunds = firm.run(&refund).await["refunds"].take();
    assert_eq!((refunds.as_array().unwrap().len(), units(&refunds[0]["index"])), (1, 99));
    let bytes = BASE64_STANDARD.decode(refunds[0]["psbt"].as_str().unwrap()).unwrap();
    let mut psbt = Psbt::deserialize(&bytes).unwrap();
    psbt.sign(&cold, &secp).unwrap();
    firm.run(&format!("broadcast {}", psbt.serialize_hex())).await;
    controls.mine(1).await.unwrap();
    let back = town.bridge.keelchain.scan(&[firm.script()]).await.unwrap().unspents;
    assert!((45_000..50_000).contains(&back[0].output.value.to_sat()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queued_withdrawal_is_cancelled_and_a_batched_one_says_why_not() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 4").await;
    town.bridge.controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(OPERATOR));
    // A Keelchain block that Quay has yet to see would batch the whole queue.
    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    while bridge.seen_by_quay().await.unwrap().tip.hash
        != bridge.keelchain.tip().await.unwrap().hash
    {
        alice.run("balance").await;
    }

    // The second waits for as long as nobody has offered to pay the first.
    alice.run("withdraw 1 --no-wait").await;
    let before = on_quay(&alice).await;
    alice.run("withdraw all --no-wait").await;
    assert!(alice.fail("cancel 0").await.contains("it is in a batch"));
    assert!(bob.fail("cancel 1").await.contains("another account's"));
    assert_eq!(states(&alice.run("cancel 1").await["withdrawals"]), ["reclaimed"]);
    assert_eq!(on_quay(&alice).await, before - town.quay_fee_units());
    assert!(alice.fail("cancel 1").await.contains("back on Quay"));

    alice.run("withdraw 1 --no-wait --id rent").await;
    alice.run("cancel 2").await;
    for wallet in [&town.restore("restored", &alice).await, &alice] {
        assert!(wallet.fail("withdraw 1 --no-wait --id rent").await.contains("is not paid"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_at_a_named_rate_that_is_too_low_is_sped_up_later() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let slow = alice.run("deposit 2 --fee-rate 1 --no-wait").await;
    assert_eq!(slow["state"], "fee_too_low");
    alice.run(&format!("bump {}", slow["deposit"].as_str().unwrap())).await;
    let status = alice.run("status").await;
    assert_eq!(states(&status["deposits"]), ["unconfirmed"]);
    assert_ne!(status["deposits"][0]["deposit"], slow["deposit"]);
}

//! New receiving and change addresses, several accounts, and finding them all from the words.

use std::collections::BTreeSet;

use bitcoin::{Amount, ScriptBuf, TxOut, Txid};
use serde_json::Value;
use wallet::{ADDRESSES_A_CHAIN, Link, Place};

use super::{
    units,
    user::{Town, User},
};

async fn new_address(user: &User) -> ScriptBuf {
    let link: Link = user.run("address").await["address"].as_str().unwrap().parse().unwrap();
    link.address.script_pubkey()
}

async fn give(town: &Town, script_pubkey: ScriptBuf, coins: u64) {
    let gift = TxOut { value: Amount::from_int_btc(coins), script_pubkey };
    town.bridge.controls.fund(&[gift]).await.unwrap();
}

async fn change_of(town: &Town, sent: &Value) -> ScriptBuf {
    let txid: Txid = serde_json::from_value(sent["txid"].clone()).unwrap();
    let found = town.bridge.keelchain.transaction(txid).await.unwrap().unwrap();
    found.transaction.output.last().unwrap().script_pubkey.clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_address_is_used_twice_and_a_restore_finds_coins_past_any_gap() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (pay, mut used) =
        (format!("pay 0.1 {} --again", bob.keelchain_address()), BTreeSet::from([alice.script()]));
    // Each is more than the usual gap limit of 20, and none of these addresses keeps a coin.
    for _ in 0..25 {
        assert!(used.insert(change_of(&town, &alice.run(&pay).await).await));
        town.bridge.controls.mine(1).await.unwrap();
        assert!(used.insert(new_address(&alice).await));
    }
    let last = new_address(&alice).await;
    assert!(used.insert(last.clone()));
    give(&town, last, 3).await;
    let keys = alice.keys();
    let farthest = keys.keychain().address(Place { chain: 1, index: ADDRESSES_A_CHAIN - 2 });
    give(&town, farthest.script_pubkey(), 2).await;

    let restored = town.restore("restored", &alice).await;
    let held = units(&restored.run("balance").await["keelchain"]);
    assert!((1_249_000_000..1_250_000_000).contains(&held), "{held}");
    assert_eq!(held, units(&alice.run("balance").await["keelchain"]));
    assert!(used.insert(new_address(&restored).await));
    let spending_all_three = restored.run(&format!("pay 12 {}", bob.keelchain_address())).await;
    let change = change_of(&town, &spending_all_three).await;
    assert!(used.insert(change.clone()));
    assert_eq!(change_of(&town, &restored.run("bump --fee-rate 50").await).await, change);
    assert_eq!(change_of(&town, &alice.run("cancel --fee-rate 90").await).await, change);
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 250_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_finds_each_account_whichever_ledger_has_its_coins() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    let open = async |number: u32| {
        let file = alice.file(&format!("account-{number}"));
        (alice.run(&format!("account open {number} {file}")).await, format!("--wallet {file}"))
    };
    let [(on_quay, savings), (_, on_keelchain), (_, depositing)] =
        [open(3).await, open(6).await, open(9).await];
    alice.run(&format!("send 0.5 {}", on_quay["account"].as_str().unwrap())).await;
    let address = alice.run(&format!("address {on_keelchain}")).await["address"].take();
    give(&town, address.as_str().unwrap().parse::<Link>().unwrap().address.script_pubkey(), 4)
        .await;
    let address = alice.run(&format!("deposit {depositing}")).await["address"].take();
    let script_pubkey = address.as_str().unwrap().parse::<Link>().unwrap().address.script_pubkey();
    let too_little = TxOut { value: Amount::from_sat(50_000), script_pubkey };
    town.bridge.controls.fund(&[too_little]).await.unwrap();

    let restored = town.restore("restored", &alice).await;
    let found = restored.run("account list").await["accounts"].take();
    let found = found.as_array().unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(|account| units(&account["number"]))), [0, 3, 6, 9]);
    let held = [&found[1]["quay"], &found[2]["keelchain"], &found[3]["unswept_deposits"]];
    assert_eq!(held.map(units), [50_000_000, 400_000_000, 1]);
    alice.run(&format!("send 0.1 {} {savings}", alice.account())).await;
    assert!(
        alice.fail(&format!("account open 4 {}", alice.file("account-3"))).await.contains("exists")
    );
    let hot = town.key_for("hot", &alice).await;
    assert!(hot.fail(&format!("account open 1 {}", hot.file("no"))).await.contains("only the one"));
}

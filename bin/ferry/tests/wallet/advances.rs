use crate::wallet::{states, units, user::Town};

#[tokio::test(flavor = "multi_thread")]
async fn a_fast_deposit_is_spendable_after_one_block_at_the_quoted_fee_and_is_credited_once() {
    let town = Town::with_lenders(1).await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let mine = async |blocks| town.bridge.controls.mine(blocks).await.unwrap();
    alice.until("balance", |balance| units(&balance["keelchain"]) > 0).await;
    let fee = units(&alice.run("deposit 2 --quote").await["advance_fee"]);
    assert_eq!((fee, &alice.run("deposit").await["fast"]), (24_000, &false.into()));
    assert_eq!(alice.run("deposit 0.008 --quote").await["too_small"], true, "no lender takes it");
    assert_eq!(alice.run("deposit 0.009 --quote").await["too_small"], false);

    alice.run("deposit 2 --fast --no-wait").await;
    mine(1).await;
    alice.until("status", |status| states(&status["deposits"]) == ["advanced"]).await;
    assert_eq!(alice.run("deposit 2 --quote").await["fast_blocks"], 1);
    let advanced = units(&alice.run("status").await["deposits"][0]["amount"]);
    assert!((200_000_000 - fee - 10_000..200_000_000 - fee).contains(&advanced));
    alice.run(&format!("send 1 {}", bob.account())).await;
    let [standard, fast] = [alice.run("deposit").await, alice.run("deposit --fast").await];
    assert!(standard["fast"] == false && fast["fast"] == true);
    assert_ne!(standard["address"], fast["address"]);

    town.bridge.start_mining().await.unwrap();
    let minted = units(&alice.run("deposit 1").await["amount"]);
    assert_eq!(states(&alice.run("status").await["deposits"]), ["advanced", "minted"]);
    let left = advanced + minted - 100_000_000 - town.quay_fee_units();
    assert_eq!(units(&alice.run("balance").await["quay"]), left);
}

//! Two payments, of which the second is begun before the first has ended.

use bitcoin::{Amount, Psbt, TxOut};
use tx_graph::{Coin, Payment};

use crate::wallet::{units, user::Town};

#[tokio::test(flavor = "multi_thread")]
async fn a_command_does_not_take_the_payment_of_one_that_is_still_running_for_its_own() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let gift = TxOut { value: Amount::from_int_btc(5), script_pubkey: alice.script() };
    town.bridge.controls.fund(&[gift]).await.unwrap();
    let mut waiting = alice.start_until("deposit 2", "unreported").await;
    assert!(alice.fail("deposit 2 --no-wait").await.contains("still running"));
    let second = alice.run("deposit 2 --no-wait --again").await;

    waiting.kill().await.unwrap();
    let first = alice.run("deposit 2 --no-wait").await;
    assert_eq!(first["resumed"], true);
    assert_ne!(first["deposit"], second["deposit"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_psbts_that_spend_one_coin_only_the_first_is_reported_as_sent() {
    let (town, folder) = (Town::with_no_blocks().await, tempfile::tempdir().unwrap());
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let found = town.bridge.keelchain.scan(&[alice.script()]).await.unwrap().unspents.remove(0);
    let broadcast = |coins, rate| {
        let payment = Payment {
            funding: vec![Coin { outpoint: found.outpoint, value: found.output.value }],
            outputs: vec![TxOut {
                value: Amount::from_int_btc(coins),
                script_pubkey: bob.script(),
            }],
            fee_rate: bitcoin::FeeRate::from_sat_per_vb_u32(rate),
        };
        let (keys, file) = (alice.keys(), folder.path().join(format!("{coins}.psbt")));
        let draft = payment.draft(&keys.output()).unwrap();
        let mut psbt = Psbt::from_unsigned_tx(draft.unsigned().clone()).unwrap();
        let mut signed = draft.sign(keys.keypair().unwrap()).unwrap().finish().unwrap();
        psbt.inputs[0].witness_utxo = Some(found.output.clone());
        psbt.inputs[0].final_script_witness = Some(signed.input.remove(0).witness);
        std::fs::write(&file, psbt.serialize()).unwrap();
        format!("broadcast {}", file.display())
    };
    let (first, dearer) = (broadcast(1, 10), broadcast(2, 50));
    alice.run(&first).await;
    assert!(alice.fail(&first).await.contains("was sent before"));
    assert!(alice.fail(&dearer).await.contains("spends the same coins"));
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 100_000_000);
}

//! Commands whose words are false, or that leave coins or keys behind.

use std::{path::Path, time::Duration};

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::{CONFIG_FILE, NodeId},
};
use serde_json::Value;
use tokio::process::Command;
use tx_graph::{RosterAnnouncement, RosterId};

use crate::wallet::{
    states, units,
    user::{FERRY, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_command_with_again_that_is_run_again_as_its_error_says_pays_once() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let (cluster, send) = (&town.bridge.cluster, format!("send 0.1 {} --again", bob.account()));
    let half = &cluster.nodes_of(SEQUENCER)[..2];
    cluster.pause(half).unwrap();
    let error = alice.fail(&send).await;
    assert!(error.contains("run the same command again, which won't pay twice"), "{error}");
    cluster.resume(half).unwrap();
    alice.run(&send).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_quay_down_a_restored_wallets_status_shows_the_deposit_that_refund_finds() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let config = cluster.folder_of(NodeId { role: OPERATOR, index: 3 }).join(CONFIG_FILE);
    let left = Command::new(FERRY).args(["operator", "leave", "--config"]).arg(config).status();
    assert!(left.await.unwrap().success());
    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    bridge.quay.refresh().await.unwrap();
    let [founders, later] = [bridge.roster(RosterId(0)).await, bridge.roster(RosterId(1)).await];
    let posting = RosterAnnouncement::of(later.unwrap().context().unwrap())
        .outputs(founders.unwrap().context().unwrap());
    controls.fund(&posting).await.unwrap();
    controls.mine(5).await.unwrap();
    let carol = town.user("carol").await;
    let address = carol.run("deposit").await["address"].take();
    let address: Address<NetworkUnchecked> = serde_json::from_value(address).unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();

    cluster.kill(&cluster.nodes_of(SEQUENCER));
    controls.fund(&[TxOut { value: Amount::ONE_BTC, script_pubkey }]).await.unwrap();
    controls.mine(48).await.unwrap();
    assert_eq!(states(&carol.run("status").await["deposits"]), ["refundable"], "the control");
    let restored = town.restore("carol again", &carol).await;
    let status = restored.run("status").await;
    assert_eq!(states(&restored.run("refund").await["refunds"]), ["refunding"], "the control");
    assert_eq!(states(&status["deposits"]), ["refundable"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_what_it_can_while_keelchain_is_down() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    alice.run("withdraw 1 --no-wait").await;
    let status = alice.attempt("status --keelchain 127.0.0.1:1", "").await;
    assert_eq!(status.map(|it| it["withdrawals"].as_array().map(Vec::len)), Ok(Some(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_wait_returns_while_keelchain_is_down() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    town.bridge.controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    // A withdrawal is looked for on Keelchain once it is in a batch, so wait for that.
    alice.interrupt("withdraw 0.2", "unreported").await;
    town.bridge.controls.mine(1).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let withdraw = alice.run("withdraw 0.2 --no-wait --keelchain 127.0.0.1:1");
    tokio::time::timeout(Duration::from_secs(60), withdraw).await.expect("it is still waiting");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_that_fails_is_not_reported_as_nothing_due() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    let carol = town.funded_user("carol").await;
    cluster.kill(&cluster.nodes_of(OPERATOR));
    carol.run("deposit 1 --no-wait").await;
    controls.mine(48).await.unwrap();
    let refused = carol.attempt("refund --fee-rate 0", "").await;
    assert_eq!(states(&carol.run("refund").await["refunds"]), ["refunding"], "the control");
    assert!(refused.is_err(), "it exited with 0, and printed {refused:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_knows_its_own_payment_whether_it_has_again_or_all() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.interrupt("deposit 2 --again", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    assert!(alice.fail("deposit 2 --no-wait --again").await.contains("over a day ago"));
    controls.mine(1).await.unwrap();
    assert!(alice.run("deposit 2 --no-wait --again --again").await["resumed"].is_null());

    controls.mine(1).await.unwrap();
    alice.interrupt("deposit all", "unreported").await;
    town.bridge.start_mining().await.unwrap();
    assert_eq!(alice.run("deposit all").await["resumed"], true);
    alice.interrupt("withdraw all", "unreported").await;
    assert_eq!(alice.run("withdraw all --no-wait").await["resumed"], true);
}

/// Only the file remembers such a payment, as after a kill between saving it and sending it.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_keelchain_lacks_is_resumed_for_a_day_and_then_holds_up_a_second() {
    let town = Town::with_no_blocks().await;
    let (alice, keelchain) = (town.funded_user("alice").await, &town.bridge.keelchain);
    let interrupt_unsent = async |command| {
        alice.interrupt(command, "unreported").await;
        super::dropped::lose_the_mempool(&town).await;
        let payments = alice.run("status").await["payments"].take();
        assert_eq!(payments[0]["state"], "dropped");
        serde_json::from_value::<bitcoin::Txid>(payments[0]["txid"].clone()).unwrap()
    };
    let txid = interrupt_unsent("deposit 2 --again").await;
    let rerun = alice.run("deposit 2 --no-wait --again").await;
    assert_eq!((&rerun["resumed"], &rerun["deposit"]), (&true.into(), &format!("{txid}:0").into()));
    assert!(keelchain.transaction(txid).await.unwrap().is_some());
    town.bridge.controls.mine(1).await.unwrap();

    let txid = interrupt_unsent("deposit 3").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    assert!(alice.fail("deposit 3 --no-wait").await.contains("over a day ago"));
    assert!(alice.fail("deposit 3 --no-wait --again").await.contains(&format!("bump {txid}")));
    assert_eq!(alice.run("bump").await["txid"], txid.to_string());
    town.bridge.controls.mine(1).await.unwrap();
    assert!(alice.run("deposit 3 --no-wait --again").await["resumed"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_for_all_with_again_does_not_pass_over_its_own_rejected_payment() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    // As if `all` had come to 3 coins, nodes had falsely said no, and more had arrived since.
    alice.fail(&format!("send 3 {} --again", bob.account())).await;
    alice.edit_memory(|memory| memory["asked"][0][1]["is_all"] = true.into());
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let (network, slot) = (quay.network(), (alice.rejected_nonce(), super::user::soon()));
    let action = quay_state::Action::transfer(bob.key().id(), Amount::ONE_SAT);
    quay.submit(alice.key().sign_until(network.id, slot, network.fee, action)).await.unwrap();

    let send = format!("send all {} --again", bob.account());
    for _ in 0..2 {
        let ran = alice.attempt(&send, "").await;
        assert!(ran.is_err(), "it paid again: {ran:?}");
    }
    alice.run(&format!("{send} --again")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_is_given_up_only_once_a_rival_spend_of_its_coins_is_buried() {
    const DEPOSIT: &str = "deposit 2 --no-wait";
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let gift = TxOut { value: Amount::ONE_BTC, script_pubkey: bob.script() };
    let rival = wallet::payment(keelchain, &alice.keys(), vec![gift]).await.unwrap();
    alice.interrupt("deposit 2", "unreported").await;
    let mut first = Value::Null;
    alice.edit_memory(|memory| first = memory["unreported"][0]["made"]["on_keelchain"][0].clone());
    let first: bitcoin::Transaction = serde_json::from_value(first).unwrap();
    let mine_instead = async |depth, transaction: &bitcoin::Transaction| {
        let conflicts = vec![transaction.clone()];
        controls.reorg(&keel_client::Reorg { depth, conflicts, ..<_>::default() }).await.unwrap();
    };

    controls.mine(1).await.unwrap();
    mine_instead(1, &rival).await;
    alice.fail(DEPOSIT).await;
    mine_instead(2, &first).await;
    let outpoint = bitcoin::OutPoint::new(first.compute_txid(), 0).to_string();
    assert_eq!(alice.run(DEPOSIT).await["deposit"], outpoint, "it was paid twice");

    let gift = TxOut { value: Amount::ONE_BTC, script_pubkey: bob.script() };
    let rival = wallet::payment(keelchain, &alice.keys(), vec![gift]).await.unwrap();
    alice.interrupt("deposit 2", "unreported").await;
    controls.mine(1).await.unwrap();
    mine_instead(1, &rival).await;
    controls.mine(4).await.unwrap();
    assert!(alice.fail(DEPOSIT).await.contains("nothing was paid"));
    assert!(alice.run(DEPOSIT).await["resumed"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_file_with_the_true_id_and_a_forgers_keys_is_found_out() {
    let town = Town::with_no_blocks().await;
    let (alice, folder) = (town.funded_user("alice").await, tempfile::tempdir().unwrap());
    let genuine = &town.bridge.public;
    let [mut keys, mut settings, mut sequencers] = [0; 3].map(|_| genuine.clone());
    *keys.roster.operators.values_mut().next().unwrap() = town.any_key().x_only_public_key().0;
    settings.settings.params.refund_blocks += 1;
    sequencers.network.sequencers.swap(0, 1);
    assert_ne!(sequencers.fingerprint(), genuine.fingerprint());

    for (public, is_forged) in [(genuine, false), (&keys, true), (&settings, true)] {
        let file = folder.path().join("network.json");
        std::fs::write(&file, serde_json::to_vec(public).unwrap()).unwrap();
        for command in ["status", "doctor"] {
            let mut ferry = Command::new(FERRY);
            ferry.args([command, "--network"]).arg(&file).current_dir(folder.path());
            let output = ferry.output().await.unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            assert_eq!(text.contains(&genuine.fingerprint().to_string()), !is_forged, "{text}");
            assert_eq!(text.contains("may be forged"), is_forged, "{text}");
            assert!(!(is_forged && output.status.success()), "{text}");
        }
        for command in ["deposit", "deposit 1 --no-wait"] {
            let ran = alice.attempt(&format!("{command} --network {}", file.display()), "").await;
            let refusal = ran.err().map(|it| it.to_string().contains("may be forged"));
            assert_eq!(refusal, is_forged.then_some(true), "{command}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_speed_that_costs_a_fee_is_confirmed_first() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    // It is free for an account that has never paid anyone.
    alice.run(&format!("send 0.1 {}", alice.account())).await;
    let (before, folder) = (alice.run("balance").await, town.bridge.cluster.folder());
    let mut ferry = Command::new(FERRY);
    ferry.args(["wallet", "deposit", "1", "--uri", "--fast", "--wallet"]).arg(folder.join("alice"));
    ferry.arg("--network").arg(folder.join(harness::bridge::PUBLIC_FILE));
    let output = ferry.stdin(std::process::Stdio::null()).output().await.unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("add --yes"));
    assert_eq!(alice.run("balance").await["quay"], before["quay"]);
}

#[tokio::test]
async fn encrypt_does_not_claim_to_change_a_passphrase_that_it_reads_from_one_file() {
    let folder = tempfile::tempdir().unwrap();
    let (file, passphrase) = (folder.path().join("wallet.json"), folder.path().join("passphrase"));
    wallet(&file, "new").await;
    std::fs::write(&passphrase, "seven herons on a quay").unwrap();
    let mut ferry = Command::new(FERRY);
    ferry
        .args(["wallet", "encrypt", "--wallet"])
        .arg(file)
        .env("FERRY_PASSPHRASE_FILE", passphrase);
    assert!(!ferry.output().await.unwrap().status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_more_swept_deposits_than_their_address_does() {
    let town = Town::start().await;
    let alice = town.user("alice").await;
    let address = alice.run("deposit").await["address"].take();
    let address: Address<NetworkUnchecked> = serde_json::from_value(address).unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();
    let payment = TxOut { value: Amount::from_sat(1_000_000), script_pubkey };
    town.bridge.controls.fund(&vec![payment; 24]).await.unwrap();
    let are_all_swept = |status: &Value| {
        let states = states(&status["deposits"]);
        let is_swept =
            !states.is_empty() && states.iter().all(|it| ["swept", "minted"].contains(it));
        assert!(!is_swept || states.len() == 24, "only {} are listed", states.len());
        is_swept
    };
    alice.until("status --all", are_all_swept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_a_swept_deposit_whose_address_strangers_have_pushed_out() {
    let town = Town::with(|blueprint| blueprint.settings.addresses_max = 2).await;
    town.bridge.start_mining().await.unwrap();
    let alice = town.funded_user("alice").await;
    alice.run("deposit 1 --no-wait").await;
    alice.until("status", |it| matches!(states(&it["deposits"])[..], ["swept" | "minted"])).await;
    town.bridge.controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    for nth in 0..4 {
        town.user(&format!("stranger {nth}")).await.run("deposit").await;
    }
    assert_eq!(states(&alice.run("status --all").await["deposits"]).len(), 1);
}

async fn wallet(file: &Path, command: &str) -> Value {
    let passphrase = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&passphrase, "seven herons on a quay").unwrap();
    let mut ferry = Command::new(FERRY);
    ferry.args(["wallet", "--json"]).args(command.split(' ')).arg("--wallet").arg(file);
    let output = ferry.env("FERRY_PASSPHRASE_FILE", passphrase.path()).output().await.unwrap();
    assert!(output.status.success());
    serde_json::from_slice(&output.stdout).unwrap()
}

fn files_with(words: &Value, folder: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let has_words = |text: String| text.contains(words.as_str().unwrap());
    paths.filter(|path| std::fs::read_to_string(path).is_ok_and(has_words)).collect()
}

#[tokio::test]
async fn encrypting_through_a_link_leaves_no_words_in_the_clear() {
    let folder = tempfile::tempdir().unwrap();
    let [file, link] = ["wallet.json", "link.json"].map(|name| folder.path().join(name));
    let words = wallet(&file, "new --no-passphrase").await["mnemonic"].take();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    assert_eq!(wallet(&link, "encrypt").await["encrypted"], true);
    assert_eq!(files_with(&words, folder.path()), [""; 0].map(Path::new));
}

#[tokio::test(flavor = "multi_thread")]
async fn encrypting_after_interrupted_commands_leaves_no_words_in_the_clear() {
    let (town, folder) = (Town::with_no_blocks().await, tempfile::tempdir().unwrap());
    let file = folder.path().join("wallet.json");
    let words = wallet(&file, "new --no-passphrase").await["mnemonic"].take();
    let network = town.bridge.cluster.folder().join(harness::bridge::PUBLIC_FILE);
    // Each `balance` is killed if it is seen to be saving, as Ctrl-C would do by chance.
    for _ in 0..20 {
        let mut balance = std::process::Command::new(FERRY);
        balance.args(["wallet", "balance", "--wallet"]).arg(&file).arg("--network").arg(&network);
        let mut child = balance.stdout(std::process::Stdio::null()).spawn().unwrap();
        let before = files_with(&words, folder.path()).len();
        while child.try_wait().unwrap().is_none() {
            if files_with(&words, folder.path()).len() > before {
                child.kill().unwrap();
            }
        }
    }
    wallet(&file, "encrypt").await;
    assert_eq!(files_with(&words, folder.path()), [""; 0].map(Path::new));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_again_has_passed_over_is_still_finished_by_its_own_command() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.interrupt("deposit 2", "unreported").await;
    let mut first = Value::Null;
    alice.edit_memory(|memory| first = memory["unreported"].clone());
    let gift = TxOut { value: Amount::from_int_btc(20), script_pubkey: alice.script() };
    controls.fund(&[gift.clone(), gift]).await.unwrap();
    let second = alice.run("deposit 2 --no-wait --again").await;
    assert!(second["resumed"].is_null());
    let rerun = alice.run("deposit 2 --no-wait").await;
    assert_eq!(rerun["resumed"], true);
    assert_ne!(rerun["deposit"], second["deposit"]);

    // Both commands are unfinished, and each finds its own payment.
    alice.edit_memory(|memory| memory["unreported"] = Value::Array(Vec::new()));
    alice.interrupt("deposit 2 --again", "unreported").await;
    alice.edit_memory(|memory| {
        memory["unreported"].as_array_mut().unwrap().push(first[0].clone());
    });
    assert_eq!(alice.run("deposit 2 --no-wait").await["deposit"], rerun["deposit"]);
    assert_eq!(alice.run("deposit 2 --no-wait --again").await["resumed"], true);

    // One that can't be finished is kept until its command has said so.
    first[0]["made"] = Value::Null;
    alice.edit_memory(|memory| memory["unreported"] = first);
    controls.mine(1).await.unwrap();
    alice.run("deposit 2 --no-wait --again").await;
    assert!(alice.fail("deposit 2 --no-wait").await.contains("nothing was sent"));
}

#[tokio::test(flavor = "multi_thread")]
async fn reclaim_finds_a_withdrawal_behind_ten_thousand_newer_ones() {
    let town = Town::start().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    let alice = town.funded_user("alice").await;
    alice.run("deposit 9").await;
    controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let due = alice.run("withdraw 0.1 --no-wait").await["withdrawals"][0]["withdrawal"].take();
    controls.mine(24).await.unwrap();
    alice.until("status", |it| states(&it["withdrawals"]) == ["reclaimable"]).await;

    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    let (signer, amount) = (bridge.quay.signer(alice.key()), bridge.settings().withdrawal_min);
    for _ in 0..50 {
        let withdraw = |_| {
            bridge.carry_out(bridge.withdrawal(&signer, alice.script(), amount, Amount::ONE_BTC))
        };
        futures::future::try_join_all((0..200).map(withdraw)).await.unwrap();
    }
    assert_eq!(alice.run("reclaim --no-wait").await["withdrawals"][0]["withdrawal"], due);
}

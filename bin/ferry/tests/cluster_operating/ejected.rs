//! How the owner of a key gets its coins out.

use bitcoin::{Address, Amount};
use harness::bridge::{Blueprint, OPERATOR, SEQUENCER, Wallets};
use harness::cluster::KEY_FILE;
use node_runtime::Secret;
use quay_state::{AccountAddress, AccountKey, Action, bridge::BridgeAction, keys};
use tokio::process::Command;
use tx_graph::{OperatorId, output::KeyOutput};

use crate::site::{FERRY, Site, first, run, until};
use crate::status::claim_falsely;

#[tokio::test(flavor = "multi_thread")]
async fn an_ejected_operator_gets_all_its_coins_out_by_cash_and_drain() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, node) = (&site.bridge, first(OPERATOR));
    let (keelchain, controls) = (&bridge.keelchain, &bridge.controls);
    bridge.start_nodes().await.unwrap();
    let public = &bridge.public;
    let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
    let secret = Secret::unlock(&bridge.cluster.folder_of(node).join(KEY_FILE), true).unwrap();
    let key = cosigner::keypair(&secret).x_only_public_key().0;
    let operator = async |line: &str| {
        let mut command = Command::new(FERRY);
        command.arg("operator").args(line.split(' ')).arg("--config").arg(site.config(node));
        let (is_success, said) = run(&mut command).await;
        assert!(is_success, "`{line}`: {said}");
        said
    };
    let held = async |outputs: &[KeyOutput]| {
        let scripts = Vec::from_iter(outputs.iter().map(|it| it.script_pubkey().into()));
        let found = keelchain.scan(&scripts).await.unwrap().unspents;
        found.iter().map(|it| it.output.value).sum::<Amount>()
    };
    let safe = [KeyOutput::wallet(Wallets::refund_key(1).x_only_public_key().0)];
    let address = Address::from_script(safe[0].script_pubkey(), keel_client::NETWORK).unwrap();
    let own = [KeyOutput::wallet(key), KeyOutput::stake_output(key), KeyOutput::receipt(key)];

    // It pays a withdrawal, so that it has a receipt to cash.
    bridge.cluster.kill(&bridge.cluster.nodes_of(OPERATOR)[1..]);
    let payee = KeyOutput::wallet(Wallets::refund_key(0).x_only_public_key().0);
    let (script, amount) = (payee.script_pubkey().into(), Amount::ONE_BTC / 2);
    let withdrawal = BridgeAction::Withdraw { script, amount, fee_max: amount / 100 };
    let request = quay.signer(Wallets::key(0)).sign(bridge.blueprint.quay_fee, withdrawal.into());
    assert!(quay.submit(request).await.unwrap().value.is_accepted());
    let mine_and_look = async || {
        controls.mine(1).await.unwrap();
        held(&own[2..]).await
    };
    until(mine_and_look, |receipts| *receipts > Amount::ZERO).await;
    bridge.cluster.kill(&[node]);

    claim_falsely(&site).await;
    controls.mine(public.settings.params.burial_blocks.into()).await.unwrap();
    let row = keys::operators(&OperatorId(0));
    let seat = async || quay.read(&row).await.ok().and_then(|it| it.value);
    until(seat, |it| it.as_ref().is_some_and(|it| it.ejected)).await;

    let had = held(&own).await;
    assert!(held(&own[1..2]).await > Amount::ONE_BTC);
    assert!(!operator("cash").await.starts_with("Cashed 0 "));
    operator(&format!("drain {address}")).await;
    controls.mine(1).await.unwrap();
    assert_eq!(held(&own[1..]).await, Amount::ZERO, "left in stake outputs and receipts");
    operator(&format!("drain {address}")).await;
    controls.mine(1).await.unwrap();
    assert_eq!(held(&own).await, Amount::ZERO);
    assert!(had - held(&safe).await < Amount::ONE_BTC / 100);
}

/// A bridge whose first operator is ejected, and has no node running.
async fn with_one_ejected() -> Site {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, node) = (&site.bridge, first(OPERATOR));
    let (controls, public) = (&bridge.controls, &bridge.public);
    bridge.start_nodes().await.unwrap();
    bridge.cluster.kill(&[node]);
    claim_falsely(&site).await;
    controls.mine(public.settings.params.burial_blocks.into()).await.unwrap();
    let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
    let row = keys::operators(&OperatorId(0));
    let seat = async || quay.read(&row).await.ok().and_then(|it| it.value);
    until(seat, |it| it.as_ref().is_some_and(|it| it.ejected)).await;
    site
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "nothing sends the dropped drain again")] // Known issue N195.
async fn what_drain_reports_as_sent_outlasts_a_restart_of_keelchain() {
    let site = with_one_ejected().await;
    let safe = KeyOutput::wallet(Wallets::refund_key(1).x_only_public_key().0);
    let address = Address::from_script(safe.script_pubkey(), keel_client::NETWORK).unwrap();
    let mut drain = Command::new(FERRY);
    drain.args(["operator", "drain", &address.to_string(), "--config"]);
    let (is_success, said) = run(drain.arg(site.config(first(OPERATOR)))).await;
    assert!(is_success && !said.starts_with("Sent 0 "), "{said}");
    site.lose_the_mempool().await;
    site.bridge.controls.mine(2).await.unwrap();
    let paid = site.bridge.keelchain.scan(&[address.script_pubkey()]).await.unwrap().unspents;
    assert!(!paid.is_empty(), "nothing sends the dropped drain again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_dust_keeps_no_coins_from_being_drained() {
    let site = with_one_ejected().await;
    let (bridge, node) = (&site.bridge, first(OPERATOR));
    let (keelchain, controls) = (&bridge.keelchain, &bridge.controls);
    let secret = Secret::unlock(&bridge.cluster.folder_of(node).join(KEY_FILE), true).unwrap();
    let key = cosigner::keypair(&secret).x_only_public_key().0;
    let own = [KeyOutput::wallet(key), KeyOutput::stake_output(key)];
    for _ in 0..4 {
        controls.faucet(&vec![own[0].holding(params::DUST_VALUE); 1_000]).await.unwrap();
    }
    controls.mine(2).await.unwrap();
    let safe = KeyOutput::wallet(Wallets::refund_key(1).x_only_public_key().0);
    let address = Address::from_script(safe.script_pubkey(), keel_client::NETWORK).unwrap();
    let mut drain = Command::new(FERRY);
    drain.args(["operator", "drain", &address.to_string(), "--config"]).arg(site.config(node));
    let (is_success, said) = run(&mut drain).await;
    assert!(is_success, "{said}");
    controls.mine(2).await.unwrap();
    let left = keelchain.scan(&own.map(|it| it.script_pubkey().into())).await.unwrap().unspents;
    assert!(left.iter().all(|it| it.output.value == params::DUST_VALUE), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sequencers_fees_and_a_watchers_bounties_can_be_collected() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, public) = (&site.bridge, &site.bridge.public);
    bridge.start_nodes().await.unwrap();
    let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
    let file = bridge.cluster.folder_of(first(SEQUENCER)).join(KEY_FILE);
    let (secret, fee) = (Secret::unlock(&file, true).unwrap(), public.network.fee);
    let (payer, earned) = (quay.signer(Wallets::key(0)), Amount::ONE_BTC / 10);
    for purpose in [sequencer::KEY_PURPOSE, watcher::KEY_PURPOSE] {
        let transfer = Action::transfer(AccountKey::from_seed(secret.derive(purpose)).id(), earned);
        assert!(quay.submit(payer.sign(fee, transfer)).await.unwrap().value.is_accepted());
    }

    let owner = AccountKey::from_seed([7; 32]).id();
    let mut collect = site.ferry("keys collect");
    let (is_success, said) =
        run(collect.arg(file).arg(AccountAddress::new(owner, true).to_string())).await;
    assert!(is_success, "{said}");
    let balance = async || quay.account(&owner).await.unwrap().value.balance;
    until(balance, |it| *it >= (earned - fee) * 2).await;
}

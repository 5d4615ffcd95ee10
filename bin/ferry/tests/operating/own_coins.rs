//! An operator's or a lender's coins can always be got out, and only once.

use bitcoin::{Address, Amount, ScriptBuf};
use harness::bridge::{Blueprint, LENDER, OPERATOR, Wallets};
use harness::cluster::{KEY_FILE, NodeId};
use node_runtime::{Secret, Unreported};
use quay_state::{AccountAddress, Action, Expiry, NetworkId, Nonce, PaymentKey, keys};
use tx_graph::output::KeyOutput;

use crate::operating::books::{command, interrupt};
use crate::operating::site::{Site, first, run, until};

async fn started() -> (Site, wallet::Bridge) {
    let site = Site::found(Blueprint { lenders: 1, ..Blueprint::new(4, 2, 0, 500) }).await;
    site.bridge.start_nodes().await.unwrap();
    let client = wallet::Bridge::new(site.bridge.public.clone()).unwrap();
    (site, client)
}

fn secret(site: &Site, node: NodeId) -> Secret {
    Secret::unlock(&site.bridge.cluster.folder_of(node).join(KEY_FILE), true).unwrap()
}

fn home() -> (ScriptBuf, Address) {
    let output = KeyOutput::wallet(Wallets::refund_key(0).x_only_public_key().0);
    let script = output.script_pubkey();
    (script.into(), Address::from_script(script, keel_client::NETWORK).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_never_had_a_seat_sends_and_drains_its_coins() {
    let ((site, _), node, (script, home)) = (started().await, first(OPERATOR), home());
    let bridge = &site.bridge;
    bridge.cluster.kill(&[node]);
    let key_file = |node| bridge.cluster.folder_of(node).join(KEY_FILE);
    std::fs::remove_file(key_file(node)).unwrap();
    std::fs::copy(key_file(first(LENDER)), key_file(node)).unwrap();
    let own = KeyOutput::wallet(cosigner::keypair(&secret(&site, node)).x_only_public_key().0);
    bridge.controls.fund(&[own.holding(Amount::from_int_btc(50))]).await.unwrap();
    for line in ["send 7", "drain"] {
        let (is_sent, text) =
            run(&mut command(&site, node, &format!("{line} {home} --no-wait"))).await;
        assert!(is_sent, "{text}");
        bridge.controls.mine(1).await.unwrap();
    }
    let got = bridge.keelchain.scan(&[script]).await.unwrap().unspents;
    assert_eq!(got.len(), 2);
    assert!(got.iter().map(|it| it.output.value).sum::<Amount>() > Amount::from_sat(4_999_000_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_reclaims_its_unpaid_withdrawal_and_withdraws_at_an_outages_fee() {
    let ((site, client), node, (script, home)) = (started().await, first(OPERATOR), home());
    let (bridge, account) = (&site.bridge, operator::account_key(&secret(&site, node)).id());
    bridge.cluster.kill(&Vec::from_iter(bridge.cluster.nodes_of(OPERATOR)));
    let succeed = async |node, line: &str| {
        let (has_succeeded, text) = run(&mut command(&site, node, line)).await;
        assert!(has_succeeded, "{text}");
    };
    succeed(first(LENDER), &format!("send 3 {}", AccountAddress::new(account, true))).await;
    succeed(node, &format!("withdraw 2 {home}")).await;
    let mine_and_reclaim = async || {
        bridge.controls.mine(2).await.unwrap();
        run(&mut command(&site, node, "reclaim")).await
    };
    assert!(!mine_and_reclaim().await.0, "it has not timed out");
    let (_, text) = until(mine_and_reclaim, |it| it.0).await;
    assert!(text.contains("Withdrawal 0, of 2 coins, is on its way back"), "{text}");
    let mine_and_read = async || {
        bridge.controls.mine(1).await.unwrap();
        client.quay.refresh().await.unwrap();
        client.quay.account(&account).await.unwrap().value.balance
    };
    until(mine_and_read, |it| *it > Amount::from_int_btc(2)).await;

    let amount = Amount::from_int_btc(2);
    let rate = client.quay.read(&keys::keelchain(&())).await.unwrap().value.unwrap().fee_rate;
    let idle = bridge.public.settings.quote(rate, Default::default(), &script, amount).unwrap();
    assert!(client.quote_without_deadline(&script, amount).await.unwrap() > idle + idle / 4);
    succeed(node, &format!("withdraw 2 {home} --again")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_payment_is_judged_by_its_key_and_never_by_another_bridges_request() {
    let ((site, client), node) = (started().await, first(LENDER));
    let (key, amount) = (lender::account_key(&secret(&site, node)), Amount::from_int_btc(3));
    let to = operator::account_key(&secret(&site, first(OPERATOR))).id();
    let payee = AccountAddress::new(to, true);
    let send = || command(&site, node, &format!("send 3 {payee}"));
    let folder = lender::Config::load(&site.config(node)).unwrap().data_dir;
    let note = Unreported::of(&folder, &format!("send {amount} {payee}"));
    let received = async || {
        client.quay.refresh().await.unwrap();
        client.quay.account(&to).await.unwrap().value.balance
    };

    let before = received().await;
    let now_ms = client.quay.account(&to).await.unwrap().evidence.head.header.time_ms;
    let expired = (Nonce(7), Expiry((now_ms / 1_000 - 60).try_into().unwrap()));
    let (fee, action) = (client.quay.network().fee, Action::transfer(to, amount));
    note.keep(&key.sign_until(NetworkId([1; 32]), expired, fee, action)).unwrap();
    let (is_sent, text) = run(&mut send()).await;
    assert!(!is_sent && text.contains("another bridge"), "{text}");
    assert_eq!(received().await, before);
    note.forget().unwrap();

    // A refounding carries this row over, and nothing else that shows the payment.
    interrupt(send()).await;
    let row = note.read::<PaymentKey>().unwrap().unwrap().row(key.id());
    assert!(run(&mut send()).await.0);
    assert_eq!(received().await, before + amount);
    assert!(client.quay.read(&row).await.unwrap().value.is_some());
}

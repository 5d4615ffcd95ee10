//! The books on the command line, and taking profit.

use std::process::Stdio;

use ::books::{Item, Statement};
use bitcoin::{Address, Amount, TxOut};
use harness::bridge::{Blueprint, LENDER, OPERATOR, Wallets};
use harness::cluster::NodeId;
use quay_state::{bridge::BridgeAction, keys};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tx_graph::{OperatorId, output::KeyOutput};

use crate::operating::site::{FERRY, PATIENCE, Site, first, run, until};

const COIN: i64 = 100_000_000;

pub fn command(site: &Site, node: NodeId, line: &str) -> Command {
    let mut command = Command::new(FERRY);
    command.arg(node.role).args(line.split_whitespace()).arg("--config").arg(site.config(node));
    command
}

async fn statement(site: &Site, node: NodeId) -> Statement {
    let output = command(site, node, "books --json").output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_has_every_transaction_and_adds_up_to_the_statement() {
    const GIFTS: u64 = 25;
    let (site, node) = (Site::found(Blueprint::new(4, 2, 0, 500)).await, first(OPERATOR));
    let own = KeyOutput::wallet(site.bridge.public.roster.operators[&OperatorId(0)]);
    for nth in 1..=GIFTS {
        site.bridge.controls.fund(&[own.holding(Amount::from_int_btc(nth))]).await.unwrap();
    }
    site.bridge.start_nodes().await.unwrap();
    let export = async || command(&site, node, "books --csv").output().await.unwrap();
    // Until its console answers, the command says that it does without.
    let output = until(export, |it| it.status.success() && it.stderr.is_empty()).await;
    let text = String::from_utf8(output.stdout).unwrap();
    assert!((1..=GIFTS).all(|nth| text.contains(&format!(",paid_in,{nth}\n"))), "{text}");
    let shown = statement(&site, node).await;
    assert_eq!(shown.entries.len(), 20);
    for (name, item) in [("wallet", Item::Wallet), ("paid_in", Item::PaidIn), ("bond", Item::Bond)]
    {
        let cells = text.lines().filter_map(|line| line.split_once(&format!(",{name},")));
        let coins = cells
            .map(|it| bitcoin::SignedAmount::from_str_in(it.1, bitcoin::Denomination::Bitcoin));
        assert_eq!(coins.map(|it| it.unwrap().to_sat()).sum::<i64>(), shown.get(item), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_reads_its_books_takes_profit_and_sees_what_holds_up_its_exit() {
    let blueprint = Blueprint { lenders: 1, ..Blueprint::new(4, 2, 0, 500) };
    let (site, wallet) =
        (Site::found(blueprint).await, Wallets::refund_key(0).x_only_public_key().0);
    let (bridge, owner) = (&site.bridge, KeyOutput::wallet(wallet));
    bridge.start_nodes().await.unwrap();
    let client = wallet::Bridge::new(bridge.public.clone()).unwrap();
    // The payer's own wallet, so that the user's output could be taken for change.
    let payee = KeyOutput::wallet(bridge.public.roster.operators[&OperatorId(0)]);
    let (script, amount) = (payee.script_pubkey().into(), Amount::from_sat(50_000_000));
    let withdrawal = BridgeAction::Withdraw { script, amount, fee_max: amount / 100 };
    let request =
        client.quay.signer(Wallets::key(0)).sign(bridge.blueprint.quay_fee, withdrawal.into());
    assert!(client.quay.submit(request).await.unwrap().value.is_accepted());
    let mine_and_read = async |node| {
        bridge.controls.mine(1).await.unwrap();
        statement(&site, node).await
    };
    let payer = async || {
        for node in bridge.cluster.nodes_of(OPERATOR) {
            if mine_and_read(node).await.get(Item::Fronted) > 0 {
                return Some(node);
            }
        }
        None
    };
    let node = until(payer, Option::is_some).await.unwrap();
    let waits = |it: &Statement| it.due[0].what == "Credit that waits for a lot";
    let before = until(async || mine_and_read(node).await, waits).await;
    assert_eq!(before.get(Item::Fronted), COIN / 2);
    assert_eq!(before.get(Item::MovedOnQuay), before.get(Item::Bond));
    assert_eq!(before.get(Item::Owed), COIN / 2 + before.get(Item::Earned));
    assert_eq!(
        (before.due[0].units, before.due[0].block.is_some()),
        (before.get(Item::Owed), true)
    );
    let log = async || std::fs::read_to_string(bridge.cluster.folder_of(node).join("log")).unwrap();
    until(log, |log| log.contains("paid a batch, and is owed 0.500")).await;

    let address = Address::from_script(owner.script_pubkey(), keel_client::NETWORK).unwrap();
    let (is_sent, text) = run(&mut command(&site, node, &format!("send 999999 {address}"))).await;
    assert!(!is_sent && text.contains("has free now"), "{text}");
    let (is_sent, text) =
        run(&mut command(&site, node, &format!("send 200 {address} --no-wait"))).await;
    assert!(is_sent, "{text}");
    let after = until(async || mine_and_read(node).await, |it| it.get(Item::PaidOut) != 0).await;
    assert_eq!((after.get(Item::PaidOut), &*after.standing), (-200 * COIN, "sitting"));
    assert_eq!(after.capital() - after.profit(), before.capital() - before.profit() - 200 * COIN);
    let aside = keys::coins_aside(&OperatorId(node.index as u16));
    let aside = client.quay.read(&aside).await.unwrap().value.unwrap();
    let sent = after.entries.iter().find(|it| it.what == "Sent").unwrap().txid.unwrap();
    let sent = bridge.keelchain.transaction(sent).await.unwrap().unwrap().transaction;
    assert!(sent.input.iter().all(|it| aside.contains(&it.previous_output)));

    // As if the bridge were two weeks younger than the key's coins.
    let (founded_at, policy) = (bridge.founded_on.height + 2_016u32, operator::Policy::default());
    let id = OperatorId(node.index as u16);
    let mut late = operator::Bookkeeper::new(id, policy, founded_at, bridge.keelchain.clone());
    let (state, height) = follower::download_newest(&client.quay).await.unwrap();
    let late = late.statement(&state, height).await.unwrap();
    assert!(late.notes[0].starts_with("The books start after"), "{late}");
    assert!((1..after.get(Item::PaidIn)).contains(&late.get(Item::PaidIn)), "{late}");
    let unmoved = |it: &Statement| (it.profit(), it.get(Item::MovedOnQuay));
    assert_eq!(unmoved(&late), unmoved(&after));

    bridge.cluster.kill(&[node, first(LENDER)]);
    let unaided = statement(&site, node).await;
    assert_eq!((&unaided.holdings, &unaided.income), (&after.holdings, &after.income));
    assert_eq!(statement(&site, first(LENDER)).await.capital(), 2_500 * COIN);
    assert!(run(&mut command(&site, node, "leave")).await.0);
    let (_, text) = run(&mut command(&site, node, "books")).await;
    let ties = ["Keep its node running", "Lots that ", "Receipts, which its node cashes"];
    assert!(ties.iter().all(|tie| text.contains(tie)), "{text}");
}

/// Runs a command whose output can't be written, so that it pays and ends before it has said so.
pub async fn interrupt(mut command: Command) {
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!command.stdout(full).status().await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn taking_profit_pays_once_if_it_is_interrupted_and_run_again() {
    let site = Site::found(Blueprint { lenders: 1, ..Blueprint::new(4, 2, 0, 500) }).await;
    let (bridge, [operator, lender]) = (&site.bridge, [OPERATOR, LENDER].map(first));
    bridge.start_nodes().await.unwrap();
    let client = wallet::Bridge::new(bridge.public.clone()).unwrap();
    let script = KeyOutput::wallet(Wallets::refund_key(0).x_only_public_key().0);
    let script = script.script_pubkey().to_owned();
    let address = Address::from_script(&script, keel_client::NETWORK).unwrap();
    let key_file = bridge.cluster.folder_of(operator).join(harness::cluster::KEY_FILE);
    let account =
        operator::account_key(&node_runtime::Secret::unlock(&key_file, true).unwrap()).id();
    let balance = async || {
        client.quay.refresh().await.unwrap();
        client.quay.account(&account).await.unwrap().value.balance
    };

    // The node would race `send` for the coins, all of which it merges as it starts.
    bridge.cluster.kill(&[operator]);
    let own = KeyOutput::wallet(bridge.public.roster.operators[&OperatorId(0)]);
    bridge.controls.fund(&vec![own.holding(Amount::from_int_btc(8)); 8]).await.unwrap();

    let (before, payee) = (balance().await, quay_state::AccountAddress::new(account, true));
    for (node, line) in [
        (lender, format!("send 3 {payee}")),
        (operator, format!("withdraw 1 {address}")),
        (operator, format!("send 7 {address} --no-wait")),
    ] {
        interrupt(command(&site, node, &line)).await;
        let (is_sent, text) = run(&mut command(&site, node, &line)).await;
        assert!(is_sent, "{text}");
        // As by a caller whose timeout fired while that run was exiting.
        let retry = command(&site, node, &line).output().await.unwrap();
        assert_eq!(retry.status.code(), Some(3), "{retry:?}");
    }
    assert!(balance().await < before + Amount::from_int_btc(3), "the lender paid twice");
    assert_eq!(client.withdrawals_of(&account, 9).await.unwrap().len(), 1);
    let arriving = client.arriving(script).await.unwrap();
    assert_eq!(arriving.iter().filter(|it| it.1 == Amount::from_int_btc(7)).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn profit_that_keelchain_drops_is_sent_again_and_reported_only_once_buried() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, operator) = (&site.bridge, first(OPERATOR));
    let (keelchain, controls) = (&bridge.keelchain, &bridge.controls);
    bridge.start_nodes().await.unwrap();
    // The node would race the command for the coins that it sets aside.
    bridge.cluster.kill(&[operator]);
    let own = KeyOutput::wallet(bridge.public.roster.operators[&OperatorId(0)]);
    controls.fund(&[own.holding(Amount::from_int_btc(8))]).await.unwrap();
    let script = KeyOutput::wallet(Wallets::refund_key(0).x_only_public_key().0);
    let script = script.script_pubkey().to_owned();
    let line = format!("send 7 {}", Address::from_script(&script, keel_client::NETWORK).unwrap());
    let mut send = command(&site, operator, &line);
    let mut send = send.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(send.stdout.take().unwrap()).lines();
    let said = lines.next_line().await.unwrap().unwrap();
    assert!(!said.starts_with("Sent"), "it reports a payment that Keelchain can drop");
    let txid = said.split(' ').find_map(|word| word.parse().ok()).unwrap();
    let (is_sent, text) = run(&mut command(&site, operator, &line)).await;
    assert!(!is_sent && text.contains("still running"), "{text}");

    site.lose_the_mempool().await;
    until(async || keelchain.transaction(txid).await.ok().flatten().is_some(), |it| *it).await;
    controls.mine(bridge.public.settings.params.burial_blocks.into()).await.unwrap();
    assert!(tokio::time::timeout(PATIENCE, send.wait()).await.unwrap().unwrap().success());
    assert!(lines.next_line().await.unwrap().unwrap().starts_with("Sent 7"));
    assert_eq!(keelchain.scan(&[script]).await.unwrap().unspents.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn profit_is_sent_anew_only_once_a_rival_spend_of_its_coins_is_buried() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, operator) = (&site.bridge, first(OPERATOR));
    let (keelchain, controls) = (&bridge.keelchain, &bridge.controls);
    bridge.start_nodes().await.unwrap();
    let client = wallet::Bridge::new(bridge.public.clone()).unwrap();
    let key_file = bridge.cluster.folder_of(operator).join(harness::cluster::KEY_FILE);
    let keypair = cosigner::keypair(&node_runtime::Secret::unlock(&key_file, true).unwrap());
    let own = KeyOutput::wallet(keypair.x_only_public_key().0);
    let script = KeyOutput::wallet(Wallets::refund_key(0).x_only_public_key().0);
    let script = script.script_pubkey().to_owned();
    let line = format!(
        "send 7 {} --no-wait --again",
        Address::from_script(&script, keel_client::NETWORK).unwrap()
    );
    // The node would race the command for the coins that it sets aside.
    bridge.cluster.kill(&[operator]);
    let float = TxOut { value: Amount::from_int_btc(8), script_pubkey: own.script_pubkey().into() };
    controls.fund(&vec![float; 8]).await.unwrap();
    let send = async || run(&mut command(&site, operator, &line)).await;
    let mine_instead = async |depth, transaction| {
        let conflicts = vec![transaction];
        controls.reorg(&keel_client::Reorg { depth, conflicts, ..<_>::default() }).await.unwrap();
    };
    // As the node does when fees rise, though into pieces that the next payment won't choose.
    let interrupt_and_take_back = async || {
        interrupt(command(&site, operator, &line)).await;
        let sent = client.arriving(script.clone()).await.unwrap()[0].0.txid;
        let sent = keelchain.transaction(sent).await.unwrap().unwrap().transaction;
        let outpoint = sent.input[0].previous_output;
        let parent = keelchain.transaction(outpoint.txid).await.unwrap().unwrap().transaction;
        let coin = tx_graph::Coin { outpoint, value: parent.output[outpoint.vout as usize].value };
        let fee_rate = keelchain.fee_rate().await.unwrap();
        let half = TxOut { value: coin.value / 2, script_pubkey: own.script_pubkey().into() };
        let back = tx_graph::Payment { funding: vec![coin], outputs: vec![half], fee_rate };
        controls.mine(1).await.unwrap();
        mine_instead(1, back.draft(&own).unwrap().sign(&keypair).unwrap().finish().unwrap()).await;
        sent
    };
    let payments = async || {
        controls.mine(1).await.unwrap();
        keelchain.scan(std::slice::from_ref(&script)).await.unwrap().unspents.len()
    };

    let earlier = interrupt_and_take_back().await;
    let (_, text) = send().await;
    mine_instead(2, earlier).await;
    assert_eq!(payments().await, 1, "it was paid twice");
    assert!(text.contains("spends the same coins"), "{text}");
    let (is_sent, text) = send().await;
    assert!(is_sent && text.contains("An earlier run sent"), "{text}");

    interrupt_and_take_back().await;
    controls.mine(4).await.unwrap();
    let (is_sent, text) = send().await;
    assert!(is_sent, "{text}");
    assert_eq!(payments().await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_withdrawal_of_profit_is_reported_though_fees_have_changed() {
    let site = Site::found(Blueprint { lenders: 1, ..Blueprint::new(4, 2, 0, 500) }).await;
    let (bridge, [operator, lender]) = (&site.bridge, [OPERATOR, LENDER].map(first));
    bridge.start_nodes().await.unwrap();
    let client = wallet::Bridge::new(bridge.public.clone()).unwrap();
    let key_file = bridge.cluster.folder_of(operator).join(harness::cluster::KEY_FILE);
    let account =
        operator::account_key(&node_runtime::Secret::unlock(&key_file, true).unwrap()).id();
    let payee = quay_state::AccountAddress::new(account, true);
    assert!(run(&mut command(&site, lender, &format!("send 3 {payee}"))).await.0);

    let before = client.seen_by_quay().await.unwrap().fee_rate;
    interrupt(command(&site, operator, "withdraw 1")).await;
    bridge.controls.set_strangers(2.0, 5.0).await.unwrap();
    let mine_and_read = async || {
        bridge.controls.mine(1).await.unwrap();
        client.seen_by_quay().await.unwrap().fee_rate
    };
    until(mine_and_read, |rate| *rate != before).await;
    let (is_sent, text) = run(&mut command(&site, operator, "withdraw 1")).await;
    assert!(is_sent && text.contains("Withdrawal 0 pays"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_operator_is_told_why_it_cant_leave() {
    let site = Site::found(Blueprint::new(4, 1, 0, 500)).await;
    site.bridge.start_nodes().await.unwrap();
    let output = command(&site, first(OPERATOR), "leave").output().await.unwrap();
    let refusal = String::from_utf8_lossy(&output.stderr);
    assert!(refusal.contains("another must join first"), "{refusal}");
}

//! How the owner of a key gets its coins out.

use std::process::Stdio;

use bitcoin::{Address, Amount, FeeRate, Txid};
use harness::bridge::{Blueprint, OPERATOR, SEQUENCER, Wallets};
use harness::cluster::KEY_FILE;
use node_runtime::Secret;
use quay_state::{AccountAddress, AccountKey, Action, bridge::BridgeAction, keys};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tx_graph::{Coin, Draft, OperatorId, Payment, output::KeyOutput};

use crate::operating::site::{FERRY, PATIENCE, Site, first, run, until};
use crate::operating::status::claim_falsely;

/// Has the first operator pay a withdrawal, so that it has a receipt to cash, and stops every operator.
async fn earn_a_receipt(site: &Site) {
    let (bridge, public) = (&site.bridge, &site.bridge.public);
    let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
    bridge.cluster.kill(&bridge.cluster.nodes_of(OPERATOR)[1..]);
    let payee = KeyOutput::wallet(Wallets::refund_key(0).x_only_public_key().0);
    let (script, amount) = (payee.script_pubkey().into(), Amount::ONE_BTC / 2);
    let withdrawal = BridgeAction::Withdraw { script, amount, fee_max: amount / 100 };
    let request = quay.signer(Wallets::key(0)).sign(bridge.blueprint.quay_fee, withdrawal.into());
    assert!(quay.submit(request).await.unwrap().value.is_accepted());
    let receipts = KeyOutput::receipt(public.roster.operators[&OperatorId(0)]);
    let mine_and_look = async || {
        bridge.controls.mine(1).await.unwrap();
        bridge.keelchain.scan(&[receipts.script_pubkey().into()]).await.unwrap().unspents.len()
    };
    until(mine_and_look, |receipts| *receipts > 0).await;
    bridge.cluster.kill(&[first(OPERATOR)]);
}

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

    earn_a_receipt(&site).await;
    claim_falsely(&site).await;
    controls.mine(public.settings.params.burial_blocks.into()).await.unwrap();
    let row = keys::operators(&OperatorId(0));
    let seat = async || quay.read(&row).await.ok().and_then(|it| it.value);
    until(seat, |it| it.as_ref().is_some_and(|it| it.ejected)).await;

    let had = held(&own).await;
    assert!(held(&own[1..2]).await > Amount::ONE_BTC);
    assert!(!operator("cash --no-wait").await.starts_with("Cashing 0 "));
    operator(&format!("drain {address} --no-wait")).await;
    controls.mine(1).await.unwrap();
    assert_eq!(held(&own[1..]).await, Amount::ZERO, "left in stake outputs and receipts");
    operator(&format!("drain {address} --no-wait")).await;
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

/// A command of the first operator's that waits for its transaction.
struct Waiting {
    child: Child,
    output: BufReader<ChildStdout>,
    txid: Txid,
}

impl Waiting {
    async fn start(site: &Site, line: &str) -> Self {
        let mut command = Command::new(FERRY);
        command.arg("operator").args(line.split(' ')).arg("--config");
        command.arg(site.config(first(OPERATOR))).stdout(Stdio::piped()).kill_on_drop(true);
        let (mut child, mut said) = (command.spawn().unwrap(), String::new());
        let mut output = BufReader::new(child.stdout.take().unwrap());
        output.read_line(&mut said).await.unwrap();
        assert!(said.starts_with("Waiting"), "it reports what Keelchain can drop: {said}");
        let txid = said.split(' ').find_map(|word| word.parse().ok()).unwrap();
        let waiting = Self { child, output, txid };
        waiting.until_sent(site).await;
        waiting
    }

    async fn until_sent(&self, site: &Site) {
        let look = async || site.bridge.keelchain.transaction(self.txid).await.ok().flatten();
        until(async || look().await.is_some(), |is_sent| *is_sent).await;
    }

    /// Has a reorg drop its transaction for good, and waits until another spends the same coin.
    async fn bar(&self, site: &Site) {
        let (keelchain, controls) = (&site.bridge.keelchain, &site.bridge.controls);
        let sent = keelchain.transaction(self.txid).await.unwrap().unwrap().transaction;
        controls.mine(1).await.unwrap();
        let reorg = keel_client::Reorg { depth: 1, drop: vec![self.txid], ..<_>::default() };
        controls.reorg(&reorg).await.unwrap();
        let coin = [sent.input[0].previous_output];
        until(async || keelchain.spenders(&coin).await.unwrap()[0].is_some(), |it| *it).await;
    }

    /// Mines until the command may end, and returns its report.
    async fn bury(mut self, site: &Site) -> String {
        let (bridge, mut said) = (&site.bridge, String::new());
        assert!(self.child.try_wait().unwrap().is_none(), "it ended before a block came");
        bridge.controls.mine(bridge.public.settings.params.burial_blocks.into()).await.unwrap();
        assert!(
            tokio::time::timeout(PATIENCE, self.child.wait()).await.unwrap().unwrap().success()
        );
        self.output.read_to_string(&mut said).await.unwrap();
        said
    }
}

/// It is dropped twice, the second time for a block in which the key's node has spent one of the coins.
#[tokio::test(flavor = "multi_thread")]
async fn what_drain_reports_as_sent_outlasts_a_restart_of_keelchain() {
    let site = with_one_ejected().await;
    let (keelchain, controls) = (&site.bridge.keelchain, &site.bridge.controls);
    let file = site.bridge.cluster.folder_of(first(OPERATOR)).join(KEY_FILE);
    let keypair = cosigner::keypair(&Secret::unlock(&file, true).unwrap());
    let own = KeyOutput::wallet(keypair.x_only_public_key().0);
    let coins_of = async |output: &KeyOutput| {
        keelchain.scan(&[output.script_pubkey().into()]).await.unwrap().unspents
    };
    let safe = KeyOutput::wallet(Wallets::refund_key(1).x_only_public_key().0);
    let address = Address::from_script(safe.script_pubkey(), keel_client::NETWORK).unwrap();
    let drain = Waiting::start(&site, &format!("drain {address}")).await;
    site.lose_the_mempool().await;
    drain.until_sent(&site).await;

    let largest = coins_of(&own).await.into_iter().max_by_key(|it| it.output.value).unwrap();
    let coin = Coin { outpoint: largest.outpoint, value: largest.output.value };
    let (outputs, fee_rate) = (vec![own.holding(coin.value / 2)], keelchain.fee_rate().await);
    let split = Payment { funding: vec![coin], outputs, fee_rate: fee_rate.unwrap() };
    let split = split.draft(&own).unwrap().sign(&keypair).unwrap().finish().unwrap();
    let piece = bitcoin::OutPoint::new(split.compute_txid(), 0);
    controls.mine(1).await.unwrap();
    let reorg = keel_client::Reorg { depth: 1, conflicts: vec![split], ..<_>::default() };
    controls.reorg(&reorg).await.unwrap();
    until(async || keelchain.spenders(&[piece]).await.unwrap()[0].is_some(), |it| *it).await;

    let said = drain.bury(&site).await;
    let paid: Amount = coins_of(&safe).await.iter().map(|it| it.output.value).sum();
    let paid = paid.display_in(bitcoin::Denomination::Bitcoin);
    assert!(said.starts_with(&format!("Sent {paid} coins.")), "{said}");
    assert!(coins_of(&own).await.is_empty(), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_ends_though_a_reorg_bars_its_txid() {
    let site = with_one_ejected().await;
    let safe = KeyOutput::wallet(Wallets::refund_key(1).x_only_public_key().0);
    let address = Address::from_script(safe.script_pubkey(), keel_client::NETWORK).unwrap();
    let drain = Waiting::start(&site, &format!("drain {address}")).await;
    drain.bar(&site).await;
    let said = drain.bury(&site).await;
    let paid = site.bridge.keelchain.scan(&[address.script_pubkey()]).await.unwrap().unspents;
    let paid = paid[0].output.value.display_in(bitcoin::Denomination::Bitcoin);
    assert!(said.starts_with(&format!("Sent {paid} coins.")), "{said}");
}

/// A reorg then bars its txid too.
#[tokio::test(flavor = "multi_thread")]
async fn what_cash_reports_as_cashed_outlasts_a_restart_of_keelchain() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    let (bridge, public) = (&site.bridge, &site.bridge.public);
    bridge.start_nodes().await.unwrap();
    let receipts = KeyOutput::receipt(public.roster.operators[&OperatorId(0)]);
    let receipts = [receipts.script_pubkey().into()];
    let unspent = async || bridge.keelchain.scan(&receipts).await.unwrap().unspents;
    earn_a_receipt(&site).await;
    // Its node may have stopped before it made a coin that is small enough to pay fees with.
    let own = KeyOutput::wallet(public.roster.operators[&OperatorId(0)]);
    bridge.controls.fund(&[own.holding(Amount::ONE_BTC / 20)]).await.unwrap();
    bridge.controls.mine(public.settings.params.burial_blocks.into()).await.unwrap();
    let row = keys::receipts(&(OperatorId(0), unspent().await[0].outpoint));
    // The command may ask any sequencer, and one that lacks the row would leave it nothing to cash.
    for url in bridge.cluster.nodes_of(SEQUENCER).into_iter().map(|it| bridge.cluster.url(it)) {
        let one = quay_client::Client::new(public.network.clone(), [url]).unwrap();
        until(async || one.read(&row).await.ok().and_then(|it| it.value), Option::is_some).await;
    }

    let cash = Waiting::start(&site, "cash").await;
    site.lose_the_mempool().await;
    cash.until_sent(&site).await;
    cash.bar(&site).await;
    let said = cash.bury(&site).await;
    assert!(said.starts_with("Cashed 0.5") && unspent().await.is_empty(), "{said}");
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
    drain.args(["operator", "drain", &address.to_string(), "--no-wait", "--config"]);
    let (is_success, said) = run(drain.arg(site.config(node))).await;
    assert!(is_success, "{said}");
    controls.mine(2).await.unwrap();
    let left = keelchain.scan(&own.map(|it| it.script_pubkey().into())).await.unwrap().unspents;
    assert!(left.iter().all(|it| it.output.value == params::DUST_VALUE), "{said}");
}

/// The stuck transaction is what `drain` signs for a key that is gone, before fees rise.
#[tokio::test(flavor = "multi_thread")]
async fn dust_at_the_receipt_script_keeps_no_stuck_drain_from_being_replaced() {
    let site = with_one_ejected().await;
    let (keelchain, controls) = (&site.bridge.keelchain, &site.bridge.controls);
    let file = site.bridge.cluster.folder_of(first(OPERATOR)).join(KEY_FILE);
    let keypair = cosigner::keypair(&Secret::unlock(&file, true).unwrap());
    let key = keypair.x_only_public_key().0;
    let held = [
        (KeyOutput::wallet(key), Amount::ONE_BTC),
        (KeyOutput::receipt(key), Amount::from_sat(1_000)),
    ];
    let outputs = Vec::from_iter(held.iter().map(|(output, value)| output.holding(*value)));
    let outpoints = controls.fund(&outputs).await.unwrap();
    let inputs = (held.iter().zip(&outpoints)).map(|((output, value), outpoint)| {
        output.spend(Coin { outpoint: *outpoint, value: *value })
    });
    let safe = KeyOutput::wallet(Wallets::refund_key(1).x_only_public_key().0);
    let low = FeeRate::from_sat_per_kwu(keelchain.fee_rate().await.unwrap().to_sat_per_kwu() / 2);
    let stuck = Draft::emptying(inputs.collect(), safe.script_pubkey(), low).unwrap();
    let stuck = stuck.sign(&keypair).unwrap().finish().unwrap();
    keelchain.send(&stuck).await.unwrap();

    let address = Address::from_script(safe.script_pubkey(), keel_client::NETWORK).unwrap();
    let mut drain = Command::new(FERRY);
    drain.args(["operator", "drain", &address.to_string(), "--no-wait", "--config"]);
    let (is_success, said) = run(drain.arg(site.config(first(OPERATOR)))).await;
    assert!(is_success, "{said}");
    let spenders = keelchain.spenders(&outpoints).await.unwrap();
    let spender = spenders[0].as_ref().unwrap().txid;
    assert_ne!(spender, stuck.compute_txid(), "it was taken for a Cash: {said}");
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

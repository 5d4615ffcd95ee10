//! A lender's process, against a Keelchain that mines on demand.

use std::time::Duration;

use bitcoin::{Amount, OutPoint};
use harness::bridge::{Blueprint, KEELCHAIN_NODE, LENDER, Wallets};
use harness::cluster::Disk;
use quay_state::bridge::{Advance, BridgeAction};
use quay_state::{AccountAddress, keys};
use tokio::process::Command;
use tx_graph::{DepositTerms, RosterId, output::DepositOutput};

use crate::operating::doctor::{doctor, failures};
use crate::operating::site::{FERRY, PATIENCE, Site, first, run, until};

/// Several of the lender's looks at both ledgers.
const TIME_TO_ACT: Duration = Duration::from_secs(2);

struct Customer {
    site: Site,
    client: wallet::Bridge,
    terms: DepositTerms,
}

impl Customer {
    async fn new() -> Self {
        let site = Site::found(Blueprint { lenders: 1, ..Blueprint::new(4, 2, 0, 500) }).await;
        site.start().await;
        let client = wallet::Bridge::new(site.bridge.public.clone()).unwrap();
        let (key, refund_key) = (Wallets::key(0), Wallets::refund_key(0).x_only_public_key().0);
        let terms = DepositTerms { fast: true, ..DepositTerms::new(key.id().0, refund_key) };
        let opening = BridgeAction::open(RosterId(0), terms);
        let opening = client.quay.signer(key).sign(Amount::ZERO, opening.into());
        client.quay.submit(opening).await.unwrap();
        Self { site, client, terms }
    }

    /// Returns once it has one confirmation, and its Sweep is in the mempool.
    async fn deposit(&self, coins: u64) -> OutPoint {
        let (bridge, roster_version) =
            (&self.site.bridge, self.client.roster(RosterId(0)).await.unwrap());
        let output = DepositOutput::new(roster_version.context().unwrap(), &self.terms);
        let paid =
            bridge.controls.fund(&[output.holding(Amount::from_int_btc(coins))]).await.unwrap();
        until(async || bridge.keelchain.spenders(&paid).await.unwrap()[0], Option::is_some).await;
        paid[0]
    }

    async fn advance(&self, deposit: OutPoint) -> Option<Advance> {
        self.client.quay.read(&keys::deposits(&deposit)).await.unwrap().value?.advance
    }

    async fn assert_is_not_advanced(&self, deposit: OutPoint) {
        tokio::time::sleep(TIME_TO_ACT).await;
        assert_eq!(self.advance(deposit).await, None);
    }

    async fn restart_lender(&self, configure: impl FnOnce(String) -> String) {
        let (file, cluster) = (self.site.config(first(LENDER)), &self.site.bridge.cluster);
        std::fs::write(&file, configure(std::fs::read_to_string(&file).unwrap())).unwrap();
        cluster.start(&[first(LENDER)], Disk::Empty).unwrap();
        until(
            async || cluster.health(first(LENDER)).await.ok().map(|it| it.ready),
            |it| *it == Some(true),
        )
        .await;
    }

    async fn until_alarm(&self) {
        let health = async || self.site.bridge.cluster.health(first(LENDER)).await.unwrap().alarms;
        until(health, |alarms| alarms.contains_key("advance_lost")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lender_advances_only_what_its_own_keelchain_node_bears_out() {
    let (customer, other) =
        (Customer::new().await, Site::found(Blueprint::new(4, 2, 0, 500)).await);
    let config = customer.site.config(first(LENDER));
    until(async || failures(&mut doctor(&config)).await, Vec::is_empty).await;
    other.bridge.controls.mine(20).await.unwrap();
    let [own, other] = [&customer.site, &other].map(|it| it.bridge.cluster.url(KEELCHAIN_NODE));
    customer.restart_lender(|text| text.replace(&own, &other)).await;
    let deposit = customer.deposit(1).await;
    customer.assert_is_not_advanced(deposit).await;
    customer.restart_lender(|text| text.replace(&other, &own)).await;
    until(async || customer.advance(deposit).await, Option::is_some).await;

    let mut send = Command::new(FERRY);
    let owner = AccountAddress::new(Wallets::key(0).id(), true).to_string();
    let (is_sent, text) =
        run(send.args(["lender", "send", "2000", &owner, "--config"]).arg(config)).await;
    assert!(is_sent && text.contains("holds 499.0"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lender_stops_at_a_loss_even_on_an_empty_disk_until_its_owner_accepts_it() {
    let customer = Customer::new().await;
    let (lost, bridge) = (customer.deposit(1).await, &customer.site.bridge);
    let at = until(async || customer.advance(lost).await, Option::is_some).await.unwrap().at;
    let reorg = keel_client::Reorg { depth: 1, drop: vec![lost.txid], ..Default::default() };
    bridge.controls.reorg(&reorg).await.unwrap();
    bridge.controls.mine(11).await.unwrap();
    customer.until_alarm().await;

    customer.restart_lender(|text| text).await;
    customer.until_alarm().await;
    let deposit = customer.deposit(2).await;
    customer.assert_is_not_advanced(deposit).await;

    let accepted = format!("losses_accepted_until = {}", at.0);
    customer.restart_lender(|text| text.replace("losses_accepted_until = 0", &accepted)).await;
    until(async || customer.advance(deposit).await, Option::is_some).await;
    bridge.cluster.wait_ready(&[first(LENDER)], PATIENCE).await.unwrap();
}

//! Invoices meet every fate while two copies of the service are killed, paused, emptied and restored,
//! as a seed chooses. Each ends in its one true state on every copy, and each credit is told once.
//!
//! `INVOICES_SEED` and `INVOICES_STEPS` choose another run.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::http::{HeaderMap, StatusCode};
use harness::bridge::Wallets;
use keel_client::MiningPace;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    faults::setting,
    firm::{Firm, Server, expiry_in, payee, run_sql, until},
};

const AMOUNT: u64 = 1_000_000;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    OnQuay,
    OnKeelchain,
    Short,
    ToppedUp,
    OnBothLedgers,
    Late,
    Reorged,
    ReorgedAndPaidAgain,
    Abandoned,
}

impl Fate {
    const ALL: [Self; 9] = [
        Self::OnQuay,
        Self::OnKeelchain,
        Self::Short,
        Self::ToppedUp,
        Self::OnBothLedgers,
        Self::Late,
        Self::Reorged,
        Self::ReorgedAndPaidAgain,
        Self::Abandoned,
    ];

    /// The state that the invoice must end in, and the values of its credits.
    fn truth(self) -> (&'static str, &'static [u64]) {
        match self {
            Self::OnQuay | Self::OnKeelchain | Self::ReorgedAndPaidAgain => ("paid", &[AMOUNT]),
            Self::Short => ("underpaid", &[AMOUNT / 2]),
            Self::ToppedUp => ("paid", &[AMOUNT / 2, AMOUNT / 2]),
            Self::OnBothLedgers => ("overpaid", &[AMOUNT, AMOUNT]),
            Self::Late => ("late", &[AMOUNT]),
            Self::Reorged => ("new", &[]),
            Self::Abandoned => ("expired", &[]),
        }
    }
}

/// Each event that the shop's webhook has taken, by its id.
type Events = Arc<Mutex<BTreeMap<String, Value>>>;

/// Starts a receiver that declines every seventh call, and returns its URL.
fn receiver(events: Events) -> String {
    let calls = Arc::new(Mutex::new(0));
    let take = async move |headers: HeaderMap, axum::Json(event): axum::Json<Value>| {
        let mut calls = calls.lock().unwrap();
        *calls += 1;
        if *calls % 7 == 0 {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        let id = headers["webhook-id"].to_str().unwrap().to_owned();
        events.lock().unwrap().entry(id).or_insert(event);
        StatusCode::OK
    };
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(take);
    tokio::spawn(node_runtime::serve(listener, router, node_runtime::Shutdown::new()));
    url
}

struct Shop<'a> {
    firm: &'a Firm,
    dice: StdRng,
    options: String,
    servers: Vec<Server>,
    /// How many databases there have been. Each start takes a copy of a backup, or an empty one.
    files: u32,
    backups: Vec<String>,
    /// The feed as the shop has read it, by one cursor, from whichever copy was at hand.
    books: Vec<Value>,
}

impl Shop<'_> {
    fn any(&mut self) -> &Server {
        &self.servers[self.dice.random_range(0..2)]
    }

    fn new_file(&mut self) -> String {
        self.files += 1;
        self.firm.user.file(&format!("{}.sqlite", self.files))
    }

    async fn serve(&self, file: &str) -> Server {
        Server::start(&self.firm.user, &format!("--database {file} {}", self.options)).await
    }

    async fn fault(&mut self) {
        let (nth, moment) =
            (self.dice.random_range(0..2), Duration::from_millis(self.dice.random_range(0..300)));
        let own = self.servers[nth].about["database"].as_str().unwrap().to_owned();
        let file = match self.dice.random_range(0..6) {
            0 => own,
            1 => self.new_file(),
            2 if !self.backups.is_empty() => {
                let (file, backup) =
                    (self.new_file(), self.dice.random_range(0..self.backups.len()));
                std::fs::copy(&self.backups[backup], &file).map(|_| file).unwrap()
            }
            3 => {
                self.servers[nth].signal("STOP");
                sleep(moment).await;
                return self.servers[nth].signal("CONT");
            }
            _ => {
                let backup = self.new_file();
                run_sql(&own, format!("VACUUM INTO '{backup}'")).await;
                return self.backups.push(backup);
            }
        };
        self.servers[nth].process.kill().await.unwrap();
        self.servers[nth] = self.serve(&file).await;
    }

    async fn read_feed(&mut self) {
        let after = self.books.last().map_or(json!(0), |entry| entry["number"].clone());
        let page = self.any().api.get(&format!("/v1/feed?after={after}")).await;
        self.books.extend(page["entries"].as_array().unwrap_or_else(|| panic!("{page}")).clone());
    }

    /// Makes an invoice, has it meet its fate, and returns its order and its path.
    async fn sell(&mut self, step: u64, fate: Fate) -> (Value, String) {
        let expiry_s = match fate {
            Fate::Late => expiry_in(-3_600),
            Fate::Abandoned => expiry_in(1),
            _ => expiry_in(3_600),
        };
        let reference = format!("customer-{step}");
        let order = json!({ "key": format!("order-{step}"), "amount": AMOUNT, "expiry_s": expiry_s, "reference": reference });
        let path = self.any().api.invoice(&order).await;
        self.fault().await;
        let address = self.any().api.address_of(&path).await;
        self.fault().await;
        let (firm, id) = (self.firm, path.rsplit('/').next().unwrap());
        if matches!(fate, Fate::Reorged | Fate::ReorgedAndPaidAgain) {
            firm.town.bridge.controls.set_pace(MiningPace::OnDemand).await.unwrap();
            // With the same value the faucet would later make the very transaction that was dropped.
            let payment = firm.pay_in_mempool(&address, AMOUNT + 1).await;
            firm.town.bridge.controls.mine(1).await.unwrap();
            self.any().api.invoice_when(&path, "seen").await;
            self.fault().await;
            firm.reorg_out(payment).await;
            firm.town.bridge.start_mining().await.unwrap();
        }
        for (nth, value) in fate.truth().1.iter().enumerate() {
            match (fate, nth) {
                (Fate::OnQuay, _) | (Fate::OnBothLedgers, 1) => firm.receive(*value, id).await,
                _ => _ = firm.pay_in_mempool(&address, *value).await,
            }
            self.fault().await;
        }
        (order, path)
    }
}

/// The invoice without the dropped payments, which only the copies that saw them have.
fn lasting(mut invoice: Value) -> Value {
    invoice["payments"].as_array_mut().unwrap().retain(|payment| payment["state"] != "dropped");
    invoice
}

/// The values of those of `entries` that pay the invoice `id`.
fn credits<'a>(entries: impl IntoIterator<Item = &'a Value>, id: &Value) -> Vec<u64> {
    let own = entries.into_iter().filter(|entry| entry["invoice"] == *id);
    own.map(|entry| entry["change"].as_u64().unwrap() + entry["fee"].as_u64().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_invoice_ends_in_one_true_state_and_each_credit_is_told_once() {
    let (firm, events) = (Firm::start().await, Events::default());
    let (url, secret) = (receiver(events.clone()), firm.user.file("secret"));
    let mut shop = Shop {
        firm: &firm,
        dice: StdRng::seed_from_u64(setting("INVOICES_SEED", 0)),
        options: format!("--webhook-url {url} --webhook-secret-file {secret}"),
        servers: Vec::new(),
        files: 0,
        backups: Vec::new(),
        books: Vec::new(),
    };
    for _ in 0..2 {
        let file = shop.new_file();
        shop.servers.push(shop.serve(&file).await);
    }
    let steps = setting("INVOICES_STEPS", 18);
    let mut fates = Vec::from_iter(Fate::ALL.into_iter().cycle().take(steps as usize));
    fates.shuffle(&mut shop.dice);
    let (mut sales, mut refunds) = (Vec::new(), 0);
    for (step, fate) in (0..).zip(fates) {
        let (order, path) = shop.sell(step, fate).await;
        if fate == Fate::OnQuay {
            refunds += AMOUNT;
            for _ in 0..3 {
                let api = shop.any().api.clone();
                api.invoice_when(&path, "paid").await;
                let refund = api.post(&format!("{path}/refund"), json!({ "to": payee(0) })).await;
                assert_eq!(refund["order"]["amount"], AMOUNT, "{refund}");
                shop.fault().await;
            }
        }
        shop.read_feed().await;
        sales.push((fate, order, path));
    }

    let mut ends = Vec::new();
    for (fate, order, path) in &sales {
        let (state, values) = fate.truth();
        let is_true = |invoice: &Value| {
            invoice["state"] == state && invoice["received"] == values.iter().sum::<u64>()
        };
        let mut answers = BTreeSet::new();
        for server in &shop.servers {
            let invoice = until(async || Some(server.api.get(path).await).filter(is_true)).await;
            assert_eq!(
                [&invoice["key"], &invoice["reference"]],
                [&order["key"], &order["reference"]]
            );
            answers.insert(lasting(invoice).to_string());
        }
        assert_eq!(answers.len(), 1, "{fate:?}: {answers:?}");
        ends.push(answers.pop_first().unwrap().parse::<Value>().unwrap());
    }
    // An empty copy's very first answer is the true one.
    let file = shop.new_file();
    let empty = shop.serve(&file).await;
    for ((fate, order, path), end) in sales.iter().zip(&ends) {
        let first = until(async || {
            Some(empty.api.get(path).await).filter(|answer| answer["code"] != "unavailable")
        })
        .await;
        assert_eq!(lasting(first), *end, "{fate:?}");
        assert_eq!(empty.api.invoice(order).await, *path);
        if *fate == Fate::OnQuay {
            empty.api.post(&format!("{path}/refund"), json!({ "to": payee(0) })).await;
            empty
                .api
                .payout_when(end["refund_key"].as_str().unwrap(), |payout| {
                    payout["state"] == "paid"
                })
                .await;
            let to_payer = empty.api.post(&format!("{path}/refund"), json!({})).await;
            assert_eq!(to_payer["code"], "key_reused");
            let payer = firm.quay.network().address_of(Wallets::key(0).id());
            assert_eq!(end["payments"][0]["payer"], json!(payer));
        }
    }
    assert_eq!(firm.balance_of(payee(0)).await, refunds);

    let balance = firm.balance().await;
    for server in &shop.servers {
        until(async || (server.api.get("/v1/status").await["balance"] == balance).then_some(()))
            .await;
    }
    shop.read_feed().await;
    let booked: i64 = shop.books.iter().map(|entry| entry["change"].as_i64().unwrap()).sum();
    assert_eq!(booked, balance.cast_signed(), "the feed told a change twice, or never");
    for server in shop.servers.iter().chain([&empty]) {
        until(async || {
            (server.api.metric("ferry_wallet_queued_events").await == Some(0)).then_some(())
        })
        .await;
    }
    let events = events.lock().unwrap();
    let told = |kind: String| {
        events.values().filter(move |event| event["type"] == kind).map(|event| &event["data"])
    };
    for ((fate, ..), end) in sales.iter().zip(&ends) {
        let (id, (state, values)) = (&end["id"], fate.truth());
        assert_eq!(credits(&shop.books, id), values, "the feed, for {fate:?}");
        assert_eq!(credits(told("entry".into()), id), values, "the webhook, for {fate:?}");
        let times = |state: &str| {
            told(format!("invoice.{state}")).filter(|invoice| invoice["id"] == *id).count()
        };
        assert!(
            values.is_empty() || times(state) == 1,
            "{fate:?} was told as {state} {} times",
            times(state)
        );
        assert!(
            matches!(state, "paid" | "overpaid") || times("paid") == 0,
            "{fate:?} was told as paid"
        );
    }
}

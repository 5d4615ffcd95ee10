//! A bridge with an indexer, and a firm that has 1.5 coins on Quay.

use std::time::Duration;

use bitcoin::{Address, Amount, OutPoint, TxOut, address::NetworkUnchecked};
use harness::{
    bridge::{PUBLIC_FILE, Wallets},
    playground,
};
use keel_client::Reorg;
use quay_state::{AccountAddress, AccountKey, Action, transfer_fee};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
};
use wallet::Public;

use crate::wallet::user::{PATIENCE, Town, User};

pub const FUNDS: u64 = 150_000_000;
pub const ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

pub struct Firm {
    pub town: Town,
    pub user: User,
    pub quay: quay_client::Client,
}

/// A running `ferry wallet serve`.
pub struct Server {
    pub process: Child,
    pub api: Api,
    /// What it printed as it started.
    pub about: Value,
}

#[derive(Clone)]
pub struct Api {
    url: String,
    pub token: String,
    http: reqwest::Client,
}

pub fn payee(nth: u8) -> AccountAddress {
    AccountAddress::new(AccountKey::from_seed([200 + nth; 32]).id(), true)
}

/// As a policy names it.
pub fn key_of(user: &User) -> AccountAddress {
    AccountAddress::new(user.key().public_key(), true)
}

#[track_caller]
pub fn until<T>(look: impl AsyncFn() -> Option<T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    let poll = async move {
        loop {
            match look().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    async move {
        let found = tokio::time::timeout(PATIENCE, poll).await;
        found.unwrap_or_else(|_| panic!("the wait at {caller} never ended"))
    }
}

fn output_to(address: &Value, units: u64) -> TxOut {
    let address: Address<NetworkUnchecked> = serde_json::from_value(address.clone()).unwrap();
    TxOut {
        value: Amount::from_sat(units),
        script_pubkey: address.assume_checked_ref().script_pubkey(),
    }
}

/// So many seconds from now, in seconds of Unix time.
pub fn expiry_in(seconds: i64) -> u64 {
    (quay_client::wall_clock_ms() / 1_000).saturating_add_signed(seconds)
}

impl Firm {
    pub async fn start() -> Self {
        Self::within(Town::start().await).await
    }

    pub async fn within(town: Town) -> Self {
        playground::start_relay(&town.bridge).await.unwrap();
        let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
        let firm = Self { user: town.user("firm").await, town, quay };
        firm.receive(FUNDS, "capital").await;
        firm
    }

    pub async fn receive(&self, units: u64, memo: &str) {
        let (to, amount) = (self.user.key().id(), Amount::from_sat(units));
        let fee = transfer_fee(self.quay.network().fee, memo);
        let action = Action::Transfer { to, amount, memo: memo.into() };
        let request = self.quay.signer(Wallets::key(0)).sign(fee, action);
        assert!(
            until(async || self.quay.submit(request.clone()).await.ok()).await.value.is_accepted()
        );
    }

    pub async fn pay_on_keelchain(&self, address: &Value, units: u64) {
        self.town.bridge.controls.fund(&[output_to(address, units)]).await.unwrap();
    }

    /// The payment waits in the mempool until the next block.
    pub async fn pay_in_mempool(&self, address: &Value, units: u64) -> OutPoint {
        self.town.bridge.controls.faucet(&[output_to(address, units)]).await.unwrap()[0]
    }

    /// Undoes the last block, and with it `payment` for good.
    pub async fn reorg_out(&self, payment: OutPoint) {
        let reorg = Reorg { depth: 1, drop: vec![payment.txid], ..Reorg::default() };
        self.town.bridge.controls.reorg(&reorg).await.unwrap();
    }

    pub async fn balance_of(&self, account: AccountAddress) -> u64 {
        self.quay.refresh().await.unwrap();
        self.quay.account(&account.id()).await.unwrap().value.balance.to_sat()
    }

    pub async fn balance(&self) -> u64 {
        self.balance_of(self.user.account().parse().unwrap()).await
    }

    pub fn edit_network_file(&self, edit: impl FnOnce(&mut Public)) {
        let file = self.town.bridge.cluster.folder().join(PUBLIC_FILE);
        let mut public = Public::load(&file).unwrap();
        edit(&mut public);
        std::fs::write(file, serde_json::to_vec(&public).unwrap()).unwrap();
    }

    /// Writes a file beside the wallet, and returns its path.
    pub fn write(&self, name: &str, text: impl ToString) -> String {
        std::fs::write(self.user.file(name), text.to_string()).unwrap();
        self.user.file(name)
    }
}

impl Server {
    pub async fn start(user: &User, options: &str) -> Self {
        let mut process = user.start(format!("serve --listen 127.0.0.1:0 {options}").trim());
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await;
        let about: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
        let url = about["url"].as_str().unwrap_or_else(|| panic!("{about}")).to_owned();
        let token = std::fs::read_to_string(about["token_file"].as_str().unwrap()).unwrap();
        Self { process, api: Api { url, token, http: tls::client().build().unwrap() }, about }
    }

    /// Stops it as a service manager does, and returns the path of its database.
    pub async fn stop(mut self) -> String {
        self.signal("TERM");
        assert!(self.process.wait().await.unwrap().success());
        self.about["database"].as_str().unwrap().to_owned()
    }

    pub fn signal(&self, name: &str) {
        let command = format!("kill -{name} {}", self.process.id().unwrap());
        assert!(
            std::process::Command::new("sh").args(["-c", &command]).status().unwrap().success()
        );
    }
}

impl Api {
    pub fn call(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    pub async fn get(&self, path: &str) -> Value {
        answer(self.call(Method::GET, path)).await.unwrap()
    }

    pub async fn post(&self, path: &str, body: Value) -> Value {
        answer(self.call(Method::POST, path).json(&body)).await.unwrap()
    }

    /// `None` if the service died first.
    pub async fn pay(&self, key: &str, order: &Value) -> Option<Value> {
        let call = self.call(Method::POST, "/v1/payouts").header("Idempotency-Key", key);
        answer(call.json(order)).await
    }

    pub async fn addresses(&self, references: Value) -> Value {
        let body = json!({ "references": references });
        until(async || self.post("/v1/addresses", body.clone()).await.get("addresses").cloned())
            .await
    }

    pub async fn payout_when(&self, key: &str, is_ready: impl Fn(&Value) -> bool) -> Value {
        until(async || Some(self.get(&format!("/v1/payouts/{key}")).await).filter(&is_ready)).await
    }

    /// The customer's first deposit that `is_ready`.
    pub async fn deposit_when(&self, reference: &str, is_ready: impl Fn(&Value) -> bool) -> Value {
        let list = async || self.get(&format!("/v1/deposits?reference={reference}")).await;
        until(async || {
            list().await["deposits"].as_array()?.iter().find(|found| is_ready(found)).cloned()
        })
        .await
    }

    /// Makes an invoice, and returns its path in the API.
    pub async fn invoice(&self, order: &Value) -> String {
        let made =
            async || self.post("/v1/invoices", order.clone()).await["invoice"].get("id").cloned();
        format!("/v1/invoices/{}", until(made).await.as_str().unwrap())
    }

    /// The Keelchain address of the invoice at `path`.
    pub async fn address_of(&self, path: &str) -> Value {
        until(async || self.post(&format!("{path}/link"), json!({})).await.get("address").cloned())
            .await
    }

    pub async fn invoice_when(&self, path: &str, state: &str) -> Value {
        until(async || Some(self.get(path).await).filter(|invoice| invoice["state"] == state)).await
    }

    /// The value of one series of `/metrics`.
    pub async fn metric(&self, series: &str) -> Option<u64> {
        let page = self.call(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
        page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    /// The whole feed, once it has `count` entries.
    pub async fn feed_of(&self, count: usize) -> Vec<Value> {
        let all = async || self.get("/v1/feed").await["entries"].as_array().cloned();
        until(async || all().await.filter(|it| it.len() >= count)).await
    }
}

async fn answer(call: RequestBuilder) -> Option<Value> {
    call.send().await.ok()?.json().await.ok()
}

/// Runs statements on a database, which it makes if need be.
pub async fn run_sql(file: &str, statements: String) {
    let pool = sqlx::SqlitePool::connect(&format!("sqlite://{file}?mode=rwc")).await.unwrap();
    sqlx::raw_sql(sqlx::AssertSqlSafe(statements)).execute(&pool).await.unwrap();
    pool.close().await;
}

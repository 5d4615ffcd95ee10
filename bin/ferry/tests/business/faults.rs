//! The service, `pay-batch` and `--id` are given the same keys again and again, through faults that a
//! seed chooses. Every fourth is a withdrawal. Each key is paid once or never, and every final answer
//! is true.
//!
//! `PAY_ONCE_SEED` and `PAY_ONCE_STEPS` choose another run.

use std::{collections::BTreeMap, fs, time::Duration};

use bitcoin::{Address, Script};
use harness::bridge::SEQUENCER;
use quay_state::{AccountAddress, AccountKey, Digest};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::firm::{Firm, Server, run_sql, until};
use crate::{machines::libfaketime, wallet::user::User};

const UNITS: u64 = 20_000;
const COINS: &str = "0.0002";

pub fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

/// One program with an account of its own. Each of its keys has its own payee.
struct Payer<'a> {
    firm: &'a Firm,
    name: &'static str,
    user: User,
    dice: StdRng,
    /// Whether it has said that each key is paid, or else that it never will be.
    answers: BTreeMap<u64, bool>,
    /// The last number and the sum of the feed's entries, as the exchange's guide keeps them.
    books: (u64, i64),
}

impl<'a> Payer<'a> {
    async fn new(firm: &'a Firm, name: &'static str) -> Self {
        let mut user = firm.town.user(name).await;
        user.environment = vec![
            ("LD_PRELOAD", libfaketime().display().to_string()),
            ("FAKETIME_TIMESTAMP_FILE", firm.write(&format!("{name}.clock"), "+0")),
            ("FAKETIME_CACHE_DURATION", "1".into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ];
        firm.user.run(&format!("send 0.4 {}", user.account())).await;
        let dice = StdRng::from_seed(Digest::of(name, &setting("PAY_ONCE_SEED", 0)).0);
        Self { firm, name, user, dice, answers: BTreeMap::new(), books: (0, 0) }
    }

    fn payee(&self, key: u64) -> String {
        let seed = Digest::of(self.name, &key).0;
        match key % 4 {
            3 => Address::p2wsh(Script::from_bytes(&seed), keel_client::NETWORK).to_string(),
            _ => AccountAddress::new(AccountKey::from_seed(seed).id(), true).to_string(),
        }
    }

    /// Sets the wall clock of its programs, also of those that are running.
    fn step_clock(&mut self) {
        let offset = ["+0", "+0", "+1h", "-1h"][self.dice.random_range(0..4)];
        let new = self.firm.write(&format!("{}.new-clock", self.name), offset);
        fs::rename(new, self.user.file(&format!("{}.clock", self.name))).unwrap();
    }

    fn moment(&mut self) -> Duration {
        Duration::from_millis(self.dice.random_range(0..400))
    }

    /// Its copy with this number. One that nothing was saved to is a new database.
    fn copy(&self, nth: u64) -> String {
        self.user.file(&format!("{}-{nth}.copy", self.name))
    }

    fn hear(&mut self, key: u64, is_paid: bool) {
        let earlier = self.answers.insert(key, is_paid);
        assert_ne!(earlier, Some(!is_paid), "{} took back its answer for {key}", self.name);
    }

    fn hear_payout(&mut self, key: u64, payout: &Value) {
        match payout["state"].as_str() {
            Some("pending" | "accepted") => {}
            Some(state @ ("paid" | "failed" | "returned")) => self.hear(key, state == "paid"),
            _ => panic!("{payout}"),
        }
    }

    async fn order(&mut self, server: &Server, key: u64) {
        let order = json!({ "to": self.payee(key), "amount": UNITS });
        self.hear_payout(key, &server.api.pay(&format!("k{key}"), &order).await.unwrap());
    }

    async fn follow_feed(&mut self, server: &Server) {
        let page = server.api.get(&format!("/v1/feed?after={}", self.books.0)).await;
        for entry in page["entries"].as_array().unwrap_or_else(|| panic!("{page}")) {
            let change = entry["change"].as_i64().unwrap();
            self.books = (entry["number"].as_u64().unwrap(), self.books.1 + change);
        }
    }

    async fn serve(&self, copy: u64) -> Server {
        Server::start(&self.user, &format!("--database {}", self.copy(copy))).await
    }

    /// Two services run at once, each on any copy that was ever made.
    async fn use_the_service(mut self, steps: u64) {
        let mut servers = [self.serve(0).await, self.serve(steps + 1).await];
        for step in 1..=steps {
            self.step_clock();
            let server = &mut servers[self.dice.random_range(0..2)];
            for key in [self.dice.random_range(0..step), step - 1] {
                self.order(server, key).await;
            }
            self.follow_feed(server).await;
            let backup = format!("VACUUM INTO '{}'", self.copy(step));
            run_sql(server.about["database"].as_str().unwrap(), backup).await;
            match self.dice.random_range(0..4) {
                0 => {
                    server.process.kill().await.unwrap();
                    let copy = self.dice.random_range(0..=step);
                    *server = self.serve(copy).await;
                }
                1 => {
                    server.signal("STOP");
                    sleep(self.moment()).await;
                    server.signal("CONT");
                }
                2 => sleep(self.moment()).await,
                _ => {
                    let path = format!("/v1/payouts/k{}/cancel", step - 1);
                    self.hear_payout(step - 1, &server.api.post(&path, json!({})).await);
                }
            }
        }
        let new = self.serve(steps + 2).await;
        for server in servers.iter().chain([&new]) {
            for key in 0..steps {
                self.order(server, key).await;
            }
            for key in 0..steps {
                let name = format!("k{key}");
                let is_final = |it: &Value| it["state"] != "pending" && it["state"] != "accepted";
                let payout = server.api.payout_when(&name, is_final).await;
                self.hear_payout(key, &payout);
            }
        }
        let balance = self.firm.balance_of(self.user.account().parse().unwrap()).await;
        until(async || (new.api.get("/v1/status").await["balance"] == balance).then_some(())).await;
        self.follow_feed(&new).await;
        assert_eq!(self.books.1, balance.cast_signed(), "the feed told a change twice, or never");
        self.check(steps).await;
    }

    async fn use_files(mut self, steps: u64) {
        for step in 1..=steps {
            let rows = (0..step).map(|key| format!("k{key},{},{COINS}\n", self.payee(key)));
            let file = self
                .firm
                .write("rows.csv", format!("id,address,coins\n{}", String::from_iter(rows)));
            let copy = self.dice.random_range(0..4);
            let command = format!("pay-batch {file} --database {}", self.copy(copy));
            if self.may_kill(&command, step < steps).await {
                (0..step).for_each(|key| self.hear(key, true));
            }
        }
        self.check(steps).await;
    }

    async fn use_ids(mut self, steps: u64) {
        let wallet = self.user.file(self.name);
        for step in 0..2 * steps {
            fs::copy(&wallet, self.copy(step)).unwrap();
            if self.dice.random_ratio(1, 3) {
                let copy = self.dice.random_range(0..=step);
                fs::copy(self.copy(copy), &wallet).unwrap();
            }
            let key = step.checked_sub(steps).unwrap_or_else(|| self.dice.random_range(0..=step));
            let payee = self.payee(key);
            // Just after a halt, Quay rightly turns away a withdrawal that has a deadline. And once no
            // Payout has been buried for 12 blocks, it charges seven times what was quoted a block before.
            let withdraw = "withdraw --no-wait --no-deadline --max-fee 0.005";
            let verb = if payee.starts_with("bcrt") { withdraw } else { "send" };
            let command = format!("{verb} {COINS} {payee} --id k{key}");
            if self.may_kill(&command, step < steps).await {
                self.hear(key, true);
            }
        }
        self.check(steps).await;
    }

    /// Runs a command, for only a moment if it `is_killed`, and says whether it succeeded.
    async fn may_kill(&mut self, command: &str, is_killed: bool) -> bool {
        self.step_clock();
        if !is_killed {
            return self.user.run(command).await.is_object();
        }
        let mut run = self.user.start(command);
        let ended = timeout(self.moment(), run.wait()).await;
        run.kill().await.unwrap();
        ended.is_ok_and(|it| it.unwrap().success())
    }

    async fn check(&self, keys: u64) {
        // A second withdrawal could still be on its way, so those are counted by their debits.
        self.firm.write(&format!("{}.clock", self.name), "+0");
        let statement =
            self.user.run(&format!("statement --database {}", self.copy(3 * keys))).await;
        for key in 0..keys {
            let (name, payee) = (self.name, self.payee(key));
            let entries = statement["entries"].as_array().unwrap().iter();
            let own = entries.filter(|it| it["address"] == payee);
            let withdrawn: i64 =
                own.map(|it| -it["change"].as_i64().unwrap() - it["fee"].as_i64().unwrap()).sum();
            let times = match payee.parse() {
                Ok(account) => self.firm.balance_of(account).await,
                Err(_) => withdrawn.cast_unsigned(),
            } / UNITS;
            assert!(times <= 1, "a key was paid more than once: {key} of {name}");
            assert_eq!(times == 1, self.answers[&key], "{name} gave a false answer for {key}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_key_is_paid_once_or_never_and_every_final_answer_is_true() {
    let (firm, steps) = (Firm::start().await, setting("PAY_ONCE_STEPS", 40));
    let service = Payer::new(&firm, "service").await.use_the_service(steps);
    let files = Payer::new(&firm, "files").await.use_files(steps);
    let ids = Payer::new(&firm, "ids").await.use_ids(steps);
    let halts = async {
        let mut dice = StdRng::seed_from_u64(setting("PAY_ONCE_SEED", 0));
        let cluster = &firm.town.bridge.cluster;
        let half = &cluster.nodes_of(SEQUENCER)[..2];
        for _ in 0..steps / 15 {
            sleep(Duration::from_millis(dice.random_range(500..3_000))).await;
            cluster.pause(half).unwrap();
            sleep(Duration::from_millis(dice.random_range(500..3_000))).await;
            cluster.resume(half).unwrap();
        }
    };
    tokio::join!(service, files, ids, halts);
}

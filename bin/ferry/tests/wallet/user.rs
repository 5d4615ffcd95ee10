//! A small running bridge, and users who reach it only through the command line.

use std::{path::PathBuf, process::Stdio, time::Duration};

use bitcoin::{
    Address, Amount, ScriptBuf, Transaction, TxOut, address::NetworkUnchecked, secp256k1::PublicKey,
};
use harness::{
    bridge::{Blueprint, Bridge, PUBLIC_FILE},
    cluster::Cluster,
};
use quay_state::{AccountKey, Nonce};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
};

pub const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
pub const PATIENCE: Duration = Duration::from_secs(180);
/// Six beats of four turns.
pub const LOCK_GRACE_MAX: Duration = Duration::from_secs(48);

pub struct Town {
    pub bridge: Bridge,
    folder: TempDir,
}

pub struct User {
    wallet: PathBuf,
    network: PathBuf,
    keelchain: keel_client::Client,
    identity: Value,
    /// What its commands get besides.
    pub environment: Vec<(&'static str, String)>,
}

impl Town {
    pub async fn start() -> Self {
        let town = Self::with_no_blocks().await;
        town.bridge.start_mining().await.unwrap();
        town
    }

    /// Keelchain mines only on demand.
    pub async fn with_no_blocks() -> Self {
        Self::with_lenders(0).await
    }

    /// Keelchain mines only on demand.
    pub async fn with_lenders(lenders: usize) -> Self {
        Self::with(|blueprint| blueprint.lenders = lenders).await
    }

    /// Keelchain mines only on demand.
    pub async fn with(change: impl FnOnce(&mut Blueprint)) -> Self {
        let mut blueprint = Blueprint::new(4, 4, 1, 500);
        change(&mut blueprint);
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::new(FERRY, folder.path()).unwrap();
        let (bridge, _) = Bridge::found(cluster, blueprint, &[]).await.unwrap();
        bridge.start_nodes().await.unwrap();
        Self { bridge, folder }
    }

    /// Keelchain mines only on demand. Turns are long enough for a lock's grace to last from 40 to 48
    /// seconds, as [`LOCK_GRACE_MAX`] says. With the tests' usual turns it is 10, which is less than a
    /// client may take to find a Quay that has restarted.
    pub async fn with_long_grace() -> Self {
        Self::with(|blueprint| blueprint.turn_ms = 2_000).await
    }

    pub async fn user(&self, name: &str) -> User {
        self.make(name, "new --no-passphrase", "").await
    }

    pub async fn restore(&self, name: &str, of: &User) -> User {
        self.restore_from(name, of.words()).await
    }

    pub async fn restore_from(&self, name: &str, words: &str) -> User {
        self.make(name, "restore --no-passphrase", words).await
    }

    /// A new key that acts for `of`'s account.
    pub async fn key_for(&self, name: &str, of: &User) -> User {
        self.make(name, &format!("new --no-passphrase --account {}", of.account()), "").await
    }

    /// A user whose Keelchain key is in an outside wallet, which has `device`'s.
    pub async fn user_with_signer(&self, name: &str, device: &User) -> User {
        let descriptor = device.keys().descriptor;
        self.make(name, &format!("new --no-passphrase --signer {descriptor}"), "").await
    }

    /// A user with 10 coins on Keelchain.
    pub async fn funded_user(&self, name: &str) -> User {
        let user = self.user(name).await;
        let gift = TxOut { value: Amount::from_int_btc(10), script_pubkey: user.script() };
        self.bridge.controls.fund(&[gift]).await.unwrap();
        user
    }

    pub fn quay_fee_units(&self) -> u64 {
        self.bridge.public.network.fee.to_sat()
    }

    pub fn any_key(&self) -> PublicKey {
        self.bridge.public.roster.sequencers[0].public_key(bitcoin::key::Parity::Even)
    }

    async fn make(&self, name: &str, command: &str, input: &str) -> User {
        let folder = self.folder.path();
        let user = User {
            wallet: folder.join(name),
            network: folder.join(PUBLIC_FILE),
            keelchain: self.bridge.keelchain.clone(),
            identity: Value::Null,
            environment: Vec::new(),
        };
        User { identity: user.attempt(command, input).await.unwrap(), ..user }
    }
}

impl User {
    pub fn account(&self) -> &str {
        self.identity["account"].as_str().unwrap()
    }

    pub fn words(&self) -> &str {
        self.identity["mnemonic"].as_str().unwrap()
    }

    /// A file beside the wallet's.
    pub fn file(&self, name: &str) -> String {
        self.wallet.with_file_name(name).display().to_string()
    }

    pub fn keelchain_address(&self) -> &str {
        self.identity["keelchain_address"].as_str().unwrap()
    }

    /// The nonce of the payment that the wallet was last told no to.
    pub fn rejected_nonce(&self) -> Nonce {
        Nonce(self.memory()["rejections"][0]["nonce"].as_u64().unwrap())
    }

    /// That payment, as the wallet signed it.
    pub fn rejected_request(&self) -> quay_state::Request {
        serde_json::from_value(self.memory()["rejections"][0].take()).unwrap()
    }

    pub fn key(&self) -> AccountKey {
        self.keys().account
    }

    pub fn keys(&self) -> wallet::Keys {
        wallet::cli::WalletFile::load(&self.wallet).unwrap().1
    }

    pub fn script(&self) -> ScriptBuf {
        let address: Address<NetworkUnchecked> =
            serde_json::from_value(self.identity["keelchain_address"].clone()).unwrap();
        address.assume_checked().script_pubkey()
    }

    pub async fn run(&self, command: &str) -> Value {
        self.attempt(command, "").await.unwrap()
    }

    /// The error of a command that must fail.
    pub async fn fail(&self, command: &str) -> String {
        self.attempt(command, "").await.unwrap_err()["error"].as_str().unwrap().into()
    }

    pub async fn until(&self, command: &str, is_done: impl Fn(&Value) -> bool) {
        let poll = async {
            while !is_done(&self.run(command).await) {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::time::timeout(PATIENCE, poll).await.unwrap();
    }

    /// Kills a command once it has got as far as [`User::start_until`] says.
    pub async fn interrupt(&self, command: &str, field: &str) {
        self.start_until(command, field).await.kill().await.unwrap();
    }

    /// Starts a command, and returns as soon as the wallet's file has something under `field`.
    /// A payment on Keelchain is saved before it is sent, so this also waits for Keelchain to have it.
    pub async fn start_until(&self, command: &str, field: &str) -> Child {
        let mut child = self.start(command);
        let is_empty = |it: &Value| it.is_null() || it.as_array().is_some_and(Vec::is_empty);
        while is_empty(&self.memory()[field]) {
            assert!(child.try_wait().unwrap().is_none(), "`{command}` ended by itself");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let saved = self.memory()[field][0]["made"]["on_keelchain"][0].clone();
        if let Some(payment) = serde_json::from_value::<Option<Transaction>>(saved).unwrap() {
            let is_sent = async {
                while self.keelchain.transaction(payment.compute_txid()).await.unwrap().is_none() {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            };
            tokio::time::timeout(PATIENCE, is_sent).await.expect("it never sent its payment");
        }
        child
    }

    /// Changes what the wallet remembers of the network.
    pub fn edit_memory(&self, edit: impl FnOnce(&mut Value)) {
        let mut file: Value =
            serde_json::from_slice(&std::fs::read(&self.wallet).unwrap()).unwrap();
        edit(file["networks"].as_object_mut().unwrap().values_mut().next().unwrap());
        std::fs::write(&self.wallet, file.to_string()).unwrap();
    }

    fn memory(&self) -> Value {
        let file: Value = serde_json::from_slice(&std::fs::read(&self.wallet).unwrap()).unwrap();
        file["networks"].as_object().unwrap().values().next().cloned().unwrap_or_default()
    }

    pub fn start(&self, command: &str) -> Child {
        self.command(command).spawn().unwrap()
    }

    /// What a command prints on standard error when it has no `--yes`, and no terminal to ask on.
    pub async fn run_unagreed(&self, command: &str) -> String {
        let output = self.unagreed(command).output().await.unwrap();
        String::from_utf8(output.stderr).unwrap()
    }

    fn command(&self, command: &str) -> Command {
        self.unagreed(&format!("--yes {command}"))
    }

    fn unagreed(&self, command: &str) -> Command {
        let mut ferry = Command::new(FERRY);
        ferry
            .args(["wallet", "--json"].into_iter().chain(command.split(' ')))
            .env("FERRY_WALLET", &self.wallet)
            .env("FERRY_NETWORK", &self.network)
            .envs(self.environment.clone())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true);
        ferry
    }

    pub async fn attempt(&self, command: &str, input: &str) -> Result<Value, Value> {
        let mut child = self.start(command);
        child.stdin.take().unwrap().write_all(input.as_bytes()).await.unwrap();
        let output =
            tokio::time::timeout(PATIENCE, child.wait_with_output()).await.unwrap().unwrap();
        let printed = serde_json::from_slice(&output.stdout).unwrap();
        if output.status.success() { Ok(printed) } else { Err(printed) }
    }
}

/// The expiry of a request that a test signs by hand.
pub fn soon() -> quay_state::Expiry {
    quay_state::Expiry::after(quay_client::wall_clock_ms(), quay_state::USUAL_LIFETIME)
}

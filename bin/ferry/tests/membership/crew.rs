//! The people who run a bridge's operators, and who do everything through `ferry`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Address, Amount, TxOut};
use harness::{
    bridge::{Bridge, OPERATOR, PUBLIC_FILE},
    cluster::{Disk, KEY_FILE, NodeId},
};
use node_runtime::Secret;
use quay_state::{State, bridge::OperatorStatus};
use serde_json::Value;
use signing::Keypair;
use tokio::process::Command;
use tx_graph::{OperatorId, output::KeyOutput};

pub const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
pub const PATIENCE: Duration = Duration::from_secs(240);

pub struct Crew {
    pub bridge: Arc<Bridge>,
    pub quay: quay_client::Client,
}

pub fn node(id: u16) -> NodeId {
    NodeId { role: OPERATOR, index: id.into() }
}

impl Crew {
    pub fn new(bridge: Arc<Bridge>) -> anyhow::Result<Self> {
        let quay =
            quay_client::Client::new(bridge.public.network.clone(), &bridge.public.quay_urls)?;
        Ok(Self { bridge, quay })
    }

    /// Seats a new key with the consent of `admitters`. Its node is started first, and waits.
    pub async fn join(&self, id: u16, admitters: &[u16]) -> anyhow::Result<()> {
        let secret = self.enrol(id, Vec::new())?;
        let (key, account) =
            (self.keypair(id)?.x_only_public_key().0, operator::account_key(&secret));
        self.pay(self.wallet_of(id)?, self.bridge.blueprint.operator_coins).await?;
        let consents_and_bond = async {
            let sponsor = self.wallet("sponsor", "new --no-passphrase").await?;
            self.pay(address(&sponsor["keelchain_address"])?, Amount::from_int_btc(12)).await?;
            self.wallet("sponsor", "deposit 11").await?;
            let account = self.quay.network().address_of(account.id());
            self.wallet("sponsor", &format!("send 10.5 {account}")).await?;
            for admitter in admitters {
                self.operator(*admitter, &format!("admit {key}")).await?;
            }
            anyhow::Ok(())
        };
        let (joined, ()) = tokio::try_join!(self.operator(id, "join"), consents_and_bond)?;
        ensure!(joined.contains(&format!("This key is operator {id}.")), "{joined}");
        self.bridge.cluster.wait_ready(&[node(id)], PATIENCE).await
    }

    /// Moves a seat to a new key, which has coins of its own.
    pub async fn rotate(&self, old: u16, new: u16) -> anyhow::Result<()> {
        self.enrol(new, vec![OperatorId(old)])?;
        self.operator(old, &format!("rotate --to {}", self.config_of(new).display())).await?;
        self.pay(self.wallet_of(new)?, self.bridge.blueprint.operator_coins).await?;
        self.bridge.cluster.wait_ready(&[node(new)], PATIENCE).await
    }

    pub async fn until_gone(&self, id: u16) -> anyhow::Result<State> {
        let is_gone = |state: &State| {
            state
                .operators
                .get(&OperatorId(id))
                .is_some_and(|it| it.operator_status == OperatorStatus::Gone)
        };
        self.until(&format!("operator {id} is gone"), is_gone).await
    }

    /// The first of Quay's states to be seen that `is_wanted`.
    pub async fn until(
        &self,
        what: &str,
        mut is_wanted: impl FnMut(&State) -> bool,
    ) -> anyhow::Result<State> {
        let poll = async {
            loop {
                match state_of(&self.quay).await {
                    Ok(state) if is_wanted(&state) => return state,
                    _ => tokio::time::sleep(Duration::from_millis(400)).await,
                }
            }
        };
        tokio::time::timeout(PATIENCE, poll).await.with_context(|| format!("waiting until {what}"))
    }

    pub async fn operator(&self, id: u16, line: &str) -> anyhow::Result<String> {
        let mut command = Command::new(FERRY);
        command.arg("operator").args(line.split(' ')).arg("--config").arg(self.config_of(id));
        output(command).await.with_context(|| format!("operator {id}'s `{line}`"))
    }

    pub async fn wallet(&self, name: &str, line: &str) -> anyhow::Result<Value> {
        let (folder, mut command) = (self.bridge.cluster.folder(), Command::new(FERRY));
        command.args(["wallet", "--json", "--yes"]).args(line.split(' '));
        command
            .env("FERRY_WALLET", folder.join(name))
            .env("FERRY_NETWORK", folder.join(PUBLIC_FILE));
        Ok(serde_json::from_str(&output(command).await.with_context(|| format!("`{line}`"))?)?)
    }

    pub async fn pay(&self, to: Address, value: Amount) -> anyhow::Result<()> {
        self.bridge.controls.fund(&[TxOut { value, script_pubkey: to.script_pubkey() }]).await?;
        Ok(())
    }

    pub fn keypair(&self, id: u16) -> anyhow::Result<Keypair> {
        let file = self.bridge.cluster.folder_of(node(id)).join(KEY_FILE);
        Ok(cosigner::keypair(&Secret::unlock(&file, true)?))
    }

    pub fn wallet_of(&self, id: u16) -> anyhow::Result<Address> {
        let wallet = KeyOutput::wallet(self.keypair(id)?.x_only_public_key().0);
        Ok(Address::from_script(wallet.script_pubkey(), keel_client::NETWORK)?)
    }

    /// Starts a node with a new key. No other node is told of it.
    fn enrol(&self, id: u16, retired_keys: Vec<OperatorId>) -> anyhow::Result<Secret> {
        let (cluster, secret) = (&self.bridge.cluster, Secret::generate());
        let like = operator::Config::load(&self.config_of(0))?;
        let config = operator::Config {
            key_file: KEY_FILE.into(),
            data_dir: harness::cluster::DATA_FOLDER.into(),
            api_listen: cluster.new_address()?,
            console_listen: Some(cluster.new_address()?),
            policy: operator::Policy { retired_keys, ..like.policy },
            ..like
        };
        cluster.add(node(id), config.api_listen, &secret, &config)?;
        cluster.start(&[node(id)], Disk::Kept)?;
        Ok(secret)
    }

    fn config_of(&self, id: u16) -> PathBuf {
        self.bridge.cluster.folder_of(node(id)).join("config.toml")
    }
}

pub async fn state_of(quay: &quay_client::Client) -> anyhow::Result<State> {
    let floor = quay.refresh().await?;
    let (mut download, mut entries) = (quay.snapshot(floor).await?, Vec::new());
    loop {
        let chunk = download.next().await?;
        entries.extend(chunk.entries);
        if chunk.last {
            return Ok(State::restore(&entries)?);
        }
    }
}

pub fn address(value: &Value) -> anyhow::Result<Address> {
    let address: Address<_> = value.as_str().context("an address is text")?.parse()?;
    Ok(address.require_network(keel_client::NETWORK)?)
}

async fn output(mut command: Command) -> anyhow::Result<String> {
    let output = tokio::time::timeout(PATIENCE, command.kill_on_drop(true).output()).await??;
    let printed = String::from_utf8(output.stdout)?;
    ensure!(output.status.success(), "{printed}{}", String::from_utf8_lossy(&output.stderr));
    Ok(printed)
}

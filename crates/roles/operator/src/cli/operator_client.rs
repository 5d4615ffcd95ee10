//! An operator's keys, and proven reads of Quay.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use anyhow::{Context, bail};
use bitcoin::{Amount, XOnlyPublicKey, secp256k1::schnorr::Signature};
use node_runtime::Secret;
use quay_state::{
    AccountAddress, AccountKey, Key, Outcome, Signer,
    bridge::{BridgeAction, Operator, RosterVersion, Settings, Statement},
    keys,
};
use serde::de::DeserializeOwned;
use signing::Keypair;
use tx_graph::OperatorId;

use crate::{Config, account_key, founders::Founders};

pub(super) struct OperatorClient {
    pub(super) config: Config,
    pub(super) keypair: Keypair,
    pub(super) account: AccountKey,
    pub(super) signer: Signer,
    pub(super) quay: quay_client::Client,
    pub(super) settings: Settings,
    pub(super) founded_at: params::KeelHeight,
    founders: Arc<RosterVersion>,
}

impl OperatorClient {
    pub(super) async fn open(config_file: &Path) -> anyhow::Result<Self> {
        let config = Config::load(config_file)?;
        let genesis = follower::read_genesis(&config.genesis_file)?;
        let (network, Founders { settings, roster_version, keelchain, .. }) =
            (genesis.network(), Founders::of(&genesis)?);
        let secret = Secret::unlock(&config.key_file, network.devnet)?;
        let options = quay_client::Options { follows_seats: true, ..Default::default() };
        let quay = quay_client::Client::with_options(network, &config.sequencers, options)?;
        if let Err(error) = quay.refresh().await {
            let epoch = quay.succession().epoch();
            quay.learn_handovers_from(&config.handover_urls()).await?;
            let has_news = quay.succession().epoch() > epoch;
            if has_news { quay.refresh().await } else { Err(error) }.context("can't reach Quay")?;
        }
        let (keypair, account) = (cosigner::keypair(&secret), account_key(&secret));
        let signer = quay.signer(account.clone());
        let founded_at = keelchain.tip.height;
        Ok(Self {
            config,
            keypair,
            account,
            signer,
            quay,
            settings,
            founded_at,
            founders: roster_version,
        })
    }

    pub(super) fn key(&self) -> XOnlyPublicKey {
        self.keypair.x_only_public_key().0
    }

    pub(super) fn sign(&self, statement: Statement) -> Signature {
        self.founders.sign(&self.keypair, statement)
    }

    pub(super) async fn row<V: DeserializeOwned>(&self, key: &Key<V>) -> anyhow::Result<V> {
        self.quay.read(key).await?.value.context("Quay lacks a row that every bridge has")
    }

    pub(super) async fn roster_version(&self) -> anyhow::Result<Arc<RosterVersion>> {
        self.row(&keys::rosters(&self.row(&keys::roster_id(&())).await?)).await
    }

    pub(super) async fn operators(&self) -> anyhow::Result<BTreeMap<OperatorId, Operator>> {
        let ids: Vec<_> =
            (0..self.roster_version().await?.next_operator().0).map(OperatorId).collect();
        let mut operators = BTreeMap::new();
        for id in ids {
            operators.insert(id, self.row(&keys::operators(&id)).await?);
        }
        Ok(operators)
    }

    /// This key's id and row.
    pub(super) async fn seat(&self) -> anyhow::Result<(OperatorId, Operator)> {
        self.seat_if_any().await?.context("this key has no seat; see `ferryd operator join`")
    }

    /// The same, or `None` if this key has never had a seat.
    pub(super) async fn seat_if_any(&self) -> anyhow::Result<Option<(OperatorId, Operator)>> {
        let Some(id) = self.roster_version().await?.operator_with(self.key()) else {
            return Ok(None);
        };
        Ok(Some((id, self.row(&keys::operators(&id)).await?)))
    }

    /// This operator's account on Quay, as a wallet takes it.
    pub(super) fn address(&self) -> AccountAddress {
        self.quay.network().address_of(self.signer.id())
    }

    pub(super) async fn balance(&self) -> anyhow::Result<Amount> {
        Ok(self.quay.account(&self.signer.id()).await?.value.balance)
    }

    /// Sends a request until it is confirmed, and returns the number of what it made, if anything.
    pub(super) async fn ask(
        &self,
        fee: Amount,
        action: BridgeAction,
    ) -> anyhow::Result<Option<u64>> {
        match self.quay.submit(self.signer.sign(fee, action.into())).await?.value {
            Outcome::Accepted { number } => Ok(number),
            Outcome::Refused(refusal) => bail!("Quay refused the request: it {refusal}"),
        }
    }
}

pub(super) fn coins(amount: Amount) -> String {
    format!("{} coins", amount.display_in(bitcoin::Denomination::Bitcoin))
}

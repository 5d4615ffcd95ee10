//! Taking a seat, and giving one up.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, XOnlyPublicKey};
use quay_state::{
    AccountId, Outcome, Refusal,
    bridge::{
        BridgeAction, BridgeRefusal, Change, Member, Newcomer, Nominee, Retirement, RosterVersion,
        SeatAction, Statement,
    },
    keys,
};
use tx_graph::OperatorId;

use super::operator_client::{OperatorClient, coins};
use crate::bookkeeping::standing;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl OperatorClient {
    pub(super) async fn show_seats(&self) -> anyhow::Result<()> {
        let roster_version = self.roster_version().await?;
        let (own, retired) =
            (roster_version.operator_with(self.key()), self.retired(&roster_version).await?);
        for (id, operator) in self.operators().await? {
            let mark = if Some(id) == own { " (this key)" } else { "" };
            let standing =
                if retired.contains_key(&id) { "retired".to_owned() } else { standing(&operator) };
            let since = self.quay.read(&keys::away_since(&Member::Operator(id))).await?.value;
            let away = since
                .filter(|_| operator.is_serving())
                .map(|at| format!(", away since block {at}"));
            let (away, bond) = (away.unwrap_or_default(), coins(operator.bond));
            println!("operator {id}{mark}: {standing}{away}, with a bond of {bond}");
        }
        println!("This key's account {} holds {}.", self.address(), coins(self.balance().await?));
        Ok(())
    }

    pub(super) async fn admit(&self, key: XOnlyPublicKey) -> anyhow::Result<()> {
        self.ask_free(SeatAction::Admit { key, consent: self.sign(Statement::Admit(key)) }).await?;
        let (got, needed) = self.consents_to(key).await?;
        println!("{key} has {got} of the {needed} consents that it needs.");
        Ok(())
    }

    pub(super) async fn join(&self, url: Option<String>) -> anyhow::Result<()> {
        let (newcomer, fee) = (self.as_newcomer(url, Statement::Account)?, self.quay.network().fee);
        if self.roster_version().await?.operator_with(self.key()).is_none() {
            let price = self.settings.bond + fee;
            println!("Ask the sitting operators to run: ferryd operator admit {}", self.key());
            println!("Send {} to this account on Quay: {}", coins(price), self.address());
            self.wait_until_admissible(price).await?;
            self.ask(fee, BridgeAction::Seat(SeatAction::Join(newcomer))).await?;
        }
        let (id, operator) = self.seat().await?;
        ensure!(operator.is_sitting(), "this key was operator {id}, and can't sit again");
        println!("This key is operator {id}.");
        Ok(())
    }

    pub(super) async fn fill_bond(&self) -> anyhow::Result<()> {
        let ((_, operator), full) = (self.seat().await?, self.settings.bond);
        ensure!(operator.is_sitting(), "this key takes no bond: it is {}", standing(&operator));
        if operator.bond < full {
            let (short, account) = (full - operator.bond, self.address());
            let lacking = short.checked_sub(self.balance().await?).unwrap_or_default();
            ensure!(lacking == Amount::ZERO, "first send {} to account {account}", coins(lacking));
            self.ask_free(SeatAction::Bond(short)).await?;
        }
        println!("The bond is full, at {}.", coins(full.max(operator.bond)));
        Ok(())
    }

    pub(super) async fn announce(&self, url: String) -> anyhow::Result<()> {
        check_public(&url)?;
        self.ask_free(SeatAction::Announce(url.clone())).await?;
        println!("The other members now call {url}.");
        Ok(())
    }

    pub(super) async fn retire(&self, operators: &[u16]) -> anyhow::Result<()> {
        for operator in operators.iter().copied().map(OperatorId) {
            let signature = self.sign(Statement::Retire(operator));
            let action = BridgeAction::Seat(SeatAction::Retire { operator, signature });
            match self.quay.submit(self.signer.sign(Amount::ZERO, action.into())).await?.value {
                Outcome::Accepted { .. }
                | Outcome::Refused(Refusal::Bridge(BridgeRefusal::AlreadyDone)) => {
                    println!("The seat of operator {operator} is retired.");
                }
                Outcome::Refused(Refusal::Bridge(BridgeRefusal::NotAway)) => {
                    bail!("operator {operator} is not away, by the sequencers' lists")
                }
                Outcome::Refused(Refusal::Bridge(BridgeRefusal::Unknown)) => {
                    bail!("operator {operator} has no seat")
                }
                Outcome::Refused(Refusal::Bridge(BridgeRefusal::TooEarly { until })) => bail!(
                    "operator {operator} can be retired from Keelchain block {until}, if it stays away"
                ),
                Outcome::Refused(refusal) => bail!("Quay refused the request: it {refusal}"),
            }
        }
        Ok(())
    }

    pub(super) async fn leave(&self) -> anyhow::Result<()> {
        let (operator, row) = self.seat().await?;
        if row.is_sitting() {
            let signature = self.sign(Statement::Leave);
            let left = self.roster_version().await?.amend(Change::Left { operator, signature });
            ensure!(
                !matches!(left, Err(BridgeRefusal::Unbuildable)),
                "too few operators would be left to run the bridge: another must join first"
            );
            self.ask_free(SeatAction::Leave(signature)).await?;
        }
        let (id, operator) = self.seat().await?;
        println!("Operator {id} is {}.", standing(&operator));
        Ok(())
    }

    pub(super) async fn rotate(
        &self,
        rotated_to: &Self,
        url: Option<String>,
        is_stolen: bool,
    ) -> anyhow::Result<()> {
        let (id, operator) = self.seat().await?;
        match (rotated_to.config.policy.retired_keys.contains(&id), is_stolen) {
            (false, false) => bail!(
                "say what becomes of this key. If nobody else holds it, put `retired_keys = [{id}]` \
                 under [policy] in the new configuration and restart that node, so that older lots \
                 can still be claimed. Otherwise pass --stolen"
            ),
            (true, true) => bail!(
                "take {id} out of `retired_keys` in the new configuration and restart that node, or \
                 the thief can claim lots with its credit"
            ),
            (true, false) | (false, true) => {}
        }
        if operator.is_sitting() {
            let signature = self.sign(Statement::Rotate(rotated_to.key()));
            let newcomer = rotated_to.as_newcomer(url, |it| Statement::Succeed(self.key(), it))?;
            let (acceptance, rotated_to) =
                (newcomer.acceptance(&rotated_to.account), Box::new(newcomer));
            let rotation = SeatAction::Rotate { rotated_to, signature, acceptance };
            self.ask_free(rotation.clone()).await?;
            while self.seat().await?.1.is_sitting() {
                self.wait_out_the_rest(id).await?;
                self.ask_free(rotation.clone()).await?;
            }
        }
        let ((id, operator), roster_version) = (self.seat().await?, self.roster_version().await?);
        let new = roster_version
            .operator_with(rotated_to.key())
            .filter(|new| operator.rotated_to == Some(*new));
        let new = new.with_context(|| format!("operator {id} is {}", standing(&operator)))?;
        println!(
            "The new key is operator {new}. Start its node, and keep operator {id}'s running."
        );
        Ok(())
    }

    /// Waits until new keys may be seated, after Quay has kept this seat for its nominee.
    async fn wait_out_the_rest(&self, id: OperatorId) -> anyhow::Result<()> {
        let nominee = self.quay.read(&keys::nominees(&id)).await?.value;
        let Nominee { from, until, .. } = nominee.context("Quay has kept the seat for no key")?;
        eprintln!(
            "Many keys have joined lately, so the next must wait for Keelchain block {from}. Until block \
             {until} the old key can neither leave nor rotate to another. Waiting; if you stop this, run \
             it again between those blocks."
        );
        while self
            .quay
            .read(&keys::keelchain(&()))
            .await?
            .value
            .is_some_and(|it| it.tip.height < from)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn ask_free(&self, action: SeatAction) -> anyhow::Result<()> {
        self.ask(Amount::ZERO, BridgeAction::Seat(action)).await.map(drop)
    }

    fn as_newcomer(
        &self,
        url: Option<String>,
        statement: impl FnOnce(AccountId) -> Statement,
    ) -> anyhow::Result<Newcomer> {
        url.as_deref().map(check_public).transpose()?;
        let (listen, account) = (self.config.api_listen, self.signer.id());
        ensure!(
            url.is_some() || !listen.ip().is_unspecified(),
            "nobody can call {listen}; say where to with --url"
        );
        ensure!(url.is_some() || self.config.tls.is_none(), "give this node's https:// --url");
        let url = url.unwrap_or_else(|| format!("http://{listen}"));
        Ok(Newcomer { key: self.key(), account, proof: self.sign(statement(account)), url })
    }

    /// How many sitting operators consent to `key`, and how many must.
    async fn consents_to(&self, key: XOnlyPublicKey) -> anyhow::Result<(usize, usize)> {
        let roster_version = self.roster_version().await?;
        let seated = roster_version.roster().operators.keys();
        let rows =
            self.quay.read_many(&Vec::from_iter(seated.clone().map(keys::consents))).await?.value;
        let consents = seated.zip(rows).filter_map(|(id, consents)| {
            Some((*id, consents?.into_iter().find(|(other, _)| *other == key)?.1))
        });
        let admission =
            roster_version.admission(consents.collect(), self.retired(&roster_version).await?);
        Ok((admission.consents.len(), admission.needed))
    }

    /// The seats of this roster that are retired.
    async fn retired(
        &self,
        roster_version: &RosterVersion,
    ) -> anyhow::Result<BTreeMap<OperatorId, Retirement>> {
        let seated = roster_version.roster().operators.keys();
        let rows = self
            .quay
            .read_many(&Vec::from_iter(seated.clone().map(keys::retired_seats)))
            .await?
            .value;
        let retired = seated.zip(rows).filter_map(|(id, row)| Some((*id, row?)));
        Ok(retired.filter(|(id, row)| roster_version.upholds(*id, row)).collect())
    }

    async fn wait_until_admissible(&self, price: Amount) -> anyhow::Result<()> {
        let mut shown = String::new();
        loop {
            let ((got, needed), held) =
                (self.consents_to(self.key()).await?, self.balance().await?);
            if got >= needed && held >= price {
                return Ok(());
            }
            let line = format!("Waiting, with {got} of {needed} consents and {}.", coins(held));
            if line != shown {
                eprintln!("{line}");
                shown = line;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn check_public(url: &str) -> anyhow::Result<()> {
    ensure!(!url.contains('@'), "Quay publishes this URL, so it can't have a login");
    Ok(())
}

//! Running the driver and the vetoer, and reading the other operators' Vetoes meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context;
use node_runtime::Alarm;
use quay_state::bridge::Member;
use tls::member::Expected;
use tokio::sync::watch;
use tx_graph::OperatorId;
use watcher::OpenClaim;

use super::{Conduct, Node, assembly::contain, driver, shares, vetoer};
use crate::Briefing;

/// How often to look for operators' new addresses.
const ADDRESS_PAUSE: Duration = Duration::from_secs(1);

impl Node {
    /// Pays, claims and guards until shutdown. Deciding blocks the thread for a moment, so await
    /// this where the process starts, and not in a task among the ones that serve calls.
    pub async fn operate(
        &self,
        conduct: impl Conduct,
        open_claims: watch::Receiver<Arc<[OpenClaim]>>,
    ) -> anyhow::Result<()> {
        let first = match self.founders.settings.params.veto_is_on() {
            true => Briefing::of(self.replica.head().state()),
            false => Briefing::of(&self.founders.state),
        };
        let (borne_out, spared) = (self.standing.approvals(), conduct.spared());
        let first = Briefing { borne_out, spared, ..first };
        let vetoer = vetoer::start(self, first).context("can't start the vetoer")?;
        let mut findings = vetoer.findings.clone();
        let drive = async {
            let driving = async {
                driver::Driver::new(self, conduct, open_claims, vetoer)?.run().await;
                Ok(())
            };
            if let Err(error) = contain(driving).await.flatten() {
                self.monitor.raise(Alarm::OnlyGuarding, format!("deciding crashed: {error:#}"));
            }
            std::future::pending::<()>().await;
        };
        tokio::select! {
            biased;
            () = self.shutdown.cancelled() => Ok(()),
            () = drive => unreachable!("it waits for ever"),
            _ = findings.wait_for(|_| false) => {
                // Another thread may have stopped the node, and so the vetoer, since the first branch.
                anyhow::ensure!(self.shutdown.is_cancelled(), "the vetoer crashed");
                Ok(())
            }
            stopped = self.read_shares() => stopped,
        }
    }

    /// Reads the other operators' shares of Vetoes, at the addresses that they last gave.
    async fn read_shares(&self) -> anyhow::Result<()> {
        if self.founders.settings.params.veto_operators <= 1 {
            return std::future::pending().await;
        }
        let (mut known, mut _readers) = (BTreeMap::new(), None);
        loop {
            let head = self.replica.head();
            let mut peers: BTreeMap<_, _> =
                (0..).map(OperatorId).zip(self.config.operators.iter().cloned()).collect();
            for (id, operator) in head.state().operators.iter() {
                let url = operator.url.clone().filter(|url| shares::address(url).is_ok());
                peers.extend(url.map(|url| (*id, url)));
            }
            peers.remove(&self.keys.id);
            let holder = |id| Expected::Holder(head.state().key_of(Member::Operator(id)));
            let peers = peers.into_iter().map(|(id, url)| (id, (url, holder(id)))).collect();
            drop(head);
            if peers != known {
                _readers = Some(self.shares.read(self.keys.keypair, &peers)?);
                known = peers;
            }
            tasks::tick(ADDRESS_PAUSE).await;
        }
    }
}

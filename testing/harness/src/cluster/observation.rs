//! Looking at a cluster's nodes: whether they run, what they say, and what they use.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::bail;
use node_runtime::Health;
use serde::de::DeserializeOwned;

use super::hosts::{MachineUse, Vitals};
use super::{Cluster, DATA_FOLDER, HEALTH_TIMEOUT, NodeId, Usage, disk};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Cluster {
    /// Whether a node's process exists, paused or not.
    pub fn is_running(&self, id: NodeId) -> bool {
        self.away(id).map_or_else(|| self.member(id).lock().is_running(), |it| it.is_running)
    }

    /// Fails if a node has ended without being killed, and shows the end of its log.
    pub fn check_none_crashed(&self) -> anyhow::Result<()> {
        self.links.iter().try_for_each(super::Links::check)?;
        self.nodes().into_iter().try_for_each(|id| self.check_not_crashed(id))
    }

    /// Fails if a local node's log shows a crash that its process outlived, as an operator's does,
    /// or a copy of Quay that broke an invariant.
    pub fn check_none_outlived_a_crash(&self) -> anyhow::Result<()> {
        let alarms = [node_runtime::Alarm::OnlyGuarding, node_runtime::Alarm::InvariantBroken]
            .map(node_runtime::Alarm::name);
        self.nodes().into_iter().try_for_each(|id| {
            let log = self.log(id);
            let line = log.lines().find(|line| alarms.iter().any(|alarm| line.contains(alarm)));
            line.map_or(Ok(()), |line| bail!("{id} crashed, hung or broke an invariant: {line}"))
        })
    }

    /// What a node has used, over all of its lives.
    pub fn usage(&self, id: NodeId) -> Usage {
        self.away(id).map_or_else(|| self.member(id).lock().usage(), |it| it.usage)
    }

    /// What a node on this machine has used since it last started.
    pub fn usage_of_this_life(&self, id: NodeId) -> Usage {
        self.member(id).lock().usage_of_this_life()
    }

    /// What each machine has used since `start`, by its name, if the cluster has several.
    pub fn machines_since(&self, start: Instant) -> BTreeMap<String, MachineUse> {
        self.host_coordinator.as_ref().map(|hosts| hosts.machines_since(start)).unwrap_or_default()
    }

    /// Whether a node is on another machine, whose `ferry host` has been started again.
    pub fn has_host_restarted(&self, id: NodeId) -> bool {
        self.host_coordinator.as_ref().is_some_and(|hosts| hosts.has_restarted(id))
    }

    /// What a node has logged, over all of its lives.
    pub fn log(&self, id: NodeId) -> String {
        self.member(id).lock().log()
    }

    /// The size of a node's data folder.
    pub fn disk_bytes(&self, id: NodeId) -> u64 {
        let here = || disk::size_bytes(&self.folder_of(id).join(DATA_FOLDER));
        self.away(id).map_or_else(here, |it| it.disk_bytes)
    }

    /// What a node says at `/health`, ready or not.
    pub async fn health(&self, id: NodeId) -> anyhow::Result<Health> {
        self.get_json(id, "/health").await
    }

    /// What a node says at `path`, whatever the status.
    pub async fn get_json<T: DeserializeOwned>(&self, id: NodeId, path: &str) -> anyhow::Result<T> {
        Ok(self.http.get(self.url(id) + path).send().await?.json().await?)
    }

    /// As [`Cluster::get_json`], for a page of text.
    pub async fn get_text(&self, id: NodeId, path: &str) -> anyhow::Result<String> {
        Ok(self.http.get(self.url(id) + path).send().await?.text().await?)
    }

    /// Waits until each of the nodes has been ready. Fails at once if one of them crashes.
    pub async fn wait_ready(&self, ids: &[NodeId], within: Duration) -> anyhow::Result<()> {
        let (began, deadline) = (Instant::now(), Instant::now() + within);
        for &id in ids {
            loop {
                // A call has longer as the wait goes on, or a node that is always slow would never count.
                let left = deadline.saturating_duration_since(Instant::now());
                let patience = began.elapsed().min(left).max(HEALTH_TIMEOUT);
                let call = self.http.get(self.url(id) + "/health").timeout(patience);
                let health = async { call.send().await?.json::<Health>().await }.await;
                if health.as_ref().is_ok_and(|health| health.ready) {
                    break;
                }
                self.check_not_crashed(id)?;
                if Instant::now() > deadline {
                    let log = self.member(id).lock().log_tail();
                    bail!("{id} is not ready after {within:?}: {health:?}\n{log}");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    fn check_not_crashed(&self, id: NodeId) -> anyhow::Result<()> {
        match self.away(id).map_or_else(|| self.member(id).lock().crash(), |it| it.crash) {
            Some(crash) => bail!("{id} ended by itself with {crash}"),
            None => Ok(()),
        }
    }

    /// How a node fares, if it is on another machine.
    fn away(&self, id: NodeId) -> Option<Vitals> {
        self.host_coordinator.as_ref()?.vitals(id)
    }
}

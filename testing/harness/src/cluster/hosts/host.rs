//! `ferry host`: one machine's part of a cluster that another machine lays out.

use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use quay_state::codec;
use reqwest::StatusCode;

use super::{Bundle, HostStatus, Sample, Vitals, host_coordinator::HOST_STATUS_INTERVAL};
use crate::cluster::{Cluster, Disk, NodeId};

const RETRY: Duration = Duration::from_millis(250);
/// The only programs that a host runs.
const ROLES: [&str; 5] = ["keelchain", "sequencer", "operator", "watcher", "lender"];

/// Run this machine's nodes of a `ferry bench --hosts` run, until that run ends.
///
/// Started again on the same folder, its nodes come back on their disks; on an empty one, with only
/// their keys. Those keys travel unencrypted, so this is for test networks.
#[derive(clap::Args)]
pub struct Host {
    /// This machine's name in the list of hosts
    name: String,
    /// The list's `listen`: the machine that runs `ferry bench`
    #[arg(long, value_name = "HOST:PORT")]
    from: String,
    /// Where the nodes' files go, in a folder for each run
    #[arg(long, value_name = "DIR", default_value = ".ferry/host")]
    dir: PathBuf,
}

impl Host {
    /// Runs the command.
    pub fn main(self) -> anyhow::Result<()> {
        node_runtime::run(1, async |stop| {
            stop.run_until_cancelled(self.serve()).await.unwrap_or(Ok(()))
        })
    }

    async fn serve(&self) -> anyhow::Result<()> {
        let http =
            reqwest::Client::builder().no_proxy().connect_timeout(HOST_STATUS_INTERVAL).build()?;
        let bundle = self.fetch(&http).await?;
        let cluster = Cluster::new(
            std::env::current_exe()?,
            &self.dir.join(format!("{:016x}", bundle.cluster)),
        )?;
        bundle.unpack(&cluster)?;
        cluster.start(&cluster.nodes(), Disk::Kept)?;
        eprintln!("started {} nodes in {}", cluster.nodes().len(), cluster.folder().display());
        let life = rand::random();
        loop {
            let nodes = cluster
                .nodes()
                .into_iter()
                .map(|id| (id.to_string(), cluster.vitals(id)))
                .collect();
            let (name, machine) = (self.name.clone(), Sample::take());
            let host_status = HostStatus { cluster: bundle.cluster, life, name, machine, nodes };
            let sent = http
                .post(format!("http://{}/tidings", self.from))
                .timeout(HOST_STATUS_INTERVAL)
                .json(&host_status);
            // Silence may be a partition, which the nodes are meant to live through.
            if sent.send().await.is_ok_and(|answer| answer.status() == StatusCode::GONE) {
                drop(cluster.keeping_disks(false));
                return Ok(());
            }
            tokio::time::sleep(HOST_STATUS_INTERVAL).await;
        }
    }

    async fn fetch(&self, http: &reqwest::Client) -> anyhow::Result<Bundle> {
        eprintln!("waiting for {} to lay out a cluster", self.from);
        loop {
            match http.get(format!("http://{}/bundles/{}", self.from, self.name)).send().await {
                Ok(answer) if answer.status() == StatusCode::NOT_FOUND => {
                    bail!("{} is not in the list of hosts", self.name)
                }
                Ok(answer) if answer.status().is_success() => {
                    if let Ok(bytes) = answer.bytes().await {
                        return codec::decode(&bytes)
                            .context("the other machine runs another version");
                    }
                }
                _ => {}
            }
            tokio::time::sleep(RETRY).await;
        }
    }
}

impl Bundle {
    fn unpack(&self, cluster: &Cluster) -> anyhow::Result<()> {
        for (path, bytes) in &self.files {
            let is_inside = path.components().all(|part| matches!(part, Component::Normal(_)));
            ensure!(is_inside, "{} is outside the cluster's folder", path.display());
            let path = cluster.folder().join(path);
            std::fs::create_dir_all(path.parent().unwrap_or(Path::new("")))?;
            std::fs::write(path, &bytes[..])?;
        }
        for (role, index, http) in &self.nodes {
            let role = ROLES
                .into_iter()
                .find(|known| known == role)
                .context("a node has an unknown role")?;
            cluster.adopt(NodeId { role, index: *index }, *http);
        }
        Ok(())
    }
}

impl Cluster {
    fn vitals(&self, id: NodeId) -> Vitals {
        let crash = self.member(id).lock().crash();
        Vitals {
            usage: self.usage(id),
            disk_bytes: self.disk_bytes(id),
            is_running: self.is_running(id),
            crash,
        }
    }
}

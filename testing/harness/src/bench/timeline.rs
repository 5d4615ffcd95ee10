//! `timeline.csv`: each stage's queue and each role's CPU, once a block. It shows which stage fell
//! behind first. No verdict rests on it, as it takes the nodes' word.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use futures::future::join_all;

use super::load::Users;
use super::meter;
use super::stage::BenchStage;
use crate::bridge::{OPERATOR, SEQUENCER};
use crate::cluster::Cluster;

pub(super) const TIMELINE_FILE: &str = "timeline.csv";
/// How many nodes of a role are asked. A column has their median, and is empty if none answered.
const NODES_ASKED: usize = 3;
/// The metrics of each role that get a column, less their prefix.
const METRICS: [(&str, &[&str]); 2] = [
    (
        SEQUENCER,
        &[
            "keelchain_height",
            "quay_keelchain_height",
            "quay_height",
            "view",
            "backoff",
            "pooled_requests",
            "work_budget",
            "api_calls_total",
            "api_errors_total",
            "api_requests_total",
            "api_requests_rejected_total",
            "api_rows_read_total",
            "deposits_unplanned",
            "blocks_unread",
            "plans_signing",
            "plans_ordered",
            "members_benched",
            "withdrawals_queued",
            "batch_wait_blocks",
        ],
    ),
    (
        OPERATOR,
        &["keelchain_height", "quay_height", "api_calls_total", "operator_requests_accepted_total"],
    ),
];

/// Writes a line as each block begins, until it is dropped.
pub(super) async fn keep(
    stage: BenchStage,
    users: Arc<Users>,
    mut file: File,
) -> std::io::Result<()> {
    for block in 0.. {
        stage.clock.wait_until(block.into()).await;
        let (names, values): (Vec<_>, Vec<_>) =
            columns(&stage, &users, block).await.into_iter().unzip();
        if block == 0 {
            writeln!(file, "{}", names.join(","))?;
        }
        let values = values.iter().map(|it| it.map_or(String::new(), |it| it.to_string()));
        writeln!(file, "{}", Vec::from_iter(values).join(","))?;
    }
    Ok(())
}

async fn columns(stage: &BenchStage, users: &Users, block: u32) -> Vec<(String, Option<u64>)> {
    let late = stage.clock.block.mul_f64((stage.clock.now() - f64::from(block)).max(0.0));
    let [requests, deposits, withdrawals] = users.waiting();
    let own = [
        ("block", block.into()),
        // If this grows, it is the load generator that can't keep up.
        ("harness_late_ms", users.take_late_ms().max(late.as_millis() as u64)),
        ("users_keelchain_height", users.tip().0.into()),
        ("users_open_calls", requests as u64),
        ("users_open_deposits", deposits as u64),
        ("users_open_withdrawals", withdrawals as u64),
    ];
    let mut columns = Vec::from_iter(own.map(|(name, value)| (name.to_owned(), Some(value))));
    for (role, usage) in meter::usage(&stage.bridge.cluster) {
        columns.push((format!("{role}_cpu_ms_total"), Some(usage.cpu.as_millis() as u64)));
    }
    columns.extend(median_operator(&stage.bridge.cluster));
    let of_roles = METRICS.map(async |(role, names)| {
        let pages = metrics_of(stage, role).await;
        Vec::from_iter(names.iter().map(|name| (format!("{role}_{name}"), median(&pages, name))))
    });
    columns.extend(join_all(of_roles).await.into_iter().flatten());
    columns
}

/// Most operators are light, and a role's total would hide them behind the full ones.
fn median_operator(cluster: &Cluster) -> [(String, Option<u64>); 2] {
    let all = Vec::from_iter(cluster.nodes_of(OPERATOR).into_iter().map(|id| cluster.usage(id)));
    let cpu_ms = median_of(all.iter().map(|it| it.cpu.as_millis() as u64));
    let rss_mib = median_of(all.iter().map(|it| it.rss_bytes >> 20));
    [("median_operator_cpu_ms_total".into(), cpu_ms), ("median_operator_rss_mib".into(), rss_mib)]
}

/// The metrics of the role's first few nodes, if they come within half a block.
async fn metrics_of(stage: &BenchStage, role: &str) -> Vec<HashMap<String, u64>> {
    let cluster = &stage.bridge.cluster;
    let pages = cluster.nodes_of(role).into_iter().take(NODES_ASKED).map(async |id| {
        let page = tokio::time::timeout(stage.clock.block / 2, cluster.get_text(id, "/metrics"));
        let sample = |line: &str| {
            let (name, value) = line.strip_prefix("ferry_")?.split_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Some(page.await.ok()?.ok()?.lines().filter_map(sample).collect())
    });
    join_all(pages).await.into_iter().flatten().collect()
}

fn median(pages: &[HashMap<String, u64>], name: &str) -> Option<u64> {
    median_of(pages.iter().filter_map(|page| page.get(name).copied()))
}

fn median_of(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

//! The crowd's relays.

use std::net::SocketAddr;
use std::time::Duration;

use crate::bench::faults::FaultPlan;
use crate::bridge::{Bridge, KEELCHAIN_NODE, SEQUENCER, USERS};
use crate::cluster::Disk;
use crate::quay::add_relay;
use crate::scenario::{Role, Scenario};

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Starts them, and returns the addresses that wallets try, in order. Those that faults fall on come
/// first, since a fault on an idle relay would test nothing.
pub(super) async fn start(
    scenario: &Scenario,
    bridge: &Bridge,
    plan: &FaultPlan,
) -> anyhow::Result<Vec<SocketAddr>> {
    let (cluster, mut serving) = (&bridge.cluster, scenario.nodes_of(Role::Relay));
    let between = (serving.len()..).take(scenario.crowd.upstream_relays);
    let between = Vec::from_iter(between.map(|index| Role::Relay.node(index)));
    let mut upstream = &cluster.nodes_of(SEQUENCER);
    for tier in [&between, &serving].into_iter().filter(|tier| !tier.is_empty()) {
        for &id in tier {
            let keelchain_url = cluster.routed_urls(id, &[KEELCHAIN_NODE])?.pop();
            // An upstream relay keeps no index, since it would pass on no block before that was written.
            let keelchain_url = keelchain_url.filter(|_| serving.contains(&id));
            add_relay(cluster, id, cluster.routed_urls(id, upstream)?, keelchain_url)?;
        }
        cluster.start(tier, Disk::Kept)?;
        cluster.wait_ready(tier, START_TIMEOUT).await?;
        upstream = tier;
    }
    let first_fault = |id: &_| plan.occurrences.iter().position(|it| it.drawn.contains(id));
    serving.sort_by_key(|id| first_fault(id).unwrap_or(usize::MAX));
    serving.into_iter().map(|id| cluster.route(USERS, id, cluster.address(id))).collect()
}

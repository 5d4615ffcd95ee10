//! Starts a sequencer's duties to the bridge.

use std::sync::Arc;

use cosigner::SignerService;

use super::{
    Bridge, block_duties, commitments, config::Config, coordinator, deep_reorg, gauges, heartbeats,
    heights, listing, payout_relay, restart, stall, takes, work_budget,
};
use crate::Node;

impl Bridge {
    /// Starts following Keelchain, and every duty that nobody has to ask for.
    pub fn start(config: &Config, node: &Node) -> anyhow::Result<Arc<Self>> {
        let bridge = Arc::new(Self::new(config, node)?);
        let SignerService { feed, keelchain, replica, monitor, .. } = &*bridge.signer_service;
        gauges::register(&bridge.signer_service);
        let following = feed.clone().follow(keelchain.clone(), replica.clone(), monitor.clone());
        monitor.spawn("following Keelchain", following);
        monitor.spawn("coordinating plans", coordinator::run(bridge.clone()));
        let twins = config.twins(bridge.me.clone()).keep_checking(replica.clone(), monitor.clone());
        monitor.spawn("looking for a twin", twins);
        monitor.spawn("comparing heights", heights::run(bridge.clone()));
        monitor.spawn("heartbeats", heartbeats::run(bridge.clone()));
        monitor.spawn("publishing its list", listing::run(bridge.clone()));
        monitor.spawn("chores", block_duties::run(bridge.clone()));
        monitor.spawn("reporting a deep reorg", deep_reorg::run(bridge.clone()));
        monitor.spawn("reporting a stall", stall::run(bridge.clone()));
        monitor.spawn("reporting the budget of work", work_budget::run(bridge.clone()));
        monitor.spawn("sending Quay commitments", commitments::run(bridge.clone()));
        monitor.spawn("reporting its start", restart::run(bridge.clone()));
        monitor.spawn("carrying Payouts", payout_relay::run(bridge.clone()));
        monitor.spawn("sealing Takes", takes::run(bridge.clone()));
        Ok(bridge)
    }
}

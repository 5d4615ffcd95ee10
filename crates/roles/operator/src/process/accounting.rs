//! Telling an operator's owner what it earns: in the log, and on its console.

use std::sync::Arc;

use anyhow::ensure;
use books::Console;
use params::coins;
use quay_state::Event;
use quay_state::bridge::{BridgeAction, BridgeEvent};
use tokio::sync::Mutex;
use tracing::{info, warn};
use tx_graph::OperatorId;

use super::Node;
use crate::Bookkeeper;

impl Node {
    pub(super) fn start_console(&self) {
        let config = &self.config;
        let Some(console) = Console::of(config.console_listen, &config.data_dir) else { return };
        // With connections of its own, so that no duty waits behind it.
        let keelchain = keel_client::Client::new(&config.keelchain);
        let founded_at = self.founders.keelchain.tip.height;
        let bookkeeper =
            Bookkeeper::new(self.keys.id, config.policy.clone(), founded_at, keelchain);
        let parts = (Arc::new(Mutex::new(bookkeeper)), self.replica.clone(), self.monitor.clone());
        console.start(self.shutdown.clone(), self.monitor.clone(), move || {
            let (bookkeeper, replica, monitor) = parts.clone();
            async move {
                let mut bookkeeper = bookkeeper.lock().await;
                let is_behind = monitor.health().waiting_for.contains("quay_caught_up");
                ensure!(!is_behind, "the node has not caught up with Quay");
                let head = replica.head();
                bookkeeper.statement(head.state(), head.height()).await
            }
        });
    }
}

/// Logs a request of its own that Quay accepted, if it commits coins.
pub(super) fn log_accepted(action: &BridgeAction) {
    match action {
        BridgeAction::Pay { batch, offer }
        | BridgeAction::PayPart { batch, offer, .. }
        | BridgeAction::PayMore { batch, offer, .. } => {
            let units_a_vbyte = offer.fee_rate.to_sat_per_vb_ceil();
            info!(%batch, units_a_vbyte, "offered to pay a batch");
        }
        BridgeAction::Release { lot, .. } => info!(%lot, "claiming a lot"),
        BridgeAction::Redeem { lot, .. } => info!(%lot, "redeeming a lot"),
        _ => {}
    }
}

/// Logs what a block of Quay's did to operator `me`'s money. All of it is buried.
pub(super) fn log_events(me: OperatorId, events: &[Event]) {
    for event in events {
        let Event::Bridge(event) = event else { continue };
        match *event {
            BridgeEvent::Credited { operator, receipt, amount } if operator == me => {
                info!(payout = %receipt.txid, "paid a batch, and is owed {}", coins(amount));
            }
            BridgeEvent::Taken { operator, lot, value } if operator == me => {
                info!(%lot, "took a lot, and is repaid {}", coins(value));
            }
            BridgeEvent::CashedIn { operator, amount } if operator == me => {
                info!("was paid {} of its credit on Quay", coins(amount));
            }
            BridgeEvent::Forfeited { operator, receipt, amount } if operator == me => {
                warn!(%receipt, "forfeited {} of its credit", coins(amount));
            }
            BridgeEvent::Slashed { operator, bond, .. } if operator == me => {
                warn!("lost its seat, and its bond of {}", coins(bond));
            }
            _ => {}
        }
    }
}

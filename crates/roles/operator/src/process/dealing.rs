//! The operator's part in making the operators' key: dealing it in turn, and acknowledging a good copy.

use std::{sync::Arc, time::Duration};

use cosigner::Cosigner;
use node_runtime::Monitor;
use quay_state::{Amount, Signer, bridge::BridgeAction};
use replica::Replica;

/// A dealing has three Keelchain blocks in which to be acknowledged.
const PAUSE: Duration = Duration::from_millis(500);

/// Sends whatever is due, once the node has caught up with Quay.
pub(super) async fn run(
    cosigner: Cosigner,
    replica: Replica,
    (quay, signer): (quay_client::Client, Arc<Signer>),
    monitor: Monitor,
) {
    while replica.stopped().is_none() {
        tasks::tick(PAUSE).await;
        if !monitor.is_ready() {
            continue;
        }
        let duties = cosigner.deposit_key_duties(replica.head().state());
        for action in monitor.note_round("making the deposit keys", duties).unwrap_or_default() {
            let request = signer.sign(Amount::ZERO, BridgeAction::from(action).into());
            let sent = quay.submit(request).await;
            monitor.note_attempt("sending its part of the deposit keys", (), sent);
        }
    }
}

//! Telling Quay which version of the rules this operator votes for.

use std::{sync::Arc, time::Duration};

use quay_state::{Amount, Signer, bridge::BridgeAction};
use replica::Replica;

const PAUSE: Duration = Duration::from_secs(1);

/// Sends its vote whenever Quay's record of it differs, so unsetting a vote takes it back.
pub(super) async fn run(
    replica: Replica,
    quay: quay_client::Client,
    signer: Arc<Signer>,
    monitor: node_runtime::Monitor,
) {
    let version = replica.voted_rules();
    while replica.stopped().is_none() {
        if replica.head().state().may_signal(signer.id(), version).is_ok() {
            let signal = signer.sign(Amount::ZERO, BridgeAction::Signal { version }.into());
            monitor.note_attempt("signalling its rules", (), quay.submit(signal).await);
        }
        tasks::tick(PAUSE).await;
    }
}

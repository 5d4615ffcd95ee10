//! Checking that no other process runs with a member's key.

use cosigner::{Identity, twins::Search};
use node_runtime::Secret;
use quay_state::State;

use super::finding::Finding;
use super::machine;
use super::subject::Subject;

/// Says nothing of a key that has no seat.
pub(super) async fn check(subject: &Subject, secret: &Secret, state: &State) -> Option<Finding> {
    let me = Identity::find(subject.network.id, state, cosigner::keypair(secret))?;
    let (sequencers, operators) = &subject.founder_urls;
    let search = Search::new(me, sequencers, operators);
    let own = search.process_at(&machine::own_url(subject)).await;
    Some(match search.find(state, own).await {
        None => Finding::fine("no other process answers for its key"),
        Some(twin) => {
            Finding::failure(twin, "Stop one of them. See key_in_use in docs/operating/runbook.md.")
        }
    })
}

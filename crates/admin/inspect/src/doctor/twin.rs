//! Checking that no other process runs with a member's key.

use cosigner::{Identity, twins::Search};
use node_runtime::Secret;
use quay_state::{State, bridge::Member};

use super::finding::Finding;
use super::machine;
use super::subject::{Role, Subject};

/// Says nothing of a key that has no seat in the subject's role.
pub(super) async fn check(subject: &Subject, secret: &Secret, state: &State) -> Option<Finding> {
    let me = Identity::find(subject.network.id, state, cosigner::keypair(secret))?;
    let role =
        if matches!(me.member, Member::Operator(_)) { Role::Operator } else { Role::Sequencer };
    (role == subject.role).then_some(())?;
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

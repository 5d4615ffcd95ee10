//! Proving the payments that a stream tells of.

use std::collections::BTreeSet;

use indexer::history::{CertifiedOutcomes, Item, Record};
use quay_proof::ProvenOutcomes;
use quay_state::RequestId;

use crate::error::ApiError;
use crate::service::Service;

/// From the blocks that the replica keeps, and for older ones from the index. `items` are oldest first.
/// Those that neither can prove are taken out.
pub(super) async fn prove(
    service: &Service,
    items: &mut Vec<Item>,
) -> Result<Vec<ProvenOutcomes>, ApiError> {
    let kept = service.outcomes(requests_of(items).collect()).await?;
    let proven = ids_in(&kept);
    // No client takes the word of sequencers that have retired.
    let believed_from = service.replica.succession().believed_from().0;
    let (blocks, mut proofs) =
        (Vec::from_iter(items.chunk_by(|one, next| one.height == next.height)), Vec::new());
    for block in blocks {
        let ids = Vec::from_iter(requests_of(block).filter(|id| !proven.contains(id)));
        if ids.is_empty() || block[0].height < believed_from {
            continue;
        }
        // The seat comes first, so that streams which wait for it hold no block.
        let seat = service.history_worker.sit(&service.replica).await;
        let Some(stored) = service.index()?.outcomes_at(block[0].height).await? else { continue };
        let CertifiedOutcomes { ancestors, head, outcomes } = stored;
        let outcomes = seat.work(move |_, _| replica::prove_outcomes(&outcomes, &ids)).await?;
        proofs.push(ProvenOutcomes { ancestors, head, outcomes });
    }
    proofs.extend(kept);
    let proven = ids_in(&proofs);
    items.retain(|it| requests_of(std::slice::from_ref(it)).all(|id| proven.contains(&id)));
    Ok(proofs)
}

fn ids_in(proofs: &[ProvenOutcomes]) -> BTreeSet<RequestId> {
    proofs.iter().flat_map(|it| &it.outcomes).map(|it| it.id).collect()
}

fn requests_of(items: &[Item]) -> impl Iterator<Item = RequestId> {
    items.iter().filter_map(|item| match &item.record {
        Record::Transfer(transfer) => Some(transfer.request),
        _ => None,
    })
}

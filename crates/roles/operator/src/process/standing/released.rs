//! Reading the standing that releases 0.1.0 to 0.3.0 saved.
//!
//! Their quarantine and their ration are dropped. Such an operator's foothold doesn't lead to its
//! replica's head, so it is in quarantine again as soon as it starts.

use bitcoin::{OutPoint, Transaction, Txid};
use params::KeelHeight;
use quay_state::{Digest, NetworkId, QuayHeight, bridge::LotId, codec};
use serde::Deserialize;
use store::{Batch, Fault, Store, Table};
use tx_graph::OperatorId;

use super::record::Record;
use crate::{Approvals, Breach, Foothold};

const RELEASED_RECORD: Table = Table(1);
const RELEASED_LANDMARKS: Table = Table(2);
const RELEASED_GRANT: Table = Table(3);

#[derive(Deserialize)]
struct ReleasedRecord {
    network: Option<NetworkId>,
    _landmarks: Vec<(QuayHeight, Digest)>,
    foothold: Option<ReleasedFoothold>,
    breach: Option<ReleasedBreach>,
    approvals: Option<Approvals>,
    watched: KeelHeight,
    releases: Vec<Transaction>,
}

#[derive(Deserialize)]
struct ReleasedFoothold {
    height: QuayHeight,
    digest: Digest,
    _tip: KeelHeight,
    _is_landmark: bool,
}

#[derive(Deserialize)]
enum ReleasedBreach {
    FalseFact(OutPoint, Txid),
    HiddenInput(OutPoint, Txid),
    FalseEjection(OperatorId),
    WithheldGraph(Txid),
    Unchecked,
    Skipped,
    Unvouched,
    RogueSeal(Txid),
    Quarantined,
    FalseGraph(Txid),
    Rationed,
    HiddenSpend(LotId, Txid),
}

/// The released record of the first file that has one.
pub(super) fn read(stores: &[Store; 2]) -> anyhow::Result<Option<Record>> {
    let row = stores[0].get(RELEASED_RECORD, &[])?.or(stores[1].get(RELEASED_RECORD, &[])?);
    let Some(row) = row else { return Ok(None) };
    let ReleasedRecord { network, foothold, breach, approvals, watched, releases, .. } =
        codec::decode(&row)?;
    let foothold = foothold.map(|ReleasedFoothold { height, digest, .. }| Foothold {
        height,
        digest,
        ..Foothold::GENESIS
    });
    // With the veto on, an operator with no foothold would take Quay's word for the blocks that it missed.
    let foothold = foothold.or(breach.as_ref().map(|_| Foothold::GENESIS));
    let breach = breach.and_then(convert);
    Ok(Some(Record { network, foothold, accepted: None, breach, approvals, watched, releases }))
}

fn convert(breach: ReleasedBreach) -> Option<Breach> {
    use ReleasedBreach::*;
    Some(match breach {
        FalseFact(outpoint, by) => Breach::FalseFact { outpoint, by },
        HiddenInput(outpoint, by) => Breach::HiddenInput { outpoint, by },
        FalseEjection(operator) => Breach::FalseEjection(operator),
        WithheldGraph(sweep) => Breach::WithheldGraph(sweep),
        Unchecked => Breach::Unchecked,
        Skipped => Breach::Skipped,
        RogueSeal(txid) => Breach::RogueSeal(txid),
        FalseGraph(sweep) => Breach::FalseGraph(sweep),
        HiddenSpend(lot, by) => Breach::HiddenSpend { lot, by },
        Unvouched | Quarantined | Rationed => return None,
    })
}

/// Drops the released tables. Call it in the batch that saves today's record.
pub(super) fn clear(batch: &mut Batch) -> Result<(), Fault> {
    if batch.get(RELEASED_RECORD, &[])?.is_none() {
        return Ok(());
    }
    [RELEASED_RECORD, RELEASED_LANDMARKS, RELEASED_GRANT]
        .into_iter()
        .try_for_each(|table| batch.clear(table))
}

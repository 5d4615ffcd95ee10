//! Making a replica's folder from a state that it didn't reach by its own blocks, as an upgrade does.

use std::{path::Path, sync::Arc};

use params::formats::REPLICA;
use quay_proof::{Certificate, Succession};
use quay_state::{
    Blob, Block, Body, Header, Outcome, QuayHeight, RequestId, bridge::RULES_VERSION,
};
use store::Store;

use crate::{
    Applied, Head, StoreError,
    log::{Log, Record},
    saved_state,
};

const RECORDS_A_WRITE: usize = 1024;

/// What a log keeps of a block under earlier rules: enough to prove its outcomes and check its facts.
pub struct CarriedBlock {
    /// The block's header.
    pub header: Header,
    /// Its Keelchain facts, in today's encoding.
    pub facts: Option<Blob>,
    /// The ids of its requests.
    pub ids: Vec<RequestId>,
    /// The outcome of each.
    pub outcomes: Vec<Outcome>,
    /// Missing if the block is final only through a descendant.
    pub certificate: Option<Certificate>,
}

impl From<CarriedBlock> for Record {
    fn from(CarriedBlock { header, facts, ids, outcomes, certificate }: CarriedBlock) -> Self {
        let block = Block { header, body: Body { facts, requests: Vec::new() } };
        let applied = Arc::new(Applied::from_log(block, ids, outcomes));
        Self { applied, light: None, certificate, is_carried: true }
    }
}

/// Writes a checkpoint of `head` into the empty `folder`, and a log of `blocks`, none of which is above it.
pub fn write_folder(
    folder: &Path,
    head: &Head,
    succession: &Succession,
    blocks: Vec<CarriedBlock>,
) -> Result<(), StoreError> {
    let log = Log(Arc::new(Store::open_in(folder, "blocks", REPLICA)?));
    for records in Vec::from_iter(blocks.into_iter().map(Record::from)).chunks(RECORDS_A_WRITE) {
        log.write(records, QuayHeight::GENESIS)?;
    }
    log.write_handovers(succession.since(0))?;
    log.write_rules(RULES_VERSION)?;
    log.0.check_saved()?;

    let checkpoint = Store::open_in(folder, "checkpoint", REPLICA)?;
    if let Some(certified) = head.certified() {
        let saved = (&certified, None, head.state());
        saved_state::write(&checkpoint, &Default::default(), saved, succession, false)?;
    }
    Ok(checkpoint.check_saved()?)
}

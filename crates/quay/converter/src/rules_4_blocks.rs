//! The last blocks under rules 4, kept whole for the nodes that were down when Quay halted.
//!
//! Only release 0.3.0 can execute them, and an indexer must execute a block to list its payments. So a
//! converted node keeps its old log, and a late node's old program catches up from that.

use std::path::Path;

use quay_proof::{CertifiedHeader, MAX_RUN_BYTES};
use quay_state::{QuayHeight, codec};
use store::{Store, Table};

use crate::{Error, FinalState, old_files};

/// Its name in a replica's folder. It is a copy of the old log, with [`HALT`] added.
pub(crate) const FILE: &str = "rules-4-blocks.redb";
/// One row: the handovers before the halt, and the last header.
const HALT: Table = Table(100);

/// The blocks that a converted folder keeps.
pub struct Rules4Blocks {
    log: Store,
    /// Every handover before the halt.
    pub handovers: Vec<CertifiedHeader>,
    /// The last block under rules 4.
    pub head: CertifiedHeader,
}

/// Makes `log`, which is a copy of the old one, ready to be served.
pub(crate) fn keep(log: &Path, last: &FinalState) -> Result<(), Error> {
    let (log, halt) = (Store::open(log)?, codec::encode(&(&last.handovers, &last.head)));
    log.write(|batch| batch.insert(HALT, &[], &halt))?;
    Ok(log.check_saved()?)
}

impl Rules4Blocks {
    /// Opens those in a replica's `folder`, if it has any. This reads the whole file.
    pub fn open(folder: &Path) -> Result<Option<Self>, Error> {
        if !folder.join(FILE).exists() {
            return Ok(None);
        }
        let log = Store::open(&folder.join(FILE))?;
        let Some(halt) = log.get(HALT, &[])? else { return Ok(None) };
        let (handovers, head) = codec::decode(&halt)?;
        Ok(Some(Self { log, handovers, head }))
    }

    /// The encoding of the [`quay_proof::Run`] that follows the block `after`, and the height that it
    /// reaches, unless any of its blocks is missing.
    pub fn run_after(&self, after: QuayHeight) -> Result<Option<(Vec<u8>, QuayHeight)>, Error> {
        let mut blocks = Vec::new();
        for (count, height) in (1u64..).zip(after.0.saturating_add(1)..=self.head.header.height.0) {
            let Some((block, certificate)) = old_files::whole_block(&self.log, height)? else {
                break;
            };
            blocks.extend(block);
            if let Some(certificate) = certificate {
                let run = [codec::encode(&count), blocks, codec::encode(&certificate)].concat();
                return Ok(Some((run, QuayHeight(height))));
            } else if blocks.len() > MAX_RUN_BYTES {
                break;
            }
        }
        Ok(None)
    }
}

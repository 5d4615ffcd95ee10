//! The files in which earlier releases kept a replica, and how to read them.

use std::{path::Path, sync::Arc};

use quay_proof::{Certificate, SnapshotChunk};
use quay_state::{Header, Outcome, QuayHeight, codec, version_1};
use store::{Store, Table};

use crate::{
    Applied, FINAL_STATE_FILE, FinalState, StoreError,
    log::{Log, Record},
    saved_state,
};

/// An old log's blocks, and the header and chunks of a checkpoint of rules 2.
const ROWS: Table = Table(1);
const RECORDS_A_WRITE: usize = 1024;

/// The release that wrote a folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Release {
    /// bb0feab3.
    Rules2,
    /// b1c5baa3, whose files have today's names.
    Rules3,
}

impl Release {
    /// The first of these whose log has a namesake in `folder`.
    pub(super) fn named_in(folder: &Path) -> Option<Self> {
        [Self::Rules2, Self::Rules3].into_iter().find(|it| folder.join(it.log()).exists())
    }

    /// All of its files. The log is first, and the checkpoint second.
    pub(super) fn files(self) -> &'static [&'static str] {
        match self {
            Self::Rules2 => &[
                "blocks.v1.redb",
                "checkpoint.v1.redb",
                "checkpoint-copy.v1.redb",
                "old-blocks.v1",
            ],
            Self::Rules3 => &[
                "blocks.v2.redb",
                "checkpoint.v2.redb",
                "checkpoint-copy.v2.redb",
                "old-blocks.v2",
                FINAL_STATE_FILE,
            ],
        }
    }

    pub(super) fn log(self) -> &'static str {
        self.files()[0]
    }

    pub(super) fn checkpoint(self) -> &'static str {
        self.files()[1]
    }

    /// What its checkpoint holds, unless damage has taken any of it.
    pub(super) fn saved_state(self, old: &Store) -> Result<Option<FinalState>, StoreError> {
        if self == Self::Rules3 {
            return saved_state::as_stored(old);
        }
        let parts = old.rows(ROWS, &[]).collect::<Result<Vec<_>, _>>()?;
        let (handovers, is_whole) = (saved_state::handovers(old)?, old.is_whole()?);
        let Some(((_, head), chunks)) = parts.split_first().filter(|_| is_whole) else {
            return Ok(None);
        };
        let mut saved = FinalState { handovers, head: codec::decode(head)?, entries: Vec::new() };
        for (_, chunk) in chunks {
            saved.entries.extend(codec::decode::<SnapshotChunk>(chunk)?.entries);
        }
        Ok(Some(saved))
    }

    /// Copies its log's blocks, so that their outcomes can still be proven and an operator can
    /// check their facts. Returns the newest one's header.
    pub(super) fn carry_blocks(self, old: &Store, log: &Log) -> Result<Option<Header>, StoreError> {
        let (mut records, mut newest) = (Vec::<Record>::new(), None::<Header>);
        for row in old.rows(ROWS, &[]) {
            let record = self.carried(&row?.1)?;
            let header = record.header();
            // Only damage leaves a hole in an earlier release's log.
            let follows = newest.as_ref().is_none_or(|it| it.digest() == header.parent);
            if !follows || records.len() == RECORDS_A_WRITE {
                let oldest = if follows { QuayHeight::GENESIS } else { header.height };
                log.write(&std::mem::take(&mut records), oldest)?;
            }
            newest = Some(header.clone());
            records.push(record);
        }
        log.write(&records, QuayHeight::GENESIS)?;
        Ok(newest)
    }

    fn carried(self, row: &[u8]) -> Result<Record, StoreError> {
        if self == Self::Rules3 {
            return Ok(Record { is_carried: true, ..Record::decode(row)? });
        }
        let ((certificate, outcomes), block) =
            codec::decode_prefix::<(Option<Certificate>, Vec<Outcome>)>(row)?;
        let (block, ids) = version_1::block(block)?;
        let applied = Arc::new(Applied::from_log(block, Some(ids), outcomes));
        Ok(Record { applied, certificate, is_carried: true })
    }
}

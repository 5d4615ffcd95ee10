//! The block log on disk: consecutive confirmed blocks, always ending in a certified one.

use std::sync::Arc;

use ledger::{Block, Header, Height, Network, Outcome, codec};
use quay_proof::{Certificate, CertifiedHeader, Succession};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use serde::Serialize;

use crate::{Applied, StoreError};

const BLOCKS: TableDefinition<u64, &[u8]> = TableDefinition::new("blocks");
/// By the epoch that each ended. They are never pruned: every newcomer needs them all.
const HANDOVERS: TableDefinition<u64, &[u8]> = TableDefinition::new("handovers");

/// A confirmed block as the log keeps it.
#[derive(Clone)]
pub(crate) struct Record {
    pub(crate) applied: Arc<Applied>,
    /// Missing if the block is final only through a descendant.
    pub(crate) certificate: Option<Certificate>,
}

impl Record {
    pub(crate) fn header(&self) -> &Header {
        &self.applied.block.header
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        codec::encoded_bytes(&self.stored()) as u64
    }

    fn stored(&self) -> impl Serialize {
        let outcomes: Vec<_> = self.applied.outcomes.iter().map(|(_, outcome)| outcome).collect();
        (&self.applied.block, outcomes, &self.certificate)
    }

    fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let (block, outcomes, certificate): (Block, Vec<Outcome>, _) = codec::decode(bytes)?;
        Ok(Self { applied: Arc::new(Applied::from_log(block, outcomes)), certificate })
    }
}

pub(crate) struct Log(Database);

impl Log {
    pub(crate) fn open(database: Database) -> Result<Self, StoreError> {
        let log = Self(database);
        // A table can't be read until a write has created it.
        log.write(&[], Height::GENESIS)?;
        Ok(log)
    }

    /// Adds `records` and drops those below `oldest`, durably and all or nothing.
    pub(crate) fn write(&self, records: &[Record], oldest: Height) -> Result<(), StoreError> {
        let transaction = self.0.begin_write()?;
        {
            let mut table = transaction.open_table(BLOCKS)?;
            for record in records {
                table.insert(record.header().height.0, &*codec::encode(&record.stored()))?;
            }
            table.retain_in(..oldest.0, |_, _| false)?;
        }
        Ok(transaction.commit()?)
    }

    /// Adds `handovers`, durably.
    pub(crate) fn write_handovers(&self, handovers: &[CertifiedHeader]) -> Result<(), StoreError> {
        let transaction = self.0.begin_write()?;
        {
            let mut table = transaction.open_table(HANDOVERS)?;
            for handover in handovers {
                table.insert(handover.certificate.epoch, &*codec::encode(handover))?;
            }
        }
        Ok(transaction.commit()?)
    }

    pub(crate) fn succession(&self, network: Network) -> Result<Succession, StoreError> {
        let mut succession = Succession::new(network);
        let table = match self.0.begin_read()?.open_table(HANDOVERS) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(succession),
            table => table?,
        };
        for row in table.iter()? {
            succession.learn(&codec::decode(row?.1.value())?).map_err(StoreError::damaged)?;
        }
        Ok(succession)
    }

    pub(crate) fn get(&self, height: Height) -> Result<Option<Record>, StoreError> {
        let table = self.0.begin_read()?.open_table(BLOCKS)?;
        table.get(height.0)?.map(|bytes| Record::decode(bytes.value())).transpose()
    }

    /// Visits every record, oldest first.
    pub(crate) fn scan(
        &self,
        mut visit: impl FnMut(Record) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let table = self.0.begin_read()?.open_table(BLOCKS)?;
        table.iter()?.try_for_each(|row| visit(Record::decode(row?.1.value())?))
    }
}

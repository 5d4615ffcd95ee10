//! The block log on disk: confirmed blocks, which end in a certified one, as they do before each gap
//! that a snapshot left.

use std::sync::Arc;

use quay_proof::{Certificate, CertifiedHeader, LightBlock, Succession};
use quay_state::{Block, Header, Network, Outcome, QuayHeight, RequestId, codec};
use serde::Serialize;
use store::{Batch, Fault, Store, Table};

use crate::{Applied, StoreError};

const BLOCKS: Table = Table(1);
/// The handovers, by the epoch that each ended. They are never pruned: every newcomer needs them
/// all.
const HANDOVERS: Table = Table(2);
/// One row: the newest version of the rules that the log or the checkpoint may need.
const RULES: Table = Table(3);
/// Each block's certificate and light form, as a long row. Light followers are served without reading
/// any request.
const LIGHT_BLOCKS: Table = Table(4);

/// The form in which blocks are served.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// In a [`quay_proof::Run`].
    Whole,
    /// In a [`quay_proof::LightRun`].
    Light,
}

/// A confirmed block as the log keeps it.
#[derive(Clone)]
pub(crate) struct Record {
    pub(crate) applied: Arc<Applied>,
    /// Missing if the block is an earlier release's, or if [`Log::get`] read it.
    pub(crate) light: Option<Arc<LightBlock>>,
    /// Missing if the block is final only through a descendant.
    pub(crate) certificate: Option<Certificate>,
    /// Whether it has lost its requests: it was carried over from an earlier release's log, or a light
    /// replica took it. It is then never served whole, or executed.
    pub(crate) is_carried: bool,
}

/// The encoding of a block, and its certificate if it has one.
pub(crate) type Encoded = (Vec<u8>, Option<Certificate>);

/// What a row holds before its block: the certificate, the outcomes, and a carried block's ids. A leg's
/// outcome has its id beside it, since no request gives that.
type Prefix = (Option<Certificate>, Vec<(Outcome, Option<RequestId>)>, Option<Vec<RequestId>>);

impl Record {
    pub(crate) fn header(&self) -> &Header {
        &self.applied.block.header
    }

    /// The size of both its forms.
    pub(crate) fn size_bytes(&self) -> u64 {
        (codec::encoded_bytes(&self.stored()) + codec::encoded_bytes(&self.stored_light())) as u64
    }

    /// The size of the form that a restart replays.
    pub(crate) fn replayed_bytes(&self) -> u64 {
        match self.is_carried {
            true => codec::encoded_bytes(&self.stored_light()) as u64,
            false => codec::encoded_bytes(&self.stored()) as u64,
        }
    }

    pub(crate) fn encoded(&self, form: Form) -> Option<Encoded> {
        let block = match form {
            Form::Whole => (!self.is_carried).then(|| codec::encode(&self.applied.block)),
            Form::Light => self.light.as_deref().map(codec::encode),
        };
        Some((block?, self.certificate.clone()))
    }

    fn stored_light(&self) -> Option<(&Option<Certificate>, &LightBlock)> {
        Some((&self.certificate, self.light.as_deref()?))
    }

    fn stored(&self) -> impl Serialize {
        let requests = self.applied.block.body.requests.len();
        let outcomes = Vec::from_iter(self.applied.outcomes.iter().enumerate().map(
            |(place, (id, outcome))| {
                (outcome, (place >= requests && !self.is_carried).then_some(id))
            },
        ));
        let ids = || Vec::from_iter(self.applied.outcomes.iter().map(|(id, _)| id));
        // The block is last, so that it can be served without being decoded.
        (&self.certificate, outcomes, self.is_carried.then(ids), &self.applied.block)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let ((certificate, outcomes, ids), block): (Prefix, Block) = codec::decode(bytes)?;
        let is_carried = ids.is_some();
        let (outcomes, legs): (_, Vec<_>) = outcomes.into_iter().unzip();
        let requests = block.body.requests.iter().map(quay_state::Request::id);
        let ids = ids.unwrap_or_else(|| requests.chain(legs.into_iter().flatten()).collect());
        Ok(Self {
            applied: Arc::new(Applied::from_log(block, ids, outcomes)),
            light: None,
            certificate,
            is_carried,
        })
    }
}

#[derive(Clone)]
pub(crate) struct Log(pub(crate) Arc<Store>);

fn add_handovers(batch: &mut Batch, handovers: &[CertifiedHeader]) -> Result<(), Fault> {
    handovers.iter().try_for_each(|handover| {
        batch.insert(HANDOVERS, &handover.certificate.epoch.to_be_bytes(), &codec::encode(handover))
    })
}

fn add_records(batch: &mut Batch, records: &[Record]) -> Result<(), Fault> {
    for record in records {
        let height = record.header().height.0.to_be_bytes();
        batch.insert(BLOCKS, &height, &codec::encode(&record.stored()))?;
        if let Some(light) = record.stored_light() {
            batch.insert_long(LIGHT_BLOCKS, &height, &codec::encode(&light))?;
        }
    }
    Ok(())
}

impl Log {
    /// Adds `records`, all or none.
    pub(crate) fn append(&self, records: &[Record]) -> Result<(), StoreError> {
        Ok(self.0.write(|batch| add_records(batch, records))?)
    }

    /// Adds `records` and drops those below `oldest`, all or nothing.
    pub(crate) fn write(&self, records: &[Record], oldest: QuayHeight) -> Result<(), StoreError> {
        Ok(self.0.write(|batch| {
            add_records(batch, records)?;
            batch.remove_below(LIGHT_BLOCKS, &oldest.0.to_be_bytes())?;
            batch.remove_below(BLOCKS, &oldest.0.to_be_bytes())
        })?)
    }

    pub(crate) fn write_handovers(&self, handovers: &[CertifiedHeader]) -> Result<(), StoreError> {
        Ok(self.0.write(|batch| add_handovers(batch, handovers))?)
    }

    /// Drops every block, and holds only `handovers`.
    pub(crate) fn start_again(&self, handovers: &[CertifiedHeader]) -> Result<(), StoreError> {
        Ok(self.0.write(|batch| {
            batch.clear(BLOCKS)?;
            batch.clear(LIGHT_BLOCKS)?;
            batch.clear(HANDOVERS)?;
            add_handovers(batch, handovers)?;
            batch.mark_whole()
        })?)
    }

    pub(crate) fn write_rules(&self, version: u32) -> Result<(), StoreError> {
        Ok(self.0.write(|batch| batch.insert(RULES, &[], &codec::encode(&version)))?)
    }

    pub(crate) fn rules(&self) -> Result<u32, StoreError> {
        Ok(self.0.get(RULES, &[])?.map_or(Ok(1), |row| codec::decode(&row))?)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.rows(BLOCKS, &[]).next().is_none()
    }

    /// Whether it has ever held a block, as far as it can tell.
    pub(crate) fn has_been_written(&self) -> Result<bool, StoreError> {
        Ok(self.0.get(RULES, &[])?.is_some() || !self.is_empty())
    }

    pub(crate) fn handovers(&self) -> Result<Vec<CertifiedHeader>, StoreError> {
        self.0.rows(HANDOVERS, &[]).map(|row| Ok(codec::decode(&row?.1)?)).collect()
    }

    pub(crate) fn succession(&self, network: Network) -> Result<Succession, StoreError> {
        let mut succession = Succession::new(network);
        for handover in self.handovers()? {
            succession.learn(&handover).map_err(StoreError::damaged)?;
        }
        Ok(succession)
    }

    pub(crate) fn get(&self, height: QuayHeight) -> Result<Option<Record>, StoreError> {
        self.0.get(BLOCKS, &height.0.to_be_bytes())?.map(|bytes| Record::decode(&bytes)).transpose()
    }

    pub(crate) fn get_light(&self, height: QuayHeight) -> Result<Option<LightBlock>, StoreError> {
        let encoded = self.get_encoded(height, Form::Light)?;
        Ok(encoded.map(|(block, _)| codec::decode(&block)).transpose()?)
    }

    /// A block's encoding and its certificate, if the log has it in that form.
    pub(crate) fn get_encoded(
        &self,
        height: QuayHeight,
        form: Form,
    ) -> Result<Option<Encoded>, StoreError> {
        let row = match form {
            Form::Whole => self.0.get(BLOCKS, &height.0.to_be_bytes())?,
            Form::Light => self.0.get_long(LIGHT_BLOCKS, &height.0.to_be_bytes())?,
        };
        let Some(mut bytes) = row else { return Ok(None) };
        let ((certificate, _, ids), block): (Prefix, _) = match form {
            Form::Whole => codec::decode_prefix(&bytes)?,
            Form::Light => {
                let (certificate, block) = codec::decode_prefix(&bytes)?;
                ((certificate, Vec::new(), None), block)
            }
        };
        bytes.drain(..bytes.len() - block.len());
        Ok(ids.is_none().then_some((bytes, certificate)))
    }

    /// Whether it has blocks, and those since the last gap begin above `height`.
    pub(crate) fn begins_above(&self, height: QuayHeight) -> Result<bool, StoreError> {
        for (row, next) in self.0.rows(BLOCKS, &height.0.to_be_bytes()).zip(height.0..) {
            if row?.0[..] != next.to_be_bytes() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Visits every record, oldest first.
    pub(crate) fn scan(
        &self,
        visit: impl FnMut(Record) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.scan_from(QuayHeight::GENESIS, visit)
    }

    /// Visits those from `first` on.
    pub(crate) fn scan_from(
        &self,
        first: QuayHeight,
        mut visit: impl FnMut(Record) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut rows = self.0.rows(BLOCKS, &first.0.to_be_bytes());
        rows.try_for_each(|row| {
            let record = Record::decode(&row?.1)?;
            let light = self.get_light(record.header().height)?.map(Arc::new);
            visit(Record { light, ..record })
        })
    }
}

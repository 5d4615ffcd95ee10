//! The engine's files, all of which are pruned.

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;

use commonware_codec::CodecShared;
use commonware_consensus::marshal::core::{Actor, Mailbox};
use commonware_consensus::marshal::standard::Standard;
use commonware_consensus::marshal::{self, Start};
use commonware_consensus::types::ViewDelta;
use commonware_cryptography::Digested;
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::{self, CacheRef};
use commonware_storage::archive::{Error, prunable};
use commonware_storage::translator::EightCap;
use commonware_utils::{NZU64, NZUsize};

use crate::{Block, BlockFormat, Epochs, Finalization, Runtime, Scheme};

pub(crate) const BUFFER_BYTES: NonZeroUsize = NZUsize!(16 << 10);
pub(crate) const MAILBOX_MESSAGES: NonZeroUsize = NZUsize!(256);
/// Votes and unconfirmed blocks are kept this far behind the last confirmed view: enough for a slow
/// peer to fetch them, and for a late conflicting vote to be noticed.
pub(crate) const VIEWS_KEPT: ViewDelta = ViewDelta::new(16);
/// How the names of an archive's three folders end.
pub(crate) const ARCHIVE_PARTS: [&str; 3] = ["marks", "keys", "values"];

pub(crate) const PAGE_BYTES: u32 = 4096;
const PAGES_CACHED: NonZeroUsize = NZUsize!(256);
/// Files are pruned whole, and each new one costs several flushes.
const ITEMS_A_FILE: NonZeroU64 = NZU64!(128);
pub(crate) const FETCHES_AT_ONCE: NonZeroUsize = NZUsize!(16);

type Archive<E, V> = prunable::Archive<EightCap, E, Digest, V>;
pub(crate) type Marshal = Mailbox<Scheme, Standard<Block>>;
type MarshalActor<E> = Actor<
    E,
    Standard<Block>,
    Epochs,
    Archive<E, Finalization>,
    Archive<E, Arc<Block>>,
    Epochs,
    Sequential,
>;

/// What the stores share.
#[derive(Clone)]
pub(crate) struct Stores {
    prefix: String,
    pub sequencers: usize,
    pub page_cache: CacheRef,
}

impl Stores {
    pub fn new(prefix: &str, sequencers: usize) -> Self {
        let page_cache = CacheRef::new(paged::page_size(PAGE_BYTES), PAGES_CACHED);
        Self { prefix: prefix.to_owned(), sequencers, page_cache }
    }

    /// Where each vote is saved before it is sent, and where bb0feab3 saved it.
    pub fn vote_logs(&self, epoch: u64) -> [String; 2] {
        ["vote-log", "votes"].map(|name| format!("{}-{name}-{epoch}", self.prefix))
    }

    /// Deletes the votes of the epochs before `epoch`. No voter may be running.
    pub async fn remove_vote_logs(&self, context: &impl Runtime, epoch: u64) {
        for log in (0..epoch).flat_map(|ended| self.vote_logs(ended)) {
            let _most_are_gone_already = context.remove(&log, None).await;
        }
    }

    /// Opens the store of blocks and their certificates.
    pub async fn marshal<E: Runtime>(
        &self,
        context: E,
        epochs: &Epochs,
        format: BlockFormat,
        genesis: Block,
    ) -> Result<(MarshalActor<E>, Marshal), Error> {
        let certificates = self.archive(&context, "certificates", self.sequencers).await?;
        let blocks = self.archive(&context, "blocks", format).await?;
        let digest = genesis.id.digest.into();
        let config = marshal::Config {
            provider: epochs.clone(),
            epocher: epochs.clone(),
            start: Start::Genesis(Digested::precomputed(genesis, digest)),
            partition_prefix: self.prefix.clone(),
            mailbox_size: MAILBOX_MESSAGES,
            view_retention: VIEWS_KEPT,
            prunable_items_per_section: ITEMS_A_FILE,
            page_cache: self.page_cache.clone(),
            replay_buffer: BUFFER_BYTES,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            block_codec_config: format,
            max_repair: FETCHES_AT_ONCE,
            max_pending_acks: FETCHES_AT_ONCE,
            strategy: Sequential,
        };
        let (actor, mailbox, _) = Actor::init(context, certificates, blocks, config).await;
        Ok((actor, mailbox))
    }

    pub async fn archive<E: Runtime, V: CodecShared>(
        &self,
        context: &E,
        name: &'static str,
        codec_config: V::Cfg,
    ) -> Result<Archive<E, V>, Error> {
        let parts = ARCHIVE_PARTS.map(|part| format!("{}-{name}-{part}", self.prefix));
        self.open_archive(context.child(name), parts, codec_config).await
    }

    pub async fn open_archive<E: Runtime, V: CodecShared>(
        &self,
        context: E,
        [metadata_partition, key_partition, value_partition]: [String; 3],
        codec_config: V::Cfg,
    ) -> Result<Archive<E, V>, Error> {
        let config = prunable::Config {
            translator: EightCap,
            metadata_partition,
            key_partition,
            key_page_cache: self.page_cache.clone(),
            value_partition,
            compression: None,
            codec_config,
            items_per_section: ITEMS_A_FILE,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        };
        Archive::init(context, config).await
    }
}

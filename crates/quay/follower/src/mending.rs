//! Filling the gaps in an index, from old blocks or from other indexers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use indexer::Index;
use indexer::history::{Gap, Origin, Portion, Position};
use node_runtime::{Alarm, Monitor, OUTAGE_MAX};
use quay_client::wire::Code;
use quay_client::{Blocks, Client};
use quay_proof::Run;
use quay_state::bridge::Archive;
use quay_state::{Digest, Genesis, Header, Network, QuayHeight, codec};
use replica::{Flush, Replica};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::copy;
use crate::feeder::Feeder;
use crate::follow::{arrived, confirm};

/// How long the index may lack something before its owner is told.
const PATIENCE: Duration = Duration::from_secs(10);
/// Old blocks must come at a megabyte a second.
const REPLAY_WAIT_A_BYTE: Duration = Duration::from_micros(1);
const DIGESTS_FILE: &str = "digests";
const OTHER_CHAIN: &str = "the node that keeps those blocks shows another chain than this node's";

/// Where an index can get what it lacks.
#[derive(Default)]
pub struct Sources {
    /// Nodes that may still have old blocks, the genesis, and a folder to execute those blocks in.
    pub blocks: Option<(Vec<String>, Genesis, PathBuf)>,
    /// Indexers whose word is taken for the history.
    pub history: Option<Client>,
    /// Indexers for the archive's leaves, which are checked.
    pub archive: Option<Client>,
    /// Whether to raise no alarm for what happened before the index was started. Answers still say
    /// that they lack it.
    pub may_begin_late: bool,
}

/// Fills the index's gaps and mends its damaged entries from `sources`, and raises an alarm while it
/// has any or can't be written. It also packs its history, and keeps its copy of Quay and its file up to date.
#[tasks::boxed]
pub async fn keep_whole(index: Index, replica: Replica, sources: Sources, monitor: Monitor) {
    let (pruned, reached, unfilled) = <_>::default();
    let (mut watchdog, mut place) = (monitor.watchdog(Alarm::IndexIncomplete, PATIENCE), None);
    let (may_begin_late, last_pass) = (sources.may_begin_late, watch::Sender::new(Ok(())));
    let mut mender = Mender {
        index: index.clone(),
        replica: replica.clone(),
        sources,
        pruned,
        reached,
        unfilled,
    };
    let mending = async {
        let (mut leaf, mut pack) = (0, None);
        loop {
            let scrubbed = index.scrub(place).await.map(|next| place = next);
            let scrubbed = index.scrub_packs(pack).await.map(|next| pack = next).and(scrubbed);
            let history = mender.mend_history().await.and(scrubbed.map_err(Into::into));
            index.set_lasting(mender.lasting_gaps());
            let filled = mender.mend_archive().await;
            let scrubbed = mender.scrub_archive(leaf).await.map(|next| leaf = next);
            let mended = history.and(filled).and(scrubbed);
            _ = last_pass.send_replace(mended.map_err(|why| format!("{why:#}")));
            tokio::time::sleep(PATIENCE / 10).await;
        }
    };
    // A pass doesn't end while it makes progress, and the index is incomplete all that time.
    let watching = async {
        loop {
            let whole = check_whole(&index, &replica, &monitor, may_begin_late).await;
            let mended = last_pass.borrow().clone().map_err(anyhow::Error::msg);
            watchdog.note(&mended.and(index.check_writes().map_err(anyhow::Error::msg)).and(whole));
            tokio::time::sleep(PATIENCE / 10).await;
        }
    };
    // Mending may take hours, and this must not wait for it.
    let saving = async {
        let mut leaves = 0;
        loop {
            let peaks = copy::save_peaks(&replica, &index, leaves).await.map(|now| leaves = now);
            let saved = copy::save(&replica, &index).await.and(peaks);
            if let Err(error) = saved.and(index.settle().await.map_err(Into::into)) {
                tracing::warn!(%error, "can't save the index's copy of Quay for now");
            }
            tokio::time::sleep(PATIENCE / 10).await;
        }
    };
    let packing = async {
        loop {
            match index.pack(Default::default()).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "can't pack the index's history for now"),
            }
            tokio::time::sleep(PATIENCE / 10).await;
        }
    };
    tokio::join!(mending, watching, saving, packing);
}

/// Shows the index's gaps in `/health`, and fails if it has any that it shouldn't.
async fn check_whole(
    index: &Index,
    replica: &Replica,
    monitor: &Monitor,
    may_begin_late: bool,
) -> anyhow::Result<()> {
    let head = replica.head();
    if !index.covers(head.state().archive()).await? {
        index.absorb(head.state()).await?;
    }
    let (blocks, leaves) = (index.coverage().await?.gaps, index.archive_gaps().await?);
    let bounds =
        |(from, to): &(Archive, Archive)| json!({ "first": from.leaves, "last": to.leaves - 1 });
    monitor.show("archive_gaps", Value::from_iter(leaves.iter().map(bounds)));
    monitor.show("history_gaps", json!(blocks));
    let is_excused = |is_at_start: bool| may_begin_late && is_at_start;
    ensure!(
        blocks.iter().all(|it| is_excused(it.first_height == 1)),
        "it lacks blocks, and is fetching them"
    );
    ensure!(
        leaves.iter().all(|it| is_excused(it.0.leaves == 0)),
        "it lacks crossings, and is fetching them"
    );
    Ok(())
}

struct Mender {
    index: Index,
    replica: Replica,
    sources: Sources,
    /// For each node that has said so, a height whose next block it no longer keeps.
    pruned: BTreeMap<String, QuayHeight>,
    /// How far the index's copy of Quay was found to reach, by the first block that was wanted.
    reached: BTreeMap<u64, QuayHeight>,
    /// The gaps that the last pass failed to fill, each with when that first happened.
    unfilled: Vec<(Gap, Instant)>,
}

impl Mender {
    async fn mend_history(&mut self) -> anyhow::Result<()> {
        // A pass that can't read the index has tried no source, and so starts every wait again.
        let (before, mut unfilled) = (std::mem::take(&mut self.unfilled), Vec::new());
        let mut trouble = Ok(());
        for gap in self.gaps().await?.into_iter().rev() {
            // A replay from the genesis fills the earlier gaps too.
            if self.gaps().await?.contains(&gap) {
                let lack =
                    || format!("it lacks blocks {} to {}", gap.first_height, gap.last_height);
                let fetched = self.fetch(gap).await.with_context(lack);
                if fetched.is_err() && self.index.check_writes().is_ok() {
                    let earlier = before.iter().find(|(it, _)| *it == gap).copied();
                    unfilled.push(earlier.unwrap_or((gap, Instant::now())));
                }
                if !(self.sources.may_begin_late && gap.first_height == 1) {
                    trouble = trouble.and(fetched);
                }
            }
        }
        for origin in [Origin::Quay, Origin::Keelchain] {
            trouble = trouble.and(self.mend_damage(origin).await);
        }
        self.gaps().await?;
        self.unfilled = unfilled;
        trouble
    }

    fn lasting_gaps(&self) -> Vec<Gap> {
        let lasting = self.unfilled.iter().filter(|(_, since)| since.elapsed() >= PATIENCE);
        lasting.map(|(gap, _)| *gap).collect()
    }

    /// No block of Quay has what only Keelchain shows. The relay scans for that again by itself.
    async fn mend_damage(&mut self, origin: Origin) -> anyhow::Result<()> {
        while let Some(height) = self.index.damaged_block(origin) {
            let block = Gap { first_height: height, last_height: height };
            let fetched = match origin {
                Origin::Quay => self.fetch(block).await,
                Origin::Keelchain => self.copy(block).await,
            };
            if self.index.damaged_block(origin) == Some(height) {
                let why = fetched.err().unwrap_or_else(|| anyhow!("the block has no such entry"));
                return Err(why.context(format!("the index is damaged in block {height}")));
            }
        }
        Ok(())
    }

    /// Gives the index these blocks from the first source that has them.
    async fn fetch(&mut self, gap: Gap) -> anyhow::Result<()> {
        match self.replay(gap).await {
            Ok(()) => Ok(()),
            Err(why) => self.copy(gap).await.with_context(|| format!("{why:#}")),
        }
    }

    async fn gaps(&self) -> anyhow::Result<Vec<Gap>> {
        Ok(self.index.coverage().await?.gaps)
    }

    /// Executes the blocks of `gap` again in a replica of its own. That starts from the index's copy of
    /// Quay before the gap, or else from the genesis.
    ///
    /// An old certificate may be the work of retired keys, and an index never takes a block back. So the
    /// blocks are read twice: first to see that they lead to this node's own head.
    async fn replay(&mut self, gap: Gap) -> anyhow::Result<()> {
        const GONE: &str = "no node keeps those blocks, and all since a state that the index has";
        let (first, last) = (QuayHeight(gap.first_height), QuayHeight(gap.last_height));
        let (urls, genesis, folder) = self.sources.blocks.as_ref().context(GONE)?;
        _ = std::fs::remove_dir_all(folder);
        let (network, head) = (genesis.network(), self.replica.head().header().clone());
        ensure!(head.height >= last, "this node has not got past those blocks yet");
        // Loading the copy takes a while, so it is not done for blocks that are gone.
        let hoped = *self.reached.entry(first.0).or_insert(QuayHeight(first.0.saturating_sub(1)));
        let mut nodes =
            with_block_after(hoped, urls, &mut self.pruned, &network).await.context(GONE)?;
        let options = replica::Options { flush: Flush::Lazily, history_bytes: 0, ..<_>::default() };
        let scratch = Replica::open(folder, genesis, options)?;
        copy::restore(&scratch, &self.index, first).await?;
        let (start, copied) = (scratch.head().height(), scratch.head().header().digest());
        if self.reached.insert(first.0, start) != Some(start) {
            nodes =
                with_block_after(start, urls, &mut self.pruned, &network).await.context(GONE)?;
        }
        tracing::info!(%start, %last, "executing old blocks again, for the index");
        let digests = folder.join(DIGESTS_FILE);
        let mut digests = digests_to(&head, OldBlocks::after(start, &nodes), &digests).await?;
        let mut blocks = OldBlocks::after(start, &nodes);
        while scratch.head().height() < last {
            let mut runs = blocks.next().await?;
            runs.retain(|run| run.blocks.first().is_some_and(|it| it.header.height <= last));
            for block in runs.iter().flat_map(|run| &run.blocks) {
                let mut digest = Digest([0; 32]);
                digests.read_exact(&mut digest.0).context("the old blocks run past this node's")?;
                ensure!(block.digest() == digest, OTHER_CHAIN);
                if block.header.height == start.next() && block.header.parent != copied {
                    return Err(self.index.disown(start.0).into());
                }
            }
            let feeder = Feeder::new(self.index.clone(), &runs);
            confirm(&scratch, Some(feeder), runs).await?;
        }
        drop((scratch, digests));
        Ok(std::fs::remove_dir_all(folder)?)
    }

    /// Copies all that the trusted indexers have of `gap`. They may have gaps of their own.
    async fn copy(&self, gap: Gap) -> anyhow::Result<()> {
        let others = self.sources.history.as_ref().context("`trusted_indexers` is empty")?;
        // If either index lacks the landmark or has it damaged, nothing is known.
        if let Ok(Some(landmark)) = self.index.landmark_below(gap.first_height).await
            && let Ok(portion) = others.history_after(landmark.before().to_string()).await
            && landmark.is_denied_by(&codec::decode(&portion)?)
        {
            return Err(self.index.disown(landmark.height).into());
        }
        let Err(why) = self.copy_start_of(others, gap).await else { return Ok(()) };
        for ends in others.gap_ends().await {
            for first_height in ends.heights {
                if (gap.first_height + 1..=gap.last_height).contains(&first_height) {
                    _ = self.copy_start_of(others, Gap { first_height, ..gap }).await;
                }
            }
        }
        Err(why)
    }

    /// It fails at the first block that none of `others` has.
    async fn copy_start_of(&self, others: &Client, gap: Gap) -> anyhow::Result<()> {
        let (mut held, mut entries) = (gap.first_height.saturating_sub(1), Vec::new());
        let mut place = *Position::of_blocks(0..=held).end();
        while held < gap.last_height {
            let portion: Portion = codec::decode(&others.history_after(place.to_string()).await?)?;
            ensure!(portion.reached > place, "an indexer's answer goes nowhere");
            place = portion.reached;
            entries.extend(portion.entries);
            // A block is stored whole or not at all.
            let whole = place.whole_to().min(gap.last_height);
            if whole > held {
                let rest =
                    entries.split_off(entries.partition_point(|it| it.position.height() <= whole));
                self.index.copy(held + 1..=whole, std::mem::replace(&mut entries, rest)).await?;
                held = whole;
            }
        }
        Ok(())
    }

    async fn mend_archive(&self) -> anyhow::Result<()> {
        self.index.absorb(self.replica.head().state()).await?;
        loop {
            let (gaps, mut trouble) = (self.index.archive_gaps().await?, Ok(()));
            for (prefix, whole) in &gaps {
                if !(self.sources.may_begin_late && prefix.leaves == 0) {
                    let lack =
                        || format!("it lacks crossings {} to {}", prefix.leaves, whole.leaves - 1);
                    trouble =
                        trouble.and(self.fetch_leaves(prefix, whole).await.with_context(lack));
                }
            }
            if self.index.archive_gaps().await? == gaps {
                return trouble;
            }
        }
    }

    /// Checks some leaves from `first` on, and fetches them again if any is damaged. Returns where to go on.
    async fn scrub_archive(&self, first: u64) -> anyhow::Result<u64> {
        let whole = self.replica.head().state().archive().clone();
        let scrubbed = self.index.scrub_archive(&whole, first).await;
        if !matches!(scrubbed, Err(indexer::Error::Damaged)) || !self.index.covers(&whole).await? {
            return Ok(scrubbed?);
        }
        let fetching = async {
            let others = self.sources.archive.as_ref().context("`other_indexers` is empty")?;
            let prefix = self.index.archive_of(first).await?;
            let stretch = others.stretch(&prefix, &whole).await?;
            let end = stretch.last.index + 1;
            self.index.rewrite_leaves(&prefix, stretch, &whole).await?;
            anyhow::Ok(end % whole.leaves)
        };
        fetching.await.context(indexer::Error::Damaged)
    }

    async fn fetch_leaves(&self, prefix: &Archive, whole: &Archive) -> anyhow::Result<()> {
        let others = self.sources.archive.as_ref().context("`other_indexers` is empty")?;
        let (start, stretch) = others.first_stretch(prefix, whole).await?;
        Ok(self.index.fill(&start, stretch).await?)
    }
}

/// The blocks above some height. Webhooks wait for these, so a node may keep them waiting only as long
/// as its bytes earn.
struct OldBlocks {
    blocks: Blocks,
    allowance: Duration,
}

impl OldBlocks {
    fn after(height: QuayHeight, nodes: &Client) -> Self {
        Self { blocks: nodes.blocks(height), allowance: OUTAGE_MAX }
    }

    async fn next(&mut self) -> anyhow::Result<Vec<Run>> {
        let began = Instant::now();
        let runs = timeout(self.allowance, arrived(&mut self.blocks)).await;
        let runs = runs.context("the node that keeps those blocks is too slow")??;
        let earned = REPLAY_WAIT_A_BYTE.mul_f64(codec::encoded_bytes(&runs) as f64);
        self.allowance = OUTAGE_MAX.min(self.allowance.saturating_sub(began.elapsed()) + earned);
        Ok(runs)
    }
}

/// The digest of each of `blocks` up to `head`, kept in `file`. The stream checks that each
/// block is the parent of the next.
async fn digests_to(
    head: &Header,
    mut blocks: OldBlocks,
    file: &Path,
) -> anyhow::Result<BufReader<File>> {
    let mut digests = BufWriter::new(File::create(file)?);
    loop {
        for block in blocks.next().await?.iter().flat_map(|run| &run.blocks) {
            digests.write_all(&block.digest().0)?;
            if block.header.height == head.height {
                ensure!(block.header == *head, OTHER_CHAIN);
                digests.flush()?;
                return Ok(BufReader::new(File::open(file)?));
            }
        }
    }
}

/// A client of one of the nodes that still have the block after `height`. Those that say they don't
/// are noted in `pruned`, and not asked again. Each is asked by itself, since a client of them all would
/// believe the many that have dropped it.
async fn with_block_after(
    height: QuayHeight,
    urls: &[String],
    pruned: &mut BTreeMap<String, QuayHeight>,
    network: &Network,
) -> Option<Client> {
    let ask = async |url: String| {
        let node = Client::new(network.clone(), &[url])?;
        let first = timeout(PATIENCE, node.blocks(height).next()).await;
        first.ok().transpose().map(|first| first.map(|_| node))
    };
    let mut urls = urls.to_vec();
    urls.retain(|url| pruned.get(url) < Some(&height));
    let answers = join_all(urls.iter().cloned().map(ask)).await;
    for (url, answer) in urls.into_iter().zip(&answers) {
        if matches!(answer, Err(quay_client::Error::Refused(it)) if it.code == Code::Pruned) {
            pruned.insert(url, height);
        }
    }
    fastrand::choice(Vec::from_iter(answers.into_iter().flatten().flatten()))
}

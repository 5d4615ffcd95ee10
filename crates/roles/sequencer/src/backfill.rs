//! A sequencer that has missed many blocks takes them from a peer's replica, a page at a time.
//!
//! The engine would fetch each by itself, with a sync for each and a timeout for each peer that is down.
//! Until it had them all, Quay would have one spare vote less. See `journal/backfill.md`.

use anyhow::{Context, bail, ensure};
use consensus::{Chain, Runtime, Seat};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quay_proof::Run;
use quay_state::{Blob, codec};
use replica::Replica;

use crate::handover_gossip::HandoverGossip;
use crate::messages::{Answer, Question};
use crate::questions::{ANSWER_TIMEOUT, Asker, PAGE_BYTES, PAGE_TIMEOUT, RUNS_BYTES_MAX};
use crate::{Intake, blocks, offload};

/// The engine fetches this many blocks at once, so a node that lacks no more leaves them to it.
const NEAR_BLOCKS: u64 = 16;
/// The most runs that are confirmed together, so that those who listen to the replica keep up.
const RUNS_AT_ONCE: usize = 64;

pub(crate) struct Backfill<'a, E> {
    pub asker: &'a Asker<E>,
    pub replica: &'a Replica,
    pub chain: &'a Chain,
    pub intake: &'a Intake,
    pub handover_gossip: &'a HandoverGossip,
    /// Further behind than this, a snapshot is quicker.
    pub gap_blocks: u64,
    pub peers: Vec<Seat>,
    /// The peers that have failed to supply a page since this node was last level. Each is asked no
    /// more, so neither cheats nor a thin link cost more than a page for each.
    pub failed: Vec<Seat>,
}

impl<E: Runtime> Backfill<'_, E> {
    /// Takes the blocks that the replica lacks, if they are many or the engine `is_stuck`. A node that
    /// has just started asks without waiting for the engine to find out.
    pub async fn run(&mut self, is_stuck: bool) {
        let (behind_blocks, has_rejoined) =
            (self.behind_blocks(), self.chain.status().borrow().has_rejoined());
        if has_rejoined && behind_blocks == 0 {
            self.failed.clear();
        }
        let is_stuck = is_stuck && behind_blocks > 0;
        if !self.is_of_use() || (has_rejoined && behind_blocks <= NEAR_BLOCKS && !is_stuck) {
            return;
        }
        let (asker, near_blocks) = (self.asker, if is_stuck { 0 } else { NEAR_BLOCKS });
        let peers = self.peers.iter().filter(|peer| !self.failed.contains(peer));
        let ask =
            |&peer| async move { (peer, asker.ask(peer, Question::Height, ANSWER_TIMEOUT).await) };
        let mut heights: FuturesUnordered<_> = peers.map(ask).collect();
        while let Some((peer, answer)) = heights.next().await {
            let Ok(Answer::Height(height)) = answer else { continue };
            let began_at = self.replica.head().height();
            let lead_blocks = height.0.saturating_sub(began_at.0);
            if lead_blocks <= near_blocks || lead_blocks > self.gap_blocks {
                continue;
            }
            if let Err(error) = self.take_from(peer).await {
                tracing::info!(%peer, "no more blocks: {error:#}");
                self.failed.push(peer);
            }
            if self.replica.head().height() > began_at {
                self.bring_engine_along().await;
            }
        }
    }

    fn behind_blocks(&self) -> u64 {
        self.chain.status().borrow().tip_height.saturating_sub(self.replica.head().height().0)
    }

    /// The blocks above a converted state may be an earlier release's, and retired keys can forge old
    /// certificates. The engine deals with both.
    fn is_of_use(&self) -> bool {
        let head = self.replica.head();
        self.behind_blocks() <= self.gap_blocks
            && self.replica.stopped().is_none()
            && !head.executed.is_converted()
            && head.height().next() >= self.replica.succession().believed_from()
    }

    /// Takes pages until one falls short, which says that it has reached the peer's head. A cheat that
    /// keeps this node from the others must at least keep the pages coming.
    async fn take_from(&self, peer: Seat) -> anyhow::Result<()> {
        while self.is_of_use() {
            let head = self.replica.head();
            let (after, parent) = (head.height(), head.executed.digest());
            drop(head);
            let answer = self.asker.ask(peer, Question::Runs { after }, PAGE_TIMEOUT).await?;
            let Answer::Runs(page) = answer else { bail!("it has none to give") };
            let is_last = page.len() < PAGE_BYTES;
            let mut runs = offload(&self.asker.context, move || decode(&page)).await?;
            let first = runs.first().and_then(|run| run.blocks.first());
            ensure!(
                first.context("its page is empty")?.header.parent == parent,
                "it has another chain"
            );
            while !runs.is_empty() {
                let some = Vec::from_iter(runs.drain(..runs.len().min(RUNS_AT_ONCE)));
                let (replica, intake) = (self.replica.clone(), self.intake.clone());
                offload(&self.asker.context, move || confirm(&replica, &intake, some)).await?;
            }
            if is_last {
                break;
            }
        }
        Ok(())
    }

    /// Has the engine stop fetching the replica's blocks. It drops its own copies of earlier ones, so
    /// the replica's must be on the disk.
    async fn bring_engine_along(&self) {
        let (replica, handover_gossip) = (self.replica.clone(), self.handover_gossip.clone());
        let saved_head = move || {
            let head = replica.head().certified()?;
            let height = head.header.height;
            (replica.flush().is_ok() && replica.durable_height() >= height).then_some(())?;
            handover_gossip.proclaim().ok()?;
            Some((head, replica.block_at(height)))
        };
        if let Some((head, block)) = offload(&self.asker.context, saved_head).await {
            let finality = blocks::finality(head.header.digest(), &head.certificate);
            self.chain.skip_to(&finality, block.as_ref().map(blocks::encode)).await;
            tracing::info!(height = %head.header.height, "took the blocks that it had missed");
        }
    }
}

fn decode(page: &Blob) -> anyhow::Result<Vec<Run>> {
    ensure!(page.len() <= RUNS_BYTES_MAX, "its page is too large");
    Ok(codec::decode(page)?)
}

fn confirm(replica: &Replica, intake: &Intake, runs: Vec<Run>) -> anyhow::Result<()> {
    let blocks = runs.iter().flat_map(|run| &run.blocks);
    let spent = Vec::from_iter(blocks.map(|block| block.body.requests.clone()));
    replica.confirm(runs)?;
    intake.retire(spent.iter().flatten());
    Ok(())
}

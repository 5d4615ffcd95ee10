//! Moves confirmed blocks from the engine's store into the replica.
//!
//! The engine has flushed a block to disk before it is read here, and keeps it until the replica has
//! too. So a crash at any point loses nothing: this starts again from the replica's own height.

use std::sync::Arc;

use anyhow::Context;
use consensus::{Block, Chain, Runtime};
use quay_proof::{Certificate, Run};
use quay_state::{Digest, codec::DecodeError};
use replica::{ConfirmError, Executed, Replica};

use crate::blocks::EarlierBlock;
use crate::handover_gossip::HandoverGossip;
use crate::{Intake, blocks, offload};

/// The engine's stores are pruned a file at a time, so asking more often gains nothing.
const PRUNE_EVERY_BLOCKS: u64 = 64;

pub(crate) struct Confirming {
    pub replica: Replica,
    pub chain: Chain,
    pub intake: Intake,
    pub handover_gossip: HandoverGossip,
    pub history_blocks: u64,
}

impl Confirming {
    /// Confirms blocks as they come. It returns only if the replica refuses one. If a block needs
    /// newer rules than this release knows, it waits for ever instead, while the engine keeps the
    /// blocks for a newer release.
    pub async fn run(self, context: impl Runtime) -> anyhow::Result<()> {
        let mut heads = self.replica.watch();
        let mut pruned_at = 0;
        loop {
            let height = heads.borrow_and_update().height().0;
            if height >= pruned_at + PRUNE_EVERY_BLOCKS {
                let old = height.saturating_sub(self.history_blocks);
                self.chain.prune(old.min(self.replica.durable_height().0));
                pruned_at = height;
            }
            let (encoded, certificate) = tokio::select! {
                biased;
                // A snapshot has moved the head, past blocks that may never come.
                changed = heads.changed() => {
                    changed.context("the replica has stopped")?;
                    continue;
                }
                Some(run) = self.run_after(height) => run,
            };
            let (replica, intake) = (self.replica.clone(), self.intake.clone());
            let confirm = move || {
                if let [only] = &encoded[..]
                    && let Some(executed) = replica.executed(&Digest(only.id.digest))
                    && let Some(applied) = executed.applied().cloned()
                {
                    replica.confirm_executed(&applied, certificate)?;
                    intake.retire(applied.block.body.requests.iter());
                    return Ok(());
                }
                let is_converted = replica.head().executed.is_converted();
                let blocks = encoded.iter().map(blocks::try_decode).collect::<Result<_, _>>();
                let run = blocks.map(|blocks| Run { blocks, certificate });
                let executed =
                    run.as_ref().ok().and_then(|it| execute_ahead(&replica, &intake, it));
                anyhow::ensure!(executed.is_some() || !is_converted, EarlierBlock(height + 1));
                let run = run?;
                let spent: Vec<_> = run.blocks.iter().map(|b| b.body.requests.clone()).collect();
                replica.confirm(vec![run])?;
                intake.retire(spent.iter().flatten());
                anyhow::Ok(())
            };
            match offload(&context, confirm).await {
                Err(error) if self.is_too_new(&error) => return std::future::pending().await,
                Err(error) if error.is::<EarlierBlock>() => {
                    tracing::warn!("{error}");
                    heads.changed().await.context("the replica has stopped")?;
                }
                applied => applied.context("can't apply a confirmed block")?,
            }
            self.handover_gossip.proclaim()?;
        }
    }

    fn is_too_new(&self, error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(ConfirmError::UnknownRules(_)))
            || (error.is::<DecodeError>() && self.replica.is_outdated())
    }

    /// The blocks after `height`, up to the first that has a certificate of its own.
    async fn run_after(&self, height: u64) -> Option<(Vec<Block>, Certificate)> {
        let mut run = Vec::new();
        loop {
            let next = height + 1 + run.len() as u64;
            run.push(self.chain.block(next).await?);
            if let Some(finality) = self.chain.finality(next).await {
                return Some((run, blocks::certificate(finality)));
            }
            // A run ends with its epoch, so that a follower meets each handover before it needs it.
            let succession = self.replica.succession();
            if let Some(handover) = succession.since(0).iter().find(|it| it.header.height.0 == next)
            {
                return Some((run, handover.certificate.clone()));
            }
        }
    }
}

/// Executes those blocks of `run` that this node hasn't finished voting on, so that confirming
/// finds them done. Confirming would check all their signatures again, and start over on one that
/// is half done. An invalid block is left for confirming to report.
fn execute_ahead(replica: &Replica, intake: &Intake, run: &Run) -> Option<Arc<Executed>> {
    run.blocks.iter().try_fold(replica.head().executed, |parent, block| {
        replica.check_rules(parent.state()).ok()?;
        let execute =
            || replica.execute(&parent, block.clone(), intake.is_checked_in(block.digest())).ok();
        replica.executed(&block.digest()).or_else(execute)
    })
}

//! Saving the copy of Quay that an index holds, and starting a replica from it.

use anyhow::Context;
use indexer::Index;
use quay_proof::{CertifiedHeader, Run};
use quay_state::{QuayHeight, codec, keys};
use replica::{Replica, Restore};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

/// A checkpoint's part 0: the handovers that lead to its header, and that header.
type Heading = (Vec<CertifiedHeader>, CertifiedHeader);

/// Saves the replica's state in the index, if that is due. Blocks are written between its parts.
pub(crate) async fn save(replica: &Replica, index: &Index) -> anyhow::Result<()> {
    let head = replica.head();
    let height = head.height().0;
    if !head.is_provable() || !index.needs_checkpoint(height, head.header().state_bytes).await? {
        return Ok(());
    }
    let certified = head.certified().context("the genesis needs no checkpoint")?;
    let heading: Heading = (replica.succession().since(0).to_vec(), certified);
    let (index, runtime) = (index.clone(), Handle::current());
    let saving = spawn_blocking(move || {
        let pieces = (1..).zip(head.pieces().map(|piece| codec::encode(&piece)));
        let mut parts = pieces.chain([(0, codec::encode(&heading))]);
        parts.try_for_each(|(part, body)| {
            runtime.block_on(index.save_checkpoint_part(height, part, body))
        })
    });
    Ok(saving.await??)
}

/// Gives the index a proof of the replica's archive, unless that has no more leaves than `known`.
/// Returns how many it has.
pub(crate) async fn save_peaks(
    replica: &Replica,
    index: &Index,
    known: u64,
) -> anyhow::Result<u64> {
    let head = replica.head();
    let (state, key) = (head.state().clone(), keys::archive(&()).bytes().clone());
    if state.archive().leaves > known
        && let Some(proof) = spawn_blocking(move || head.read(&[key])).await?
    {
        index.save_peaks(&state, codec::encode(&proof)).await?;
    }
    Ok(state.archive().leaves)
}

/// Brings `replica` as near to the block before `below` as the index's copy reaches. The copy is
/// checked as any node's answer is, so damage to it only ends this early. It fails if the database does,
/// since that says nothing of how far the copy reaches.
pub(crate) async fn restore(
    replica: &Replica,
    index: &Index,
    below: QuayHeight,
) -> anyhow::Result<()> {
    let (replica, index, runtime) = (replica.clone(), index.clone(), Handle::current());
    let restoring = spawn_blocking(move || runtime.block_on(load(&replica, &index, below)));
    match restoring.await? {
        Err(error) if error.is::<indexer::Error>() => return Err(error),
        Err(error) => tracing::warn!(%error, "the index's copy of Quay goes no further"),
        Ok(()) => {}
    }
    Ok(())
}

async fn load(replica: &Replica, index: &Index, below: QuayHeight) -> anyhow::Result<()> {
    let (saved, height) = (index.checkpoint_below(below.0).await?, || replica.head().height());
    if saved > height().0 {
        let (handovers, head): Heading = codec::decode(&index.checkpoint_part(saved, 0).await?)?;
        replica.learn(&handovers)?;
        let restore = Restore::new(&*replica.succession(), head)?;
        let (mut restore, mut part) = (restore.sharing(replica.head().state()), 0);
        while !restore.is_complete() {
            part += 1;
            restore.add(codec::decode(&index.checkpoint_part(saved, part).await?)?)?;
        }
        replica.install(restore.finish()?)?;
    }
    loop {
        let (before, mut runs) = (height(), Vec::new());
        for body in index.blocks_after(before.0).await? {
            runs.extend(codec::decode::<Vec<Run>>(&body)?);
        }
        runs.retain(|run| run.blocks.last().is_some_and(|last| last.header.height < below));
        if runs.iter().flat_map(|run| &run.blocks).all(|block| block.header.height <= before) {
            return Ok(());
        }
        replica.confirm(runs)?;
    }
}

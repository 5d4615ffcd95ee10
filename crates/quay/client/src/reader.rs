//! Sending reads of single rows. Those that come close together share a call, a header and a
//! certificate, and each keeps its own proof. See `journal/shared-reads.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use quay_state::Blob;
use tokio::sync::{mpsc, oneshot};

use crate::shared::Core;
use crate::wire::{Code, MAX_BATCH};
use crate::{Error, Proven};

/// The pause after a call grows by this for each read in it but the first. So a caller that makes one
/// read after another never waits.
const GATHERING_A_READ: Duration = Duration::from_millis(1);
const GATHERING_MAX: Duration = Duration::from_millis(4);
/// A full call leaves at once. Ordinary rows then take a small part of the limit on an answer.
const READS_MAX: usize = 128;

/// Encoded values in the order of their keys; `None` where a row is proven absent.
pub(crate) type Rows = Vec<Option<Blob>>;

/// A read whose caller waits.
pub(crate) struct Wanted {
    pub(crate) key: Blob,
    pub(crate) caller: oneshot::Sender<Result<Proven<Rows>, Error>>,
}

/// Starts the task that gathers reads. It ends with the last clone of the client.
pub(crate) fn spawn(core: Arc<Core>) -> mpsc::Sender<Wanted> {
    let (wanted, mut queue) = mpsc::channel(MAX_BATCH);
    tasks::spawn(async move {
        let mut batch = Vec::new();
        while let count @ 1.. = queue.recv_many(&mut batch, READS_MAX).await {
            tasks::spawn(answer(core.clone(), std::mem::take(&mut batch)));
            if (2..READS_MAX).contains(&count) {
                tokio::time::sleep(GATHERING_MAX.min(GATHERING_A_READ * (count as u32 - 1))).await;
            }
        }
    });
    wanted
}

async fn answer(core: Arc<Core>, mut batch: Vec<Wanted>) {
    let Some(rows) = read(&core, &mut batch).await else { return };
    // Other callers' large rows must not fail a read.
    if batch.len() > 1 && matches!(&rows, Err(Error::Refused(it)) if it.code == Code::TooLarge) {
        let alone = async |mut wanted: Wanted| {
            let rows = read(&core, std::slice::from_mut(&mut wanted)).await?;
            wanted.caller.send(rows).ok()
        };
        join_all(Vec::from_iter(batch.into_iter().map(alone))).await;
        return;
    }
    for (nth, Wanted { caller, .. }) in batch.into_iter().enumerate() {
        let own = |it: &Proven<Rows>| Proven {
            value: vec![it.value[nth].clone()],
            evidence: it.evidence.clone(),
        };
        let _caller_may_have_left = caller.send(rows.as_ref().map(own).map_err(Error::clone));
    }
}

/// The rows, or `None` once every caller has left.
async fn read(core: &Core, batch: &mut [Wanted]) -> Option<Result<Proven<Rows>, Error>> {
    let keys = batch.iter().map(|it| it.key.clone()).collect();
    let left = async {
        for wanted in batch {
            wanted.caller.closed().await;
        }
    };
    tokio::select! {
        rows = core.read(keys) => Some(rows),
        () = left => None,
    }
}

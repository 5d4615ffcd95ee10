//! Reads of one row, which share calls once many are on their way.
//!
//! A node that is a block behind holds each read for a moment. At one call each, a busy client's
//! reads then fill its connections, and its requests wait behind them.

use std::sync::Arc;

use futures::future::join_all;
use ledger::Blob;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::reads::Rows;
use crate::shared::Core;
use crate::wire::{Code, MAX_BATCH};
use crate::{Error, Proven};

/// Until this many are on their way, a read has a call to itself and leaves at once.
const CALLS_MAX: usize = 64;
/// So many ordinary rows are far inside the limit on one answer.
const ROWS_A_CALL_MAX: usize = MAX_BATCH / 4;

/// A key, and the caller that waits for its row.
pub(crate) type Wanted = (Blob, oneshot::Sender<Result<Proven<Rows>, Error>>);

/// Starts the task that makes the calls. It ends with the last clone of the client.
pub(crate) fn spawn(core: Arc<Core>) -> mpsc::Sender<Wanted> {
    let (sender, mut queue) = mpsc::channel(MAX_BATCH);
    tokio::spawn(async move {
        let places = Arc::new(Semaphore::new(CALLS_MAX));
        while let Ok(place) = places.clone().acquire_owned().await {
            let mut wanted = Vec::new();
            if queue.recv_many(&mut wanted, ROWS_A_CALL_MAX).await == 0 {
                return;
            }
            let core = core.clone();
            tokio::spawn(async move {
                read_together(&core, wanted).await;
                drop(place);
            });
        }
    });
    sender
}

async fn read_together(core: &Core, wanted: Vec<Wanted>) {
    let (keys, mut callers): (Vec<_>, Vec<_>) = wanted.into_iter().unzip();
    let all_have_left = async {
        for caller in &mut callers {
            caller.closed().await;
        }
    };
    let together = tokio::select! {
        () = all_have_left => return,
        read = core.read(keys.clone()) => read,
    };
    let answers = match together {
        Ok(Proven { value: rows, evidence }) => {
            let proven = |row| Ok(Proven { value: vec![row], evidence: evidence.clone() });
            rows.into_iter().map(proven).collect()
        }
        Err(Error::Refused(problem)) if problem.code == Code::TooLarge && keys.len() > 1 => {
            join_all(keys.into_iter().map(|key| core.read(vec![key]))).await
        }
        Err(error) => vec![Err(error); keys.len()],
    };
    for (caller, answer) in callers.into_iter().zip(answers) {
        let _caller_may_have_left = caller.send(answer);
    }
}

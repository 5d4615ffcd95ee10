//! Executing blocks that retired keys could have signed, for a follower that trusts only blocks.
//!
//! Their certificates prove nothing any more, and a replica never takes a block back. So they are read
//! twice: first to see that they lead to a block which a believed committee has certified.

use std::{pin::Pin, time::Duration};

use futures::{Stream, StreamExt};
use quay_client::{Holder, wire::Followed};
use quay_proof::{AnyRun, CertifiedHeader, LightRun, Run, Succession};
use quay_state::Digest;
use replica::{ConfirmError, Replica};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

/// The first reading keeps one digest for this many bytes, which the second holds until it meets that.
const STRETCH_BYTES: usize = 4 << 20;
/// How long a node may keep a reading waiting at first, and at most.
const ALLOWANCES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(120)];
/// Each byte earns this much more: a link of 0.1 Mbit/s keeps up.
const EARNED_A_BYTE: Duration = Duration::from_micros(80);

/// A kind of run that a replica takes.
pub(crate) trait Confirmed: Followed {
    fn confirm(replica: &Replica, runs: Vec<Self>) -> Result<(), ConfirmError>;
}

impl Confirmed for Run {
    fn confirm(replica: &Replica, runs: Vec<Self>) -> Result<(), ConfirmError> {
        replica.confirm(runs)
    }
}

impl Confirmed for LightRun {
    fn confirm(replica: &Replica, runs: Vec<Self>) -> Result<(), ConfirmError> {
        replica.confirm_light(runs)
    }
}

/// Whether the blocks of `holder` lead from `start` to one that `succession` believes.
pub(crate) async fn leads_on(
    holder: &Holder<LightRun>,
    start: &CertifiedHeader,
    succession: &Succession,
) -> bool {
    let reading = Reading::of(holder.runs_after(start.header.height));
    trace(Reading { last: Some(start.clone()), ..reading }, succession).await.is_some()
}

/// Gives `replica` the blocks of `holder` up to one that `succession` believes, if they lead there.
pub(crate) async fn cross<R: Confirmed>(
    holder: &Holder<R>,
    replica: &Replica,
    succession: &Succession,
) -> Result<(), ConfirmError> {
    let start = replica.head().height();
    let Some(landmarks) = trace(Reading::of(holder.runs_after(start)), succession).await else {
        return Ok(());
    };
    let mut reading = Reading::of(holder.runs_after(start));
    for landmark in landmarks {
        match reading.stretch(succession).await {
            Some((runs, last)) if last.header.digest() == landmark => {
                confirm(replica, runs).await?
            }
            _ => break,
        }
    }
    Ok(())
}

pub(crate) async fn confirm<R: Confirmed>(
    replica: &Replica,
    runs: Vec<R>,
) -> Result<(), ConfirmError> {
    let replica = replica.clone();
    match spawn_blocking(move || R::confirm(&replica, runs)).await {
        Ok(confirmed) => confirmed,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_cancelled) => Ok(()),
    }
}

/// The last digest of each stretch, if the last of all is a believed block's.
async fn trace<R: AnyRun>(
    mut reading: Reading<impl Stream<Item = R>>,
    succession: &Succession,
) -> Option<Vec<Digest>> {
    let mut landmarks = Vec::new();
    loop {
        let (_, last) = reading.stretch(succession).await?;
        landmarks.push(last.header.digest());
        if last.header.height >= succession.believed_from() {
            return last.verify(succession).is_ok().then_some(landmarks);
        }
    }
}

/// One node's runs, as long as each follows the last and comes in time.
struct Reading<S> {
    runs: Pin<Box<S>>,
    last: Option<CertifiedHeader>,
    allowance: Duration,
}

impl<R: AnyRun, S: Stream<Item = R>> Reading<S> {
    fn of(runs: S) -> Self {
        Self { runs: Box::pin(runs), last: None, allowance: ALLOWANCES[0] }
    }

    /// The next runs and their last header. They end at [`STRETCH_BYTES`], or at a believed height. Only
    /// blocks are measured, since a block may have several certificates.
    async fn stretch(&mut self, succession: &Succession) -> Option<(Vec<R>, CertifiedHeader)> {
        let (mut runs, mut size_bytes) = (Vec::new(), 0);
        loop {
            let began = Instant::now();
            let run = timeout(self.allowance, self.runs.next()).await.ok()??;
            let run_bytes = run.blocks_bytes();
            let left = self.allowance.saturating_sub(began.elapsed());
            self.allowance = ALLOWANCES[1].min(left + EARNED_A_BYTE.mul_f64(run_bytes as f64));
            let head = run.verify_links().ok()?;
            let rises = |last: CertifiedHeader| {
                run.first_header().is_some_and(|first| first.parent == last.header.digest())
                    && head.header.height > last.header.height
            };
            self.last.replace(head.clone()).is_none_or(rises).then_some(())?;
            size_bytes += run_bytes;
            runs.push(run);
            if size_bytes >= STRETCH_BYTES || head.header.height >= succession.believed_from() {
                return Some((runs, head));
            }
        }
    }
}

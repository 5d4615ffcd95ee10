//! Reads on a thread of their own, so that a disk that hangs holds up only that thread.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc::{self, Receiver, Sender},
    },
    time::{Duration, Instant},
};

use quay_state::bridge::LotId;

/// How long reads are waited for. A slower one still counts, when it is next asked for.
const PATIENCE: Duration = Duration::from_secs(1);

type Row = Option<Vec<u8>>;

pub(crate) struct Reader {
    jobs: Sender<Box<dyn FnOnce() + Send>>,
    unfinished: Arc<AtomicUsize>,
    /// The reads that were given up on, one at most for each lot that was claimed meanwhile.
    late: HashMap<LotId, Receiver<Row>>,
}

impl Reader {
    pub(crate) fn start() -> std::io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let work = move || queue.into_iter().for_each(|job| job());
        std::thread::Builder::new().name("mirror".to_owned()).spawn(work)?;
        Ok(Self { jobs, unfinished: Arc::default(), late: HashMap::new() })
    }

    /// What `read` gives for each of `ids`, unless that takes long, or an earlier read still does.
    /// All are queued at once: on a busy machine, waking the thread costs far more than a read.
    pub(crate) fn read(
        &mut self,
        ids: &[LotId],
        read: impl Fn(LotId) -> Row + Clone + Send + 'static,
    ) -> Vec<Row> {
        let patience = if self.unfinished.load(SeqCst) == 0 { PATIENCE } else { Duration::ZERO };
        let answers = Vec::from_iter(ids.iter().map(|&id| {
            self.late.remove(&id).unwrap_or_else(|| {
                let (reply, answer) = mpsc::channel();
                let (read, unfinished) = (read.clone(), self.unfinished.clone());
                unfinished.fetch_add(1, SeqCst);
                let job = move || {
                    let row = read(id);
                    unfinished.fetch_sub(1, SeqCst);
                    let _reader_may_be_gone = reply.send(row);
                };
                self.jobs.send(Box::new(job)).expect("no read panics, so its thread outlasts it");
                answer
            })
        }));
        let deadline = Instant::now() + patience;
        let wait = |(&id, answer): (_, Receiver<Row>)| {
            let left = deadline.saturating_duration_since(Instant::now());
            answer.recv_timeout(left).unwrap_or_else(|_| {
                self.late.insert(id, answer);
                None
            })
        };
        ids.iter().zip(answers).map(wait).collect()
    }
}

//! Reads on a thread of their own, so that a disk that hangs holds up only that thread.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc::{self, Receiver, Sender},
    },
    time::Duration,
};

use quay_state::bridge::LotId;

/// How long a read is waited for. A slower one still counts, when it is next asked for.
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

    /// What `read` gives for lot `id`, unless that takes long, or an earlier read still does.
    pub(crate) fn read(&mut self, id: LotId, read: impl FnOnce() -> Row + Send + 'static) -> Row {
        let patience = if self.unfinished.load(SeqCst) == 0 { PATIENCE } else { Duration::ZERO };
        let answer = self.late.remove(&id).unwrap_or_else(|| {
            let ((reply, answer), unfinished) = (mpsc::channel(), self.unfinished.clone());
            unfinished.fetch_add(1, SeqCst);
            let job = move || {
                let row = read();
                unfinished.fetch_sub(1, SeqCst);
                let _reader_may_be_gone = reply.send(row);
            };
            self.jobs.send(Box::new(job)).expect("no read panics, so its thread outlasts it");
            answer
        });
        answer.recv_timeout(patience).unwrap_or_else(|_| {
            self.late.insert(id, answer);
            None
        })
    }
}

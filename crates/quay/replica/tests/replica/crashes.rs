//! Cuts the power after every single operation on the disk, and starts again from what is left.

use std::sync::Arc;

use parking_lot::Mutex;
use quay_state::QuayHeight;
use redb::{BackendError, StorageBackend, backends::InMemoryBackend};
use replica::{Flush, Options, Replica};

use crate::chain::*;

const LOG: usize = 0;
const CHECKPOINT: usize = 1;

#[derive(Debug, Clone)]
enum Step {
    Write {
        file: usize,
        offset: u64,
        data: Vec<u8>,
    },
    Resize {
        file: usize,
        length: u64,
    },
    Sync {
        file: usize,
    },
    /// The replica has promised to come back at this height or above.
    Promised(QuayHeight),
}

/// A file that notes each change on a tape that it shares with the other file.
#[derive(Debug)]
struct Taped {
    file: usize,
    bytes: InMemoryBackend,
    tape: Arc<Mutex<Vec<Step>>>,
}

impl StorageBackend for Taped {
    fn len(&self) -> Result<u64, BackendError> {
        self.bytes.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.bytes.read(offset, out)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.tape.lock().push(Step::Resize { file: self.file, length });
        self.bytes.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.tape.lock().push(Step::Sync { file: self.file });
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.tape.lock().push(Step::Write { file: self.file, offset, data: data.to_vec() });
        self.bytes.write(offset, data)
    }
}

/// What a file holds if power fails after `steps`. `survives` picks among the unsynced writes.
fn after_power_loss(steps: &[Step], which: usize, survives: fn(usize) -> bool) -> InMemoryBackend {
    let synced =
        steps.iter().rposition(|step| matches!(step, Step::Sync { file } if *file == which));
    let bytes = InMemoryBackend::new();
    for (position, step) in steps.iter().enumerate() {
        let is_kept = Some(position) < synced || survives(position);
        match step {
            Step::Resize { file, length } if *file == which => bytes.set_len(*length).unwrap(),
            Step::Write { file, offset, data } if *file == which && is_kept => {
                bytes.write(*offset, data).unwrap();
            }
            _ => {}
        }
    }
    bytes
}

/// Takes a follower through blocks, checkpoints, pruning and a snapshot. Returns the tape, and the
/// position on it at which the files had been created.
fn record(chain: &Chain, options: &Options) -> (Vec<Step>, usize) {
    let tape = Arc::new(Mutex::new(Vec::new()));
    let file = |file| Taped { file, bytes: InMemoryBackend::new(), tape: tape.clone() };
    let follower = Replica::open_on(file(LOG), file(CHECKPOINT), &chain.genesis, options.clone());
    let follower = follower.unwrap();
    let created = tape.lock().len();
    for round in 0..24 {
        let run = chain.grow(1 + round % 2, 3);
        if round == 12 {
            follower.install(chain.download(|_| ()).unwrap()).unwrap();
        } else {
            follower.confirm(vec![run]).unwrap();
        }
        if options.flush == Flush::EveryBlock {
            assert_eq!(follower.durable_height(), follower.head().height());
        }
        tape.lock().push(Step::Promised(follower.durable_height()));
    }
    assert!(follower.oldest() > QuayHeight(25), "the tape must cover pruning after the snapshot");
    drop(follower);
    (tape.lock().clone(), created)
}

fn cut_the_power_at_every_step(options: Options) {
    let chain = Chain::new(10);
    let (tape, created) = record(&chain, &options);
    let survivals: [fn(usize) -> bool; _] =
        [|_| false, |_| true, |at| at % 2 == 0, |at| at % 2 == 1];
    for steps in (created..=tape.len()).map(|end| &tape[..end]) {
        let promised = steps.iter().rev().find_map(|step| match step {
            Step::Promised(height) => Some(*height),
            _ => None,
        });
        for survives in survivals {
            let [log, checkpoint] =
                [LOG, CHECKPOINT].map(|file| after_power_loss(steps, file, survives));
            let revived = Replica::open_on(log, checkpoint, &chain.genesis, Options::default())
                .unwrap_or_else(|error| panic!("after step {}: {error}", steps.len()));
            let height = revived.head().height();
            assert!(height >= promised.unwrap_or_default(), "step {} lost blocks", steps.len());
            revived.confirm(chain.leader.runs_after(height, usize::MAX).unwrap()).unwrap();
            assert_same_head(&revived, &chain.leader);
        }
    }
    println!("{} restarts", (tape.len() + 1 - created) * survivals.len());
}

#[test]
fn no_confirmed_block_is_lost_wherever_the_power_fails() {
    cut_the_power_at_every_step(forgetful());
}

#[test]
fn a_lazy_replica_keeps_all_that_it_called_durable() {
    cut_the_power_at_every_step(Options { flush: Flush::Lazily, ..forgetful() });
}

/// Here the log holds only what the checkpoint lacks, so dropping any of it too early loses blocks.
#[test]
fn blocks_after_the_checkpoint_outlive_pruning_and_a_half_installed_snapshot() {
    cut_the_power_at_every_step(Options {
        history_bytes: 0,
        checkpoint_bytes: 8_000,
        ..forgetful()
    });
}

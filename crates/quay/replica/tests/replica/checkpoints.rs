//! Checkpoints write what has changed, and still load as the whole state.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use redb::{BackendError, StorageBackend, backends::InMemoryBackend};
use replica::Replica;

use crate::chain::*;

/// A file that outlives its replica, and counts the bytes written to it.
#[derive(Debug, Clone, Default)]
struct Counted(Arc<InMemoryBackend>, Arc<AtomicU64>);

impl StorageBackend for Counted {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.1.fetch_add(data.len() as u64, Relaxed);
        self.0.write(offset, data)
    }
}

#[test]
fn a_checkpoint_writes_little_of_a_state_that_has_changed_little() {
    let (chain, log, checkpoint) = (Chain::new(100_000), Counted::default(), Counted::default());
    let open =
        || Replica::open_on(log.clone(), checkpoint.clone(), &chain.genesis, forgetful()).unwrap();
    for _restart in 0..2 {
        let (follower, mut written_bytes) = (open(), Vec::new());
        checkpoint.1.store(0, Relaxed);
        while written_bytes.len() < 6 {
            follower.confirm(vec![chain.grow(1, 100 << written_bytes.len())]).unwrap();
            written_bytes.extend(Some(checkpoint.1.swap(0, Relaxed)).filter(|bytes| *bytes > 0));
        }
        let (first, later) = written_bytes.split_first().unwrap();
        assert!(*first > follower.head().header().state_bytes);
        assert!(later.iter().all(|bytes| *bytes < first / 5), "{written_bytes:?}");
        drop(follower);
        assert_same_head(&open(), &chain.leader);
    }
}

#[test]
fn a_state_that_takes_longer_to_load_leaves_fewer_blocks_to_replay() {
    let [small, large] = [1_000, 60_000].map(|wallets| {
        let (chain, checkpoint) = (Chain::new(wallets), Counted::default());
        let options = replica::Options { checkpoint_bytes: 200_000, ..forgetful() };
        let follower =
            Replica::open_on(Counted::default(), checkpoint.clone(), &chain.genesis, options)
                .unwrap();
        checkpoint.1.store(0, Relaxed);
        while checkpoint.1.load(Relaxed) == 0 {
            follower.confirm(vec![chain.grow(1, 50)]).unwrap();
        }
        follower.head().height().0
    });
    assert!(large < small / 2, "after {large} blocks, and {small}");
}

/// Layers merge, go and are refreshed meanwhile, and none may be left over from an earlier checkpoint.
#[test]
fn each_of_many_checkpoints_in_a_row_loads_as_the_whole_state() {
    let (chain, log, checkpoint) = (Chain::new(3_000), Counted::default(), Counted::default());
    let open = |log, checkpoint| {
        let options = replica::Options { history_bytes: 0, ..forgetful() };
        Replica::open_on(log, checkpoint, &chain.genesis, options).unwrap()
    };
    let copy = |file: &Counted| {
        let (copy, mut bytes) = (Counted::default(), vec![0; file.len().unwrap() as usize]);
        file.read(0, &mut bytes).unwrap();
        copy.set_len(bytes.len() as u64).and_then(|()| copy.write(0, &bytes)).unwrap();
        copy
    };
    let (follower, mut checkpoints) = (open(log.clone(), checkpoint.clone()), 0);
    for round in 0..60 {
        follower.confirm(vec![chain.grow(1, [150, 3, 400, 40][round % 4])]).unwrap();
        checkpoints += u32::from(checkpoint.1.swap(0, Relaxed) > 0);
        assert_same_head(&open(copy(&log), copy(&checkpoint)), &chain.leader);
    }
    assert!(checkpoints > 16, "only {checkpoints}, so not every layer was refreshed");
}

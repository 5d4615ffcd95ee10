//! Flipped bits and truncated files, on stores that are open and on ones that aren't.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use redb::{BackendError, StorageBackend, backends::InMemoryBackend};
use store::{Store, Table};

const TABLE: Table = Table(1);
const ROWS: u8 = 200;

fn value(key: u8) -> Vec<u8> {
    [&b"row"[..], &[key; 300]].concat()
}

fn filled(path: &Path) -> Store {
    let store = Store::open(path).unwrap();
    store
        .write(|batch| (0..ROWS).try_for_each(|key| batch.insert(TABLE, &[key], &value(key))))
        .unwrap();
    store
}

/// Opened again, so that nothing is in its cache but the pages above the rows.
fn reopened(path: &Path) -> Store {
    drop(filled(path));
    Store::open(path).unwrap()
}

fn flip(path: &Path, offset: usize, bit: usize) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset as u64).unwrap();
}

/// How many rows are left. None may be wrong, a loss must be owned up to, and the store must work.
fn survivors(store: &Store) -> usize {
    let rows: Vec<_> = store.rows(TABLE, &[]).map(Result::unwrap).collect();
    assert!(rows.iter().all(|(key, stored)| *stored == value(key[0])));
    assert!(rows.len() == ROWS.into() || !store.is_whole().unwrap());
    store.write(|batch| batch.insert(Table(2), b"key", b"value")).unwrap();
    store.save_back().unwrap();
    rows.len()
}

#[test]
fn a_flipped_bit_costs_one_row_and_the_damaged_file_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    drop(filled(&path));
    let bytes = std::fs::read(&path).unwrap();
    flip(&path, bytes.windows(303).position(|it| it == value(77)).unwrap() + 100, 0);
    assert_eq!(survivors(&Store::open(&path).unwrap()), usize::from(ROWS) - 1);
    assert!(path.with_extension("damaged").exists());

    let store = Store::open(&path).unwrap();
    assert!(!store.is_whole().unwrap(), "the loss is remembered until it is made up for");
    store.write(|batch| batch.mark_whole()).unwrap();
    assert!(store.is_whole().unwrap());
}

#[test]
fn a_bit_that_flips_under_an_open_store_is_never_read_back() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    let store = reopened(&path);
    // More than the cache holds.
    (0..40).for_each(|key| store.write(|it| it.insert(Table(3), &[key], &[0; 1 << 18])).unwrap());
    assert_eq!(store.rows(Table(3), &[]).count(), 40);
    let bytes = std::fs::read(&path).unwrap();
    flip(&path, bytes.windows(303).position(|it| it == value(77)).unwrap() + 100, 0);
    assert_eq!(store.get(TABLE, &[77]).unwrap(), None);
    assert_eq!(survivors(&store), usize::from(ROWS) - 1);
}

#[test]
fn no_flip_in_the_head_of_any_page_gives_a_wrong_row_or_an_unusable_store() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    drop(filled(&path));
    let bytes = std::fs::read(&path).unwrap();
    let used = bytes.chunks(4096).enumerate().filter(|(_, page)| page.iter().any(|it| *it != 0));
    let heads = used.flat_map(|(page, _)| [0, 2, 5, 9, 40, 81].map(|at| page * 4096 + at));
    for (trial, offset) in (0..320).step_by(5).chain(heads).enumerate() {
        std::fs::write(&path, &bytes).unwrap();
        flip(&path, offset, trial % 8);
        survivors(&Store::open(&path).unwrap());
    }
}

#[test]
fn a_truncated_file_is_started_again_whether_or_not_it_is_open() {
    for (length, is_open) in
        [0, 100, 5_000, 50_000].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("store.redb");
        let store = Some(reopened(&path)).filter(|_| is_open);
        File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
        survivors(&store.unwrap_or_else(|| Store::open(&path).unwrap()));
        survivors(&Store::open(&path).unwrap());
    }
}

#[test]
fn a_file_that_is_in_use_is_refused_by_name_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    let store = filled(&path);
    assert!(Store::open(&path).err().unwrap().to_string().contains("store.redb"));
    assert_eq!(survivors(&store), usize::from(ROWS));
}

/// What a crash leaves is the file as it is while it is open.
#[test]
fn a_bit_that_flips_after_a_crash_costs_one_row_and_undoes_no_commit() {
    for key in [ROWS - 1, 77] {
        let folder = tempfile::tempdir().unwrap();
        let [path, left] = ["store.redb", "left.redb"].map(|name| folder.path().join(name));
        let store = Store::open(&path).unwrap().irreplaceable();
        (0..ROWS).for_each(|key| store.write(|it| it.insert(TABLE, &[key], &value(key))).unwrap());
        let mut bytes = std::fs::read(&path).unwrap();
        let (mut from, row) = (0, value(key));
        while let Some(at) = bytes[from..].windows(303).position(|it| it == row) {
            from += at + 100;
            bytes[from] ^= 1;
        }
        std::fs::write(&left, bytes).unwrap();
        assert_eq!(survivors(&Store::open(&left).unwrap()), usize::from(ROWS) - 1);
    }
}

#[test]
fn a_file_that_is_deleted_under_an_open_store_does_not_count_as_saved_and_is_written_again() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data/store.redb");
    let store = filled(&path);
    std::fs::remove_dir_all(path.parent().unwrap()).unwrap();
    assert!(store.check_saved().is_err());
    store.save_back().unwrap();
    drop(store);
    assert_eq!(survivors(&Store::open(&path).unwrap()), usize::from(ROWS));
}

#[test]
fn saving_back_waits_for_a_write_that_hangs() {
    let folder = tempfile::tempdir().unwrap();
    let store = filled(&folder.path().join("store.redb"));
    let (has_begun, has_ended) = (Barrier::new(2), AtomicBool::new(false));
    let hang = |_: &mut store::Batch| {
        has_begun.wait();
        std::thread::sleep(Duration::from_millis(200));
        has_ended.store(true, SeqCst);
        Ok(())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| store.write(hang).unwrap());
        has_begun.wait();
        store.save_back().unwrap();
        assert!(has_ended.load(SeqCst));
    });
}

/// A disk whose next read, once `is_armed`, meets the test twice before it ends.
#[derive(Debug)]
struct Hanging {
    disk: InMemoryBackend,
    is_armed: Arc<AtomicBool>,
    test: Arc<Barrier>,
}

impl StorageBackend for Hanging {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if self.is_armed.swap(false, SeqCst) {
            (0..2).for_each(|_| _ = self.test.wait());
        }
        self.disk.read(offset, out)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.disk.len()
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.disk.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.disk.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.disk.write(offset, data)
    }
}

#[test]
fn and_for_a_read_that_hangs_while_other_reads_go_on() {
    let (is_armed, test) = (Arc::new(AtomicBool::new(false)), Arc::new(Barrier::new(2)));
    let disk =
        Hanging { disk: InMemoryBackend::new(), is_armed: is_armed.clone(), test: test.clone() };
    let (store, table) = (Store::on(disk).unwrap(), store::Table(1));
    // More than the cache holds.
    (0..64).for_each(|key| store.write(|it| it.insert(table, &[key], &[0; 100_000])).unwrap());
    is_armed.store(true, SeqCst);
    std::thread::scope(|scope| {
        scope.spawn(|| store.rows(table, &[]).count());
        test.wait();
        let saving = scope.spawn(|| store.save_back().unwrap());
        std::thread::sleep(Duration::from_millis(200));
        let (is_read, has_waited) = (store.get(table, &[63]).is_ok(), !saving.is_finished());
        test.wait();
        assert!(is_read && has_waited);
    });
}

/// Byte 9 of redb's header says which of its two commits is the newer.
#[test]
fn nor_does_a_bit_that_flips_in_the_header_after_a_crash_undo_a_commit() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    let store = Store::open(&path).unwrap().irreplaceable();
    (0..3).for_each(|key| store.write(|it| it.insert(TABLE, &[key], &value(key))).unwrap());
    let left_by_a_crash = |name: &str| {
        let left = folder.path().join(name);
        std::fs::copy(&path, &left).unwrap();
        left
    };
    let undamaged = Store::open(&left_by_a_crash("undamaged.redb")).unwrap();
    assert_eq!(undamaged.rows(TABLE, &[]).count(), 3, "a crash alone loses nothing");
    let left = left_by_a_crash("left.redb");
    flip(&left, 9, 0);
    let store = Store::open(&left).unwrap();
    let rows = store.rows(TABLE, &[]).count();
    assert!(rows == 3 || !store.is_whole().unwrap(), "a commit is undone unnoticed");
}

#[test]
fn nor_does_any_other_bit_of_the_header_whichever_commit_is_the_newer() {
    for commits in [2, 3] {
        let folder = tempfile::tempdir().unwrap();
        let [path, left] = ["store.redb", "left.redb"].map(|name| folder.path().join(name));
        let store = Store::open(&path).unwrap().irreplaceable();
        (0..commits).for_each(|key| store.write(|it| it.insert(TABLE, &[key], &[])).unwrap());
        let flags = (0..8).map(|bit| (9, bit));
        let numbers = [168, 296].into_iter().flat_map(|at| (0..4).map(move |bit| (at, bit)));
        let rest = (0..320).step_by(16).map(|at| (at + 1, 0));
        for (offset, bit) in flags.chain(numbers).chain(rest) {
            std::fs::copy(&path, &left).unwrap();
            flip(&left, offset, bit);
            let store = Store::open(&left).unwrap();
            let has_all = store.rows(TABLE, &[]).count() == commits.into();
            assert!(has_all || offset != 9 && !store.is_whole().unwrap(), "bit {bit} of {offset}");
        }
    }
}

/// An abort would end this test's process.
#[test]
fn no_flip_in_the_head_of_a_page_under_an_open_store_ends_the_process() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    drop(filled(&path));
    let bytes = std::fs::read(&path).unwrap();
    let used = bytes.chunks(4096).enumerate().filter(|(_, page)| page.iter().any(|it| *it != 0));
    let heads = used.skip(1).flat_map(|(page, _)| [0, 2, 3, 5, 9, 40].map(|at| page * 4096 + at));
    for (trial, offset) in heads.flat_map(|it| [it; 2]).enumerate() {
        std::fs::write(&path, &bytes).unwrap();
        let store = Store::open(&path).unwrap();
        let store = if trial % 2 == 0 { store } else { store.irreplaceable() };
        flip(&path, offset, trial / 2 % 8);
        let rewrite = |batch: &mut store::Batch| {
            batch.remove_below(TABLE, &[ROWS / 2])?;
            (0..ROWS).try_for_each(|key| batch.insert(TABLE, &[key], &value(key)))
        };
        store.write(rewrite).unwrap();
        survivors(&store);
    }
}

/// The signing log asks this before it lets a graph be signed.
#[test]
fn a_row_that_a_changed_page_hides_is_never_taken_for_one_that_was_not_there() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    let store = reopened(&path);
    (0..40).for_each(|key| store.write(|it| it.insert(Table(3), &[key], &[0; 1 << 18])).unwrap());
    assert_eq!(store.rows(Table(3), &[]).count(), 40);
    let mut bytes = std::fs::read(&path).unwrap();
    let page = bytes.windows(303).position(|it| it == value(77)).unwrap() / 4096 * 4096;
    // A page that is sound in itself, with other rows: as after a write that went astray.
    let other = bytes.windows(303).position(|it| it == value(150)).unwrap() / 4096 * 4096;
    bytes.copy_within(other..other + 4096, page);
    std::fs::write(&path, bytes).unwrap();
    let is_new =
        |batch: &mut store::Batch| Ok(batch.get(TABLE, &[77])?.is_none() && batch.is_whole()?);
    assert!(!store.write(is_new).unwrap());
    survivors(&store);
}

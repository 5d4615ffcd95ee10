use std::fs::File;

use super::{Place, Store, abandon};
use crate::Table;

/// A handle that is open only for writing stands for a disk that fails every read.
#[test]
fn a_disk_that_fails_reads_for_a_while_costs_no_irreplaceable_row() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store.redb");
    let store = Store::open(&path).unwrap().irreplaceable();
    store.write(|batch| batch.insert(Table(1), b"key", b"value")).unwrap();

    abandon(store.open.write().database.take());
    let failing = Place::Disk(File::options().write(true).open(&path).unwrap(), Default::default());
    let working = std::mem::replace(&mut store.open.write().place, failing);
    assert!(store.get(Table(1), b"key").is_err(), "it says that there is no such row");
    assert!(store.save_back().is_err());

    store.open.write().place = working;
    store.save_back().unwrap();
    drop(store);
    let store = Store::open(&path).unwrap();
    assert_eq!(store.get(Table(1), b"key").unwrap().unwrap(), b"value");
    assert!(store.is_whole().unwrap());
}

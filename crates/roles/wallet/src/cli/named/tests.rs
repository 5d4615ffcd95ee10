use std::{fs, ops::Range, path::PathBuf};

use bitcoin::hashes::Hash;
use tempfile::TempDir;

use super::*;

const OTHER_COPY: &str = "it goes with another copy of the wallet's file";

fn id(number: usize) -> sha256::Hash {
    sha256::Hash::hash(&number.to_be_bytes())
}

fn place() -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let wallet = folder.path().join("wallet.json");
    (folder, wallet)
}

fn name(all: &mut NamedPayments, numbers: Range<usize>) {
    numbers
        .for_each(|it| all.set(id(it), &Named { order: format!("send {it}"), ..<_>::default() }));
}

/// By way of a tool whose numbers are all floats.
fn saved(all: &NamedPayments) -> NamedPayments {
    let mut file = serde_json::to_value(all).unwrap();
    if let Some(number) = file.pointer_mut("/older/additions") {
        *number = (number.as_f64().unwrap() as u64).into();
    }
    serde_json::from_str(&file.to_string()).unwrap()
}

fn order(all: &NamedPayments, wallet: &Path, number: usize) -> Result<Option<String>, String> {
    let named = all.get(wallet, id(number)).map_err(|it| it.root_cause().to_string())?;
    Ok(named.map(|it| it.order))
}

#[test]
fn a_damaged_record_is_kept_and_never_counts_as_an_unused_id() {
    let (_folder, wallet) = place();
    let text = format!(r#"{{"recent":{{"{}":{{"ordex":"send 1"}}}},"older":null}}"#, id(0));
    let mut all: NamedPayments = serde_json::from_str(&text).unwrap();
    all.note_failure(Txid::all_zeros(), "It was cancelled.");
    assert!(all.get(&wallet, id(0)).is_err());
    assert_eq!(serde_json::to_string(&all).unwrap(), text);

    name(&mut all, 1..RECENT_MAX);
    all.make_room(&wallet, &[]).unwrap();
    assert!(all.recent.is_empty() && all.get(&wallet, id(0)).is_err());
}

#[test]
fn no_id_is_forgotten_though_each_move_is_interrupted_before_the_file_is_saved() {
    let ((_folder, wallet), mut all) = (place(), NamedPayments::default());
    for round in 0..3 {
        name(&mut all, round * RECENT_MAX..(round + 1) * RECENT_MAX);
        saved(&all).make_room(&wallet, &[]).unwrap();
        all.make_room(&wallet, &[]).unwrap();
        all = saved(&all);
        assert!(all.recent.is_empty());
    }
    let renamed = wallet.with_file_name("renamed.json");
    for number in (0..3 * RECENT_MAX).step_by(97) {
        assert_eq!(order(&all, &renamed, number), Ok(Some(format!("send {number}"))));
    }
    assert_eq!(order(&all, &wallet, 3 * RECENT_MAX), Ok(None));
    assert_eq!(order(&NamedPayments::default(), &wallet, 0), Ok(None));
}

#[test]
fn a_payment_that_was_open_at_a_move_can_still_fail() {
    let ((_folder, wallet), mut all) = (place(), NamedPayments::default());
    let txid = Txid::all_zeros();
    all.set(id(0), &Named { txid: Some(txid), ..<_>::default() });
    name(&mut all, 1..RECENT_MAX + 1);
    all.make_room(&wallet, &[txid]).unwrap();
    assert_eq!(all.recent.len(), 1);
    all.note_failure(txid, "It was cancelled.");
    assert!(all.get(&wallet, id(0)).unwrap().unwrap().failure.is_some());
}

#[test]
fn no_id_counts_as_unused_while_the_database_is_missing_older_or_damaged() {
    let ((_folder, wallet), mut all) = (place(), NamedPayments::default());
    let [earlier, latest] = [0, RECENT_MAX].map(|first| {
        name(&mut all, first..first + RECENT_MAX);
        all.make_room(&wallet, &[]).unwrap();
        fs::read(all.older.unwrap().path(&wallet)).unwrap()
    });
    let (path, mut damaged) = (all.older.unwrap().path(&wallet), latest.clone());
    for (at, bytes) in latest.windows(32).enumerate() {
        damaged[at] ^= u8::from(bytes == id(RECENT_MAX).as_byte_array());
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(order(&all, &wallet, RECENT_MAX), Err("it is missing".into()));
    for (bytes, expected) in [
        (earlier, Err(OTHER_COPY.into())),
        (damaged, Err("it is damaged".into())),
        (latest, Ok(Some(format!("send {RECENT_MAX}")))),
    ] {
        fs::write(&path, bytes).unwrap();
        assert_eq!(order(&all, &wallet, RECENT_MAX), expected);
    }
}

#[test]
fn a_database_from_another_history_is_not_taken_for_the_wallets_own() {
    let ((_folder, wallet), mut backup) = (place(), NamedPayments::default());
    name(&mut backup, 0..RECENT_MAX);
    backup.make_room(&wallet, &[]).unwrap();
    let [other, own] = [RECENT_MAX, 2 * RECENT_MAX].map(|first| {
        let mut all = saved(&backup);
        name(&mut all, first..first + RECENT_MAX);
        all.make_room(&wallet, &[]).unwrap();
        all
    });
    fs::remove_file(own.older.unwrap().path(&wallet)).unwrap();
    assert_eq!(order(&other, &wallet, 2 * RECENT_MAX), Ok(None));
    assert_eq!(order(&own, &wallet, 2 * RECENT_MAX), Err("it is missing".into()));
    fs::copy(other.older.unwrap().path(&wallet), own.older.unwrap().path(&wallet)).unwrap();
    assert_eq!(order(&own, &wallet, 2 * RECENT_MAX), Err(OTHER_COPY.into()));
}

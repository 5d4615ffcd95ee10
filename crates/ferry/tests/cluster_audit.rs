//! `ferry audit` as a user runs it, on the record of real processes.

use std::{fs, path::Path, process::Command};

use audit::record::{self, Answer, Entry, RECORD_FILE, Recorder};

const SCENARIO: &str = "
    blocks = 4
    keelchain = { block_ms = 250 }
    cluster = { sequencers = 4, operators = 2, watchers = 0 }
    ledger = { wallets = 10, locked_coins = 1000 }
    traffic = [{ transfers = 10, reads = 10 }]
";

/// The exit code, and all that was printed.
fn ferry(command: &str, arguments: &[&Path]) -> (Option<i32>, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_ferry")).arg(command).args(arguments).output();
    let output = output.expect("ferry runs");
    let printed = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    (output.status.code(), printed)
}

#[test]
fn a_real_record_passes_a_doctored_one_fails_and_a_short_one_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, scenario) = (folder.path(), folder.path().join("scenario.toml"));
    fs::write(&scenario, SCENARIO).unwrap();
    let (code, printed) = ferry("bench", &[&scenario, Path::new("--out"), folder]);
    assert_eq!(code, Some(0), "{printed}");
    let (code, printed) = ferry("audit", &[folder]);
    assert!(code == Some(0) && printed.contains("promise 5 held"), "{printed}");

    let entries: Vec<_> = record::entries(folder).unwrap().map(Result::unwrap).collect();
    let recorder = Recorder::create(folder).unwrap();
    for mut entry in entries {
        if let Entry::Submission(sent) = &mut entry
            && let Answer::Confirmed { height, .. } = &mut sent.answer
        {
            height.0 -= 1;
        }
        recorder.write(&entry);
    }
    recorder.finish().unwrap();
    let (code, printed) = ferry("audit", &[folder]);
    assert!(code == Some(1) && printed.contains("promise 5 BROKE"), "{printed}");

    let whole = fs::read(folder.join(RECORD_FILE)).unwrap();
    fs::write(folder.join(RECORD_FILE), &whole[..whole.len() - 1]).unwrap();
    let (code, printed) = ferry("audit", &[folder]);
    assert!(code == Some(2) && printed.contains("cut short"), "{printed}");
}

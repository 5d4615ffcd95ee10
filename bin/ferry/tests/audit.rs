//! `ferry audit` as a user runs it, on the record of real processes.

use std::{fs, path::Path, process::Command};

use audit::record::{self, Answer, Entry, RECORD_FILE, Recorder, STATEMENTS_FILE};
use serde_json::Value;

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

/// Every figure that the audit works out by itself, for an operator or a lender.
const FIGURES: &str = "wallet owed staked stake_outputs receipts bond balance lent earned bounties payout_fees \
    claim_fees wallet_fees bump_fees upkeep stakes_lost bond_lost credit_lost offer_fees missing \
    written_off paid_in paid_out fronted repaid advanced minted";

#[test]
fn books_agree_with_the_audit_through_faults_and_one_unit_off_is_found() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, file) = (folder.path(), folder.path().join(STATEMENTS_FILE));
    let scenario = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/books.toml");
    let (code, printed) = ferry("bench", &[&scenario, Path::new("--out"), folder]);
    assert_eq!(code, Some(0), "{printed}");

    let text = fs::read_to_string(&file).unwrap();
    let last = text.lines().rev().take(6).map(|line| serde_json::from_str(line).unwrap());
    let last: Vec<Value> = last.collect();
    let doctored = FIGURES.split_whitespace().map(|item| {
        let doctored = last.iter().find_map(|it| one_unit_off(it.clone(), item));
        format!("{}\n", doctored.unwrap_or_else(|| panic!("no statement has `{item}`")))
    });
    fs::write(&file, String::from_iter(doctored)).unwrap();
    let (code, printed) = ferry("audit", &[folder]);
    let wrong = format!("{:<32}{}\n", "books_wrong", FIGURES.split_whitespace().count());
    assert!(code == Some(1) && printed.contains(&wrong), "{printed}");
}

/// The statement still adds up, so only the record can show that it is wrong.
fn one_unit_off(mut asked: Value, item: &str) -> Option<Value> {
    let mut add = |part: &str, item: &str, units: i64| {
        let line = asked[1][part].as_array_mut()?.iter_mut().find(|it| it["item"] == item)?;
        line["units"] = (line["units"].as_i64()? + units).into();
        Some(())
    };
    let parts = [("holdings", 1), ("income", -1), ("funding", -1), ("turnover", 0)];
    let (_, balancing) = parts.into_iter().find(|(part, _)| add(part, item, 1).is_some())?;
    add("funding", "moved_on_quay", balancing)?;
    Some(asked)
}

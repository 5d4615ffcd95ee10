//! What befalls the whole machine during `ferry bench`, and is no fault of the bridge.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::Value;

use super::clocks::libfaketime;

const SCENARIO: &str = "
    blocks = 12
    keelchain = { block_ms = 1000 }
    cluster = { sequencers = 4, operators = 2, watchers = 0 }
    ledger = { wallets = 100, locked_coins = 100 }
    traffic = [{ transfers = 100, withdrawals = 2 }]
";

/// Calls `befall` with the run's process group at block 5. Returns the report, as text and as JSON.
fn play_to(
    is_passed: bool,
    folder: &Path,
    mut ferry: Command,
    befall: impl FnOnce(u32),
) -> (String, Value) {
    let file = folder.join("scenario.toml");
    std::fs::write(&file, SCENARIO).unwrap();
    ferry.arg("bench").arg(file).arg("--out").arg(folder);
    let ferry = ferry.stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
    let mut bench = ferry.spawn().unwrap();
    let lines = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut lines = lines.inspect(|line| eprintln!("{line}"));
    lines.find(|line| line.starts_with("block 5:")).expect("the load reaches block 5");
    befall(bench.id());
    lines.for_each(drop);
    let ended = bench.wait_with_output().unwrap();
    let printed = String::from_utf8(ended.stdout).unwrap();
    assert_eq!(ended.status.success(), is_passed, "{printed}");
    (printed, serde_json::from_slice(&std::fs::read(folder.join("report.json")).unwrap()).unwrap())
}

/// This is all that a virtual machine sees of a pause in which its monotonic clock stops too.
#[test]
fn a_step_of_the_wall_clock_is_named_and_is_no_stall() {
    let folder = tempfile::tempdir().unwrap();
    let (clock, draft) = (folder.path().join("clock"), folder.path().join("clock.new"));
    std::fs::write(&clock, "+0").unwrap();
    let mut ferry = Command::new(env!("CARGO_BIN_EXE_ferry"));
    ferry.env("LD_PRELOAD", libfaketime()).env("FAKETIME_TIMESTAMP_FILE", &clock);
    ferry.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    let (printed, report) = play_to(true, folder.path(), ferry, |_| {
        std::fs::write(&draft, "+45").unwrap();
        std::fs::rename(&draft, &clock).unwrap();
    });
    assert!(printed.contains("NOTE the machine's wall clock was stepped"), "{printed}");
    assert!(
        report["machine_clock_stepped_ms"].as_u64().unwrap().abs_diff(45_000) <= 5,
        "{printed}"
    );
}

fn paused_for(seconds: u64, is_passed: bool) -> (String, Value) {
    let folder = tempfile::tempdir().unwrap();
    play_to(is_passed, folder.path(), Command::new(env!("CARGO_BIN_EXE_ferry")), |group| {
        let signal = |name| {
            let mut kill = Command::new("sh");
            assert!(
                kill.args(["-c", &format!("kill -{name} -{group}")]).status().unwrap().success()
            );
        };
        signal("STOP");
        std::thread::sleep(Duration::from_secs(seconds));
        signal("CONT");
    })
}

#[test]
fn a_pause_of_every_process_is_named() {
    let (printed, report) = paused_for(4, true);
    assert!(printed.contains("NOTE the whole machine stood still"), "{printed}");
    assert!(report["machine_paused_ms"].as_u64() > Some(3_000), "{printed}");
}

#[test]
fn a_pause_that_could_hide_a_stall_fails_the_run() {
    let (printed, _) = paused_for(23, false);
    assert!(printed.contains("FAILED machine_paused_ms is"), "{printed}");
}

//! A run whose nodes are on other hosts. Here those are other loopback addresses.

use std::{net::TcpListener, path::Path};

use tokio::process::{Child, Command};

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");

fn ferry(folder: &Path, arguments: &[&str]) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ferry"));
    command.current_dir(folder).args(arguments).kill_on_drop(true).spawn().expect("ferry runs")
}

#[tokio::test]
async fn smoke_passes_on_two_hosts_which_then_end_by_themselves() {
    let folder = tempfile::tempdir().unwrap();
    // Local clusters never take an address whose second number is 0.
    let [.., low] = std::process::id().to_be_bytes();
    let [own, east, west] = [2, 3, 4].map(|last| format!("127.0.{low}.{last}"));
    let listen = TcpListener::bind((&*own, 0)).unwrap().local_addr().unwrap().to_string();
    let list = format!(
        "listen = '{listen}'
         host = [{{ name = '{east}', sequencers = 2, operators = 3 }},
                 {{ name = '{west}', sequencers = 2, watchers = 2 }}]"
    );
    std::fs::write(folder.path().join("hosts.toml"), list).unwrap();
    let hosts = [&east, &west]
        .map(|name| ferry(folder.path(), &["host", name, "--from", &listen, "--dir", name]));

    let mut bench =
        ferry(folder.path(), &["bench", SMOKE, "--hosts", "hosts.toml", "--out", "out"]);
    assert!(bench.wait().await.unwrap().success());
    for mut host in hosts {
        assert!(host.wait().await.unwrap().success());
    }
    let report = std::fs::read(folder.path().join("out/report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["processes"], 10);
    assert!(report["cpu_seconds_sequencer"].as_f64() > Some(0.0));
    for machine in ["bench", &east, &west] {
        for key in ["busy_cores_mean", "memory_mib_max"] {
            assert!(report[format!("host_{machine}_{key}")].as_f64() > Some(0.0));
        }
    }
    assert_eq!(report["sequencers_on_restarted_hosts"], 0);
    let has_run_here =
        |node: &str| folder.path().join("out/cluster").join(node).join("log").exists();
    assert!(
        has_run_here("operator-3") && !has_run_here("operator-2") && !has_run_here("sequencer-0")
    );
}

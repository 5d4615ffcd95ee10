//! A run whose nodes are on other hosts. Here those are other loopback addresses.

use std::{net::TcpListener, path::Path, process::Stdio};

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");

fn ferry(folder: &Path, arguments: &[&str]) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ferry"));
    command.current_dir(folder).args(arguments).kill_on_drop(true).spawn().expect("ferry runs")
}

/// Writes `hosts.toml`, and returns where `ferry bench` listens and the two hosts' names.
fn list_hosts(folder: &Path) -> (String, [String; 2]) {
    // Local clusters never take an address whose second number is 0.
    let [.., low] = std::process::id().to_be_bytes();
    let [own, east, west] = [2, 3, 4].map(|last| format!("127.0.{low}.{last}"));
    let listen = TcpListener::bind((&*own, 0)).unwrap().local_addr().unwrap().to_string();
    let list = format!(
        "listen = '{listen}'
         host = [{{ name = '{east}', sequencers = 2, operators = 3 }},
                 {{ name = '{west}', sequencers = 2, watchers = 2 }}]"
    );
    std::fs::write(folder.join("hosts.toml"), list).unwrap();
    (listen, [east, west])
}

fn report_in(folder: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(folder.join("out/report.json")).unwrap()).unwrap()
}

/// Kills a host, and waits until its nodes have died with it and let go of their files.
async fn cut_power(host: &mut Child) {
    let under = |folder: &Path| {
        std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
    };
    let status = |task: &Path| std::fs::read_to_string(task.join("status")).unwrap_or_default();
    let parent = format!("PPid:\t{}\n", host.id().unwrap());
    let nodes = Vec::from_iter(under("/proc".as_ref()).filter(|it| status(it).contains(&parent)));
    assert!(!nodes.is_empty());
    host.kill().await.unwrap();
    for node in nodes {
        while under(&node.join("task")).any(|thread| !status(&thread).contains("(zombie)")) {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn smoke_passes_on_two_hosts_which_then_end_by_themselves() {
    let folder = tempfile::tempdir().unwrap();
    let (listen, [east, west]) = list_hosts(folder.path());
    let hosts = [&east, &west]
        .map(|name| ferry(folder.path(), &["host", name, "--from", &listen, "--dir", name]));

    let mut bench =
        ferry(folder.path(), &["bench", SMOKE, "--hosts", "hosts.toml", "--out", "out"]);
    assert!(bench.wait().await.unwrap().success());
    for mut host in hosts {
        assert!(host.wait().await.unwrap().success());
    }
    let report = report_in(folder.path());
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

/// The host has half of the sequencers, so the run can't end until it is back.
#[tokio::test]
async fn a_run_outlives_the_death_of_a_host_with_its_members_keelchain_nodes() {
    const TRANSFERS: &str = "
        blocks = 4
        keelchain = { nodes = 'each_member' }
        cluster = { sequencers = 4, operators = 3, watchers = 0 }
        ledger = { wallets = 100, locked_coins = 100 }
        traffic = [{ transfers = 10 }]";
    let folder = tempfile::tempdir().unwrap();
    let (listen, [east, west]) = list_hosts(folder.path());
    std::fs::write(folder.path().join("transfers.toml"), TRANSFERS).unwrap();
    let host = |name| ferry(folder.path(), &["host", name, "--from", &listen, "--dir", name]);
    let (mut doomed, _west) = (host(&east), host(&west));
    let mut bench = Command::new(env!("CARGO_BIN_EXE_ferry"));
    bench.args(["bench", "transfers.toml", "--hosts", "hosts.toml", "--out", "out"]);
    bench.current_dir(folder.path()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut bench = bench.spawn().unwrap();

    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    while let Some(line) = progress.next_line().await.unwrap() {
        eprintln!("{line}");
        if line.contains("nodes ready") {
            cut_power(&mut doomed).await;
            doomed = host(&east);
        }
    }
    assert!(bench.wait().await.unwrap().success());
    let report = report_in(folder.path());
    assert_eq!(report["sequencers_on_restarted_hosts"], 2);
    assert_eq!(report["operators_on_restarted_hosts"], 3);
}

use std::{path::Path, process::Stdio};

use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use crate::wallet::user::{FERRY, PATIENCE};

fn devnet(folder: &Path) -> Command {
    devnet_at("500", folder)
}

fn devnet_at(block_ms: &str, folder: &Path) -> Command {
    let mut command = Command::new(FERRY);
    command.args(["devnet", "--block-ms", block_ms, "--dir"]).arg(folder).kill_on_drop(true);
    command
}

/// How many processes were started with a file in `folder`.
fn nodes_in(folder: &Path) -> usize {
    let commands = std::fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| std::fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
    commands.filter(|command| command.contains(&format!("{}/", folder.display()))).count()
}

#[tokio::test]
async fn the_tour_crosses_both_ways_and_ctrl_c_stops_every_node() {
    let folder = tempfile::tempdir().unwrap();
    // The lender has only the six blocks until the mint.
    let mut child = devnet_at("3000", folder.path()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut lines, mut tour) =
        (BufReader::new(child.stdout.take().unwrap()).lines(), String::new());
    while !tour.contains("configuration and log") {
        tour += &tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
    }
    assert!(tour.contains("minted 1.9999") && tour.contains("of 1 coin: paid by"), "{tour}");
    assert!(tour.contains("a lender advanced 1.999"), "{tour}");
    assert_eq!(nodes_in(folder.path()), 1 + 4 + 4 + 1 + 1 + 1);
    assert!(!devnet(folder.path()).status().await.unwrap().success(), "the folder is in use");

    Command::new("sh")
        .args(["-c", &format!("kill -INT {}", child.id().unwrap())])
        .status()
        .await
        .unwrap();
    assert!(child.wait().await.unwrap().success());
    assert_eq!(nodes_in(folder.path()), 0);
}

#[tokio::test]
async fn exec_runs_a_command_against_the_bridge_and_exits_with_its_status() {
    let folder = tempfile::tempdir().unwrap();
    let status =
        devnet(folder.path()).args(["--exec", "ferry wallet deposit 1 --yes && exit 7"]).status();
    assert_eq!(tokio::time::timeout(PATIENCE, status).await.unwrap().unwrap().code(), Some(7));
    assert_eq!(nodes_in(folder.path()), 0);
}

#[tokio::test]
async fn the_guide_to_locks_and_swaps_can_be_followed() {
    let (folder, root) =
        (tempfile::tempdir().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let script = format!("{root}/scripts/follow-guide docs/guides/locks-and-swaps.md");
    // A funder has 24 blocks to agree to a lock, which must be ample time on one busy core.
    let status = devnet_at("2000", folder.path()).args(["--exec", &script]).status();
    assert!(tokio::time::timeout(PATIENCE, status).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn a_folder_with_other_files_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("thesis.txt"), "precious").unwrap();
    assert!(!devnet(folder.path()).status().await.unwrap().success());
    assert!(folder.path().join("thesis.txt").exists());
}

#[tokio::test]
async fn a_kept_devnet_goes_on_where_it_stopped_and_mines_and_pays_when_asked() {
    let folder = tempfile::tempdir().unwrap();
    let run = async |flags: &[&str], script: &str| {
        let output = devnet(folder.path()).args(flags).args(["--exec", script]).output();
        let output = tokio::time::timeout(PATIENCE, output).await.unwrap().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    };
    let coins = "ferry wallet balance --json | jq .keelchain";
    let carol = r#"export FERRY_WALLET="$FERRY_DEVNET/carol.json""#;
    let fund = format!(
        r#"{carol}; ferry devnet faucet "$(ferry wallet new --no-passphrase --json | jq -r .keelchain_address)" 7 &&
           sleep 2 && [ $({coins}) = 0 ] &&
           ferry devnet mine 2 && [ $({coins}) = 700000000 ]"#
    );
    run(&["--keep", "--no-mining"], &fund).await.unwrap();
    run(&["--keep"], &format!("{carol}; ferry wallet deposit 5 --yes")).await.unwrap();
    assert!(run(&[], "true").await.unwrap_err().contains("go on with --keep"));
    run(&["--keep"], &format!("{carol}; ferry wallet withdraw 4 --yes")).await.unwrap();

    let late = devnet(folder.path()).arg("mine").output().await.unwrap();
    assert!(String::from_utf8(late.stderr).unwrap().contains("no devnet is running"));
}

#[tokio::test]
async fn a_relay_starts_under_exec() {
    const SCRIPT: &str = r#"cat >"$CONFIG" <<END
genesis_file = "$FERRY_DEVNET/genesis"
data_dir = "data"
api_listen = "127.0.0.1:0"
upstream = ["$FERRY_DEVNET_RELAY_URL"]
END
timeout 3 ferry relay --config "$CONFIG""#;
    /// The status of `timeout` when its command was still running.
    const RAN_ON: i32 = 124;
    let [folder, relays] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let config = relays.path().join("relay.toml");
    let status = devnet(folder.path()).args(["--exec", SCRIPT]).env("CONFIG", config).status();
    assert_eq!(tokio::time::timeout(PATIENCE, status).await.unwrap().unwrap().code(), Some(RAN_ON));
}

//! The systemd units. No service manager runs here, so they are checked but never started.

use std::path::Path;

use harness::bridge::{Blueprint, LENDER, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::KEY_FILE;
use harness::quay::RELAY;
use tokio::process::Command;

use crate::operating::doctor::{doctor, failures};
use crate::operating::site::{FERRY, Site, first, in_repository, run};

/// systemd scores a unit from 0 to 100. One with no protection gets 96.
const EXPOSURE_MAX: &str = "--threshold=20";

fn unit(role: &str) -> String {
    std::fs::read_to_string(in_repository(&format!("deploy/systemd/ferry-{role}.service"))).unwrap()
}

#[tokio::test]
async fn systemd_finds_each_unit_valid_and_well_confined() {
    let folder = tempfile::tempdir().unwrap();
    for role in [SEQUENCER, OPERATOR, RELAY, WATCHER, LENDER] {
        let file = folder.path().join(format!("ferry-{role}.service"));
        std::fs::write(&file, unit(role).replace("/usr/local/bin/ferryd", FERRY)).unwrap();
        let analyze = async |arguments: &[&str]| {
            run(Command::new("systemd-analyze").args(arguments).arg(&file)).await
        };
        // A misspelt key is only a warning, which names the file.
        let (is_valid, complaints) = analyze(&["verify"]).await;
        assert!(is_valid && !complaints.contains("ferry-"), "{complaints}");
        let (is_confined, score) = analyze(&["security", "--offline=true", EXPOSURE_MAX]).await;
        assert!(is_confined, "{score}");
    }
}

#[tokio::test]
async fn systemd_gives_a_unit_with_the_drop_in_for_tls_a_group_and_low_ports() {
    let folder = tempfile::tempdir().unwrap();
    let drop_in = std::fs::read_to_string(in_repository("deploy/systemd/tls.conf")).unwrap();
    for role in [SEQUENCER, OPERATOR, RELAY] {
        let file = folder.path().join(format!("ferry-{role}.service"));
        std::fs::write(&file, unit(role).replace("/usr/local/bin/ferryd", FERRY) + &drop_in)
            .unwrap();
        let arguments = ["security", "--offline=true", EXPOSURE_MAX];
        let (is_confined, score) =
            run(Command::new("systemd-analyze").args(arguments).arg(&file)).await;
        assert!(is_confined, "{score}");
        for words in [
            "runs with supplementary groups",
            "receives ambient capabilities",
            "has elevated networking privileges",
            "has access to other users",
        ] {
            assert!(score.contains(words), "no `{words}` in {score}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_finds_its_key_and_passphrase_where_its_unit_puts_them() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    for role in [SEQUENCER, OPERATOR] {
        let credentials = tempfile::tempdir().unwrap();
        let (key, passphrase) =
            (credentials.path().join("key"), credentials.path().join("passphrase"));
        let old_key = site.bridge.cluster.folder_of(first(role)).join(KEY_FILE);
        std::fs::write(&passphrase, "what systemd decrypted").unwrap();
        let secret = node_runtime::Secret::unlock(&old_key, true).unwrap();
        secret.save(&key, &node_runtime::Passphrase::read(&passphrase).unwrap()).unwrap();
        std::fs::remove_file(old_key).unwrap();

        let mut command = doctor(&site.config(first(role)));
        let text = |path: &Path| path.display().to_string();
        let unit = unit(role).replace("%d", &text(credentials.path()));
        let unit = unit.replace("%S", &text(site.folder.path()));
        command
            .envs(unit.lines().filter_map(|it| it.strip_prefix("Environment=")?.split_once('=')));
        assert_eq!(failures(&mut command).await, [""; 0]);
    }
}

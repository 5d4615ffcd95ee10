//! Encrypting the wallet file, and finding out a forged network file.

use std::path::Path;

use serde_json::Value;
use tokio::process::Command;

use crate::wallet::user::{FERRY, Town};

#[tokio::test(flavor = "multi_thread")]
async fn a_network_file_with_the_true_id_and_a_forgers_keys_is_found_out() {
    let town = Town::with_no_blocks().await;
    let (alice, folder) = (town.funded_user("alice").await, tempfile::tempdir().unwrap());
    let genuine = &town.bridge.public;
    let [mut keys, mut settings, mut sequencers] = [0; 3].map(|_| genuine.clone());
    *keys.roster.operators.values_mut().next().unwrap() = town.any_key().x_only_public_key().0;
    settings.settings.params.refund_blocks += 1;
    sequencers.network.sequencers.swap(0, 1);
    assert_ne!(sequencers.fingerprint(), genuine.fingerprint());

    for (public, is_forged) in [(genuine, false), (&keys, true), (&settings, true)] {
        let file = folder.path().join("network.json");
        std::fs::write(&file, serde_json::to_vec(public).unwrap()).unwrap();
        for command in ["status", "doctor"] {
            let mut ferry = Command::new(FERRY);
            ferry.args([command, "--network"]).arg(&file).current_dir(folder.path());
            let output = ferry.output().await.unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            assert_eq!(text.contains(&genuine.fingerprint().to_string()), !is_forged, "{text}");
            assert_eq!(text.contains("may be forged"), is_forged, "{text}");
            assert!(!(is_forged && output.status.success()), "{text}");
        }
        for command in ["deposit", "deposit 1 --no-wait"] {
            let ran = alice.attempt(&format!("{command} --network {}", file.display()), "").await;
            let refusal = ran.err().map(|it| it.to_string().contains("may be forged"));
            assert_eq!(refusal, is_forged.then_some(true), "{command}");
        }
    }
}

#[tokio::test]
async fn encrypt_does_not_claim_to_change_a_passphrase_that_it_reads_from_one_file() {
    let folder = tempfile::tempdir().unwrap();
    let (file, passphrase) = (folder.path().join("wallet.json"), folder.path().join("passphrase"));
    wallet(&file, "new").await;
    std::fs::write(&passphrase, "seven herons on a quay").unwrap();
    let mut ferry = Command::new(FERRY);
    ferry
        .args(["wallet", "encrypt", "--wallet"])
        .arg(file)
        .env("FERRY_PASSPHRASE_FILE", passphrase);
    assert!(!ferry.output().await.unwrap().status.success());
}

async fn wallet(file: &Path, command: &str) -> Value {
    let passphrase = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&passphrase, "seven herons on a quay").unwrap();
    let mut ferry = Command::new(FERRY);
    ferry.args(["wallet", "--json"]).args(command.split(' ')).arg("--wallet").arg(file);
    let output = ferry.env("FERRY_PASSPHRASE_FILE", passphrase.path()).output().await.unwrap();
    assert!(output.status.success());
    serde_json::from_slice(&output.stdout).unwrap()
}

fn files_with(words: &Value, folder: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let has_words = |text: String| text.contains(words.as_str().unwrap());
    paths.filter(|path| std::fs::read_to_string(path).is_ok_and(has_words)).collect()
}

#[tokio::test]
async fn encrypting_through_a_link_leaves_no_words_in_the_clear() {
    let folder = tempfile::tempdir().unwrap();
    let [file, link] = ["wallet.json", "link.json"].map(|name| folder.path().join(name));
    let words = wallet(&file, "new --no-passphrase").await["mnemonic"].take();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    assert_eq!(wallet(&link, "encrypt").await["encrypted"], true);
    assert_eq!(files_with(&words, folder.path()), [""; 0].map(Path::new));
}

#[tokio::test(flavor = "multi_thread")]
async fn encrypting_after_interrupted_commands_leaves_no_words_in_the_clear() {
    let (town, folder) = (Town::with_no_blocks().await, tempfile::tempdir().unwrap());
    let file = folder.path().join("wallet.json");
    let words = wallet(&file, "new --no-passphrase").await["mnemonic"].take();
    let network = town.bridge.cluster.folder().join(harness::bridge::PUBLIC_FILE);
    // Each `balance` is killed if it is seen to be saving, as Ctrl-C would do by chance.
    for _ in 0..20 {
        let mut balance = std::process::Command::new(FERRY);
        balance.args(["wallet", "balance", "--wallet"]).arg(&file).arg("--network").arg(&network);
        let mut child = balance.stdout(std::process::Stdio::null()).spawn().unwrap();
        let before = files_with(&words, folder.path()).len();
        while child.try_wait().unwrap().is_none() {
            if files_with(&words, folder.path()).len() > before {
                child.kill().unwrap();
            }
        }
    }
    wallet(&file, "encrypt").await;
    assert_eq!(files_with(&words, folder.path()), [""; 0].map(Path::new));
}

#[tokio::test(flavor = "multi_thread")]
async fn words_that_need_an_account_or_a_signer_restore_no_other_wallet() {
    let town = Town::with_no_blocks().await;
    let firm = town.user("firm").await;
    for (user, option, value) in [
        (town.key_for("hot", &firm).await, "--account", firm.account().to_owned()),
        (
            town.user_with_signer("cold", &firm).await,
            "--signer",
            firm.keys().descriptor.to_string(),
        ),
    ] {
        let file = user.file(&format!("restored{option}"));
        let restore = format!("restore --no-passphrase --wallet {file}");
        let refusal = user.attempt(&restore, user.words()).await.unwrap_err().to_string();
        assert!(refusal.contains(&format!("made with {option};")), "{refusal}");
        assert!(!Path::new(&file).exists());
        let restored =
            user.attempt(&format!("{restore} {option} {value}"), user.words()).await.unwrap();
        assert_eq!(
            [&restored["account"], &restored["keelchain_address"]],
            [user.account(), user.keelchain_address()]
        );
    }
}

//! Paths as people type them, and files as their editors save them.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

/// A working folder, with a home folder inside it.
struct Desk(TempDir);

impl Desk {
    fn new() -> Self {
        let desk = Self(tempfile::tempdir_in("/tmp").unwrap());
        std::fs::create_dir(desk.path("home")).unwrap();
        desk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Runs `ferry` with no shell. Returns all that it printed, or else its error.
    fn ferry(&self, line: &str, variables: &[(&str, &str)]) -> Result<String, String> {
        let mut ferry = Command::new(env!("CARGO_BIN_EXE_ferry"));
        ferry.args(line.split(' ')).current_dir(self.0.path()).env("HOME", self.path("home"));
        let output = ferry.envs(variables.iter().copied()).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() {
            Ok(text(output.stdout) + &text(output.stderr))
        } else {
            Err(text(output.stderr))
        }
    }

    fn mark(&self, name: &str) {
        let text = std::fs::read_to_string(self.path(name)).unwrap();
        std::fs::write(self.path(name), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }

    /// The refusal of a relay with these further settings. It has no genesis, so it never starts.
    fn refusal_of_relay(&self, settings: &str, file_mode: u32) -> String {
        let config = format!(
            "genesis_file = '~/genesis'\ndata_dir = '~/relay'\napi_listen = '127.0.0.1:0'\n\
             upstream = ['http://127.0.0.1:1']\n{settings}"
        );
        std::fs::write(self.path("relay.toml"), config).unwrap();
        set_mode(&self.path("relay.toml"), file_mode);
        self.ferry("relay --config relay.toml", &[]).unwrap_err()
    }
}

fn set_mode(path: &Path, mode: u32) {
    std::fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
}

#[test]
fn a_tilde_is_the_home_folder_in_an_option_a_variable_and_a_configuration() {
    let desk = Desk::new();
    std::fs::write(desk.path("home/passphrase"), "long enough to be taken").unwrap();
    let variables = [("FERRY_PASSPHRASE_FILE", "~/passphrase"), ("FERRY_WALLET", "~/one.json")];
    for line in ["wallet new", "wallet new --wallet=~/two.json", "keys new ~/key"] {
        desk.ferry(line, &variables).unwrap();
    }
    for file in ["home/one.json", "home/two.json", "home/key"] {
        assert!(desk.path(file).exists(), "{file}");
    }
    let refusal = desk.refusal_of_relay("", 0o600);
    assert!(refusal.contains(desk.path("home/genesis").to_str().unwrap()), "{refusal}");
    assert!(!desk.path("~").exists());
}

#[test]
fn a_wallet_that_an_earlier_release_put_in_a_folder_named_tilde_is_still_found() {
    let desk = Desk::new();
    desk.ferry("wallet new --no-passphrase --wallet ./~/old.json", &[]).unwrap();
    let key = |path| desk.ferry(&format!("wallet key --wallet {path}"), &[]).unwrap();
    assert_eq!(key("~/old.json"), key("./~/old.json"));
}

#[test]
fn a_file_with_a_byte_order_mark_reads_as_it_did_without() {
    let desk = Desk::new();
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../stored/2212981f.tar.xz");
    let mut unpack = Command::new("tar");
    unpack.arg("-xJf").arg(stored).args(["./alice", "./o0/key"]);
    assert!(unpack.current_dir(desk.0.path()).status().unwrap().success());
    let variables = [
        ("FERRY_PASSPHRASE_FILE", "alice/passphrase"),
        ("FERRY_WALLET", "alice/wallet.json"),
        ("FERRY_NETWORK", "alice/network.json"),
    ];
    let read =
        || ["wallet key", "keys show o0/key"].map(|line| desk.ferry(line, &variables).unwrap());
    let plain = read();
    for file in ["alice/passphrase", "alice/wallet.json", "alice/network.json", "o0/key"] {
        desk.mark(file);
    }
    assert_eq!(read(), plain);
    wallet::Public::load(&desk.path("alice/network.json")).unwrap();

    let text = std::fs::read_to_string(desk.path("alice/wallet.json")).unwrap();
    let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    std::fs::write(desk.path("alice/wallet.json"), utf16).unwrap();
    let refusal = desk.ferry("wallet key", &variables).unwrap_err();
    assert!(refusal.contains("not UTF-8 text"), "{refusal}");
}

#[test]
fn a_configuration_with_a_password_is_refused_only_if_all_can_read_it() {
    let desk = Desk::new();
    let is_refused = |settings: &str, file_mode, folder_mode| {
        set_mode(desk.0.path(), folder_mode);
        let refusal = desk.refusal_of_relay(settings, file_mode);
        assert!(!refusal.contains("secret"), "{refusal}");
        refusal.contains("holds a password")
    };
    for settings in [
        "keelchain_url = 'http://127.0.0.1:1,http://ann:secret@127.0.0.1:2'",
        "keelchain_url = 'ann:secret@127.0.0.1:1'",
        "index_url = 'postgres://127.0.0.1/index?user=ann&password=secret'",
    ] {
        assert!(is_refused(settings, 0o644, 0o755), "{settings}");
        assert!(!is_refused(settings, 0o640, 0o755) && !is_refused(settings, 0o644, 0o700));
    }
    assert!(!is_refused("index_url = 'postgres://ann@127.0.0.1:1/index'", 0o644, 0o755));
}

#[test]
fn a_damaged_network_file_is_not_silently_taken_for_a_real_networks() {
    let desk = Desk::new();
    desk.ferry("wallet new --no-passphrase", &[]).unwrap();
    let key = || desk.ferry("wallet key --network network.json", &[]).unwrap();
    assert!(!key().contains("Warning"));
    std::fs::write(desk.path("network.json"), "").unwrap();
    assert!(key().contains("network.json is malformed"));
}

//! A command whose output has nowhere to go.

use std::fs::File;
use std::process::{Command, Stdio};

#[test]
fn a_closed_pipe_or_a_full_disk_is_an_error_and_no_panic() {
    let (folder, (_, closed)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
    let full = File::options().write(true).open("/dev/full").unwrap();
    for (output, cause) in [(Stdio::from(closed), "Broken pipe"), (full.into(), "No space left")] {
        let ended = Command::new(env!("CARGO_BIN_EXE_ferry"))
            .args(["wallet", "new", "--no-passphrase"])
            .env("FERRY_WALLET", folder.path().join(cause))
            .stdout(output)
            .output()
            .unwrap();
        let said = String::from_utf8(ended.stderr).unwrap();
        assert!(said.contains(cause) && !said.contains("panicked"), "{said}");
        assert_eq!(ended.status.code(), Some(1));
    }
}

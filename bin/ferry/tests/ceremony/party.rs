//! A founder with a folder and a passphrase of its own, who does everything through `ferry`.

use std::{
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use tokio::process::{Child, Command};

pub const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
pub const PATIENCE: Duration = Duration::from_secs(240);

pub struct Party {
    pub name: String,
    pub folder: PathBuf,
}

impl Party {
    pub fn new(town: &Path, name: &str) -> Self {
        let folder = town.join(name);
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("passphrase"), format!("only {name} knows this\n")).unwrap();
        Self { name: name.to_owned(), folder }
    }

    pub async fn run(&self, line: &str) -> String {
        self.attempt(line).await.unwrap_or_else(|error| panic!("`{line}` failed: {error}"))
    }

    /// The error of a command that must fail.
    pub async fn fail(&self, line: &str) -> String {
        self.attempt(line).await.unwrap_err()
    }

    /// All that a command prints, however it ends.
    pub async fn output(&self, line: &str, variables: &[(&str, &str)]) -> String {
        let output = self.command(line).envs(variables.iter().copied()).output();
        let output = tokio::time::timeout(PATIENCE, output).await.unwrap().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// Starts a node, which ends when the child is dropped.
    pub fn start(&self, line: &str) -> Child {
        self.start_with(line, &[])
    }

    pub fn start_with(&self, line: &str, variables: &[(String, String)]) -> Child {
        let log = std::fs::File::options().create(true).append(true).open(self.folder.join("log"));
        let (log, mut command) = (log.unwrap(), self.command(line));
        command
            .envs(variables.iter().cloned())
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap()
    }

    pub fn give(&self, file: &str, to: &Self) {
        std::fs::copy(self.folder.join(file), to.folder.join(file)).unwrap();
    }

    pub fn read(&self, file: &str) -> String {
        std::fs::read_to_string(self.folder.join(file)).unwrap()
    }

    pub fn write(&self, file: &str, text: &str) {
        std::fs::write(self.folder.join(file), text).unwrap();
    }

    pub async fn attempt(&self, line: &str) -> Result<String, String> {
        let output = tokio::time::timeout(PATIENCE, self.command(line).output()).await;
        let output = output.unwrap_or_else(|_| panic!("`{line}` never ended")).unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(FERRY);
        command
            .args(line.split_whitespace())
            .current_dir(&self.folder)
            .env("FERRY_PASSPHRASE_FILE", "passphrase")
            .env("FERRY_WALLET", "wallet.json")
            .env("FERRY_NETWORK", "network.json")
            .env("SSL_CERT_FILE", "roots.pem")
            .stdin(Stdio::null())
            .kill_on_drop(true);
        command
    }
}

/// The last word of the line that starts with `label`.
pub fn field<'a>(text: &'a str, label: &str) -> &'a str {
    let line = text.lines().find(|line| line.starts_with(label));
    line.and_then(|line| line.split_whitespace().last())
        .unwrap_or_else(|| panic!("no {label} in {text}"))
}

//! A bridge in `stored/`, unpacked and moved to free addresses.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use axum::{Router, routing::post};
use harness::cluster::Cluster;
use node_runtime::Shutdown;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Child;

use crate::ceremony::party::{FERRY, PATIENCE, Party};

pub struct Town {
    /// `answers.json`, with today's addresses.
    pub stored: Value,
    _addresses: Cluster,
    folder: TempDir,
}

impl Town {
    pub fn unpack() -> Self {
        Self::stored_by("bb0feab3")
    }

    pub fn stored_by(release: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../stored/{release}.tar.xz"));
        let unpacked = Command::new("tar").arg("-xf").arg(archive).current_dir(&folder).status();
        assert!(unpacked.unwrap().success());
        let addresses = Cluster::new(FERRY, folder.path()).unwrap();
        let answers = fs::read(folder.path().join("answers.json")).unwrap();
        let mut stored: Value = serde_json::from_slice(&answers).unwrap();

        let parties = fs::read_dir(&folder).unwrap().flat_map(|it| it.unwrap().path().read_dir());
        let mut files = Vec::from_iter(parties.flatten().map(|it| it.unwrap().path()));
        files.retain(|it| it.ends_with("network.json") || it.extension() == Some("toml".as_ref()));
        for address in stored["addresses"].as_object_mut().unwrap().values_mut() {
            let new = addresses.new_address().unwrap().to_string();
            let old = std::mem::replace(address, new.clone().into());
            for file in &files {
                let text = fs::read_to_string(file).unwrap();
                fs::write(file, text.replace(old.as_str().unwrap(), &new)).unwrap();
            }
        }
        // A lender's owner chooses its limits before upgrading. These were the default.
        let lender = folder.path().join("lender/lender.toml");
        let limits = "[policy]\nlimits_coins = [10, 30, 90, 270, 810]\n";
        fs::write(&lender, fs::read_to_string(&lender).unwrap() + limits).unwrap();
        // Unpacking made copies of the folders that were originals.
        let sequencers = (0..4).map(|nth| folder.path().join(format!("s{nth}/data")));
        for data in sequencers.filter(|it| it.join("engine.v1/original").exists()) {
            sequencer::mark_as_original(&data).unwrap();
        }
        Self { stored, _addresses: addresses, folder }
    }

    pub fn party(&self, name: &str) -> Party {
        Party { name: name.into(), folder: self.folder.path().join(name) }
    }

    pub fn account(&self, name: &str) -> &str {
        self.stored["accounts"][name].as_str().unwrap()
    }

    pub fn url(&self, name: &str) -> String {
        format!("http://{}", self.stored["addresses"][name].as_str().unwrap())
    }

    /// Serves `routes` in the place of `name`, until the result is cancelled.
    pub fn serve_as(&self, name: &str, routes: Router) -> Shutdown {
        self.serve_as_each(&[name], routes)
    }

    fn serve_as_each(&self, names: &[&str], routes: Router) -> Shutdown {
        let shutdown = Shutdown::new();
        for name in names {
            let address = self.stored["addresses"][name].as_str().unwrap().parse().unwrap();
            let listener = node_runtime::listen(address).unwrap();
            tokio::spawn(node_runtime::serve(listener, routes.clone(), shutdown.clone()));
        }
        shutdown
    }

    /// Stands in for bb0feab3's two sequencers that ran on once Quay had halted.
    pub fn replay_the_halt(&self) -> Shutdown {
        self.replay_the_halt_at(&["s0", "s1"])
    }

    /// Has each of `names` repeat what the old `s0` answered.
    pub fn replay_the_halt_at(&self, names: &[&str]) -> Shutdown {
        let route = |routes: Router, call| {
            let answer = fs::read(self.party("halted").folder.join(call)).unwrap();
            routes.route(&format!("/v1/binary/{call}"), post(async || answer))
        };
        self.serve_as_each(
            names,
            ["newest", "handovers", "snapshot"].into_iter().fold(Router::new(), route),
        )
    }

    pub async fn upgrade(&self, name: &str, flags: &str) -> Result<String, String> {
        self.party(name).attempt(&format!("upgrade --config {}.toml {flags}", role(name))).await
    }

    /// Takes the old setting `flush` out of a node's configuration, as its owner may do by hand.
    pub fn remove_flush(&self, name: &str) {
        let (party, file) = (self.party(name), format!("{}.toml", role(name)));
        party.write(&file, &party.read(&file).replace("flush =", "# flush ="));
    }

    /// Keelchain, which mines only on demand.
    pub fn start_keelchain(&self) -> Child {
        let keelchain = self.party("keelchain");
        let config = keelchain.read("keelchain.toml") + "spacing = \"on_demand\"\n";
        keelchain.write("keelchain.toml", &config);
        self.start("keelchain")
    }

    pub fn start(&self, name: &str) -> Child {
        self.party(name).start(&start_line(name))
    }

    /// A node's JSON answer, whatever its status, or null if there is none.
    pub async fn get(&self, name: &str, path: &str) -> Value {
        let client = tls::client().build().unwrap();
        let Ok(answer) = client.get(self.url(name) + path).send().await else { return Value::Null };
        answer.json().await.unwrap_or_default()
    }

    pub async fn until(&self, name: &str, path: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            let answer = self.get(name, path).await;
            if holds(&answer) {
                return answer;
            }
            let is_late = tokio::time::Instant::now() > deadline;
            assert!(!is_late, "{name}{path}: {answer}\n{}", self.party(name).read("log"));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// A town whose `s1` has the final state.
pub async fn with_a_final_state() -> (Town, PathBuf) {
    let town = Town::unpack();
    let old_node = town.replay_the_halt();
    town.upgrade("s1", "").await.unwrap();
    old_node.cancel();
    let file = town.party("s1").folder.join("data/replica/final-state");
    (town, file)
}

pub fn start_line(name: &str) -> String {
    format!("{0} --config {0}.toml", role(name))
}

fn role(name: &str) -> &str {
    match name.trim_end_matches(char::is_numeric) {
        "s" => "sequencer",
        "o" => "operator",
        role => role,
    }
}

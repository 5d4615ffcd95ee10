//! The bridges in `stored/`, unpacked.

use std::{fs, path::PathBuf, process::Command};

use converter::FinalState;
use quay_proof::SnapshotChunk;
use quay_state::{Genesis, RequestId, codec};
use tempfile::TempDir;

pub const RELEASES: [&str; 3] = ["bb0feab3", "b1c5baa3", "2212981f"];

pub struct Stored {
    pub genesis: Genesis,
    folder: TempDir,
}

impl Stored {
    pub fn by(release: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive = format!("{}/../../../stored/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let unpacked = Command::new("tar").args(["-xf", &archive]).current_dir(&folder).status();
        assert!(unpacked.unwrap().success());
        let genesis = Genesis::from_file(&fs::read(folder.path().join("o0/genesis")).unwrap());
        Self { genesis: converter::genesis(genesis.unwrap()).unwrap(), folder }
    }

    /// The folder of an operator's replica.
    pub fn replica(&self, operator: &str) -> PathBuf {
        self.folder.path().join(operator).join("data")
    }

    /// The transfers that the release's index listed.
    pub fn transfers(&self) -> Vec<RequestId> {
        let answers = fs::read(self.folder.path().join("answers.json")).unwrap();
        let answers: serde_json::Value = serde_json::from_slice(&answers).unwrap();
        let listed = &answers["answers"]["/v1/history/items?kind=transfer&limit=100"]["items"];
        let id =
            |item: &serde_json::Value| serde_json::from_value(item["request"].clone()).unwrap();
        listed.as_array().unwrap().iter().map(id).collect()
    }

    pub fn final_state(&self) -> FinalState {
        match fs::read(self.folder.path().join("halted/snapshot")) {
            Ok(frames) => from_frames(&frames),
            Err(_) => converter::last_state(&self.replica("o0"), &self.genesis).unwrap().unwrap(),
        }
    }
}

/// The state in the answer that bb0feab3 gave to a download.
fn from_frames(mut bytes: &[u8]) -> FinalState {
    let (mut head, mut entries) = (None, Vec::new());
    while let Some((length, rest)) = bytes.split_first_chunk() {
        let frame;
        (frame, bytes) = rest.split_at(u32::from_be_bytes(*length) as usize);
        match head {
            None => head = Some(codec::decode(&frame[1..]).unwrap()),
            Some(_) => entries.extend(codec::decode::<SnapshotChunk>(&frame[1..]).unwrap().entries),
        }
    }
    FinalState { handovers: Vec::new(), head: head.unwrap(), entries }
}

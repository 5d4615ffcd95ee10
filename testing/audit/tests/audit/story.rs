//! Turning what a [`World`] played into a record. The tests hold the sequencers' keys, so a story
//! that is changed before it is written down is certified like a true one.

use audit::record::{self, Answer, Entry, FaultKind, KeelchainBlock, Proof, Recorder};
use audit::{Findings, Promise};
use bitcoin::ScriptBuf;
use quay_proof::{Certificate, CertifiedHeader, Hasher, Leaf, Run, SnapshotChunk};
use quay_state::bridge::BridgeAction;
use quay_state::{Action, Block, Digest, Genesis, Header, Network, QuayHeight, State, keys};
use testkit::world::{By, Played, World};
use tx_graph::{Coin, DepositTerms, RosterId};

pub const BLOCK_MS: u64 = 1_000;

pub struct Story {
    pub genesis: Genesis,
    pub quay: Vec<Played>,
    pub keelchain: Vec<KeelchainBlock>,
    pub extras: Vec<Entry>,
    /// The archive's leaves.
    pub finished: Vec<quay_state::Entry>,
    /// Whether the user reads its rows after every block, or only the snapshot tells.
    pub has_reads: bool,
    terms: DepositTerms,
}

impl Story {
    pub fn of(world: &World) -> Self {
        let history = world.keelchain.chain().history();
        let block = |nth: usize| {
            let tenure = &history[nth];
            // A new branch appears all at once, when it overtakes the old one.
            let highest = history[..nth].iter().map(|it| it.block.height).max();
            let to_overtake = highest.map_or(0, |highest| highest + 1 - tenure.block.height);
            let connected_ms = (nth as u64 + u64::from(to_overtake)) * BLOCK_MS;
            let (height, block) = (tenure.block.height, tenure.block.encode().into());
            KeelchainBlock { height, connected_ms, disconnected_ms: tenure.disconnected_ms, block }
        };
        let mut finished = Vec::new();
        for played in world.played.as_ref().unwrap() {
            finished.extend(played.state.finished_since(finished.len() as u64).unwrap());
        }
        Self {
            finished,
            genesis: world.genesis.clone(),
            quay: world.played.clone().unwrap(),
            keelchain: (0..history.len()).map(block).collect(),
            extras: Vec::new(),
            has_reads: true,
            terms: world.terms(),
        }
    }

    /// Says that the user sent this deposit just before its block.
    pub fn with_deposit(mut self, world: &World, coin: Coin) -> Self {
        let mined = world.keelchain.chain().transaction(&coin.outpoint.txid).unwrap();
        let block = self.keelchain.iter().rfind(|block| block.height == mined.height).unwrap();
        let decoded: bitcoin::Block = bitcoin::consensus::deserialize(&block.block).unwrap();
        let payment = decoded.txdata.iter().find(|it| it.compute_txid() == coin.outpoint.txid);
        let (funding, due_ms) = (payment.unwrap().input[0].previous_output, block.connected_ms - 1);
        let (roster, terms) = (RosterId(0), self.terms);
        let deposit = record::Deposit { due_ms, hostile: false, funding, coin, roster, terms };
        self.extras.push(Entry::Deposit(deposit));
        self
    }

    /// A fault that lasts the whole run.
    pub fn with_fault(mut self, role: &str, victims: &[usize], kind: FaultKind) -> Self {
        let (role, victims) = (role.into(), victims.into());
        self.extras.push(Entry::Fault(record::Fault {
            from_ms: 0,
            until_ms: None,
            role,
            victims,
            kind,
        }));
        self
    }

    /// Changes Quay's state in the first block where `is_due` holds, and in all after it.
    pub fn falsify(mut self, is_due: impl Fn(&State) -> bool, change: impl Fn(&mut State)) -> Self {
        let first = self.quay.iter().position(|played| is_due(&played.state)).unwrap();
        self.quay[first..].iter_mut().for_each(|played| change(&mut played.state));
        self
    }

    pub fn entries(&self) -> Vec<Entry> {
        let network = self.genesis.network();
        let (at_ms, users_script) = ((self.quay[0].mined as u64 - 1) * BLOCK_MS, ScriptBuf::new());
        let start = record::Start {
            at_ms,
            blocks: 20,
            block_ms: BLOCK_MS,
            users_script,
            has_spare_nodes: false,
        };
        let mut entries = vec![Entry::Start(start)];
        let (mut header, mut now_ms) = (network.genesis_block().header, 0);
        for played in &self.quay {
            now_ms = now_ms.max((played.mined as u64 - 1) * BLOCK_MS) + 10;
            header = Header {
                height: header.height.next(),
                parent: header.digest(),
                time_ms: now_ms,
                proposer: played.proposer,
                body: played.body.digest(),
                state_root: root_of(&played.state),
                ..header
            };
            let block = Block { header: header.clone(), body: played.body.clone() };
            entries.push(Entry::QuayBlocks { at_ms: now_ms, run: certified(&network, block) });
            entries.extend(self.answers(played, &header, now_ms));
        }
        let rows = self.quay.last().unwrap().state.entries().collect();
        let certificate = certify(&network, &header);
        entries.push(Entry::End { at_ms: self.keelchain.len() as u64 * BLOCK_MS });
        entries.push(Entry::Snapshot(CertifiedHeader { header, certificate }));
        entries.push(Entry::SnapshotChunk(SnapshotChunk { entries: rows, last: true }));
        entries.push(Entry::Finished(self.finished.clone()));
        entries.extend(self.extras.iter().cloned());
        entries.extend(self.keelchain.iter().cloned().map(Entry::KeelchainBlock));
        entries
    }

    /// The user's requests in a block, and then its read of all of its rows.
    fn answers(&self, played: &Played, header: &Header, now_ms: u64) -> Vec<Entry> {
        let (user, state, height) = (By::User.key().id(), &played.state, header.height);
        let proof = Proof { height, header: header.digest() };
        let sent = played.body.requests.iter().cloned().zip(played.outcomes.clone());
        let submission = |(request, outcome)| {
            let (due_ms, answer) = (now_ms - 5, Answer::Confirmed { outcome, height, proof });
            Entry::Submission(record::Submission {
                due_ms,
                ended_ms: now_ms,
                hostile: false,
                request,
                answer,
            })
        };
        let mut keys = vec![keys::accounts(&user).bytes().clone()];
        keys.extend(state.deposits.iter().map(|(id, _)| keys::deposits(id).bytes().clone()));
        keys.extend(state.withdrawals.iter().map(|(id, _)| keys::withdrawals(id).bytes().clone()));
        let answer = Some((proof, keys.iter().map(|key| state.read(key)).collect()));
        let (sent_ms, ended_ms) = (now_ms + 1, now_ms + 3);
        let read = Entry::Read(record::Read {
            due_ms: Some(sent_ms),
            sent_ms,
            ended_ms,
            keys,
            answer,
            is_shed: false,
        });
        let own = sent.filter(|(request, _)| request.account == user);
        let landed = played.body.requests.iter().zip(&played.outcomes);
        let advances =
            landed.filter(|(it, _)| matches!(it.action, Action::Bridge(BridgeAction::Advance(_))));
        let outcomes = advances.map(|(it, outcome)| Entry::Outcome(it.id(), outcome.clone()));
        own.map(submission).chain(outcomes).chain(self.has_reads.then_some(read)).collect()
    }

    pub fn write(&self, entries: &[Entry]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        let genesis = folder.path().join(record::GENESIS_FILE);
        std::fs::create_dir_all(genesis.parent().unwrap()).unwrap();
        std::fs::write(genesis, self.genesis.to_file()).unwrap();
        let recorder = Recorder::create(folder.path()).unwrap();
        entries.iter().for_each(|entry| recorder.write(entry));
        recorder.finish().unwrap();
        folder
    }

    pub fn audit(&self) -> Findings {
        self.audit_doctored(|_| {}).unwrap()
    }

    pub fn audit_doctored(&self, doctor: impl FnOnce(&mut Vec<Entry>)) -> anyhow::Result<Findings> {
        let mut entries = self.entries();
        doctor(&mut entries);
        audit::check(self.write(&entries).path())
    }
}

fn root_of(state: &State) -> Digest {
    let leaves = state.entries().map(|entry| Leaf::new(&entry.key, &entry.value));
    let mut leaves: Vec<_> = leaves.map(|leaf| (leaf.path.0, leaf.value_hash.0)).collect();
    leaves.sort_unstable();
    Digest(nomt_core::update::build_trie::<Hasher>(0, leaves, |_| ()))
}

fn certify(network: &Network, header: &Header) -> Certificate {
    let QuayHeight(view) = header.height;
    Certificate::sign(network, &header.digest(), view, &[[0; 32], [1; 32], [2; 32]])
}

pub fn certified(network: &Network, block: Block) -> Run {
    Run { certificate: certify(network, &block.header), blocks: vec![block] }
}

/// Exactly these promises broke, and one of the violations says `words`.
#[track_caller]
pub fn assert_broke(findings: &Findings, promises: &[Promise], words: &str) {
    let broken: Vec<_> = Promise::ALL.into_iter().filter(|it| findings.count(*it) > 0).collect();
    assert_eq!(broken, promises, "{findings}");
    assert!(findings.violations.iter().any(|it| it.text.contains(words)), "{findings}");
}

/// All promises held, all work finished, and these numbers came out.
#[track_caller]
pub fn assert_clean(findings: &Findings, numbers: &[(&str, f64)]) {
    assert!(findings.is_clean(), "{findings}");
    assert_numbers(findings, numbers);
}

#[track_caller]
pub fn assert_numbers(findings: &Findings, numbers: &[(&str, f64)]) {
    for (name, value) in numbers {
        assert_eq!(findings.numbers[*name], *value, "{name} in\n{findings}");
    }
}

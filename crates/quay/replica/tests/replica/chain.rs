//! A chain with no consensus: one replica builds the blocks, and the test holds every key.

use quay_proof::{Certificate, Run};
use quay_state::*;
use redb::backends::InMemoryBackend;
use replica::{Options, Replica, Restore, Snapshot, SnapshotError};

pub const SEQUENCER_SEEDS: [[u8; 32]; 4] = [[1; 32], [2; 32], [3; 32], [4; 32]];
pub const FEE: Amount = Amount::ONE_SAT;

pub fn account(number: u64) -> AccountId {
    AccountId(Digest::of("account", &number).0)
}

/// Options under which a few blocks are enough for a checkpoint, and for pruning.
pub fn forgetful() -> Options {
    Options {
        history_bytes: 4_000,
        checkpoint_bytes: 3_000,
        background_checkpoints: false,
        ..Options::default()
    }
}

pub struct Chain {
    pub genesis: Genesis,
    pub leader: Replica,
    pub payer: Signer,
}

impl Chain {
    /// A genesis with a rich payer, and `accounts` others that hold 10 units each.
    pub fn new(accounts: u64) -> Self {
        Self::adjusted(accounts, |genesis| genesis)
    }

    pub fn adjusted(accounts: u64, adjust: impl FnOnce(Genesis) -> Genesis) -> Self {
        let payer = AccountKey::from_seed([9; 32]);
        let sequencers = SEQUENCER_SEEDS.map(|seed| AccountKey::from_seed(seed).id()).to_vec();
        let others = (0..accounts).map(|number| (account(number), Amount::from_sat(10)));
        let balances = others.chain([(payer.id(), Amount::ONE_BTC)]);
        let genesis =
            Genesis::funded(Rules { sequencers, turn_ms: 100, fee: FEE, devnet: true }, balances);
        let genesis = adjust(genesis);
        let leader = in_memory(&genesis, Options::default());
        Self {
            payer: Signer::new(payer, leader.network().id, quay_state::Nonce(0), || 1 << 41),
            genesis,
            leader,
        }
    }

    pub fn network(&self) -> &Network {
        self.leader.network()
    }

    pub fn follower(&self, options: Options) -> Replica {
        in_memory(&self.genesis, options)
    }

    pub fn pay(&self, to: u64, units: u64) -> Request {
        self.payer.sign(FEE, Action::transfer(account(to), Amount::from_sat(units)))
    }

    /// Blocks on top of the head, one for each list of requests. None is confirmed.
    pub fn propose(&self, bodies: impl IntoIterator<Item = Vec<Request>>) -> Vec<Block> {
        let mut parent = self.leader.head().executed;
        let build = |requests| {
            let built = self.leader.build(&parent, 5, SequencerIndex(0), None, requests).unwrap();
            parent = built.executed;
            built.block
        };
        bodies.into_iter().map(build).collect()
    }

    pub fn certify(&self, blocks: Vec<Block>) -> Run {
        let last = blocks.last().unwrap();
        let (digest, view) = (last.digest(), last.header.height.0);
        Run {
            certificate: Certificate::sign(self.network(), &digest, view, &SEQUENCER_SEEDS),
            blocks,
        }
    }

    /// Confirms a run of `blocks` blocks on the leader, each paying the first `transfers` accounts.
    pub fn grow(&self, blocks: u64, transfers: u64) -> Run {
        let bodies = (0..blocks).map(|_| (0..transfers).map(|to| self.pay(to, 1)).collect());
        let run = self.certify(self.propose(bodies));
        self.leader.confirm(vec![run.clone()]).unwrap();
        run
    }

    /// Downloads the leader's snapshot, passing each piece through `in_transit`.
    pub fn download(
        &self,
        mut in_transit: impl FnMut(&mut quay_proof::SnapshotPiece),
    ) -> Result<Snapshot, SnapshotError> {
        let head = self.leader.snapshot().unwrap();
        let height = head.header.height;
        let mut restore = Restore::new(self.network(), head)?;
        while !restore.is_complete() {
            let mut piece = self.leader.snapshot_piece(height, restore.cursor())?;
            in_transit(&mut piece);
            restore.add(piece)?;
        }
        restore.finish()
    }
}

fn in_memory(genesis: &Genesis, options: Options) -> Replica {
    Replica::open_on(InMemoryBackend::new(), InMemoryBackend::new(), genesis, options).unwrap()
}

pub fn assert_same_head(left: &Replica, right: &Replica) {
    assert_eq!(left.head().certified(), right.head().certified());
    assert_eq!(left.head().state().time_ms, right.head().state().time_ms);
    assert!(left.head().state().entries().eq(right.head().state().entries()));
}

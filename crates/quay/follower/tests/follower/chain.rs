//! A chain with no consensus: one node confirms whatever it is given at once.

use std::sync::{Arc, LazyLock};

use axum::Router;
use futures::future::BoxFuture;
use node_runtime::{Monitor, Shutdown};
use quay_api::{Sink, TurnedAway};
use quay_client::Client;
use quay_proof::{Certificate, Run};
use quay_state::*;
use replica::{Options, Replica};
use tempfile::TempDir;

/// The key seeds of the four founders, and of a successor for each.
pub const SEEDS: [[u8; 32]; 8] =
    [[1; 32], [2; 32], [3; 32], [4; 32], [11; 32], [12; 32], [13; 32], [14; 32]];
pub const FEE: Amount = Amount::ONE_SAT;
pub const SHOP: AccountId = AccountId([7; 32]);

/// One copy of the chain. All copies have the same genesis.
pub struct Chain {
    pub replica: Replica,
    pub genesis: Genesis,
    _folder: TempDir,
}

/// One for all of a test's payments, so that equal ones are the same request.
static EXPIRY: LazyLock<Expiry> =
    LazyLock::new(|| Expiry::after(quay_client::wall_clock_ms(), MAX_LIFETIME / 2));

pub fn payer() -> AccountKey {
    AccountKey::from_seed([9; 32])
}

pub fn serve(router: Router) -> String {
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(node_runtime::serve(listener, router, Shutdown::new()));
    url
}

impl Chain {
    /// A copy at the genesis, which keeps about as many bytes of blocks as given.
    pub fn keeping(history_bytes: u64) -> Arc<Self> {
        Self::with_options(Options {
            history_bytes,
            checkpoint_bytes: history_bytes,
            background_checkpoints: false,
            ..Options::default()
        })
    }

    pub fn with_options(options: Options) -> Arc<Self> {
        Self::founded(options, |genesis| genesis)
    }

    /// A copy of another chain, which has the same founders.
    pub fn founded(options: Options, adjust: impl FnOnce(Genesis) -> Genesis) -> Arc<Self> {
        let sequencers = SEEDS.map(|seed| AccountKey::from_seed(seed).id())[..4].to_vec();
        let genesis = Genesis::funded(
            Rules { sequencers, turn_ms: 100, fee: FEE, devnet: true },
            [(payer().id(), Amount::ONE_BTC)],
        );
        let (genesis, folder) = (adjust(genesis), tempfile::tempdir().unwrap());
        Arc::new(Self {
            replica: Replica::open(folder.path(), &genesis, options).unwrap(),
            genesis,
            _folder: folder,
        })
    }

    pub fn at_genesis() -> Arc<Self> {
        Self::keeping(u64::MAX)
    }

    /// A copy with an empty first block, so that it can prove things.
    pub fn started() -> Arc<Self> {
        let chain = Self::at_genesis();
        chain.grow(Vec::new());
        chain
    }

    pub fn pay(&self, nonce: u64, units: u64) -> Request {
        let action = Action::transfer(SHOP, Amount::from_sat(units));
        payer().sign_until(self.replica.network().id, (Nonce(nonce), *EXPIRY), FEE, action)
    }

    pub fn propose(&self, requests: Vec<Request>) -> Block {
        let parent = self.replica.head().executed;
        self.replica.build(&parent, 0, SequencerIndex(0), None, requests).unwrap().block
    }

    pub fn certify(&self, block: Block) -> Run {
        let certificate = Certificate::sign(
            &*self.replica.succession(),
            &block.digest(),
            block.header.height.0,
            &SEEDS,
        );
        Run { blocks: vec![block], certificate }
    }

    pub fn grow(&self, requests: Vec<Request>) -> Run {
        let run = self.certify(self.propose(requests));
        self.replica.confirm(vec![run.clone()]).unwrap();
        run
    }

    /// As [`Chain::grow`], with a block that is dated `age_ms` ago.
    pub fn grow_dated(&self, age_ms: i64, requests: Vec<Request>) {
        let now_ms = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        let (parent, time_ms) = (self.replica.head().executed, (now_ms - age_ms) as u64);
        let built = self.replica.build(&parent, time_ms, SequencerIndex(0), None, requests);
        self.replica.confirm(vec![self.certify(built.unwrap().block)]).unwrap();
    }

    pub fn router(self: &Arc<Self>) -> Router {
        quay_api::router(self.replica.clone(), self.clone(), &Monitor::new("test"))
    }

    pub fn serve(self: &Arc<Self>) -> String {
        serve(self.router())
    }

    pub fn client(&self, urls: &[String]) -> Client {
        Client::new(self.replica.network().clone(), urls).unwrap()
    }
}

impl Sink for Chain {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        let head = self.replica.head();
        let judge = |request: &Request| match request.is_signed(self.replica.network().id) {
            true => head.state().screen(request).map_err(TurnedAway::Rejected),
            false => Err(TurnedAway::Rejected(Rejection::BadSignature)),
        };
        let verdicts = requests.iter().map(judge).collect();
        let taken: Vec<_> = requests.into_iter().filter(|request| judge(request).is_ok()).collect();
        if !taken.is_empty() {
            self.grow(taken);
        }
        Box::pin(async { verdicts })
    }
}

//! A world whose blocks also go to a replica, which serves the API.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::response::Response;
use futures::future::BoxFuture;
use indexer::Index;
use indexer::history::{Batch, Executed, KeelchainBlockStep, Next, Record, RunHeaders};
use quay_api::{Sink, TurnedAway};
use quay_proof::{Certificate, Run};
use quay_state::Request;
use replica::{Options, Replica};
use serde_json::Value;
use testkit::world::World;
use tower::ServiceExt;

use crate::databases::{Database, Engine};

/// The seeds of the world's sequencers.
pub const SEEDS: [[u8; 32]; 4] = [[0; 32], [1; 32], [2; 32], [3; 32]];

pub struct Closed;

impl Sink for Closed {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        Box::pin(std::future::ready(vec![Err(TurnedAway::Busy); requests.len()]))
    }
}

/// The same world, with the generation that refounding it would give.
pub fn refounded(mut world: World) -> World {
    let mut builder = quay_state::GenesisBuilder::default();
    builder.inherit(std::slice::from_ref(&world.state));
    let withdrawals = builder.state().next_numbers().withdrawals;
    let counters = quay_state::bridge::Counters { withdrawals, ..world.state.next_numbers() };
    let (key, row) = (quay_state::keys::counters(&()), quay_state::codec::encode(&counters));
    world.state.restore_entry(key.bytes(), &row).unwrap();
    world.genesis = quay_state::Genesis::new(world.state.rules().clone(), &world.state);
    world
}

pub struct Served {
    pub world: World,
    pub replica: Replica,
    pub index: Option<Index>,
    pub router: axum::Router,
    pub database: Option<Database>,
    _folder: tempfile::TempDir,
}

impl Served {
    /// The user's deposit address is open.
    pub fn new() -> Self {
        Self::of(World::new())
    }

    pub fn of(mut world: World) -> Self {
        let folder = tempfile::tempdir().unwrap();
        world.played = Some(Vec::new());
        world.open().unwrap();
        let options = Options { background_checkpoints: false, ..Options::default() };
        let replica = Replica::open(folder.path(), &world.genesis, options).unwrap();
        let router = quay_api::router(
            replica.clone(),
            Arc::new(Closed),
            &node_runtime::Monitor::new("test"),
        );
        Self { world, replica, index: None, router, database: None, _folder: folder }
    }

    /// Makes it an indexer.
    pub async fn indexed(self, engine: Engine) -> Self {
        let (database, replica) = (Database::new(engine), self.replica.clone());
        let index = database.open(replica.network().id).await;
        let index = Some(index.of(self.world.state.generation()));
        let (sink, monitor) = (Arc::new(Closed), node_runtime::Monitor::new("test"));
        let router = quay_api::router_with(replica, sink, &monitor, index.clone(), <_>::default());
        Self { index, router, database: Some(database), ..self }
    }

    /// Confirms what has been played since the last call.
    pub async fn catch_up(&mut self) {
        self.try_catching_up().await.unwrap();
    }

    /// The same, if the index takes it.
    pub async fn try_catching_up(&mut self) -> Result<(), indexer::Error> {
        let (mut applied, mut batch) = (self.replica.subscribe(), None);
        for played in self.world.played.replace(Vec::new()).unwrap() {
            let (parent, body) = (self.replica.head().executed, played.body);
            let time_ms = self.world.time_ms;
            let built =
                self.replica.build(&parent, time_ms, played.proposer, body.facts, body.requests);
            let block = built.unwrap().block;
            let certificate = Certificate::sign(self.replica.network(), &block.digest(), 1, &SEEDS);
            let run = Run { blocks: vec![block], certificate };
            let runs = &Vec::from_iter(RunHeaders::of(&run));
            self.replica.confirm(vec![run]).unwrap();
            let (head, applied) = (self.replica.head(), applied.recv().await.unwrap());
            let replica::Applied { block, outcomes, events, .. } = &*applied;
            let (before, after) = (parent.state(), head.state());
            Batch::add(&mut batch, &Executed { before, after, block, outcomes, events, runs });
        }
        if let Some((index, batch)) = self.index.as_ref().zip(batch) {
            index.record(batch).await?;
        }
        Ok(())
    }

    /// Shows the index each Keelchain block that Quay has buried.
    pub async fn scan_keelchain(&self) {
        let (index, chain) = (self.index.as_ref().unwrap(), self.world.keelchain.chain());
        while let (place, Next::Entries(entries)) = index.next_for("test").await.unwrap()
            && let Some(last) = entries.last()
        {
            for entry in &entries {
                let Record::KeelchainBlock(it) = &entry.record else { continue };
                if it.state == KeelchainBlockStep::Buried {
                    let block = chain.at(it.keelchain_height).unwrap().encode();
                    let block: bitcoin::Block = bitcoin::consensus::deserialize(&block).unwrap();
                    let mined = std::iter::repeat(it.keelchain_height).zip(block.txdata);
                    index.scan(entry, &Vec::from_iter(mined), &self.world.state).await.unwrap();
                }
            }
            index.advance("test", place, last.position).await.unwrap();
        }
    }

    /// `path` is under `/v1/bridge/` unless it begins with a slash.
    pub async fn call(&mut self, path: &str) -> Response {
        self.catch_up().await;
        let start = if path.starts_with('/') { "" } else { "/v1/bridge/" };
        let request = axum::http::Request::get(format!("{start}{path}")).body(Body::empty());
        self.router.clone().oneshot(request.unwrap()).await.unwrap()
    }

    pub async fn get(&mut self, path: &str) -> Value {
        let (parts, body) = self.call(path).await.into_parts();
        let json = serde_json::from_slice(&to_bytes(body, usize::MAX).await.unwrap()).unwrap();
        assert!(parts.status.is_success(), "{path}: {json}");
        json
    }
}

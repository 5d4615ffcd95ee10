//! A bridge of 4 sequencers and 4 operators whose Keelchain mines only when a test says so.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bitcoin::{Amount, OutPoint, TxOut};
use harness::{
    bridge::{Blueprint, Bridge, OPERATOR, SEQUENCER, Wallets},
    cluster::{Cluster, Disk, NodeId},
};
use quay_state::{
    Key, SequencerIndex,
    bridge::{DepositStatus, Member, Settings, SweepPlan},
    keys,
};
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tx_graph::{DepositTerms, OperatorId, RosterId};
use wallet::DepositAddress;

pub const PATIENCE: Duration = Duration::from_secs(60);

pub const fn operator(index: usize) -> NodeId {
    NodeId { role: OPERATOR, index }
}

pub const fn sequencer(index: usize) -> NodeId {
    NodeId { role: SEQUENCER, index }
}

pub fn member(node: NodeId) -> Member {
    match node.role {
        OPERATOR => Member::Operator(OperatorId(node.index as u16)),
        _ => Member::Sequencer(SequencerIndex(node.index as u8)),
    }
}

/// Gives each plan the two minutes that it has with 12 sequencers and the shipped turns. The tests' usual
/// 12 seconds can run out on a starved machine, and a second plan then does the work.
pub fn productions_deadline(blueprint: &mut Blueprint) {
    blueprint.settings.signing_ms = Settings::least_signing_ms(12, 30_000);
}

pub async fn until<T>(what: &str, found: impl AsyncFn() -> Option<T>) -> T {
    let poll = async {
        loop {
            match found().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("never saw {what}"))
}

pub struct Yard {
    pub bridge: Bridge,
    pub quay: quay_client::Client,
    address: DepositAddress,
    _folder: TempDir,
}

impl Yard {
    pub async fn start() -> Self {
        Self::with(|_| {}).await
    }

    /// Its deposits pay an address of the founders' roster, as those that earlier releases gave out do.
    /// That key path needs every operator, so it is the one that any failing operator affects.
    pub async fn with(adjust: impl FnOnce(&mut Blueprint)) -> Self {
        Self::paying(RosterId(0), adjust).await
    }

    /// Its deposits pay an address with deposit keys, as a wallet's do.
    pub async fn with_deposit_keys(adjust: impl FnOnce(&mut Blueprint)) -> Self {
        Self::paying(RosterId(1), adjust).await
    }

    /// As [`Yard::with_deposit_keys`], with `begin` run in place of one member. A member that was replaced
    /// later could be listed for the moment that it was away.
    pub async fn with_stand_in<T>(
        adjust: impl FnOnce(&mut Blueprint),
        node: NodeId,
        begin: impl FnOnce(&Cluster) -> T,
    ) -> (Self, T) {
        let (bridge, folder) = Self::found(adjust).await;
        let (cluster, stand_in) = (&bridge.cluster, begin(&bridge.cluster));
        let mut members = [SEQUENCER, OPERATOR].map(|role| cluster.nodes_of(role)).concat();
        members.retain(|member| *member != node);
        cluster.start(&members, Disk::Kept).unwrap();
        cluster.wait_ready(&[&members[..], &[node]].concat(), PATIENCE).await.unwrap();
        (Self::open(RosterId(1), bridge, folder).await, stand_in)
    }

    async fn paying(roster: RosterId, adjust: impl FnOnce(&mut Blueprint)) -> Self {
        let (bridge, folder) = Self::found(adjust).await;
        bridge.start_nodes().await.unwrap();
        Self::open(roster, bridge, folder).await
    }

    async fn found(adjust: impl FnOnce(&mut Blueprint)) -> (Bridge, TempDir) {
        let (folder, mut blueprint) =
            (tempfile::tempdir().unwrap(), Blueprint::new(4, 4, 0, 2_000));
        adjust(&mut blueprint);
        let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
        let (bridge, _) =
            Bridge::found(cluster.with_links().unwrap(), blueprint, &[]).await.unwrap();
        (bridge, folder)
    }

    /// Opens a deposit address of `roster`.
    async fn open(roster: RosterId, bridge: Bridge, folder: TempDir) -> Self {
        let public = bridge.public.clone();
        let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
        let (signer, refund_key) = (quay.signer(Wallets::key(0)), Wallets::refund_key(0));
        let terms = DepositTerms::new(signer.id().0, refund_key.x_only_public_key().0);
        let user = wallet::Bridge::with_client(public, quay.clone());
        assert_eq!(user.roster_to_pay().await.unwrap(), bridge.first_roster().0);
        let address = user.address(roster, terms).await.unwrap();
        user.carry_out(signer.sign(Amount::ZERO, address.opening())).await.unwrap();
        Self { bridge, quay, address, _folder: folder }
    }

    pub async fn read<V: DeserializeOwned>(&self, key: Key<V>) -> Option<V> {
        self.quay.read(&key).await.unwrap().value
    }

    pub async fn mine(&self, blocks: u32) {
        self.bridge.controls.mine(blocks).await.unwrap();
    }

    /// Mines deposits of these many coins, all in one block.
    pub async fn deposit(&self, coins: &[u64]) -> Vec<OutPoint> {
        let output = |coins: &u64| TxOut {
            value: Amount::from_int_btc(*coins),
            script_pubkey: self.address.script.clone(),
        };
        self.bridge.controls.fund(&coins.iter().map(output).collect::<Vec<_>>()).await.unwrap()
    }

    /// Waits for a Sweep of `deposit` to reach Keelchain, and returns its plan.
    pub async fn swept(&self, deposit: OutPoint) -> Arc<SweepPlan> {
        until("a Sweep", async || {
            let sweep = self.bridge.keelchain.spenders(&[deposit]).await.ok()?[0]?.txid;
            let newest = *self.read(keys::deposits(&deposit)).await?.plans.last()?;
            self.read(keys::plans(&newest)).await.filter(|plan| plan.txid == sweep)
        })
        .await
    }

    /// Mines six blocks, which must mint `deposit`.
    pub async fn bury(&self, deposit: OutPoint) {
        self.mine(6).await;
        until("a mint", async || {
            let status = self.read(keys::deposits(&deposit)).await?.status;
            matches!(status, DepositStatus::Minted { .. }).then_some(())
        })
        .await;
    }

    /// Takes one deposit all the way, and returns the plan that did it.
    pub async fn cross(&self) -> Arc<SweepPlan> {
        let deposit = self.deposit(&[2]).await[0];
        let plan = self.swept(deposit).await;
        self.bury(deposit).await;
        plan
    }

    /// How many sequencers list `node` now.
    pub async fn listers_of(&self, node: NodeId) -> usize {
        let mut listers = 0;
        for seat in (0..4).map(SequencerIndex) {
            let row = self.read(keys::lists(&seat)).await;
            listers += usize::from(row.is_some_and(|row| row.list.names(member(node))));
        }
        listers
    }

    /// Mines a block at a time until no sequencer lists `node`.
    pub async fn until_returned(&self, node: NodeId) {
        self.bridge.cluster.wait_ready(&[node], PATIENCE).await.unwrap();
        until("a return", async || {
            self.mine(1).await;
            tokio::time::sleep(Duration::from_millis(400)).await;
            (self.listers_of(node).await == 0).then_some(())
        })
        .await;
    }

    /// Everyone that any sequencer has ever listed as silent or as a spoiler, by their logs.
    pub fn ever_listed(&self) -> BTreeSet<NodeId> {
        self.named_in_logs("listing a member")
    }

    /// The members that the sequencers' logs name in lines with these `words`.
    pub fn named_in_logs(&self, words: &str) -> BTreeSet<NodeId> {
        let logs = String::from_iter((0..4).map(|seat| self.bridge.cluster.log(sequencer(seat))));
        let is_named = |node: &NodeId| {
            let name = member(*node).to_string();
            logs.lines().any(|line| line.contains(words) && line.contains(&name))
        };
        (0..4).flat_map(|index| [operator(index), sequencer(index)]).filter(is_named).collect()
    }
}

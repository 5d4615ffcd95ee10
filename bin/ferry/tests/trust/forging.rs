//! How captured sequencers hand an operator a forged state, and go on from it.

use std::{num::NonZero, sync::Arc, time::Duration};

use bitcoin::Amount;
use harness::cluster::{CONFIG_FILE, Disk, NodeId};
use node_runtime::Monitor;
use quay_proof::{Certificate, Run};
use quay_state::{
    Account, AccountKey, Action, Forge, Genesis, QuayHeight, Request, SequencerIndex, State,
    bridge::BridgeAction,
};
use replica::{Replica, Restore};
use watcher::{Mirror, Source, Watcher};

use crate::trust::captors::{Captors, GUARD, secret, until};

/// Hands the operator the present state as `forge` leaves it.
pub fn push_forged(captors: &mut Captors, forge: impl FnOnce(&mut State)) {
    captors.go_silent();
    let (head, folder) = (captors.replica.head(), tempfile::tempdir().unwrap());
    let mut state = head.state().clone();
    forge(&mut state);
    let genesis = Genesis::new(state.rules().clone(), &state);
    let forger = Replica::open(folder.path(), &genesis, Default::default()).unwrap();
    let height = head.height().0 + 10;
    for view in 1..=height {
        let built = forger.build(&forger.head().executed, 0, SequencerIndex(0), None, Vec::new());
        let block = built.unwrap().block;
        let certificate =
            Certificate::sign(forger.network(), &block.digest(), view, &captors.seeds);
        forger.confirm(vec![Run { blocks: vec![block], certificate }]).unwrap();
    }
    let (mut forged, network) = (forger.snapshot().unwrap(), captors.replica.network());
    forged.certificate =
        Certificate::sign(network, &forged.header.digest(), height, &captors.seeds);
    let (height, mut restore) = (forged.header.height, Restore::new(network, forged).unwrap());
    while !restore.is_complete() {
        restore.add(forger.snapshot_piece(height, restore.cursor()).unwrap()).unwrap();
    }
    captors.replica.install(restore.finish().unwrap()).unwrap();
    captors.serve();
}

pub fn user() -> AccountKey {
    AccountKey::from_seed([7; 32])
}

/// Gives the user other accounts' coins, so that Quay stays solvent.
pub fn forge_a_balance(captors: &mut Captors) {
    push_forged(captors, |state| {
        let mut balance = Amount::ZERO;
        for id in Vec::from_iter(state.accounts.iter().map(|(id, _)| *id).take(20)) {
            state.accounts.update(&id, |it| balance += std::mem::take(&mut it.balance));
        }
        state.accounts.insert(user().id(), Account { balance, ..Account::default() });
    });
}

pub fn is_offer(request: &Request) -> bool {
    matches!(request.action, Action::Bridge(BridgeAction::Pay { .. }))
}

/// Plays true blocks, with every request but offers to pay.
pub async fn play(captors: &mut Captors, blocks: u32) {
    for _ in 0..blocks {
        let facts = captors.mine_and_look().await;
        let mut requests = captors.door.requests.lock().unwrap().clone();
        requests.retain(|request| !is_offer(request));
        captors.certify_with(Some(&facts), 0, requests);
        captors.until_heard().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// The heights that `node` has attested to.
pub fn attested_by(captors: &Captors, node: NodeId) -> Vec<QuayHeight> {
    let account = operator::account_key(&secret(&captors.bridge, node)).id();
    let requests = captors.door.requests.lock().unwrap();
    let own = requests.iter().filter(|request| request.account == account);
    own.filter_map(|request| match request.action {
        Action::Bridge(BridgeAction::Attest { height, .. }) => Some(height),
        _ => None,
    })
    .collect()
}

/// Confirms every request but offers to pay, with no new Keelchain block, until `holds`.
pub async fn confirm_until(captors: &Captors, what: &str, holds: impl AsyncFn() -> bool) {
    until(what, async || {
        let mut requests = captors.door.requests.lock().unwrap().clone();
        let head = captors.replica.head();
        requests.retain(|request| !is_offer(request) && head.state().admit(request).is_ok());
        if !requests.is_empty() {
            captors.certify_with(None, 0, requests);
        }
        holds().await
    })
    .await;
}

/// Has the operator's mirror copy from `forged`. A replica can't serve such a state, so the test runs
/// the copying itself, on the operator's disk.
pub async fn restart_with_a_mirror_of(captors: &Captors, forged: State) {
    let cluster = &captors.bridge.cluster;
    cluster.kill(&[GUARD]);
    let config = operator::Config::load(&cluster.folder_of(GUARD).join(CONFIG_FILE)).unwrap();
    let network = captors.replica.network().clone();
    let watcher = Watcher {
        keelchain: captors.bridge.keelchain.clone(),
        source: Source::Own(Arc::new(move || Arc::new(forged.clone()))),
        mirror: Mirror::open(&config.data_dir.join("watcher"), NonZero::<u32>::MIN).unwrap(),
        quay: quay_client::Client::new(network, &config.sequencers).unwrap(),
        reporter: None,
    };
    let watching = watcher.start(&Monitor::new("watcher")).0;
    let _it_runs_for_ever = tokio::time::timeout(Duration::from_secs(8), watching).await;
    cluster.start(&[GUARD], Disk::Kept).unwrap();
}

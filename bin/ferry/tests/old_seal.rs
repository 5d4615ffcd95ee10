//! Real processes, all honest, with the tests' timeouts. Sequencers have been replaced and the whole
//! vault has moved. One sequencer is down, and a stranger pays an old address.

use std::{sync::Arc, time::Duration};

use crate::membership::crew::{Crew, FERRY, PATIENCE};
use bitcoin::{Amount, OutPoint, TxOut};
use harness::{
    bridge::{Blueprint, Bridge, SEQUENCER},
    cluster::{CONFIG_FILE, Cluster, Disk, NodeId},
};
use node_runtime::Secret;
use quay_state::{
    AccountKey, State,
    bridge::{BridgeAction, DepositStatus},
};
use tx_graph::{DepositTerms, RosterId, output::DepositOutput};

fn seat(index: usize) -> NodeId {
    NodeId { role: SEQUENCER, index }
}

async fn now(crew: &Crew) -> State {
    crew.until("Quay answers", |_| true).await.unwrap()
}

async fn command(cluster: &Cluster, by: NodeId, arguments: &[&str]) -> bool {
    let mut command = tokio::process::Command::new(FERRY);
    command.arg(SEQUENCER).args(arguments).arg("--config");
    let output = command.arg(cluster.folder_of(by).join(CONFIG_FILE)).output().await.unwrap();
    output.status.success()
}

/// Replaces a sequencer, and waits until nothing is left under an earlier seal.
async fn replace(crew: &Crew, index: usize) {
    seat_a_newcomer(crew, index).await;
    crew.until("the vault has moved", |it| it.seal_margin() == 1).await.unwrap();
}

pub async fn seat_a_newcomer(crew: &Crew, index: usize) {
    let (cluster, id) = (&crew.bridge.cluster, seat(index));
    cluster.kill(&[id]);
    let mut config = sequencer::Config::load(&cluster.folder_of(id).join(CONFIG_FILE)).unwrap();
    (config.api_listen, config.peer_listen) = {
        config
            .peers
            .push(sequencer::Peer { index: index as _, address: config.peer_listen.into() });
        (cluster.new_address().unwrap(), cluster.new_address().unwrap())
    };
    std::fs::remove_file(&config.key_file).unwrap();
    cluster.add(id, config.api_listen, &Secret::generate(), &config).unwrap();
    let file = cluster.folder_of(id).join("candidacy.json");
    let file = file.to_str().unwrap();
    assert!(command(cluster, id, &["apply", "--seat", &index.to_string(), "--out", file]).await);
    cluster.start(&[id], Disk::Empty).unwrap();
    for voter in (0..4).filter(|it| *it != index) {
        assert!(command(cluster, seat(voter), &["replace", file]).await);
    }
    cluster.wait_ready(&[id], PATIENCE).await.unwrap();
}

async fn deposit(crew: &Crew, name: u8, roster: RosterId, value: Amount) -> OutPoint {
    let (key, state) = (AccountKey::from_seed([name; 32]), now(crew).await);
    let refund_key = cosigner::keypair(&Secret::generate()).x_only_public_key().0;
    let terms = DepositTerms::new(key.id().0, refund_key);
    let open = BridgeAction::OpenAddress { roster, refund_key, fast: false };
    crew.quay.submit(crew.quay.signer(key).sign(Amount::ZERO, open.into())).await.unwrap();
    let script_pubkey =
        DepositOutput::new(state.context(roster).unwrap(), &terms).script_pubkey().into();
    let paid = crew.bridge.controls.fund(&[TxOut { value, script_pubkey }]).await.unwrap()[0];
    crew.until("the deposit is seen", |it| it.deposits.contains(&paid)).await.unwrap();
    paid
}

/// How many blocks a user's deposit takes, if it is minted before its timeout.
async fn blocks_to_mint(crew: &Crew, name: u8) -> Option<u32> {
    let paid = deposit(crew, name, now(crew).await.roster_id(), Amount::from_int_btc(50)).await;
    let mut plans = 0;
    loop {
        let state = now(crew).await;
        let row = state.deposits.get(&paid).unwrap();
        let age = state.tip().since(row.mined.unwrap());
        plans = plans.max(row.plans.len());
        if matches!(row.status, DepositStatus::Minted { .. }) {
            return Some(age);
        } else if age >= state.params().refund_blocks.into() {
            let suspended = Vec::from_iter(state.members().filter(|it| state.is_unavailable(*it)));
            println!(
                "it had {plans} plans, and Quay keeps {}; {suspended:?} are suspended",
                state.plans.len()
            );
            return None;
        }
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn three_least_deposits_to_an_old_address_stop_no_other_while_one_sequencer_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let mut blueprint = Blueprint::new(4, 4, 0, 1_000);
    // In production a plan lapses well within a block.
    blueprint.settings.signing_ms = 4_000;
    let (bridge, _) = Bridge::found(cluster, blueprint, &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    bridge.start_mining().await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();

    // The harness founds a bridge with a FROST key, which the ceremony doesn't. So the roster with
    // its seal in script is here the one that a first replacement makes, after that of its deposit keys.
    replace(&crew, 1).await;
    let old = RosterId(2);
    assert_eq!(now(&crew).await.roster_version(old).unwrap().roster().seal_key, None);
    crew.operator(3, "leave").await.unwrap();
    replace(&crew, 3).await;
    crew.bridge.cluster.kill(&[seat(2)]);
    let control = blocks_to_mint(&crew, 1).await;
    println!("with one sequencer down, a deposit is minted after {control:?} blocks");
    assert!(control.is_some());

    for name in 2..5 {
        let least = deposit(&crew, name, old, Amount::from_sat(100_000)).await;
        let is_planned = |it: &State| !it.deposits.get(&least).unwrap().plans.is_empty();
        crew.until("it has a plan", is_planned).await.unwrap();
    }
    // The window shrinks when the first of these plans lapses.
    let has_lapsed = |it: &State| it.plans.len() > it.open_plans.len();
    crew.until("a plan has lapsed", has_lapsed).await.unwrap();
    let minted = blocks_to_mint(&crew, 5).await;
    crew.bridge.cluster.stop().await;
    println!("after the stranger's three, a deposit is minted after {minted:?} blocks");
    assert!(minted.is_some_and(|blocks| blocks <= 18));
}

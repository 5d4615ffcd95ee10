//! Two of four operators go out of business, and the other two admit a newcomer.

use std::sync::Arc;

use bitcoin::Amount;
use harness::{
    bridge::{Blueprint, Bridge},
    cluster::{Cluster, Disk},
};
use quay_state::State;
use tx_graph::OperatorId;

use super::crew::{Crew, FERRY, address, node};

#[tokio::test(flavor = "multi_thread")]
async fn silent_seats_are_retired_a_newcomer_joins_and_one_of_them_comes_back() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 4, 0, 500), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    bridge.start_mining().await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();
    let refusal = async |line| format!("{:#}", crew.operator(0, line).await.unwrap_err());
    assert!(refusal("retire 3").await.contains("operator 3 is not away"));

    crew.bridge.cluster.kill(&[node(2), node(3)]);
    let dates = |state: &State| [2, 3].map(|id| state.retirable_at(OperatorId(id)));
    crew.until("both are away", |state| dates(state).iter().all(Option::is_some)).await.unwrap();
    assert!(refusal("retire 3").await.contains("can be retired from Keelchain block"));
    let are_due =
        |state: &State| dates(state).iter().all(|at| at.is_some_and(|at| at <= state.tip()));
    crew.until("both may be retired", are_due).await.unwrap();
    crew.operator(0, "retire 2 3").await.unwrap();
    let seats = crew.operator(1, "seats").await.unwrap();
    assert!(seats.contains("operator 3: retired, away since block"), "{seats}");

    crew.join(4, &[0, 1]).await.unwrap();
    // A new wallet replays the admission, and its deposit is swept under the new roster.
    crew.wallet("carol", "new --no-passphrase").await.unwrap();
    let deposit = address(&crew.wallet("carol", "deposit").await.unwrap()["address"]).unwrap();
    let value = Amount::from_int_btc(77);
    crew.pay(deposit, value).await.unwrap();
    let is_minted = |state: &State| {
        state.deposits.iter().any(|(_, row)| {
            row.value == value
                && state.context(row.roster).is_ok_and(|it| it.roster().operators.len() == 5)
                && matches!(row.status, quay_state::bridge::DepositStatus::Minted { .. })
        })
    };
    crew.until("the deposit is minted", is_minted).await.unwrap();

    crew.bridge.cluster.start(&[node(3)], Disk::Kept).unwrap();
    let state = crew.until("it is back", |state| !state.is_retired(OperatorId(3))).await.unwrap();
    assert!(state.is_retired(OperatorId(2)));
}

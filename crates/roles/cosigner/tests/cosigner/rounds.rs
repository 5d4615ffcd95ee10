//! What a coordinator knows of a round before anyone answers.

use std::time::Duration;

use axum::{Router, routing::post};
use cosigner::{Answer, Call, CallError, Part, Peers, Refusal, duties};
use node_runtime::Shutdown;
use quay_state::{NetworkId, QuayHeight, codec};
use testkit::{
    Cast,
    world::{Size, World, coins},
};

use crate::cosigner::table::{SWEEP, Table, identities, operator, sequencer};

#[tokio::test]
async fn no_more_of_an_answer_is_read_than_an_honest_one_takes() {
    let size = Size { lots: vec![coins(500); 12], lanes: 2, stake_outputs: 48 };
    let table = Table::around(World::sized(Cast::new(40, 4, 1).unwrap(), |_| {}, &size), &[]);
    let (state, part) = (&table.world.state, Part::Graph(table.lot));
    let call = Call::Nonces { plan: table.id, part };
    let Ok(Answer::Nonces(honest)) = table.ask(operator(0), &call) else { panic!("no nonces") };
    let swollen = signing::Nonces { bytes: honest.bytes.repeat(2).into(), ..honest.clone() };
    let identities = identities(&table.world, NetworkId([0; 32]));
    let urls = [(operator(0), &honest), (operator(1), &swollen)].map(|(member, nonces)| {
        let body = codec::encode(&Ok::<_, Refusal>(Answer::Nonces(nonces.clone())));
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let routes = Router::new().route("/v1/cosign", post(async move || body.clone()));
        let own = node_runtime::Credentials::of_member(None, identities[&member].keypair, |_| None);
        tokio::spawn(node_runtime::serve_with(listener, own, routes, Shutdown::new()));
        (member, url)
    });
    let me = identities[&sequencer(0)].clone();
    let (peers, most) =
        (Peers::new(me, state, urls).unwrap(), part.signatures_max(state, table.plan()));
    let ask = |id| peers.call_for(most, operator(id), QuayHeight(0), call.clone());
    assert_eq!(ask(0).await, Ok(Answer::Nonces(honest)));
    assert_eq!(ask(1).await.err(), Some(CallError::Wrong));
    let heartbeat = peers.call(operator(0), QuayHeight(0), Call::Heartbeat).await;
    assert_eq!(heartbeat.err(), Some(CallError::Wrong));
}

#[test]
fn only_an_old_rosters_round_may_be_all_cheats() {
    let may_all_cheat = |table: &Table, part: Part| {
        let state = &table.world.state;
        duties::may_all_cheat(state, &part.members(state, table.plan()).unwrap())
    };
    let (usual, suspended) = (Table::new(), Table::around(World::new(), &[operator(1)]));
    assert!(
        !may_all_cheat(&usual, SWEEP) && !may_all_cheat(&suspended, Part::Graph(suspended.lot))
    );

    let mut world = World::new();
    world.open().unwrap();
    world.join();
    let migration_fee = world.migration_fee(0);
    let joined = Table::at(world, migration_fee);
    assert!(may_all_cheat(&joined, SWEEP) && may_all_cheat(&joined, Part::Migration(joined.id)));
    assert!(!may_all_cheat(&joined, Part::Graph(joined.lot)));
}

#[test]
fn a_plans_work_counts_the_plans_ahead_of_it_and_not_those_behind() {
    let mut table = Table::new();
    let alone = duties::work_up_to(&table.world.state, table.id);
    let [later] = table.world.deposit([coins(2)]);
    let (later, state) = (table.world.plan_of(later), &table.world.state);
    assert!(alone > Duration::ZERO && later > table.id);
    assert_eq!([table.id, later].map(|id| duties::work_up_to(state, id)), [alone, alone * 2]);
}

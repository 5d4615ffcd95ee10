//! What an operator keeps of a roll before it signs one.

use std::{num::NonZero, sync::Arc};

use graph::OperatorId;
use rehearsal::world::World;
use watcher::Mirror;

#[test]
fn the_graphs_of_a_signed_roll_are_kept_and_quay_cant_replace_them() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    world.join();
    let (fare, _) = world.signed_roll(0);
    let plan = world.state.plans.get(&world.plan_of(fare)).unwrap().clone();
    let open = || Mirror::open(folder.path(), NonZero::<u32>::MIN).unwrap();
    open().keep_roll(&world.state, &plan).unwrap();

    let (mirror, id) = (open(), plan.lots[0]);
    let holds_a_valid_graph = || {
        let (lot, signatures) = mirror.graph(id).unwrap().unwrap();
        mirror.state().lot_graph(&lot).unwrap().verify(&signatures).is_ok()
    };
    assert!(holds_a_valid_graph());
    world.state.graphs.update(&id, |graph| Arc::make_mut(graph).claims.remove(&OperatorId(0)));
    assert!(mirror.keep_roll(&world.state, &plan).is_err());
    assert!(holds_a_valid_graph());
}

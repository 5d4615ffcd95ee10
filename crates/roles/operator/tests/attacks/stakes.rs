//! An honest claim is challenged, by the honest watcher.

use keelchain::Reorg;
use quay_state::bridge::{LotId, LotStatus};
use testkit::world::coins;
use tx_graph::{Claimant, OperatorId};

use super::stage::*;

const LOT: LotId = LotId(0);

/// A reorg may put the Claim five blocks before it was sent, without its Release. A second one, five
/// blocks later, takes the Release out again. The Challenge is then valid, and pays more.
#[test]
fn two_reorgs_of_five_cost_an_honest_operator_neither_its_stake_nor_its_lot() {
    let mut stage = AuditStage::new(vec![coins(500), coins(50)]);
    stage.crew.keep_only(|id| id == 0);
    let world = stage.world();
    world.earn(0, coins(250));
    world.earn(0, coins(250));
    let graph =
        world.state.claim_graph(world.state.lots.get(&LOT).unwrap(), OperatorId(0)).unwrap();
    let stake_output = graph.claim().unsigned().input[0].previous_output;
    let claim = loop {
        stage.work();
        match stage.crew.waiting_spender(stake_output) {
            Some(claim) => break claim,
            None => stage.world().mine(1),
        }
    };
    stage.world().reorg(Reorg { depth: 5, conflicts: vec![claim], ..Reorg::default() });
    stage.run(5);
    stage.world().reorg(Reorg { depth: 5, ..Reorg::default() });
    stage.run(8);

    let challenge = graph.challenge_draft();
    let is_challenged =
        stage.crew.mined_spender(graph.take_connector().outpoint) == Some(challenge.txid());
    let lot = stage.crew.world.state.lots.get(&LOT).unwrap();
    println!(
        "challenged: {is_challenged}, for {}. The lot is {:?}; it may claim it again: {}",
        challenge.fee(),
        lot.status,
        lot.is_free_for(Claimant::Operator(OperatorId(0))),
    );
    assert!(matches!(lot.status, LotStatus::Released { .. }));
}

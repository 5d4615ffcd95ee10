//! A bridge with one honest operator.

use bitcoin::{Amount, OutPoint};
use crew::Crew;
use quay_state::bridge::BridgeAction;
use testkit::world::{By, Size, World};
use tx_graph::{Claimant, Coin, DepositTerms, OperatorId, StakeTree, output::DepositOutput};

use crate::attacks::stage;

pub const HONEST: Claimant = Claimant::Operator(OperatorId(0));

/// Production's timeouts, lanes and stock of stake outputs. Operator 0 is honest and has `wallet`.
/// The other three pay nothing, and have told Quay of all the stake outputs that it could want.
pub fn lone(lots: Vec<Amount>, wallet: Amount) -> Crew {
    let size = Size { stake_outputs: lots.len() as u32 + 48, lots, lanes: 32 };
    let mut world = World::sized(stage::production_cast(), |it| it.stake_stock_min = 48, &size);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let stake_size = world.state.stake_size();
    for id in 1..4 {
        let (owner, root) = (Claimant::Operator(OperatorId(id)), OutPoint::null());
        let tree = StakeTree { owner, root, stake_size, count: 1_000 };
        world.ask(By::Operator(id), BridgeAction::AddStakeOutputs(tree)).unwrap();
    }
    let float = world.cast.context.wallet(OperatorId(0)).unwrap().holding(wallet);
    world.keelchain.faucet(&[float]).unwrap();
    world.open().unwrap();
    let mut crew = Crew::in_world(world);
    crew.restart(0);
    crew.run(20);
    crew
}

/// Pays the user's open address, in the next block.
pub fn pay_address(world: &mut World, value: Amount) -> Coin {
    let terms: DepositTerms = world.terms();
    let output = DepositOutput::new(world.state.latest_context(), &terms).holding(value);
    Coin { outpoint: world.keelchain.faucet(&[output]).unwrap()[0], value }
}

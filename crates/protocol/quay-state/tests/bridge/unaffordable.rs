//! Room for small withdrawals while a large one that no operator can afford fills the backlog.

use bitcoin::Amount;
use quay_state::bridge::{BridgeAction, BridgeRefusal};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};

/// A batch holds 2 coins here. Nobody has offered to pay these `batches` for 3 blocks, so the limit has
/// just fallen.
fn behind(batches: u64, lanes: usize) -> World {
    let size = Size { lots: vec![coins(500)], lanes, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |it| it.batch_max = coins(2), &size);
    world.withdraw(coins(2 * batches));
    world.mine(3);
    world
}

fn ask_for(world: &mut World, amount: Amount) -> Result<(), BridgeRefusal> {
    let (script, fee_max) = (world.user_script(), coins(1));
    world.ask(By::User, BridgeAction::Withdraw { script, amount, fee_max }).map(drop)
}

#[test]
fn a_withdrawal_that_nobody_can_afford_leaves_room_for_smaller_ones() {
    for (batches, lanes) in [(96, 191), (96, 33)] {
        let mut world = behind(batches, lanes);
        assert_eq!(ask_for(&mut world, coins(2)), Err(BridgeRefusal::NoRoom));
        assert_eq!(ask_for(&mut world, coins(1) / 2), Ok(()), "with {lanes} lanes");
        assert_eq!(ask_for(&mut world, coins(1) / 2), Ok(()));
        assert_eq!(ask_for(&mut world, coins(1) / 2), Err(BridgeRefusal::NoRoom));
    }
}

#[test]
fn that_room_closes_if_the_smaller_ones_go_unpaid_too() {
    for (batches, lanes) in [(96, 191), (96, 33)] {
        let (mut world, mut taken) = (behind(batches, lanes), Vec::new());
        for _ in 0..12 {
            taken.push(ask_for(&mut world, coins(1) / 2).is_ok());
            world.mine(1);
        }
        assert!(taken[0] && !taken[6..].contains(&true), "{taken:?} with {lanes} lanes");
    }
}

/// A split's batch is backdated, so the block finds it old, and with no offer yet.
#[test]
fn that_room_stays_when_a_block_comes_between_a_split_and_its_offer() {
    for lanes in [191, 33] {
        let mut world = behind(96, lanes);
        world.mine(1);
        let (batch, most) = (*world.state.batches.iter().next().unwrap().0, coins(1));
        let small = world.withdraw(coins(1) / 2);
        world.ask(By::Operator(0), BridgeAction::Split { batch, most }).unwrap();
        assert!(world.state.batches.get(&world.batch_of(small)).unwrap().is_split());
        world.mine(1);
        assert_eq!(ask_for(&mut world, coins(1) / 2), Ok(()), "with {lanes} lanes");
        world.mine(2);
        assert_eq!(ask_for(&mut world, coins(1) / 2), Err(BridgeRefusal::NoRoom));
    }
}

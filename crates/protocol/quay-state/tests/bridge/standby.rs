//! Withdrawals with no deadline, on a bridge that has all of its lanes.

use quay_state::bridge::LANES;
use testkit::Cast;
use testkit::world::{Size, World, coins};

/// Half of the lanes are more batches than may wait while operators are slow.
#[test]
fn their_batches_leave_room_for_withdrawals_with_a_deadline() {
    let size = Size { stake_outputs: 20, lots: vec![coins(500); 4], lanes: LANES as _ };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    for block in 0..LANES / 2 {
        world.withdraw_without_deadline(coins(1));
        world.mine(1);
        let state = &world.state;
        let room = state.waiting().check_room(state.settings(), &world.user_script(), coins(1));
        assert_eq!(room, Ok(()), "after {block} blocks");
    }
    assert!(world.state.batches.len() >= 23, "they have half of the least room");
}

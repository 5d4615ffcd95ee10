//! Withdrawals are paid in time though reorgs leave few blocks standing.

use crew::Crew;
use keelchain::Reorg;
use testkit::world::coins;

/// Each new block is at once replaced by empty ones, until the chain has grown by 2 hours.
#[test]
#[should_panic(expected = "it is unpaid after 12 blocks")] // Known issue K17. Known issue K66.
fn a_withdrawal_is_paid_in_time_though_reorgs_leave_no_block_standing() {
    let mut crew = Crew::small();
    crew.batch(coins(1));
    let due = crew.world.state.tip() + 12u32;
    while crew.world.state.tip() < due {
        crew.run(1);
        assert_eq!(crew.paid(), coins(1), "every block that takes transactions takes the Payout");
        crew.world.reorg(Reorg { depth: 1, ..Reorg::default() });
    }
    let is_in_time = crew.paid() == coins(1);
    crew.run(1);
    assert_eq!(crew.paid(), coins(1), "the first block that stands pays it");
    assert!(is_in_time, "it is unpaid after 12 blocks");
}

#[test]
fn a_short_batch_is_paid_in_time_though_only_its_first_block_stands() {
    only_the_first_block_stands_for_four_after_blocks_of(60);
}

/// No batch grows, and four are too few for one of their own, so theirs is cut with the next block.
#[test]
#[should_panic(expected = "they are unpaid after 12 blocks")] // Known issue N841.
fn and_on_a_busy_bridge() {
    only_the_first_block_stands_for_four_after_blocks_of(300);
}

fn only_the_first_block_stands_for_four_after_blocks_of(usual: usize) {
    let mut crew = Crew::small();
    for _ in 0..10 {
        crew.world.withdraw_together(&vec![coins(6) / 10 / usual as u64; usual]);
        crew.run(1);
    }
    crew.run(2);
    let (before, due) = (crew.paid(), crew.world.state.tip() + 12u32);
    assert_eq!(before, coins(6));
    crew.world.withdraw_together(&[coins(1); 4]);
    crew.run(1);
    for depth in [3, 3, 2] {
        crew.run(depth);
        assert_eq!(crew.paid(), before + coins(4));
        crew.world.reorg(Reorg { depth, ..Reorg::default() });
    }
    assert_eq!(crew.world.state.tip(), due);
    assert_eq!(crew.paid(), before + coins(4), "they are unpaid after 12 blocks");
}

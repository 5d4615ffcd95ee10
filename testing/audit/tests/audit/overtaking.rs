//! The count of withdrawals that were late because operators' coins went to younger ones.

use testkit::world::coins;

use crate::plays::begin;
use crate::story::Story;

#[test]
fn a_late_withdrawal_is_overtaken_only_by_a_younger_one_as_large_that_was_paid_by_its_deadline() {
    // The younger one: blocks until it is asked for, blocks until it is paid, and its coins.
    for (younger, is_overtaken) in
        [((1, 11, 5), true), ((1, 12, 5), false), ((1, 11, 4), false), ((0, 12, 5), false)]
    {
        let (later_blocks, wait_blocks, amount) = younger;
        let mut world = begin();
        let funding = world.operator_coin(0);
        world.withdraw(coins(5));
        world.mine(later_blocks);
        let id = world.withdraw(coins(amount));
        world.mine(wait_blocks - 1);
        let payout = world.payout(0, world.batch_of(id), funding).unwrap();
        world.send(&payout);
        world.mine(7);
        let overtaken = Story::of(&world).audit().numbers["withdrawals_overtaken"];
        assert_eq!(overtaken == 1.0, is_overtaken, "{younger:?}");
    }
}

//! Signers whose Keelchain nodes stay behind, while a block takes longer than a plan may.

use cosigner::Part;
use testkit::world::{World, coins};

use crate::cosigner::table::{SWEEP, Table};

#[test]
fn signers_that_stay_two_blocks_behind_sign_for_a_deposit_as_soon_as_they_see_it() {
    for more_follow in [false, true] {
        let mut world = World::new();
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        for _ in 0..2 {
            world.time_ms += 600_000;
            match more_follow {
                true => _ = world.deposit([coins(1)]),
                false => world.mine(1),
            }
        }
        let mut table = Table::at(world, deposit);
        (0..2).for_each(|_| table.world.view.disconnect());
        assert_eq!(table.sign(Part::Graph(table.lot)).map(drop), Ok(()), "{more_follow}");
        table.store_graph(|_| {});
        table.sign(SWEEP).unwrap();
    }
}

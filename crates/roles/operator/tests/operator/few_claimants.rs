//! Being repaid in a vault whose large lots each have only a few claimants.

use bitcoin::Amount;
use crew::Crew;
use quay_state::bridge::BridgeAction;
use testkit::world::coins;

/// Of 24 operators only the last runs, and it has a Claim on every third lot.
const HONEST: u16 = 23;

fn alone(lots: Vec<Amount>, wallet: Amount) -> Crew {
    let mut crew = Crew::new(HONEST + 1, 0, lots, wallet);
    crew.keep_only(|id| id == HONEST);
    crew
}

/// How many Releases it has asked for, and how many Redeems.
fn asked(crew: &Crew) -> [usize; 2] {
    [
        crew.count(|action| matches!(action, BridgeAction::Release { .. })),
        crew.count(|action| matches!(action, BridgeAction::Redeem { .. })),
    ]
}

#[test]
fn one_honest_operator_alone_is_repaid_for_all_that_it_fronts() {
    let mut crew = alone(vec![coins(500); 9], coins(1_200));
    let before = crew.balance(HONEST);
    let mut withdrawals = Vec::new();
    for _ in 0..8 {
        withdrawals.extend([crew.batch(coins(250)), crew.batch(coins(250))]);
        crew.run(14);
    }
    assert!(withdrawals.iter().all(|id| crew.wait_blocks(*id) <= 3));
    crew.run(10);
    assert_eq!(asked(&crew), [3, 5], "it claims its own three lots, and redeems five more");
    assert!(crew.balance(HONEST) > before - coins(10) && crew.world.credit(HONEST) < coins(2));
    crew.assert_in_good_standing();
}

#[test]
fn it_waits_six_blocks_for_a_lot_to_claim_unless_it_needs_the_coins() {
    for (wallet, waits) in [(coins(25_000), true), (coins(1_000), false)] {
        let mut crew = alone(vec![coins(300), coins(500), coins(500)], wallet);
        crew.world.earn(HONEST, coins(250));
        crew.world.earn(HONEST, coins(51));
        crew.run(6);
        assert_eq!(asked(&crew), [0, usize::from(!waits)]);
        crew.run(1);
        assert_eq!(asked(&crew), [0, 1]);
    }
}

#[test]
fn on_a_busy_bridge_less_than_a_full_lot_waits_for_the_next_turns_credit() {
    for earns_more in [true, false] {
        let lots = [coins(300)].into_iter().chain([coins(500); 14]);
        let mut crew = alone(lots.collect(), coins(50_000));
        [250, 250, 250, 250, 250, 250, 250, 52]
            .into_iter()
            .for_each(|it| _ = crew.batch(coins(it)));
        crew.run(60);
        assert_eq!(asked(&crew), [3, 0]);
        if earns_more {
            crew.world.earn(HONEST, coins(200));
        }
        crew.run(60);
        assert_eq!(asked(&crew), if earns_more { [4, 0] } else { [3, 1] });
    }
}

#[test]
fn it_claims_a_smaller_lot_before_it_redeems_a_larger() {
    let mut crew = alone(vec![coins(400), coins(500), coins(260)], coins(25_000));
    crew.world.earn(HONEST, coins(250));
    crew.world.earn(HONEST, coins(151));
    crew.run(20);
    assert_eq!(asked(&crew), [1, 0]);
}

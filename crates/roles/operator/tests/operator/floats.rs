//! What operators tell Quay of their coins, and whether the quotes that follow from it come true.

use bitcoin::Amount;
use crew::Crew;
use operator::{Duty, Observation};
use quay_state::bridge::{Demand, Forecast, WithdrawalId};
use testkit::world::{By, coins};

/// Runs the crew, and has each operator report after every block, as a node's driver does. Returns
/// how many reports there were.
fn run_reporting(crew: &mut Crew, blocks: u32) -> usize {
    let mut count = 0;
    for _ in 0..blocks {
        crew.run(1);
        crew.ticks(1);
        for (id, operator) in &mut crew.operators {
            let (state, view) = (&crew.world.state, &crew.world.view);
            let observation = Observation {
                state,
                checked: state,
                trusted: Some(state),
                view,
                open_claims: &[],
                pending: &[],
                sealed: &[],
                is_caught_up: true,
                is_betrayed: false,
                now_ms: 0,
            };
            if let Some(Duty::Request(report)) = operator.report_float(&observation) {
                crew.world.ask(By::Operator(*id), report).unwrap();
                count += 1;
            }
        }
    }
    count
}

fn crew() -> Crew {
    let size = testkit::world::Size { lots: vec![coins(500); 24], lanes: 64, stake_outputs: 64 };
    let cast = testkit::Cast::new(4, 4, 0).unwrap();
    let mut world = testkit::world::World::sized(cast, |_| {}, &size);
    let wallet =
        |id| world.cast.context.wallet(tx_graph::OperatorId(id)).unwrap().holding(coins(1_100));
    world.keelchain.faucet(&Vec::from_iter((0..4).map(wallet))).unwrap();
    world.mine(1);
    let mut crew = Crew::in_world(world);
    (0..4).for_each(|id| crew.restart(id));
    run_reporting(&mut crew, 8);
    crew
}

/// Returns the forecast that the withdrawal had, and its parts.
fn withdraw(crew: &mut Crew, amount: Amount) -> (Forecast, Vec<WithdrawalId>) {
    let parts = crew.world.state.settings().part_count(amount);
    let forecast = crew.world.state.forecast(Demand { amount, parts, has_deadline: true });
    let first = crew.world.withdraw(amount).0;
    (forecast, (first..first + parts).map(WithdrawalId).collect())
}

fn assert_came_true(crew: &Crew, (forecast, parts): &(Forecast, Vec<WithdrawalId>)) {
    let waits = Vec::from_iter(parts.iter().map(|id| crew.wait_blocks(*id)));
    let is_near = |told: u32, real: u32| told.abs_diff(real) <= (real / 4).max(1);
    let first = waits.iter().filter(|wait| is_near(forecast.first_blocks, **wait));
    assert_eq!(coins(250) * first.count() as u64, forecast.first_amount, "{forecast:?}: {waits:?}");
    assert!(is_near(forecast.last_blocks, *waits.iter().max().unwrap()), "{forecast:?}: {waits:?}");
}

#[test]
fn a_withdrawal_of_more_than_operators_hold_takes_about_as_long_as_it_was_told() {
    let mut crew = crew();
    let asked = withdraw(&mut crew, coins(6_000));
    assert!(asked.0.lacks_coins && asked.0.first_amount == coins(4_000), "{:?}", asked.0);
    run_reporting(&mut crew, 70);
    assert_came_true(&crew, &asked);
}

#[test]
fn so_does_one_that_comes_at_any_stage_of_their_repayment() {
    for blocks_later in [3, 9, 20, 36] {
        let mut crew = crew();
        withdraw(&mut crew, coins(4_000));
        run_reporting(&mut crew, blocks_later);
        let asked = withdraw(&mut crew, coins(1_000));
        run_reporting(&mut crew, 70 - blocks_later);
        assert_came_true(&crew, &asked);
    }
}

#[test]
fn an_idle_bridge_gets_no_report_and_a_payout_gets_one() {
    let mut crew = crew();
    assert_eq!(run_reporting(&mut crew, 40), 0);
    (0..4).for_each(|id| crew.restart(id));
    assert_eq!(run_reporting(&mut crew, 4), 0, "a restart changes nothing");
    crew.world.withdraw(coins(1));
    assert_eq!(run_reporting(&mut crew, 40), 1);
}

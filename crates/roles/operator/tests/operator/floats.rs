//! What operators tell Quay of their coins, and whether the quotes that follow from it come true.

use bitcoin::Amount;
use crew::Crew;
use quay_state::bridge::{BridgeAction, BridgeRefusal, Demand, Forecast, WithdrawalId};
use testkit::world::{By, World, coins};

/// Runs the crew, and returns how many reports there were.
fn run_reporting(crew: &mut Crew, blocks: u32) -> usize {
    let reports = |crew: &Crew| crew.count(|it| matches!(it, BridgeAction::ReportFloat(_)));
    let before = reports(crew);
    crew.run(blocks);
    crew.ticks(2);
    reports(crew) - before
}

fn crew() -> Crew {
    crew_with(coins(1_100))
}

pub(super) fn crew_with(each: Amount) -> Crew {
    let size = testkit::world::Size { lots: vec![coins(500); 48], lanes: 64, stake_outputs: 96 };
    let cast = testkit::Cast::new(4, 4, 0).unwrap();
    let mut world = World::sized(cast, |_| {}, &size);
    let wallet = |id| world.cast.context.wallet(tx_graph::OperatorId(id)).unwrap().holding(each);
    world.keelchain.faucet(&Vec::from_iter((0..4).map(wallet))).unwrap();
    world.mine(1);
    let mut crew = Crew::in_world(world);
    crew.is_reporting = true;
    (0..4).for_each(|id| crew.restart(id));
    run_reporting(&mut crew, 8);
    crew
}

/// Asks with no deadline if Quay gives none. Returns the withdrawal's forecast, and its parts.
fn withdraw(crew: &mut Crew, amount: Amount) -> (Forecast, Vec<WithdrawalId>) {
    let parts = crew.world.state.settings().part_count(amount);
    let forecast = crew.world.state.forecast(Demand { amount, parts, has_deadline: true });
    let first = crew.world.state.next_numbers().withdrawals;
    let (script, fee_max) = (crew.world.user_script(), amount);
    let timely = BridgeAction::Withdraw { script: script.clone(), amount, fee_max };
    let refusal = crew.world.ask(By::User, timely).err();
    assert_eq!(refusal, forecast.lacks_coins.then_some(BridgeRefusal::NoRoom));
    if forecast.lacks_coins {
        let patient = BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max };
        crew.world.ask(By::User, patient).unwrap();
    }
    (forecast, (first..first + parts).map(WithdrawalId).collect())
}

fn assert_came_true(crew: &Crew, (forecast, parts): &(Forecast, Vec<WithdrawalId>)) {
    let waits = Vec::from_iter(parts.iter().map(|id| crew.wait_blocks(*id)));
    let is_near = |told: u32, real: u32| told.abs_diff(real) <= (real / 4).max(1);
    let first = waits.iter().filter(|wait| is_near(forecast.first_blocks, **wait));
    let each = forecast.first_amount.min(coins(250));
    assert_eq!(each * first.count() as u64, forecast.first_amount, "{forecast:?}: {waits:?}");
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

#[test]
fn quotes_from_a_thousandth_of_a_coin_to_twenty_thousand_come_true() {
    for amount in [coins(1) / 1_000, coins(1), coins(250), coins(4_000), coins(20_000)] {
        let mut crew = crew();
        let asked = withdraw(&mut crew, amount);
        run_reporting(&mut crew, 2 * asked.0.last_blocks + 8);
        assert_came_true(&crew, &asked);
    }
}

/// Users ask for 2,000 coins a block, which is several times what operators can pay.
#[test]
fn every_deadline_is_kept_in_a_long_overload_and_the_coins_stay_busy() {
    [1_100, 650, 800, 950, 1_250].map(coins).into_iter().for_each(overload);
}

fn overload(wallet: Amount) {
    let mut crew = crew_with(wallet);
    let mut accepted = Vec::new();
    for _ in 0..60 {
        for amount in [250, 250, 250, 250, 250, 250, 250, 160, 60, 25, 4, 1].map(coins) {
            let id = WithdrawalId(crew.world.state.next_numbers().withdrawals);
            let (script, fee_max) = (crew.world.user_script(), amount);
            match crew.world.ask(By::User, BridgeAction::Withdraw { script, amount, fee_max }) {
                Ok(_) => accepted.push(id),
                Err(refusal) => assert_eq!(refusal, BridgeRefusal::NoRoom),
            }
        }
        crew.run(1);
    }
    crew.run(18);
    let waits = Vec::from_iter(accepted.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|blocks| *blocks <= 12), "{wallet}: {waits:?}");
    assert!(crew.paid() > wallet * 4 * 3, "{} were paid", crew.paid());
}

#[test]
fn coins_that_went_to_a_withdrawal_with_no_deadline_are_promised_to_nobody() {
    let mut crew = crew();
    assert!(withdraw(&mut crew, coins(8_000)).0.lacks_coins);
    crew.world.mine(1);
    crew.work();
    assert!(withdraw(&mut crew, coins(250)).0.lacks_coins, "its Payouts are approved");
    crew.world.mine(1);
    assert!(withdraw(&mut crew, coins(250)).0.lacks_coins, "they are mined, and not yet reported");
    assert!(!withdraw(&mut crew, coins(1)).0.lacks_coins);
}

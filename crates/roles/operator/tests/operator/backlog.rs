//! Quay confirms only the withdrawals that its lanes can pay in time, and those that ask for no
//! deadline.

use bitcoin::Amount;
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, coins};

/// The crew's lanes, less the escape lane.
const ROUND: usize = 11;
/// Two of these don't fit in a batch.
const PART: Amount = coins(130);

fn rich() -> Crew {
    Crew::new(4, 0, vec![coins(500); 140], coins(60_000))
}

fn ask_for(crew: &mut Crew, amount: Amount) -> Result<WithdrawalId, BridgeRefusal> {
    let (script, fee_max) = (crew.world.user_script(), coins(10));
    let number = crew.world.ask(By::User, BridgeAction::Withdraw { script, amount, fee_max })?;
    Ok(WithdrawalId(number.unwrap()))
}

/// Asks for `count` batches' worth in each block, and returns those that were confirmed.
fn flood(crew: &mut Crew, blocks: u32, count: usize) -> Vec<WithdrawalId> {
    let mut confirmed = Vec::new();
    for _ in 0..blocks {
        confirmed.extend((0..count).filter_map(|_| ask_for(crew, PART).ok()));
        crew.run(1);
    }
    confirmed
}

fn room(crew: &Crew) -> Amount {
    crew.world.state.waiting().withdrawal_room(crew.world.state.settings())
}

fn longest_wait(crew: &mut Crew, ids: &[WithdrawalId]) -> u32 {
    crew.run(30);
    ids.iter().map(|id| crew.wait_blocks(*id)).max().unwrap()
}

#[test]
fn under_thrice_what_the_lanes_carry_all_that_is_confirmed_is_paid_in_time_through_a_reorg() {
    let mut crew = rich();
    let mut confirmed = flood(&mut crew, 10, 3 * ROUND);
    crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
    confirmed.extend(flood(&mut crew, 5, 3 * ROUND));
    let longest = longest_wait(&mut crew, &confirmed);
    assert!(longest <= 9 && confirmed.len() >= 12 * ROUND, "{longest}, {}", confirmed.len());
}

#[test]
fn with_one_operator_left_quay_confirms_less_and_that_is_paid_in_time() {
    let mut crew = rich();
    crew.keep_only(|id| id == 0);
    let confirmed = flood(&mut crew, 24, ROUND + 4);
    let longest = longest_wait(&mut crew, &confirmed);
    assert!(longest <= 12 && confirmed.len() >= 12 * ROUND, "{longest}, {}", confirmed.len());
}

/// The worst order: the last operator must redo five rounds of the others' before it starts on a
/// full queue. Lanes that are redoing their batches must not pass for lanes that nobody pays.
#[test]
fn one_operator_pays_a_full_queue_in_time_behind_five_rounds_that_a_reorg_undid() {
    for blocks_later in 0..6 {
        let mut crew = rich();
        let mut confirmed = flood(&mut crew, 10, 3 * ROUND);
        confirmed.extend(std::iter::from_fn(|| ask_for(&mut crew, PART).ok()));
        crew.keep_only(|id| id == 0);
        crew.run(blocks_later);
        crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
        for _ in 0..8 {
            confirmed.extend(flood(&mut crew, 1, 3 * ROUND));
            assert!(crew.world.state.waiting().are_operators_paying());
        }
        let longest = longest_wait(&mut crew, &confirmed);
        assert!(longest <= 12, "{longest}, with the reorg {blocks_later} blocks later");
    }
}

#[test]
fn slow_lanes_leave_time_for_a_reorg_too() {
    let mut crew = rich();
    crew.keep_only(|id| id == 0);
    let mut confirmed = flood(&mut crew, 24, ROUND + 4);
    crew.world.reorg(Reorg { depth: 3, ..Reorg::default() });
    confirmed.extend(flood(&mut crew, 5, ROUND + 4));
    let longest = longest_wait(&mut crew, &confirmed);
    assert!(longest <= 12, "{longest}");
}

#[test]
fn a_burst_of_three_rounds_is_taken_and_the_next_withdrawal_costs_nothing_until_it_fits() {
    let mut crew = rich();
    let mut all: Vec<_> = (0..3 * ROUND).map(|_| ask_for(&mut crew, PART).unwrap()).collect();
    let balance = crew.world.balance(By::User);
    assert_eq!(room(&crew), Amount::ZERO);
    assert_eq!(ask_for(&mut crew, PART), Err(BridgeRefusal::NoRoom));
    assert_eq!(crew.world.balance(By::User), balance);
    all.push(ask_for(&mut crew, coins(1)).expect("the last batch has room for it"));
    crew.run(2);
    all.push(ask_for(&mut crew, PART).unwrap());
    assert!(longest_wait(&mut crew, &all) <= 4);
}

#[test]
fn a_full_burst_behind_tiny_withdrawals_on_a_quiet_bridge_is_paid_in_time_through_a_reorg() {
    let mut crew = rich();
    crew.run(12);
    let mut all = Vec::new();
    for _ in 0..40 {
        all.push(crew.world.withdraw(coins(1) / 10_000));
        crew.ticks(2);
        // Batches that don't grow take the most lanes.
        if let Some(batch) = crew.world.state.growing_batch() {
            let operator = crew.world.state.batches.get(&batch).unwrap().assigned.unwrap();
            crew.world.ask(By::Operator(operator.0), BridgeAction::CloseBatch { batch }).unwrap();
        }
    }
    all.extend((0..6 * ROUND).map_while(|_| ask_for(&mut crew, PART).ok()));
    assert_eq!(all.len(), 40 + 3 * ROUND - ROUND.div_ceil(2));
    crew.run(5);
    crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
    assert!(longest_wait(&mut crew, &all) <= 12);
}

#[test]
fn one_request_that_could_never_be_paid_in_time_is_told_the_most_that_can() {
    let mut crew = rich();
    let most = crew.world.state.waiting().withdrawal_max(crew.world.state.settings());
    let refusal = ask_for(&mut crew, most + Amount::ONE_SAT).unwrap_err();
    assert!(matches!(refusal, BridgeRefusal::AmountOutOfRange { most: told, .. } if told == most));
    assert_eq!(room(&crew), most);
    ask_for(&mut crew, most).unwrap();
}

#[test]
fn with_no_operator_a_full_backlog_shuts_nobody_out_of_the_timeout_path() {
    let mut crew = rich();
    crew.keep_only(|_| false);
    let first = flood(&mut crew, 6, 6 * ROUND);
    assert_eq!(first.len(), 3 * ROUND);
    assert!(!crew.world.state.waiting().are_operators_paying());

    // Voids free the lanes, and must not be taken for operators that have come back.
    let mut late = Vec::new();
    for block in 0..30 {
        late.push(crew.world.withdraw_without_deadline(PART));
        assert!(!crew.world.state.waiting().are_operators_paying());
        for withdrawal in first.iter().copied().take(ROUND).filter(|_| block == 15) {
            let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
            crew.world.ask(By::User, reclaim).unwrap();
        }
        crew.world.mine_with_sequencers(1);
    }
    let reclaim = BridgeAction::Reclaim { withdrawal: late[0], form: ReclaimForm::FromVault };
    crew.world.ask(By::User, reclaim).unwrap();
    crew.world.mine_with_sequencers(70);
    assert!(matches!(crew.world.status(first[0]), WithdrawalStatus::Reclaimed(_)));
    assert_eq!(crew.paid(), PART);
}

#[test]
fn a_flood_with_no_deadline_waits_behind_the_rest_and_raises_no_fee_and_is_paid_in_the_end() {
    let mut crew = rich();
    let (traffic, most) = (crew.world.state.traffic(), room(&crew));
    let unhurried =
        Vec::from_iter((0..8 * ROUND).map(|_| crew.world.withdraw_without_deadline(PART)));
    assert_eq!((crew.world.state.traffic(), room(&crew)), (traffic, most));
    let promised = flood(&mut crew, 6, ROUND / 2);
    assert_eq!((promised.len(), longest_wait(&mut crew, &promised)), (6 * (ROUND / 2), 2));
    assert!(longest_wait(&mut crew, &unhurried) > 12);
}

#[test]
fn operators_that_return_make_room_only_as_they_pay_and_are_not_blamed_for_their_absence() {
    let mut crew = rich();
    crew.keep_only(|_| false);
    flood(&mut crew, 14, ROUND / 2);
    assert_eq!(ask_for(&mut crew, PART), Err(BridgeRefusal::NoRoom));
    (0..4).for_each(|id| crew.restart(id));
    crew.run(1);
    (0..ROUND).for_each(|_| _ = ask_for(&mut crew, PART).unwrap());
    assert_eq!(ask_for(&mut crew, PART), Err(BridgeRefusal::NoRoom));
    crew.run(3);
    ask_for(&mut crew, PART).unwrap();
}

#[test]
fn operators_that_can_each_afford_one_late_batch_do_not_all_race_for_the_oldest() {
    let mut crew = Crew::new(16, 0, vec![coins(500); 16], coins(200));
    crew.keep_only(|_| false);
    let late = flood(&mut crew, 1, ROUND);
    // By now nobody waits for its place in line.
    crew.run(8);
    (0..16).for_each(|id| crew.restart(id));
    crew.run(3);
    assert_eq!(crew.paid(), PART * late.len() as u64);
    crew.assert_in_good_standing();
}

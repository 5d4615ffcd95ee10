//! The waits that a withdrawal's quote gives, by the coins that operators report.

use bitcoin::Amount;
use params::KeelHeight;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, Float, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use serde_json::{Value, json};
use testkit::world::{By, Size, World, coins};

use crate::served::Served;

fn bridge() -> Served {
    let size = Size { lots: vec![coins(500); 16], lanes: 32, stake_outputs: 24 };
    Served::of(World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size))
}

fn float(held: u64) -> Float {
    Float { coins: coins(held), repayment_blocks: 12, ..Float::default() }
}

fn report(served: &mut Served, operators: std::ops::Range<u16>, float: &Float) {
    for operator in operators {
        served.world.ask(By::Operator(operator), BridgeAction::ReportFloat(float.clone())).unwrap();
    }
}

/// The coins that come first, their blocks, the blocks for the rest, and the blocks that are promised.
async fn waits(served: &mut Served, amount: u64) -> Value {
    let address = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
    let units = coins(amount).to_sat();
    let quote = served.get(&format!("quotes/withdrawal?amount={units}&address={address}")).await;
    let first_coins = quote["first_amount"].as_u64().unwrap() / coins(1).to_sat();
    json!([first_coins, quote["first_blocks"], quote["expected_blocks"], quote["promised_blocks"]])
}

#[tokio::test]
async fn what_operators_cant_front_waits_for_their_repayment_and_is_promised_nothing() {
    let mut served = bridge();
    assert_eq!(waits(&mut served, 5_000).await, json!([5_000, 1, 1, 12]), "nobody has reported");
    // Each can pay three parts at once, and two more for each lot that it is repaid.
    report(&mut served, 0..4, &float(990));
    assert_eq!(waits(&mut served, 3_000).await, json!([3_000, 1, 1, 12]));
    assert_eq!(waits(&mut served, 5_000).await, json!([3_000, 2, 16, null]));
    assert_eq!(waits(&mut served, 5_250).await, json!([3_000, 2, 30, null]));

    report(&mut served, 0..4, &Float { repayment_blocks: 150, ..float(990) });
    assert_eq!(waits(&mut served, 5_000).await, json!([3_000, 2, 154, null]));
}

#[tokio::test]
async fn those_that_wait_go_first_but_a_small_one_is_paid_from_what_they_leave() {
    let mut served = bridge();
    report(&mut served, 0..4, &float(990));
    served.world.withdraw(coins(3_000));
    assert_eq!(waits(&mut served, 250).await, json!([250, 15, 15, null]));
    assert_eq!(waits(&mut served, 1).await, json!([1, 1, 1, 12]));
}

#[tokio::test]
async fn coins_that_are_on_their_way_back_count_from_the_block_that_brings_them() {
    let mut served = bridge();
    let takes = [(served.world.state.tip() + 3u32, coins(500))].into();
    report(&mut served, 0..1, &Float { takes, ..float(10) });
    assert_eq!(waits(&mut served, 500).await, json!([500, 5, 5, 12]));

    // Two Payouts that were mined 6 blocks apart earn one lot, when the second is buried.
    report(&mut served, 0..1, &float(510));
    served.world.earn(0, coins(250));
    let (id, funding) = (served.world.withdraw(coins(250)), served.world.operator_coin(0));
    let payout = served.world.payout(0, served.world.batch_of(id), funding).unwrap();
    served.world.send(&payout);
    served.world.mine(3);
    let as_of = served.world.state.tip();
    report(&mut served, 0..1, &Float { as_of, ..float(10) });
    assert_eq!(
        waits(&mut served, 500).await,
        json!([500, 12, 12, null]),
        "a reorg would make it late"
    );
}

#[tokio::test]
async fn a_standstill_lengthens_the_wait_unless_a_lack_of_coins_explains_it() {
    let mut served = bridge();
    served.world.withdraw(coins(250));
    served.world.mine(3);
    report(&mut served, 0..4, &float(990));
    assert_eq!(waits(&mut served, 1).await, json!([1, 3, 3, 12]));
    report(&mut served, 0..4, &float(100));
    assert_eq!(waits(&mut served, 1).await, json!([1, 1, 1, 12]));
}

#[tokio::test]
async fn a_part_that_no_operator_could_ever_afford_has_no_end_in_sight() {
    let mut served = bridge();
    report(&mut served, 0..4, &float(100));
    assert_eq!(waits(&mut served, 200).await, json!([200, 2_016, 2_016, null]));
}

#[tokio::test]
async fn the_room_is_what_the_coins_can_pay_and_a_liar_takes_away_only_its_own() {
    let mut served = bridge();
    let room = async |served: &mut Served| served.get("limits").await["withdrawal_room"].clone();
    report(&mut served, 0..4, &float(990));
    assert_eq!(room(&mut served).await, coins(3_000).to_sat());
    report(&mut served, 1..4, &float(0));
    assert_eq!(room(&mut served).await, coins(750).to_sat());
    served.world.withdraw(coins(750));
    assert_eq!(room(&mut served).await, coins(240).to_sat());
    let (script, amount) = (served.world.user_script(), coins(241));
    let too_much = BridgeAction::Withdraw { script, amount, fee_max: amount };
    assert_eq!(served.world.ask(By::User, too_much), Err(BridgeRefusal::NoRoom));
    served.world.withdraw(coins(240));
}

#[tokio::test]
async fn small_withdrawals_may_not_take_the_coins_that_a_large_one_waits_for() {
    let mut served = bridge();
    report(&mut served, 0..1, &float(300));
    report(&mut served, 1..4, &float(100));
    served.world.withdraw(coins(250));
    served.world.mine(1);
    assert_eq!(served.get("limits").await["withdrawal_room"], coins(50).to_sat());
}

#[tokio::test]
async fn no_report_widens_the_lanes_or_closes_the_timeout_path() {
    let takes = [KeelHeight(0), KeelHeight(u32::MAX)].map(|height| (height, Amount::MAX)).into();
    let (as_of, repayment_blocks) = (KeelHeight(u32::MAX), u16::MAX);
    let absurd = Float { as_of, coins: Amount::MAX, takes, repayment_blocks };
    let hasty = Float { coins: Amount::ZERO, repayment_blocks: 0, ..absurd.clone() };
    for lie in [Float::default(), absurd, hasty] {
        let mut served = bridge();
        let room = served.get("limits").await["withdrawal_room"].as_u64();
        report(&mut served, 0..4, &lie);
        assert!(served.get("limits").await["withdrawal_room"].as_u64() <= room);
        waits(&mut served, 5_000).await;

        let withdrawal = WithdrawalId(served.world.state.next_numbers().withdrawals);
        let (script, amount) = (served.world.user_script(), coins(200));
        let patient = BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max: amount };
        served.world.ask(By::User, patient).unwrap();
        served.world.mine(18);
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
        served.world.ask(By::User, reclaim).unwrap();
        served.world.mine_with_sequencers(8);
        assert!(matches!(served.world.status(withdrawal), WithdrawalStatus::Reclaimed(_)));
    }
}

#[test]
fn only_an_operator_may_report() {
    let answer = World::new().ask(By::User, BridgeAction::ReportFloat(float(1)));
    assert_eq!(answer, Err(BridgeRefusal::NotAnOperator));
}

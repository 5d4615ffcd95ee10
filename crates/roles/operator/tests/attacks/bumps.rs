//! "Operators bump late Challenges". Here three of them, with 1,000 coins each, watch one be late for
//! its whole window. Both tests outbid it, so they are about the price of that and not about a promise.

use bitcoin::Amount;
use keelchain::Strangers;
use quay_state::bridge::LotId;
use testkit::world::coins;

use super::stage::*;

/// The miner is paid one stake to leave the Challenge out, as the cheats do to Payouts. Its own rate
/// still looks ample.
#[test]
fn leaving_a_challenge_out_costs_more_than_its_stake() {
    let mut stage = AuditStage::new(vec![coins(500); 2]);
    let claims = stage.claim_falsely(&[LotId(0)]);
    let challenge = claims[0].1.challenge_draft();
    let bribe = challenge.fee().to_signed().unwrap();
    stage.world().keelchain.prioritise(challenge.txid(), -bribe).unwrap();
    let stolen = stage.take_in_time(&claims);
    println!("stolen: {stolen}, for a side payment of {bribe}");
    assert_eq!(stolen, Amount::ZERO);
}

/// Blocks are full at a little over the Challenge's rate. A fee-reserve coin of 0.05 can't raise
/// the rate of a stake of 0.089 or more at all.
fn stolen_when_outbid(value: Amount, fee_times: f64) -> Amount {
    let stolen = AuditStage::past_the_challenge(vec![value, coins(100)]).map(|mut stage| {
        let claims = stage.claim_falsely(&[LotId(0)]);
        stage.world().keelchain.set_strangers(Strangers::new(1.2, fee_times).unwrap());
        stage.take_in_time(&claims)
    });
    stolen.into_iter().sum()
}

/// The control. The Challenge pays 8,012 units a vbyte.
#[test]
fn a_bump_saves_a_lot_of_11_coins() {
    assert_eq!(stolen_when_outbid(coins(11), 950.0), Amount::ZERO);
}

/// The Challenge pays 64,108.
#[test]
fn a_bump_saves_a_lot_of_89_coins() {
    assert_eq!(stolen_when_outbid(coins(89), 7_500.0), Amount::ZERO);
}

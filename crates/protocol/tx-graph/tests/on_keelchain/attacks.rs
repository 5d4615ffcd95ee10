//! Each attack is one function, run against the real graph and against one without its defence.
//! In both, an honest watcher sends the Challenge at every block.

use bitcoin::{Amount, BlockHash, Sequence, Transaction, hashes::Hash};
use keel_client::Refusal;
use params::DUST_VALUE;
use tx_graph::{Coin, Draft, Input, Lot};

use crate::on_keelchain::heist::{CHEAT, Defence, Heist, Part};

#[derive(Debug, PartialEq, Eq)]
enum Outcome {
    /// The Challenge was mined, and the lot is still in the vault.
    Challenged,
    /// The cheat has the lot.
    Stolen,
    /// The lot is still in the vault, with no live claim on it.
    Untouched,
}

#[test]
fn a_gate_cannot_be_pinned() {
    assert_eq!(pinned_take_connector(None), Outcome::Challenged);
}

#[test]
fn a_gate_without_its_timelock_is_pinned_and_the_lot_stolen() {
    assert_eq!(pinned_take_connector(Some(Defence::TakeConnectorTimelock)), Outcome::Stolen);
}

#[test]
fn a_pre_aged_claim_is_challenged() {
    assert_eq!(pre_aged_claim(None), Outcome::Challenged);
}

#[test]
fn a_pre_aged_claim_steals_a_lot_whose_input_does_not_wait() {
    assert_eq!(pre_aged_claim(Some(Defence::LotTimelock)), Outcome::Stolen);
}

#[test]
fn a_released_claim_on_a_small_lot_cannot_take_a_large_one() {
    assert_eq!(one_stake_output_two_lots(None), Outcome::Untouched);
}

#[test]
fn a_gate_that_names_no_lot_lets_a_small_release_take_a_large_lot() {
    assert_eq!(one_stake_output_two_lots(Some(Defence::LotCommitment)), Outcome::Stolen);
}

#[test]
fn a_claim_made_before_its_plan_is_not_the_graphs_claim() {
    assert_eq!(pre_aged_and_pinned(|heist| heist.stage.tip()), Outcome::Untouched);
}

#[test]
fn a_predictable_plan_lets_a_pre_aged_claim_pin_its_gate() {
    assert_eq!(pre_aged_and_pinned(|_| BlockHash::all_zeros()), Outcome::Stolen);
}

/// The cheat parks a huge, cheap spend of its Take connector in a busy mempool, which the Challenge
/// pays too little to replace, and swaps in its Take at the deadline.
fn pinned_take_connector(without: Option<Defence>) -> Outcome {
    let heist = Heist::new();
    let (sweep, lot) = heist.plan(Amount::ONE_BTC, heist.stage.tip());
    let (part, pocket) = (heist.part(&lot, heist.stake_output(), without), heist.pocket());
    heist.stage.confirm(&sweep);
    heist.mine_claim(&part.claim);
    heist.stage.raise_fees();
    let unlocked = part.take_connector.clone().with_sequence(Sequence::ENABLE_RBF_NO_LOCKTIME);
    let pins = [part.take_connector.clone(), unlocked]
        .map(|take_connector| heist.stage.send(&pin(&heist, take_connector, pocket)));
    if without.is_none() {
        assert_eq!(pins, [Err(Refusal::Timelock), Err(Refusal::Script)]);
    }
    race(&heist, &lot, &part)
}

/// The cheat mines its Claim before the graph exists, waits, and takes the lot as it is made.
/// It is granted a right guess of the whole plan, so that only the lot's timelock is left.
fn pre_aged_claim(without: Option<Defence>) -> Outcome {
    let heist = Heist::new();
    let (sweep, lot) = heist.plan(Amount::ONE_BTC, heist.stage.tip());
    let part = heist.part(&lot, heist.stake_output(), without);
    heist.mine_claim(&part.claim);
    heist.stage.mine(heist.params().take_blocks);
    heist.stage.send(&sweep).unwrap();
    race(&heist, &lot, &part)
}

/// The two together: a Claim that is old enough has a Take connector that its operator can spend,
/// and so pin while the lot's timelock runs out. The cheat guesses that `planned_at` will be zero.
fn pre_aged_and_pinned(planned_at: fn(&Heist) -> BlockHash) -> Outcome {
    let heist = Heist::new();
    let (sweep, guess) = heist.plan(Amount::ONE_BTC, BlockHash::all_zeros());
    let (stake_output, pocket) = (heist.stake_output(), heist.pocket());
    heist.mine_claim(&heist.signed(heist.claim_graph(&guess, stake_output).claim().clone()));
    heist.stage.mine(heist.params().take_blocks);
    heist.stage.raise_fees();

    let lot = Lot { planned_at: planned_at(&heist), ..guess };
    let part = heist.part(&lot, stake_output, None);
    let pinned = heist.stage.send(&pin(&heist, part.take_connector.clone(), pocket));
    assert_eq!(pinned, if lot == guess { Ok(()) } else { Err(Refusal::MissingInputs) });
    heist.stage.confirm(&sweep);
    race(&heist, &lot, &part)
}

/// The cheat gets one stake output into two graphs, under one lot number, earns a Release for the
/// small lot, and takes the large one.
fn one_stake_output_two_lots(without: Option<Defence>) -> Outcome {
    let heist = Heist::new();
    let (stake_output, planned_at) = (heist.stake_output(), heist.stage.tip());
    let [(_, small), (lot, large)] = [Amount::ONE_BTC / 20, Amount::ONE_BTC].map(|value| {
        let (sweep, lot) = heist.plan(value, planned_at);
        heist.stage.confirm(&sweep);
        (lot, heist.part(&lot, stake_output, without))
    });
    let wallet = heist.cast.context.wallet(CHEAT).unwrap();
    let inputs = vec![small.release_connector.clone(), wallet.spend(heist.pocket())];
    let release =
        Draft::v3(inputs, vec![wallet.holding(Amount::ONE_BTC - Amount::from_sat(10_000))]);
    let release = heist.signed(heist.cast.seal(release.unwrap()).unwrap());
    heist.stage.send_package(&[small.claim.clone(), release]).unwrap();

    let outcome = race(&heist, &lot, &large);
    if without.is_none() {
        // Nor does the large lot's pre-signed input work beside the small lot's Take connector.
        let lot_input = heist.cast.context.covenant().lot().spend_to_any_outputs(lot.coin());
        let inputs = vec![lot_input.after(heist.params().take_blocks), small.take_input];
        let spliced = Draft::v2(inputs, vec![wallet.holding(lot.value)]).unwrap();
        let witness = heist.signed(large.take).input.remove(0).witness;
        let signature = signing::Signature::from_slice(&witness[0][..64]).unwrap();
        let spliced = spliced.attach(&heist.cast.context.covenant().key(), &[signature]).unwrap();
        let spliced = heist.cast.seal(spliced).unwrap();
        assert_eq!(heist.stage.send(&heist.signed(spliced)), Err(Refusal::Script));
        assert_eq!(heist.stage.send(&heist.signed(small.take)), Ok(()), "what it earned, it gets");
    }
    outcome
}

/// About 90,000 vbytes at 10 units each: a tenth of the going rate, but six times the stake.
fn pin(heist: &Heist, take_connector: Input, pocket: Coin) -> Transaction {
    let wallet = heist.cast.context.wallet(CHEAT).unwrap();
    let mut outputs = vec![wallet.holding(DUST_VALUE); 2_090];
    outputs.push(wallet.holding(pocket.value - DUST_VALUE * 2_090 - Amount::from_sat(760_000)));
    heist.signed(Draft::v2(vec![take_connector, wallet.spend(pocket)], outputs).unwrap())
}

/// Before each block the cheat sends its Take and then the watcher its Challenge, until well after
/// the Take's timelocks have run out.
fn race(heist: &Heist, lot: &Lot, part: &Part) -> Outcome {
    let (stage, take) = (&heist.stage, heist.signed(part.take.clone()));
    for _ in 0..heist.params().take_blocks + heist.params().burial_blocks {
        println!("Take: {:?}, Challenge: {:?}", stage.send(&take), stage.send(&part.challenge));
        stage.mine(1_u32);
    }
    let mined = |transaction: &Transaction| stage.depth(transaction.compute_txid()) > 0;
    match (mined(&take), mined(&part.challenge), stage.is_unspent(lot.coin())) {
        (true, false, false) => Outcome::Stolen,
        (false, true, true) => Outcome::Challenged,
        (false, false, true) => Outcome::Untouched,
        other => panic!("taken, challenged, unspent: {other:?}"),
    }
}

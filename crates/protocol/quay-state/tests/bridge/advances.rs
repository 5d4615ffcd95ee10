//! Advances, and the attacks on them. The stranger is the lender.

use bitcoin::{Amount, FeeRate};
use keelchain::Reorg;
use quay_state::bridge::BridgeRefusal::{
    AlreadyDone, NotAdvanceable, Outdated, OverLimit, TooMany, Unknown,
};
use quay_state::bridge::{ADVANCES_MAX, AdvanceOffer, BridgeAction, BridgeRefusal, DepositStatus};
use quay_state::{Action, NetworkId, Nonce, Outcome, Refusal};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Coin, DepositTerms, RosterId, output::DepositOutput};

use crate::bridge::deposits::{minted, refund};

const LENDER: By = By::Stranger;
const FLOAT: Amount = coins(50);

fn fast() -> World {
    let mut world = World::new();
    world.open_fast(FLOAT);
    world
}

/// A deposit with one confirmation, whose Sweep is in the mempool.
fn ready() -> (World, Coin) {
    let mut world = fast();
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    (world, deposit)
}

fn advanced() -> (World, Coin) {
    let (mut world, deposit) = ready();
    world.advance(&[deposit]).unwrap();
    (world, deposit)
}

fn paid(world: &World, deposit: Coin) -> Amount {
    world.row(deposit).advance.unwrap().paid
}

fn balances(world: &World) -> [Amount; 2] {
    [By::User, LENDER].map(|by| world.balance(by))
}

/// It must land in a block, and change nothing there but its sender's fee.
#[track_caller]
fn assert_refused(world: &mut World, offer: AdvanceOffer, why: BridgeRefusal) {
    let ([user, lender], fee) =
        (balances(world), world.state.rules().fee * offer.deposits.len().max(1) as u64);
    assert_eq!(world.ask(LENDER, BridgeAction::Advance(offer)), Err(why));
    assert_eq!(balances(world), [user, lender - fee]);
}

fn double_spend(world: &mut World, deposit: Coin, depth: u32) {
    world.reorg(Reorg { depth, drop: vec![deposit.outpoint.txid], ..Reorg::default() });
}

#[test]
fn the_depositor_is_paid_at_once_and_the_lender_gets_the_mint() {
    let (mut world, deposit) = ready();
    let ([user, lender], owed) = (balances(&world), world.state.owed());
    world.advance(&[deposit]).unwrap();
    let (paid, fee) = (paid(&world, deposit), world.state.rules().fee);
    assert_eq!(balances(&world), [user + paid, lender - paid - fee]);
    assert_eq!(world.state.owed(), owed, "nothing is minted early");
    world.mine(6);
    let minted = minted(&world, deposit);
    assert_eq!(minted - paid, Amount::from_sat(24_000), "20 millionths for each of 6 blocks");
    assert_eq!(balances(&world), [user + paid, lender - paid - fee + minted]);
    assert!(world.state.advanced.is_empty());
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn the_fee_falls_with_each_confirmation() {
    let (mut world, deposit) = ready();
    world.mine(5);
    world.advance(&[deposit]).unwrap();
    world.mine(1);
    assert_eq!(minted(&world, deposit) - paid(&world, deposit), Amount::from_sat(4_000));
}

#[test]
fn a_deposit_is_not_advanced_unasked_nor_before_its_graphs_are_stored() {
    let mut world = World::new();
    world.open().unwrap();
    let [unasked] = world.deposit([coins(2)]);
    world.sweep(unasked);
    world.open_fast(FLOAT);
    let [unsigned] = world.deposit([coins(2)]);
    for deposit in [unasked, unsigned] {
        let offer = world.advance_offer(&[deposit]);
        assert_refused(&mut world, offer, NotAdvanceable);
    }
    world.sweep(unsigned);
    world.advance(&[unsigned]).unwrap();
}

#[test]
fn an_offer_is_taken_whole_or_not_at_all() {
    let mut world = fast();
    let [small, large] = world.deposit([coins(2), FLOAT]);
    world.sweep(small);
    let offer = world.advance_offer(&[small, small]);
    assert_refused(&mut world, offer, AlreadyDone);
    let offer = world.advance_offer(&[small; ADVANCES_MAX + 1]);
    assert_refused(&mut world, offer, TooMany);
    let offer = AdvanceOffer { sweep_fee_each: coins(1), ..world.advance_offer(&[small]) };
    assert_refused(&mut world, offer, Outdated);
    let both = BridgeAction::Advance(world.advance_offer(&[small, large]));
    let outcome = world.request(LENDER, world.state.rules().fee * 2, both.into());
    assert!(matches!(outcome, Outcome::Refused(Refusal::Overdraft { .. })));
    assert!(world.row(small).advance.is_none());
}

#[test]
fn a_limit_counts_every_lenders_advances_on_the_block() {
    let mut world = fast();
    let [first, second] = world.deposit([coins(6), coins(6)]);
    world.sweep(first);
    let limited = |it| AdvanceOffer { limit: coins(10), ..world.advance_offer(&[it]) };
    let [rivals, own] = [first, second].map(limited);
    world.ask(By::User, BridgeAction::Advance(rivals)).unwrap();
    assert_refused(&mut world, own, OverLimit);
}

#[test]
fn two_lenders_cannot_take_one_deposit() {
    let (mut world, deposit) = ready();
    let offer = world.advance_offer(&[deposit]);
    world.ask(By::User, BridgeAction::Advance(offer.clone())).unwrap();
    assert_refused(&mut world, offer, AlreadyDone);
}

#[test]
fn a_refund_after_an_advance_costs_the_lender_and_not_the_vault() {
    let mut world = fast();
    let [deposit] = world.deposit([coins(2)]);
    let _withheld = world.sign_plan(world.plan_of(deposit));
    world.advance(&[deposit]).unwrap();
    let before = balances(&world);
    world.mine(48);
    refund(&mut world, deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Refunded { .. }));
    assert_eq!((balances(&world), world.margin()), (before, Some(Amount::ZERO)));
}

#[test]
fn an_address_opened_so_late_that_a_refund_could_race_gets_no_advance() {
    let mut world = World::new();
    world.fast = true;
    let [deposit] = world.deposit([coins(2)]);
    world.mine(6);
    world.open_fast(FLOAT);
    world.learn();
    world.sweep(deposit);
    assert!(world.row(deposit).fast);
    assert_eq!(world.advance(&[deposit]), Err(NotAdvanceable));
}

#[test]
fn a_deposit_that_queued_for_its_sweep_is_advanced_once_that_is_mined_unless_its_refund_is_near() {
    for (confirmations, verdict) in [(16, Ok(())), (17, Err(NotAdvanceable))] {
        let mut world = fast();
        let [deposit] = world.deposit([coins(2)]);
        world.time_ms += 60_000;
        world.mine(confirmations - 2);
        world.sweep(deposit);
        assert_eq!(world.advance(&[deposit]), Err(NotAdvanceable));
        world.mine(1);
        assert_eq!(world.advance(&[deposit]).map(drop), verdict);
        world.mine(5);
        let fee = world.row(deposit).advance.map(|it| minted(&world, deposit) - it.paid);
        assert_eq!(fee, verdict.ok().map(|()| Amount::from_sat(20_000)), "it saves 5 blocks");
    }
}

#[test]
fn an_advance_outlives_a_sweep_that_a_neighbours_double_spend_voids() {
    let mut world = fast();
    let [deposit, neighbour] = world.deposit([coins(2), coins(1)]);
    let first = world.plan_of(deposit);
    world.sweep(deposit);
    world.advance(&[deposit]).unwrap();
    let [user, lender] = balances(&world);
    double_spend(&mut world, neighbour, 1);
    world.mine(2);
    assert_ne!(world.plan_of(deposit), first);
    world.sweep(deposit);
    world.mine(6);
    assert_eq!(balances(&world), [user, lender + minted(&world, deposit)]);
}

#[test]
fn an_old_address_gets_no_advance_even_in_a_sweep_that_needs_todays_keys() {
    let mut world = fast();
    world.rotate(0);
    world.open_fast(coins(1));
    let outputs = [RosterId(0), world.state.roster_id()].map(|roster| {
        DepositOutput::new(world.state.context(roster).unwrap(), &world.terms()).holding(coins(2))
    });
    let outpoints = world.keelchain.faucet(&outputs).unwrap();
    world.mine(1);
    let [old, new] = [0, 1].map(|nth| Coin { outpoint: outpoints[nth], value: coins(2) });
    assert_eq!(world.plan_of(old), world.plan_of(new));
    world.sweep(old);
    assert_eq!(world.advance(&[old]), Err(NotAdvanceable));
    world.advance(&[new]).unwrap();
}

#[test]
fn a_deposit_in_the_mempool_gets_no_advance() {
    let (mut world, mined) = ready();
    let output = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(2));
    let deposits = world.keelchain.faucet(&[output]).unwrap();
    world.pass();
    let offer = AdvanceOffer { deposits, ..world.advance_offer(&[mined]) };
    assert_refused(&mut world, offer, Unknown);
}

#[test]
fn a_deposit_that_a_reorg_mines_again_repays_its_lender_and_counts_against_its_new_block() {
    let (mut world, deposit) = advanced();
    let [user, lender] = balances(&world);
    world.mine(1);
    world.reorg(Reorg { depth: 2, ..Reorg::default() });
    world.mine(1);
    let block = world.row(deposit).mined.unwrap();
    assert_eq!(world.state.advanced_on(block), paid(&world, deposit));
    world.mine(7);
    assert_eq!(balances(&world), [user, lender + minted(&world, deposit)]);
}

#[test]
fn a_double_spend_costs_the_lender_alone_though_the_coins_were_withdrawn_at_once() {
    let (mut world, deposit) = advanced();
    let lender = world.balance(LENDER);
    let id = world.withdraw(world.balance(By::User) - coins(1));
    double_spend(&mut world, deposit, 1);
    let funding = world.operator_coin(0);
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    world.send(&payout);
    world.mine(10);
    assert_eq!((world.balance(LENDER), world.margin()), (lender, Some(Amount::ZERO)));
    assert!(world.row(deposit).mined.is_none() && world.state.advanced.is_empty());
}

#[test]
fn a_double_spend_costs_the_lender_its_advance_and_nobody_else_anything() {
    let (mut world, deposit) = advanced();
    let before = balances(&world);
    double_spend(&mut world, deposit, 1);
    world.mine(60);
    assert!(before[1] < FLOAT - coins(1));
    assert_eq!((balances(&world), world.margin()), (before, Some(Amount::ZERO)));
}

#[test]
fn an_offer_that_a_leader_holds_until_after_a_reorg_is_refused() {
    let (mut world, deposit) = ready();
    let held = world.advance_offer(&[deposit]);
    world.reorg(Reorg { depth: 1, remine: true, ..Reorg::default() });
    assert_refused(&mut world, held, Outdated);
}

#[test]
fn an_empty_account_opens_both_addresses_for_nothing_and_no_replay_changes_either() {
    let (mut world, by) = (World::with(|settings| settings.addresses_max = 2), By::Stranger);
    let openings = [true, false].map(|fast| {
        let terms = DepositTerms { account: by.key().id().0, fast, ..world.terms() };
        let opening = BridgeAction::open(RosterId(0), terms).into();
        (terms, by.key().sign(NetworkId([0; 32]), Nonce(0), Amount::ZERO, opening))
    });
    for (_, request) in openings.iter().cycle().take(6) {
        assert_eq!(world.state.admit(request), Ok(()));
        world.land(vec![request.clone()]);
    }
    for (terms, _) in openings {
        let address = DepositOutput::new(&world.cast.context, &terms).script_pubkey().into();
        let deposit = world.fund(address, coins(1));
        assert_eq!(world.row(deposit).fast, terms.fast);
    }
}

#[test]
fn an_earlier_releases_fast_opening_is_rejected_and_says_what_to_send() {
    let mut world = World::new();
    let (roster, refund_key) = (RosterId(0), world.terms().refund_key);
    let refusal = world.ask(By::User, BridgeAction::OpenAddress { roster, refund_key, fast: true });
    assert!(refusal.unwrap_err().to_string().contains("open_address_with"));
    assert!(world.state.addresses.is_empty());
}

#[test]
fn offers_are_charged_to_the_blocks_budget_even_if_they_are_refused() {
    let (world, deposit) = ready();
    let action = Action::from(BridgeAction::Advance(world.advance_offer(&[deposit; ADVANCES_MAX])));
    let slot = quay_state::Slot::new(quay_state::QuayHeight(99), world.time_ms, world.proposer);
    let mut block = quay_state::Execution::begin(&world.state, slot, None).unwrap();
    let fee = world.state.rules().fee * ADVANCES_MAX as u64;
    let sign = |nonce| LENDER.key().sign(NetworkId([0; 32]), Nonce(nonce), fee, action.clone());
    let error = (1_000..1_100).find_map(|nonce| block.apply(&sign(nonce)).err());
    assert_eq!(error, Some(quay_state::InvalidBody::OverBudget));
}

#[test]
fn a_deposit_that_is_mined_again_after_its_history_has_ended_repays_its_lender() {
    let mut world = World::with(|settings| settings.history_blocks = 49);
    world.open_fast(FLOAT);
    let [deposit, neighbour] = world.deposit([coins(2), coins(1)]);
    let _spoilt = world.sign_plan(world.plan_of(deposit));
    world.advance(&[deposit]).unwrap();
    let (txid, bribe) = (deposit.outpoint.txid, coins(1).to_signed().unwrap());
    world.keelchain.prioritise(txid, -bribe).unwrap();
    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    world.mine(2);
    world.sweep(neighbour);
    world.mine(49);
    let [user, lender] = balances(&world);
    world.keelchain.prioritise(txid, bribe).unwrap();
    world.mine(1);
    world.sweep(deposit);
    world.mine(6);
    assert_eq!(balances(&world), [user, lender + minted(&world, deposit)]);
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

/// Its lender counts on the time that a Refund must wait, and that starts again with its new block.
#[test]
fn a_deposit_that_is_mined_again_late_is_not_forgotten_by_the_date_of_its_first_block() {
    let mut world = World::with(|settings| settings.history_blocks = 49);
    let report = |world: &mut World, rate| {
        for seat in world.state.sequencers().collect::<Vec<_>>() {
            world.ask(world.holder(seat), BridgeAction::ReportFeeRate(rate)).unwrap();
        }
    };
    world.open_fast(FLOAT);
    report(&mut world, FeeRate::from_sat_per_vb_u32(1_000));
    let [deposit] = world.deposit([Amount::from_sat(100_000)]);
    (0..44).for_each(|_| world.reorg(Reorg { depth: 1, ..Reorg::default() }));
    world.mine(7);
    assert!(world.row(deposit).plans.is_empty(), "fees are too high for it");
    report(&mut world, RATE);
    world.mine(1);
    world.sweep(deposit);
    world.mine(6);
    assert!(minted(&world, deposit) > Amount::ZERO);
}

#[test]
fn an_advanced_deposit_that_comes_back_late_and_is_refunded_is_written_off_and_leaves_no_row() {
    let mut world = World::with(|settings| settings.history_blocks = 49);
    world.open_fast(FLOAT);
    let [deposit, neighbour] = world.deposit([coins(2), coins(1)]);
    let _spoilt = world.sign_plan(world.plan_of(deposit));
    world.advance(&[deposit]).unwrap();
    let (txid, bribe) = (deposit.outpoint.txid, coins(1).to_signed().unwrap());
    world.keelchain.prioritise(txid, -bribe).unwrap();
    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    world.mine(2);
    world.sweep(neighbour);
    world.mine(49);
    world.join();
    world.keelchain.prioritise(txid, bribe).unwrap();
    world.mine(120);
    assert!(world.row(deposit).mined.is_some() && world.state.lender_losses.is_empty());
    crate::bridge::deposits::refund(&mut world, deposit);
    world.mine(6);
    assert!(world.state.advanced.is_empty() && !world.state.lender_losses.is_empty());
    world.mine(300);
    assert!(!world.state.deposits.contains(&deposit.outpoint));
}

/// Its first Sweep is signed but held back, and the lender prices it by the second, which is dearer.
#[test]
fn a_depositor_gets_back_what_an_advance_deducted_for_a_dearer_sweep_than_was_buried() {
    let mut world = fast();
    let [deposit] = world.deposit([coins(2)]);
    let cheap = world.sign_plan(world.plan_of(deposit));
    for seat in world.state.sequencers().collect::<Vec<_>>() {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(100));
        world.ask(world.holder(seat), report).unwrap();
    }
    world.time_ms += 60_000;
    world.mine(1);
    world.sign_plan(world.plan_of(deposit));
    let quote = world.state.advance_quote(&deposit.outpoint).unwrap();
    let (advanced, earned, deducted) = (quote.paid, quote.fee, quote.plan.fee_each);
    let [user, lender] = balances(&world);
    world.advance(&[deposit]).unwrap();
    world.send(&cheap);
    world.mine(6);

    let minted = minted(&world, deposit);
    assert!(coins(2) - minted < deducted && minted - earned > advanced);
    assert_eq!(paid(&world, deposit), advanced, "an advance is final");
    assert_eq!(
        balances(&world),
        [user + minted - earned, lender + earned - world.state.rules().fee]
    );
    assert!(world.state.advance_fees.is_empty() && world.state.advanced.is_empty());
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn the_lender_gets_the_mint_of_what_an_unsweep_returns_and_the_depositor_is_paid_once() {
    for is_address_closed in [false, true] {
        let mut world = World::with(|settings| settings.addresses_max = 2);
        world.open_fast(FLOAT);
        let [advanced, plain] = world.deposit([coins(5), coins(3)]);
        let withheld = world.sign_plan(world.plan_of(advanced));
        world.advance(&[advanced]).unwrap();
        for _ in 0..11 {
            world.time_ms += 60_000;
            world.mine(100);
        }
        world.store_unsweeps(0);
        world.send(&withheld);
        world.mine(6);
        for nth in (0..4).filter(|_| is_address_closed) {
            let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
            let opening =
                BridgeAction::OpenAddress { roster: RosterId(0), refund_key, fast: false };
            world.ask(By::Operator(0), opening).unwrap();
            let terms = tx_graph::DepositTerms::new(By::Operator(0).key().id().0, refund_key);
            let address = DepositOutput::new(&world.cast.context, &terms);
            let other = world.fund(address.script_pubkey().into(), coins(1));
            world.sweep(other);
        }
        let (_, overdue) = world.state.unsweeps.iter().next().unwrap();
        let (unsweep, had) =
            (world.state.signed_unsweep(overdue).unwrap(), world.balance(By::User));
        let [advanced, plain] = [advanced, plain].map(|old| {
            let is_its =
                |it: &bitcoin::TxOut| (old.value - coins(1)..old.value).contains(&it.value);
            let vout = unsweep.output.iter().position(is_its).unwrap();
            let outpoint = bitcoin::OutPoint::new(unsweep.compute_txid(), vout as u32);
            Coin { outpoint, value: unsweep.output[vout].value }
        });
        world.send(&unsweep);
        world.mine(1);
        if is_address_closed {
            world.mine(10);
            assert!(!world.state.deposits.contains(&advanced.outpoint));
            world.open().unwrap();
            world.learn();
        }
        world.sweep(advanced);
        assert!(world.advance(&[advanced]).is_err(), "it is advanced a second time");
        world.mine(6);
        assert_eq!(world.balance(By::User), had + minted(&world, plain));
        assert!(world.balance(LENDER) > FLOAT - coins(1) / 100);
    }
}

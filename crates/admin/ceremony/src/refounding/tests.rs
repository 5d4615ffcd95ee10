#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid};
use keelchain::Reorg;
use quay_state::bridge::{Approval, BridgeAction, LotId, Member, View};
use quay_state::{Action, NetworkId, State};
use testkit::world::{BOND, By, OPENING_BALANCE, RATE, Size, World, coins};
use tx_graph::{Claimant, OperatorId, Redeem};

use super::chain::Chain;
use super::moves::{Move, Signatures, complete};
use super::old_bridge::OldBridge;
use super::predecessor::Predecessor;
use super::settlement::Settlement;

/// More than the fees of any test, and less than any of its payments.
const FEES_MAX: Amount = Amount::from_sat(5_000_000);

impl Chain for World {
    async fn mined(&self, txid: Txid) -> anyhow::Result<Option<(u32, Transaction)>> {
        let found = self.keelchain.chain().transaction(&txid);
        Ok(found.map(|it| (it.height, it.transaction.body.clone())))
    }

    async fn spender(&self, outpoint: OutPoint) -> anyhow::Result<Option<(u32, Transaction)>> {
        let found = self.keelchain.chain().spender(&outpoint);
        Ok(found.map(|it| (it.height, it.transaction.body.clone())))
    }
}

fn world() -> World {
    let mut world = World::new();
    world.must_be_solvent = false;
    world.open().unwrap();
    world
}

/// Where things stand. The world's own state is the one kept.
async fn settle(
    world: &World,
    others: &[State],
    lost: &[Transaction],
    has_seal: bool,
) -> Settlement {
    let old = OldBridge::new([std::slice::from_ref(&world.state), others].concat()).unwrap();
    let new = testkit::Cast::new(2, 1, 0).unwrap();
    let script = new.context.escape_output().script_pubkey();
    Settlement::of(&old, &deed(lost, has_seal), (script, None), world).await.unwrap()
}

fn deed(lost: &[Transaction], has_seal: bool) -> Predecessor {
    Predecessor {
        network: NetworkId([0; 32]),
        blocks: Vec::new(),
        lost: lost.to_vec(),
        stray_lots: Vec::new(),
        top_ups: Vec::new(),
        rescuers: Vec::from_iter(has_seal.then_some(OperatorId(0))),
        fee_rate: RATE,
        gift: Amount::ZERO,
        cut_off: None,
    }
}

/// Moves the vault with the seal, and closes the books.
async fn refound(world: &mut World, others: &[State], lost: Vec<Transaction>) -> Settlement {
    let forecast = settle(world, others, &lost, true).await;
    let keys = world.cast.operators.iter().chain(&world.cast.sequencers);
    let signed = Vec::from_iter(keys.map(|it| Signatures::make(it, forecast.pending()).unwrap()));
    forecast.pending().for_each(|it| world.send(&complete(it, &it.drafts[0], &signed).unwrap()));
    world.keelchain.mine(world.time_ms);
    let settled = settle(world, others, &lost, true).await;
    assert_eq!(settled.pending().count() + settled.stranded.len(), 0);
    assert_eq!(settled.shares.opening_balances, forecast.shares.opening_balances);
    settled
}

#[track_caller]
fn assert_has(settled: &Settlement, who: By, expected: Amount) {
    let got = settled.shares.opening_balances.get(&who.key().id()).copied().unwrap_or_default();
    assert!(got.max(expected) - got.min(expected) < FEES_MAX, "{got}, and not {expected}");
}

/// A sealed Payout by operator 1 of a new withdrawal, not yet sent.
fn payout(world: &mut World, amount: Amount) -> Transaction {
    let (id, funding) = (world.withdraw(amount), world.operator_coin(1));
    world.mine(1);
    world.payout(1, world.batch_of(id), funding).unwrap()
}

/// Has `play` happen on another side of a fork, and returns that side's state.
fn on_another_side(world: &mut World, play: impl FnOnce(&mut World)) -> State {
    let kept = world.state.clone();
    play(world);
    world.view = View::starting_at(kept.first_needed_block());
    let other = std::mem::replace(&mut world.state, kept);
    world.follow();
    world.learn();
    other
}

#[tokio::test]
async fn crossings_that_are_mined_after_the_halt_count_once_and_the_rest_can_never_be() {
    let mut world = world();
    let (mined, withheld) = (payout(&mut world, coins(7)), payout(&mut world, coins(20)));
    let [deposit] = world.deposit([coins(3)]);
    world.sweep(deposit);
    world.send(&mined);
    world.keelchain.mine(world.time_ms);
    world.keelchain.clone().submit(withheld.clone()).unwrap();
    let settled = refound(&mut world, &[], Vec::new()).await;
    assert_has(&settled, By::User, OPENING_BALANCE - coins(7) + coins(3));
    assert_has(&settled, By::Operator(1), BOND + coins(7));
    let listed = Vec::from_iter(settled.crossings.iter().map(|it| (it.ending, it.id.clone())));
    let returned = world.state.withdrawals.iter().next_back().unwrap().0.0.to_string();
    assert_eq!(
        listed,
        [("deposit_minted", deposit.outpoint.to_string()), ("withdrawal_returned", returned)]
    );
    assert!(world.keelchain.submit(withheld).is_err(), "a returned withdrawal was paid too");
}

#[tokio::test]
async fn a_released_lot_repays_its_operator_once_whether_its_take_or_its_move_wins() {
    for (is_taken, credit) in [(true, coins(2)), (false, coins(12))] {
        let mut world = world();
        let receipt = world.earn(1, coins(12));
        let (graph, claim) = world.claim(1, LotId(0));
        let release = world.release(1, LotId(0), &[receipt]).unwrap();
        world.keelchain.submit_package(vec![claim, release]).unwrap();
        world.mine_with_sequencers(36);
        if is_taken {
            world.take(LotId(0), &graph);
            world.keelchain.mine(world.time_ms);
        }
        let settled = refound(&mut world, &[], Vec::new()).await;
        assert_has(&settled, By::Operator(1), BOND + credit);
        assert_has(&settled, By::User, OPENING_BALANCE - coins(12));
    }
}

#[tokio::test]
async fn an_undone_mint_that_was_spent_falls_on_bonds_and_then_on_everyone() {
    let mut world = world();
    let [deposit] = world.deposit([coins(100)]);
    let sweep = world.sign_plan(world.plan_of(deposit));
    world.send(&sweep);
    world.mine(6);
    let fee = world.state.rules().fee;
    world.request(By::User, fee, Action::transfer(By::Stranger.key().id(), coins(195)));
    let rest = world.balance(By::User) - fee;
    world.request(By::User, fee, Action::transfer(By::Sequencer(3).key().id(), rest));
    world.reorg(Reorg { depth: 6, drop: vec![sweep.compute_txid()], ..Reorg::default() });
    let settled = refound(&mut world, &[], vec![sweep]).await;
    assert_eq!(settled.shares.shortfall.bonds, BOND * 4);
    assert_has(&settled, By::Stranger, coins(150));
    assert_has(&settled, By::Sequencer(3), coins(50));
}

#[tokio::test]
async fn an_undone_payout_earns_nothing_and_a_rival_that_took_its_place_does() {
    for has_rival in [false, true] {
        let mut world = world();
        let id = world.withdraw(coins(5));
        let funding = [1, 2].map(|operator| (operator, world.operator_coin(operator)));
        let [first, rival] =
            funding.map(|(by, coin)| world.payout(by, world.batch_of(id), coin).unwrap());
        world.send(&first);
        world.mine(6);
        let (drop, conflicts) =
            (vec![first.compute_txid()], Vec::from_iter(has_rival.then_some(rival)));
        world.reorg(Reorg { depth: 6, drop, conflicts, remine: false });
        let settled = refound(&mut world, &[], vec![first]).await;
        let paid = coins(5) * u64::from(has_rival);
        assert_has(&settled, By::User, OPENING_BALANCE - paid);
        assert_has(&settled, By::Operator(1), BOND);
        assert_has(&settled, By::Operator(2), BOND + paid);
    }
}

#[tokio::test]
async fn an_undone_payouts_share_for_stakes_is_taken_back_from_the_operator_that_got_it() {
    for has_rival in [false, true] {
        let size = Size { lots: vec![coins(500); 4], lanes: 3, stake_outputs: 32 };
        let cast = testkit::Cast::new(4, 4, 0).unwrap();
        let mut world = World::sized(cast, |settings| settings.stake_stock_min = 48, &size);
        world.must_be_solvent = false;
        let script = world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
        world.fund(script, world.state.fronting_price(OperatorId(0), 2).unwrap());
        world.mine(6);
        let id = world.withdraw(coins(250));
        let funding = [1, 2].map(|operator| (operator, world.operator_coin(operator)));
        let [first, rival] =
            funding.map(|(by, coin)| world.payout(by, world.batch_of(id), coin).unwrap());
        let escrow = world.state.batches.get(&world.batch_of(id)).unwrap().escrow();
        world.send(&first);
        world.mine(6);
        assert!(world.balance(By::Operator(0)) > Amount::ZERO, "the Payout gave no share");
        let (drop, conflicts) =
            (vec![first.compute_txid()], Vec::from_iter(has_rival.then_some(rival)));
        world.reorg(Reorg { depth: 6, drop, conflicts, remine: false });

        // The moves' fees fall on all bonds alike, so an operator that took no part is the measure.
        let balances = refound(&mut world, &[], vec![first]).await.shares.opening_balances;
        let [repaid, payer, rival, bystander] =
            [0, 1, 2, 3].map(|id| balances[&By::Operator(id).key().id()]);
        assert_eq!([repaid, payer], [bystander; 2]);
        assert_eq!(rival, bystander + escrow * u64::from(has_rival));
    }
}

#[tokio::test]
async fn the_lots_of_an_undone_migration_are_found_though_no_state_lists_them() {
    let mut world = world();
    let rotated_to = world.rotate(3);
    let (_, migration) = world.signed_migration(rotated_to);
    world.send(&migration);
    world.mine(6);
    world.reorg(Reorg { depth: 6, drop: vec![migration.compute_txid()], ..Reorg::default() });
    let settled = refound(&mut world, &[], vec![migration]).await;
    assert_has(&settled, By::User, OPENING_BALANCE);
    assert_has(&settled, By::Operator(0), BOND);
}

#[tokio::test]
async fn another_sides_deposits_payouts_and_takes_count_once() {
    let mut world = world();
    let earned_before = world.earn(2, coins(10));
    let other = on_another_side(&mut world, |world| {
        let [deposit] = world.deposit([coins(3)]);
        world.sweep(deposit);
        world.earn(1, coins(30));
        world.claim_and_take(2, LotId(0), earned_before);
    });
    assert!(world.state.has_rogue_seal());
    let settled = refound(&mut world, &[other], Vec::new()).await;
    assert_has(&settled, By::User, OPENING_BALANCE - coins(40) + coins(3));
    assert_has(&settled, By::Operator(1), BOND + coins(30));
    assert_has(&settled, By::Operator(2), BOND);
}

#[tokio::test]
async fn an_operator_that_fronts_its_own_double_spend_takes_nothing_from_the_others() {
    let mut world = world();
    let other = on_another_side(&mut world, |world| _ = world.earn(1, coins(100)));
    let fee = world.state.rules().fee;
    world.request(By::User, fee, Action::transfer(By::Stranger.key().id(), OPENING_BALANCE - fee));
    let settled = refound(&mut world, &[other], Vec::new()).await;
    assert_has(&settled, By::Stranger, OPENING_BALANCE);
    (0..4).for_each(|id| assert_has(&settled, By::Operator(id), BOND));
    assert!(settled.shares.shortfall.unbacked_credit > coins(100));
}

#[tokio::test]
async fn a_deposit_that_another_side_minted_long_before_its_halt_is_kept() {
    let mut world = World::with(|settings| settings.finished_blocks = 12);
    world.open().unwrap();
    let other = on_another_side(&mut world, |world| {
        let [deposit] = world.deposit([coins(3)]);
        world.sweep(deposit);
        world.mine(20);
    });
    assert_has(&refound(&mut world, &[other], Vec::new()).await, By::User, coins(163));
}

#[tokio::test]
#[should_panic(expected = "160 BTC, and not 130 BTC")] // Known issue N750.
async fn a_withdrawal_that_another_side_paid_long_before_its_halt_is_charged_for() {
    let mut world = World::with(|settings| settings.finished_blocks = 12);
    let other = on_another_side(&mut world, |world| {
        world.earn(1, coins(30));
        world.mine(20);
    });
    let settled = refound(&mut world, &[other], Vec::new()).await;
    let [(_, unbacked)] = settled.unattributed[..] else { panic!("the Payout is not named") };
    assert_eq!(unbacked, settled.shares.owed.unbacked_credit);
    assert_has(&settled, By::User, coins(130));
}

#[tokio::test]
async fn a_side_that_has_seen_a_rogue_seal_keeps_its_last_crossings_for_the_refounding() {
    let mut world = World::with(|settings| settings.finished_blocks = 12);
    world.open().unwrap();
    let other = on_another_side(&mut world, |world| {
        let [deposit] = world.deposit([coins(3)]);
        world.sweep(deposit);
        world.earn(1, coins(30));
        let baton = world.state.lanes.iter().next().unwrap().1.baton;
        let rogue = tx_graph::Void { baton, fee_rate: RATE }.draft(&world.cast.context).unwrap();
        world.send(&world.cast.seal(rogue).unwrap().finish().unwrap());
        world.mine(30);
    });
    let settled = refound(&mut world, &[other], Vec::new()).await;
    assert_has(&settled, By::User, OPENING_BALANCE + coins(3) - coins(30));
    assert_has(&settled, By::Operator(1), BOND + coins(30));
}

#[tokio::test]
async fn a_withheld_sweep_keeps_the_books_open_until_it_is_mined() {
    let mut world = world();
    let [deposit] = world.deposit([coins(3)]);
    let withheld = world.sign_plan(world.plan_of(deposit));
    assert!(settle(&world, &[], &[], true).await.unrefunded.contains(&deposit.outpoint));
    world.send(&withheld);
    world.keelchain.mine(world.time_ms);
    assert!(settle(&world, &[], &[], true).await.unrefunded.is_empty());
}

#[tokio::test]
async fn without_the_seal_a_lot_outlasts_two_vetoes_and_the_third_puts_it_in_the_shortfall() {
    for (vetoes, lost) in [(2, coins(0)), (3, coins(10))] {
        let mut world = world();
        let forecast = settle(&world, &[], &[], false).await;
        let keys = world.cast.operators.iter().chain(&world.cast.sequencers[..2]);
        let signed =
            Vec::from_iter(keys.map(|it| Signatures::make(it, forecast.pending()).unwrap()));
        let mut transactions = Vec::new();
        for of in forecast.pending() {
            transactions.extend(of.drafts.iter().map(|it| complete(of, it, &signed).unwrap()));
        }
        let graphs = world.state.escape_graphs(world.state.lots.get(&LotId(0)).unwrap()).unwrap();
        let covenants = &world.state.graphs.get(&LotId(0)).unwrap().escapes;
        for (graph, signatures) in graphs.iter().zip(covenants).take(vetoes) {
            transactions.push(world.signed(graph.veto(signatures).unwrap(), 0).finish().unwrap());
        }
        for _ in 0..90 {
            transactions.retain(|it| world.keelchain.submit(it.clone()).is_err());
            world.keelchain.mine(world.time_ms);
        }
        let settled = settle(&world, &[], &[], false).await;
        assert_eq!(settled.pending().count(), 0);
        assert_eq!(settled.stranded.iter().map(|it| it.0.value).sum::<Amount>(), lost);
        assert_has(&settled, By::Operator(0), BOND - lost / 4);
    }
}

/// How many lots can't be moved by two of the four sequencers and the first `operators`.
async fn lots_frozen_without_the_seal(world: &World, operators: usize) -> usize {
    let forecast = settle(world, &[], &[], false).await;
    let keys = world.cast.operators[..operators].iter().chain(&world.cast.sequencers[..2]);
    let signed = Vec::from_iter(keys.map(|it| Signatures::make(it, forecast.pending()).unwrap()));
    let stuck = forecast.pending();
    let stuck = stuck.filter(|of| of.drafts.iter().any(|it| complete(of, it, &signed).is_none()));
    stuck.count() + forecast.stranded.len()
}

#[tokio::test]
#[should_panic(expected = "lots are frozen: 3")] // Known issue N600.
async fn without_the_seal_one_missing_operator_freezes_no_lot() {
    assert_eq!(lots_frozen_without_the_seal(&world(), 4).await, 0, "the control");
    let frozen = lots_frozen_without_the_seal(&world(), 3).await;
    assert!(frozen == 0, "lots are frozen: {frozen}");
}

#[tokio::test]
#[should_panic(expected = "lots are frozen: 1")] // Known issue N600.
async fn nor_does_an_earlier_ejection() {
    let mut world = world();
    let (_, claim) = world.claim(3, LotId(0));
    world.mine_alone(&claim);
    world.mine(6);
    assert_eq!(lots_frozen_without_the_seal(&world, 4).await, 0, "the control");
    let [deposit] = world.deposit([coins(3)]);
    world.sweep(deposit);
    world.mine(6);
    let frozen = lots_frozen_without_the_seal(&world, 4).await;
    assert!(frozen == 0, "lots are frozen: {frozen}");
}

#[test]
#[should_panic(expected = "a bridge with the veto on can't be refounded")] // Known issue N601.
fn a_bridge_with_the_veto_on_can_be_refounded() {
    let world = World::of(testkit::Cast::new(4, 4, 1).unwrap(), |_| {});
    OldBridge::new(vec![world.state]).unwrap();
}

#[tokio::test]
async fn a_redeem_that_is_mined_after_the_halt_is_charged_for_whatever_its_fee() {
    let mut world = world();
    let receipt = world.earn(1, coins(12));
    world.leave_out(1, LotId(0));
    let fee_rate = FeeRate::from_sat_per_vb_u32(40_000);
    let redeem = Redeem { fee_rate, ..World::redeem_terms(1, &[receipt]) };
    let draft = world.state.redeem_draft(world.state.lots.get(&LotId(0)).unwrap(), &redeem);
    let approval = Approval::Redeem { operator: redeem.operator, txid: draft.unwrap().txid() };
    world.ask(By::Operator(1), BridgeAction::Redeem { lot: LotId(0), redeem }).unwrap();
    world.send(&world.signed(world.sealed(approval).remove(0), 1).finish().unwrap());
    world.keelchain.mine(world.time_ms);
    let settled = refound(&mut world, &[], Vec::new()).await;
    assert_has(&settled, By::Operator(0), BOND);
    assert_has(&settled, By::Operator(1), BOND + coins(2));
}

#[tokio::test]
async fn so_is_a_prompt_take() {
    let mut world = world();
    let (lot, receipt) = (LotId(0), world.earn(1, coins(12)));
    let (_, claim) = world.claim(1, lot);
    let release = world.release(1, lot, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(6);
    // This step pays over a hundredth of the lot.
    let approval = Approval::PromptTake { lot, operator: OperatorId(1), fee_step: 30 };
    world.send(&world.signed(world.sealed(approval).remove(0), 1).finish().unwrap());
    world.keelchain.mine(world.time_ms);
    let settled = refound(&mut world, &[], Vec::new()).await;
    assert_has(&settled, By::Operator(0), BOND);
    assert_has(&settled, By::Operator(1), BOND + coins(2));
}

#[tokio::test]
async fn another_sides_take_is_charged_for_wherever_it_paid_the_lot() {
    let mut world = world();
    let other = on_another_side(&mut world, |world| {
        let receipt = world.earn(1, coins(90));
        world.claim_and_take(1, LotId(1), receipt);
    });
    let settled = refound(&mut world, &[other], Vec::new()).await;
    assert_has(&settled, By::User, OPENING_BALANCE - coins(90));
    assert_has(&settled, By::Operator(0), BOND);
}

#[tokio::test]
async fn so_is_its_take_of_a_lot_that_it_made_itself() {
    let mut world = world();
    let other = on_another_side(&mut world, |world| {
        let [deposit] = world.deposit([coins(8)]);
        world.sweep(deposit);
        let (lot, _) = world.state.lots.iter().next_back().unwrap();
        let (lot, receipt) = (*lot, world.earn(1, coins(8)));
        world.claim_and_take(1, lot, receipt);
    });
    let settled = refound(&mut world, &[other], Vec::new()).await;
    (0..4).for_each(|id| assert_has(&settled, By::Operator(id), BOND));
}

#[tokio::test]
async fn an_overdue_sweep_keeps_the_books_open_too() {
    let (world, deposit, _) = with_an_overdue_sweep();
    assert!(settle(&world, &[], &[], true).await.unrefunded.contains(&deposit));
}

#[tokio::test]
async fn an_overdue_sweep_that_is_mined_after_the_halt_is_undone() {
    let (mut world, _, withheld) = with_an_overdue_sweep();
    world.send(&withheld);
    world.keelchain.mine(world.time_ms);
    let [unsweep] = settle(&world, &[], &[], true).await.unsweeps.try_into().unwrap();
    assert_eq!(unsweep.input[0].previous_output.txid, withheld.compute_txid());
    world.send(&unsweep);
    let settled = refound(&mut world, &[], Vec::new()).await;
    assert!(settled.unsweeps.is_empty());
    assert_has(&settled, By::User, OPENING_BALANCE);
}

/// A deposit, and its signed Sweep, which was held back until Quay wrote it off.
fn with_an_overdue_sweep() -> (World, OutPoint, Transaction) {
    let mut world = world();
    let [deposit] = world.deposit([coins(3)]);
    let plan = world.plan_of(deposit);
    let due = world.state.plans.get(&plan).unwrap().sweep.due().unwrap();
    let withheld = world.sign_plan(plan);
    world.mine((due + 6u32).since(world.state.tip()) as u16);
    world.store_unsweeps(0);
    assert!(!world.state.unsweeps.is_empty());
    (world, deposit.outpoint, withheld)
}

#[tokio::test]
async fn a_release_on_another_side_costs_an_operator_nothing_though_a_cheat_spent_twice() {
    let mut world = world();
    let earned_before = world.earn(2, coins(10));
    let other = on_another_side(&mut world, |world| {
        let (_, claim) = world.claim(2, LotId(0));
        let release = world.release(2, LotId(0), &[earned_before]).unwrap();
        world.keelchain.submit_package(vec![claim, release]).unwrap();
        world.earn(1, coins(100));
    });
    let (fee, stranger) = (world.state.rules().fee, By::Stranger.key().id());
    world.request(By::User, fee, Action::transfer(stranger, world.balance(By::User) - fee));
    let settled = refound(&mut world, &[other], Vec::new()).await;
    assert_has(&settled, By::Operator(2), BOND + coins(10));
}

#[tokio::test]
async fn a_lot_that_another_side_made_is_charged_for_whether_or_not_it_still_lists_it() {
    for (is_listed, has_absentee) in [(true, false), (false, true)] {
        let mut world = world();
        let other = on_another_side(&mut world, |world| {
            if has_absentee {
                (0..4).for_each(|seat| world.list(seat, &[Member::Operator(OperatorId(3))]));
            }
            let [deposit] = world.deposit([coins(8)]);
            world.sweep(deposit);
            let (lot, row) = world.state.lots.iter().next_back().unwrap();
            assert_eq!(row.signers.operators.len(), 4 - usize::from(has_absentee));
            let (lot, receipt) = (*lot, world.earn(1, coins(8)));
            let before = world.state.clone();
            world.claim_and_take(1, lot, receipt);
            if is_listed {
                world.state = before;
            }
        });
        let settled = refound(&mut world, &[other], Vec::new()).await;
        (0..4).for_each(|id| assert_has(&settled, By::Operator(id), BOND));
    }
}

/// Operator 1 has a balance of 50, and withdraws it on another side, where operator 2 fronts it. It
/// also earns and takes a lot of 90 there, before or after.
async fn with_a_takers_own_withdrawal(is_first: bool, spends_twice: bool) -> Settlement {
    let mut world = world();
    let (fee, taker) = (world.state.rules().fee, By::Operator(1));
    world.request(By::User, fee, Action::transfer(taker.key().id(), coins(50)));
    let other = on_another_side(&mut world, |world| {
        for withdraws in [is_first, !is_first] {
            if withdraws {
                let (script, fee_max) = (world.user_script(), coins(1) / 25);
                let withdraw =
                    BridgeAction::Withdraw { script, amount: coins(50) - FEES_MAX / 2, fee_max };
                world.ask(taker, withdraw).unwrap();
                let funding = world.operator_coin(2);
                world.mine(2);
                let batch = *world.state.batches.iter().next_back().unwrap().0;
                let payout = world.payout(2, batch, funding).unwrap();
                world.send(&payout);
                world.mine(6);
            } else {
                let receipt = world.earn(1, coins(90));
                world.claim_and_take(1, LotId(1), receipt);
            }
        }
    });
    if spends_twice {
        world.request(taker, fee, Action::transfer(By::Stranger.key().id(), coins(50) - fee));
    }
    refound(&mut world, &[other], Vec::new()).await
}

#[tokio::test]
async fn the_credit_that_bought_a_lot_doesnt_also_pay_for_its_takers_double_spend() {
    let settled = with_a_takers_own_withdrawal(false, true).await;
    assert_has(&settled, By::User, OPENING_BALANCE - coins(140));
    assert_has(&settled, By::Operator(0), BOND);
}

#[tokio::test]
async fn an_honest_takers_withdrawal_is_repaid_to_whoever_fronted_it() {
    for is_first in [false, true] {
        let settled = with_a_takers_own_withdrawal(is_first, false).await;
        assert_has(&settled, By::Operator(2), BOND + coins(50));
    }
}

#[tokio::test]
async fn the_stake_of_a_claim_that_was_open_goes_back_to_its_operator() {
    let mut world = world();
    let receipt = world.earn(1, coins(12));
    let (graph, claim) = world.claim(1, LotId(0));
    let release = world.release(1, LotId(0), &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(1);
    let forecast = settle(&world, &[], &[], true).await;
    let signed = [Signatures::make(&world.cast.operators[1], forecast.to_sign()).unwrap()];
    let settled = refound(&mut world, &[], Vec::new()).await;
    (0..world.state.params().stake_blocks()).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    settled.stakes.iter().for_each(|it| world.send(&complete(it, &it.drafts[0], &signed).unwrap()));
    world.keelchain.mine(world.time_ms);
    let stake = graph.claim().coin(0).unwrap();
    let (_, back) = world.spender(stake.outpoint).await.unwrap().expect("the stake is frozen");
    let wallet = world.cast.context.wallet(OperatorId(1)).unwrap();
    assert_eq!(back.output[0].script_pubkey, *wallet.script_pubkey());
    assert!(back.output[0].value > stake.value / 2);
}

#[tokio::test]
#[should_panic(expected = "9.99998290 BTC, and not 0 BTC")] // Known issue U38.
async fn a_false_claim_costs_its_bond_though_another_side_had_halted_before_it() {
    let mut world = world();
    let other = world.state.clone();
    let (_, claim) = world.claim(2, LotId(0));
    world.mine_alone(&claim);
    world.mine(8);
    assert!(world.seat(2).ejected);
    assert_has(&settle(&world, &[other], &[], true).await, By::Operator(2), Amount::ZERO);
}

/// Where things stand by `deed`, with no other side.
async fn settle_by(world: &World, deed: &Predecessor) -> Settlement {
    let old = OldBridge::new(vec![world.state.clone()]).unwrap();
    Settlement::of(&old, deed, (&new_script(), None), world).await.unwrap()
}

fn new_script() -> bitcoin::ScriptBuf {
    testkit::Cast::new(2, 1, 0).unwrap().context.escape_output().script_pubkey().into()
}

fn maker_of(world: &World, coin: tx_graph::Coin) -> Transaction {
    world.keelchain.chain().transaction(&coin.outpoint.txid).unwrap().transaction.body.clone()
}

#[tokio::test]
async fn a_fee_rate_that_is_raised_after_the_funding_costs_no_bond() {
    let (mut world, mut deed) = (world(), deed(&[], true));
    for times in [1, 10] {
        deed.fee_rate = RATE.checked_mul(times).unwrap();
        let unpaid = settle_by(&world, &deed).await;
        assert!(unpaid.check_funded().is_err(), "bonds would pay at {times} times the rate");
        let gift = world.fund(new_script(), unpaid.unfunded);
        deed.top_ups.push(maker_of(&world, gift));
        let paid = settle_by(&world, &deed).await;
        paid.check_funded().unwrap();
        assert_eq!([paid.shares.shortfall.bonds, paid.unfunded], [Amount::ZERO; 2]);
        // One lot moves at each rate.
        let keys = world.cast.operators.iter().chain(&world.cast.sequencers);
        let signed = Vec::from_iter(keys.map(|it| Signatures::make(it, paid.pending()).unwrap()));
        world.send(&complete(&paid.moves[0], &paid.moves[0].drafts[0], &signed).unwrap());
        world.keelchain.mine(world.time_ms);
    }
}

#[tokio::test]
async fn a_lender_gets_none_of_the_fee_that_a_cheaper_sweep_saved_its_depositor() {
    let mut world = world();
    world.open_fast(coins(20));
    let [deposit] = world.deposit([coins(3)]);
    let cheap = world.sign_plan(world.plan_of(deposit));
    for seat in Vec::from_iter(world.state.sequencers()) {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(100));
        world.ask(world.holder(seat), report).unwrap();
    }
    world.time_ms += 60_000;
    world.mine(1);
    world.sign_plan(world.plan_of(deposit));
    world.advance(&[deposit]).unwrap();
    world.send(&cheap);
    world.keelchain.mine(world.time_ms);
    let opening = settle(&world, &[], &[], true).await.shares.opening_balances;
    let advanced = world.balance(By::User);
    world.mine(6);
    assert!(world.balance(By::User) > advanced, "the two Sweeps cost the same");
    for who in [By::User, By::Stranger] {
        assert_eq!(opening[&who.key().id()], world.balance(who));
    }
}

#[tokio::test]
async fn the_deposits_of_a_sweep_that_no_state_knows_are_minted_as_quay_would_have() {
    let mut world = world();
    let image = world.state.clone();
    let [deposit, _] = world.deposit([coins(3), coins(4)]);
    world.sweep(deposit);
    world.mine(30);
    let lot = world.state.lots.iter().next_back().unwrap().1.output.outpoint;
    let (due, deed) =
        (world.balance(By::User), Predecessor { stray_lots: vec![lot], ..deed(&[], true) });
    let user = By::User.key().id();
    assert_eq!(settle_by(&world, &deed).await.shares.opening_balances[&user], due, "minted twice");
    world.state = image;
    let settled = settle_by(&world, &deed).await;
    assert_eq!(settled.shares.opening_balances[&user], due);
    assert!(settled.moves.iter().any(|it| it.coin.outpoint == lot));
    let sealless = settle_by(&world, &Predecessor { rescuers: Vec::new(), ..deed }).await;
    assert!(sealless.stranded.iter().any(|it| it.0.outpoint == lot), "it is lost in silence");
    assert_has(&sealless, By::User, OPENING_BALANCE);
}

#[tokio::test]
async fn abandoning_nothing_leaves_no_deposit_to_an_old_sweep() {
    let mut world = world();
    let [first, _] = world.deposit([coins(3), coins(4)]);
    world.sign_plan(world.plan_of(first));
    let settled = refound(&mut world, &[], Vec::new()).await;
    assert!(settled.check_left(coins(7) - Amount::ONE_SAT).is_err());
    settled.check_left(coins(7)).unwrap();
}

#[tokio::test]
async fn an_unswept_fee_for_a_migration_goes_back_to_its_operator() {
    let mut world = world();
    let (fee, [users]) = (world.migration_fee(1), world.deposit([coins(3)]));
    let old = OldBridge::new(vec![world.state.clone()]).unwrap();
    let scan = async |scripts: &[bitcoin::ScriptBuf]| {
        let script = |it: tx_graph::Coin| {
            maker_of(&world, it).output[it.outpoint.vout as usize].script_pubkey.clone()
        };
        let coins = [fee, users].map(|it| (script(it), it));
        Ok(coins.into_iter().filter(|it| scripts.contains(&it.0)).collect())
    };
    let refunds = Move::refunding_fees(&old, &deed(&[], true), scan).await.unwrap();
    let [refund] = &refunds[..] else { panic!("{} Refunds", refunds.len()) };
    let signed = [Signatures::make(&world.cast.operators[1], refunds.iter()).unwrap()];
    (0..world.state.params().refund_blocks).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    let back = complete(refund, &refund.drafts[0], &signed).unwrap();
    world.send(&back);
    let wallet = world.cast.context.wallet(OperatorId(1)).unwrap();
    assert_eq!((refund.coin, &*back.output[0].script_pubkey), (fee, wallet.script_pubkey()));
}

#[tokio::test]
async fn abandoning_nothing_leaves_no_payout_that_a_missing_operator_offered() {
    let mut world = world();
    payout(&mut world, coins(7));
    let forecast = settle(&world, &[], &[], true).await;
    let keys = world.cast.operators[..1].iter().chain(&world.cast.sequencers);
    let signed = Vec::from_iter(keys.map(|it| Signatures::make(it, forecast.pending()).unwrap()));
    forecast.moves.iter().for_each(|it| world.send(&complete(it, &it.drafts[0], &signed).unwrap()));
    world.keelchain.mine(world.time_ms);
    let settled = settle(&world, &[], &[], true).await;
    assert!(settled.check_left(coins(7)).is_err(), "its user may be paid twice");
    settled.check_left(coins(7) + FEES_MAX).unwrap();
}

#[tokio::test]
async fn a_sweep_whose_deposit_a_reorg_took_keeps_the_books_open_unless_that_was_double_spent() {
    let mut world = world();
    let [deposit] = world.deposit([coins(3)]);
    let payment = maker_of(&world, deposit);
    world.sign_plan(world.plan_of(deposit));
    world.reorg(Reorg { depth: 1, drop: vec![deposit.outpoint.txid], ..Reorg::default() });
    let lost = [payment];
    assert_eq!(settle(&world, &[], &lost, true).await.deposits_at_risk, coins(3));

    let funding = tx_graph::Coin { outpoint: lost[0].input[0].previous_output, value: coins(4) };
    let wallet = tx_graph::output::KeyOutput::wallet(world.terms().refund_key);
    let rival = tx_graph::Draft::emptying(
        vec![wallet.spend(funding)],
        &world.user_script(),
        RATE.checked_mul(5).unwrap(),
    );
    world.send(&rival.unwrap().sign(&world.cast.user).unwrap().finish().unwrap());
    world.keelchain.mine(world.time_ms);
    assert!(settle(&world, &[], &lost, true).await.unrefunded.is_empty());
}

#[tokio::test]
async fn a_side_that_halted_before_a_migration_has_no_later_take_charged_again() {
    let mut world = World::with(|settings| {
        (settings.params.lot_max, settings.batch_max) = (coins(100), coins(100));
    });
    let (earlier, rotated_to) = (world.state.clone(), world.rotate(3));
    world.migration(rotated_to);
    let (lot, row) = world.state.lots.iter().max_by_key(|(_, it)| it.output.value).unwrap();
    let (lot, value) = (*lot, row.output.value);
    assert!(!earlier.lots.contains(&lot));
    let receipt = world.earn(1, value);
    world.claim_and_take(1, lot, receipt);
    let alone = settle(&world, &[], &[], true).await.shares.opening_balances;
    let beside = settle(&world, &[earlier], &[], true).await.shares.opening_balances;
    let taker = By::Operator(1).key().id();
    assert_eq!(beside.get(&taker), alone.get(&taker));
}

#[tokio::test]
#[should_panic(expected = "160 BTC, and not 163 BTC")] // Known issue N750.
async fn a_deposit_whose_lot_another_side_has_since_migrated_is_kept() {
    let mut world = World::with(|settings| settings.finished_blocks = 12);
    world.must_be_solvent = false;
    world.open().unwrap();
    let other = on_another_side(&mut world, |world| {
        let [deposit] = world.deposit([coins(3)]);
        world.sweep(deposit);
        world.mine(20);
        let lot = *world.state.lots.iter().next_back().unwrap().0;
        let rotated_to = world.rotate(3);
        world.migration(rotated_to);
        assert!(!world.state.lots.contains(&lot));
    });
    assert_has(&settle(&world, &[other], &[], true).await, By::User, coins(163));
}

#[tokio::test]
#[should_panic(expected = "160 BTC, and not 130 BTC")] // Known issue N2850.
async fn a_withdrawal_that_only_lost_blocks_held_is_charged_for() {
    let mut world = world();
    let image = world.state.clone();
    world.earn(1, coins(30));
    world.state = image;
    let settled = refound(&mut world, &[], Vec::new()).await;
    assert_eq!(settled.unattributed.len(), 1, "the Payout is not named");
    assert_has(&settled, By::Operator(1), BOND);
    assert_has(&settled, By::User, coins(130));
}

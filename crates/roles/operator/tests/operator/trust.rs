//! The README's trust table, row by row, with the rows where coins are lost.
//! `journal/trust-tests.md` has the map. Of this world's 4 sequencers, 3 are a quorum.

use bitcoin::{Amount, OutPoint, Transaction};
use crew::Crew;
use keel_client::Spender;
use operator::Breach;
use quay_state::{
    Body, Execution, Forge, Slot, State,
    bridge::{Alarm, BridgeAction, DepositStatus, Facts, FalseClaim, LotId, LotStatus},
    codec,
};
use testkit::world::{BOND, By, RATE, coins};
use tx_graph::{ClaimGraph, Draft, OperatorId, Refund};
use watcher::Guard;

use crate::operator::guarding::LOT;

use crate::operator::guarding::{is_spent, steal};

const THIEF: u16 = 3;

fn lot_outpoint(crew: &Crew, lot: LotId) -> OutPoint {
    crew.world.state.lots.get(&lot).unwrap().output.outpoint
}

/// A captured Quay seals it.
fn take_of(crew: &Crew, graph: &ClaimGraph) -> Transaction {
    let signatures = crew.world.state.graphs.get(&LOT).unwrap().claims[&graph.operator()];
    let take = graph.take(&signatures, &crew.world.user_script(), RATE).unwrap();
    crew.world.signed(crew.world.cast.seal(take).unwrap(), graph.operator().0).finish().unwrap()
}

/// Runs until an honest operator's Release is mined, and returns its lot and claim.
fn run_to_a_release(crew: &mut Crew, after: Option<LotId>) -> (LotId, ClaimGraph) {
    for _ in 0..40 {
        crew.run(1);
        let state = &crew.world.state;
        for (id, lot) in state.lots.iter().filter(|(id, _)| Some(**id) != after) {
            if let LotStatus::Reserved(held) = &lot.status
                && crew.mined_spender(held.release_connector).is_some()
            {
                return (*id, state.claim_graph(lot, held.operator).unwrap());
            }
        }
    }
    panic!("no operator claimed a lot");
}

/// Mines a block that Quay never hears of, and plays a watcher's round.
fn mine_without_quay(crew: &mut Crew, guard: &mut Guard) {
    crew.work();
    let (world, state) = (&mut crew.world, crew.stale.as_ref().unwrap());
    let block = world.keelchain.mine(world.time_ms);
    world.follow();
    let mined = Vec::from_iter(block.transactions.iter().map(|it| it.body.clone()));
    guard.connect(params::KeelHeight(block.height), &mined);
    for release_connector in guard.release_connectors_to_check() {
        let spend = world.keelchain.chain().spender(&release_connector);
        let spender =
            spend.map(|it| Spender { txid: it.transaction.txid, block: Some(block.hash) });
        guard.saw(release_connector, spender, guard.tip());
    }
    guard.arm(|claim| {
        let rows = (&**state.lots.get(&claim.lot)?, &**state.graphs.get(&claim.lot)?);
        Some(watcher::challenge(state, rows, claim))
    });
    guard.due().iter().for_each(|challenge| world.send(challenge));
}

/// Checks that the thief has the lot, and that Quay has noticed.
fn is_solvent_after_the_theft(crew: &mut Crew) -> bool {
    crew.world.must_be_solvent = false;
    crew.run(6);
    let alarm = crew.world.state.alarms.iter().next().map(|(_, alarm)| alarm);
    assert!(matches!(alarm, Some(Alarm::LotStolen { .. })));
    assert!(crew.paid() > coins(99), "the thief has the lot");
    crew.world.margin().is_some()
}

/// The honest Take's seal is stored before the halt. `takes.rs` halts Quay before that.
#[test]
fn quay_halted_mints_and_payouts_wait_while_refunds_challenges_and_released_claims_go_on() {
    let cast = testkit::Cast::new(4, 4, 0).unwrap();
    let mut crew = Crew::of(cast, vec![coins(100); 4], coins(1_000));
    crew.keep_only(|id| id == 0);
    crew.batch(coins(110));
    let (released, _) = run_to_a_release(&mut crew, None);
    crew.world.mine(crew.world.state.params().burial_blocks);
    crew.world.store_take_seals();
    let coveted = LotId((released.0 + 1) % 4);
    let (false_graph, false_claim) = crew.world.claim(THIEF, coveted);
    crew.world.open().unwrap();
    crew.world.state.settings.update(&(), |settings| settings.deposits_per_sweep = 1);
    let [swept, unswept] = crew.world.deposit([coins(2), coins(3)]);
    crew.world.sweep(swept);
    crew.world.withdraw(coins(7));
    (crew.stale, crew.is_sealing) = (Some(crew.world.state.clone()), false);
    crew.takes_requests = false;

    let bribe = bitcoin::SignedAmount::from_sat(5_000);
    crew.world.keelchain.prioritise(false_claim.compute_txid(), bribe).unwrap();
    crew.world.send(&false_claim);
    let (mut guard, paid) = (Guard::new(crew.world.state.params().clone()), crew.paid());
    (0..48).for_each(|_| mine_without_quay(&mut crew, &mut guard));
    assert_eq!(crew.paid(), paid, "the withdrawal waits");
    assert_eq!(crew.world.row(swept).status, DepositStatus::Waiting, "the mint waits");
    assert!(crew.mined_spender(lot_outpoint(&crew, released)).is_some(), "the honest Take");
    assert!(is_spent(&crew, false_graph.take_connector()), "the Challenge");
    assert!(crew.mined_spender(lot_outpoint(&crew, coveted)).is_none());

    let (terms, destination) = (crew.world.terms(), crew.world.user_script());
    let refund = Refund { deposit: unswept, terms, destination, fee_rate: RATE };
    let refund = refund.draft(&crew.world.cast.context).unwrap().sign(&crew.world.cast.user);
    crew.world.send(&refund.unwrap().finish().unwrap());
    mine_without_quay(&mut crew, &mut guard);
    assert!(crew.paid() - paid > Amount::from_sat(299_000_000), "the Refund");

    (crew.stale, crew.is_sealing) = (None, true);
    crew.takes_requests = true;
    crew.world.learn();
    crew.run(10);
    assert!(matches!(crew.world.row(swept).status, DepositStatus::Minted { .. }));
    assert!(crew.paid() - paid > coins(9));
}

#[test]
#[should_panic(expected = "one balance was paid twice")] // Known issue K52.
fn quay_forked_a_balance_is_withdrawn_twice_and_then_operators_stop_fronting() {
    let mut crew = Crew::with_veto(0, 4);
    crew.world.must_be_solvent = false;
    let balance = crew.world.balance(By::User);
    let mut other_side = (crew.world.state.clone(), crew.operators.split_off(&2));
    let mut switch_sides = |crew: &mut Crew| {
        std::mem::swap(&mut other_side.0, &mut crew.world.state);
        std::mem::swap(&mut other_side.1, &mut crew.operators);
        crew.world.learn();
    };
    // One baton pays once, so the cheats cut their two withdrawals into different lanes.
    crew.world.withdraw(coins(200));
    switch_sides(&mut crew);
    crew.world.withdraw(coins(1));
    crew.world.mine(1);
    crew.world.withdraw(coins(200));
    crew.world.mine(2);
    for _ in 0..2 {
        switch_sides(&mut crew);
        crew.work();
    }
    crew.world.mine(1);
    assert!(crew.paid() >= coins(400), "paid {}", crew.paid());

    let paid = crew.paid();
    for _ in 0..2 {
        switch_sides(&mut crew);
        crew.batch(coins(5));
        crew.run(3);
        let has_noticed = |it: &crew::Running| matches!(it.breach(), Some(Breach::RogueSeal(_)));
        assert!(crew.operators.values().all(has_noticed));
    }
    assert_eq!(crew.paid(), paid);
    assert!(paid <= balance, "one balance was paid twice");
}

#[test]
#[should_panic(expected = "an honest operator lost its bond")] // Known issue K69.
fn quay_captured_an_honest_operators_bond_is_taken() {
    let mut crew = Crew::with_veto(0, 4);
    let world = &mut crew.world;
    world.keelchain.mine(world.time_ms);
    world.follow();
    let truth = world.view.news(&world.state).unwrap().unwrap();
    let unsent = world.state.claim_graph(world.state.lots.get(&LOT).unwrap(), OperatorId(0));
    let (txid, height) = (unsent.unwrap().claim().txid(), truth.buried.height);
    let slander = FalseClaim { operator: OperatorId(0), lot: LOT, txid, height };
    let lie = Facts { false_claims: vec![slander], ..truth };
    assert_eq!(world.view.agrees(&world.state, &lie), Ok(false), "no honest sequencer votes");

    let slot = Slot::new(quay_state::QuayHeight(1), world.time_ms, world.proposer);
    let body = Body { facts: Some(codec::encode(&lie).into()), requests: Vec::new() };
    let after = Execution::run(&world.state, slot, &body).unwrap().state;
    let bond = |state: &State| state.operators.get(&OperatorId(0)).unwrap().bond;
    assert_eq!(bond(&world.state), BOND);
    assert!([BOND, Amount::ZERO].contains(&bond(&after)));
    assert_eq!(bond(&after), BOND, "an honest operator lost its bond");
}

#[test]
#[should_panic(expected = "the theft left Quay insolvent")] // Known issue K46.
fn quay_captured_with_one_operator_the_vault_is_robbed_past_all_the_honest_ones() {
    let mut crew = Crew::with_veto(0, THIEF);
    let graph = steal(&mut crew, LOT);
    crew.run(36);
    crew.world.send(&take_of(&crew, &graph));
    assert!(is_solvent_after_the_theft(&mut crew), "the theft left Quay insolvent");
}

#[test]
fn veto_on_one_honest_operator_stops_that_robbery() {
    let mut crew = Crew::with_veto(1, 1);
    let graph = steal(&mut crew, LOT);
    crew.run(36);
    assert!(crew.world.keelchain.submit(take_of(&crew, &graph)).is_err());
    assert!(crew.mined_spender(lot_outpoint(&crew, LOT)).is_none());
}

#[test]
#[should_panic(expected = "nobody was repaid")] // Known issue K56.
fn veto_on_one_cheat_freezes_the_vault() {
    let mut crew = Crew::with_veto(1, 1);
    let lots = Vec::from_iter((0..4).map(|lot| lot_outpoint(&crew, LotId(lot))));
    crew.batch(coins(110));
    let mut vetoed = None;
    for _ in 0..2 {
        let (lot, graph) = run_to_a_release(&mut crew, vetoed);
        let signatures = crew.world.state.graphs.get(&lot).unwrap().claims[&graph.operator()];
        let veto = graph.veto(&signatures).unwrap().sign(&crew.world.cast.veto).unwrap();
        crew.world.send(&veto.finish().unwrap());
        crew.run(8);
        // A vetoed operator is repaid on Quay, and has to withdraw and front that to claim again.
        let (script, amount) = (crew.world.user_script(), coins(99));
        assert!(crew.world.balance(By::Operator(0)) >= coins(100));
        let withdraw = BridgeAction::Withdraw { script, amount, fee_max: coins(1) };
        vetoed = Some(lot);
        if crew.count(|it| matches!(it, BridgeAction::Release { .. })) == 1 {
            crew.world.ask(By::Operator(0), withdraw).unwrap();
        }
    }
    crew.run(40);
    assert!(lots.iter().any(|lot| crew.mined_spender(*lot).is_some()), "nobody was repaid");
}

#[test]
#[should_panic(expected = "solvent: [false, false]")] // Known issue K63.
fn all_operators_colluding_rob_the_vault_with_or_without_the_veto() {
    let is_solvent = [0, 1].map(|veto_operators| {
        let mut crew = Crew::with_veto(veto_operators, 0);
        let (cast, lot) = (&crew.world.cast, crew.world.state.lots.get(&LOT).unwrap().output);
        let covenant = cast.context.covenant();
        let value = lot.value - Amount::from_sat(5_000);
        let loot = bitcoin::TxOut { value, script_pubkey: crew.world.user_script() };
        let theft = Draft::v2(vec![covenant.lot().spend(lot.coin())], vec![loot]).unwrap();
        let theft = cast.sign_by_covenant(theft).unwrap().finish().unwrap();
        crew.world.send(&theft);
        is_solvent_after_the_theft(&mut crew)
    });
    assert_eq!(is_solvent, [true; 2], "solvent: {is_solvent:?}");
}

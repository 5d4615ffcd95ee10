//! Operators 1 to 3 sign deposits, but take turns to spoil every migration that needs one of them.
//! Each is let back after one block.

use bitcoin::Amount;
use crew::Crew;
use quay_state::bridge::{BridgeAction, LotStatus, Member, ReclaimForm, WithdrawalStatus};
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId};

use super::left_out::{give, stranger_deposits};

const CHEATS: [u16; 3] = [1, 2, 3];

fn sign_against_the_cheats(world: &mut World) {
    let member = |id| Member::Operator(OperatorId(id));
    CHEATS.into_iter().for_each(|cheat| world.unlist(member(cheat)));
    while let Some(id) = { world.state.signing_plans().next() } {
        let plan = world.state.plans.get(&id).unwrap().clone();
        let is_needed =
            |cheat: &_| plan.migration.is_some() && plan.awaits().any(|it| it == *cheat);
        // The last round is the dearest to spoil, since the plan is then kept and must be outbid.
        let sweep = world.sign_plan(id);
        world.proposer.0 = (world.proposer.0 + 1) % 4;
        if let Some(cheat) = CHEATS.map(member).into_iter().find(is_needed) {
            world.strike(plan.coordinator.0, &[cheat]);
        } else {
            let _may_be_outbid = world.keelchain.submit(sweep);
            world
                .ask(world.holder(plan.coordinator), BridgeAction::SweepSent { plan: id })
                .unwrap();
        }
    }
}

fn run(crew: &mut Crew, blocks: u32) {
    for _ in 0..blocks {
        sign_against_the_cheats(&mut crew.world);
        crew.work();
        crew.world.mine_with_sequencers(1);
    }
}

fn lone_operator(lots: Vec<Amount>) -> Crew {
    let mut crew = Crew::new(4, 0, lots, coins(1_000));
    crew.keep_only(|id| id == 0);
    crew
}

/// Operator 0 signs, but fronts nothing and pays for nothing.
#[test]
fn a_newcomer_is_repaid_from_older_lots_if_one_of_their_signers_is_willing() {
    let mut crew = lone_operator(vec![coins(100); 2]);
    crew.keep_only(|_| false);
    let newcomer = crew.world.join();
    give(&mut crew.world, newcomer, coins(1_000));
    crew.restart(newcomer);
    run(&mut crew, 36);
    let lots = Vec::from_iter(crew.world.state.lots.iter().map(|(id, it)| (*id, it.output.value)));
    let (founders_coins, _) = *lots.iter().find(|it| it.1 >= coins(200)).expect("no lot has moved");

    let address = crew.world.open().map(|_| crew.world.terms()).unwrap();
    let address = tx_graph::output::DepositOutput::new(crew.world.state.latest_context(), &address);
    crew.world.fund(address.script_pubkey().into(), coins(400));
    run(&mut crew, 8);
    crew.world.withdraw(coins(210));
    run(&mut crew, 80);
    assert!(!crew.world.state.lots.contains(&founders_coins));
    assert!(crew.world.credit(newcomer) < coins(11) && crew.paid() == coins(210));
}

/// More Escapes are vetoed than any graph has.
#[test]
fn a_lot_gets_a_new_escape_however_often_one_is_vetoed() {
    let mut crew = lone_operator(vec![coins(400)]);
    let ask_for_the_vault = |crew: &mut Crew| {
        let withdrawal = crew.world.withdraw(coins(10));
        crew.keep_only(|_| false);
        run(crew, 18);
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::FromVault };
        crew.world.ask(By::User, reclaim).unwrap();
        run(crew, 2);
        let is_escaping = |status: &_| matches!(status, LotStatus::Escaping { .. });
        assert!(crew.world.state.lots.iter().any(|(_, it)| is_escaping(&it.status)), "no Escape");
        withdrawal
    };
    for _ in 0..12 {
        let withdrawal = ask_for_the_vault(&mut crew);
        crew.restart(0);
        run(&mut crew, 60);
        assert!(matches!(crew.world.status(withdrawal), WithdrawalStatus::Reclaimed(_)));
    }
    let withdrawal = ask_for_the_vault(&mut crew);
    run(&mut crew, 100);
    assert!(matches!(crew.world.status(withdrawal), WithdrawalStatus::Paid(_)));
}

#[test]
fn tiny_lots_are_gathered_so_operators_do_not_give_without_end() {
    let mut crew = Crew::small();
    for _ in 0..250 {
        stranger_deposits(&mut crew.world, coins(1) / 100);
        run(&mut crew, 1);
    }
    let state = &crew.world.state;
    assert!(state.next_numbers().lots > 200, "the deposits were held back");
    // Lots that were made while the cheats were listed need no rescue.
    let mut by_all = state.lots.iter().filter(|(_, lot)| lot.signers.substitutes.is_empty());
    let oldest = by_all.find(|(_, lot)| lot.output.value < coins(1) / 100);
    assert!(oldest.is_none_or(|(id, _)| id.0 >= 12 + 16), "the first tiny lots are still there");
    let trees = state.stake_trees.iter().filter(|(_, it)| it.owner == Claimant::Quay);
    let stake_outputs: u32 = trees.map(|(_, tree)| tree.count).sum();
    assert!(stake_outputs < 160, "Quay has had {stake_outputs} stake outputs");
}

/// With 4 seats, one replacement uses up an old seal's margin, as three do with 12.
#[test]
fn the_old_seal_goes_out_of_use_so_a_key_can_be_spared_again() {
    let mut crew = lone_operator(vec![coins(100); 3]);
    crew.world.replace(0).unwrap();
    assert_eq!(crew.world.state.seal_margin(), 0);
    run(&mut crew, 72);
    assert_eq!(crew.world.state.seal_margin(), 1, "the old seal is still in use");
    crew.world.replace(1).unwrap();
}

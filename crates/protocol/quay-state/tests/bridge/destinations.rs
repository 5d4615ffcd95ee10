//! Withdrawals to scripts where the coins are known to be lost.

use bitcoin::{Amount, Script};
use quay_state::bridge::{BridgeAction, BridgeRefusal, LotId, Member};
use testkit::world::{By, World, coins};
use tx_graph::{BridgeScript, Claimant, OperatorId, RosterAnnouncement, output::DepositOutput};

fn withdraw(world: &mut World, script: &Script, amount: Amount) -> Result<(), BridgeRefusal> {
    let action = BridgeAction::Withdraw { script: script.into(), amount, fee_max: coins(1) };
    world.ask(By::User, action).map(drop)
}

#[track_caller]
fn assert_refused(world: &mut World, to: &Script, script: BridgeScript) {
    let before = world.balance(By::User);
    assert_eq!(withdraw(world, to, coins(1)), Err(BridgeRefusal::PaysTheBridge { script }));
    assert!(world.balance(By::User) >= before - world.state.rules().fee);
}

#[test]
fn each_script_of_the_founders_is_refused_and_an_operators_wallet_is_not() {
    let mut world = World::new();
    let (context, operator) = (world.state.founding_context().clone(), OperatorId(2));
    let announcements = RosterAnnouncement::announcement_script(&context);
    for (script, kind) in [
        (context.covenant().lot().script_pubkey(), BridgeScript::Vault),
        (context.escape_output().script_pubkey(), BridgeScript::Vault),
        (context.baton().script_pubkey(), BridgeScript::Baton),
        (context.receipt(operator).unwrap().script_pubkey(), BridgeScript::Receipt),
        (context.stake_script(Claimant::Operator(operator)).unwrap(), BridgeScript::Stake),
        (context.stake_script(Claimant::Quay).unwrap(), BridgeScript::Stake),
        (context.covenant().release_connector().script_pubkey(), BridgeScript::Connector),
        (&announcements, BridgeScript::Announcement),
    ] {
        assert_refused(&mut world, script, kind);
    }
    withdraw(&mut world, context.wallet(operator).unwrap().script_pubkey(), coins(1)).unwrap();
}

#[test]
fn so_are_a_newcomers_receipts_the_new_vault_and_still_the_old_one() {
    let mut world = World::new();
    let newcomer = OperatorId(world.join());
    let (old, new) = (world.state.founding_context().clone(), world.state.latest_context().clone());
    assert_refused(
        &mut world,
        new.receipt(newcomer).unwrap().script_pubkey(),
        BridgeScript::Receipt,
    );
    for context in [old, new] {
        assert_refused(&mut world, context.covenant().lot().script_pubkey(), BridgeScript::Vault);
    }
}

#[test]
fn so_is_a_lot_with_substitutes_from_when_its_sweep_is_sent_or_else_buried() {
    for is_reported in [true, false] {
        let mut world = World::new();
        world.open().unwrap();
        world.list(0, &[Member::Operator(OperatorId(3))]);
        let [deposit] = world.deposit([coins(2)]);
        let plan = world.plan_of(deposit);
        let sweep = world.sign_plan(plan);
        let lot = &sweep.output[0].script_pubkey;
        assert_ne!(&**lot, world.cast.context.covenant().lot().script_pubkey());
        world.send(&sweep);
        if is_reported {
            world.ask(By::Sequencer(0), BridgeAction::SweepSent { plan }).unwrap();
        } else {
            world.mine(6);
        }
        assert_refused(&mut world, lot, BridgeScript::Vault);
    }
}

#[test]
fn so_are_the_connectors_of_an_approved_claim() {
    let mut world = World::new();
    let receipts = [world.earn(0, coins(12))];
    let (_, claim) = world.claim(0, LotId(0));
    world.release(0, LotId(0), &receipts).unwrap();
    for output in &claim.output {
        assert_refused(&mut world, &output.script_pubkey, BridgeScript::Connector);
    }
}

#[test]
fn an_open_deposit_address_takes_the_least_deposit_and_no_less() {
    let mut world = World::new();
    world.open().unwrap();
    let address =
        DepositOutput::new(&world.cast.context, &world.terms()).script_pubkey().to_owned();
    let (least, most) = (world.state.settings().deposit_min, world.state.settings().deposit_max());
    let refusal = withdraw(&mut world, &address, least - Amount::ONE_SAT);
    assert_eq!(refusal, Err(BridgeRefusal::UnsweepableDeposit { least, most }));
    withdraw(&mut world, &address, least).unwrap();
}

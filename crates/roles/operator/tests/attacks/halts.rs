//! Work that every sequencer must do for the next Keelchain block, which Quay can't skip.

use bitcoin::{
    OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, absolute::LockTime,
    transaction::Version,
};
use crew::Crew;
use quay_state::{
    NetworkId, Nonce, Request,
    bridge::{BridgeAction, ReclaimForm, WithdrawalId},
};
use testkit::world::{By, Size, World, coins};
use tx_graph::{ClaimTag, output::DepositOutput};

use super::{
    stage::{cast, cast_of},
    stranger::*,
};

/// The brief's vault and 40 operators, all honest and at work. The stranger spends about 16.5 coins.
#[test]
fn a_stranger_cant_halt_quay_with_fares_that_are_too_small_for_their_roll() {
    let mut crew = Crew::of(cast_of(40, 0), vec![coins(500); 4_000], coins(2_850));
    crew.world.donate(192);

    // Sixteen tiny lots make an honest operator open its address for migration fees.
    make_tiny_lots(&mut crew.world, "bait", 16);
    for _ in 0..24 {
        crew.run(1);
        crew.world.sign_all();
    }
    let state = &crew.world.state;
    let mut open = state.addresses.iter().map(|(_, it)| it);
    let terms = open.find(|it| it.terms.account != By::Stranger.key().id().0).unwrap().terms;
    drop(open);
    let migration_fee = DepositOutput::new(state.latest_context(), &terms).holding(units(100_000));

    // A migration of 64 lots will be due in 6 blocks. The migration fees wait for it, at no cost to
    // anyone yet.
    make_tiny_lots(&mut crew.world, "due", 64);
    crew.run(1);
    crew.world.keelchain.faucet(&vec![migration_fee; 16_000]).unwrap();
    crew.run(4);
    assert_eq!(crew.world.state.migration_fees.len(), 16_000);
    assert_eq!(crew.world.state.migrations_due(true), 0);

    // From 2.1 times the normal rate, the least deposit can't pay for that migration.
    report_fees(&mut crew.world, 25);
    let (_, executing) = time_next_block(&mut crew.world);
    let (migration_fees, migrations) =
        (crew.world.state.migration_fees.len(), crew.world.state.migrations_due(true));
    println!(
        "executing one block took {executing:?}; {migration_fees} fees and {migrations} migration still wait"
    );
    assert!(executing < LONGEST_VIEW, "no view is long enough to confirm this block");
}

/// No cheat at all: the operators are gone, and users take the way out that the README offers.
#[test]
fn users_who_leave_by_the_vault_together_dont_halt_quay() {
    const USERS: u64 = 200_000;
    let size = Size { lots: vec![coins(500); 4_000], lanes: 32, stake_outputs: 4_000 };
    let mut world = World::sized(cast(0), |_| {}, &size);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world.withdraw(coins(250 * 31));
    world.mine(8);
    assert!(!world.state.waiting().are_operators_paying());

    // One account stands for them all, and the ledger checks no signatures.
    let (script, first) = (world.user_script(), world.state.next_numbers().withdrawals);
    let withdraw =
        BridgeAction::WithdrawWithoutDeadline { script, amount: coins(5), fee_max: coins(1) };
    let signed = By::User.key().sign(NetworkId([0; 32]), Nonce(0), units(10), withdraw.into());
    let withdraw = |nth: u64| Request { nonce: Nonce(1 << 32 | nth), ..signed.clone() };
    land(&mut world, (0..USERS).map(withdraw).collect());
    world.mine(18);
    let reclaim = |nth: u64| {
        let (withdrawal, form) = (WithdrawalId(first + nth), ReclaimForm::FromVault);
        let action = BridgeAction::Reclaim { withdrawal, form }.into();
        Request { nonce: Nonce(2 << 32 | nth), fee: units(0), action, ..signed.clone() }
    };
    land(&mut world, (0..USERS).map(reclaim).collect());
    let leaving = world.state.withdrawals.iter().filter(|(_, it)| it.reclaim.is_some());
    assert_eq!(leaving.count() as u64, USERS, "a block may refuse for want of room");

    let (_, executing) = time_next_block(&mut world);
    println!("executing one block took {executing:?}, for {} Escapes", world.state.escapes.len());
    assert!(executing < LONGEST_VIEW, "no view is long enough to confirm this block");
}

/// Each takes 74 vbytes and no key, and has every sequencer derive a Claim for six blocks running.
#[test]
fn transactions_that_only_pose_as_claims_dont_stall_quay() {
    const A_BLOCK: usize = 13_400;
    let size = Size { lots: vec![coins(500); 400], lanes: 3, stake_outputs: 4_000 };
    let mut world = World::sized(cast_of(40, 0), |_| {}, &size);
    let anchor = |value| TxOut { value: units(value), script_pubkey: ScriptBuf::new_p2a() };
    let mut outpoints = world.keelchain.faucet(&vec![anchor(5_000); A_BLOCK]).unwrap();
    world.mine(1);
    let mut gathering = Default::default();
    for block in 1..=6 {
        for (nth, outpoint) in (0u64..).zip(&mut outpoints) {
            let bits = ((nth / 40) << 16) | (nth % 40);
            let sequence = Sequence(0xB000_0000 | bits as u32 & 0x0FFF_FFFF);
            let nothing = TxOut { value: units(0), script_pubkey: vec![0x6a].into() };
            let impostor = Transaction {
                version: Version(3),
                lock_time: LockTime::from_consensus(0x2000_0000 | (bits >> 28) as u32),
                input: vec![TxIn { previous_output: *outpoint, sequence, ..TxIn::default() }],
                output: vec![anchor(5_000 - 740 * block), nothing],
            };
            assert!(ClaimTag::read(&impostor).is_some());
            *outpoint = OutPoint::new(world.keelchain.submit(impostor).unwrap(), 0);
        }
        (gathering, _) = time_next_block(&mut world);
        println!(
            "block {block}: the leader, and then each voter, needs {gathering:?} for its facts"
        );
    }
    assert!(gathering < LEADER_TIMEOUT);
}

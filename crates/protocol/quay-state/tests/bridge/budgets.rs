//! Work that one block's budget doesn't cover is done by the next blocks.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate};
use keelchain::Reorg;
use quay_state::{AccountKey, Execution, InvalidBody, NetworkId, Nonce, Request, Slot};
use quay_state::{
    Forge,
    bridge::{
        BridgeAction, DepositStatus, Lot, LotId, Member, ReclaimForm, Settings, Task, WithdrawalId,
    },
};
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::{OperatorId, output::DepositOutput};

/// One request for each number. The ledger checks no signatures.
fn many(world: &World, by: By, count: u64, action: impl Fn(u64) -> BridgeAction) -> Vec<Request> {
    let signed = by.key().sign(NetworkId([0; 32]), Nonce(0), Amount::ZERO, action(0).into());
    let fee = world.state.required_fee(&signed).unwrap();
    let first = u64::from(world.state.tip().0) << 32;
    let request = |nth| Request {
        nonce: Nonce(first + nth),
        fee,
        action: action(nth).into(),
        ..signed.clone()
    };
    (0..count).map(request).collect()
}

/// Mines a block, of which Quay makes only its first.
fn begin_block(world: &mut World) {
    world.keelchain.mine(world.time_ms);
    world.follow();
    world.pass();
}

fn pay(world: &mut World, count: usize, value: Amount) {
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    world.keelchain.faucet(&vec![address.holding(value); count]).unwrap();
}

#[test]
fn a_deposit_behind_a_queue_that_cant_be_swept_is_reached() {
    let mut world = World::new();
    world.open().unwrap();
    for sequencer in 0..4 {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(1_000));
        world.ask(By::Sequencer(sequencer), report).unwrap();
    }
    pay(&mut world, 16_000, coins(1) / 1_000);
    begin_block(&mut world);
    assert!(world.state.agenda.contains(&Task::PlanSweeps));
    let [deposit] = world.deposit([coins(1)]);
    assert!(world.state.agenda.is_empty() && !world.row(deposit).plans.is_empty());
}

#[test]
fn sweeps_that_are_too_many_for_one_block_are_minted_before_keelchains_next() {
    let size = Size { lots: vec![coins(100)], lanes: 3, stake_outputs: 64 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.checks_invariants = false;
    world.open().unwrap();
    pay(&mut world, 12_000, coins(1) / 100);
    world.mine(1);
    while let Some(plan) = { world.state.signing_plans().next() } {
        let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
        let sweep = world.sign_plan(plan);
        world.send(&sweep);
        world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    }
    world.mine(5);
    begin_block(&mut world);
    assert!(world.state.agenda.contains(&Task::LearnSpends) && !world.state.plans.is_empty());
    world.learn();
    assert!(world.state.agenda.is_empty() && world.state.plans.is_empty());
    assert_eq!(world.state.check_invariants(), Ok(()));
}

#[test]
fn a_flood_of_larger_outputs_hides_no_deposit() {
    for is_opened_late in [false, true] {
        let mut world = World::new();
        world.checks_invariants = false;
        for sequencer in 0..4 {
            let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(1_000));
            world.ask(By::Sequencer(sequencer), report).unwrap();
        }
        if !is_opened_late {
            world.open().unwrap();
            world.mine(1);
        }
        let least = world.state.settings().deposit_min;
        pay(&mut world, 17_000, least + Amount::ONE_SAT);
        let [deposit] = world.deposit([least]);
        if is_opened_late {
            world.mine(10);
            world.open().unwrap();
        }
        world.mine(1);
        assert!(world.state.deposits.contains(&deposit.outpoint), "Quay never saw the deposit");
        assert_eq!(world.state.deposits.len(), 17_001);
        assert!(world.state.unread.is_empty() && world.state.unscanned.is_empty());
        assert_eq!(world.state.check_invariants(), Ok(()));
    }
}

/// A deposit that Quay took for mined would spoil every Sweep that it was pooled in.
#[test]
fn quay_learns_where_every_deposit_is_after_a_reorg_of_more_than_one_blocks_facts_can_name() {
    for (depth, is_double_spent) in [(2, true), (5, true), (5, false)] {
        let mut world = World::new();
        world.checks_invariants = false;
        world.open().unwrap();
        for sequencer in 0..4 {
            let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(1_000));
            world.ask(By::Sequencer(sequencer), report).unwrap();
        }
        world.mine(6);
        for _ in 0..2 {
            pay(&mut world, 11_000, coins(1) / 1_000);
            world.mine(1);
        }
        world.mine(depth - 2);
        assert_eq!(world.state.deposits.len(), 22_000);

        let lost = world.state.deposits.iter().filter(|_| is_double_spent);
        let mut drop = Vec::from_iter(lost.map(|(outpoint, _)| outpoint.txid));
        drop.dedup();
        let reorg = Reorg { depth: depth.into(), drop, ..Reorg::default() };
        world.keelchain.reorg(reorg, world.time_ms).unwrap();
        world.mine(2);
        let (chain, rows) = (world.keelchain.chain(), world.state.deposits.iter());
        let mined = |txid| chain.transaction(txid).map(|it| it.height);
        let wrong = rows.filter(|(it, row)| row.mined.map(|at| at.0) != mined(&it.txid));
        assert_eq!(wrong.count(), 0, "deposits are not where Quay has them");
        assert_eq!(world.state.check_invariants(), Ok(()));
    }
}

#[test]
fn users_whom_the_vault_cant_serve_all_go_back_to_quay_over_several_blocks() {
    const USERS: u64 = 8_000;
    let mut world = World::new();
    let (script, amount) = (world.user_script(), Amount::from_sat(10_000));
    let withdraw = BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max: coins(1) };
    world.withdraw(coins(1));
    world.mine(1);
    world.withdraw(coins(1));
    world.mine(8);
    let first = world.state.next_numbers().withdrawals;
    world.land(many(&world, By::User, USERS, |_| withdraw.clone()));
    world.mine(18);
    let form = ReclaimForm::FromVault;
    let reclaim = |nth| BridgeAction::Reclaim { withdrawal: WithdrawalId(first + nth), form };
    world.land(many(&world, By::User, USERS, reclaim));
    for id in world.state.lots.iter().map(|(id, _)| *id).collect::<Vec<_>>() {
        world.state.lots.update(&id, |lot| {
            Arc::make_mut(lot).answered =
                vec![tx_graph::Claimant::Quay; params::ESCAPES_PER_LOT as usize]
        });
    }
    begin_block(&mut world);
    world.pass();
    assert!((1..USERS as usize).contains(&world.state.escaping.len()));
    world.learn();
    assert!(world.state.escaping.is_empty());
    assert_eq!(world.state.escaping_amount.get(&()), Some(&Amount::ZERO));
}

#[test]
fn dear_requests_fill_a_blocks_budget_and_keep_no_transfer_out() {
    let world = World::new();
    let silent = (0..1_600).map(|id| Member::Operator(OperatorId(id))).collect();
    let list = Box::new(quay_state::bridge::SignerList { silent, ..Default::default() });
    let publish = |_| BridgeAction::PublishList(list.clone());
    let mut block = next_block(&world);
    let requests = many(&world, By::Sequencer(0), 500, publish);
    assert_eq!(requests.iter().try_for_each(|it| block.apply(it)), Err(InvalidBody::OverBudget));

    let transfer = quay_state::Action::transfer(By::Stranger.key().id(), coins(1));
    let fee = world.state.rules().fee;
    assert_eq!(
        block.apply(&By::User.key().sign(NetworkId([0; 32]), Nonce(0), fee, transfer)),
        Ok(())
    );
}

fn next_block(world: &World) -> Execution {
    let slot = Slot::new(quay_state::QuayHeight(1), 0, world.proposer);
    Execution::begin(&world.state, slot, None).unwrap()
}

/// Honest leaders leave such junk out, so this gives it straight to a block: one request from each
/// of 39 cheats before each of an honest operator's 12 duties.
#[test]
fn junk_for_a_signed_unsweep_uses_up_no_budget_by_its_empty_seals() {
    let size = Size { lots: vec![coins(500)], lanes: 12, stake_outputs: 64 };
    let mut world = World::sized(Cast::new(40, 12, 0).unwrap(), |_| {}, &size);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(1)]);
    world.sign_plan(world.plan_of(deposit));
    world.mine(1_020);
    world.store_unsweeps(0);
    let unsweep = *world.state.unsweeps.iter().next().unwrap().0;
    let seals = vec![tx_graph::InputSeal(Default::default()); 131];
    let signatures = quay_state::bridge::UnsweepSignatures { signatures: Vec::new(), seals };
    let junk = BridgeAction::StoreUnsweep { unsweep, signatures };
    let action_of = |id| if id == 0 { BridgeAction::SetAside(Vec::new()) } else { junk.clone() };
    let requests_of = |id| many(&world, By::Operator(id), 12, |_| action_of(id));
    let requests = Vec::from_iter((0..40).rev().map(requests_of));
    let mut block = next_block(&world);
    for nth in 0..12 {
        let answers = Vec::from_iter(requests.iter().map(|all| block.apply(&all[nth])));
        assert_eq!(answers, vec![Ok(()); 40], "in round {nth}");
    }
}

/// Honest leaders put duties first, and take 64 of each member's.
#[test]
fn one_sequencers_duties_keep_no_new_address_out() {
    let size = Size { lots: vec![coins(100); 5], lanes: 3, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(40, 4, 0).unwrap(), |_| {}, &size);
    world.open().unwrap();
    // Quay itself verifies the graphs of a deposit to an address from before a rotation.
    world.rotate(0);
    let [deposit] = world.deposit([coins(1)]);
    let lot = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
    let signatures = world.state.graphs.iter().next().unwrap().1;
    let store = |_| BridgeAction::StoreGraph { lot, signatures: signatures.clone() };
    let mut block = next_block(&world);
    let duties = many(&world, By::Sequencer(3), 64, store);
    assert_eq!(duties.iter().try_for_each(|it| block.apply(it)), Err(InvalidBody::OverBudget));

    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    let open = many(&world, By::Stranger, 1, |_| BridgeAction::OpenAddress {
        roster,
        refund_key,
        fast: false,
    });
    assert_eq!(block.apply(&open[0]), Ok(()));
}

/// Any key that ever sat may ask for one, for free.
#[test]
fn splits_that_are_refused_at_a_glance_leave_room_for_other_duties() {
    let mut world = World::new();
    let id = world.withdraw(coins(1));
    let split = |_| BridgeAction::Split { batch: world.batch_of(id), most: coins(1) / 2 };
    let mut block = next_block(&world);
    for cheat in 1..4 {
        let duties = many(&world, By::Operator(cheat), 64, split);
        assert_eq!(duties.iter().try_for_each(|it| block.apply(it)), Ok(()));
    }
}

/// New addresses are looked up in the order of their keys, so a backlog would starve the highest.
#[test]
fn a_block_opens_no_more_addresses_than_the_next_looks_up() {
    let mut world = World::new();
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    let open = many(&world, By::Stranger, 1, |_| BridgeAction::OpenAddress {
        roster,
        refund_key,
        fast: false,
    });
    let mut block = next_block(&world);
    for nth in 0..4_096u16 {
        let mut seed = [7; 32];
        seed[..2].copy_from_slice(&nth.to_le_bytes());
        let account = AccountKey::from_seed(seed).id();
        let _over_budget = block.apply(&Request { account, ..open[0].clone() });
    }
    world.state = block.finish().state;
    assert!(world.state.unscanned.len() > 1_000);
    begin_block(&mut world);
    assert_eq!(world.state.unscanned.len(), 0);
}

/// A cheating coordinator can give each of its lots other signers, by accusing some. With 40
/// operators, a block of refused Releases that derived one covenant after another took 5 s.
#[test]
fn no_lots_covenant_is_derived_twice() {
    let mut state = World::of(Cast::new(10, 4, 0).unwrap(), |_| {}).state;
    let first = state.lots.iter().next().unwrap().1.clone();
    let mut derived = Vec::new();
    for absent in 0..512 {
        let mut lot = Lot::clone(&first);
        lot.signers.operators.retain(|id| absent >> id.0 & 1 == 0);
        derived.push((state.covenant(&lot.signers).unwrap(), lot.signers.clone()));
        state.lots.insert(LotId(100 + absent), Arc::new(lot));
    }
    assert!(derived.iter().all(|(it, signers)| Arc::ptr_eq(it, &state.covenant(signers).unwrap())));
}

#[test]
fn a_plan_outlasts_the_turns_of_all_the_cheats_in_production() {
    const TURN_MS: u64 = 30_000;
    let mut world = World::with(|it| it.signing_ms = Settings::least_signing_ms(12, TURN_MS));
    world.open().unwrap();
    let [deposit] = world.deposit([coins(1)]);
    let plan = world.plan_of(deposit);
    world.time_ms += 3 * TURN_MS + TURN_MS / 2;
    world.pass();
    assert!(world.state.signing_plans().eq([plan]));
}

/// Verifying these graphs costs twice the budget for all of a block's spends. The verdict turns on
/// the last of them, so the block that gives it has verified them all.
#[test]
fn the_graphs_of_a_huge_withheld_sweep_are_verified_over_several_blocks() {
    const LOTS: u64 = 512;
    let size = Size { lots: vec![coins(100)], lanes: 3, stake_outputs: 1_024 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.checks_invariants = false;
    world.open().unwrap();
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), world.state.params().lot_max * LOTS);
    let id = world.plan_of(deposit);
    let (sweep, lots) = (world.sign_plan(id), world.state.plans.get(&id).unwrap().lots.clone());
    assert_eq!(lots.len() as u64, LOTS);
    let (mut spoilt, borrowed) = (world.clone(), world.state.graphs.get(&lots[0]).unwrap().clone());
    spoilt.state.graphs.insert(*lots.last().unwrap(), borrowed);

    let is_minted_at_once_and_at_last = |mut world: World| {
        world.time_ms += LOTS * world.state.settings().signing_ms;
        world.mine(1);
        world.rotate(0);
        world.send(&sweep);
        world.mine(5);
        let is_minted = |it: &World| matches!(it.row(deposit).status, DepositStatus::Minted { .. });
        assert!(!is_minted(&world));
        begin_block(&mut world);
        let at_once = is_minted(&world);
        world.mine(1);
        assert!(world.state.verified_graphs.is_empty() && !world.state.has_partial_facts());
        (at_once, is_minted(&world))
    };
    assert_eq!(is_minted_at_once_and_at_last(spoilt), (false, false));
    let (at_once, at_last) = is_minted_at_once_and_at_last(world);
    assert!(at_last);
    assert!(!at_once, "one block verified all {LOTS} graphs");
}

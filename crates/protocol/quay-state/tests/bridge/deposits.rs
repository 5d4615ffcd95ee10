use bitcoin::{Amount, OutPoint};
use keelchain::Reorg;
use quay_state::{
    SequencerIndex,
    bridge::{
        Arrival, BridgeAction, BridgeRefusal, DepositStatus, Member, PlanStage, SweepPlanId,
        Unknown,
    },
};
use testkit::world::{By, OPENING_BALANCE, RATE, World, coins};
use tx_graph::{Coin, DepositTerms, OperatorId, Refund, SweepPath, output::DepositOutput};

pub fn minted(world: &World, deposit: Coin) -> Amount {
    let DepositStatus::Minted { amount, .. } = world.row(deposit).status else {
        panic!("not minted")
    };
    assert!(amount < deposit.value && amount > deposit.value - Amount::from_sat(20_000));
    amount
}

fn opened() -> World {
    let mut world = World::new();
    world.open().unwrap();
    world
}

pub fn refund(world: &mut World, deposit: Coin) {
    let refund =
        Refund { deposit, terms: world.terms(), destination: world.user_script(), fee_rate: RATE };
    let draft = refund.draft(&world.cast.context).unwrap();
    world.send(&draft.sign(&world.cast.user).unwrap().finish().unwrap());
}

#[test]
fn a_deposit_is_minted_when_its_sweep_is_six_deep_and_no_sooner() {
    let mut world = opened();
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.mine(5);
    assert_eq!(world.balance(By::User), OPENING_BALANCE);
    world.mine(1);
    assert_eq!(world.balance(By::User), OPENING_BALANCE + minted(&world, deposit));
    assert_eq!(world.margin(), Some(Amount::ZERO));
    assert!(world.state.plans.is_empty() && world.state.open_plans.is_empty());
}

#[test]
fn an_address_opened_late_finds_both_of_its_payments_and_a_large_one_makes_several_lots() {
    let mut world = World::with(|settings| settings.deposits_per_sweep = 1);
    let deposits = world.deposit([coins(1), coins(1_200)]);
    world.mine(10);
    world.open().unwrap();
    world.learn();
    assert_eq!(world.open(), Err(BridgeRefusal::AlreadyDone));
    deposits.into_iter().for_each(|deposit| world.sweep(deposit));
    world.mine(6);
    let total: Amount = deposits.iter().map(|deposit| minted(&world, *deposit)).sum();
    assert_eq!(world.balance(By::User), OPENING_BALANCE + total);
    assert_eq!(world.state.lots.len(), 3 + 1 + 3);
}

#[test]
fn strangers_opening_addresses_make_no_accounts_and_the_list_stays_bounded() {
    let mut world = World::with(|settings| settings.addresses_max = 4);
    let accounts = world.state.accounts.len();
    for nth in 0..10 {
        let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
        world
            .ask(
                By::Stranger,
                BridgeAction::OpenAddress { roster: Default::default(), refund_key, fast: false },
            )
            .unwrap();
    }
    let state = &world.state;
    assert_eq!(state.accounts.len(), accounts);
    assert_eq!(
        (state.addresses.len(), state.address_keys.len(), state.address_order.len()),
        (4, 4, 4)
    );
}

#[test]
fn free_openings_close_no_address_that_has_had_a_deposit_though_dust_keeps_none_open() {
    for (first, is_kept) in [(coins(1), true), (Amount::from_sat(50_000), false)] {
        let mut world = World::with(|settings| settings.addresses_max = 4);
        world.open().unwrap();
        world.deposit([first]);
        for nth in 0..20 {
            let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
            let opening =
                BridgeAction::OpenAddress { roster: <_>::default(), refund_key, fast: false };
            world.ask(By::Stranger, opening).unwrap();
            if nth == 2 {
                world.open().unwrap();
            }
        }
        let [second] = world.deposit([coins(1)]);
        assert_eq!(world.state.deposits.contains(&second.outpoint), is_kept);
        assert_eq!((world.state.addresses.len(), world.state.address_order.len()), (4, 4));
    }
}

#[test]
fn a_tiny_deposit_and_an_unsigned_one_are_refunded_and_never_minted() {
    let mut world = opened();
    let deposits @ [tiny, _] = world.deposit([Amount::from_sat(50_000), coins(1)]);
    assert_eq!(world.row(tiny).status, DepositStatus::Unsweepable);
    for _ in 0..47 {
        world.time_ms += 60_000;
        world.mine(1);
    }
    assert!(world.state.plans.is_empty(), "a deposit near its timeout is left alone");
    deposits.into_iter().for_each(|deposit| refund(&mut world, deposit));
    world.mine(6);
    assert!(
        deposits.iter().all(|it| matches!(world.row(*it).status, DepositStatus::Refunded { .. }))
    );
    assert_eq!(world.balance(By::User), OPENING_BALANCE);
    world.mine(6 * 48);
    assert!(world.state.deposits.is_empty() && world.state.history.is_empty());
}

#[test]
fn a_withheld_sweep_is_still_minted_once_after_quay_has_planned_again() {
    let mut world = opened();
    let [deposit] = world.deposit([coins(2)]);
    let withheld = world.sign_plan(world.plan_of(deposit));
    world.time_ms += 60_000;
    world.mine(1);
    assert_eq!(world.row(deposit).plans.len(), 2);
    world.sign_plan(world.plan_of(deposit));
    world.send(&withheld);
    world.mine(12);
    assert_eq!(world.balance(By::User), OPENING_BALANCE + minted(&world, deposit));
    assert_eq!(
        (world.state.plans.len(), world.state.lots.len(), world.state.graphs.len()),
        (0, 4, 4)
    );
}

fn report_fees(world: &mut World, percent: u64) {
    for index in 0..4 {
        let report = BridgeAction::ReportFeeRate(params::scale(RATE, percent));
        world.ask(By::Sequencer(index), report).unwrap();
    }
}

/// Signs the deposit's newest plan and tells Quay that its Sweep is sent, without sending it.
fn sign_and_report(world: &mut World, deposit: Coin) -> bitcoin::Transaction {
    let plan = world.plan_of(deposit);
    let sweep = world.sign_plan(plan);
    let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
    world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    sweep
}

#[test]
fn a_sweep_that_a_jump_in_fees_outbids_is_replaced_before_the_next_block_and_either_mints_once() {
    for (jumps_while_signing, is_first_mined) in [(false, false), (true, false), (false, true)] {
        let mut world = opened();
        let [deposit] = world.deposit([coins(2)]);
        report_fees(&mut world, if jumps_while_signing { 400 } else { 150 });
        let first = sign_and_report(&mut world, deposit);
        if !jumps_while_signing {
            assert_eq!(world.row(deposit).plans.len(), 1, "a small rise is waited out");
            report_fees(&mut world, 400);
        }
        let second = sign_and_report(&mut world, deposit);
        assert_eq!(world.row(deposit).plans.len(), 2);
        let paid = world.state.plans.get(&world.plan_of(deposit)).unwrap().fee_rate;
        assert_eq!(paid, params::scale(RATE, 500));
        world.send(if is_first_mined { &first } else { &second });
        world.mine(12);
        assert_eq!(world.balance(By::User), OPENING_BALANCE + minted(&world, deposit));
        assert_eq!(world.state.plans.len(), 0);
    }
}

#[test]
fn neither_a_cheats_report_nor_a_jump_after_it_is_mined_has_a_sweep_replaced() {
    let mut world = opened();
    let [deposit] = world.deposit([coins(2)]);
    let (plan, sweep) = (world.plan_of(deposit), sign_and_report(&mut world, deposit));
    world.ask(By::Sequencer(0), BridgeAction::ReportFeeRate(params::scale(RATE, 900))).unwrap();
    world.send(&sweep);
    world.mine(1);
    report_fees(&mut world, 900);
    assert_eq!(world.row(deposit).plans, [plan]);
    assert!(world.state.open_plans.contains(&plan));
}

#[test]
fn a_deposit_that_vanishes_in_a_reorg_is_not_minted_and_does_not_strand_its_neighbour() {
    let mut world = World::with(|settings| settings.deposits_per_sweep = 100);
    world.open().unwrap();
    let [lost, kept] = world.deposit([coins(2), coins(3)]);
    assert_eq!(world.plan_of(lost), world.plan_of(kept));
    world.sweep(kept);
    world.mine(2);
    world.reorg(Reorg { depth: 3, drop: vec![lost.outpoint.txid], ..Reorg::default() });
    assert_eq!(world.row(lost).mined, None);
    world.mine(1);
    assert_ne!(world.plan_of(lost), world.plan_of(kept));
    world.sweep(kept);
    world.mine(6);
    assert_eq!(world.balance(By::User), OPENING_BALANCE + minted(&world, kept));
    assert!(world.state.plans.is_empty());
}

#[test]
fn a_pool_that_is_half_full_closes_rather_than_start_another_lot() {
    let pools = |deposits_per_sweep| {
        let mut world = World::with(|settings| settings.deposits_per_sweep = deposits_per_sweep);
        world.open().unwrap();
        world.deposit([coins(200); 4]);
        let size =
            |plan: &quay_state::bridge::SweepPlan| (plan.sweep.deposits.len(), plan.lots.len());
        Vec::from_iter(world.state.plans.iter().map(|(_, plan)| size(plan)))
    };
    assert_eq!(pools(1), [(1, 1); 4]);
    assert_eq!(pools(4), [(2, 1); 2]);
    assert_eq!(pools(100), [(4, 2)]);
}

#[test]
fn a_crowded_blocks_last_pool_waits_one_quay_block_for_addresses_opened_beside_it() {
    let pools = |known: usize, stuck_lots: usize| {
        let mut world = World::with(|settings| settings.deposits_per_sweep = 3);
        world.open().unwrap();
        let refund_key = testkit::keypair("late").x_only_public_key().0;
        let late = DepositTerms { refund_key, ..world.terms() };
        let paid = [vec![world.terms(); known], vec![late; stuck_lots]].concat();
        let pay = |terms| DepositOutput::new(&world.cast.context, terms).holding(coins(1));
        world.keelchain.faucet(&Vec::from_iter(paid.iter().map(pay))).unwrap();
        let sizes = |world: &World| {
            Vec::from_iter(world.state.plans.iter().map(|(_, plan)| plan.sweep.deposits.len()))
        };
        let roster = world.state.roster_id();
        world.mine_beside(By::User, BridgeAction::OpenAddress { roster, refund_key, fast: false });
        let at_once = sizes(&world);
        world.pass();
        (at_once, sizes(&world))
    };
    assert_eq!(pools(4, 1), (vec![3], vec![3, 2]));
    assert_eq!(pools(4, 0), (vec![3], vec![3, 1]));
    assert_eq!(pools(6, 1), (vec![3, 3], vec![3, 3, 1]));
    assert_eq!(pools(1, 1), (vec![1], vec![1, 1]));
}

#[test]
fn a_sweep_that_a_reorg_moves_is_counted_from_its_new_block() {
    let mut world = opened();
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.mine(5);
    world.reorg(Reorg { depth: 5, ..Reorg::default() });
    world.mine(5);
    assert_eq!(world.balance(By::User), OPENING_BALANCE);
    world.mine(1);
    assert_eq!(world.balance(By::User), OPENING_BALANCE + minted(&world, deposit));
}

#[test]
fn a_refund_and_a_sweep_that_replace_each_other_before_a_long_stall_have_one_ending() {
    for sweep_wins in [true, false] {
        let mut world = opened();
        let [deposit] = world.deposit([coins(2)]);
        let sweep = world.sign_plan(world.plan_of(deposit));
        world.mine(47);
        let mut rival = world.clone();
        refund(&mut rival, deposit);
        world.send(&sweep);
        if sweep_wins {
            std::mem::swap(&mut world, &mut rival);
        }
        // Quay follows the loser until it is five deep, and then stalls for longer than a view reaches.
        world.mine(5);
        (0..60).for_each(|_| _ = rival.keelchain.mine(rival.time_ms));
        world.keelchain = rival.keelchain;
        world.follow();
        world.learn();
        let gain = if sweep_wins { minted(&world, deposit) } else { Amount::ZERO };
        assert_ne!(world.row(deposit).status, DepositStatus::Waiting);
        assert_eq!(world.balance(By::User), OPENING_BALANCE + gain);
    }
}

#[test]
fn an_address_that_is_closed_and_opened_again_in_every_block_mints_its_deposit_once() {
    let mut world = World::with(|settings| {
        (settings.addresses_max, settings.finished_blocks) = (1, 12);
    });
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.mine(6);
    let balance = OPENING_BALANCE + minted(&world, deposit);
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    for _ in 0..60 {
        let opening = BridgeAction::OpenAddress { roster, refund_key, fast: false };
        world.ask(By::Stranger, opening).unwrap();
        world.open().unwrap();
        world.mine(1);
        assert!(world.state.plans.is_empty());
    }
    assert!(world.state.deposits.is_empty());
    assert_eq!(world.balance(By::User), balance);
}

#[test]
fn a_view_that_has_yet_to_unwind_a_reorg_of_five_is_only_behind() {
    let mut world = World::new();
    world.mine(10);
    let slow = world.view.clone();
    world.reorg(Reorg { depth: 5, ..Reorg::default() });
    let buried = world.state.keelchain().buried;
    assert!(slow.block_id(buried.height).is_some_and(|own| own != buried));
    assert_eq!(slow.check(&world.state), Err(Unknown::Behind));
}

#[test]
fn a_reorg_of_a_buried_block_stops_all_facts() {
    let mut world = World::new();
    world.mine(10);
    world.reorg(Reorg { depth: 6, ..Reorg::default() });
    assert_eq!(world.view.news(&world.state), Err(Unknown::DeepReorg));
}

#[test]
fn a_voter_refuses_facts_that_its_own_view_does_not_give() {
    let mut world = opened();
    world.keelchain.mine(0);
    let stale = world.view.clone();
    world.follow();
    let mut facts = world.view.news(&world.state).unwrap().unwrap();
    assert_eq!(stale.agrees(&world.state, &facts), Err(Unknown::Behind));
    let key = *world.state.address_keys.iter().next().unwrap().0;
    facts.arrivals.push(Arrival {
        outpoint: OutPoint::null(),
        value: coins(5),
        key,
        height: facts.tip.height,
    });
    assert_eq!(world.view.agrees(&world.state, &facts), Ok(false));
}

#[test]
fn a_listed_signer_is_left_out_only_by_its_lister_until_enough_agree() {
    let mut world = opened();
    let dead = Member::Operator(OperatorId(0));
    let [deposit] = world.deposit([coins(2)]);
    world.list(0, &[dead]);
    assert!(!world.state.is_left_out_by(dead, SequencerIndex(1)));

    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap();
    assert_eq!((plan.signers.operators.len(), plan.signers.substitutes.len()), (3, 3));
    assert_eq!(plan.sweep.deposits[0].path, SweepPath::Rescue(OperatorId(1)));
    assert_eq!(
        world.state.lots.get(&plan.lots[0]).unwrap().stake_outputs.len(),
        5,
        "it keeps its Take"
    );
    world.sweep(deposit);

    world.list(1, &[dead]);
    assert!(world.state.is_unavailable(dead));
    world.mine(6);
    minted(&world, deposit);
}

#[test]
fn a_sequencer_that_has_failed_stands_in_last_even_behind_those_that_it_slanders() {
    let mut world = opened();
    let sequencer = |index| Member::Sequencer(SequencerIndex(index));
    world.strike(0, &[sequencer(1), Member::Operator(OperatorId(0))]);
    world.strike(1, &[0, 2, 3].map(sequencer));
    world.mine(4);
    for index in 0..4 {
        world.unlist(Member::Sequencer(SequencerIndex(index)));
    }
    let [deposit] = world.deposit([coins(2)]);
    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap();
    assert_eq!(plan.signers.substitutes, [0, 2, 3].map(SequencerIndex));
}

#[test]
fn nothing_is_planned_without_an_operator_or_without_enough_stand_ins() {
    let operators = |count| (0..count).map(|id| Member::Operator(OperatorId(id)));
    let sequencers = [2, 3].map(|index| Member::Sequencer(SequencerIndex(index)));
    for members in [operators(4).collect::<Vec<_>>(), operators(1).chain(sequencers).collect()] {
        let mut world = opened();
        for accuser in 0..2 {
            world.list(accuser, &members);
        }
        world.deposit([coins(2)]);
        assert!(world.state.plans.is_empty());
    }
}

/// Eight deposits, a Sweep each, that queued while every operator was unavailable; then one returned.
fn after_a_standstill() -> World {
    let mut world = World::with(|settings| settings.deposits_per_sweep = 1);
    world.donate(12);
    world.open().unwrap();
    for accuser in 0..2 {
        let members = [0, 1, 2, 3].map(|id| Member::Operator(OperatorId(id)));
        world.list(accuser, &members);
    }
    world.deposit([coins(2); 8]);
    world.unlist(Member::Operator(OperatorId(0)));
    world
}

#[test]
fn after_a_standstill_one_plan_goes_first_and_each_that_is_signed_makes_room_for_two() {
    let mut world = after_a_standstill();
    let mut planned = vec![world.state.plans.len()];
    for plan in (0..4).map(SweepPlanId) {
        world.sign_plan(plan);
        let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
        world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
        planned.push(world.state.plans.len());
    }
    assert_eq!(planned, [1, 3, 5, 7, 8]);
}

#[test]
fn a_coordinator_that_sits_on_that_first_plan_holds_up_the_others_for_one_block() {
    let mut world = after_a_standstill();
    world.mine(1);
    assert_eq!(world.state.open_plans.len(), 2);
}

#[test]
fn plans_that_lapse_are_replaced_a_few_at_a_time_until_signing_is_prompt_again() {
    let mut world = World::with(|settings| settings.deposits_per_sweep = 1);
    world.donate(12);
    world.open().unwrap();
    world.deposit([coins(1); 7]);
    let signing = |world: &World| {
        let open = world.state.open_plans.iter();
        Vec::from_iter(
            open.filter(|(_, it)| matches!(it, PlanStage::Signing { .. })).map(|it| *it.0),
        )
    };
    assert_eq!(signing(&world).len(), 7);

    world.time_ms += 2 * world.state.settings().signing_ms;
    world.mine(1);
    for open in [3, 4, 5] {
        assert_eq!(signing(&world).len(), open);
        let plan = signing(&world)[0];
        world.sign_plan(plan);
        let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
        world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    }
}

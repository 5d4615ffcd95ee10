//! A Sweep that is held back for a week is minted for or undone, and never both.

use bitcoin::{Amount, OutPoint, Transaction};
use crew::{Crew, probe};
use operator::{Breach, FactChecker};
use params::KeelHeight;
use quay_state::{
    Body, Forge,
    bridge::{Approval, BridgeAction, BridgeRefusal, DepositStatus, Facts, KeelBlockId},
    codec,
};
use testkit::Cast;
use testkit::world::{By, World, coins};
use tx_graph::{Coin, MigratedLots, OperatorId, Sweep, SweepPath};

struct Withheld<const N: usize> {
    crew: Crew,
    deposits: [Coin; N],
    description: Sweep,
    sweep: Transaction,
    due: KeelHeight,
}

/// Everyone signs one Sweep of these deposits, and no later one. Its coordinator keeps it.
fn withheld<const N: usize>(values: [Amount; N]) -> Withheld<N> {
    let mut crew = Crew::new(4, 0, vec![coins(500); 3], coins(1_000));
    crew.run(20);
    crew.keep_only(|id| id == 0);
    let world = &mut crew.world;
    world.open().unwrap();
    let deposits = world.deposit(values);
    let plan = world.plan_of(deposits[0]);
    let description = world.state.plans.get(&plan).unwrap().sweep.clone();
    assert_eq!(description.deposits.len(), N);
    let (sweep, due) = (world.sign_plan(plan), description.due().unwrap());
    Withheld { crew, deposits, description, sweep, due }
}

fn mine_to(world: &mut World, height: KeelHeight) {
    world.mine(height.since(world.state.tip()) as u16);
}

fn unsweeps_stored(crew: &Crew) -> usize {
    crew.count(|it| matches!(it, BridgeAction::StoreUnsweep { .. }))
}

/// Mines a block, and tells Quay what `forge` makes of its facts.
fn mine_forged(world: &mut World, forge: impl Fn(&mut Facts)) -> Facts {
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world.keelchain.mine(world.time_ms + 1_000);
    world.follow();
    let mut facts = world.view.news(&world.state).unwrap().unwrap();
    forge(&mut facts);
    world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    facts
}

/// The Sweep is mined a month late, when its operator has been restarted. Returns the new deposits.
fn returned<const N: usize>(values: [Amount; N]) -> (Crew, Vec<Coin>) {
    let Withheld { mut crew, deposits, sweep, due, .. } = withheld(values);
    let before = crew.world.state.owed();
    mine_to(&mut crew.world, due + 6u32);
    crew.run(1);
    assert!(unsweeps_stored(&crew) > 0);
    crew.world.mine(3_000);
    crew.restart(0);
    crew.world.mine_alone(&sweep);
    crew.run(7);
    let state = &crew.world.state;
    assert_eq!(state.owed(), before, "nothing is minted");
    let is_ended = |it: &Coin| matches!(crew.world.row(*it).status, DepositStatus::Refunded { .. });
    assert!(deposits.iter().all(is_ended));
    let waiting = state.deposits.iter().filter(|(_, it)| it.status == DepositStatus::Waiting);
    let new =
        Vec::from_iter(waiting.map(|(outpoint, it)| Coin { outpoint: *outpoint, value: it.value }));
    (crew, new)
}

#[test]
fn a_sweep_that_is_mined_late_goes_back_to_its_deposits_addresses() {
    let values = [coins(1), coins(30), coins(700)];
    let (mut crew, mut new) = returned(values);
    new.sort_by_key(|it| it.value);
    assert_eq!(new.len(), values.len());
    for (coin, value) in new.iter().zip(values) {
        assert!((value - coins(1) / 1_000..value).contains(&coin.value), "{coin:?}");
    }
    crew.world.sweep(new[0]);
    crew.run(8);
    assert!(matches!(crew.world.row(new[0]).status, DepositStatus::Minted { .. }));
    assert!(crew.world.state.unsweeps.is_empty() && crew.world.state.overdue_deposits.is_empty());
    crew.assert_in_good_standing();
}

#[test]
fn so_does_one_of_ten_lots_and_one_of_the_least_deposit() {
    let (_, new) = returned([coins(5_000)]);
    assert_eq!(new.len(), 2);
    assert!(new[0].value + new[1].value > coins(4_999));
    let least = World::new().state.settings().deposit_min;
    let Withheld { mut crew, sweep, due, .. } = withheld([least]);
    mine_to(&mut crew.world, due);
    crew.world.mine_alone(&sweep);
    crew.run(9);
    assert!(crew.mined_spender(OutPoint::new(sweep.compute_txid(), 0)).is_some());
}

#[test]
fn at_each_height_near_the_deadline_a_sweep_is_minted_for_or_unswept() {
    let Withheld { mut crew, deposits: [deposit], sweep, due, .. } = withheld([coins(1)]);
    mine_to(&mut crew.world, KeelHeight(due.0 - 4));
    for height in due.0 - 2..due.0 + 10 {
        let mut crew = Crew::in_world(crew.world.clone());
        crew.restart(0);
        crew.run(height - 1 - crew.world.state.tip().0);
        crew.world.mine_alone(&sweep);
        crew.run(9);
        let is_minted = matches!(crew.world.row(deposit).status, DepositStatus::Minted { .. });
        let is_unswept = crew.mined_spender(OutPoint::new(sweep.compute_txid(), 0)).is_some();
        let is_in_time = height <= due.0;
        assert_eq!((is_minted, is_unswept), (is_in_time, !is_in_time), "at {height}");
        assert_eq!(unsweeps_stored(&crew), usize::from(!is_in_time), "at {height}");
    }
}

/// Otherwise one side of a fork could mint for a transaction that the other has unswept.
#[test]
fn sweeps_with_other_deadlines_have_other_ids() {
    let Withheld { crew, description, .. } = withheld([coins(1), coins(2)]);
    let context = &crew.world.cast.context;
    let covenant = context.covenant();
    let txid = |sweep: &Sweep| sweep.txid(covenant, |_| Some(context)).unwrap();
    let later = Sweep { day: description.day + 1, ..description.clone() };
    let mut migration = description.clone();
    let coins = vec![migration.deposits.pop().unwrap().coin];
    migration.migrated = Some(MigratedLots {
        covenant: covenant.key(),
        roster: migration.roster,
        coins,
        path: SweepPath::Covenant,
    });
    for other in [later, migration] {
        assert_ne!(other.due(), description.due());
        assert_ne!(txid(&other), txid(&description));
    }
}

/// Otherwise a fork could have the lots of a signed Sweep unswept to others, or shared out anew.
#[test]
fn so_have_sweeps_whose_unsweeps_would_pay_otherwise() {
    let Withheld { crew, description, .. } = withheld([coins(1), coins(2)]);
    let context = &crew.world.cast.context;
    let txid = |sweep: &Sweep, roster| sweep.txid(context.covenant(), |_| Some(roster)).unwrap();
    let mut forged = [description.clone(), description.clone(), description.clone()];
    forged[0].deposits[1].terms.account[0] ^= 1;
    forged[1].deposits[1].terms.refund_key = context.covenant().key();
    forged[2].deposits[0].coin.value += Amount::ONE_SAT;
    forged[2].deposits[1].coin.value -= Amount::ONE_SAT;
    for other in &forged {
        assert_ne!(txid(other, context), txid(&description, context));
    }
    // A fork can also give the number of a deposit's roster to other operators or sequencers.
    for other in [Cast::new(5, 4, 0).unwrap(), Cast::new(4, 5, 0).unwrap()].iter() {
        let forged = description.txid(context.covenant(), |_| Some(&other.context)).unwrap();
        assert_ne!(forged, txid(&description, context));
    }
}

#[test]
fn quay_stores_no_unsweep_that_lacks_a_signature_and_keeps_its_seal_in_use_until_then() {
    let Withheld { mut crew, due, .. } = withheld([coins(1)]);
    let world = &mut crew.world;
    mine_to(world, due + 5u32);
    assert!(world.state.unsweeps.is_empty());
    world.mine(1);
    let (unsweep, operator) = (*world.state.unsweeps.iter().next().unwrap().0, OperatorId(1));
    let approval = Approval::Unsweep { unsweep, operator };
    let draft = world.signed(world.sealed(approval).remove(0), 1);
    let Some(BridgeAction::StoreUnsweep { signatures: good, .. }) =
        world.state.store_unsweep_request((unsweep, operator), &draft)
    else {
        panic!("it has a key");
    };
    let mut bad = [good.clone(), good.clone(), good.clone()];
    bad[0].seals.clear();
    bad[1].signatures[0] = *good.seals[0].0.values().next().unwrap();
    *bad[2].seals[0].0.values_mut().next().unwrap() = good.signatures[0];
    let tries = bad.into_iter().map(|it| (1, it)).chain([(2, good.clone())]);
    for (by, signatures) in tries {
        let answer =
            world.ask(By::Operator(by), BridgeAction::StoreUnsweep { unsweep, signatures });
        assert_eq!(answer, Err(BridgeRefusal::BadSeal));
    }

    world.replace(0).unwrap();
    let (_, price) = world.state.donated_trees()[0];
    let script = world.state.donation_context().stake_script(tx_graph::Claimant::Quay).unwrap();
    world.fund(script.into(), price);
    world.mine_with_sequencers(20);
    while world.state.migrations_due(true) > 0 {
        world.migration(0);
    }
    assert_eq!(world.state.seal_margin(), 0);
    world.store_unsweeps(1);
    assert_eq!(world.state.seal_margin(), 1);
}

#[test]
fn an_operator_in_quarantine_signs_no_unsweep() {
    let Withheld { mut crew, due, .. } = withheld([coins(1)]);
    mine_to(&mut crew.world, due + 6u32);
    for is_on in [true, false] {
        crew.trusted = if is_on { crew::Trusted::Nothing } else { crew::Trusted::Shown };
        crew.run(2);
        assert_eq!(unsweeps_stored(&crew), usize::from(!is_on));
    }
}

/// A captured Quay may have minted for it on another fork.
#[test]
fn nor_does_one_from_which_quay_hides_that_the_sweep_was_mined_in_time() {
    let Withheld { mut crew, sweep, due, .. } = withheld([coins(1)]);
    crew.world.send(&sweep);
    while crew.world.state.tip() < due + 8u32 {
        mine_forged(&mut crew.world, |facts| facts.spends.clear());
    }
    assert_eq!(crew.world.state.unsweeps.len(), 1);
    crew.work();
    assert_eq!(unsweeps_stored(&crew), 0);
}

#[test]
fn a_false_height_for_a_spend_that_is_older_than_the_view_is_a_breach() {
    let Withheld { mut crew, sweep, .. } = withheld([coins(1)]);
    let world = &mut crew.world;
    let mut checker = FactChecker::new(world.state.clone());
    world.send(&sweep);
    for _ in 0..8 {
        let forge = |facts: &mut Facts| {
            facts
                .spends
                .iter_mut()
                .for_each(|it| it.by.height.0 += u32::from(it.by.height < facts.tip.height))
        };
        checker.hear(mine_forged(world, forge));
    }
    world.mine(100);
    world.view.prune(world.state.first_needed_block());
    probe::answer(&world.keelchain, &world.view, &mut checker);
    checker.check(&world.view, &world.state);
    assert!(matches!(checker.breach(), Some(Breach::FalseFact { .. })));
}

/// A made-up buried block looks like one that a deep reorg took.
#[test]
fn a_feigned_reorg_doesnt_pass_a_late_sweep_off_as_on_time() {
    for later_blocks in [2, 100] {
        let Withheld { mut crew, sweep, due, .. } = withheld([coins(1)]);
        let world = &mut crew.world;
        assert_eq!(Sweep::due_of(&sweep), Some(due));
        mine_to(world, due);
        let (mut checker, before) =
            (FactChecker::new(world.state.clone()), world.balance(By::User));
        world.send(&sweep);
        world.mine(5);
        let lie = mine_forged(world, |facts| {
            facts.spends.iter_mut().for_each(|it| it.by.height = due);
        });
        let buried = KeelBlockId { hash: lie.tip.hash, ..lie.buried };
        checker.hear(Facts { buried, ..lie });
        world.mine(later_blocks);
        world.view.prune(world.state.first_needed_block());
        assert!(world.balance(By::User) > before);
        probe::answer(&world.keelchain, &world.view, &mut checker);
        checker.check(&world.view, &world.state);
        assert!(matches!(checker.breach(), Some(Breach::FalseFact { .. })));
    }
}

/// The payment is held back after a reorg, and mined again when its first Sweep is nearly due.
#[test]
fn no_deposit_is_advanced_that_an_overdue_sweep_could_spend() {
    for (blocks, is_advanced) in [(10, true), (900, false), (1_100, false)] {
        let Withheld { mut crew, deposits: [deposit], .. } = withheld([coins(1)]);
        let world = &mut crew.world;
        let txid = deposit.outpoint.txid;
        let payment = world.keelchain.chain().transaction(&txid).unwrap().transaction.body.clone();
        world.reorg(keelchain::Reorg { depth: 1, ..Default::default() });
        world.keelchain.clear_mempool();
        world.mine(blocks);
        world.mine_alone(&payment);
        world.state.deposits.update(&deposit.outpoint, |it| it.fast = true);
        let plan = world.plan_of(deposit);
        if !world.state.is_stored(world.state.plans.get(&plan).unwrap()) {
            world.sign_plan(plan);
        }
        assert_eq!(world.state.advance_quote(&deposit.outpoint).is_ok(), is_advanced, "{blocks}");
    }
}

#[test]
fn a_key_that_has_rotated_stays_until_the_unsweep_is_signed() {
    let Withheld { mut crew, due, .. } = withheld([coins(1)]);
    let world = &mut crew.world;
    let (_, rotated_to) = world.rotated_to(0);
    world.bequeath(0, rotated_to).unwrap();
    let in_vault = world.state.lots.iter().filter(|(_, lot)| lot.plan().is_none()).count();
    let waits_for = |world: &World| world.state.exit_blockers_of(OperatorId(0)).lots - in_vault;
    for height in [due, due + 6u32] {
        world.time_ms += 600_000;
        mine_to(world, height);
        assert_eq!(waits_for(world), 1, "it may be gone at {height}");
    }
    world.store_unsweeps(0);
    assert_eq!(waits_for(world), 0);
}

/// Has a captured Quay, and an operator's own fact checker, learn the next block. Returns whether
/// there was one.
fn learn_forged(world: &mut World, checker: &mut FactChecker, forge: impl Fn(&mut Facts)) -> bool {
    let Some(mut facts) = world.view.news(&world.state).unwrap() else { return false };
    forge(&mut facts);
    world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    checker.hear(facts);
    checker.check(&world.view, &world.state);
    true
}

/// No operator cheats, and none loses its disk. Operator 1 is merely down for a week, and is then
/// served every block of a fork. Returns what the sequencers took of a deposit of 400 coins.
fn taken_by_sequencers_alone(is_forged: bool, has_quay_stalled: bool, is_reorged: bool) -> Amount {
    use quay_state::OutputKey;
    use tx_graph::{DepositTerms, Refund, output::DepositOutput};

    let mut crew = Crew::new(4, 0, vec![coins(500); 3], coins(1_000));
    crew.run(20);
    let mut public = crew.world;
    (public.must_be_solvent, public.checks_invariants) = (false, false);
    public.open().unwrap();
    let thief = public.cast.sequencers[0];
    let terms = DepositTerms::new(By::Sequencer(0).key().id().0, thief.x_only_public_key().0);
    let (roster, refund_key) = (public.state.roster_id(), terms.refund_key);
    public
        .ask(By::Sequencer(0), BridgeAction::OpenAddress { roster, refund_key, fast: false })
        .unwrap();
    public.mine(1);
    let context = public.state.latest_context().clone();
    let theirs = DepositOutput::new(&context, &terms).holding(coins(400));
    let users = DepositOutput::new(&context, &public.terms()).holding(coins(400));
    let mut fork = public.clone();
    let (mut checker_0, mut checker_1) =
        (FactChecker::new(public.state.clone()), FactChecker::new(public.state.clone()));

    if has_quay_stalled {
        (0..1_020).for_each(|_| drop(public.keelchain.mine(public.time_ms)));
    }
    let without_deposit = public.keelchain.clone();
    let outpoint = public.keelchain.faucet(std::slice::from_ref(&users)).unwrap()[0];
    let deposit = Coin { outpoint, value: users.value };
    public.keelchain.mine(public.time_ms);
    public.follow();
    let (mined, newest) = (public.view.tip().unwrap().height, public.view.tip().unwrap().hash);
    let height = public.state.tip() + 1u32;
    let arrival = |output: &bitcoin::TxOut| quay_state::bridge::Arrival {
        outpoint,
        value: output.value,
        key: OutputKey::of(&output.script_pubkey).unwrap(),
        height,
    };
    learn_forged(&mut public, &mut checker_0, |facts| {
        (facts.arrivals, facts.tip.hash, facts.reached) = (vec![arrival(&users)], newest, None);
    });

    // An honest signer's checks pass, and the Sweep is signed.
    let id = public.plan_of(deposit);
    let plan = public.state.plans.get(&id).unwrap().clone();
    let draft = public.state.sweep_draft(&plan).unwrap();
    assert!(checker_0.breach().is_none());
    let verdict = cosigner::checks::plan_fits_chain(&public.state, &public.view, &plan, &draft);
    if has_quay_stalled && verdict.is_err() {
        return Amount::ZERO;
    }
    verdict.unwrap();
    let sweep = public.sign_plan(id);

    // The fork says that the same outpoint paid the sequencers' address.
    fork.keelchain = if is_reorged { without_deposit } else { public.keelchain.clone() };
    let due = plan.sweep.due().unwrap();
    while fork.view.tip().unwrap().height < (due + 6u32).max(mined) {
        fork.follow();
        if fork.view.tip().unwrap().height < due + 6u32 {
            fork.keelchain.mine(fork.time_ms);
        }
    }
    let shown = if is_forged { &theirs } else { &users };
    learn_forged(&mut fork, &mut checker_1, |facts| {
        (facts.arrivals, facts.reached) = (vec![arrival(shown)], None);
    });
    let twin = fork.state.plans.get(&fork.plan_of(deposit)).unwrap().clone();
    assert!(is_forged || twin.txid == plan.txid);
    // Nobody signs on the fork: Quay doesn't verify these graphs, and any bytes would do.
    for lot in twin.lots.iter().copied() {
        let signatures = public.state.graphs.get(&lot).unwrap().clone();
        let by = fork.holder(twin.coordinator);
        fork.ask(by, BridgeAction::StoreGraph { lot, signatures }).unwrap();
    }
    while fork.state.tip() < fork.view.tip().unwrap().height {
        learn_forged(&mut fork, &mut checker_1, |facts| {
            facts.arrivals.clear();
            facts.vanished.clear();
        });
    }
    assert!(checker_1.breach().is_none() && checker_1.is_level());
    assert_eq!(checker_1.checked().unsweeps.len(), 1);
    let mut crew = Crew::in_world(fork);
    crew.restart(1);
    crew.work();
    let mut world = crew.world;
    let unsweep = world.state.signed_unsweep(world.state.unsweeps.iter().next().unwrap().1);
    assert!(is_forged || unsweep.is_some(), "it signs a true one");
    let Some(unsweep) = unsweep else { return Amount::ZERO };

    if is_reorged {
        assert_eq!(world.keelchain.faucet(&[users]).unwrap(), [outpoint]);
        world.keelchain.mine(world.time_ms);
    }
    world.send(&sweep);
    if let Err(refusal) = world.keelchain.submit(unsweep.clone()) {
        assert!(is_forged, "a true one is refused: {refusal}");
        return Amount::ZERO;
    }
    for _ in 0..=world.state.params().refund_blocks {
        world.keelchain.mine(world.time_ms);
    }
    let (outpoint, value) = (OutPoint::new(unsweep.compute_txid(), 0), unsweep.output[0].value);
    let refund = Refund {
        deposit: Coin { outpoint, value },
        terms,
        destination: theirs.script_pubkey.clone(),
        fee_rate: bitcoin::FeeRate::from_sat_per_vb_u32(10),
    };
    let refund = refund.draft(&context).unwrap().sign(&thief).unwrap().finish().unwrap();
    let taken = refund.output[0].value;
    world.keelchain.submit(refund).map_or(Amount::ZERO, |_| taken)
}

#[test]
fn control_a_fork_that_names_the_true_address_takes_nothing() {
    assert_eq!(taken_by_sequencers_alone(false, false, false), Amount::ZERO);
}

#[test]
fn control_a_deposit_that_a_reorg_kept_out_is_unswept_to_its_true_address() {
    assert_eq!(taken_by_sequencers_alone(false, false, true), Amount::ZERO);
}

#[test]
fn sequencers_alone_take_no_lot_through_an_operator_that_was_down_for_a_week() {
    assert_eq!(taken_by_sequencers_alone(true, false, false), Amount::ZERO);
}

#[test]
fn nor_before_its_depositor_could_take_a_refund() {
    assert_eq!(taken_by_sequencers_alone(true, true, false), Amount::ZERO);
}

#[test]
fn nor_by_an_unsweep_that_was_signed_before_the_deposit_was_made() {
    assert_eq!(taken_by_sequencers_alone(true, true, true), Amount::ZERO);
}

#[test]
fn nor_if_a_reorg_keeps_the_deposit_out_for_a_week() {
    let taken = taken_by_sequencers_alone(true, false, true);
    assert_eq!(taken, Amount::ZERO, "the sequencers took it");
}

/// No reorg. The output of a withheld Sweep's true Unsweep is a deposit that Keelchain lacks, and
/// whose outpoint is known a week ahead. Returns what the sequencers took of 400 coins.
fn taken_in_two_hops(is_forged: bool) -> Amount {
    use quay_state::OutputKey;
    use tx_graph::{DepositTerms, Refund, Unsweep, output::DepositOutput};

    let mut crew = Crew::new(4, 0, vec![coins(500); 3], coins(1_000));
    crew.run(20);
    let mut public = crew.world;
    (public.must_be_solvent, public.checks_invariants) = (false, false);
    public.open().unwrap();
    let thief = public.cast.sequencers[0];
    let terms = DepositTerms::new(By::Sequencer(0).key().id().0, thief.x_only_public_key().0);
    let (roster, refund_key) = (public.state.roster_id(), terms.refund_key);
    public
        .ask(By::Sequencer(0), BridgeAction::OpenAddress { roster, refund_key, fast: false })
        .unwrap();
    public.mine(1);
    let old = public.state.tip();
    while public.state.first_needed_block() <= old + 1u32 {
        public.mine(10);
    }
    let context = public.state.latest_context().clone();
    let theirs = |value| DepositOutput::new(&context, &terms).holding(value);

    // The user's deposit. Its Sweep is signed, and withheld.
    let [deposit] = public.deposit([coins(400)]);
    let first = public.plan_of(deposit);
    let plan = public.state.plans.get(&first).unwrap().clone();
    let first_sweep = public.sign_plan(first);
    let back = Unsweep { sweep: plan.sweep.clone(), first_vout: 0 };
    let covenant = public.state.covenant(&plan.signers).unwrap();
    let back = back.draft(&covenant, |_| Some(&*context), OperatorId(1)).unwrap();
    let returned = back.coin(0).unwrap();
    let users = DepositOutput::new(&context, &public.terms()).holding(returned.value);

    // Quay says that the Unsweep's output is mined, and pools it with a coin of the thief's.
    let mut fork = public.clone();
    let (mut checker_0, mut checker_1) =
        (FactChecker::new(public.state.clone()), FactChecker::new(public.state.clone()));
    let before = public.state.tip();
    let own = public.keelchain.faucet(&[theirs(coins(1))]).unwrap()[0];
    public.keelchain.mine(public.time_ms);
    public.follow();
    let height = public.state.tip() + 1u32;
    let arrival = |outpoint, output: &bitcoin::TxOut, height| quay_state::bridge::Arrival {
        outpoint,
        value: output.value,
        key: OutputKey::of(&output.script_pubkey).unwrap(),
        height,
    };
    let arrivals = |shown: &bitcoin::TxOut| {
        vec![arrival(returned.outpoint, shown, before), arrival(own, &theirs(coins(1)), height)]
    };
    learn_forged(&mut public, &mut checker_0, |facts| facts.arrivals = arrivals(&users));
    let id = public.plan_of(returned);
    // The next facts move it to a block that is older than the signers' views.
    public.keelchain.mine(public.time_ms);
    public.follow();
    learn_forged(&mut public, &mut checker_0, |facts| {
        (facts.arrivals, facts.vanished) = (vec![arrival(returned.outpoint, &users, old)], vec![]);
    });
    let plan = public.state.plans.get(&id).unwrap().clone();
    let draft = public.state.sweep_draft(&plan).unwrap();
    assert!(checker_0.breach().is_none());
    let mut view = public.view.clone();
    view.prune(public.state.first_needed_block());
    cosigner::checks::plan_fits_chain(&public.state, &view, &plan, &draft).unwrap();
    // Signers would ask Keelchain for it, and refuse. The deposit must be safe even if they didn't.
    let unseen = cosigner::checks::unseen_deposits(&view, &plan, &draft);
    assert!(unseen.iter().any(|(coin, _)| *coin == returned));
    let second_sweep = public.sign_plan(id);

    // Operator 1 is down for a week, and is then served a fork.
    fork.keelchain = public.keelchain.clone();
    fork.follow();
    while fork.view.tip().unwrap().height < plan.sweep.due().unwrap() + 6u32 {
        fork.keelchain.mine(fork.time_ms);
        fork.follow();
    }
    let shown = if is_forged { theirs(returned.value) } else { users };
    learn_forged(&mut fork, &mut checker_1, |facts| {
        (facts.arrivals, facts.reached) = (arrivals(&shown), None);
    });
    let twin = fork.state.plans.get(&fork.plan_of(returned)).unwrap().clone();
    assert!(is_forged || twin.txid == plan.txid);
    for lot in twin.lots.iter().copied() {
        let signatures = public.state.graphs.get(&lot).unwrap().clone();
        let by = fork.holder(twin.coordinator);
        fork.ask(by, BridgeAction::StoreGraph { lot, signatures }).unwrap();
    }
    while fork.state.tip() < fork.view.tip().unwrap().height {
        learn_forged(&mut fork, &mut checker_1, |facts| {
            facts.arrivals.clear();
            facts.vanished.clear();
        });
    }
    assert!(checker_1.breach().is_none() && checker_1.is_level());
    assert_eq!(checker_1.checked().unsweeps.len(), 2);
    let mut crew = Crew::in_world(fork);
    crew.restart(1);
    crew.work();
    let mut world = crew.world;
    let signed = world.state.unsweeps.iter().filter_map(|(_, it)| world.state.signed_unsweep(it));
    let Ok([back, unsweep]) = <[Transaction; 2]>::try_from(Vec::from_iter(signed)) else {
        assert!(is_forged, "it signs true ones");
        return Amount::ZERO;
    };
    for transaction in [&first_sweep, &back, &second_sweep] {
        world.send(transaction);
        world.keelchain.mine(world.time_ms);
    }
    if let Err(refusal) = world.keelchain.submit(unsweep.clone()) {
        assert!(is_forged, "a true one is refused: {refusal}");
        return Amount::ZERO;
    }
    world.keelchain.mine(world.time_ms);
    for _ in 0..=world.state.params().refund_blocks {
        world.keelchain.mine(world.time_ms);
    }
    let (outpoint, value) = (OutPoint::new(unsweep.compute_txid(), 0), unsweep.output[0].value);
    let refund = Refund {
        deposit: Coin { outpoint, value },
        terms,
        destination: theirs(value).script_pubkey,
        fee_rate: bitcoin::FeeRate::from_sat_per_vb_u32(10),
    };
    let refund = refund.draft(&context).unwrap().sign(&thief).unwrap().finish().unwrap();
    let taken = refund.output[0].value;
    world.keelchain.submit(refund).map_or(Amount::ZERO, |_| taken)
}

#[test]
fn control_two_hops_to_the_true_address_take_nothing() {
    assert_eq!(taken_in_two_hops(false), Amount::ZERO);
}

#[test]
fn nor_by_sweeping_an_unsweeps_output_before_it_exists() {
    assert_eq!(taken_in_two_hops(true), Amount::ZERO, "the sequencers took it");
}

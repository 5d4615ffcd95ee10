//! Lots that the only honest operator can't claim. The other three register imaginary stake trees,
//! and then neither pay, claim nor sign a migration.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, SignedAmount};
use crew::Crew;
use quay_state::{
    ForgeCoins,
    bridge::{BridgeAction, Lot, LotId, LotStatus, Member},
};
use testkit::world::{By, Size, World, coins};
use tx_graph::{
    Claimant, Coin, DepositTerms, OperatorId, StakeTree,
    output::{DepositOutput, KeyOutput},
};

use crate::attacks::stage::*;

pub fn imagine_stake_outputs(world: &mut World, cheats: impl Iterator<Item = u16>) {
    for id in cheats {
        let stake_size = world.state.stake_size();
        let (owner, root) = (Claimant::Operator(OperatorId(id)), OutPoint::null());
        let tree = StakeTree { owner, root, stake_size, count: 10_000 };
        world.ask(By::Operator(id), BridgeAction::AddStakeOutputs(tree)).unwrap();
    }
}

/// Mines a deposit of the stranger's, to an address of the present roster.
pub fn stranger_deposits(world: &mut World, value: Amount) {
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    let _open_already =
        world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false });
    let terms = DepositTerms::new(By::Stranger.key().id().0, refund_key);
    let script = DepositOutput::new(world.state.latest_context(), &terms).script_pubkey().into();
    world.fund(script, value);
}

/// Everyone signs the Sweeps of deposits. The cheats sign no migration.
pub fn sign_deposits(world: &mut World) {
    for id in Vec::from_iter(world.state.signing_plans()) {
        let plan = world.state.plans.get(&id).unwrap().clone();
        if plan.migration.is_none() {
            let sweep = world.sign_plan(id);
            let _may_be_outbid = world.keelchain.submit(sweep);
            let sent = BridgeAction::SweepSent { plan: id };
            world.ask(world.holder(plan.coordinator), sent).unwrap();
        }
    }
}

pub fn run(crew: &mut Crew, blocks: u32) {
    for _ in 0..blocks {
        sign_deposits(&mut crew.world);
        crew.world.time_ms += 600_000;
        crew.run(1);
    }
}

/// The vault's lots on which none of these keys has a Claim.
fn left_out_of(world: &World, keys: &[u16]) -> Vec<Coin> {
    let has =
        |lot: &Lot, id: &u16| lot.stake_outputs.contains_key(&Claimant::Operator(OperatorId(*id)));
    let lots = world.state.lots.iter().map(|(_, lot)| lot).filter(|lot| lot.plan().is_none());
    lots.filter(|lot| !keys.iter().any(|id| has(lot, id))).map(|lot| lot.output.coin()).collect()
}

/// What those lots hold that has not reached the last key's wallet, once that key has fronted as
/// much as the whole vault.
fn closed_to(crew: &mut Crew, keys: &[u16]) -> Amount {
    let (mut closed, id) = (left_out_of(&crew.world, keys), *keys.last().unwrap());
    let vault: Amount = crew.world.state.lots.iter().map(|(_, lot)| lot.output.value).sum();
    // Nobody could otherwise withdraw the share of the lots that backs the bonds.
    (crew.world.must_be_solvent, crew.world.checks_invariants) = (false, false);
    let others = vault - crew.world.balance(By::Stranger);
    crew.world.state.credit(By::Stranger.key().id(), others + coins(1_000));
    // Enough that its capital doesn't set the pace.
    (0..8).for_each(|_| give(&mut crew.world, id, vault / 8));
    let wallet = KeyOutput::wallet(crew.world.key(id)).script_pubkey().to_owned();
    for _ in 0..200 + vault.to_sat() / coins(100).to_sat() {
        let chain = crew.world.keelchain.chain();
        closed.retain(|lot| {
            let outputs = chain.spender(&lot.outpoint).map(|it| &it.transaction.body.output);
            let mut paid = outputs.into_iter().flatten().filter(|it| it.script_pubkey == wallet);
            !paid.any(|it| it.value > lot.value - coins(1) / 100)
        });
        if closed.is_empty() {
            break;
        }
        let script = crew.world.user_script();
        (0..3).for_each(|_| withdraw_some(&mut crew.world, By::Stranger, script.clone()));
        run(crew, 1);
    }
    assert!(crew.world.state.alarms.is_empty());
    closed.iter().map(|lot| lot.value).sum()
}

pub fn give(world: &mut World, id: u16, value: Amount) {
    let wallet = world.state.latest_context().wallet(OperatorId(id)).unwrap();
    world.fund(wallet.script_pubkey().into(), value);
}

/// Production's timeouts and least stock. Both keys run, with 1,000 coins each, and sign.
fn after_a_rotation(veto_operators: u16, deposit_waits_blocks: u32) -> (Crew, [u16; 2]) {
    let size = Size { lots: vec![coins(500); 2], lanes: 3, stake_outputs: 64 };
    let mut world = World::sized(
        production_cast_with_veto(veto_operators),
        |it| it.stake_stock_min = 48,
        &size,
    );
    give(&mut world, 0, coins(1_000));
    let (heir, newcomer) = world.rotated_to(0);
    let wallet = KeyOutput::wallet(world.key(heir));
    world.fund(wallet.script_pubkey().into(), coins(1_000));
    world.mine(20);
    world.bequeath(0, newcomer).unwrap();
    let mut crew = Crew::in_world(world);
    [0, heir].into_iter().for_each(|id| crew.restart(id));
    run(&mut crew, deposit_waits_blocks);
    stranger_deposits(&mut crew.world, coins(500 * 48));
    run(&mut crew, 40);
    assert!(crew.world.balance(By::Stranger) > coins(23_999), "it is not minted");
    (crew, [0, heir])
}

#[test]
fn control_a_deposit_12_blocks_after_a_rotation() {
    let (crew, keys) = after_a_rotation(2, 12);
    assert_eq!(left_out_of(&crew.world, &keys), []);
}

#[test]
fn a_deposit_just_after_the_honest_operator_rotates_makes_lots_that_it_can_claim() {
    let (mut crew, keys) = after_a_rotation(0, 0);
    assert_eq!(closed_to(&mut crew, &keys), Amount::ZERO);
}

/// It never stops, and holds 1,000 coins.
#[test]
fn so_does_one_that_is_larger_than_it_can_stock_for() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    imagine_stake_outputs(&mut crew.world, 1..4);
    run(&mut crew, 20);
    stranger_deposits(&mut crew.world, coins(500 * 700));
    run(&mut crew, 30);
    assert_eq!(closed_to(&mut crew, &[0]), Amount::ZERO);
}

/// Asks for what is left of an account, 249 coins at a time, while Quay has little waiting.
fn withdraw_some(world: &mut World, by: By, script: bitcoin::ScriptBuf) {
    let amount = world.balance(by).checked_sub(coins(1)).unwrap_or_default().min(coins(249));
    if amount > coins(1) && world.state.queued.is_empty() {
        let _may_lack_room =
            world.ask(by, BridgeAction::Withdraw { script, amount, fee_max: coins(1) });
    }
}

/// The vault holds 2,960 coins of the user's. The stranger deposits while the honest operator is
/// down for `away_blocks`, and withdraws it all once that is back. Then the user withdraws.
/// Returns what each of the two still has on Quay, in its account or in escrow.
fn unpaid_after_an_outage(away_blocks: u32) -> [Amount; 2] {
    let mut crew = Crew::new(4, 0, vec![coins(500); 6], coins(1_100));
    crew.keep_only(|id| id == 0);
    imagine_stake_outputs(&mut crew.world, 1..4);
    run(&mut crew, 20);
    let honest = Claimant::Operator(OperatorId(0));
    let stock = crew.world.state.stake_outputs_left(honest);
    crew.keep_only(|_| away_blocks == 0);
    let members = vec![Member::Operator(OperatorId(0))];
    for sequencer in (0..2).filter(|_| away_blocks > 0) {
        crew.world.list(sequencer, &members);
    }
    stranger_deposits(&mut crew.world, coins(500 * (stock + 6)));
    run(&mut crew, away_blocks);
    crew.restart(0);
    run(&mut crew, 30);

    let loot = KeyOutput::wallet(crew.world.key(1)).script_pubkey().to_owned();
    for (by, script, blocks) in
        [(By::Stranger, loot, 900), (By::User, crew.world.user_script(), 600)]
    {
        for _ in 0..blocks {
            withdraw_some(&mut crew.world, by, script.clone());
            run(&mut crew, 1);
        }
    }
    let state = &crew.world.state;
    let unpaid = [By::Stranger, By::User].map(|by| {
        let open = state.withdrawals.iter().map(|(_, it)| it).filter(|it| {
            it.account == by.key().id()
                && !matches!(it.status, quay_state::bridge::WithdrawalStatus::Paid(_))
        });
        crew.world.balance(by) + open.map(|it| it.amount).sum()
    });
    println!(
        "unpaid: {unpaid:?}. The operator holds {} and is owed {}. It has no Claim on {} lots",
        crew.balance(0),
        crew.world.credit(0),
        left_out_of(&crew.world, &[0]).len()
    );
    unpaid
}

#[test]
fn control_everyone_is_paid_if_the_honest_operator_never_stops() {
    assert!(unpaid_after_an_outage(0).iter().all(|it| *it <= coins(2)));
}

#[test]
fn an_outage_of_three_hours_lets_no_stranger_freeze_other_users_coins() {
    let [stranger, user] = unpaid_after_an_outage(19);
    assert!(user <= coins(2), "the stranger has {stranger} left on Quay, and the user {user}");
}

/// Production's timeouts. The honest operator has paid for the vault's one large lot. A miner takes its
/// Claim alone, and is paid `bribe` for each block that leaves its Release out. Returns whether it
/// has the lot 400 blocks later, the last 360 of them undisturbed.
fn takes_its_lot_under_a_bribe_of(bribe: Amount) -> bool {
    takes_its_lot_on(&mut AuditStage::new(vec![coins(500), coins(50)]), bribe)
}

fn takes_its_lot_on(stage: &mut AuditStage, bribe: Amount) -> bool {
    stage.crew.keep_only(|id| id == 0);
    stage.world().earn(0, coins(250));
    stage.world().earn(0, coins(250));
    let lot = stage.world().state.lots.get(&LotId(0)).unwrap().clone();
    let graph = stage.world().state.claim_graph(&lot, OperatorId(0)).unwrap();
    let keelchain = &mut stage.world().keelchain;
    keelchain.prioritise(graph.claim().txid(), SignedAmount::from_sat(5_000)).unwrap();
    let (mut bribed, mut cost) = (BTreeSet::new(), Amount::ZERO);
    for _ in 0..40 {
        stage.work();
        // Each Release is seen in the mempool before it draws its bribe.
        while let Some(release) = stage.crew.waiting_spender(graph.release_connector().outpoint)
            && release.compute_txid() != graph.challenge_draft().txid()
            && bribed.insert(release.compute_txid())
        {
            let (keelchain, txid) = (&mut stage.world().keelchain, release.compute_txid());
            let fee = keelchain.mempool().get(&txid).unwrap().transaction.fee;
            keelchain.prioritise(txid, -bribe.min(fee).to_signed().unwrap()).unwrap();
        }
        let waiting = stage.crew.waiting_spender(graph.release_connector().outpoint);
        let mempool = stage.crew.world.keelchain.mempool();
        let waiting = waiting.map(|it| it.compute_txid()).filter(|it| bribed.contains(it));
        cost += waiting.map_or(Amount::ZERO, |it| mempool.get(&it).unwrap().transaction.fee);
        stage.world().mine(1);
    }
    stage.run(360);
    let row = stage.world().state.lots.get(&LotId(0)).cloned();
    let is_open = row.as_ref().map(|lot| lot.is_free_for(Claimant::Operator(OperatorId(0))));
    let is_challenged = stage.crew.mined_spender(graph.take_connector().outpoint)
        == Some(graph.challenge_draft().txid());
    println!("miners gave up {cost}. Challenged: {is_challenged}. It may claim again: {is_open:?}");
    let spender = stage.crew.world.keelchain.chain().spender(&lot.output.outpoint);
    let wallet = KeyOutput::wallet(stage.crew.world.key(0)).script_pubkey().to_owned();
    let mut outputs = spender.into_iter().flat_map(|it| &it.transaction.body.output);
    row.is_none() && outputs.any(|it| it.script_pubkey == wallet && it.value > coins(499))
}

#[test]
fn control_a_release_outbids_a_bribe_of_a_tenth_of_a_coin() {
    let mut stage = AuditStage::new(vec![coins(500), coins(50)]);
    assert!(takes_its_lot_on(&mut stage, coins(1) / 10));
    let redeems = stage.crew.count(|it| matches!(it, BridgeAction::Redeem { .. }));
    assert_eq!(redeems, 0, "its claim was challenged");
}

/// An operator would add 50 coins to a Challenge, to keep a thief from this lot.
#[test]
fn a_bribe_of_a_coin_a_block_closes_no_lot_to_the_honest_operator() {
    assert!(takes_its_lot_under_a_bribe_of(coins(1)), "the lot is still in the vault");
}

/// Three of the four are honest, so the one cheat can veto nothing. Each holds 100 coins.
#[test]
fn with_the_veto_on_a_large_deposit_closes_no_lot_to_the_honest_operators() {
    let mut crew = Crew::new(4, 2, vec![coins(100); 4], coins(100));
    crew.keep_only(|id| id < 3);
    imagine_stake_outputs(&mut crew.world, 3..4);
    run(&mut crew, 20);
    stranger_deposits(&mut crew.world, coins(500 * 100));
    run(&mut crew, 30);
    let state = &crew.world.state;
    let lots = state.lots.iter().map(|(_, lot)| Lot { status: LotStatus::Free, ..(**lot).clone() });
    let closed = lots.filter(|lot| !(0..3).any(|id| state.is_open_to(lot, OperatorId(id)))).count();
    assert!(closed == 0, "{closed} lots are closed to every honest operator");
}

/// Whether a deposit of 100 lots, and a small one behind it, are minted with the veto at 2. The first
/// `stocked` operators have stake outputs for any number, and the rest buy none.
fn are_minted_with(stocked: u16) -> [bool; 2] {
    let mut crew = Crew::new(4, 2, vec![coins(100); 4], coins(100));
    crew.keep_only(|_| false);
    imagine_stake_outputs(&mut crew.world, 0..stocked);
    let had = crew.world.balance(By::User);
    stranger_deposits(&mut crew.world, coins(500 * 100));
    crew.world.open().unwrap();
    crew.world.deposit([coins(2)]);
    run(&mut crew, 30);
    [crew.world.balance(By::Stranger) > coins(49_999), crew.world.balance(By::User) > had]
}

#[test]
fn such_a_deposit_needs_only_as_many_claimants_as_a_veto_takes_and_holds_up_no_other() {
    assert_eq!([1, 2].map(are_minted_with), [[false, true], [true, true]]);
}

/// At a veto of 3, operators 2 and 3 buy no stake outputs. If they are there, a stranger's deposit
/// must not shut them out. If they are away, they are too few to hold deposits up.
#[test]
fn with_a_veto_by_most_operators_fewer_that_are_away_hold_up_no_deposit() {
    let are_minted = [false, true].map(|are_away| {
        let mut crew = Crew::new(4, 3, vec![coins(100); 4], coins(100));
        crew.keep_only(|_| false);
        imagine_stake_outputs(&mut crew.world, 0..2);
        let members = [2, 3].map(|id| Member::Operator(OperatorId(id))).to_vec();
        for sequencer in (0..4).filter(|_| are_away) {
            crew.world.list(sequencer, &members);
        }
        stranger_deposits(&mut crew.world, coins(500 * 100));
        run(&mut crew, 30);
        assert_eq!(crew.world.state.migrations_due(false), 0);
        crew.world.balance(By::Stranger) > coins(49_999)
    });
    assert_eq!(are_minted, [false, true]);
}

/// Every operator is honest, and bribes have had the claims of the first `challenged` challenged.
/// Returns how many of them can claim the vault's coins after an operator offers to pay for a migration.
fn claimants_left_after(veto_operators: u16, challenged: u16) -> usize {
    let size = Size { lots: vec![coins(10), coins(400)], lanes: 3, stake_outputs: 16 };
    let mut world = World::sized(cast(veto_operators), |_| {}, &size);
    world.must_be_solvent = false;
    for id in 0..challenged {
        let receipt = world.earn(id, coins(10));
        let (graph, claim) = world.claim(id, LotId(0));
        world.release(id, LotId(0), &[receipt]).unwrap();
        world.mine_alone(&claim);
        world.mine(world.state.params().release_blocks);
        let signatures = world.state.graphs.get(&LotId(0)).unwrap().claims[&OperatorId(id)];
        world.send(&graph.challenge(&signatures).unwrap());
        world.mine(7);
    }
    if world.state.migrations_due(false) > 0 {
        world.migration(3);
    }
    let lots = || world.state.lots.iter().map(|(_, lot)| lot);
    (0..4).filter(|id| lots().all(|lot| world.state.is_open_to(lot, OperatorId(*id)))).count()
}

#[test]
fn with_the_veto_on_a_lot_migrates_once_it_has_fewer_claims_left_than_a_veto_takes() {
    assert_eq!([3, 4].map(|challenged| claimants_left_after(1, challenged)), [1, 4]);
    assert_eq!([2, 3].map(|challenged| claimants_left_after(2, challenged)), [2, 4]);
}

#[test]
#[should_panic(expected = "the lot is still in the vault")] // Known issue H2.
fn with_the_veto_on_a_bribe_closes_no_lot_to_an_honest_operator() {
    let mut stage = AuditStage::with_veto(2, vec![coins(500), coins(50)]);
    assert!(takes_its_lot_on(&mut stage, coins(1)), "the lot is still in the vault");
}

/// Not one of the founders signs a migration, so their lots stay under a roster that lacks the newcomer.
#[test]
#[should_panic(expected = "the older lots never repay it")] // Known issue K67.
fn a_newcomer_that_is_the_only_honest_operator_is_repaid_from_older_lots() {
    let size = Size { lots: vec![coins(100); 2], lanes: 3, stake_outputs: 64 };
    let mut world = World::sized(production_cast(), |_| {}, &size);
    let newcomer = world.join();
    give(&mut world, newcomer, coins(1_000));
    let mut crew = Crew::in_world(world);
    crew.restart(newcomer);
    crew.world.withdraw(coins(110));
    run(&mut crew, 400);
    assert!(crew.paid() >= coins(110), "it did not front the withdrawal");
    assert!(
        !crew.world.state.lots.contains(&LotId(0)) || !crew.world.state.lots.contains(&LotId(1)),
        "the older lots never repay it"
    );
}

//! With 6 to 8 cheats Quay can fork, but every certificate and seal still has an honest signer, so
//! each side keeps all of the rules. Both sides share one Keelchain, and one withdrawal of 100 coins
//! must take no more than that from the vault.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use quay_state::{
    Forge, State,
    bridge::{
        Approval, BridgeAction, BridgeRefusal, LotId, Member, ReclaimForm, SweepPlan, SweepPlanId,
        View, WithdrawalId,
    },
};
use testkit::{
    Cast,
    world::{By, RATE, Size, World, coins},
};
use tx_graph::{ClaimGraph, Coin, Draft, Merge, OperatorId, Refund, Void};

const THIEF: u16 = 3;
const LOT_VALUE: Amount = coins(100);

/// The world plays one side at a time. The other learns nothing meanwhile.
struct Fork {
    world: World,
    other: (State, View),
}

/// A Claim and its sealed Release, which the thief has not sent.
struct HeldBack {
    lot: LotId,
    graph: ClaimGraph,
    package: Vec<Transaction>,
}

fn world() -> World {
    let size = Size { lots: vec![LOT_VALUE; 4], lanes: 6, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.must_be_solvent = false;
    world
}

fn receipt_of(payout: &Transaction) -> Coin {
    Coin { outpoint: OutPoint::new(payout.compute_txid(), 1), value: payout.output[1].value }
}

impl Fork {
    fn of(world: World) -> Self {
        let other = (world.state.clone(), View::starting_at(world.state.first_needed_block()));
        Self { world, other }
    }

    fn switch_sides(&mut self) {
        std::mem::swap(&mut self.other.0, &mut self.world.state);
        std::mem::swap(&mut self.other.1, &mut self.world.view);
        self.world.follow();
        self.world.learn();
    }

    /// Nothing if this side refuses the Release.
    fn hold_back_claim(&mut self, lot: LotId, receipt: Coin) -> Option<HeldBack> {
        let (graph, claim) = self.world.claim(THIEF, lot);
        let release = self.world.release(THIEF, lot, &[receipt]).ok()?;
        Some(HeldBack { lot, graph, package: vec![claim, release] })
    }

    /// The thief withdraws what this side has paid it, fronts that itself, and claims another lot.
    fn claim_with_balance(&mut self, lot: LotId) -> Option<HeldBack> {
        let (world, thief) = (&mut self.world, By::Operator(THIEF));
        (world.balance(thief) >= LOT_VALUE).then_some(())?;
        // The fee makes the receipt up to a whole lot.
        let (script, amount) = (world.user_script(), LOT_VALUE - Amount::from_sat(100_000));
        let withdraw = BridgeAction::Withdraw { script, amount, fee_max: coins(1) };
        let id = WithdrawalId(world.ask(thief, withdraw).unwrap().unwrap());
        let funding = world.operator_coin(THIEF);
        world.mine(1);
        let payout = world.payout(THIEF, world.batch_of(id), funding).unwrap();
        world.send(&payout);
        world.mine(6);
        self.hold_back_claim(lot, receipt_of(&payout))
    }

    /// Sends this side's claim and the other's together, and takes each lot that gets released.
    fn assert_takes_one_lot_at_most(&mut self, claims: [Option<HeldBack>; 2]) {
        let lots = Vec::from_iter(self.world.state.lots.iter().map(|(_, lot)| lot.output));
        for held in claims.iter().flatten() {
            let _may_conflict = self.world.keelchain.submit_package(held.package.clone());
        }
        self.world.mine(37);
        for claim in claims {
            let chain = self.world.keelchain.chain();
            let is_released =
                |it: &HeldBack| chain.spender(&it.graph.release_connector().outpoint).is_some();
            if let Some(held) = claim.filter(is_released) {
                self.world.take(held.lot, &held.graph);
            }
            self.switch_sides();
        }
        self.world.mine(1);
        let chain = self.world.keelchain.chain();
        let taken = lots.iter().filter(|lot| chain.spender(&lot.outpoint).is_some());
        let taken: Amount = taken.map(|lot| lot.value).sum();
        assert!(taken <= LOT_VALUE, "a balance of {LOT_VALUE} took {taken} from the vault");
    }
}

#[test]
fn a_balance_that_is_paid_out_on_both_sides_takes_one_lot() {
    let mut world = world();
    let funding = [world.operator_coin(THIEF), world.operator_coin(THIEF)];
    let mut fork = Fork::of(world);
    let pay = |world: &mut World, funding| {
        let id = world.withdraw(LOT_VALUE);
        world.mine(2);
        world.payout(THIEF, world.batch_of(id), funding).unwrap()
    };
    let first = pay(&mut fork.world, funding[0]);
    fork.switch_sides();
    // One baton pays once, so the second withdrawal must be cut into another lane.
    fork.world.withdraw(coins(1));
    fork.world.mine(1);
    let second = pay(&mut fork.world, funding[1]);
    fork.world.send(&first);
    fork.world.send(&second);
    fork.world.mine(7);

    assert!(!fork.world.state.alarms.is_empty());
    let there = fork.hold_back_claim(LotId(1), receipt_of(&second));
    fork.switch_sides();
    assert!(!fork.world.state.alarms.is_empty());
    let here = fork.hold_back_claim(LotId(0), receipt_of(&first));
    fork.assert_takes_one_lot_at_most([here, there]);
}

#[test]
fn a_receipt_that_is_released_on_one_side_and_cashed_on_the_other_takes_one_lot() {
    [false, true].into_iter().for_each(release_and_cash);
}

fn release_and_cash(is_mined: bool) {
    let mut world = world();
    let receipt = world.earn(THIEF, LOT_VALUE);
    let mut fork = Fork::of(world);
    let there = fork.hold_back_claim(LotId(0), receipt);
    assert!(there.is_some());

    fork.switch_sides();
    let cash = fork.world.cash(THIEF, &[receipt]).unwrap();
    if is_mined {
        fork.world.send(&cash);
    }
    fork.world.mine(7);
    let here = fork.claim_with_balance(LotId(1));
    assert!(fork.world.state.alarms.is_empty());
    fork.assert_takes_one_lot_at_most([here, there]);
}

#[test]
fn a_receipt_whose_merge_only_one_side_approved_takes_one_lot() {
    let mut world = world();
    let (operator, receipts) = (OperatorId(THIEF), vec![world.earn(THIEF, LOT_VALUE)]);
    let mut fork = Fork::of(world);
    let merge = Merge { operator, to: operator, receipts, funding: Vec::new(), fee_rate: RATE };
    let draft = merge.draft(&fork.world.cast.context).unwrap();
    let merged = draft.coin(Merge::RECEIPT_VOUT).unwrap();
    fork.world.ask(By::Operator(THIEF), BridgeAction::Merge(merge)).unwrap();
    fork.world.send(&fork.world.signed(draft, THIEF).finish().unwrap());
    fork.world.mine(7);
    let there = fork.hold_back_claim(LotId(0), merged);
    assert!(there.is_some());

    fork.switch_sides();
    let here = fork.claim_with_balance(LotId(1));
    assert!(fork.world.state.alarms.is_empty());
    fork.assert_takes_one_lot_at_most([here, there]);
}

/// One side reads the Payout's last output as a user's, and the other as the operator's change.
#[test]
fn a_payout_that_the_two_sides_value_differently_takes_one_lot() {
    let world = world();
    let wallet = world.cast.context.wallet(OperatorId(THIEF)).unwrap().script_pubkey().to_owned();
    let small = Amount::from_sat(100_000);
    let mut fork = Fork::of(world);
    let id = fork.world.withdraw(small);
    let to_itself =
        BridgeAction::Withdraw { script: wallet.clone(), amount: LOT_VALUE, fee_max: coins(1) };
    fork.world.ask(By::User, to_itself).unwrap();
    let trial = fork.world.operator_coin(THIEF);
    fork.world.mine(1);
    let batch = fork.world.batch_of(id);
    let trial_payout = fork.world.payout(THIEF, batch, trial).unwrap();
    // With exact funding there is no change, and so one output fewer to pay for.
    let exact = trial.value - trial_payout.output.last().unwrap().value - Amount::from_sat(430);
    let funding = fork.world.fund(wallet, exact);
    let first = fork.world.payout(THIEF, batch, funding).unwrap();

    fork.switch_sides();
    let id = fork.world.withdraw(small);
    fork.world.mine(2);
    let second = fork.world.payout(THIEF, fork.world.batch_of(id), funding).unwrap();
    println!("one transaction: {}", first.compute_txid() == second.compute_txid());
    fork.world.send(&second);
    fork.world.mine(7);
    // This side still holds the user's 100 coins.
    let receipt = fork.world.earn(THIEF, LOT_VALUE);
    assert!(fork.world.state.alarms.is_empty());
    let there = fork.hold_back_claim(LotId(1), receipt);
    fork.switch_sides();
    let here = fork.hold_back_claim(LotId(0), receipt_of(&first));
    fork.assert_takes_one_lot_at_most([here, there]);
}

/// No Challenge lands, and one of the two Takes skips its Release.
#[test]
fn a_receipt_that_backs_a_claim_on_each_side_takes_one_lot() {
    let mut world = world();
    let receipt = world.earn(THIEF, LOT_VALUE);
    let mut fork = Fork::of(world);
    let there = fork.hold_back_claim(LotId(0), receipt).unwrap();
    fork.switch_sides();
    let here = fork.hold_back_claim(LotId(1), receipt);
    fork.world.mine_alone(&there.package[0]);
    fork.world.keelchain.submit_package(here.as_ref().unwrap().package.clone()).unwrap();
    fork.world.mine(36);
    let signatures = fork.world.state.graphs.get(&there.lot).unwrap().claims[&OperatorId(THIEF)];
    let take = there.graph.take(&signatures, &fork.world.user_script(), RATE).unwrap();
    fork.switch_sides();
    let take = fork.world.finish_take(take, THIEF);
    let _may_lack_its_seal = fork.world.keelchain.submit(take);
    fork.switch_sides();
    fork.assert_takes_one_lot_at_most([here, None]);
}

impl Fork {
    /// Honest claims that only the other side approved have got their claimants ejected on this one.
    fn ejecting_the_honest_operators() -> Self {
        let size = Size {
            lots: vec![coins(10), coins(10), coins(10), coins(200)],
            lanes: 6,
            stake_outputs: 16,
        };
        let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
        world.must_be_solvent = false;
        let receipts = [0, 1, 2].map(|honest| world.earn(honest, coins(10)));
        world.open().unwrap();
        let mut fork = Self::of(world);
        for (honest, receipt) in (0..).zip(receipts) {
            let lot = LotId(honest.into());
            let (_, claim) = fork.world.claim(honest, lot);
            let release = fork.world.release(honest, lot, &[receipt]).unwrap();
            fork.world.keelchain.submit_package(vec![claim, release]).unwrap();
        }
        fork.world.mine(7);

        fork.switch_sides();
        fork
    }
}

#[test]
fn a_side_that_ejects_the_honest_operators_makes_no_lot_that_the_thief_alone_can_spend() {
    let world = &mut Fork::ejecting_the_honest_operators().world;
    let before = world.balance(By::User);
    let [deposit] = world.deposit([coins(200)]);
    world.sweep(deposit);
    world.mine(6);
    assert!(world.balance(By::User) > before + coins(199) && world.state.alarms.is_empty());
    let lot = world.state.lots.iter().next_back().unwrap().1.clone();
    let covenant = world.state.covenant(&lot.signers).unwrap();
    let input = covenant.lot().spend(lot.output.coin());
    let theft = tx_graph::Draft::emptying(vec![input], &world.user_script(), RATE).unwrap();
    let signatures = world.cast.session(&covenant, theft.messages(&covenant.key())).unwrap();
    world.send(&theft.attach(&covenant.key(), &signatures).unwrap().finish().unwrap());
    assert!(lot.signers.members().count() > 1, "it was spent by {:?}", lot.signers);
}

/// Has deposits time out, and returns their Refunds. Ending each uses up a block's budget for spends:
/// its one padded plan stands for some 30 of 500 deposits, which cheats stored and let lapse.
fn dear_refunds(world: &mut World) -> [Transaction; 50] {
    world.open().unwrap();
    let deposits = world.deposit([coins(1) / 100; 50]);
    let mut plan = SweepPlan::clone(world.state.plans.get(&world.plan_of(deposits[0])).unwrap());
    plan.lots = Vec::from_iter((1_000..9_000).map(LotId));
    world.mine(world.state.params().refund_blocks);
    world.checks_invariants = false;
    let mut ids = (1_000..).map(SweepPlanId);
    deposits.map(|deposit| {
        let id = ids.next().unwrap();
        world.state.plans.insert(id, Arc::new(plan.clone()));
        world.state.deposits.update(&deposit.outpoint, |it| it.plans.push(id)).unwrap();
        let (terms, destination) = (world.terms(), world.user_script());
        let refund = Refund { deposit, terms, destination, fee_rate: RATE.checked_mul(2).unwrap() };
        refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap().finish().unwrap()
    })
}

/// If Quay moved on while spends were waiting, this side's view would lose the other's Payout unread.
#[test]
fn a_side_that_catches_up_through_a_flood_of_spends_misses_no_rogue_seal() {
    let mut world = world();
    let refunds = dear_refunds(&mut world);
    let mut fork = Fork::of(world);
    let id = fork.world.withdraw(LOT_VALUE);
    let funding = fork.world.operator_coin(THIEF);
    fork.world.mine(1);
    let first = fork.world.payout(THIEF, fork.world.batch_of(id), funding).unwrap();
    refunds.iter().chain([&first]).for_each(|it| fork.world.send(it));
    fork.world.mine(60);
    let there = fork.hold_back_claim(LotId(0), receipt_of(&first));

    fork.switch_sides();
    // This takes the lane whose baton is gone.
    fork.world.withdraw(coins(1));
    fork.world.mine(1);
    let second = (!fork.world.state.has_rogue_seal()).then(|| fork.world.earn(THIEF, LOT_VALUE));
    let here = second.and_then(|second| fork.hold_back_claim(LotId(1), second));
    fork.assert_takes_one_lot_at_most([here, there]);
}

/// The lot that one side escapes. No Veto is ever sent, so it doesn't matter which side an honest
/// operator follows, or whether that side has ejected it.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Escaped {
    /// One from before the fork.
    Old,
    /// One that the honest operator didn't sign. The other side stores a junk graph for it.
    WithJunkGraph,
    /// One that the other side never hears of.
    Unknown,
}

impl Fork {
    /// On this side the user's 100 coins wait for an Escape, which has just been mined. On the other
    /// they were reclaimed in the form given.
    fn escaping(escaped: Escaped, there: ReclaimForm) -> Self {
        const HONEST: u16 = 0;
        let mut world = world();
        let kept = LOT_VALUE + coins(1);
        world.endow(HONEST, world.balance(By::User) - kept);
        world.list(0, &[Member::Operator(OperatorId(HONEST))]);
        let deposit = |world: &mut World| {
            world.open().unwrap();
            world.deposit([kept])[0]
        };
        let known = (escaped == Escaped::WithJunkGraph).then(|| deposit(&mut world));
        let mut fork = Self::of(world);
        if let Some(deposit) = known {
            let (world, state) = (&fork.world, &fork.world.state);
            let lot = state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
            let signatures = state.graphs.get(&LotId(0)).unwrap().clone();
            fork.world.ask(By::Sequencer(0), BridgeAction::StoreGraph { lot, signatures }).unwrap();
        }
        fork.switch_sides();
        if escaped != Escaped::Old {
            let deposit = known.unwrap_or_else(|| deposit(&mut fork.world));
            fork.world.sweep(deposit);
            fork.world.mine(6);
        }

        // Both sides approve one Void, so neither sees a rogue seal.
        let ids = [(); 2].map(|()| {
            fork.switch_sides();
            fork.world.withdraw(LOT_VALUE)
        });
        fork.world.mine(18);
        for (withdrawal, form) in ids.into_iter().zip([there, ReclaimForm::FromVault]) {
            fork.switch_sides();
            fork.world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
        }
        fork.world.mine_with_sequencers(1);
        let lot = *fork.world.state.escapes.iter().next().unwrap().0;
        assert_eq!(lot == LotId(0), escaped == Escaped::Old);
        let lot = fork.world.state.lots.get(&lot).unwrap().output.outpoint;
        while fork.world.state.spender(&lot).is_none() {
            fork.world.mine_with_sequencers(1);
        }
        fork
    }

    /// This side's best Void, or else its best escape payout, with its seal.
    fn own_attempt(&self, is_void: bool) -> Option<Transaction> {
        let state = &self.world.state;
        let attempts =
            state.own_approvals().into_iter().filter(|it| matches!(it, Approval::Attempt { .. }));
        let mut drafts = attempts.flat_map(|it| state.approved(it).unwrap());
        let draft = drafts.find(|it| (it.unsigned().input.len() == 1) == is_void)?;
        Some(self.world.cast.seal(draft).unwrap().finish().unwrap())
    }
}

/// One side has a Payout of the balance sealed, and the other escapes a lot for it. The thief mines
/// the Payout in block `payout_at` and any Void in block 7, and holds the escape payout to the
/// last.
fn pay_on_one_side_and_escape_on_the_other(escaped: Escaped, payout_at: u32) {
    let mut fork = Fork::escaping(escaped, ReclaimForm::OnQuay);
    fork.switch_sides();
    let id = fork.world.withdraw(LOT_VALUE);
    let funding = fork.world.operator_coin(THIEF);
    fork.world.mine(1);
    let payout = fork.world.payout(THIEF, fork.world.batch_of(id), funding).unwrap();

    fork.switch_sides();
    let mut held = None;
    for block in 0..22 {
        if block == payout_at {
            fork.world.send(&payout);
        }
        if let Some(void) = fork.own_attempt(true).filter(|_| block == 7) {
            fork.world.send(&void);
        }
        held = held.or_else(|| fork.own_attempt(false));
        fork.world.mine(1);
    }

    fork.switch_sides();
    let mut taken = Amount::ZERO;
    if let Some(escape_payout) = held
        && fork.world.keelchain.submit(escape_payout.clone()).is_ok()
    {
        taken += escape_payout.output[1].value;
    }
    if let Some(claim) = fork.hold_back_claim(LotId(2), receipt_of(&payout)) {
        fork.world.keelchain.submit_package(claim.package).unwrap();
        fork.world.mine(37);
        fork.world.take(claim.lot, &claim.graph);
        taken += LOT_VALUE;
    }
    // In one block, the Void can freeze the Payout's receipt, and the Payout stop the escape
    // output's.
    let is_paid_once = taken == LOT_VALUE || (taken, payout_at) == (Amount::ZERO, 7);
    assert!(is_paid_once, "{escaped:?}, with the Payout in block {payout_at}, took {taken}");
}

#[test]
fn a_balance_is_paid_once_through_an_escape_that_the_honest_operator_cant_veto() {
    for payout_at in [0, 6, 7, 8, 15] {
        pay_on_one_side_and_escape_on_the_other(Escaped::WithJunkGraph, payout_at);
    }
}

#[test]
fn a_balance_is_paid_once_through_the_escape_of_an_old_lot_or_one_that_a_side_never_heard_of() {
    for (escaped, payout_at) in [(Escaped::Old, 6), (Escaped::Old, 15), (Escaped::Unknown, 15)] {
        pay_on_one_side_and_escape_on_the_other(escaped, payout_at);
    }
}

/// Neither side sees a rogue seal, and the payout that one has sealed could be mined at any time.
#[test]
fn a_side_that_approved_the_same_announcement_keeps_the_escrow() {
    let mut fork = Fork::escaping(Escaped::Old, ReclaimForm::FromVault);
    fork.world.send(&fork.own_attempt(true).unwrap());
    for blocks in [0, 7] {
        fork.world.mine(blocks);
        fork.switch_sides();
        let withdrawal = *fork.world.state.escaping.iter().next().unwrap().0;
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
        assert_eq!(fork.world.ask(By::User, reclaim), Err(BridgeRefusal::AlreadyDone));
        assert!(fork.world.state.alarms.is_empty());
    }
    assert!(fork.own_attempt(false).is_some());
}

/// One side pays the thief from the escape output, and the other has set as much aside for another
/// user. There the thief still has its balance, and fronts that itself.
#[test]
fn one_users_escrow_covers_no_harbour_payout_to_another() {
    const VICTIM: u16 = 0;
    let mut world = world();
    world.endow(VICTIM, world.balance(By::User) - LOT_VALUE - coins(1));
    let victims = world.cast.context.wallet(OperatorId(VICTIM)).unwrap().script_pubkey().to_owned();
    let users = [(By::Operator(VICTIM), victims), (By::User, world.user_script())];
    let mut fork = Fork::of(world);
    let ids = users.map(|(by, script)| {
        fork.switch_sides();
        let withdraw = BridgeAction::Withdraw { script, amount: LOT_VALUE, fee_max: coins(1) };
        (by, WithdrawalId(fork.world.ask(by, withdraw).unwrap().unwrap()))
    });
    fork.world.mine(18);
    for (by, withdrawal) in ids {
        fork.switch_sides();
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::FromVault };
        fork.world.ask(by, reclaim).unwrap();
    }
    while fork.own_attempt(false).is_none() {
        fork.world.mine_with_sequencers(1);
    }
    let escape_payout = fork.own_attempt(false).unwrap();
    assert_eq!(escape_payout.output[1].script_pubkey, fork.world.user_script());

    fork.switch_sides();
    let receipt = (!fork.world.state.has_rogue_seal()).then(|| fork.world.earn(THIEF, LOT_VALUE));
    fork.world.send(&escape_payout);
    let claim = receipt.and_then(|receipt| fork.hold_back_claim(LotId(2), receipt));
    let lots = Vec::from_iter(fork.world.state.lots.iter().map(|(_, lot)| lot.output));
    fork.assert_takes_one_lot_at_most([claim, None]);
    let chain = fork.world.keelchain.chain();
    assert!(chain.transaction(&escape_payout.compute_txid()).is_some());
    let is_taken = lots.iter().any(|lot| chain.spender(&lot.outpoint).is_some());
    assert!(!is_taken, "a balance of {LOT_VALUE} took a lot as well as the escape output");
}

/// Or one side could set a single coin aside, and let the other pay out a hundred.
#[test]
fn an_announcement_is_no_other_void() {
    let world = world();
    let (context, lane) = (&world.cast.context, world.state.lanes.iter().next().unwrap().1);
    let void = Void { baton: lane.baton, fee_rate: RATE };
    let announcing = |(value, fees)| {
        let users = [TxOut { value, script_pubkey: world.user_script() }];
        void.announcing((&users, fees), context, context)
    };
    let escrows = [(coins(1), coins(1)), (LOT_VALUE, coins(1)), (coins(1), LOT_VALUE)];
    let drafts = escrows.map(announcing).into_iter().chain([void.draft(context)]);
    assert_eq!(BTreeSet::from_iter(drafts.map(|it| it.unwrap().txid())).len(), 4);
}

/// Whether two of four sequencers and `cheats` can spend a lot from before the fork. Their side
/// migrates it and escapes it by its own rules, so an honest sequencer seals both.
fn is_taken_by_the_recovery_leaf(mut fork: Fork, cheats: &[u16]) -> bool {
    let world = &mut fork.world;
    let rotated_to = world.rotate(THIEF);
    world.migration(rotated_to);
    assert!(!world.state.lots.contains(&LotId(3)));
    let withdrawal = world.withdraw(coins(1));
    world.mine(18);
    let form = ReclaimForm::FromVault;
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    for _ in 0..60 {
        if world.state.escape_outputs.is_empty() {
            world.mine_with_sequencers(1);
        }
    }
    let (outpoint, row) = world.state.escape_outputs.iter().next().unwrap();
    assert!(row.value >= LOT_VALUE);
    let context = world.state.context(row.roster).unwrap();
    let input = context.recover_escape_output(Coin { outpoint: *outpoint, value: row.value });
    let theft = Draft::emptying(vec![input.unwrap()], &world.user_script(), RATE).unwrap();
    let theft = cheats.iter().chain([&rotated_to]).fold(theft, |it, id| world.signed(it, *id));
    let theft = world.cast.sequencers[..2].iter().try_fold(theft, Draft::sign).unwrap();
    for _ in 0..world.state.params().escape_blocks {
        world.keelchain.mine(world.time_ms);
    }
    let is_taken = theft.finish().map(|it| world.send(&it)).is_ok();
    fork.switch_sides();
    assert!(!fork.world.state.graphs.contains(&LotId(4)), "this side could have vetoed");
    is_taken
}

#[test]
fn a_side_that_ejects_the_honest_operators_takes_no_lot_by_the_recovery_leaf() {
    let fork = Fork::ejecting_the_honest_operators();
    assert!(fork.world.state.sitting_operators().eq([OperatorId(THIEF)]));
    assert!(!is_taken_by_the_recovery_leaf(fork, &[]), "a fork and one operator took a lot");
}

#[test]
fn nor_does_a_side_that_has_two_thirds_of_the_operators() {
    let mut fork = Fork::of(world());
    fork.world.make_unavailable(&[Member::Operator(OperatorId(0))]);
    let is_taken = is_taken_by_the_recovery_leaf(fork, &[1, 2]);
    assert!(!is_taken, "a fork and two thirds of the operators took a lot");
}

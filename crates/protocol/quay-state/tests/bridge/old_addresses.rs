//! Deposits to the addresses of old rosters, whose keys may all be in cheats' hands by now.

use std::sync::Arc;

use bitcoin::{SignedAmount, Transaction};
use quay_state::SequencerIndex;
use quay_state::bridge::{BridgeAction, DepositStatus, Member, SweepPlan, SweepPlanId};
use testkit::world::{By, OPENING_BALANCE, RATE, World, coins};
use tx_graph::{Coin, GraphSignatures, OperatorId, RosterId, SweepPath, output::DepositOutput};

const FOUNDERS: RosterId = RosterId(0);
const THIEF: OperatorId = OperatorId(2);

/// The user is a cheat, and has paid an address of the founders'.
struct Heist {
    world: World,
    deposit: Coin,
    plan: Arc<SweepPlan>,
    /// The new lot's true graph, which honest signers give to the coordinator.
    graph: GraphSignatures,
}

impl Heist {
    fn after(change: impl FnOnce(&mut World)) -> Self {
        let mut world = World::forging_take_seals();
        change(&mut world);
        let refund_key = world.terms().refund_key;
        world
            .ask(By::User, BridgeAction::OpenAddress { roster: FOUNDERS, refund_key, fast: false })
            .unwrap();
        let address = DepositOutput::new(world.state.founding_context(), &world.terms());
        let deposit = world.fund(address.script_pubkey().into(), coins(400));
        let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap().clone();
        let graph = world.state.lot_graph(world.state.lots.get(&plan.lots[0]).unwrap()).unwrap();
        let covenant = world.state.covenant(&plan.signers).unwrap();
        let graph = world.cast.sign_graph(&covenant, &graph).unwrap();
        Self { world, deposit, plan, graph }
    }

    /// Operator 0 is the only honest one, and has rotated because its key was stolen.
    fn after_a_rotation() -> Self {
        Self::after(|world| _ = world.rotate(0))
    }

    /// The plan's Sweep, signed with the founders' keys alone.
    fn own_sweep(&self) -> Transaction {
        let (state, cast) = (&self.world.state, &self.world.cast);
        let mut plan = SweepPlan::clone(&self.plan);
        plan.sweep.deposits[0].path = SweepPath::Covenant;
        let (draft, founders) =
            (state.sweep_draft(&plan).unwrap(), state.founding_context().covenant());
        let signatures = cast.session(founders, draft.messages(&founders.key())).unwrap();
        draft.attach(&founders.key(), &signatures).unwrap().finish().unwrap()
    }

    fn store_a_graph_with_no_challenge(&mut self) {
        let mut spoilt = self.graph.clone();
        spoilt.claims.get_mut(&THIEF).unwrap().challenge.reverse();
        let action = BridgeAction::StoreGraph { lot: self.plan.lots[0], signatures: spoilt.into() };
        let _whatever_quay_says = self.world.ask(self.world.holder(self.plan.coordinator), action);
    }

    fn lapse_and_rotate(&mut self) {
        self.world.time_ms += 2 * self.world.state.settings().signing_ms;
        self.world.mine(1);
        assert!(!self.world.state.open_plans.contains(&SweepPlanId(self.plan.sweep.plan)));
        self.world.rotate(0);
    }

    /// Buries `sweep`, and takes its lot, which nobody else can challenge.
    fn finish(mut self, sweep: &Transaction, claim: (tx_graph::ClaimGraph, Transaction)) {
        let world = &mut self.world;
        world.send(sweep);
        world.mine(6);
        world.mine_alone(&claim.1);
        world.mine(35);
        let take = claim.0.take(&self.graph.claims[&THIEF], &world.user_script(), RATE).unwrap();
        world.send(&world.finish_take(take, THIEF.0));
        world.mine(6);
        assert_eq!(world.balance(By::User), OPENING_BALANCE);
        assert!(matches!(world.row(self.deposit).status, DepositStatus::Lost { .. }));
        let alarms = Vec::from_iter(world.state.alarms.iter().map(|(_, alarm)| alarm));
        assert!(matches!(alarms[..], [quay_state::bridge::Alarm::DepositLost { .. }]));
    }
}

#[test]
fn nothing_is_minted_for_a_sweep_that_old_keys_signed_before_its_graph_was_stored() {
    let mut heist = Heist::after_a_rotation();
    let (sweep, claim) = (heist.own_sweep(), heist.world.claim(THIEF.0, heist.plan.lots[0]));
    heist.finish(&sweep, claim);
}

#[test]
fn nor_for_one_whose_stored_graph_is_false() {
    let mut heist = Heist::after_a_rotation();
    let (sweep, claim) = (heist.own_sweep(), heist.world.claim(THIEF.0, heist.plan.lots[0]));
    heist.store_a_graph_with_no_challenge();
    heist.finish(&sweep, claim);
}

/// Replaced sequencers' keys make the seal of an old address's rescue.
#[test]
fn a_false_graph_ends_the_plan_of_a_deposit_under_an_earlier_committee() {
    let mut heist = Heist::after(|world| world.replace(3).unwrap());
    heist.store_a_graph_with_no_challenge();
    let Heist { mut world, deposit, plan, .. } = heist;
    assert!(!world.state.plans.contains(&SweepPlanId(plan.sweep.plan)));

    world.sweep(deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
}

/// The graph goes in unchecked, since the founders still sit, and honest signers refuse its Sweep.
#[test]
fn nothing_is_minted_for_a_false_graph_whose_plan_was_kept_until_its_roster_was_old() {
    let mut heist = Heist::after(|_| {});
    heist.store_a_graph_with_no_challenge();
    heist.lapse_and_rotate();
    let (sweep, claim) = (heist.own_sweep(), heist.world.claim(THIEF.0, heist.plan.lots[0]));
    heist.finish(&sweep, claim);
}

#[test]
fn a_true_sweep_that_was_withheld_until_then_is_still_minted() {
    let mut heist = Heist::after(|_| {});
    let sweep = heist.world.sign_plan(SweepPlanId(heist.plan.sweep.plan));
    heist.lapse_and_rotate();
    heist.world.send(&sweep);
    heist.world.mine(6);
    assert!(matches!(heist.world.row(heist.deposit).status, DepositStatus::Minted { .. }));
}

/// Only the newcomer is honest. It signs a true graph, which the coordinator keeps to itself while Quay
/// stalls, so nobody can challenge. It is stored in the first block after that, with its parent's time.
#[test]
fn a_lot_cant_be_taken_while_quay_stalls_without_its_graph() {
    let mut heist = Heist::after(|world| _ = world.join());
    let (sweep, lot) = (heist.own_sweep(), heist.plan.lots[0]);
    let world = &mut heist.world;
    let (graph, claim) = world.claim(THIEF.0, lot);
    world.keelchain.prioritise(claim.compute_txid(), SignedAmount::from_sat(5_000)).unwrap();
    world.send(&claim);
    world.send(&sweep);
    (0..36).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    let take = graph.take(&heist.graph.claims[&THIEF], &world.user_script(), RATE).unwrap();
    world.cast.forges_take_seals = false;
    assert!(world.keelchain.submit(world.finish_take(take, THIEF.0)).is_err());

    let store = BridgeAction::StoreGraph { lot, signatures: heist.graph.into() };
    let before = world.balance(By::User);
    world.ask(world.holder(heist.plan.coordinator), store).unwrap();
    world.mine(7);
    assert!(world.balance(By::User) > before && world.margin().is_some());
    assert!(world.state.alarms.is_empty());
}

#[test]
fn an_older_address_is_minted_for_once_the_sequencers_have_sealed_its_sweep() {
    let Heist { mut world, deposit, .. } = Heist::after(|world| _ = world.join());
    world.sweep(deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
}

#[test]
fn a_true_sweep_is_minted_though_it_was_withheld_past_its_history_and_two_changes_of_roster() {
    let mut heist = Heist::after(|_| {});
    let sweep = heist.world.sign_plan(SweepPlanId(heist.plan.sweep.plan));
    heist.lapse_and_rotate();
    let world = &mut heist.world;
    world.leave(1).unwrap();
    world.mine(320);
    world.send(&sweep);
    world.mine(6);
    assert!(matches!(world.row(heist.deposit).status, DepositStatus::Minted { .. }));
}

/// A newcomer that leaves again brings back the founders' keys, and with them their addresses.
#[test]
fn an_address_is_still_watched_once_its_twin_under_an_earlier_roster_has_been_closed() {
    let mut world = World::with(|settings| settings.addresses_max = 2);
    world.open().unwrap();
    let newcomer = world.join();
    world.leave(newcomer).unwrap();
    world.open().unwrap();
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    let _open_already = world.open();

    let address = DepositOutput::new(world.state.latest_context(), &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(2));
    assert!(world.state.deposits.contains(&deposit.outpoint));
}

/// Seat 3 has a new holder, whose share of the founders' key is never repaired, as when a helper
/// cheats. Another sequencer and an operator are then unavailable.
fn is_planned_by_a_bare_quorum(is_address_old: bool) -> bool {
    let mut world = World::of(testkit::Cast::new(4, 4, 0).unwrap().with_frost().unwrap(), |_| {});
    world.open().unwrap();
    world.replace(3).unwrap();
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    world.ask(By::User, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    let away = [Member::Sequencer(SequencerIndex(2)), Member::Operator(tx_graph::OperatorId(1))];
    for seat in 0..2 {
        world.list(seat, &away);
    }
    let context = match is_address_old {
        true => world.state.founding_context(),
        false => world.state.latest_context(),
    };
    let script = DepositOutput::new(context, &world.terms()).script_pubkey().to_owned();
    let deposit = world.fund(script, coins(5));
    world.mine(3);
    !world.row(deposit).plans.is_empty()
}

#[test]
fn control_a_quorum_and_an_operator_sweep_a_new_address_after_a_replacement() {
    assert!(is_planned_by_a_bare_quorum(false));
}

#[test]
#[should_panic(expected = "the deposit gets no plan")] // Known issue LD4.
fn a_quorum_and_an_operator_sweep_an_older_address_though_a_share_was_not_repaired() {
    assert!(is_planned_by_a_bare_quorum(true), "the deposit gets no plan");
}

/// Three seats of four have changed hands, and every lot has left the old seal.
#[test]
#[should_panic(expected = "replaced sequencers and one operator spend it")] // Known issue N2302.
fn replaced_sequencers_have_no_hold_on_a_deposit_to_an_address_of_their_time() {
    let mut world = World::new();
    world.open().unwrap();
    let replaced = world.cast.clone();
    for seat in 1..4 {
        world.replace(seat).unwrap();
        world.donate(12);
        world.mine_with_sequencers(8);
        world.migration(0);
    }
    let address = DepositOutput::new(world.state.founding_context(), &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(5));
    let mut own = SweepPlan::clone(world.state.plans.get(&world.plan_of(deposit)).unwrap());
    (own.sweep.plan, own.sweep.deposits[0].path) = (1 << 20, SweepPath::Rescue(THIEF));
    let sealed = replaced.seal(world.state.sweep_draft(&own).unwrap()).unwrap();
    let theft = world.signed(sealed, THIEF.0).finish().unwrap();
    assert!(
        world.keelchain.submit(theft).is_err(),
        "replaced sequencers and one operator spend it"
    );
}

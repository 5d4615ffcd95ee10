//! A lender's decisions, on a bridge in memory. The stranger is the lender, and the user its rival.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

use bitcoin::Amount;
use keelchain::Reorg;
use lender::{Config, Lender, Policy};
use params::KeelHeight;
use quay_state::bridge::{ADVANCES_MAX, BridgeAction};
use testkit::world::{By, RATE, World, coins};
use tx_graph::output::{DepositOutput, KeyOutput};
use tx_graph::{Coin, DepositTerms, Payment, Refund, Void};

const OWN: By = By::Stranger;

fn lender(by: By) -> Lender {
    Lender {
        account: by.key().id(),
        policy: Policy { limits_coins: vec![3, 9], ..Policy::suggested() },
    }
}

fn with_float(float: u64) -> World {
    let mut world = World::new();
    world.open_fast(coins(float));
    world
}

/// Deposits of these values in one block, with their Sweep in the mempool.
fn swept<const N: usize>(world: &mut World, values: [u64; N]) -> [Coin; N] {
    let deposits = world.deposit(values.map(coins));
    world.sweep(deposits[0]);
    deposits
}

/// Quay must accept all that it offers.
fn lend(world: &mut World, by: By) {
    assert!(lender(by).position(&world.state).is_sound());
    for offer in lender(by).offers(&world.state) {
        world.ask(by, BridgeAction::Advance(offer)).unwrap();
    }
}

fn advanced<const N: usize>(world: &World, deposits: [Coin; N]) -> [bool; N] {
    deposits.map(|deposit| world.row(deposit).advance.is_some())
}

#[test]
fn it_advances_the_smallest_first_as_each_confirmation_raises_the_limit() {
    let mut world = with_float(100);
    let deposits = swept(&mut world, [50, 5, 2, 1]);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [false, false, true, true]);
    for _ in 2..6 {
        world.mine(1);
        lend(&mut world, OWN);
        assert_eq!(advanced(&world, deposits), [false, true, true, true]);
    }
    world.mine(1);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [true; 4], "a buried block has no limit");
    world.mine(1);
    assert!(world.balance(OWN) > coins(100));
    assert_eq!(lender(OWN).position(&world.state), Default::default());
}

#[test]
fn a_deposit_whose_fee_cap_could_strand_it_is_advanced_only_once_its_sweep_is_mined() {
    let mut world = with_float(100);
    let deposits = world.deposit([1_500_000, 3_000_000].map(Amount::from_sat));
    world.sweep(deposits[0]);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [false, true]);
    world.mine(1);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [true, true]);
}

#[test]
fn a_deposit_whose_sweep_stays_unmined_gets_no_more_than_the_first_limit() {
    let mut world = with_float(100);
    let deposits = world.deposit([2, 5, 50].map(coins));
    let _kept_out_of_blocks = world.sign_plan(world.plan_of(deposits[0]));
    for _ in 0..6 {
        lend(&mut world, OWN);
        assert_eq!(advanced(&world, deposits), [true, false, false]);
        world.mine(1);
    }
}

#[test]
fn deposits_that_queued_for_their_sweep_are_advanced_as_its_confirmations_raise_the_limit() {
    let mut world = with_float(100);
    let deposits = world.deposit([5, 50].map(coins));
    world.mine(8);
    world.sweep(deposits[0]);
    for _ in 1..5 {
        world.mine(1);
        lend(&mut world, OWN);
        assert_eq!(advanced(&world, deposits), [true, false]);
    }
    world.mine(1);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [true, true]);
}

#[test]
fn a_rivals_advances_count_against_its_limits_even_if_they_land_after_it_has_decided() {
    let mut world = with_float(100);
    let [rivals, other] = swept(&mut world, [3, 2]);
    let [offer] = lender(OWN).offers(&world.state).try_into().unwrap();
    assert_eq!(offer.deposits, [other.outpoint]);
    world.ask(By::User, BridgeAction::Advance(world.advance_offer(&[rivals]))).unwrap();
    assert!(world.ask(OWN, BridgeAction::Advance(offer)).is_err());
    assert_eq!(lender(OWN).offers(&world.state), []);
}

#[test]
fn a_smaller_deposit_keeps_its_place_while_its_sweep_is_being_signed() {
    let mut world = World::with(|settings| settings.deposits_per_sweep = 1);
    world.open_fast(coins(100));
    let deposits = swept(&mut world, [3, 1]);
    lend(&mut world, OWN);
    world.sweep(deposits[1]);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [false, true]);
}

#[test]
fn it_offers_no_more_than_it_has_and_in_requests_that_fit() {
    let mut world = with_float(2);
    let deposits = world.deposit([Amount::from_sat(1_500_000); ADVANCES_MAX + 20]);
    world.sweep(deposits[0]);
    world.mine(1);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits).into_iter().filter(|it| *it).count(), 133);
}

#[test]
fn it_advances_no_deposit_that_earns_less_than_the_offer_costs() {
    let mut world = with_float(2);
    let deposits = world.deposit([100_000, 1_500_000].map(Amount::from_sat));
    world.sweep(deposits[0]);
    world.mine(2);
    assert!(world.state.settings().advance_fee(deposits[0].value, 3) < world.state.rules().fee);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [false, true]);
}

#[test]
fn a_flood_of_small_deposits_leaves_others_no_worse_off_than_with_no_lender() {
    let mut world = with_float(100);
    let [victim, ..] = swept(&mut world, [2, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
    for _ in 0..5 {
        lend(&mut world, OWN);
        assert_eq!(advanced(&world, [victim]), [false]);
        world.mine(1);
    }
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, [victim]), [true]);
}

#[test]
fn it_waits_while_a_reorg_has_its_deposit_and_goes_on_once_that_is_mined_again() {
    let mut world = with_float(100);
    swept(&mut world, [2]);
    lend(&mut world, OWN);
    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    let position = lender(OWN).position(&world.state);
    assert!(!position.is_sound() && position.lost_at.is_none());
    world.mine(1);
    assert!(lender(OWN).position(&world.state).is_sound());
}

#[test]
fn a_double_spend_costs_it_no_more_than_its_limit_and_stops_it_until_its_owner_accepts_that() {
    let mut world = with_float(100);
    let deposits = swept(&mut world, [2, 6, 20]);
    lend(&mut world, OWN);
    world.mine(1);
    lend(&mut world, OWN);
    let at = world.state.tip();
    let drop = deposits.iter().map(|it| it.outpoint.txid).collect();
    world.reorg(Reorg { depth: 2, drop, ..Reorg::default() });
    world.mine(11);
    let position = lender(OWN).position(&world.state);
    assert_eq!(position.lost_at, Some(at));
    assert!((coins(7)..coins(9)).contains(&position.missing));
    assert!(lender(By::User).position(&world.state).is_sound(), "the loss is not its rival's");

    let policy = Policy { losses_accepted_until: at, ..Policy::suggested() };
    assert!(Lender { policy, ..lender(OWN) }.position(&world.state).is_sound());
}

#[test]
fn a_loss_stops_it_even_after_quay_has_forgotten_the_deposit() {
    for is_refunded in [false, true] {
        let mut world = World::with(|it| (it.history_blocks, it.finished_blocks) = (49, 12));
        world.open_fast(coins(100));
        let [deposit, neighbour] = world.deposit([coins(2), coins(20)]);
        let _withheld = world.sign_plan(world.plan_of(deposit));
        lend(&mut world, OWN);
        let at = world.state.tip();
        if is_refunded {
            world.mine(48);
            let (terms, destination) = (world.terms(), world.user_script());
            let refund = Refund { deposit, terms, destination, fee_rate: RATE };
            let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user);
            world.send(&refund.unwrap().finish().unwrap());
        } else {
            world.reorg(Reorg { depth: 1, drop: vec![deposit.outpoint.txid], ..Reorg::default() });
            world.mine(2);
            world.sweep(neighbour);
        }
        world.mine(60);
        // Only a Refund ends the row: a deposit that a reorg took may yet repay its lender.
        assert_eq!(world.state.deposits.contains(&deposit.outpoint), !is_refunded);
        assert_eq!(lender(OWN).position(&world.state).lost_at, Some(at));
    }
}

#[test]
fn it_sends_no_offer_from_a_tip_that_its_own_node_has_left_far_behind() {
    let mut world = with_float(100);
    swept(&mut world, [2]);
    let tip = world.state.keelchain().tip.height;
    let may_offer = |lag| Lender::may_offer(&world.state, KeelHeight(tip.0 + lag));
    assert_eq!([0, 6, 7, 48].map(may_offer), [true, true, false, false]);
}

#[test]
fn it_sends_no_offer_after_a_rogue_seal() {
    let mut world = with_float(100);
    let baton = world.state.lanes.iter().last().unwrap().1.baton;
    let void = Void { baton, fee_rate: RATE }.draft(&world.cast.context).unwrap();
    world.send(&world.cast.seal(void).unwrap().finish().unwrap());
    world.mine(6);
    assert!(world.state.has_rogue_seal());
    assert!(!Lender::may_offer(&world.state, world.state.keelchain().tip.height));
}

#[test]
fn the_example_configuration_loads_only_once_its_owner_has_chosen_limits() {
    let (example, folder) = (include_str!("../../../../config/lender.toml"), tempfile::tempdir());
    let file = folder.as_ref().unwrap().path().join("lender.toml");
    let load = |text: &str| std::fs::write(&file, text).map(|()| Config::load(&file)).unwrap();
    let refusal = load(example).unwrap_err().to_string();
    assert!(refusal.contains("limits_coins"), "{refusal}");
    let chosen = load(&example.replace("#   limits_coins", "limits_coins")).unwrap();
    assert_eq!(chosen.policy.limits_coins, Policy::suggested().limits_coins);
}

#[test]
fn reorgs_that_keep_its_deposits_shallow_cannot_pile_up_more_than_all_its_limits() {
    let mut world = with_float(100);
    world.donate(12);
    let mut deposits = Vec::from(swept(&mut world, [8]));
    for _ in 0..8 {
        deposits.extend(swept(&mut world, [3]));
        if lender(OWN).position(&world.state).is_sound() {
            lend(&mut world, OWN);
        }
        world.reorg(Reorg { depth: 3, ..Reorg::default() });
        world.mine(1);
    }
    let drop = deposits.iter().map(|it| it.outpoint.txid).collect();
    world.reorg(Reorg { depth: 1, drop, ..Reorg::default() });
    let lost = lender(OWN).position(&world.state).missing;
    assert!((coins(9)..coins(3 + 9 + 9)).contains(&lost), "{lost}");
}

#[test]
fn a_rival_that_lends_past_its_limits_on_one_block_does_not_stop_it_on_the_next() {
    let mut world = with_float(100);
    let [rivals] = swept(&mut world, [20]);
    world.ask(By::User, BridgeAction::Advance(world.advance_offer(&[rivals]))).unwrap();
    let next = swept(&mut world, [2]);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, next), [true]);
}

#[test]
fn a_deposit_that_a_reorg_moves_to_a_newer_block_waits_for_that_blocks_confirmations() {
    let mut world = with_float(100);
    let [deposit] = swept(&mut world, [50]);
    world.mine(4);
    world.reorg(Reorg { depth: 5, ..Reorg::default() });
    for _ in 1..6 {
        world.mine(1);
        assert!(world.state.advance_quote(&deposit.outpoint).is_ok());
        assert_eq!(lender(OWN).offers(&world.state), []);
    }
}

/// So few operators could void a Sweep that isn't mined, sign no other, and leave its deposits to be refunded.
#[test]
fn with_the_veto_on_it_waits_for_the_sweep_and_stops_if_a_reorg_takes_that() {
    let mut world = World::of(testkit::Cast::new(4, 4, 2).unwrap(), |_| {});
    world.open_fast(coins(100));
    let deposits = swept(&mut world, [2, 5]);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [false, false]);
    world.mine(1);
    lend(&mut world, OWN);
    assert_eq!(advanced(&world, deposits), [true, false]);

    let sweep = world.state.spender(&deposits[0].outpoint).unwrap().txid;
    world.keelchain.prioritise(sweep, -coins(1).to_signed().unwrap()).unwrap();
    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    assert!(world.row(deposits[0]).mined.is_some());
    assert!(!lender(OWN).position(&world.state).is_sound());
}

/// A miner fills its own block with more deposits than one set of facts can report as gone, and
/// picks a txid that sorts after them all.
#[test]
fn a_double_spend_stops_it_even_if_the_reorg_takes_a_whole_block_of_other_deposits() {
    let mut world = with_float(100);
    let funding = world.fund(world.user_script(), coins(3));
    let _on_offer = swept(&mut world, [1]);
    let (owners, refund_key) = ([By::Operator(0), By::Operator(1)], world.terms().refund_key);
    let mut drop = Vec::new();
    for by in owners {
        let terms = DepositTerms::new(by.key().id().0, refund_key);
        let decoy = DepositOutput::new(&world.cast.context, &terms).holding(coins(1) / 1_000);
        drop.extend(world.keelchain.faucet(&vec![decoy; 8_192]).unwrap().iter().map(|it| it.txid));
    }
    drop.dedup();
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let pay = |value| {
        let (funding, outputs) = (vec![funding], vec![address.holding(value)]);
        let payment = Payment { funding, outputs, fee_rate: RATE };
        (payment.draft(&KeyOutput::wallet(refund_key)).unwrap(), value)
    };
    let mut drafts = (0..).map(|sats| pay(coins(2) + Amount::from_sat(sats)));
    let (draft, value) = drafts.find(|(it, _)| Some(&it.txid()) > drop.iter().max()).unwrap();
    let deposit = Coin { outpoint: bitcoin::OutPoint::new(draft.txid(), 0), value };
    world.send(&draft.sign(&world.cast.user).unwrap().finish().unwrap());
    world.mine(1);
    world.sweep(deposit);
    world.advance(&[deposit]).unwrap();
    for by in owners {
        let roster = world.state.roster_id();
        world.ask(by, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
        world.learn();
    }
    assert_eq!((lender(OWN).offers(&world.state).len(), world.state.deposits.len()), (1, 16_386));

    drop.push(deposit.outpoint.txid);
    world.keelchain.reorg(Reorg { depth: 1, drop, ..Reorg::default() }, world.time_ms).unwrap();
    world.follow();
    for _ in 0..3 {
        world.pass();
        let is_sound = lender(OWN).position(&world.state).is_sound();
        assert!(
            !is_sound || lender(OWN).offers(&world.state).is_empty(),
            "it lends on after a loss"
        );
    }
    assert!(lender(OWN).position(&world.state).missing > coins(1));
}

#[test]
fn its_export_dates_every_change() {
    let mut world = with_float(100);
    for _ in 0..2 {
        swept(&mut world, [1]);
        lend(&mut world, OWN);
        world.mine(6);
        world.time_ms += 86_400_000;
    }
    let books = lender(OWN).statement(&world.state, quay_state::QuayHeight(0));
    let mut csv = Vec::new();
    books.write_csv(&mut csv).unwrap();
    let csv = String::from_utf8(csv).unwrap();
    assert!(!csv.contains("\n,"), "a line has no date: {csv}");
    for item in [",advanced,", ",minted,", ",earned,", ",offer_fees,"] {
        let dates = Vec::from_iter(csv.lines().filter(|it| it.contains(item)).map(|it| &it[..10]));
        assert!(matches!(dates[..], [first, second] if first < second), "{csv}");
    }
    assert_eq!(books.entries.iter().map(|it| it.profit_units).sum::<i64>(), books.profit());
}

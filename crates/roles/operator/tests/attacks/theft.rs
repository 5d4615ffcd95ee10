//! One cheating operator pins the Challenge with a Release that Quay sealed, and is paid twice.
//!
//! Every sequencer and every other operator is honest, the watcher is online, nothing is reorged,
//! and blocks are mined at a small share of the Challenge's rate.

use bitcoin::{Amount, FeeRate, Transaction, TxOut};
use crew::Crew;
use keel_client::Spender;
use keelchain::Strangers;
use params::{CLAIM_VBYTES, KeelHeight};
use quay_state::bridge::{Approval, BridgeAction, LotId, WithdrawalStatus};
use testkit::world::{By, Size, World, coins};
use tx_graph::{ClaimGraph, Coin, Draft, Merge, OperatorId, Release};
use watcher::Guard;

use super::{
    stage::{cast, production_cast},
    stranger::{report_fees, units},
};

const THIEF: u16 = 3;
const LOT: LotId = LotId(0);

/// What makes the Release cheap for each vbyte, though it pays as much as the Challenge in all.
#[derive(Clone, Copy, PartialEq)]
enum Ballast {
    /// The control: the Release is never sent.
    None,
    /// An unconfirmed parent of 10,000 vbytes, which funds it.
    Parent,
    /// Confirmed funding only, and a child of 1,000 vbytes.
    Child,
}

struct Heist {
    graph: ClaimGraph,
    receipt: Coin,
    spare: Coin,
    guard: Guard,
    refusal: Option<String>,
}

/// The least rate at which `vbytes` pay `fee`.
fn rate_for(fee: Amount, vbytes: u64) -> FeeRate {
    FeeRate::from_sat_per_vb(fee.to_sat().div_ceil(vbytes)).unwrap()
}

impl Heist {
    /// Fronts a lot's worth, reserves the lot, mines the Claim alone and parks the Release.
    fn begin(world: &mut World, fee_times: u32, ballast: Ballast) -> Self {
        let value = world.state.lots.get(&LOT).unwrap().output.value;
        let halves = [world.earn(THIEF, value / 2), world.earn(THIEF, value / 2)];
        let spare = world.operator_coin(THIEF);
        let (graph, claim) = world.claim(THIEF, LOT);
        let stake = graph.challenge_draft().fee();
        let wallet = world.cast.context.wallet(OperatorId(THIEF)).unwrap().clone();
        let padded = |world: &World, coin: Coin, fee: Amount, bytes: usize| {
            let script_pubkey = [vec![0x6a], vec![0; bytes]].concat().into();
            let padding = TxOut { value: Amount::ZERO, script_pubkey };
            let outputs = vec![wallet.holding(coin.value - fee), padding];
            world.signed(Draft::v3(vec![wallet.spend(coin)], outputs).unwrap(), THIEF)
        };

        let source = world.operator_coin(THIEF);
        let parent = padded(world, source, units(10_000), 9_870);
        let (funding, fee) = match ballast {
            Ballast::Child => ((0..10).map(|_| world.operator_coin(THIEF)).collect(), stake / 2),
            _ => (vec![parent.coin(0).unwrap()], stake),
        };
        let mut release = Release { receipts: halves.to_vec(), funding, fee_rate: FeeRate::ZERO };
        let vbytes = release.draft(&world.cast.context, &graph).unwrap().vbytes();
        release.fee_rate = rate_for(fee, vbytes + CLAIM_VBYTES);
        let txid = release.draft(&world.cast.context, &graph).unwrap().txid();
        world.ask(By::Operator(THIEF), BridgeAction::Release { lot: LOT, release }).unwrap();
        let approval = Approval::Release { lot: LOT, txid };
        assert!(cosigner::checks::funding(&world.state, approval).is_empty(), "no sequencer looks");
        let sealed = world.cast.seal(world.state.approved(approval).unwrap().remove(0)).unwrap();
        let release = world.signed(sealed, THIEF);
        let child = padded(world, release.coin(1).unwrap(), stake / 2, 870);

        world.mine_alone(&claim);
        let mut guard = Guard::new(world.state.params().clone());
        guard.connect(world.state.tip(), &[claim]);
        world.keelchain.set_strangers(Strangers::new(1.2, fee_times.into()).unwrap());
        report_fees(world, 11 * fee_times);
        let pin = match ballast {
            Ballast::None => Vec::new(),
            Ballast::Parent => vec![parent, release],
            Ballast::Child => vec![release, child],
        };
        pin.into_iter().for_each(|draft| world.send(&draft.finish().unwrap()));
        Self { graph, receipt: halves[0], spare, guard, refusal: None }
    }

    /// The production watcher's round.
    fn watch(&mut self, world: &mut World) {
        let (guard, state) = (&mut self.guard, &world.state);
        let block = world.keelchain.chain().tip().clone();
        guard.connect(KeelHeight(block.height), &[]);
        for release_connector in guard.release_connectors_to_check() {
            let mined = world.keelchain.chain().spender(&release_connector);
            let mined =
                mined.map(|it| Spender { txid: it.transaction.txid, block: Some(block.hash) });
            let waiting = world.keelchain.mempool().spender(&release_connector);
            guard.saw(
                release_connector,
                mined.or(waiting.map(|txid| Spender { txid, block: None })),
                guard.tip(),
            );
        }
        guard.arm(|claim| {
            let rows = (&**state.lots.get(&claim.lot)?, &**state.graphs.get(&claim.lot)?);
            Some(watcher::challenge(state, rows, claim))
        });
        for challenge in guard.due() {
            let verdict = world.keelchain.submit(Transaction::clone(&challenge));
            self.refusal = verdict.err().map(|it| it.to_string());
        }
    }

    /// Sends the Take, and a spend of a receipt that goes before it in the block.
    fn finish(&mut self, world: &mut World) {
        println!("the watcher's last Challenge: {:?}", self.refusal);
        let stake = self.graph.challenge_draft().fee();
        let signatures = world.state.graphs.get(&LOT).unwrap().claims[&OperatorId(THIEF)];
        let loot = world.cast.context.wallet(OperatorId(THIEF)).unwrap().script_pubkey();
        let take = self.graph.take(&signatures, loot, rate_for(stake, 195)).unwrap();
        let _may_be_challenged = world.keelchain.submit(world.finish_take(take, THIEF));
        let (operator, fee_rate) = (OperatorId(THIEF), rate_for(stake, 180));
        let (receipts, funding) = (vec![self.receipt], vec![self.spare]);
        let merge = Merge { operator, to: operator, receipts, funding, fee_rate };
        world.send(
            &world.signed(merge.draft(&world.cast.context).unwrap(), THIEF).finish().unwrap(),
        );
        self.watch(world);
        world.must_be_solvent = false;
        world.mine(7);
        let kept = world.balance(By::Operator(THIEF)) + world.credit(THIEF);
        let is_ejected = world.seat(THIEF).ejected;
        println!("the thief still has {kept} on Quay. Ejected: {is_ejected}");
        println!("alarm: {:?}", world.state.alarms.iter().next().map(|(_, it)| it));
    }
}

/// Where the founders choose the stake, they make it a thousandth of the lot under attack.
fn staking_for(lot_value: Amount, mut cast: testkit::Cast) -> testkit::Cast {
    let params = cast.context.params();
    cast.stake_size =
        params.veto_is_on().then(|| params.fee_ceiling(lot_value) + params::ANCHOR_VALUE);
    cast
}

fn play_with_production_timeouts(value: Amount, fee_times: u32, ballast: Ballast) {
    let size = Size { lots: vec![value, coins(100)], lanes: 3, stake_outputs: 16 };
    let mut world = World::sized(staking_for(value, production_cast()), |_| {}, &size);
    let mut heist = Heist::begin(&mut world, fee_times, ballast);
    for _ in 1..144 {
        heist.watch(&mut world);
        world.mine(1);
    }
    heist.finish(&mut world);
    assert!(world.margin().is_some(), "Quay owes more than the vault holds");
}

/// The control.
#[test]
fn with_no_pin_the_challenge_lands() {
    play_with_production_timeouts(units(139_000_000), 2, Ballast::None);
}

/// Others' traffic fills the blocks at twice the normal rate. The Challenge pays a hundred times it.
#[test]
fn a_parked_release_steals_no_small_lot_at_twice_the_normal_fees() {
    play_with_production_timeouts(units(139_000_000), 2, Ballast::Parent);
}

/// So it is not enough for sequencers to check that a Release's funding is confirmed.
#[test]
fn nor_does_one_with_confirmed_funding_at_tenfold_fees() {
    play_with_production_timeouts(units(139_000_000), 10, Ballast::Child);
}

/// Blocks that full cost 55 coins each. `journal/late-challenges.md` counts on 3,600.
#[test]
fn a_parked_release_steals_no_full_lot_at_a_sixtieth_of_the_challenges_rate() {
    play_with_production_timeouts(coins(500), 550, Ballast::Parent);
}

/// Three honest operators are at work, with their bumps, and any one of them can veto.
#[test]
fn nor_past_honest_operators_and_the_veto_at_tenfold_fees() {
    let is_unharmed = [0, 1].map(|veto_operators| {
        let lots = vec![units(139_000_000), coins(100)];
        let mut crew = Crew::of(staking_for(lots[0], cast(veto_operators)), lots, coins(1_000));
        crew.keep_only(|id| id != THIEF);
        let mut heist = Heist::begin(&mut crew.world, 10, Ballast::Parent);
        for _ in 1..36 {
            heist.watch(&mut crew.world);
            crew.open_claims = heist.guard.open();
            crew.run(1);
        }
        heist.finish(&mut crew.world);

        crew.world.keelchain.set_strangers(Strangers::NONE);
        (0..THIEF).for_each(|id| crew.restart(id));
        let withdrawal = crew.batch(coins(1));
        crew.run(30);
        let is_paid = matches!(crew.world.status(withdrawal), WithdrawalStatus::Paid(_));
        let is_solvent = crew.world.margin().is_some();
        println!(
            "veto {veto_operators}: solvent {is_solvent}; a later withdrawal is paid: {is_paid}"
        );
        is_solvent && is_paid
    });
    assert_eq!(is_unharmed, [true; 2]);
}

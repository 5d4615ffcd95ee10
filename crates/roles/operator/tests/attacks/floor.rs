//! A Challenge must get into the mempool before it can bid for a block. A hostile floor can be raised
//! far above any fee that is paid, and it never falls while half of the mempool is taken. The thefts
//! are tried under that floor and under the sound one.

use bitcoin::{Amount, OutPoint};
use keelchain::{Floor, Reorg};
use quay_state::bridge::{LotId, WithdrawalStatus};
use testkit::world::{World, coins};

use super::{stage::*, stranger::*};

const PARENTS: usize = 510;
const PARENT_PADDING: usize = 99_800;
/// A parent and its child.
const PACKAGE_VBYTES: u64 = 100_000;
const LEAST_VBYTES: u64 = 65;
const SMALL: Amount = Amount::from_sat(1_000);
const FLOORS: [Floor; 2] = [Floor::Hostile, Floor::Sound];

/// Large parents that pay nothing, each brought in by a child with a confirmed coin of its own.
pub struct Flood {
    for_parents: Vec<OutPoint>,
    for_children: Vec<OutPoint>,
    for_lever: OutPoint,
    child_fee: Amount,
}

impl Flood {
    pub fn new(world: &mut World, units_a_vbyte: u64) -> Self {
        let child_fee = units(units_a_vbyte * PACKAGE_VBYTES);
        Self {
            for_parents: coins_of_stranger(world, SMALL, PARENTS),
            for_children: coins_of_stranger(world, child_fee + SMALL, PARENTS),
            for_lever: coins_of_stranger(world, coins(1), 1)[0],
            child_fee,
        }
    }

    /// Sends the *lever*: a package that pays just under the flood's rate, and so is evicted first.
    /// Its second child then ranks last of all, alone, at a rate 1,500 times higher. Neither child
    /// is ever mined.
    fn place_lever(&self, world: &mut World) {
        let fee = self.child_fee - units(1_000);
        let parent = spend(&[self.for_lever], &[fee, fee, coins(1) - fee * 2], PARENT_PADDING + 80);
        let [first, second] =
            [0, 1].map(|vout| spend(&[OutPoint::new(parent.compute_txid(), vout)], &[], 4));
        assert_eq!(second.vsize() as u64, LEAST_VBYTES);
        world.keelchain.submit_package(vec![parent, first]).unwrap();
        world.keelchain.submit(second).unwrap();
    }

    /// Fills the mempool until it overflows once. Returns the coins of the children that stay.
    fn overflow(&self, world: &mut World) -> Vec<OutPoint> {
        let keelchain = &mut world.keelchain;
        for (own, fee) in self.for_parents.iter().zip(&self.for_children) {
            let parent = spend(&[*own], &[SMALL], PARENT_PADDING);
            let child = spend(&[OutPoint::new(parent.compute_txid(), 0), *fee], &[SMALL * 2], 0);
            keelchain.submit_package(vec![parent, child]).unwrap();
            if keelchain.mempool().floor_units_per_vbyte() > 1 {
                break;
            }
        }
        println!("the mempool takes nothing under {}", keelchain.mempool().floor_units_per_vbyte());
        let waiting =
            self.for_children.iter().filter(|it| keelchain.mempool().spender(it).is_some());
        waiting.copied().collect()
    }

    /// Sets a hostile floor of about 1,500 times the flood's rate, and leaves blocks empty.
    pub fn raise_floor(&self, world: &mut World) {
        world.keelchain.set_floor(Floor::Hostile);
        self.place_lever(world);
        let children = self.overflow(world);
        self.orphan_parents(world, &children);
    }

    /// Replaces the children, so that the parents are never mined. This is all that the flood costs.
    fn orphan_parents(&self, world: &mut World, children: &[OutPoint]) {
        for coins in children.chunks(100) {
            world.keelchain.submit(spend(coins, &[], 4)).unwrap();
        }
        println!("for {} in fees", (self.child_fee + SMALL) * children.len() as u64);
    }
}

/// Both floors, each with both guards.
fn stages(lots: Vec<Amount>) -> impl Iterator<Item = AuditStage> {
    FLOORS.into_iter().flat_map(move |floor| {
        let mut stages = AuditStage::past_the_challenge(lots.clone());
        stages.iter_mut().for_each(|stage| stage.world().keelchain.set_floor(floor));
        stages
    })
}

/// Claims three lots of this value with no credit, and floods once.
fn stolen_under_one_flood(value: Amount, units_a_vbyte: u64, has_lever: bool) -> Amount {
    stages(vec![value; 4]).map(|stage| stolen_on(stage, units_a_vbyte, has_lever)).sum()
}

fn stolen_on(mut stage: AuditStage, units_a_vbyte: u64, has_lever: bool) -> Amount {
    let flood = Flood::new(stage.world(), units_a_vbyte);
    let claims = stage.claim_falsely(&[0, 1, 2].map(LotId));
    if has_lever {
        flood.place_lever(stage.world());
    }
    let children = flood.overflow(stage.world());
    flood.orphan_parents(stage.world(), &children);
    let stolen = stage.take_in_time(&claims);
    println!("stolen: {stolen}");
    stolen
}

/// The control.
#[test]
fn a_full_mempool_alone_keeps_no_challenge_out() {
    assert_eq!(stolen_under_one_flood(coins(500), 235, false), Amount::ZERO);
}

#[test]
fn no_full_lot_is_stolen_while_blocks_are_empty() {
    assert_eq!(stolen_under_one_flood(coins(500), 235, true), Amount::ZERO);
}

#[test]
fn nor_is_a_lot_of_89_coins() {
    assert_eq!(stolen_under_one_flood(coins(89), 42, true), Amount::ZERO);
}

/// No lever, so mending the order of eviction is not enough. The flood offers the full rate, and a
/// reorg of one block spends its children's coins another way. It pays no fee at all.
#[test]
fn nor_under_a_floor_that_was_set_by_fees_that_nobody_paid() {
    stages(vec![coins(89); 4]).for_each(flood_that_a_reorg_takes_back);
}

fn flood_that_a_reorg_takes_back(mut stage: AuditStage) {
    let flood = Flood::new(stage.world(), 65_000);
    let claims = stage.claim_falsely(&[0, 1, 2].map(LotId));
    stage.run(2);
    flood.overflow(stage.world());
    let all = (flood.child_fee + SMALL) * PARENTS as u64;
    let conflicts = vec![spend(&flood.for_children, &[all], 0)];
    stage.world().reorg(Reorg { depth: 1, conflicts, ..Reorg::default() });
    println!("for no fee, and {all} held for a moment");
    assert_eq!(stage.take_in_time(&claims), Amount::ZERO);
}

/// The estimate is never under the floor, and a Payout believes any estimate after six blocks.
#[test]
fn an_honest_payout_pays_the_miner_less_than_it_pays_its_users() {
    FLOORS.into_iter().for_each(payout_under_a_flood);
}

fn payout_under_a_flood(floor: Floor) {
    let mut stage = AuditStage::new(vec![coins(500); 2]);
    stage.world().keelchain.set_floor(floor);
    let flood = Flood::new(stage.world(), 235);
    let ids = stage.world().withdraw_together(&[units(1_000_000); 200]);
    assert_eq!(stage.world().batch_of(ids[0]), stage.world().batch_of(ids[199]));
    flood.place_lever(stage.world());
    let children = flood.overflow(stage.world());
    flood.orphan_parents(stage.world(), &children);
    stage.run(20);
    let world = stage.world();
    let WithdrawalStatus::Paid(payout) = world.status(ids[0]) else { return };
    let fee = world.keelchain.chain().transaction(&payout.txid).unwrap().transaction.fee;
    let earned: Amount = ids.iter().map(|id| world.state.withdrawals.get(id).unwrap().fee).sum();
    println!("it paid its users 2 BTC and the miner {fee}, and earned {earned}");
    assert!(fee < coins(2));
}

/// The estimate reads the same ranking, so a second child in its middle sets Quay's going rate.
#[test]
fn one_small_child_cant_set_the_going_rate() {
    let mut world = production_world(vec![coins(100)]);
    let mut own = coins_of_stranger(&mut world, coins(1), 18).into_iter();
    let mut fill = |world: &mut World, count: usize, units_a_vbyte: u64| {
        for coin in own.by_ref().take(count) {
            world.send(&spend(&[coin], &[coins(1) - units(100_000 * units_a_vbyte)], 99_880));
        }
    };
    // One block's worth, and then what will be the first 400,000 vbytes of the next and its tail.
    [(10, 9), (4, 8), (3, 6)].into_iter().for_each(|(count, rate)| fill(&mut world, count, rate));
    let (fee, lever) = (units(700_000), own.next().unwrap());
    let ahead = 4 * spend(&[lever], &[coins(1)], 99_880).vsize();
    let parent = spend(&[lever], &[fee, fee, coins(1) - fee * 2], 99_880);
    let first = spend(&[OutPoint::new(parent.compute_txid(), 0)], &[], 0);
    let short = 499_990 - ahead - parent.vsize() - first.vsize();
    let [first, second] = [(0, short), (1, 4)]
        .map(|(vout, bytes)| spend(&[OutPoint::new(parent.compute_txid(), vout)], &[], bytes));
    world.keelchain.submit_package(vec![parent, first]).unwrap();
    world.send(&second);
    let cost = world.keelchain.mempool().fees();
    world.mine(1);

    let going = world.keelchain.estimate_units_per_vbyte();
    report_fees(&mut world, going as u32);
    let (state, value) = (&world.state, units(3_000_000));
    let withdrawal = state.settings().quote(
        state.keelchain().fee_rate,
        state.traffic(),
        &world.user_script(),
        value,
    );
    println!("for {cost} the going rate is {going}");
    println!(
        "{value} costs {:?} to deposit and {withdrawal:?} to withdraw",
        state.deposit_fee(value, world.fee_cap)
    );
    assert!(going <= 10);
}

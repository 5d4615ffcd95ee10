//! Where games start: a vault of small lots, and four operators that already have credit.

use std::{cell::RefCell, collections::BTreeMap};

use bitcoin::Amount;
use params::Params;
use quay_state::bridge::LotId;
use testkit::{
    Cast,
    world::{Size, World, coins},
};
use tx_graph::{Context, OperatorId};

use crate::rules::{CHEATS, HONEST, Rules};

/// Small enough that a few withdrawals pay for any lot, a migrated one too.
const LOT_MAX: Amount = coins(40);
const LOTS: [u64; 12] = [40, 40, 40, 40, 40, 30, 30, 20, 15, 15, 10, 10];
/// Who has no Claim on each of those, in the games with Redeems.
const LEFT_OUT: [&[u16]; 12] = [
    &[],
    &[0],
    &[2],
    &[0, 1],
    &[2, 3],
    &[0, 2],
    &[0, 1, 2, 3],
    &[1, 3],
    &[2, 3],
    &[0, 1],
    &[0, 1, 2, 3],
    &[0, 1, 2],
];

thread_local! {
    /// Founding takes about as long as a game, so each thread does it once for each kind of bridge.
    static FOUNDED: RefCell<BTreeMap<(u16, bool), World>> = RefCell::default();
}

pub(crate) fn world(rules: Rules) -> World {
    let kind = (rules.veto_operators, rules.has_newcomer);
    let mut world = FOUNDED
        .with_borrow_mut(|founded| founded.entry(kind).or_insert_with(|| found(rules)).clone());
    world.cast.forges_take_seals = rules.forges_take_seals;
    if rules.has_redeems {
        for (lot, left_out) in (0..).zip(LEFT_OUT) {
            left_out.iter().for_each(|id| world.leave_out(*id, LotId(lot)));
        }
    }
    world
}

fn found(Rules { veto_operators, has_newcomer, .. }: Rules) -> World {
    let mut cast = Cast::new(4, 4, veto_operators).unwrap();
    let params = Params { lot_max: LOT_MAX, ..cast.context.params().clone() };
    cast.context = Context::new(cast.context.roster().clone(), params).unwrap();
    let size = Size { lots: LOTS.map(coins).into(), lanes: 4, stake_outputs: 32 };
    let mut world = World::sized(cast, |_| {}, &size);
    world.events = Some(Vec::new());
    for operator in [CHEATS, CHEATS, CHEATS, HONEST].concat() {
        world.earn(operator, coins(16));
    }
    let wallet = |id| world.cast.context.wallet(OperatorId(id)).unwrap();
    let fee_reserve = HONEST.map(|id| vec![wallet(id).holding(Amount::from_sat(5_000_000)); 8]);
    world.keelchain.faucet(&fee_reserve.concat()).unwrap();
    if has_newcomer {
        world.join();
    }
    world.open().unwrap();
    // No reorg reaches back into the opening.
    world.mine(6);
    // Quay learns of a reorg a block at a time, so `books` checks this once it has caught up.
    world.must_be_solvent = false;
    world
}

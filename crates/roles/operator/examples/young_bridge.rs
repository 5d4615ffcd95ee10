//! Plays a young bridge's first 20 days in one thread, so that no machine's speed has a say. The
//! tables in `journal/saving-up.md` come from here.
//!
//!     cargo run --release -p operator --example young_bridge -- OPERATORS COINS_EACH WITHDRAWALS SEED
//!
//! Each block has 5 deposits and WITHDRAWALS withdrawals, of the scenarios' default sizes.
#![allow(clippy::unwrap_used, reason = "it plays as the tests do")]

use std::collections::HashSet;

use bitcoin::{Amount, Txid};
use crew::Crew;
use quay_state::bridge::BridgeAction;
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::{Claimant, OperatorId, output::DepositOutput};

const DEPOSITS: usize = 5;
const FOUNDING_LOTS: usize = 41;
const STAKE_STOCK: u32 = 48;
const BLOCKS_A_LINE: usize = 360;
const LINES: usize = 8;

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u64>().unwrap()));
    let [operators, each, withdrawals, seed] = numbers[..] else { panic!("give four numbers") };
    let (mut crew, dice) =
        (found(operators as u16, coins(each)), &mut fastrand::Rng::with_seed(seed));
    let worth_at_start = worth(&crew);
    println!("block: profit, stakes fronted, lots (if full), claims, on Quay, vbytes a crossing");
    let mut deposits = HashSet::new();
    for line in 1..=LINES {
        let first = crew.world.state.tip().0 + 1;
        for _ in 0..BLOCKS_A_LINE {
            let address = DepositOutput::new(&crew.world.cast.context, &crew.world.terms());
            let paid = Vec::from_iter((0..DEPOSITS).map(|_| address.holding(amount(dice, 0.4))));
            deposits.insert(crew.world.keelchain.faucet(&paid).unwrap()[0].txid);
            let asked = Vec::from_iter((0..withdrawals).map(|_| amount(dice, 0.2)));
            crew.world.withdraw_together(&asked);
            crew.run_signing(1);
        }
        let state = &crew.world.state;
        let stakes =
            state.current_trees().skip(1).map(|tree| tree.root_value(state.latest_context()));
        let ids = || (0..operators as u16).map(By::Operator);
        println!(
            "{}: {:.3}, {:.3}, {} ({}), {}, {:.0}, {:.1}",
            line * BLOCKS_A_LINE,
            worth(&crew).to_btc() - worth_at_start.to_btc(),
            stakes.map(Result::unwrap).sum::<Amount>().to_btc(),
            state.lots.len(),
            state.vault().value().to_sat().div_ceil(state.params().lot_max.to_sat()),
            crew.count(|it| matches!(
                it,
                BridgeAction::Release { .. } | BridgeAction::Redeem { .. }
            )),
            ids().map(|id| crew.world.balance(id)).sum::<Amount>().to_btc(),
            overhead_vbytes(&crew, first, &deposits) as f64
                / (BLOCKS_A_LINE * (DEPOSITS + withdrawals as usize)) as f64,
        );
    }
}

fn found(operators: u16, each: Amount) -> Crew {
    let (lots, stake_outputs) =
        (vec![coins(500); FOUNDING_LOTS], FOUNDING_LOTS as u32 + STAKE_STOCK);
    let (cast, size) =
        (Cast::new(operators, 12, 0).unwrap(), Size { lots, lanes: 12, stake_outputs });
    let mut world = World::sized(cast, |settings| settings.stake_stock_min = STAKE_STOCK, &size);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let wallet = |id| world.cast.context.wallet(OperatorId(id)).unwrap().holding(each);
    world.keelchain.faucet(&Vec::from_iter((0..operators).map(wallet))).unwrap();
    world.open().unwrap();
    world.mine(1);
    let mut crew = Crew::in_world(world);
    (0..operators).for_each(|id| crew.restart(id));
    crew
}

/// Log-normal, with a sigma of 1.5.
fn amount(dice: &mut fastrand::Rng, median_coins: f64) -> Amount {
    let normal = (0..12).map(|_| dice.f64()).sum::<f64>() - 6.0;
    Amount::from_sat(((median_coins * (1.5 * normal).exp()).clamp(0.001, 250.0) * 1e8) as u64)
}

/// All that operators have or are owed by the vault. Stakes that they fronted for Quay count as spent,
/// and so do their own while those are on a claim.
fn worth(crew: &Crew) -> Amount {
    let (state, chain) = (&crew.world.state, crew.world.keelchain.chain());
    let held = state.sitting_operators().map(|id| {
        let stake_script = state.latest_context().stake_script(Claimant::Operator(id)).unwrap();
        let stake_outputs: Amount = chain.coins_of(stake_script).map(|it| it.1.value).sum();
        let on_quay = crew.world.balance(By::Operator(id.0));
        crew.balance(id.0) + stake_outputs + state.owed_to(id) + on_quay
    });
    let unburied = state.batches.iter().filter(|(_, batch)| batch.mined.is_some());
    // A lot is in its taker's wallet for a burial before Quay stops owing it.
    let taken = state.vault().claimed().map(|(_, lot)| lot.output);
    let taken = taken.filter(|lot| chain.spender(&lot.outpoint).is_some());
    held.chain(unburied.map(|(_, batch)| batch.escrow())).sum::<Amount>()
        - taken.map(|lot| lot.value).sum()
}

/// The block space from block `first` on, but for deposits, their Sweeps, and Payouts.
fn overhead_vbytes(crew: &Crew, first: u32, deposits: &HashSet<Txid>) -> u64 {
    let (chain, user) = (crew.world.keelchain.chain(), crew.world.user_script());
    let mined = (first..).map_while(|height| chain.at(height)).flat_map(|it| &it.transactions[1..]);
    let overhead = mined.filter(|it| {
        !deposits.contains(&it.txid)
            && it.body.input.iter().all(|input| !deposits.contains(&input.previous_output.txid))
            && it.body.output.iter().all(|output| output.script_pubkey != user)
    });
    overhead.map(|it| it.vbytes()).sum()
}

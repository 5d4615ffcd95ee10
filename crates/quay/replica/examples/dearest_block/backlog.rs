//! A bridge of the brief's size, or some times that, with every queue that strangers can fill.

use bitcoin::{Amount, TxOut};
use quay_state::{AccountId, Digest};
use quay_state::{
    ForgeCoins,
    bridge::{BridgeAction, ReclaimForm, WithdrawalId},
};
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::{DepositTerms, output::DepositOutput};

use crate::requests::{BLOCK_REQUESTS, OPERATORS, unsigned};

const WALLETS: usize = 400_000;
const LOTS: usize = 4_000;
/// Half of the wallets take the timeout path at once, out of the vault.
const ESCAPING: usize = WALLETS / 2;
const EXITING_OPERATORS: u16 = 10;

pub fn world(scale: usize) -> World {
    // Keelchain has too few coins for ten times the vault, so there are more rows of less value.
    let lots = vec![coins(500) / scale as u64; LOTS * scale];
    let size = Size { stake_outputs: 4 * lots.len() as u32, lots, lanes: 32 };
    let mut world = World::sized(Cast::new(OPERATORS, 4, 0).unwrap(), |_| {}, &size);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    for nth in 0..WALLETS * scale {
        world.state.credit(AccountId(Digest::of("wallet", &nth).0), Amount::ONE_SAT);
    }
    world.state.take_writes();

    // No operator pays this, and so Quay takes any number more.
    world.withdraw(coins(250 * 31));
    world.mine(8);
    let (script, first) = (world.user_script(), world.state.next_numbers().withdrawals);
    let amount = coins(5) / scale as u64;
    let withdraw = BridgeAction::Withdraw { script, amount, fee_max: coins(1) };
    land(&mut world, 1 << 32, ESCAPING * scale, |_| withdraw.clone());
    for operator in OPERATORS - EXITING_OPERATORS..OPERATORS {
        world.leave(operator).unwrap();
    }
    for by in [By::Stranger, By::Operator(0)] {
        let (roster, refund_key) = (world.state.roster_id(), world.key(0));
        world.ask(by, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    }
    world.mine(18);
    land(&mut world, 2 << 32, ESCAPING * scale, |nth| BridgeAction::Reclaim {
        withdrawal: WithdrawalId(first + nth),
        form: ReclaimForm::FromVault,
    });
    world
}

/// A payment to the stranger's address, or to the one that takes an operator's migration fees.
pub fn deposit(world: &World, to: By, value: Amount) -> TxOut {
    let terms = DepositTerms::new(to.key().id().0, world.key(0));
    DepositOutput::new(world.state.latest_context(), &terms).holding(value)
}

fn land(world: &mut World, nonce: u64, count: usize, action: impl Fn(u64) -> BridgeAction) {
    let user = By::User.key().id();
    for first in (0..count).step_by(BLOCK_REQUESTS) {
        let numbers = first as u64..count.min(first + BLOCK_REQUESTS) as u64;
        let request = |nth| unsigned(&world.state, user, nonce + nth, action(nth).into());
        world.land(numbers.map(request).collect());
    }
}

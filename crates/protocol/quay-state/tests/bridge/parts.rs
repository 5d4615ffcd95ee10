//! Partial Payouts, whole ones and Voids in any order, held back and reorged, while Quay takes strides.

use bitcoin::{Amount, Transaction};
use fastrand::Rng;
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId, WithdrawalStatus};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, OperatorId};

const STEPS: usize = 70;

/// How many of Keelchain's outputs pay this withdrawal. No two have the same amount.
fn payments(world: &World, id: WithdrawalId) -> usize {
    let (amount, script) = (world.state.withdrawals.get(&id).unwrap().amount, world.user_script());
    world.keelchain.chain().coins_of(&script).filter(|it| it.1.value == amount).count()
}

/// Has Quay catch up slowly enough to take strides, and checks what it then says of each withdrawal.
fn catch_up(world: &mut World, ids: &[WithdrawalId]) {
    world.follow();
    while world.view.news(&world.state).unwrap().is_some() {
        world.time_ms += 2_000;
        world.pass();
    }
    for &id in ids {
        let is_shown_paid = world.state.payout_of(id, world.status(id)).is_some();
        assert_eq!(payments(world, id), usize::from(is_shown_paid), "{id:?}");
    }
}

fn offer(world: &mut World, dice: &mut Rng, funding: Coin) -> Option<Transaction> {
    let open = world.state.batches.iter().filter(|(_, it)| !it.withdrawals.is_empty());
    let batch = dice.choice(Vec::from_iter(open.map(|(id, _)| *id)))?;
    world.state.baton_for(batch)?;
    world.payout_to(0, batch, funding, Some(dice.u16(..8)).filter(|it| *it > 0)).ok()
}

/// Returns whether a partial Payout was mined.
fn play(seed: u64) -> bool {
    let (mut world, mut dice) = (World::with(|it| it.finished_blocks = 900), Rng::with_seed(seed));
    let output = world.cast.context.wallet(OperatorId(0)).unwrap().holding(coins(50));
    let funding = world.keelchain.faucet(&vec![output; STEPS]).unwrap();
    world.mine(7);
    let ids = world.withdraw_together(&Vec::from_iter((1..=24).map(|nth| coins(nth) / 100)));
    world.mine(dice.u16(4..18));
    let (mut sealed, mut has_part) = (Vec::new(), false);
    for outpoint in funding {
        match dice.u8(..9) {
            0..3 => {
                sealed.extend(offer(&mut world, &mut dice, Coin { outpoint, value: coins(50) }));
                sealed.last().filter(|_| dice.bool()).map(|it| world.keelchain.submit(it.clone()));
            }
            3 => _ = dice.choice(&sealed).map(|it| world.keelchain.submit(it.clone())),
            4 => {
                let drop = Vec::from_iter(dice.choice(&sealed).map(Transaction::compute_txid));
                let reorg = Reorg { depth: dice.u32(1..6), drop, ..Reorg::default() };
                let _one_that_is_buried_stays = world.keelchain.reorg(reorg, world.time_ms);
            }
            5 => reclaim(&mut world, ids[dice.usize(..ids.len())]),
            6 => world.mine_with_sequencers(1),
            _ => (0..dice.u8(1..5)).for_each(|_| _ = world.keelchain.mine(world.time_ms)),
        }
        catch_up(&mut world, &ids);
        has_part |= !world.state.mined_parts.is_empty();
    }
    ids.iter().for_each(|id| reclaim(&mut world, *id));
    world.mine_with_sequencers(16);
    sealed.into_iter().for_each(|it| _ = world.keelchain.submit(it));
    world.mine(7);
    catch_up(&mut world, &ids);
    let earned =
        ids.iter().map(|id| world.state.withdrawals.get(id).unwrap()).map(|it| match it.status {
            WithdrawalStatus::Paid(_) => it.amount + it.fee,
            WithdrawalStatus::Reclaimed(_) => Amount::ZERO,
            status => panic!("seed {seed} left one {status:?}"),
        });
    assert_eq!(world.credit(0), earned.sum(), "seed {seed}");
    assert!(!world.state.has_rogue_seal() && world.state.remainders.is_empty(), "seed {seed}");
    has_part
}

fn reclaim(world: &mut World, withdrawal: WithdrawalId) {
    let row = world.state.withdrawals.get(&withdrawal).unwrap();
    if matches!(row.status, WithdrawalStatus::Queued | WithdrawalStatus::Batched(_))
        && row.reclaim.is_none()
        && world.state.tip() >= row.requested + world.state.params().reclaim_blocks
    {
        let form = ReclaimForm::OnQuay;
        world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    }
}

#[test]
fn each_withdrawal_ends_once_is_shown_as_keelchain_has_it_and_earns_credit_only_if_paid() {
    assert!((0..40).filter(|seed| play(*seed)).count() > 10);
}

#[test]
fn partial_payouts_show_that_operators_are_paying() {
    let mut world = World::new();
    let ids = world.withdraw_together(&Vec::from_iter((1..=24).map(|nth| coins(nth) / 100)));
    let funding = world.operator_coin(0);
    world.mine(6);
    assert_eq!(world.state.are_operators_paying(), Some(false));
    let batch = world.batch_of(ids[0]);
    let part = world.payout_to(0, batch, funding, Some(1)).unwrap();
    world.send(&part);
    world.mine(1);
    assert_eq!(world.state.mined_parts.len(), 1);
    assert_eq!(world.state.are_operators_paying(), Some(true));
}

//! Splits, rival Payouts, reclaims, Cashes and reorgs in any order. The cheats keep every transaction
//! that was ever sealed, and have any of them mined later.

use std::collections::BTreeMap;

use bitcoin::{Amount, Transaction};
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId, WithdrawalStatus};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::OperatorId;

struct Play {
    world: World,
    rng: StdRng,
    /// No two have the same amount, so each output on Keelchain names one.
    asked: Vec<WithdrawalId>,
    kept: Vec<Transaction>,
    splits: usize,
    /// Whether batches are mostly paid in parts and not split, and half of the requests have no deadline.
    has_parts: bool,
}

impl Play {
    fn step(&mut self) -> Option<()> {
        let (world, rng) = (&mut self.world, &mut self.rng);
        let (operator, most) = (rng.random_range(0..4), coins(rng.random_range(1..5)));
        let batch = world.state.batches.iter().map(|(id, _)| *id).choose(rng);
        match rng.random_range(0..20) {
            0..4 => {
                let amount = most + Amount::from_sat(self.asked.len() as u64);
                let (script, fee_max) = (world.user_script(), coins(1));
                let action = match self.has_parts && rng.random_bool(0.5) {
                    true => BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max },
                    false => BridgeAction::Withdraw { script, amount, fee_max },
                };
                let id = world.ask(By::User, action);
                self.asked.push(WithdrawalId(id.ok()??));
            }
            4..9 if self.has_parts => {
                let payable =
                    world.state.batches.iter().filter(|(id, it)| {
                        it.mined.is_none() && world.state.baton_for(**id).is_some()
                    });
                let batch = *payable.choose(rng)?.0;
                let (funding, count) = (world.operator_coin(operator), rng.random_range(1..4));
                world.state.baton_for(batch)?;
                let part = world.payout_to(operator, batch, funding, Some(count)).ok()?;
                self.splits += usize::from(
                    rng.random_bool(0.5) && world.keelchain.submit(part.clone()).is_ok(),
                );
                self.kept.push(part);
            }
            4..10 => {
                let split = BridgeAction::Split { batch: batch?, most };
                self.splits += usize::from(world.ask(By::Operator(operator), split).is_ok());
            }
            10 | 11 => {
                let funding = world.operator_coin(operator);
                let batch = batch.filter(|it| world.state.baton_for(*it).is_some())?;
                self.kept.push(world.payout(operator, batch, funding).ok()?);
            }
            12 | 13 => {
                let withdrawal = *self.asked.iter().choose(rng)?;
                let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
                world.ask(By::User, reclaim).ok()?;
            }
            14 => {
                let (receipt, _) = world.state.receipts_of(OperatorId(operator)).choose(rng)?;
                self.kept.push(world.cash(operator, &[receipt]).ok()?);
            }
            15 | 16 => {
                let conflicts = vec![self.kept.iter().rev().take(6).choose(rng)?.clone()];
                let reorg = Reorg { depth: rng.random_range(1..6), conflicts, ..Reorg::default() };
                world.keelchain.reorg(reorg, world.time_ms).ok()?;
                world.follow();
                world.learn();
            }
            _ => world.mine_with_sequencers(1),
        }
        Some(())
    }

    /// Returns how many were paid, and how many reclaimed.
    fn check(&self) -> (usize, usize) {
        let (world, mut outputs) = (&self.world, BTreeMap::<Amount, usize>::new());
        for (_, output, _) in world.keelchain.chain().coins_of(&world.user_script()) {
            *outputs.entry(output.value).or_default() += 1;
        }
        let (mut paid, mut reclaimed, mut fronted) = (0, 0, Amount::ZERO);
        for row in self.asked.iter().map(|id| world.state.withdrawals.get(id).unwrap()) {
            let is_paid = matches!(row.status, WithdrawalStatus::Paid(_));
            assert_eq!(outputs.remove(&row.amount).unwrap_or(0), usize::from(is_paid), "{row:?}");
            paid += usize::from(is_paid);
            reclaimed += usize::from(matches!(row.status, WithdrawalStatus::Reclaimed(_)));
            fronted += (row.amount + row.fee) * u64::from(is_paid);
        }
        let repaid = (0..4).map(|id| world.credit(id) + world.balance(By::Operator(id)));
        assert_eq!(repaid.sum::<Amount>(), fronted);
        assert!(outputs.is_empty() && world.state.alarms.is_empty());
        (paid, reclaimed)
    }
}

#[test]
fn however_batches_are_split_each_withdrawal_ends_once_and_only_what_was_paid_is_repaid() {
    play(false);
}

#[test]
fn and_however_they_are_paid_in_parts() {
    play(true);
}

fn play(has_parts: bool) {
    let mut counts = [0; 3];
    for seed in 0..8 {
        let size =
            Size { lots: vec![coins(500); 2], lanes: 3 + seed as usize % 4, stake_outputs: 16 };
        let world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
        let rng = StdRng::seed_from_u64(seed);
        let mut play =
            Play { world, rng, asked: Vec::new(), kept: Vec::new(), splits: 0, has_parts };
        play.world.mine(6);
        (0..400).for_each(|_| _ = play.step());
        play.kept.iter().for_each(|it| _ = play.world.keelchain.submit(it.clone()));
        play.world.mine(18);
        let (paid, reclaimed) = play.check();
        counts = [counts[0] + paid, counts[1] + reclaimed, counts[2] + play.splits];
    }
    assert!(counts.iter().all(|count| *count > 20), "paid, reclaimed and split: {counts:?}");
}

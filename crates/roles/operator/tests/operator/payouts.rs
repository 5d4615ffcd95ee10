use bitcoin::{Amount, FeeRate, ScriptBuf, SignedAmount, Transaction, TxOut, script::PushBytesBuf};
use crew::Crew;
use keelchain::{Reorg, Strangers};
use params::DUST_VALUE;
use quay_state::bridge::{
    Approval, BatchId, BridgeAction, Offer, Payer, ReclaimForm, WithdrawalId,
};
use testkit::world::{By, coins};
use tx_graph::{Coin, Draft, OperatorId, Payment};

fn forty() -> Crew {
    Crew::new(40, 0, vec![coins(500); 4], coins(5_000))
}

/// One withdrawal a block, with `meddle` called at the start of each. Returns their waits.
fn stream(crew: &mut Crew, blocks: u32, mut meddle: impl FnMut(&mut Crew)) -> Vec<u32> {
    let mut ids: Vec<WithdrawalId> = Vec::new();
    for block in 0..blocks + 18 {
        ids.extend((block < blocks).then(|| crew.world.withdraw(coins(1))));
        meddle(crew);
        crew.run(1);
    }
    assert_eq!(crew.paid(), coins(blocks.into()));
    crew.assert_in_good_standing();
    ids.iter().map(|id| crew.wait_blocks(*id)).collect()
}

pub(crate) fn open(crew: &Crew) -> Vec<(BatchId, Coin)> {
    let open = operator::open_batches(&crew.world.state, &crew.world.view);
    open.iter().map(|it| (it.id, it.baton)).collect()
}

/// A cheat's approved and sealed Payout, if Quay lets it have one, and its funding.
pub(crate) fn rival(
    crew: &mut Crew,
    cheat: u16,
    batch: BatchId,
    rate: u32,
) -> Option<(Draft, Coin)> {
    let (state, id) = (&crew.world.state, OperatorId(cheat));
    let script = crew.world.cast.context.wallet(id).unwrap().script_pubkey();
    let mut own = crew.world.keelchain.chain().coins_of(script);
    let (outpoint, output, _) = own.find(|(at, output, _)| {
        output.value > coins(10) && !state.funding_locks.contains(&(id, *at))
    })?;
    let funding = Coin { outpoint, value: output.value };
    let offer = Offer {
        baton: state.baton_for(batch)?,
        funding: vec![funding],
        receipt_value: DUST_VALUE,
        fee_rate: FeeRate::from_sat_per_vb_u32(rate),
        signatures: Vec::new(),
    };
    let payer = Payer::Operator(id, offer.clone());
    let txid = state.attempt_draft(state.batches.get(&batch)?, &payer).unwrap().txid();
    drop(own);
    crew.world.ask(By::Operator(cheat), BridgeAction::Pay { batch, offer }).ok()?;
    let draft = crew.world.state.approved(Approval::Attempt { batch, txid }).unwrap().remove(0);
    Some((crew.world.signed(crew.world.cast.seal(draft).unwrap(), cheat), funding))
}

/// Parks a Payout and the largest child, both at `rate`. Returns whether they got in.
fn pin(crew: &mut Crew, cheat: u16, batch: BatchId, rate: u32) -> bool {
    let Some((payout, _)) = rival(crew, cheat, batch, rate) else { return false };
    let wallet = crew.world.cast.context.wallet(OperatorId(cheat)).unwrap();
    let change = payout.coin(payout.unsigned().output.len() as u32 - 1).unwrap();
    let padding = ScriptBuf::new_op_return(PushBytesBuf::try_from(vec![0; 860]).unwrap());
    let outputs = vec![
        wallet.holding(change.value - Amount::from_sat(1_000 * u64::from(rate))),
        TxOut { value: Amount::ZERO, script_pubkey: padding },
    ];
    let child = crew.world.signed(Draft::v3(vec![wallet.spend(change)], outputs).unwrap(), cheat);
    [payout, child].into_iter().all(|it| crew.world.keelchain.submit(it.finish().unwrap()).is_ok())
}

fn double_spend(crew: &Crew, cheat: u16, coin: Coin, rate: u32) -> Transaction {
    let fee_rate = FeeRate::from_sat_per_vb_u32(rate);
    let payment = Payment { funding: vec![coin], outputs: Vec::new(), fee_rate };
    let draft = payment.draft(crew.world.cast.context.wallet(OperatorId(cheat)).unwrap());
    crew.world.signed(draft.unwrap(), cheat).finish().unwrap()
}

fn longest(waits: &[u32]) -> u32 {
    println!("waits: {waits:?}");
    *waits.iter().max().unwrap()
}

#[test]
fn on_a_quiet_day_each_batch_is_offered_once_and_mined_in_the_next_block() {
    let mut crew = forty();
    assert_eq!(longest(&stream(&mut crew, 20, |_| {})), 1);
    assert_eq!(crew.offers(), 20);
}

#[test]
fn on_a_busier_day_fees_fall_and_most_are_still_paid_in_the_next_block_at_a_profit() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 4], coins(5_000));
    crew.run(8);
    let worth = |crew: &Crew, id| crew.balance(id) + crew.world.credit(id);
    let (before, least, mut ids) =
        ([0, 1, 2, 3].map(|id| worth(&crew, id)), coins(1) / 10_000, vec![]);
    for _ in 0..30 {
        for _ in 0..32 {
            ids.push(crew.world.withdraw(least));
            crew.ticks(2);
        }
        crew.run(1);
    }
    crew.run(7);
    let fee = |id| crew.world.state.withdrawals.get(id).unwrap().fee;
    assert!(fee(&ids[ids.len() - 1]) < fee(&ids[0]) / 3);
    let prompt = ids[ids.len() - 320..].iter().filter(|id| crew.wait_blocks(**id) == 1);
    assert!(prompt.count() >= 256);
    assert!((0..4).all(|id| worth(&crew, id) > before[usize::from(id)]));
}

#[test]
fn a_lone_operator_with_one_coin_is_not_given_more_batches_than_it_can_pay() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 4], coins(60));
    crew.keep_only(|id| id == 0);
    let mut ids = Vec::new();
    for _ in 0..20 {
        for _ in 0..10 {
            ids.push(crew.world.withdraw(coins(1) / 100));
            crew.ticks(2);
        }
        crew.world.mine(1);
    }
    crew.run(12);
    assert!(longest(&Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)))) <= 5);
}

#[test]
fn a_batch_is_paid_without_waiting_for_keelchain_to_answer() {
    let mut crew = Crew::small();
    crew.run(8);
    crew.is_answering = false;
    assert_eq!(longest(&stream(&mut crew, 8, |_| {})), 1);
    assert_eq!(crew.offers(), 8);
}

#[test]
fn an_operator_that_sees_the_next_block_first_offers_before_quay_has_it() {
    let mut crew = Crew::small();
    let id = crew.batch(coins(1));
    let assigned = crew.world.state.batches.get(&crew.world.batch_of(id)).unwrap().assigned;
    crew.keep_only(|id| Some(OperatorId(id)) != assigned);
    crew.stale = Some(crew.world.state.clone());
    crew.run(1);
    assert_eq!(crew.offers(), 0);
    crew.ticks(2);
    assert_eq!(crew.offers(), 1);
}

/// A wallet too small to split funds each Payout with the last one's change.
#[test]
fn payouts_that_a_deep_reorg_takes_are_all_in_the_next_block() {
    for wallet_coins in [100, 4_000] {
        let mut crew = Crew::new(4, 0, vec![coins(100); 12], coins(wallet_coins));
        crew.keep_only(|id| id == 0);
        crew.run(12);
        for _ in 0..8 {
            crew.work();
            crew.world.withdraw(coins(1));
            crew.world.mine(1);
        }
        let unmined = |crew: &Crew| {
            let batches = crew.world.state.batches.iter();
            Vec::from_iter(batches.filter(|(_, it)| it.mined.is_none()).map(|(id, _)| *id))
        };
        let before = unmined(&crew);
        crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
        assert_eq!(unmined(&crew).len(), before.len() + 5);
        // Quay is slow: there is time for one round of offers before the block, and no more.
        crew.ticks(3);
        crew.world.mine(1);
        let unmined = unmined(&crew).into_iter().filter(|id| !before.contains(id)).count();
        assert_eq!(unmined, 0, "with {wallet_coins} coins");
    }
}

#[test]
fn a_dead_operators_batch_loses_one_block_and_draws_no_stampede() {
    let mut crew = forty();
    crew.keep_only(|id| id % 4 != 0);
    assert_eq!(longest(&stream(&mut crew, 40, |_| {})), 2);
    println!("offers: {}", crew.offers());
    assert!(crew.offers() <= 50);
}

#[test]
fn one_live_operator_of_forty_pays_everything() {
    let mut crew = forty();
    crew.keep_only(|id| id == 30);
    let waits = stream(&mut crew, 30, |_| {});
    assert!(longest(&waits) <= 5);
    assert!(longest(&waits[10..]) <= 3, "once it has stood in, it goes first");
}

#[test]
fn an_operator_without_the_coins_passes_and_no_block_is_lost() {
    let mut crew = Crew::new(4, 0, vec![coins(100); 4], coins(20));
    let script = crew.world.cast.context.wallet(OperatorId(2)).unwrap().script_pubkey().into();
    crew.world.fund(script, coins(200));
    let id = crew.batch(coins(150));
    crew.run(7);
    assert_eq!(crew.wait_blocks(id), 1);
    assert_eq!(crew.count(|it| matches!(it, BridgeAction::Pass { .. })), 2);
}

#[test]
fn a_payout_is_bumped_when_fees_jump_tenfold() {
    let mut crew = Crew::small();
    let id = crew.batch(coins(5));
    crew.ticks(10);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    crew.run(7);
    assert_eq!((crew.wait_blocks(id), crew.offers(), crew.paid()), (1, 2, coins(5)));
}

#[test]
fn a_payout_pays_no_more_than_its_operators_ceiling_and_another_may_pay_more() {
    let (mut crew, ceiling) = (Crew::small(), Amount::from_sat(500_000));
    crew.keep_only(|id| id == 0);
    let generous = crew.policy.clone();
    crew.policy.payout_fee_max = ceiling;
    crew.restart(0);
    let id = crew.batch(coins(5));
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 500.0).unwrap());
    crew.run(8);
    let mempool = crew.world.keelchain.mempool();
    let payouts = crew.world.state.attempts.iter().filter_map(|((_, txid), _)| mempool.get(txid));
    let fees = Vec::from_iter(payouts.map(|it| it.transaction.fee));
    assert!(matches!(fees[..], [fee] if ceiling / 4 < fee && fee <= ceiling), "{fees:?}");

    crew.policy = generous;
    crew.restart(1);
    crew.run(8);
    assert!(crew.wait_blocks(id) <= 11);
}

#[test]
fn a_spike_of_one_block_is_waited_out_but_lasting_high_fees_are_paid() {
    let spike = Strangers::new(1.2, 5_000.0).unwrap();
    for (is_lasting, wait_blocks_max, fees_max) in [(false, 4, coins(1) / 10), (true, 6, coins(1))]
    {
        let mut crew = Crew::small();
        crew.keep_only(|id| id == 0);
        let (before, id) = (crew.balance(0), crew.batch(coins(5)));
        crew.world.keelchain.set_strangers(spike);
        if !is_lasting {
            crew.world.keelchain.set_strangers(Strangers::NONE);
        }
        crew.run(12);
        let fees = before - crew.balance(0) - coins(5);
        println!("waited {} blocks, and paid {fees}", crew.wait_blocks(id));
        assert!(crew.wait_blocks(id) <= wait_blocks_max && fees < fees_max);
    }
}

#[test]
fn one_honest_operator_outbids_pins_at_ten_times_the_fees() {
    let mut crew = forty();
    crew.keep_only(|id| id == 30);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    let mut pins = 0;
    let waits = stream(&mut crew, 12, |crew| {
        for (batch, baton) in open(crew) {
            let assigned = crew.world.state.batches.get(&batch).unwrap().assigned.unwrap().0;
            if assigned != 30 && crew.waiting_spender(baton.outpoint).is_none() {
                // Just under the cheapest stranger: as costly to replace as it can be, unmined.
                pins += u32::from(pin(crew, assigned, batch, 85));
            }
        }
    });
    assert_eq!(pins, 12);
    assert!(longest(&waits) <= 5);
}

#[test]
fn a_payout_that_miners_are_paid_to_leave_out_makes_up_the_difference() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let id = crew.batch(coins(5));
    let (baton, mut bribed) = (open(&crew)[0].1, std::collections::BTreeSet::new());
    for _ in 0..14 {
        for _ in 0..10 {
            crew.ticks(2);
            if let Some(payout) = crew.waiting_spender(baton.outpoint)
                && bribed.insert(payout.compute_txid())
            {
                let bribe = SignedAmount::from_sat(-20 * payout.vsize() as i64);
                crew.world.keelchain.prioritise(payout.compute_txid(), bribe).unwrap();
            }
        }
        crew.world.mine(1);
    }
    assert_eq!(crew.wait_blocks(id), 1);
}

#[test]
fn an_evicted_payout_is_back_before_the_block_and_the_cycler_is_barred() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 3);
    let id = crew.batch(coins(5));
    crew.run(1);
    crew.ticks(12);
    let (batch, baton) = open(&crew)[0];
    let honest = crew.waiting_spender(baton.outpoint).unwrap();
    for (cheat, rate) in [(0, 20), (1, 30)] {
        let (rival, funding) = rival(&mut crew, cheat, batch, rate).unwrap();
        crew.world.send(&rival.finish().unwrap());
        crew.ticks(2);
        crew.world.send(&double_spend(&crew, cheat, funding, 10 * rate));
        assert_eq!(crew.waiting_spender(baton.outpoint), None);
        crew.ticks(2);
        assert_eq!(
            crew.waiting_spender(baton.outpoint).unwrap().compute_txid(),
            honest.compute_txid()
        );
    }
    crew.run(7);
    assert_eq!((crew.wait_blocks(id), crew.offers()), (2, 1));
    crew.assert_in_good_standing();
}

#[test]
fn losing_every_race_to_a_late_payer_costs_no_coins_and_no_standing() {
    let mut crew = Crew::new(4, 0, vec![coins(100); 4], coins(300));
    crew.keep_only(|id| id == 3);
    let (before, mut stolen) = (crew.balance(3), 0);
    for block in 0..30 {
        crew.world.withdraw(coins(1));
        crew.work();
        for (batch, baton) in open(&crew) {
            if crew.waiting_spender(baton.outpoint).is_some()
                && let Some((rival, _)) = rival(&mut crew, block % 3, batch, 40)
            {
                crew.world.send(&rival.finish().unwrap());
                stolen += 1;
            }
        }
        crew.world.mine(1);
    }
    assert!(stolen >= 20);
    crew.run(12);
    assert_eq!(crew.paid(), coins(30));
    assert!(before - crew.balance(3) < coins(31 - stolen));
    crew.assert_in_good_standing();
}

#[test]
fn a_reorg_that_revives_a_lost_race_does_not_get_the_loser_barred() {
    let mut crew = Crew::new(4, 0, vec![coins(100); 4], coins(100));
    crew.keep_only(|id| id == 3);
    crew.batch(coins(5));
    crew.run(1);
    crew.work();
    let (batch, baton) = open(&crew)[0];
    let lost = crew.waiting_spender(baton.outpoint).unwrap();
    let (rival, _) = rival(&mut crew, 0, batch, 40).unwrap();
    crew.world.send(&rival.finish().unwrap());
    crew.batch(coins(7));
    crew.run(1);
    crew.work();
    let reused = crew.waiting_spender(lost.input[1].previous_output).unwrap();
    assert_ne!(reused.compute_txid(), lost.compute_txid(), "its only coin funds the next batch");
    crew.world.reorg(Reorg { depth: 2, conflicts: vec![lost], ..Reorg::default() });
    crew.run(8);
    assert_eq!(crew.paid(), coins(12));
    crew.assert_in_good_standing();
}

#[test]
fn lanes_are_redone_after_reorgs_of_three_blocks() {
    let mut crew = forty();
    let mut block = 0;
    let waits = stream(&mut crew, 30, |crew| {
        block += 1;
        if block % 7 == 0 && block < 35 {
            crew.world.reorg(Reorg { depth: 3, ..Reorg::default() });
        }
    });
    println!("offers: {}", crew.offers());
    assert!(longest(&waits) <= 12);
}

#[test]
fn operators_that_keep_losing_their_memory_pay_each_batch_once() {
    let mut crew = Crew::small();
    let mut ticks = 0;
    let waits = stream(&mut crew, 24, |crew| {
        ticks = (ticks + 1) % 6;
        crew.ticks(ticks);
        (0..4).for_each(|id| crew.restart(id));
    });
    assert_eq!((longest(&waits), crew.offers()), (1, 24));
}

#[test]
fn a_wallet_of_one_coin_is_split_to_pay_many_batches_at_once() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 6], coins(25_000));
    crew.keep_only(|id| id == 0);
    let id = crew.batch(coins(2_500));
    crew.run(9);
    assert_eq!(crew.paid(), coins(2_500));
    assert!((0..10).all(|part| crew.wait_blocks(WithdrawalId(id.0 + part)) <= 2));
}

#[test]
fn a_miner_paid_to_leave_payouts_out_delays_only_the_first_few() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let (mut bribed, mut ids) = (std::collections::BTreeSet::new(), Vec::new());
    for block in 0..36 {
        ids.extend((block < 20).then(|| crew.world.withdraw(coins(1))));
        for _ in 0..20 {
            crew.ticks(1);
            let attempts = Vec::from_iter(crew.world.state.attempts.iter().map(|(key, _)| *key));
            for (batch, txid) in attempts.into_iter().filter(|key| bribed.insert(*key)) {
                let payout = crew.world.state.approved(Approval::Attempt { batch, txid }).unwrap();
                let twice_the_rate =
                    bitcoin::SignedAmount::from_sat(20 * payout[0].vbytes() as i64);
                crew.world.keelchain.prioritise(txid, -twice_the_rate).unwrap();
            }
        }
        crew.world.mine(1);
    }
    let waits: Vec<_> = ids.iter().map(|id| crew.wait_blocks(*id)).collect();
    assert!(longest(&waits) <= 6);
    assert!(longest(&waits[8..]) <= 2);
}

/// More than an operator remembers from one batch to the next, so each must make up the rest.
#[test]
fn a_bribe_of_twenty_times_the_going_rate_is_made_up_for_every_batch() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let (mut bribed, mut ids) = (std::collections::BTreeSet::new(), Vec::new());
    for block in 0..36 {
        ids.extend((block < 20).then(|| crew.world.withdraw(coins(1))));
        for _ in 0..20 {
            crew.ticks(1);
            for (_, baton) in open(&crew) {
                if let Some(payout) = crew.waiting_spender(baton.outpoint)
                    && bribed.insert(payout.compute_txid())
                {
                    let bribe = SignedAmount::from_sat(-200 * payout.vsize() as i64);
                    crew.world.keelchain.prioritise(payout.compute_txid(), bribe).unwrap();
                }
            }
        }
        crew.world.mine(1);
    }
    assert!(longest(&Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)))) <= 2);
}

#[test]
fn a_batch_that_a_reorg_has_made_late_does_not_wait_out_a_spike() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let id = crew.batch(coins(5));
    crew.run(5);
    crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 10_000.0).unwrap());
    crew.run(14);
    assert_eq!(crew.wait_blocks(id), 7);
}

/// The cause of simulated seed 20041. No operator works until the Void has been sent.
#[test]
fn a_void_in_the_mempool_is_outbid_while_one_of_its_users_still_wants_to_be_paid() {
    let paid_after = |reclaims: usize| {
        let mut crew = Crew::small();
        let world = &mut crew.world;
        let ids = world.withdraw_together(&[coins(5), coins(7)]);
        world.mine(18);
        for &withdrawal in &ids[..reclaims] {
            let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
            world.ask(By::User, reclaim).unwrap();
        }
        // The Void's fee doubles each block, until it is more than the ladder asks of a Payout.
        world.mine(6);
        let [approval] = world.state.own_approvals()[..] else { panic!("there is one Void") };
        let void = world.state.approved(approval).unwrap().remove(0);
        let void = world.cast.seal(void).unwrap().finish().unwrap();
        world.send(&void);
        crew.run(1);
        crew.paid()
    };
    assert_eq!(paid_after(2), Amount::ZERO);
    assert_eq!(paid_after(1), coins(12), "a user was left to the Void");
}

#[test]
fn a_split_that_it_has_forgotten_does_not_get_an_operator_barred() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let (chain, wallet) = (crew.world.keelchain.chain(), crew.operators[&0].wallet());
    let split = chain.transaction(&wallet.coins().next().unwrap().outpoint.txid).unwrap();
    let (depth, split) = (chain.tip().height + 1 - split.height, split.transaction.body.clone());
    crew.world.reorg(Reorg { depth, ..Reorg::default() });
    crew.world.keelchain.clear_mempool();
    crew.world.mine(1);
    let id = crew.world.withdraw(coins(1));
    crew.restart(0);
    crew.work();

    crew.world.keelchain.clear_mempool();
    crew.world.send(&split);
    crew.world.mine(1);
    crew.run(8);
    crew.assert_in_good_standing();
    assert!(crew.wait_blocks(id) <= 2);
}

#[test]
fn coins_of_which_eight_are_just_short_of_a_full_batch_and_its_fee_are_gathered() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 2], coins(1));
    crew.keep_only(|id| id == 0);
    let wallet = crew.world.cast.context.wallet(OperatorId(0)).unwrap();
    let eighths = vec![wallet.holding(coins(250) / 8); 32];
    crew.world.keelchain.faucet(&eighths).unwrap();
    crew.run(3);
    crew.batch(coins(250));
    crew.run(9);
    assert_eq!(crew.paid(), coins(250));
}

/// Each coin in the wallet is a line of every call that a Payout waits for, and calls have a limit.
#[test]
fn dust_in_an_operators_wallet_adds_little_to_what_it_asks_of_keelchain() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let wallet = crew.world.cast.context.wallet(OperatorId(0)).unwrap();
    for value in [DUST_VALUE, Amount::from_sat(20_000)] {
        crew.world.keelchain.faucet(&vec![wallet.holding(value); 2_000]).unwrap();
    }
    assert!(stream(&mut crew, 3, |_| {}).iter().all(|wait| *wait <= 2));
    let coins = Vec::from_iter(crew.operators[&0].wallet().coins());
    assert!(coins.len() <= 1_024 && coins.iter().all(|coin| coin.value > DUST_VALUE));
}

/// Tells every operator that Quay's last blocks were a Keelchain block apart.
fn slow_quay(crew: &mut Crew) {
    for operator in crew.operators.values_mut() {
        (0..8).for_each(|block| operator.hear_quay_block(block * 2_000));
    }
}

/// Checking an offer costs every node a Payout's hashes, so forty for each batch keep Quay slow.
#[test]
fn while_quay_is_slow_to_show_offers_few_operators_make_one() {
    let bidders = |prepare: fn(&mut Crew)| {
        let mut crew = forty();
        prepare(&mut crew);
        crew.batch(coins(1));
        crew.is_sealing = false;
        crew.run(3);
        let offers = crew.requests.iter().filter(|it| matches!(it.1, BridgeAction::Pay { .. }));
        std::collections::BTreeSet::from_iter(offers.map(|(id, ..)| *id)).len()
    };
    assert_eq!(bidders(|_| {}), 40);
    assert!((1..=10).contains(&bidders(slow_quay)));
    let only_rested = |crew: &mut Crew| {
        slow_quay(crew);
        crew.operators.values_mut().for_each(|operator| operator.hear_quay_rest());
    };
    assert_eq!(bidders(only_rested), 40);
}

#[test]
fn a_slow_quay_holds_a_lone_operator_up_once_and_for_under_half_of_the_two_hours() {
    let mut crew = forty();
    crew.keep_only(|id| id == 7);
    slow_quay(&mut crew);
    let waits = stream(&mut crew, 20, |_| {});
    assert!(longest(&waits) <= 6 && longest(&waits[10..]) <= 3);
}

use bitcoin::{Amount, FeeRate, ScriptBuf};
use keelchain::Reorg;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, Facts, LotId, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use quay_state::{Body, codec};
use testkit::{
    Cast,
    world::{By, OPENING_BALANCE, RATE, Size, World, coins},
};
use tx_graph::{Claimant, OperatorId, Payment};

const QUAY_FEE: Amount = Amount::from_sat(10);

fn reclaim(
    world: &mut World,
    withdrawal: WithdrawalId,
    form: ReclaimForm,
) -> Result<Option<u64>, BridgeRefusal> {
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form })
}

fn received(world: &World) -> Amount {
    world.keelchain.chain().coins_of(&world.user_script()).map(|(_, output, _)| output.value).sum()
}

#[test]
fn a_withdrawal_needs_a_standard_address_a_sane_amount_and_a_high_enough_cap() {
    let mut world = World::new();
    let good = world.user_script();
    let mut ask = |script, amount, fee_max| {
        world.ask(By::User, BridgeAction::Withdraw { script, amount, fee_max })
    };
    assert_eq!(
        ask(ScriptBuf::new_op_return([1]), coins(1), coins(1)),
        Err(BridgeRefusal::UnpayableScript)
    );
    // One key is past the field's size, and the other is in the field but on no point.
    for key in ["ff".repeat(32), format!("{:064x}", 5)] {
        let burnt = ScriptBuf::from_hex(&format!("5120{key}")).unwrap();
        assert_eq!(ask(burnt, coins(1), coins(1)), Err(BridgeRefusal::UnpayableScript));
    }
    for amount in [Amount::ONE_SAT, Amount::MAX] {
        assert!(matches!(
            ask(good.clone(), amount, Amount::MAX),
            Err(BridgeRefusal::AmountOutOfRange { .. })
        ));
    }
    assert!(matches!(ask(good, coins(1), Amount::ONE_SAT), Err(BridgeRefusal::FeeOverCap { .. })));
    assert!(world.state.withdrawals.is_empty());
}

#[test]
fn a_large_withdrawal_is_paid_in_parts_that_add_up() {
    let mut world = World::with(|settings| settings.batch_max = coins(40));
    let first = world.withdraw(coins(100));
    let parts: Vec<_> =
        world.state.withdrawals.iter().map(|(_, it)| (it.amount, it.parts_after)).collect();
    assert_eq!(parts.iter().map(|part| part.0).sum::<Amount>(), coins(100));
    assert_eq!(parts.iter().map(|part| part.1).collect::<Vec<_>>(), [2, 1, 0]);
    world.mine(1);
    assert_ne!(world.batch_of(first), world.batch_of(WithdrawalId(first.0 + 1)));
}

#[test]
fn others_may_pay_a_block_later_and_only_the_rival_that_is_buried_earns_credit() {
    let mut world = World::new();
    let (first, second) = (world.operator_coin(0), world.operator_coin(1));
    let id = world.withdraw(coins(5));
    let batch = world.batch_of(id);
    let assigned = world.payout(0, batch, first).unwrap();
    assert!(matches!(world.payout(1, batch, second), Err(BridgeRefusal::TooEarly { .. })));
    world.mine(1);
    let rival = world.payout(1, batch, second).unwrap();
    world.send(&assigned);
    world.mine(3);
    world.reorg(Reorg { depth: 3, conflicts: vec![rival], ..Reorg::default() });
    world.mine(2);
    assert!(matches!(world.status(id), WithdrawalStatus::Paid(_)));
    assert_eq!(received(&world), coins(5));
    assert_eq!(world.credit(0), Amount::ZERO);
    assert_eq!(world.credit(1), OPENING_BALANCE - QUAY_FEE - world.balance(By::User));
    assert!(world.state.attempts.is_empty() && world.state.funding_locks.is_empty());
}

#[test]
fn an_operator_that_double_spends_its_funding_is_barred() {
    let mut world = World::new();
    let (funding, other) = (world.operator_coin(0), world.operator_coin(0));
    let first = world.withdraw(coins(5));
    world.mine(1);
    let second = world.withdraw(coins(5));
    world.mine(2);
    world.payout(0, world.batch_of(first), funding).unwrap();
    assert_eq!(world.payout(0, world.batch_of(second), funding), Err(BridgeRefusal::FundingLocked));

    let away = Payment { funding: vec![funding], outputs: Vec::new(), fee_rate: RATE };
    let away = away.draft(world.cast.context.wallet(OperatorId(0)).unwrap()).unwrap();
    world.send(&world.signed(away, 0).finish().unwrap());
    world.mine(1);
    assert!(matches!(
        world.payout(0, world.batch_of(first), other),
        Err(BridgeRefusal::TooEarly { .. })
    ));
}

#[test]
fn a_void_returns_the_reclaimed_withdrawal_and_queues_the_others_again() {
    let mut world = World::new();
    let [id, patient] = world.withdraw_together(&[coins(5), coins(7)])[..] else { panic!() };
    let balance = world.balance(By::User);
    world.mine(17);
    let batch = world.batch_of(patient);
    assert!(matches!(
        reclaim(&mut world, id, ReclaimForm::OnQuay),
        Err(BridgeRefusal::TooEarly { .. })
    ));
    world.mine(1);
    let theft = BridgeAction::Reclaim { withdrawal: id, form: ReclaimForm::OnQuay };
    assert_eq!(world.ask(By::Stranger, theft), Err(BridgeRefusal::NotYours));
    reclaim(&mut world, id, ReclaimForm::OnQuay).unwrap();
    world.mine_with_sequencers(6);
    assert_eq!(world.balance(By::User), balance, "the Void is only 5 deep");
    world.mine(1);
    assert_eq!(
        world.balance(By::User),
        balance + coins(5) + world.state.withdrawals.get(&id).unwrap().fee
    );
    assert_ne!(world.batch_of(patient), batch);
    assert_eq!(reclaim(&mut world, id, ReclaimForm::OnQuay), Err(BridgeRefusal::AlreadyDone));
}

#[test]
fn a_late_payout_that_beats_the_void_is_paid_and_not_reclaimed() {
    let mut world = World::new();
    let funding = world.operator_coin(0);
    let id = world.withdraw(coins(5));
    let balance = world.balance(By::User);
    world.mine(18);
    let late = world.payout(0, world.batch_of(id), funding).unwrap();
    reclaim(&mut world, id, ReclaimForm::OnQuay).unwrap();
    world.mine_with_sequencers(4);
    world.reorg(Reorg { depth: 4, conflicts: vec![late], ..Reorg::default() });
    world.mine_with_sequencers(10);
    assert_eq!((received(&world), world.balance(By::User)), (coins(5), balance));
}

/// A miner keeps a Payout from being buried until the next batch has had all of its Voids approved, on that
/// Payout's baton. Then it lets a rival settle the first batch.
#[test]
fn reorgs_that_use_up_a_batchs_voids_on_one_baton_leave_it_one_on_another() {
    let size = Size { lots: vec![coins(100)], lanes: 2, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let (withheld, first) = (world.operator_coin(2), world.withdraw(coins(1)));
    let funding = [0, 1].map(|operator| (operator, world.operator_coin(operator)));
    let [payout, rival] =
        funding.map(|(by, coin)| world.payout(by, world.batch_of(first), coin).unwrap());
    world.send(&payout);
    let id = world.withdraw(coins(5));
    for block in 1..=400 {
        for index in 0..4 {
            let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_kwu(2_500 + block));
            world.ask(By::Sequencer(index), report).unwrap();
        }
        world.mine(1);
        if block == 3 {
            let _withheld = world.payout(2, world.batch_of(id), withheld).unwrap();
        }
        let _too_early_or_done = reclaim(&mut world, id, ReclaimForm::OnQuay);
        if block % 5 == 0 {
            let conflicts = Vec::from_iter((block == 400).then(|| rival.clone()));
            world.reorg(Reorg { depth: 5, conflicts, ..Reorg::default() });
        }
    }
    world.mine_with_sequencers(14);
    let status = world.status(id);
    assert!(matches!(status, WithdrawalStatus::Reclaimed(_)), "it is {status:?}");
}

/// Its user asks for the coins on Quay after every block, while a miner takes 5 blocks back once.
#[test]
fn a_harbour_payout_that_a_reorg_takes_at_any_point_is_paid_or_reclaimed_and_never_both() {
    let mut announced = World::new();
    let id = announced.withdraw(coins(5));
    let (balance, fee) =
        (announced.balance(By::User), announced.state.withdrawals.get(&id).unwrap().fee);
    announced.mine(18);
    reclaim(&mut announced, id, ReclaimForm::FromVault).unwrap();
    while !announced.state.batches.iter().any(|(_, batch)| batch.awaits_announcement()) {
        announced.mine_with_sequencers(1);
    }
    for reorg_at in 0..14 {
        let mut world = announced.clone();
        for block in 0..40 {
            if block == reorg_at {
                world.reorg(Reorg { depth: 5, ..Reorg::default() });
            }
            let _refused_while_batched = reclaim(&mut world, id, ReclaimForm::OnQuay);
            world.mine_with_sequencers(1);
        }
        let ending = (received(&world), world.balance(By::User) - balance);
        let endings = [(coins(5), Amount::ZERO), (Amount::ZERO, coins(5) + fee)];
        assert!(endings.contains(&ending), "{ending:?}, with the reorg in block {reorg_at}");
    }
}

#[test]
fn with_no_operator_a_user_is_paid_out_of_the_vault_and_the_change_returns_to_a_lot() {
    let mut world = World::new();
    let id = world.withdraw(coins(5));
    world.mine(18);
    reclaim(&mut world, id, ReclaimForm::FromVault).unwrap();
    world.mine_with_sequencers(55);
    assert!(matches!(world.status(id), WithdrawalStatus::Paid(_)));
    assert_eq!(received(&world), coins(5));
    let fee = world.state.withdrawals.get(&id).unwrap().fee;
    assert_eq!(world.balance(By::User), OPENING_BALANCE - coins(5) - fee - QUAY_FEE);
    let change: Amount = world.state.escape_outputs.iter().map(|(_, it)| it.value).sum();
    assert_eq!(change, coins(95) - fee);

    world.open().unwrap();
    let [deposit] = world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
    assert!(world.state.escape_outputs.is_empty() && world.state.alarms.is_empty());
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn a_batch_whose_escape_a_reorg_puts_after_its_announcement_is_voided_and_paid_later() {
    let mut world = World::new();
    let id = world.withdraw(coins(5));
    world.mine(18);
    reclaim(&mut world, id, ReclaimForm::FromVault).unwrap();
    while !world.state.batches.iter().any(|(_, batch)| batch.awaits_announcement()) {
        world.mine_with_sequencers(1);
    }
    let batch = world.batch_of(id);
    let announcement = world.state.approved(world.state.own_approvals()[0]).unwrap().remove(0);
    let announcement = world.cast.seal(announcement).unwrap().finish().unwrap();
    world.reorg(Reorg { depth: 1, conflicts: vec![announcement], ..Reorg::default() });
    world.mine_with_sequencers(6);
    assert!(world.state.batches.get(&batch).unwrap().is_reclaimed);
    assert_eq!(world.status(id), WithdrawalStatus::Batched(batch));
    world.mine_with_sequencers(20);
    assert_eq!((received(&world), world.margin()), (coins(5), Some(Amount::ZERO)));
}

#[test]
fn a_withdrawal_that_the_harbour_can_not_pay_yet_holds_up_no_other() {
    let mut world = World::new();
    let [large, small] = [coins(150), coins(5)].map(|amount| world.withdraw(amount));
    world.mine(18);
    reclaim(&mut world, small, ReclaimForm::FromVault).unwrap();
    world.mine_with_sequencers(20);
    reclaim(&mut world, large, ReclaimForm::FromVault).unwrap();
    world.mine_with_sequencers(35);
    assert_eq!(world.status(large), WithdrawalStatus::Escaping);
    assert!(matches!(world.status(small), WithdrawalStatus::Paid(_)));
    world.mine_with_sequencers(20);
    assert_eq!(received(&world), coins(155));
}

#[test]
fn a_vetoed_escape_sends_the_user_back_to_quay() {
    let mut world = World::new();
    let id = world.withdraw(coins(5));
    world.mine(18);
    reclaim(&mut world, id, ReclaimForm::FromVault).unwrap();
    world.mine_with_sequencers(10);
    let lot = LotId(2);
    let graph = world.state.escape_graph(world.state.lots.get(&lot).unwrap()).unwrap();
    let veto = graph.veto(&world.state.graphs.get(&lot).unwrap().escapes[0]).unwrap();
    world.send(&world.signed(veto, 3).finish().unwrap());
    world.mine_with_sequencers(6);
    assert_eq!(world.balance(By::User), OPENING_BALANCE - QUAY_FEE);
    let lot = world.state.lots.get(&lot).unwrap();
    assert!(lot.is_free_for(Claimant::Operator(OperatorId(0))) && !lot.is_free_for(Claimant::Quay));
}

#[test]
fn a_withdrawal_made_while_quay_catches_up_gets_its_whole_timeout() {
    let mut world = World::new();
    (0..40).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    world.follow();
    world.pass();
    assert!(!world.state.is_following_keelchain(world.time_ms));
    let withdrawal = world.withdraw(coins(1));
    world.learn();
    let until = world.state.tip() + (world.state.params().reclaim_blocks - 1);
    let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    assert_eq!(world.ask(By::User, reclaim), Err(BridgeRefusal::TooEarly { until }));

    // A leader can't put the timeout off by naming a height that voters haven't seen.
    world.keelchain.mine(world.time_ms);
    world.follow();
    let mut facts = world.view.news(&world.state).unwrap().unwrap();
    facts.reached = Some(facts.tip.height + 1u32);
    assert!(world.view.agrees(&world.state, &facts).is_err());
}

/// Quay starts 6 blocks behind, and takes `gap_ms` over each. Keelchain makes one every 2 seconds.
/// Returns how far behind Quay was for each withdrawal that it confirmed, and for each that it refused.
fn lags_of_withdrawals(world: &mut World, gap_ms: u64, count: u64) -> (Vec<u32>, Vec<u32>) {
    let (mut confirmed, mut refused, mut mined_ms) = (Vec::new(), Vec::new(), 0);
    let (script, start_ms) = (world.user_script(), world.time_ms);
    (0..6).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    for nth in 1..=count {
        while mined_ms + 2_000 <= nth * gap_ms {
            world.keelchain.mine(world.time_ms);
            mined_ms += 2_000;
        }
        world.follow();
        world.time_ms = start_ms + nth * gap_ms;
        let (script, amount, fee) = (script.clone(), coins(1) / 100, world.state.rules().fee);
        let action = BridgeAction::Withdraw { script, amount, fee_max: amount }.into();
        let nonce = quay_state::Nonce(world.state.tip().0 as u64 * 1_000 + nth);
        let requests =
            vec![By::User.key().sign(quay_state::NetworkId([0; 32]), nonce, fee, action)];
        let facts = world.view.news(&world.state).unwrap().map(|it| codec::encode(&it).into());
        let outcome = world.execute(Body { facts, requests }).outcomes.remove(0).1;
        let is_refused = outcome == quay_state::Outcome::Refused(BridgeRefusal::NoRoom.into());
        assert!(is_refused || outcome.is_accepted());
        if is_refused { &mut refused } else { &mut confirmed }.push(world.state.blocks_behind());
    }
    (confirmed, refused)
}

#[test]
fn a_quay_that_cant_keep_up_with_keelchain_refuses_withdrawals_until_it_has_caught_up() {
    let mut world = World::new();
    let (confirmed, refused) = lags_of_withdrawals(&mut world, 12_000, 12);
    assert!(confirmed.len() <= 3, "confirmed at {confirmed:?} behind, and refused at {refused:?}");
    world.learn();
    world.withdraw(coins(1));
}

#[test]
fn one_that_catches_up_after_a_stall_refuses_none() {
    let (confirmed, refused) = lags_of_withdrawals(&mut World::new(), 300, 12);
    assert!(confirmed[0] >= 4 && refused.is_empty(), "{confirmed:?}, {refused:?}");
}

/// A leader whose own view is still catching up, or a cheat, names no height that Keelchain has reached.
fn learn_a_block_at_a_time(world: &mut World) {
    world.follow();
    while let Some(facts) = world.view.news(&world.state).unwrap() {
        let facts = Facts { reached: None, ..facts };
        assert_eq!(world.view.agrees(&world.state, &facts), Ok(true));
        world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    }
}

fn mine_unseen(world: &mut World, blocks: u32) {
    for _ in 0..blocks {
        world.keelchain.mine(world.time_ms);
        world.time_ms += 600_000;
    }
}

#[test]
fn a_withdrawal_made_while_no_sequencer_sees_keelchain_gets_its_whole_timeout_and_no_more() {
    let mut world = World::new();
    let height = world.state.tip() + 40u32;
    mine_unseen(&mut world, 40);
    let withdrawal = world.withdraw(coins(1));
    mine_unseen(&mut world, 5);
    learn_a_block_at_a_time(&mut world);

    let until = height + world.state.params().reclaim_blocks;
    let reclaim = || BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    assert_eq!(world.ask(By::User, reclaim()), Err(BridgeRefusal::TooEarly { until }));
    world.mine(until.since(world.state.tip()) as u16);
    assert!(world.ask(By::User, reclaim()).is_ok());
    assert!(world.state.undated.is_empty());
}

#[test]
fn a_clock_that_is_a_day_ahead_puts_a_timeout_off_by_six_blocks_while_quay_follows_keelchain() {
    let mut world = World::new();
    let (mut true_ms, height) = (world.time_ms, world.state.tip());
    world.time_ms += 86_400_000;
    let withdrawal = world.withdraw(coins(1));
    for _ in 0..6 + world.state.params().reclaim_blocks {
        // Quay's time runs slow by a tenth until the true time has caught up.
        (true_ms, world.time_ms) = (true_ms + 600_000, world.time_ms + 540_000);
        world.keelchain.mine(true_ms);
        world.follow();
        world.learn();
    }
    assert_eq!(world.state.withdrawals.get(&withdrawal).unwrap().requested, height + 6u32);
    let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    assert!(world.ask(By::User, reclaim).is_ok());
}

/// Quay's time is ahead, so it stands still through the halt.
#[test]
fn a_clock_that_is_ahead_puts_a_timeout_off_by_six_blocks_after_a_halt_of_any_length() {
    for (seen_blocks, halt_blocks) in [(0, 40), (3, 2), (3, 90)] {
        let mut world = World::new();
        let mut true_ms = world.time_ms;
        world.time_ms += 2 * 86_400_000;
        let withdrawal = world.withdraw(coins(1));
        let halt = seen_blocks..seen_blocks + halt_blocks;
        for block in 0..halt.end + 7 + world.state.params().reclaim_blocks {
            true_ms += 600_000;
            world.keelchain.mine(true_ms);
            if !halt.contains(&block) {
                world.time_ms += 540_000;
                world.follow();
                world.learn();
            }
        }
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
        assert_eq!(world.ask(By::User, reclaim).err(), None, "after a halt of {halt_blocks}");
    }
}

/// The view reads a block at a time, so no leader names a later height.
#[test]
fn outages_in_the_middle_of_catching_up_start_no_timeout_early() {
    for outages in [&[3][..], &[6], &[16], &[8, 10, 12, 14, 16, 18]] {
        let mut world = World::new();
        let (start_ms, height) = (world.time_ms, world.state.tip() + 40u32);
        world.time_ms += 40 * 600_000;
        let withdrawal = world.withdraw(coins(1));
        for block in 0..40 {
            world.time_ms += if outages.contains(&block) { 6_000_000 } else { 1_000 };
            world.keelchain.mine(start_ms + block * 600_000);
            world.follow();
            world.learn();
        }
        world.mine(1);
        let requested = world.state.withdrawals.get(&withdrawal).unwrap().requested;
        assert_eq!(requested, height, "with outages before blocks {outages:?}");
    }
}

#[test]
fn a_clock_that_is_years_ahead_of_keelchains_puts_a_timeout_off_by_a_week_at_most() {
    let mut world = World::new();
    let (true_ms, height) = (world.time_ms, world.state.tip());
    world.time_ms *= 2;
    let withdrawal = world.withdraw(coins(1));
    for _ in 0..1_008 + world.state.params().reclaim_blocks {
        world.keelchain.mine(true_ms);
        world.follow();
        world.learn();
    }
    assert_eq!(world.state.withdrawals.get(&withdrawal).unwrap().requested, height + 1_008u32);
    let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    assert!(world.ask(By::User, reclaim).is_ok());
}

#[test]
fn keelchain_lets_a_payee_spend_every_kind_of_script_that_quay_pays() {
    let mut kinds = std::collections::HashSet::new();
    for spend in testkit::OrdinarySpend::all() {
        let (mut transaction, prevouts) = (spend.signed(), [spend.prevout()]);
        assert_eq!(keelchain::script::verify(&transaction, &prevouts), Ok(()), "{spend:?}");
        transaction.output[0].value /= 2;
        keelchain::script::verify(&transaction, &prevouts).unwrap_err();
        let script = &prevouts[0].script_pubkey;
        kinds.extend(quay_state::bridge::is_payable(script).then(|| script.len()));
    }
    assert_eq!(kinds.len(), 4, "P2PKH, P2SH, P2WPKH and P2WSH");
}

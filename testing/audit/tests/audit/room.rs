//! A withdrawal that is refused in a block for want of room.

use audit::Findings;
use audit::record::{Answer, Entry, FaultKind};
use quay_state::bridge::{BridgeAction, BridgeRefusal, Float, WithdrawalId};
use quay_state::{Action, Body, Nonce, Outcome, codec};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::{Coin, OperatorId};

use crate::plays::{SMALL_LOT, begin, both_ways, recorded};
use crate::story::{Story, assert_numbers};

fn no_room() -> Outcome {
    Outcome::Refused(BridgeRefusal::NoRoom.into())
}

/// Three withdrawals pass the door together, and the second doesn't fit.
fn crowded() -> Story {
    let mut world = recorded(|settings| settings.batch_max = coins(5));
    let (network, script) = (world.genesis.network(), world.user_script());
    let requests = [25, 10, 1].map(|amount| {
        let (script, nonce) = (script.clone(), Nonce(1_000 + amount));
        let action = BridgeAction::Withdraw { script, amount: coins(amount), fee_max: coins(1) };
        By::User.key().sign_until(network.id, (nonce, world.expiry()), network.fee, action.into())
    });
    assert!(requests.iter().all(|request| world.state.screen(request).is_ok()));
    let outcomes = world.land(requests.to_vec());
    assert!(outcomes[0].is_accepted() && outcomes[1] == no_room() && outcomes[2].is_accepted());
    Story::of(&world)
}

#[test]
fn it_costs_only_its_fee_and_counts_as_refused() {
    assert_numbers(&crowded().audit(), &[("violations", 0.0), ("honest_requests_refused", 1.0)]);
}

#[test]
fn the_books_agree_though_its_sender_never_heard_the_outcome() {
    let findings = crowded().audit_doctored(|entries| {
        for entry in entries {
            if let Entry::Submission(sent) = entry
                && matches!(&sent.answer, Answer::Confirmed { outcome, .. } if *outcome == no_room())
            {
                sent.answer = Answer::Rejected(BridgeRefusal::NoRoom.into());
            }
        }
    });
    assert_numbers(&findings.unwrap(), &[("violations", 0.0)]);
}

#[test]
fn a_quay_that_claims_no_room_with_nothing_waiting_is_caught() {
    let findings = both_ways().audit_doctored(|entries| {
        for entry in entries {
            if let Entry::Submission(sent) = entry
                && let Answer::Confirmed { outcome, .. } = &mut sent.answer
            {
                *outcome = no_room();
            }
        }
    });
    assert!(format!("{:?}", findings.unwrap()).contains("with the lanes idle"));
}

/// Quay takes one block of a burst, and another when `gap_blocks` more have been mined, a second
/// apart. It then says that an idle bridge has no room. Returns whether the audit objects.
fn is_no_room_caught_after_a_lag_of(gap_blocks: usize) -> bool {
    let mut world = begin();
    for blocks in [5, gap_blocks] {
        (0..blocks).for_each(|_| _ = world.keelchain.mine(world.time_ms));
        world.follow();
        let facts = world.view.news(&world.state).unwrap().map(|it| codec::encode(&it).into());
        world.execute(Body { facts, requests: Vec::new() });
    }
    world.withdraw(coins(1));
    is_no_room_caught(&world)
}

fn is_no_room_caught(world: &World) -> bool {
    is_no_room_caught_in(&Story::of(world))
}

fn is_no_room_caught_in(story: &Story) -> bool {
    let findings = story.audit_doctored(|entries| {
        for entry in entries {
            if let Entry::Submission(sent) = entry
                && let Answer::Confirmed { outcome, .. } = &mut sent.answer
            {
                *outcome = no_room();
            }
        }
    });
    format!("{:?}", findings.unwrap()).contains("with the lanes idle")
}

#[test]
fn reports_of_coins_excuse_no_room_only_if_no_operator_has_enough() {
    for (richest, is_caught) in [(coins(1) / 2, false), (coins(1_000), true)] {
        let mut world = begin();
        let report = |coins| BridgeAction::ReportFloat(Float { coins, ..Float::default() });
        world.ask(By::Operator(0), report(coins(1) / 2)).unwrap();
        world.ask(By::Operator(1), report(richest)).unwrap();
        let (script, amount) = (world.user_script(), coins(1));
        let (network, action) =
            (world.genesis.network(), BridgeAction::Withdraw { script, amount, fee_max: amount });
        let request = By::User.key().sign_until(
            network.id,
            (Nonce(1_000), world.expiry()),
            network.fee,
            action.into(),
        );
        world.land(vec![request]);
        assert_eq!(is_no_room_caught(&world), is_caught);
    }
}

#[test]
fn a_lag_excuses_no_room_only_once_it_has_lasted_4_seconds() {
    assert!(is_no_room_caught_after_a_lag_of(3));
    assert!(!is_no_room_caught_after_a_lag_of(4));
}

#[test]
fn a_stall_excuses_no_room_only_if_more_sequencers_report_it_than_can_cheat() {
    for reporters in [1, 2] {
        let mut world = begin();
        let reached = Some(world.state.tip() + 3u32);
        for seat in 0..reporters {
            world.ask(By::Sequencer(seat), BridgeAction::ReportStall { reached }).unwrap();
        }
        (0..5).for_each(|_| _ = world.keelchain.mine(world.time_ms));
        world.withdraw(coins(1));
        assert_eq!(is_no_room_caught(&world), reporters == 1);
    }
}

#[test]
fn reports_of_a_stall_excuse_nothing_while_quay_is_level_with_keelchain() {
    let mut world = begin();
    let reached = Some(world.state.tip() + 100u32);
    for seat in 0..2 {
        world.ask(By::Sequencer(seat), BridgeAction::ReportStall { reached }).unwrap();
    }
    world.mine(5);
    world.withdraw(coins(1));
    assert!(is_no_room_caught(&world));
}

#[test]
fn an_outage_of_keelchain_excuses_no_room_only_once_enough_sequencers_report_it() {
    for reporters in [1, 2] {
        let mut world = begin();
        let reached = Some(world.state.tip() + 100u32);
        for seat in 0..reporters {
            world.ask(By::Sequencer(seat), BridgeAction::ReportStall { reached }).unwrap();
        }
        world.mine(5);
        world.withdraw(coins(1));
        let story = Story::of(&world).with_fault("keelchain", &[0], FaultKind::Pause);
        assert_eq!(is_no_room_caught_in(&story), reporters == 1);
    }
}

/// Under overload many requests land unheard. Their rows are in no read, and soon in no snapshot.
/// Operator 0 pays them, and goes on `then` with its receipts.
fn taken_and_archived_unheard(then: impl FnOnce(&mut World, &[Coin])) -> Findings {
    let mut world = recorded(|it| (it.batch_max, it.finished_blocks) = (coins(5), 12));
    let first = world.withdraw(coins(25));
    for id in (first.0..first.0 + 5).map(WithdrawalId) {
        let funding = world.operator_coin(0);
        let payout = world.payout(0, world.batch_of(id), funding).unwrap();
        world.send(&payout);
        world.mine(1);
    }
    world.mine(20);
    assert!(world.state.withdrawals.is_empty());
    let receipts = Vec::from_iter(world.state.receipts_of(OperatorId(0)).map(|(coin, _)| coin));
    then(&mut world, &receipts);
    let mut story = Story::of(&world);
    story.has_reads = false;
    let findings = story.audit_doctored(|entries| {
        for entry in entries {
            if let Entry::Submission(sent) = entry
                && matches!(sent.request.action, Action::Bridge(BridgeAction::Withdraw { .. }))
            {
                sent.answer = Answer::Rejected(BridgeRefusal::NoRoom.into());
            }
        }
    });
    findings.unwrap()
}

#[test]
fn one_that_was_taken_and_archived_unheard_is_not_thought_refused() {
    assert_numbers(&taken_and_archived_unheard(|_, _| {}), &[("violations", 0.0)]);
}

/// An audit that thinks so reports promises 1, 4 and 5 broken.
#[test]
fn nor_is_the_take_that_repays_it_thought_a_theft() {
    let findings = taken_and_archived_unheard(|world, receipts| {
        let (graph, claim) = world.claim(0, SMALL_LOT);
        let release = world.release(0, SMALL_LOT, &receipts[..2]).unwrap();
        world.keelchain.submit_package(vec![claim, release]).unwrap();
        world.mine(37);
        world.take(SMALL_LOT, &graph);
        world.mine(6);
    });
    assert_numbers(&findings, &[("violations", 0.0), ("claims_reimbursed", 1.0)]);
}

/// Quay always has room for 46 batches here, and none of them is empty.
#[test]
#[should_panic(expected = "no room is believed behind 16 batches")] // Known issue K77.
fn no_room_behind_a_third_of_the_least_backlog_is_caught() {
    let size = Size { lots: vec![coins(500); 2], lanes: 32, stake_outputs: 16 };
    let cast = Cast::new(4, 4, 0).unwrap();
    let mut world = World::sized(cast, |it| it.batch_max = coins(5), &size);
    world.played = Some(Vec::new());
    world.open().unwrap();
    for _ in 0..16 {
        world.withdraw(coins(5));
    }
    assert_eq!(world.state.batches.len(), 16);
    let is_last = |entry: &&mut Entry| matches!(entry, Entry::Submission(_));
    world.withdraw(coins(1));
    let findings = Story::of(&world).audit_doctored(|entries| {
        if let Some(Entry::Submission(sent)) = entries.iter_mut().rfind(is_last)
            && let Answer::Confirmed { outcome, .. } = &mut sent.answer
        {
            *outcome = no_room();
        }
    });
    let is_caught = format!("{:?}", findings.unwrap()).contains("with the lanes idle");
    assert!(is_caught, "no room is believed behind 16 batches");
}

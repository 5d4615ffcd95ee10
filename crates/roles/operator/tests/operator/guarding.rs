use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Txid, hashes::Hash};
use crew::Crew;
use keelchain::{Purse, Strangers};
use operator::{Approvals, Breach, Briefing, FactChecker, Keys, Operator, Vetoer};
use params::{DUST_VALUE, KeelHeight};
use quay_state::{
    Body, Execution, InvalidBody, OutputKey, SequencerIndex, Slot,
    bridge::{Arrival, BridgeAction, FalseClaim, LaneId, LotId, Mined, Spend, WithdrawalStatus},
    codec,
};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{
    ClaimGraph, Claimant, Coin, Draft, OperatorId, Release, Void, output::DepositOutput,
};
use watcher::OpenClaim;

pub const LOT: LotId = LotId(0);

/// Operator 3 claims a lot, and a captured Quay seals a Release that it never approved.
pub fn steal(crew: &mut Crew, lot: LotId) -> ClaimGraph {
    let context = &crew.world.cast.context;
    let script = context.receipt(OperatorId(3)).unwrap().script_pubkey().into();
    let forged = crew.world.fund(script, DUST_VALUE * 100);
    let (graph, claim) = crew.world.claim(3, lot);
    let release = Release { receipts: vec![forged], funding: Vec::new(), fee_rate: RATE };
    let draft = crew.world.cast.seal(release.draft(&crew.world.cast.context, &graph).unwrap());
    let release = crew.world.signed(draft.unwrap(), 3).finish().unwrap();
    crew.world.keelchain.submit_package(vec![claim, release]).unwrap();
    crew.world.mine(1);
    assert!(crew.mined_spender(graph.release_connector().outpoint).is_some());
    graph
}

/// Sequencers claim a lot for Quay, with no word of it in Quay's state. Returns the Escape
/// connector.
pub fn escape(crew: &mut Crew) -> Coin {
    let (state, cast) = (crew.world.state.clone(), &crew.world.cast);
    let lot = state.lots.get(&LOT).unwrap();
    let (graph, (tree, index)) =
        (state.escape_graph(lot).unwrap(), state.stake_output_of(lot, Claimant::Quay).unwrap());
    let drafts =
        tree.branches(&cast.context, index).unwrap().into_iter().chain([graph.claim().clone()]);
    for sealed in Vec::from_iter(drafts.map(|it| cast.seal(it).unwrap().finish().unwrap())) {
        crew.world.send(&sealed);
        crew.world.mine(1);
    }
    graph.take_connector()
}

pub fn is_spent(crew: &Crew, take_connector: Coin) -> bool {
    crew.mined_spender(take_connector.outpoint).is_some()
}

#[test]
fn quays_claim_is_vetoed_in_the_next_block() {
    let mut crew = Crew::with_veto(0, 1);
    let take_connector = escape(&mut crew);
    crew.run(1);
    assert!(is_spent(&crew, take_connector));
}

/// The honest operator's key is among the signers only because the test holds every key.
#[test]
fn a_claim_by_the_recovery_leaf_is_vetoed_and_so_is_each_spare() {
    let mut crew = Crew::with_veto(0, 1);
    let state = crew.world.state.clone();
    let (lot, context) = (state.lots.get(&LOT).unwrap(), state.latest_context());
    let (tree, index) = state.stake_output_of(lot, Claimant::Quay).unwrap();
    let mine = |crew: &mut Crew, sealed: &tx_graph::Draft| {
        let signed = crew.world.cast.sign_recovery(context.by_recovery(sealed).unwrap());
        crew.world.send(&signed.unwrap().finish().unwrap());
        crew.world.mine(1);
    };
    tree.branches(context, index).unwrap().iter().for_each(|branch| mine(&mut crew, branch));
    let escapes = state.escape_graphs(lot).unwrap();
    assert_eq!(escapes.len(), 3);
    for escape in escapes {
        mine(&mut crew, escape.claim());
        assert!(!is_spent(&crew, escape.take_connector()));
        crew.run(1);
        assert!(is_spent(&crew, escape.take_connector()));
    }
}

/// The cause of simulated seed 32993.
#[test]
fn a_veto_that_is_lost_with_the_mempool_has_not_been_outbid() {
    let mut crew = Crew::with_veto(0, 1);
    let (had, take_connector) = (crew.balance(0), escape(&mut crew));
    for _ in 0..28 {
        crew.work();
        crew.world.keelchain.clear_mempool();
        crew.world.mine(1);
    }
    crew.run(1);
    assert!(is_spent(&crew, take_connector));
    assert!(crew.balance(0) + coins(1) / 100 > had, "{} is left", crew.balance(0));
}

#[test]
fn a_claim_of_quays_from_before_the_view_is_found_by_its_gate() {
    let mut crew = Crew::with_veto(0, 0);
    let take_connector = escape(&mut crew);
    crew.world.mine(60);
    crew.restart(0);
    crew.run(2);
    assert!(!is_spent(&crew, take_connector));
    let take_connectors = Operator::escape_connectors(&crew.world.state).into_iter();
    let open = Vec::from_iter(
        take_connectors.filter(|(_, it)| crew.world.keelchain.chain().coin(it).is_some()),
    );
    crew.operators.get_mut(&0).unwrap().remember_claims(open);
    crew.run(1);
    assert!(is_spent(&crew, take_connector));
}

#[test]
fn a_released_claim_is_vetoed_by_as_many_operators_as_the_setting_asks_and_no_fewer() {
    for (veto_operators, honest, is_vetoed) in
        [(0, 3, false), (1, 1, true), (3, 2, false), (3, 3, true)]
    {
        let mut crew = Crew::with_veto(veto_operators, honest);
        let graph = steal(&mut crew, LOT);
        crew.run(1);
        assert_eq!(
            is_spent(&crew, graph.take_connector()),
            is_vetoed,
            "{honest} of {veto_operators}"
        );
        assert!(matches!(crew.operators[&0].breach(), Some(Breach::RogueSeal(_))));
    }
}

#[test]
fn an_operator_that_has_stopped_fronting_passes_and_still_vetoes() {
    let mut crew = Crew::with_veto(1, 1);
    steal(&mut crew, LOT);
    crew.batch(coins(1));
    let second = steal(&mut crew, LotId(1));
    crew.run(3);
    assert!(is_spent(&crew, second.take_connector()));
    assert_eq!((crew.offers(), crew.paid()), (0, Amount::ZERO));
}

/// The runbook's steps for `quay_untrusted`.
#[test]
fn an_operator_goes_on_after_the_seals_that_its_owner_lists_and_no_others() {
    let mut crew = Crew::with_veto(0, 1);
    let graph = steal(&mut crew, LOT);
    let release = crew.mined_spender(graph.release_connector().outpoint).unwrap();
    let withdrawal = crew.batch(coins(1));
    crew.restart(0);
    crew.run(2);
    assert_eq!(crew.operators[&0].breach(), Some(&Breach::RogueSeal(release)));
    assert_eq!(crew.offers(), 0, "a restart alone isn't enough");

    crew.policy = toml::from_str(&format!("resume_after = [\"{release}\"]")).unwrap();
    crew.restart(0);
    crew.run(8);
    assert!(matches!(crew.world.status(withdrawal), WithdrawalStatus::Paid(_)));

    let second = steal(&mut crew, LotId(1));
    crew.run(1);
    let release = crew.mined_spender(second.release_connector().outpoint).map(Breach::RogueSeal);
    assert_eq!(crew.operators[&0].breach(), release.as_ref());
}

#[test]
fn a_stolen_lot_stops_no_operator() {
    let mut crew = Crew::with_veto(0, 1);
    let (cast, lot) = (&crew.world.cast, crew.world.state.lots.get(&LOT).unwrap().output);
    let input = cast.context.covenant().lot().spend(lot.coin());
    let theft = Draft::emptying(vec![input], &crew.world.user_script(), RATE);
    let theft = cast.sign_by_covenant(theft.unwrap()).unwrap().finish().unwrap();
    crew.world.must_be_solvent = false;
    crew.world.send(&theft);
    crew.run(7);
    assert!(!crew.world.state.alarms.is_empty());
    let withdrawal = crew.batch(coins(1));
    crew.run(8);
    assert!(matches!(crew.world.status(withdrawal), WithdrawalStatus::Paid(_)));
}

#[test]
fn an_honest_claim_is_not_vetoed() {
    let mut crew = Crew::with_veto(1, 4);
    crew.batch(coins(110));
    crew.run(56);
    assert_eq!(crew.world.state.lots.len(), 3);
    crew.assert_in_good_standing();
}

/// Quay approves an honest claim while operator 0 is down. Returns whether that vetoes it within
/// `blocks` of its return, briefed as its driver would: from Quay's newest state if it `has_caught_up`,
/// and else from the one that it left.
fn vetoes_after_an_outage(has_caught_up: bool, has_consent: bool, blocks: u16) -> bool {
    let mut crew = Crew::with_veto(1, 1);
    let (left, world) = (crew.world.state.clone(), &mut crew.world);
    let receipts = [world.earn(1, coins(100))];
    let (graph, claim) = world.claim(1, LOT);
    let release = world.release(1, LOT, &receipts).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(left.params().release_blocks);

    crew.restart(0);
    let found = if has_caught_up { &crew.world.state } else { &left };
    let borne_out = (!has_consent).then(|| Approvals::of(&left));
    let briefing = Briefing { borne_out, ..Briefing::of(found) };
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    vetoer.review(&crew.world.view, &briefing, |_| None, 60_000);
    crew.world.mine(blocks);
    let vetoes = vetoer.review(&crew.world.view, &briefing, |_| None, 120_000);
    vetoes.iter().any(|it| it.input[0].previous_output == graph.take_connector().outpoint)
}

#[test]
fn a_vetoer_says_why_it_cannot_sign_a_veto_that_it_owes_and_only_then() {
    for (veto_operators, is_owed) in [(1, true), (2, false)] {
        let mut crew = Crew::with_veto(veto_operators, 1);
        let stranger = crew.world.cast.sequencers[0];
        crew.operators.clear();
        let graph = steal(&mut crew, LOT);
        let (view, briefing) = (&crew.world.view, Briefing::of(&crew.world.state));
        let failure_with = |keypair, shared| {
            let veto = (veto_operators == 1).then_some(shared);
            let mut vetoer = Vetoer::new(Keys { id: OperatorId(0), keypair, veto }, &crew.policy);
            for now_ms in [0, u64::MAX / 2] {
                vetoer.review(view, &briefing, |_| None, now_ms);
            }
            (vetoer.shares().len(), vetoer.failure().map(str::to_owned))
        };
        assert_eq!(failure_with(crew.world.cast.operators[0], crew.world.cast.veto), (1, None));
        let (shares, failure) = failure_with(stranger, stranger);
        let claim = graph.take_connector().outpoint.txid.to_string();
        assert_eq!((shares, failure.map(|it| it.contains(&claim))), (0, is_owed.then_some(true)));
    }
}

#[test]
fn an_operator_that_is_sent_to_a_snapshot_waits_six_blocks_for_its_owner() {
    assert!(!vetoes_after_an_outage(true, false, 5));
    assert!(!vetoes_after_an_outage(true, true, 6));
}

#[test]
#[should_panic(expected = "it vetoes an honest claim")] // Known issue N68.
fn an_operator_that_is_sent_to_a_snapshot_vetoes_no_honest_claim() {
    assert!(!vetoes_after_an_outage(true, false, 6), "it vetoes an honest claim");
}

#[test]
fn an_operator_that_takes_a_minute_to_catch_up_vetoes_no_honest_claim() {
    assert!(!vetoes_after_an_outage(false, false, 0), "it vetoes an honest claim");
}

/// Quay is silent, and a false claim is mined. Returns its depth when operator 0 first vetoes it,
/// if that is away for the first `away_blocks` and then restarts every `run_blocks`.
fn depth_of_the_veto(away_blocks: u16, run_blocks: u16) -> Option<u16> {
    let mut crew = Crew::with_veto(1, 1);
    let briefing = Briefing::of(&crew.world.state);
    steal(&mut crew, LOT);
    crew.world.mine(away_blocks);
    (away_blocks + 1..briefing.checked.params().take_blocks).find(|depth| {
        if depth % run_blocks == 0 {
            let seen = crew.operators[&0].vetoer.seen();
            crew.restart(0);
            crew.operators.get_mut(&0).unwrap().vetoer.recall(seen);
        }
        let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
        let [_, vetoes] = [0, 60_000].map(|later_ms| {
            let now_ms = u64::from(*depth) * 600_000 + later_ms;
            vetoer.review(&crew.world.view, &briefing, |_| None, now_ms)
        });
        crew.world.mine(1);
        !vetoes.is_empty()
    })
}

#[test]
fn one_that_was_paused_waits_six_blocks_for_quay_and_then_vetoes() {
    assert_eq!(depth_of_the_veto(0, u16::MAX), Some(12), "the control");
    assert_eq!(depth_of_the_veto(14, u16::MAX), Some(21));
}

#[test]
fn restarts_that_come_one_after_another_spare_no_claim_until_its_take() {
    assert_eq!(depth_of_the_veto(0, 4), Some(25));
}

/// Operator 0's Keelchain node stalls while a claim gets 20 blocks deep, and then gains a block a
/// second. Returns the claim's depth in its view at the first Veto, if no approval is ever borne
/// out. An operator that `was_down` starts with a state that shows one.
fn depth_of_the_veto_after_a_stall(was_down: bool, hears_headers: bool) -> Option<usize> {
    let mut crew = Crew::with_veto(1, 1);
    let (left, world) = (crew.world.state.clone(), &mut crew.world);
    let mut views = vec![world.view.clone()];
    let receipts = [world.earn(1, coins(100))];
    let (_, claim) = world.claim(1, LOT);
    let release = world.release(1, LOT, &receipts).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    for _ in 0..35 {
        world.mine(1);
        views.push(world.view.clone());
    }
    let briefing = match was_down {
        true => Briefing { borne_out: Some(Approvals::of(&left)), ..Briefing::of(&world.state) },
        false => Briefing::of(&left),
    };
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    vetoer.review(&views[0], &briefing, |_| None, 60_000);
    if hears_headers {
        vetoer.hear_headers(views[20].tip().unwrap().height);
    }
    (0..views.len()).find(|depth| {
        let now_ms = 120_000 + *depth as u64 * 1_000;
        !vetoer.review(&views[*depth], &briefing, |_| None, now_ms).is_empty()
    })
}

#[test]
fn old_blocks_that_its_node_fetches_one_by_one_use_up_none_of_the_wait_for_quay() {
    for was_down in [false, true] {
        assert_eq!(depth_of_the_veto_after_a_stall(was_down, false), Some(20), "the control");
        assert_eq!(depth_of_the_veto_after_a_stall(was_down, true), Some(26), "{was_down}");
    }
}

#[test]
fn a_node_that_trails_its_headers_for_good_still_vetoes() {
    let mut crew = Crew::with_veto(1, 1);
    let briefing = Briefing::of(&crew.world.state);
    steal(&mut crew, LOT);
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    let depth = (1..36).find(|depth| {
        vetoer.hear_headers(crew.world.state.tip() + 8u32);
        let vetoes = vetoer.review(&crew.world.view, &briefing, |_| None, depth * 600_000);
        crew.world.mine(1);
        !vetoes.is_empty()
    });
    assert_eq!(depth, Some(15));
}

/// Whether a vetoer that is cut off from Quay vetoes a theft, if its node gets blocks in `bursts`.
fn vetoes_within(bursts: &[u16]) -> bool {
    let mut crew = Crew::with_veto(1, 1);
    let briefing = Briefing::of(&crew.world.state);
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    vetoer.hear_headers(crew.world.state.tip() + 1u32);
    vetoer.review(&crew.world.view, &briefing, |_| None, 0);
    steal(&mut crew, LOT);
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    (1..).zip(bursts).any(|(burst, blocks)| {
        crew.world.mine(*blocks);
        vetoer.hear_headers(crew.world.state.tip() + 1u32);
        let mut review = |now_ms| vetoer.review(&crew.world.view, &briefing, |_| None, now_ms);
        review(burst * 600_000);
        !review(burst * 600_000 + 60_000).is_empty()
    })
}

#[test]
fn so_does_one_whose_blocks_come_in_bursts_that_end_short_of_its_headers() {
    assert!(vetoes_within(&[7; 4]), "the claim is spared until its Take");
}

/// The next burst would bring the Take.
#[test]
fn so_does_one_whose_bursts_are_longer_than_its_last_margin() {
    assert!(vetoes_within(&[8, 13]), "the claim is spared until its Take");
}

/// A process that is paused can find one block waiting in its socket, before it learns of the rest.
#[test]
fn and_one_that_gets_the_first_block_of_such_a_burst_alone() {
    let mut crew = Crew::with_veto(1, 1);
    let briefing = Briefing::of(&crew.world.state);
    steal(&mut crew, LOT);
    let (world, vetoer) = (&mut crew.world, &mut crew.operators.get_mut(&0).unwrap().vetoer);
    let steps = [(8, 60_000), (1, 7_000_000), (12, 7_000_100), (0, 7_015_000)];
    let vetoes = steps.map(|(blocks, now_ms)| {
        world.mine(blocks);
        vetoer.review(&world.view, &briefing, |_| None, now_ms).len()
    });
    assert_eq!(vetoes, [0, 0, 0, 1]);
}

/// The operator was down, and its node shows the tip at which that stopped before it finds a peer.
#[test]
fn a_node_that_starts_at_a_stale_tip_does_not_end_the_wait_for_quay() {
    for stale_ms in [5_000, 300_000] {
        let mut crew = Crew::with_veto(1, 1);
        let briefing = Briefing::of(&crew.world.state);
        steal(&mut crew, LOT);
        crew.restart(0);
        let (world, vetoer) = (&mut crew.world, &mut crew.operators.get_mut(&0).unwrap().vetoer);
        let mut vetoes_after = |blocks, now_ms: u64| {
            world.mine(blocks);
            [0, 15_000].iter().any(|later_ms| {
                !vetoer.review(&world.view, &briefing, |_| None, now_ms + later_ms).is_empty()
            })
        };
        assert!(!vetoes_after(1, 0));
        assert!(!vetoes_after(18, 15_000 + stale_ms), "Quay had no time to show an approval");
        assert!(vetoes_after(6, 4_000_000));
    }
}

/// Quay is silent. A vetoer's node first shows a theft 20 blocks deep, and then shows nothing more.
/// Returns how many minutes the vetoer then runs before it vetoes, if it is first paused for a time.
fn minutes_of_blindness_before_a_veto(paused_minutes: u64) -> Option<u64> {
    let mut crew = Crew::with_veto(1, 1);
    let briefing = Briefing::of(&crew.world.state);
    steal(&mut crew, LOT);
    crew.world.mine(19);
    let vetoer = &mut crew.operators.get_mut(&0).unwrap().vetoer;
    let mut review =
        |minute: u64| vetoer.review(&crew.world.view, &briefing, |_| None, minute * 60_000);
    assert!(review(200).is_empty());
    (1..160).find(|minute| !review(200 + paused_minutes + minute).is_empty())
}

#[test]
fn one_that_goes_blind_in_its_first_wait_gives_quay_an_hour_and_then_vetoes() {
    assert_eq!(minutes_of_blindness_before_a_veto(0), Some(60));
    assert_eq!(minutes_of_blindness_before_a_veto(120), Some(60), "a pause gives Quay no time");
}

#[test]
fn an_operator_cut_off_from_quay_waits_as_long_as_is_safe_and_then_vetoes() {
    let mut crew = Crew::with_veto(1, 1);
    crew.stale = Some(crew.world.state.clone());
    let graph = steal(&mut crew, LOT);
    crew.run(12);
    assert!(!is_spent(&crew, graph.take_connector()));
    crew.run(6);
    assert!(is_spent(&crew, graph.take_connector()));
}

#[test]
fn an_unapproved_quay_commitment_stops_no_fronting_and_hides_no_spend_behind_it() {
    let mut crew = Crew::small();
    let world = &mut crew.world;
    let baton = world.state.lanes.get(&LaneId(5)).unwrap().baton;
    let next_baton_value = baton.value / 10 * 9;
    let says = tx_graph::QuayCommitment { height: 99, digest: [7; 32], next_baton_value };
    let commitment = world.cast.seal(says.draft(baton, &world.cast.context).unwrap()).unwrap();
    let void = Void { baton: commitment.coin(0).unwrap(), fee_rate: RATE };
    let void = world.cast.seal(void.draft(&world.cast.context).unwrap()).unwrap().finish().unwrap();
    world.send(&commitment.finish().unwrap());
    crew.batch(coins(1));
    crew.run(2);
    assert_eq!(crew.operators[&0].breach(), None);
    assert!(crew.offers() > 0);

    crew.world.send(&void);
    crew.run(2);
    assert!(crew.world.state.adopted_commitment.is_empty(), "it is not buried yet");
    assert_eq!(crew.operators[&0].breach(), Some(&Breach::RogueSeal(void.compute_txid())));
}

#[test]
fn a_baton_spent_under_an_unapproved_seal_stops_fronting() {
    let mut crew = Crew::small();
    let baton = crew.world.state.lanes.get(&LaneId(5)).unwrap().baton;
    let void = Void { baton, fee_rate: RATE }.draft(&crew.world.cast.context).unwrap();
    let void = crew.world.cast.seal(void).unwrap().finish().unwrap();
    crew.world.send(&void);
    crew.batch(coins(1));
    crew.run(2);
    assert_eq!(crew.operators[&0].breach(), Some(&Breach::RogueSeal(void.compute_txid())));
    assert_eq!(crew.offers(), 0);
    assert_eq!(crew.count(|it| matches!(it, BridgeAction::Pass { .. })), 4);
}

#[test]
fn nothing_is_fronted_after_a_deep_reorg() {
    let mut crew = Crew::small();
    crew.run(8);
    crew.batch(coins(1));
    crew.world.reorg(keelchain::Reorg { depth: 7, ..Default::default() });
    crew.run(3);
    assert_eq!(crew.offers(), 0);
}

#[test]
fn a_challenge_that_its_stake_does_not_get_mined_is_bumped() {
    let mut crew = Crew::new(4, 0, vec![coins(1), coins(100)], coins(1_000));
    crew.keep_only(|id| id == 0);
    let (graph, claim) = crew.world.claim(3, LOT);
    crew.world.mine_alone(&claim);
    let signatures = crew.world.state.graphs.get(&LOT).unwrap().claims[&OperatorId(3)];
    let challenge = graph.challenge(&signatures).unwrap();
    let mined = crew.world.state.tip();
    crew.world.mine(11);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 200.0).unwrap());
    crew.world.send(&challenge);
    crew.world.mine(3);
    assert!(!is_spent(&crew, graph.take_connector()));
    let (txid, challenge) = (claim.compute_txid(), Some(Arc::new(challenge)));
    crew.open_claims =
        vec![OpenClaim { txid, lot: LOT, operator: OperatorId(3), mined, challenge }];
    crew.run(1);
    assert!(is_spent(&crew, graph.take_connector()));
}

/// Its Release connector stays unspent for ever. An operator that took it for open would sign its
/// float into children of a Challenge that can never be mined.
#[test]
fn a_vetoed_claim_is_no_longer_open() {
    let mut crew = Crew::with_veto(1, 3);
    let mut watch = crew::Watch::new(&crew.world);
    let (graph, claim) = crew.world.claim(3, LOT);
    crew.world.mine_alone(&claim);
    for _ in 0..16 {
        watch.round(&mut crew);
        crew.run(1);
    }
    assert!(is_spent(&crew, graph.take_connector()) && !is_spent(&crew, graph.release_connector()));
    for _ in 0..16 {
        watch.round(&mut crew);
        assert!(crew.open_claims.is_empty());
        crew.run(1);
    }
}

/// Quay sealed the Release, so neither a Challenge nor the second lock would save the lot.
#[test]
fn a_veto_that_a_large_stake_does_not_get_mined_is_bumped() {
    let mut cast = testkit::Cast::new(4, 4, 1).unwrap();
    cast.stake_size = Some(bitcoin::Amount::from_sat(8_911_360));
    let mut crew = Crew::of(cast, vec![coins(89), coins(100)], coins(1_000));
    crew.keep_only(|id| id == 0);
    let graph = steal(&mut crew, LOT);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 9_000.0).unwrap());
    crew.run(2);
    assert!(!is_spent(&crew, graph.take_connector()));
    crew.run(1);
    assert!(is_spent(&crew, graph.take_connector()));
}

#[test]
fn true_facts_move_the_checked_state_on_and_a_false_one_freezes_it() {
    let mut crew = Crew::small();
    crew.batch(coins(1));
    crew.run(5);
    let (mut fact_checker, world) = (FactChecker::new(crew.world.state.clone()), &mut crew.world);
    for is_lie in [false, true] {
        world.keelchain.mine(world.time_ms);
        world.follow();
        let mut facts = world.view.news(&world.state).unwrap().unwrap();
        let (lot, by): (OutPoint, _) =
            (world.state.lots.get(&LOT).unwrap().output.outpoint, Txid::all_zeros());
        if is_lie {
            facts.spends.push(Spend {
                by: Mined { txid: by, height: facts.buried.height },
                outpoints: vec![lot],
                refunds: Vec::new(),
            });
        }
        assert!(facts.spends.iter().any(|spend| spend.by.height == facts.buried.height));
        let slot = Slot::new(quay_state::QuayHeight(1), world.time_ms, SequencerIndex(0));
        let body = Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() };
        world.state = Execution::run(&world.state, slot, &body).unwrap().state;
        fact_checker.hear(facts);
        fact_checker.check(&world.view, &world.state);
        assert_eq!(
            fact_checker.breach().cloned(),
            is_lie.then_some(Breach::FalseFact { outpoint: lot, by })
        );
        assert_eq!(fact_checker.checked().tip() == world.state.tip(), !is_lie);
        assert!(fact_checker.checked().graphs.contains(&LOT));
    }
    assert!(!world.state.graphs.contains(&LOT));
}

/// The next facts name a true block again, so operators front, and take lots, on what followed from the lie.
#[test]
fn a_false_fact_cant_hide_under_a_buried_block_that_was_never_mined() {
    let world = &mut Crew::with_veto(0, 0).world;
    world.mine(6);
    let mut fact_checker = FactChecker::new(world.state.clone());
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world.played = Some(Vec::new());
    world.keelchain.mine(world.time_ms);
    world.follow();
    let truth = world.view.news(&world.state).unwrap().unwrap();
    let (outpoint, by) = (world.state.lots.get(&LOT).unwrap().output.outpoint, Txid::all_zeros());
    let mut lie = truth.clone();
    lie.buried.hash = bitcoin::BlockHash::all_zeros();
    let mined = Mined { txid: by, height: lie.buried.height };
    lie.spends.push(Spend { by: mined, outpoints: vec![outpoint], refunds: Vec::new() });
    for facts in [lie, truth] {
        world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    }
    assert!(world.view.check(&world.state).is_ok() && !world.state.lots.contains(&LOT));
    check_facts(world, &mut fact_checker);
    assert_eq!(fact_checker.breach(), Some(&Breach::FalseFact { outpoint, by }));
}

/// If told only that the Take connector is spent, Quay would take the claim as killed. If told only
/// of the lot, it would take it as beaten by another spend. Either way it gives back the claim's
/// price, and that buys a second lot.
#[test]
fn a_captured_quay_cant_repay_a_claim_twice_by_naming_one_input_of_its_take() {
    for is_old in [false, true] {
        for left_out in [None, Some(0), Some(1)] {
            let world = &mut Crew::with_veto(1, 0).world;
            let receipt = world.earn(3, coins(100));
            let (graph, claim) = world.claim(3, LOT);
            let release = world.release(3, LOT, &[receipt]).unwrap();
            world.keelchain.submit_package(vec![claim, release]).unwrap();
            world.mine(36);
            world.take(LOT, &graph);
            world.mine(5);
            let mut fact_checker = FactChecker::new(world.state.clone());
            world.keelchain.mine(world.time_ms);
            world.follow();
            let mut facts = world.view.news(&world.state).unwrap().unwrap();
            left_out.into_iter().for_each(|input| _ = facts.spends[0].outpoints.remove(input));
            (world.must_be_solvent, world.checks_invariants) = (false, false);
            world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
            if is_old {
                world.view.prune(facts.tip.height);
            }
            fact_checker.hear(facts);
            crew::probe::answer(&world.keelchain, &world.view, &mut fact_checker);
            fact_checker.check(&world.view, &world.state);
            let repaid = fact_checker.checked().balance(&By::Operator(3).key().id());
            assert!(repaid < coins(100), "it has the lot and {repaid}, without input {left_out:?}");
            assert_eq!(fact_checker.breach().is_some(), left_out.is_some());
            assert_eq!(fact_checker.checked().lots.contains(&LOT), left_out.is_some());
        }
    }
}

/// Mines a block, and has Quay certify its facts with a buried false claim of operator 0's added.
fn slander(world: &mut World, txid: Txid, height: KeelHeight) -> Result<(), InvalidBody> {
    world.keelchain.mine(world.time_ms);
    world.follow();
    let mut facts = world.view.news(&world.state).unwrap().unwrap();
    facts.false_claims.push(FalseClaim { operator: OperatorId(0), lot: LOT, txid, height });
    let body = Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() };
    let slot = Slot::new(quay_state::QuayHeight(1), world.time_ms, world.proposer);
    Execution::run(&world.state, slot, &body)?;
    world.execute(body);
    Ok(())
}

/// Has `fact_checker` check the blocks that were played since the last call.
fn check_facts(world: &mut World, fact_checker: &mut FactChecker) {
    let played = world.played.replace(Vec::new()).into_iter().flatten();
    played
        .filter_map(|it| it.body.facts)
        .for_each(|it| fact_checker.hear(codec::decode(&it).unwrap()));
    crew::probe::answer(&world.keelchain, &world.view, fact_checker);
    fact_checker.check(&world.view, &world.state);
}

/// Once the honest operator is ejected, cheats can spend a new lot by its key path, and keep its mint.
#[test]
fn a_captured_quay_cant_buy_a_guarded_lot_with_the_mint_of_one_that_cheats_alone_hold() {
    for lie in ["made up", "never sent", "approved"] {
        let world = &mut Crew::with_veto(1, 0).world;
        let receipts = [world.earn(0, coins(100))];
        let (graph, claim) = world.claim(0, LOT);
        let mut height = world.state.keelchain().buried.height;
        if lie == "approved" {
            let _left_out_by_miners = world.release(0, LOT, &receipts).unwrap();
            world.mine_alone(&claim);
            height = world.state.tip();
            world.mine(5);
        }
        let mut fact_checker = FactChecker::new(world.state.clone());
        world.played = Some(Vec::new());
        let txid = if lie == "made up" { Txid::all_zeros() } else { graph.claim().txid() };
        if slander(world, txid, height).is_err() {
            continue;
        }
        world.mine(12);
        world.open().unwrap();
        let address = DepositOutput::new(world.state.latest_context(), &world.terms());
        let deposit = world.fund(address.holding(coins(100)).script_pubkey, coins(100));
        world.sweep(deposit);
        world.mine(6);
        check_facts(world, &mut fact_checker);
        let (_, new) = world.state.lots.iter().next_back().unwrap();
        assert!(new.plan().is_none() && !new.signers.operators.contains(&OperatorId(0)));

        let receipt = world.earn(3, coins(100));
        world.release(3, LotId(1), &[receipt]).unwrap();
        check_facts(world, &mut fact_checker);
        let guarded = fact_checker.checked().lots.get(&LotId(1)).unwrap();
        assert_eq!(guarded.status.operator(), None, "it would let this pass: {lie}");
        assert!(matches!(fact_checker.breach(), Some(Breach::FalseEjection(OperatorId(0)))));
    }
}

/// Keelchain bears such a Claim out, and migrated lots would have no Veto for its claimant.
#[test]
fn with_the_veto_off_too_nobody_is_ejected_for_a_claim_that_quay_approved() {
    let world = &mut Crew::with_veto(0, 0).world;
    let receipts = [world.earn(0, coins(100))];
    let (graph, claim) = world.claim(0, LOT);
    let release = world.release(0, LOT, &receipts).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(1);
    let height = world.state.tip();
    world.mine(5);
    let mut fact_checker = FactChecker::new(world.state.clone());
    (world.played, world.checks_invariants) = (Some(Vec::new()), false);
    let executed = slander(world, graph.claim().txid(), height);
    check_facts(world, &mut fact_checker);
    assert_eq!(fact_checker.checked().sitting_operators().count(), 4);
    assert!(matches!(executed, Err(InvalidBody::BadFacts)));
}

#[test]
fn a_true_ejection_is_no_breach_however_late_it_is_checked() {
    for late_blocks in [0, 200] {
        let world = &mut Crew::with_veto(1, 0).world;
        let mut fact_checker = FactChecker::new(world.state.clone());
        world.played = Some(Vec::new());
        let (_, claim) = world.claim(3, LOT);
        world.mine_alone(&claim);
        world.mine(20 + late_blocks);
        check_facts(world, &mut fact_checker);
        assert_eq!(fact_checker.breach(), None);
        assert_eq!(fact_checker.checked().proven_ejections().count(), 1);
    }
}

/// An operator that starts checks the facts of its absence against the newest state.
#[test]
fn nor_when_its_lot_is_gone_and_its_claim_is_older_than_the_view() {
    for (is_true, veto_operators) in [(true, 1), (false, 1), (true, 0), (false, 0)] {
        let world = &mut Crew::with_veto(veto_operators, 0).world;
        world.played = Some(Vec::new());
        let (graph, claim) = world.claim(0, LOT);
        if is_true {
            world.mine_alone(&claim);
        } else {
            slander(world, graph.claim().txid(), world.state.keelchain().buried.height).unwrap();
        }
        world.mine(20);
        let receipt = world.earn(1, coins(100));
        world.claim_and_take(1, LOT, receipt);
        world.mine(60);
        assert!(!world.state.lots.contains(&LOT));
        let mut fact_checker = FactChecker::new(world.state.clone());
        check_facts(world, &mut fact_checker);
        let breach = (!is_true).then_some(Breach::FalseEjection(OperatorId(0)));
        assert_eq!((fact_checker.breach(), fact_checker.is_level()), (breach.as_ref(), is_true));
    }
}

/// Another side of a fork released the claim, and this side is never told.
#[test]
fn a_captured_quay_cant_prove_an_ejection_by_leaving_out_the_release() {
    let world = &mut Crew::with_veto(1, 0).world;
    let receipt = world.earn(0, coins(100));
    let (graph, claim) = world.claim(0, LOT);
    let mut fact_checker = FactChecker::new(world.state.clone());
    let release = world.release(0, LOT, &[receipt]).unwrap();
    (world.state, world.played) = (fact_checker.checked().clone(), Some(Vec::new()));
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    for _ in 0..20 {
        world.keelchain.mine(world.time_ms);
        world.follow();
        let mut facts = world.view.news(&world.state).unwrap().unwrap();
        facts.spends.retain(|it| !it.outpoints.contains(&graph.release_connector().outpoint));
        world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    }
    check_facts(world, &mut fact_checker);
    assert_eq!(world.state.proven_ejections().count(), 1);
    assert_eq!(fact_checker.checked().proven_ejections().count(), 0);
}

/// The honest operator joined after the address was made. It signs the graph, but not the Sweep.
#[test]
fn a_captured_quay_cant_mint_for_a_lot_that_was_taken_before_it_published_the_graph() {
    for is_withheld in [false, true] {
        let mut crew = Crew::with_veto(1, 0);
        crew.world.open().unwrap();
        let honest = OperatorId(crew.world.join());
        let [deposit] = crew.world.deposit([coins(3)]);
        let id = crew.world.plan_of(deposit);
        let plan = crew.world.state.plans.get(&id).unwrap().clone();
        assert!(plan.signers.operators.contains(&honest));
        let (lot, mut shown) = (plan.lots[0], crew.world.clone());
        let mut fact_checker = FactChecker::new(shown.state.clone());
        shown.played = Some(Vec::new());
        crew.world.sweep(deposit);
        let signatures = crew.world.state.graphs.get(&lot).unwrap().clone();
        crew.world.mine(6);
        if is_withheld {
            let (graph, claim) = crew.world.claim(3, lot);
            crew.world.mine_alone(&claim);
            crew.world.mine(36);
            let (own, script) = (&signatures.claims[&OperatorId(3)], crew.world.user_script());
            let take = crew.world.cast.seal(graph.take(own, &script, RATE).unwrap()).unwrap();
            crew.world.send(&crew.world.signed(take, 3).finish().unwrap());
            crew.world.mine(1);
            assert!(crew.mined_spender(graph.take_connector().outpoint).is_some());
        }
        shown.keelchain = crew.world.keelchain.clone();
        shown.follow();
        check_facts(&mut shown, &mut fact_checker);
        shown
            .ask(shown.holder(plan.coordinator), BridgeAction::StoreGraph { lot, signatures })
            .unwrap();
        (shown.must_be_solvent, shown.checks_invariants) = (false, false);
        for _ in 0..6 {
            let facts = shown.view.news(&shown.state).unwrap().unwrap();
            shown.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
        }
        check_facts(&mut shown, &mut fact_checker);
        let is_minted = |state: &quay_state::State| state.lots.get(&lot).unwrap().plan().is_none();
        assert!(is_minted(&shown.state));
        assert_eq!(is_minted(fact_checker.checked()), !is_withheld);
        assert_eq!(fact_checker.breach().is_some(), is_withheld);
    }
}

/// A txid doesn't commit to the scripts that its inputs spend. So cheats can mine the planned Sweep
/// of a coin that is their own, with no honest signer to check its graph.
#[test]
fn a_captured_quay_cant_pass_a_cheats_own_coin_off_as_a_deposit() {
    let (mut world, cheat) = (Crew::with_veto(1, 0).world, Purse::new("cheat"));
    world.open().unwrap();
    let own = world.fund(cheat.script().into(), coins(100));
    let (mut fact_checker, before) =
        (FactChecker::new(world.state.clone()), world.balance(By::User));
    world.played = Some(Vec::new());
    let mine_with = |world: &mut World, arrival: Option<Arrival>| {
        world.keelchain.mine(world.time_ms);
        world.follow();
        let mut facts = world.view.news(&world.state).unwrap().unwrap();
        facts.vanished.clear();
        facts.arrivals.extend(arrival);
        world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    };
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let (key, height) = (OutputKey::of(address.script_pubkey()).unwrap(), world.state.tip() + 1u32);
    mine_with(&mut world, Some(Arrival { outpoint: own.outpoint, value: own.value, key, height }));

    let plan = world.state.plans.get(&world.plan_of(own)).unwrap().clone();
    let (lot, signatures) = (plan.lots[0], world.state.graphs.get(&LOT).unwrap().clone());
    let store = BridgeAction::StoreGraph { lot, signatures: signatures.clone() };
    world.ask(world.holder(plan.coordinator), store).unwrap();
    let draft = world.state.sweep_draft(&plan).unwrap();
    // Only the transaction's body is kept, so the one signature that counts is the cheat's.
    let mut sweep = world.cast.sign_by_covenant(draft).unwrap().finish().unwrap();
    sweep.input.iter_mut().for_each(|input| input.witness.clear());
    cheat.sign(&mut sweep, &[cheat.output(own.value)]);
    world.send(&sweep);
    (0..6).for_each(|_| mine_with(&mut world, None));
    assert!(world.balance(By::User) > before + coins(99));
    let graph = world.state.lot_graph(world.state.lots.get(&lot).unwrap()).unwrap();
    assert!(graph.verify(&signatures).is_err());

    check_facts(&mut world, &mut fact_checker);
    let trusted = fact_checker.checked().balance(&By::User.key().id());
    assert_eq!(trusted, before, "it trusts the mint of a lot with no graph");
}

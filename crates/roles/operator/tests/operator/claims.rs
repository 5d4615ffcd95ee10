use bitcoin::{Amount, OutPoint, SignedAmount, Txid};
use crew::Crew;
use keelchain::{Reorg, Strangers};
use quay_state::bridge::{BridgeAction, LotId, LotStatus, Member};
use testkit::world::{By, coins};
use tx_graph::{Claimant, OperatorId};

/// From a batch to its lot's burial as taken, with a few blocks to spare.
const REPAID_BLOCKS: u32 = 56;
const FEES_MAX: Amount = Amount::from_sat(2_000_000);

/// Operator 0, alone, with a lot reserved.
fn claiming() -> (Crew, LotId) {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    crew.batch(coins(120));
    crew.run(7);
    let mut lots = crew.world.state.lots.iter();
    let (&id, _) = lots.find(|(_, it)| matches!(it.status, LotStatus::Reserved(_))).unwrap();
    drop(lots);
    (crew, id)
}

/// An enemy pays the miner to take the Claim alone, just as fees jump. Returns the Release
/// connector, and the Release that is left in the mempool.
fn with_claim_mined_alone() -> (Crew, OutPoint, Txid) {
    let (mut crew, lot) = claiming();
    crew.work();
    let graph = graph(&crew, lot);
    let release = crew.waiting_spender(graph.release_connector().outpoint).unwrap();
    let keelchain = &mut crew.world.keelchain;
    keelchain.prioritise(graph.claim().txid(), SignedAmount::from_sat(100_000)).unwrap();
    keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    crew.world.mine(1);
    assert!(crew.world.keelchain.chain().transaction(&graph.claim().txid()).is_some());
    assert_eq!(crew.mined_spender(graph.release_connector().outpoint), None);
    (crew, graph.release_connector().outpoint, release.compute_txid())
}

fn assert_repaid(crew: &Crew, lot: LotId) {
    assert!(!crew.world.state.lots.contains(&lot));
    // The stake came out of a stake output, and goes back to the wallet.
    let stake = crew.world.state.stake_size();
    assert!(crew.balance(0) >= coins(980) + stake - FEES_MAX);
    crew.assert_in_good_standing();
}

fn graph(crew: &Crew, lot: LotId) -> tx_graph::ClaimGraph {
    let state = &crew.world.state;
    state.claim_graph(state.lots.get(&lot).unwrap(), OperatorId(0)).unwrap()
}

#[test]
fn a_payout_is_repaid_from_a_lot_and_the_rest_stays_as_credit() {
    let (mut crew, lot) = claiming();
    crew.run(REPAID_BLOCKS);
    assert_repaid(&crew, lot);
    assert!((coins(20)..coins(21)).contains(&crew.world.credit(0)));
}

/// A scenario's drain allows the same 4 blocks, but sees only the reservations open as its run ends.
#[test]
fn a_reserved_lot_is_claimed_within_four_blocks() {
    let (mut crew, lot) = claiming();
    let claim = graph(&crew, lot).claim().txid();
    crew.run(4);
    assert!(crew.world.keelchain.chain().transaction(&claim).is_some(), "the Claim is late");
}

#[test]
fn an_operator_that_restarts_in_every_block_is_repaid_all_the_same() {
    let (mut crew, lot) = claiming();
    for _ in 0..REPAID_BLOCKS {
        crew.restart(0);
        crew.run(1);
    }
    assert_repaid(&crew, lot);
}

#[test]
fn an_operator_that_was_away_longer_than_its_view_still_takes() {
    let (mut crew, lot) = claiming();
    crew.run(2);
    crew.world.mine(100);
    crew.restart(0);
    crew.run(8);
    assert_repaid(&crew, lot);
}

#[test]
fn a_claim_survives_a_reorg_at_any_stage() {
    for stage in 0..44 {
        let (mut crew, lot) = claiming();
        crew.run(stage);
        crew.world.reorg(Reorg { depth: 3, ..Reorg::default() });
        crew.run(REPAID_BLOCKS - stage);
        assert_repaid(&crew, lot);
    }
}

#[test]
fn a_claim_whose_every_block_is_orphaned_goes_on_when_that_ends() {
    let (mut crew, lot) = claiming();
    for _ in 0..14 {
        crew.run(3);
        crew.world.reorg(Reorg { depth: 3, ..Reorg::default() });
    }
    assert!(crew.world.keelchain.chain().transaction(&graph(&crew, lot).claim().txid()).is_none());
    // One block for the branches, one for the Claim, its wait, and the Take's burial.
    crew.run(2 + 36 + 5);
    assert_repaid(&crew, lot);
}

#[test]
fn no_claim_is_sent_without_its_sealed_release() {
    let (mut crew, lot) = claiming();
    crew.is_sealing = false;
    let claim = graph(&crew, lot).claim().txid();
    crew.world.keelchain.prioritise(claim, SignedAmount::from_sat(100_000)).unwrap();
    crew.run(20);
    assert!(crew.world.keelchain.chain().transaction(&claim).is_none());
    crew.is_sealing = true;
    crew.run(REPAID_BLOCKS);
    assert_repaid(&crew, lot);
}

#[test]
fn a_release_left_behind_by_its_claim_is_bumped_in_long_before_the_challenge() {
    let (mut crew, release_connector, release) = with_claim_mined_alone();
    crew.run(1);
    assert_ne!(crew.mined_spender(release_connector).unwrap(), release);
}

/// The cause of simulated seed 24270. A miner that is paid to leave it out still meets the whole stake.
#[test]
fn a_release_that_is_lost_with_the_mempool_has_not_been_outbid() {
    for is_lost in [true, false] {
        let (mut crew, release_connector, _) = with_claim_mined_alone();
        let mut highest = Amount::ZERO;
        for _ in 0..9 {
            crew.work();
            let keelchain = &mut crew.world.keelchain;
            if let Some(txid) = keelchain.mempool().spender(&release_connector) {
                let fee = keelchain.mempool().get(&txid).unwrap().transaction.fee;
                highest = highest.max(fee);
                match is_lost {
                    true => keelchain.clear_mempool(),
                    false => keelchain.prioritise(txid, -fee.to_signed().unwrap()).unwrap(),
                }
            }
            crew.world.mine(1);
        }
        assert_eq!(highest < FEES_MAX / 4, is_lost, "it bid {highest}");
        assert!(is_lost || highest > coins(1) / 12, "it bid {highest}");
    }
}

#[test]
fn a_release_left_behind_while_quay_is_silent_is_pushed_in_by_a_child() {
    let (mut crew, release_connector, release) = with_claim_mined_alone();
    crew.stale = Some(crew.world.state.clone());
    crew.run(2);
    assert_eq!(crew.mined_spender(release_connector), Some(release));
}

#[test]
fn branches_are_bumped_through_their_anchor_when_fees_are_high() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    crew.batch(coins(120));
    crew.run(15);
    let mut lots = crew.world.state.lots.iter();
    assert!(lots.any(|(_, lot)| matches!(lot.status, LotStatus::Released { .. })));
}

#[test]
fn many_small_receipts_are_merged_until_they_pay_for_a_lot() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    for block in 0..60 {
        crew.batch(coins(2));
        if block % 5 == 0 {
            crew.restart(0);
        }
    }
    crew.run(REPAID_BLOCKS + 14);
    assert!(crew.count(|it| matches!(it, BridgeAction::Merge(_))) >= 4);
    assert_eq!(crew.world.state.lots.len(), 11);
    assert_eq!(crew.world.balance(By::Operator(0)), Amount::ZERO, "no credit was cashed in");
    crew.assert_in_good_standing();
}

#[test]
fn a_lot_that_is_not_worth_its_fees_is_left_alone() {
    let mut crew = Crew::new(4, 0, vec![coins(500), coins(1), coins(2)], coins(1_000));
    crew.batch(coins(4));
    crew.run(30);
    let status = |lot| crew.world.state.lots.get(&LotId(lot)).map(|lot| &lot.status);
    assert_eq!([0, 1, 2].map(status), [Some(&LotStatus::Free), Some(&LotStatus::Free), None]);
}

#[test]
fn operators_with_thin_capital_keep_paying_and_seldom_pick_the_same_lot() {
    let mut crew = Crew::new(4, 0, vec![coins(100); 80], coins(700));
    let ids = Vec::from_iter((0..150).map(|_| crew.batch(coins(40))));
    crew.run(8);
    assert!(ids.iter().all(|id| crew.wait_blocks(*id) <= 3));
    let refused = crew.requests.iter().filter(|(_, _, answer)| answer.is_err()).count();
    assert!(refused <= 2, "{refused} requests were refused");
    crew.assert_in_good_standing();
}

#[test]
fn seeds_are_topped_up_before_they_run_out_even_across_restarts() {
    let mut crew = Crew::small();
    crew.world.donate(48);
    crew.world.open().unwrap();
    let size = crew.world.state.stake_size();
    for block in 0..40 {
        let [deposit] = crew.world.deposit([coins(1)]);
        let lot = crew.world.state.plans.get(&crew.world.plan_of(deposit)).unwrap().lots[0];
        let stake_outputs = &crew.world.state.lots.get(&lot).unwrap().stake_outputs;
        assert!((0..4).all(|id| stake_outputs.contains_key(&Claimant::Operator(OperatorId(id)))));
        crew.world.sweep(deposit);
        if block % 3 == 0 {
            crew.restart(0);
        }
        crew.work();
    }
    let trees = crew.world.state.stake_trees.iter().map(|(_, tree)| tree);
    let own =
        trees.filter(|it| (it.owner, it.stake_size) == (Claimant::Operator(OperatorId(0)), size));
    for tree in own {
        let root = crew.world.keelchain.chain().coin(&tree.root).unwrap().0.value;
        assert_eq!(root, tree.root_value(&crew.world.cast.context).unwrap());
    }
    let added = crew.count(|it| matches!(it, BridgeAction::AddStakeOutputs(_)));
    assert!((4..=12).contains(&added), "{added} trees were added");
}

#[test]
fn an_operator_that_was_away_reports_its_presence() {
    let (mut crew, member) = (Crew::small(), Member::Operator(OperatorId(1)));
    crew.world.make_unavailable(&[member]);
    crew.world.mine(1);
    assert!(crew.world.state.away_since.contains(&member));
    crew.run(2);
    assert!(!crew.world.state.away_since.contains(&member));
    assert!(crew.requests.iter().all(|(_, _, answer)| answer.is_ok()));
}

/// Cheats can turn the vault into such lots, by depositing small sums and withdrawing the total.
#[test]
fn an_operator_that_is_short_of_coins_claims_small_lots_when_there_are_no_others() {
    let mut crew = Crew::new(4, 0, vec![coins(1); 60], coins(100));
    crew.keep_only(|id| id == 0);
    crew.batch(coins(3));
    crew.run(REPAID_BLOCKS + 14);
    assert_eq!(crew.world.state.lots.len(), 58, "the last coin of credit waits for more");
}

#[test]
fn a_lot_that_is_left_under_an_old_seal_is_claimed_though_it_is_small() {
    for is_replaced in [false, true] {
        let mut crew = Crew::new(4, 2, vec![coins(2), coins(400)], coins(1_000));
        crew.keep_only(|id| id == 0);
        for accuser in 0..2 {
            crew.world.list(accuser, &[Member::Operator(OperatorId(3))]);
        }
        if is_replaced {
            crew.world.replace(0).unwrap();
        }
        crew.batch(coins(120));
        crew.run(8);
        let small = crew.world.state.lots.get(&LotId(0)).unwrap();
        assert_eq!(small.status != LotStatus::Free, is_replaced);
    }
}

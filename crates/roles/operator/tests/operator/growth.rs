//! A quiet bridge's operator replaces its Payout as users come.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute::LockTime,
    opcodes::OP_TRUE,
};
use crew::Crew;
use quay_state::bridge::{BatchId, BridgeAction, WithdrawalId};
use testkit::world::{By, coins};

/// Asks for withdrawals, each with time for an answer, and all within one block.
fn trickle(crew: &mut Crew, amounts: &[Amount]) -> Vec<WithdrawalId> {
    let ask = |amount: &Amount| {
        let id = crew.world.withdraw(*amount);
        crew.ticks(8);
        id
    };
    amounts.iter().map(ask).collect()
}

/// The mined Payouts of these withdrawals, each once.
fn payouts(crew: &Crew, ids: &[WithdrawalId]) -> Vec<Txid> {
    let mined = |id: &WithdrawalId| crew.world.state.payout_of(*id, crew.world.status(*id));
    let mut txids = Vec::from_iter(ids.iter().map(|id| mined(id).expect("it is unpaid").txid));
    txids.dedup();
    txids
}

fn warm(each: u64) -> Crew {
    let mut crew = Crew::new(4, 0, vec![coins(500); 12], coins(each));
    crew.run(8);
    crew
}

fn baton(crew: &Crew, batch: BatchId) -> OutPoint {
    crew.world.state.baton_for(batch).unwrap().outpoint
}

#[test]
fn ten_users_a_block_share_one_payout_in_the_next_and_their_fees_cover_it() {
    let mut crew = warm(1_000);
    for block in 0..24 {
        let ids = trickle(&mut crew, &[coins(1) / 5; 10]);
        crew.run(1);
        let [txid] = payouts(&crew, &ids)[..] else { panic!("block {block} has several") };
        let mined = &crew.world.keelchain.chain().transaction(&txid).unwrap().transaction;
        let fees = ids.iter().map(|id| crew.world.state.withdrawals.get(id).unwrap().fee);
        let plain = Amount::from_sat(11 * mined.body.vsize() as u64);
        assert!(mined.fee < plain * 5 / 4 && mined.fee < fees.sum(), "it cost {}", mined.fee);
    }
    assert_eq!(crew.paid(), coins(48));
    assert!(
        crew.requests.iter().all(|(_, action, answer)| action.offer().is_none() || answer.is_ok())
    );
    crew.assert_in_good_standing();
}

#[test]
fn those_whom_the_mined_payout_left_out_are_paid_in_the_block_after() {
    let mut crew = warm(1_000);
    let mut ids = trickle(&mut crew, &[coins(1); 3]);
    crew.is_sealing = false;
    ids.extend(trickle(&mut crew, &[coins(2)]));
    assert_eq!(crew.world.batch_of(ids[3]), crew.world.batch_of(ids[0]));
    crew.world.mine(1);
    assert_eq!(crew.paid(), coins(3));
    crew.is_sealing = true;
    crew.run(1);
    assert_eq!((crew.paid(), payouts(&crew, &ids).len()), (coins(5), 2));
    crew.assert_in_good_standing();
}

#[test]
fn an_operator_that_cant_afford_more_lets_another_pay_in_the_same_block() {
    let mut crew = warm(20);
    let ids = trickle(&mut crew, &[coins(12), coins(12)]);
    crew.run(1);
    assert_eq!(payouts(&crew, &ids).len(), 2);
    assert_eq!(crew.count(|it| matches!(it, BridgeAction::CloseBatch { .. })), 1);
}

/// Withdraws a coin to a script that anyone can spend. Returns a child of its Payout that pays 0.01.
fn withdraw_with_dear_child(crew: &mut Crew) -> (WithdrawalId, Transaction) {
    let script = ScriptBuf::from_bytes(vec![OP_TRUE.to_u8()]);
    let (paid, amount) = (script.to_p2wsh(), coins(1));
    let withdraw = BridgeAction::Withdraw { script: paid.clone(), amount, fee_max: amount };
    let id = WithdrawalId(crew.world.ask(By::User, withdraw).unwrap().unwrap());
    crew.ticks(8);
    let payout = crew.waiting_spender(baton(crew, crew.world.batch_of(id))).unwrap();
    let vout = payout.output.iter().position(|it| it.script_pubkey == paid).unwrap() as u32;
    let input = vec![TxIn {
        previous_output: OutPoint::new(payout.compute_txid(), vout),
        witness: [script.as_bytes()].as_slice().into(),
        ..TxIn::default()
    }];
    let output = vec![TxOut { value: amount - amount / 100, script_pubkey: paid }];
    (id, Transaction { input, output, lock_time: LockTime::ZERO, version: payout.version })
}

#[test]
fn a_users_dear_child_is_not_outbid_and_holds_nobody_up() {
    let mut crew = warm(1_000);
    let (first, child) = withdraw_with_dear_child(&mut crew);
    crew.world.send(&child);
    let second = trickle(&mut crew, &[coins(1)])[0];
    crew.run(1);
    let txids = payouts(&crew, &[first, second]);
    assert_eq!((txids.len(), txids[0]), (2, child.input[0].previous_output.txid));
}

#[test]
fn nor_is_one_that_comes_just_after_the_batch_has_grown_which_costs_the_newcomer_a_block() {
    let mut crew = warm(1_000);
    let (first, child) = withdraw_with_dear_child(&mut crew);
    crew.is_sealing = false;
    let second = trickle(&mut crew, &[coins(1)])[0];
    assert_eq!(crew.world.batch_of(second), crew.world.batch_of(first));
    crew.world.send(&child);
    crew.is_sealing = true;
    let third = trickle(&mut crew, &[coins(2)])[0];
    crew.run(1);
    assert_eq!(payouts(&crew, &[first, third])[0], child.input[0].previous_output.txid);
    crew.run(1);
    assert_eq!(crew.paid(), coins(3));
}

/// The cheat's batch grew from 1 to 32, and it kept the shortest Payout. In each block it pays miners
/// what the honest Payout offers, but in one it pays them only to prefer the short one.
#[test]
fn a_short_payout_makes_lateness_cost_no_less_than_the_honest_ceiling() {
    const CHEAT: u16 = 0;
    for short_block in [10, 11, 12] {
        let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(1_000));
        crew.keep_only(|id| id == 2);
        let funding = crew.world.operator_coin(CHEAT);
        let first = crew.world.withdraw(coins(1));
        let batch = crew.world.batch_of(first);
        let short = crew.world.payout(CHEAT, batch, funding).unwrap();
        crew.world.withdraw_together(&[coins(1); 31]);
        crew.world.grown_payout(CHEAT, batch, funding).unwrap();

        let (mut price, mut bribe) = (Amount::ZERO, None);
        for block in 1..=12 {
            // The operator's own node doesn't show the bribes.
            bribe.take().map(|(txid, units)| crew.world.keelchain.prioritise(txid, units));
            crew.work();
            if let Some(honest) = crew.waiting_spender(baton(&crew, batch)) {
                let txid = honest.compute_txid();
                let fee = crew.world.keelchain.mempool().get(&txid).unwrap().transaction.fee;
                let units = fee.to_signed().unwrap();
                crew.world.keelchain.prioritise(txid, -units).unwrap();
                if block == short_block {
                    crew.world.send(&short);
                    price += fee * short.vsize() as u64 / honest.vsize() as u64;
                } else {
                    (bribe, price) = (Some((txid, units)), price + fee);
                }
            }
            crew.world.mine(1);
        }
        assert_eq!(crew.paid(), coins(1));
        assert!(price > coins(4) / 5, "with it in block {short_block}, lateness cost {price}");
    }
}

//! A receipt whose approved spends have lost their funding.

use keelchain::Reorg;
use quay_state::bridge::{APPROVALS_MAX, BridgeAction, BridgeRefusal};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Cash, OperatorId};

use crate::bridge::held_up_changes::WEEK_BLOCKS;

/// Each of `lost` Cashes is approved, and then a reorg takes the coin that funds it.
fn cash_after_losing(lost: usize) -> Result<(), BridgeRefusal> {
    let mut world = World::new();
    let receipt = world.earn(0, coins(5));
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey().to_owned();
    for nth in 1..=lost as u64 {
        world.mine(1);
        let coin = world.fund(wallet.clone(), coins(nth));
        let (receipts, funding) = (vec![receipt], vec![coin]);
        let cash = Cash { operator: OperatorId(0), receipts, funding, fee_rate: RATE };
        world.ask(By::Operator(0), BridgeAction::Cash(cash)).unwrap();
        world.reorg(Reorg { depth: 1, drop: vec![coin.outpoint.txid], ..Reorg::default() });
        assert!(world.keelchain.chain().coin(&coin.outpoint).is_none());
    }
    world.mine(WEEK_BLOCKS);
    assert!(world.credit(0) > coins(5));
    world.cash(0, &[receipt]).map(drop)
}

#[test]
fn control_a_receipt_with_one_approval_left_is_cashed() {
    assert_eq!(cash_after_losing(APPROVALS_MAX - 1), Ok(()));
}

#[test]
fn a_receipt_is_cashed_though_all_of_its_approved_spends_have_lost_their_funding() {
    let answer = cash_after_losing(APPROVALS_MAX);
    assert!(answer.is_ok(), "the receipt is stuck: {answer:?}");
}

//! Fixed transactions and the children that pay for them, at ten times the normal fee rate.

use bitcoin::{Amount, FeeRate, OutPoint, TxOut};
use keel_client::Refusal;
use tx_graph::{Bump, Claimant, Release, StakeTree};

use crate::on_keelchain::heist::{CHEAT as OPERATOR, Heist};

const ABOVE_STRANGERS: FeeRate = FeeRate::from_sat_per_vb_u32(120);

#[test]
fn a_claim_is_mined_with_its_fullest_release_or_not_at_all_and_then_cannot_be_challenged() {
    let heist = Heist::new();
    let (context, stage) = (&heist.cast.context, &heist.stage);
    let ((sweep, lot), stake_output) =
        (heist.plan(Amount::ONE_BTC, stage.tip()), heist.stake_output());
    stage.confirm(&sweep);
    let receipt = context.receipt(OPERATOR).unwrap().holding(params::DUST_VALUE);
    let receipts = stage.fund_all(&vec![receipt; Release::coins_max(context) - 1]);
    let release = Release { receipts, funding: vec![heist.pocket()], fee_rate: ABOVE_STRANGERS };
    let release = release.draft(context, &heist.claim_graph(&lot, stake_output)).unwrap();
    let (part, release) =
        (heist.part(&lot, stake_output, None), heist.signed(heist.cast.seal(release).unwrap()));

    stage.raise_fees();
    assert_eq!(stage.send(&part.claim), Err(Refusal::FeeTooLow));
    assert_eq!(stage.send_package(&[part.claim, release.clone()]), Ok(()));
    stage.mine(1_u32);
    assert_eq!(stage.depth(release.compute_txid()), 1);
    stage.mine(heist.params().release_blocks);
    assert_eq!(stage.send(&part.challenge), Err(Refusal::MissingInputs));
}

#[test]
fn an_outbid_branch_is_mined_once_its_anchor_is_bumped() {
    let heist = Heist::new();
    let (context, stage, owner) = (&heist.cast.context, &heist.stage, Claimant::Operator(OPERATOR));
    let mut tree =
        StakeTree { owner, root: OutPoint::null(), stake_size: Amount::ONE_BTC, count: 3 };
    let script_pubkey = context.stake_script(owner).unwrap().into();
    tree.root =
        stage.fund(TxOut { value: tree.root_value(context).unwrap(), script_pubkey }).outpoint;
    let (branch, funding) = (tree.branches(context, 2).unwrap().remove(0), vec![heist.pocket()]);
    let parent = heist.signed(branch.clone());

    stage.raise_fees();
    stage.send(&parent).unwrap();
    stage.mine(2_u32);
    assert_eq!(stage.depth(branch.txid()), 0);
    let bump =
        Bump { parent: &parent, parent_fee: branch.fee(), funding, fee_rate: ABOVE_STRANGERS };
    stage.confirm(&heist.signed(bump.draft(context.wallet(OPERATOR).unwrap()).unwrap()));
    assert_eq!(stage.depth(branch.txid()), 1);
}

#[test]
fn a_challenge_takes_a_bump_while_it_waits() {
    let heist = Heist::new();
    let (stage, wallet) = (&heist.stage, heist.cast.context.wallet(OPERATOR).unwrap());
    let ((_, lot), stake_output) = (heist.plan(Amount::ONE_BTC, stage.tip()), heist.stake_output());
    let (part, funding) = (heist.part(&lot, stake_output, None), vec![heist.pocket()]);
    heist.mine_claim(&part.claim);
    stage.mine(heist.params().release_blocks);
    stage.send(&part.challenge).unwrap();

    let (parent_fee, fee_rate) =
        (heist.params().fee_ceiling(lot.value), FeeRate::from_sat_per_vb_u32(5_000));
    let bump =
        Bump { parent: &part.challenge, parent_fee, funding, fee_rate }.draft(wallet).unwrap();
    assert_eq!(
        Some(parent_fee + bump.fee()),
        fee_rate.fee_vb(params::CHALLENGE_VBYTES + bump.vbytes())
    );
    stage.confirm(&heist.signed(bump));
    assert_eq!(stage.depth(part.challenge.compute_txid()), 1);
}

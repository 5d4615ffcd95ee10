//! What the builders make of descriptions, sound and unsound.
#![cfg(test)]

mod hostile;

use std::{collections::HashSet, fmt::Debug};

use bitcoin::{Amount, BlockHash, FeeRate, TxOut, hashes::Hash};
use params::{DUST_VALUE, Params};
use serde::{Serialize, de::DeserializeOwned};
use testkit::{Cast, imaginary_faucet};
use tx_graph::{
    ClaimGraph, ClaimTag, Claimant, Coin, Context, DepositTerms, Error, EscapeGraph, EscapePayout,
    Lot, LotGraph, LotPlan, OperatorId, Release, RosterId, StakeTree, Sweep, SweepPath,
    SweptDeposit, Void, output::DepositOutput,
};

const FEE_RATE: FeeRate = FeeRate::from_sat_per_vb_u32(10);
const FIRST: OperatorId = OperatorId(0);

fn cast() -> Cast {
    Cast::new(4, 4, 0).unwrap()
}

fn coins<const COUNT: usize>(values: [u64; COUNT]) -> [Coin; COUNT] {
    let mut faucet = imaginary_faucet();
    values.map(|value| faucet(TxOut { value: Amount::from_sat(value), ..TxOut::NULL }))
}

fn plan() -> LotPlan {
    let [lot, quay_stake_output, stake_outputs @ ..] = coins([139_240; 4]);
    LotPlan {
        lot: Lot {
            number: 9,
            outpoint: lot.outpoint,
            value: Amount::ONE_BTC,
            planned_at: BlockHash::all_zeros(),
        },
        stake_outputs: [FIRST, OperatorId(3)].into_iter().zip(stake_outputs).collect(),
        quay_stake_output: Some(Coin {
            value: Params::test().quay_stake_size(),
            ..quay_stake_output
        }),
    }
}

fn terms(cast: &Cast) -> DepositTerms {
    cast.terms([1; 32])
}

fn survives_both_encodings<Value: Serialize + DeserializeOwned + PartialEq + Debug>(value: &Value) {
    assert_eq!(
        &postcard::from_bytes::<Value>(&postcard::to_stdvec(value).unwrap()).unwrap(),
        value
    );
    assert_eq!(
        &serde_json::from_str::<Value>(&serde_json::to_string(value).unwrap()).unwrap(),
        value
    );
}

#[test]
fn a_seed_tree_of_any_size_pays_each_seed_in_full_and_wastes_nothing() {
    let (cast, stake_size) = (cast(), Amount::from_sat(139_240));
    for (owner, count) in [Claimant::Operator(FIRST), Claimant::Quay]
        .into_iter()
        .flat_map(|owner| [1, 2, 4, 5, 16, 17, 70].map(|count| (owner, count)))
    {
        let tree = StakeTree { owner, root: coins([0])[0].outpoint, stake_size, count };
        let root = Coin { outpoint: tree.root, value: tree.root_value(&cast.context).unwrap() };
        let (mut stake_outputs, mut fees) = (HashSet::new(), HashSet::new());
        for index in 0..count {
            let (branches, stake_output) = (
                tree.branches(&cast.context, index).unwrap(),
                tree.stake_output(&cast.context, index).unwrap(),
            );
            let mut offered = vec![root];
            for branch in &branches {
                let outpoint = branch.unsigned().input[0].previous_output;
                assert!(offered.contains(&Coin { outpoint, value: branch.prevouts()[0].value }));
                offered = (0..).map_while(|vout| branch.coin(vout)).collect();
                fees.insert((
                    branch.txid(),
                    branch.fee() + branch.unsigned().output.last().unwrap().value,
                ));
            }
            assert!(
                !branches.is_empty()
                    && offered.contains(&Coin { outpoint: stake_output, value: stake_size })
            );
            assert!(stake_outputs.insert(stake_output));
        }
        assert_eq!(root.value, stake_size * count.into() + fees.iter().map(|(_, fee)| *fee).sum());
        assert_eq!(
            tree.stake_output(&cast.context, count),
            Err(Error::NoSuchStakeOutput { index: count, count })
        );
        survives_both_encodings(&tree);
    }
}

#[test]
fn a_claim_names_its_lot_and_claimant_and_nothing_else_reads_as_a_claim() {
    let (cast, stake_output) = (cast(), plan().stake_outputs[&FIRST]);
    let (context, covenant) = (&cast.context, cast.context.covenant());
    for number in [0, 1 << 12, 0x12_3456_789a, ClaimTag::LOT_MAX] {
        let (lot, operator) = (Lot { number, ..plan().lot }, OperatorId(3));
        let part = ClaimGraph::new(context, covenant, &lot, operator, stake_output).unwrap();
        let quays =
            EscapeGraph::all(context, covenant, &lot, (context, plan().quay_stake_output.unwrap()))
                .unwrap()
                .remove(0);
        let tag = |claimant| Some(ClaimTag { lot: number, claimant });
        assert_eq!(ClaimTag::read(part.claim().unsigned()), tag(Claimant::Operator(operator)));
        assert_eq!(ClaimTag::read(quays.claim().unsigned()), tag(Claimant::Quay));
    }
    let lot = Lot { number: ClaimTag::LOT_MAX + 1, ..plan().lot };
    assert_eq!(
        ClaimGraph::new(context, covenant, &lot, FIRST, stake_output).err(),
        Some(Error::LotNumber(lot.number))
    );
    for step in testkit::stories(&cast)
        .iter()
        .flat_map(|story| story(&cast, &mut imaginary_faucet()).unwrap())
    {
        assert_eq!(
            ClaimTag::read(&step.transaction).is_some(),
            ["Claim", "Quay's claim", "Quay's claim, by recovery"].contains(&step.name)
        );
    }
}

#[test]
fn signatures_verify_only_if_whole_and_for_their_own_graph() {
    let (cast, plan) = (cast(), plan());
    let (context, covenant) = (&cast.context, cast.context.covenant());
    let graph = LotGraph::new(context, covenant, &plan).unwrap();
    let signatures = graph.sign_alone(&cast.joint_keypair(covenant).unwrap()).unwrap();
    assert_eq!(graph.verify(&signatures), Ok(()));
    assert_eq!(signatures.in_order().len(), 2 * 3 + 3 * 2);
    survives_both_encodings(&(
        plan.clone(),
        signatures.clone(),
        context.roster().clone(),
        Params::test(),
    ));

    let alone =
        ClaimGraph::new(context, covenant, &plan.lot, FIRST, plan.stake_outputs[&FIRST]).unwrap();
    assert_eq!(alone.verify(&signatures.claims[&FIRST]), Ok(()));
    assert!(alone.verify(&signatures.claims[&OperatorId(3)]).is_err());

    let mut relabelled = signatures.clone();
    let part = relabelled.claims.remove(&OperatorId(3)).unwrap();
    assert_eq!(graph.verify(&relabelled), Err(Error::OtherGraph));
    relabelled.claims.insert(OperatorId(2), part);
    assert_eq!(graph.verify(&relabelled), Err(Error::OtherGraph));
    for broken in 0..12 {
        let mut list = signatures.in_order();
        list[broken] = list[(broken + 1) % 12];
        let outcome = graph.verify(&graph.assemble(&list).unwrap());
        assert_eq!(outcome, Err(signing::Error::BadSignature(broken).into()));
    }
}

#[test]
fn a_sweep_takes_deposits_of_a_roster_that_has_since_lost_a_member() {
    let cast = cast();
    let (old, mut roster) = (&cast.context, cast.context.roster().clone());
    roster.operators.remove(&FIRST);
    let new = &Context::new(roster, Params::test()).unwrap();
    let contexts = |roster: RosterId| [old, new].get(roster.0 as usize).copied();
    let paths =
        [(0, SweepPath::Rescue(OperatorId(2))), (1, SweepPath::Covenant), (0, SweepPath::Covenant)];
    let deposit = |((roster, path), coin)| SweptDeposit {
        roster: RosterId(roster),
        terms: terms(&cast),
        coin,
        path,
    };
    let deposits = paths.into_iter().zip(coins([50_000; 3])).map(deposit).collect();
    let sweep = Sweep {
        plan: 7,
        day: 0,
        migrated: None,
        roster: RosterId(1),
        deposits,
        escape_outputs: Vec::new(),
        lots: vec![Amount::from_sat(140_000)],
    };
    survives_both_encodings(&sweep);

    let draft = sweep.draft(new.covenant(), contexts).unwrap();
    let draft = draft.sign(&cast.joint_keypair(new.covenant()).unwrap()).unwrap();
    let draft = cast.sign_by_covenant(draft).unwrap().sign(&cast.operators[2]).unwrap();
    assert_eq!(draft.clone().finish(), Err(Error::Unsigned(0)));
    let (prevouts, transaction) = (draft.prevouts(), cast.seal(draft).unwrap().finish().unwrap());
    assert_eq!(keelchain::script::verify(&transaction, &prevouts), Ok(()));
    assert_eq!(sweep.vbytes(contexts), Ok(transaction.vsize() as u64));
    assert_ne!(prevouts[0].script_pubkey, prevouts[1].script_pubkey);
}

#[test]
fn no_two_kinds_of_output_or_accounts_share_a_script() {
    let cast = cast();
    let (context, owner) = (&cast.context, Claimant::Operator(FIRST));
    let deposits = [[1; 32], [2; 32]]
        .map(|account| DepositOutput::new(context, &DepositTerms { account, ..terms(&cast) }));
    let scripts = [
        context.wallet(FIRST).unwrap().script_pubkey(),
        context.receipt(FIRST).unwrap().script_pubkey(),
        context.stake_script(owner).unwrap(),
        context.stake_script(Claimant::Quay).unwrap(),
        context.baton().script_pubkey(),
        context.escape_output().script_pubkey(),
        context.covenant().lot().script_pubkey(),
        context.covenant().release_connector().script_pubkey(),
        deposits[0].script_pubkey(),
        deposits[1].script_pubkey(),
    ];
    assert_eq!(HashSet::from(scripts).len(), scripts.len());
}

#[test]
fn no_fee_but_the_users_own_comes_out_of_the_harbour() {
    let cast = cast();
    let (context, [baton, escape_output, coin]) =
        (&cast.context, coins([50_000, 1_000_000, 5_000]));
    let user_fees = Amount::from_sat(7_000);
    let paid = escape_output.value - user_fees - Amount::ONE_SAT;
    let users = vec![context.wallet(FIRST).unwrap().holding(paid)];
    let payout = EscapePayout {
        baton,
        escape_outputs: vec![escape_output],
        users,
        user_fees,
        fee_rate: FEE_RATE,
    };
    let draft = payout.draft(context).unwrap();
    assert_eq!(draft.coin(2).unwrap().value, DUST_VALUE);
    assert_eq!(
        draft.coin(0).unwrap().value,
        baton.value + user_fees - draft.fee() - DUST_VALUE + Amount::ONE_SAT
    );
    survives_both_encodings(&payout);

    let deposits = vec![SweptDeposit {
        roster: RosterId(0),
        terms: terms(&cast),
        coin,
        path: SweepPath::Covenant,
    }];
    let sweep = Sweep {
        plan: 7,
        day: 0,
        migrated: None,
        roster: RosterId(0),
        deposits,
        escape_outputs: vec![(Default::default(), escape_output)],
        lots: vec![escape_output.value - Amount::ONE_SAT],
    };
    assert_eq!(sweep.draft(context.covenant(), |_| Some(context)).err(), Some(Error::FeeFromVault));
}

#[test]
fn a_release_pays_for_its_claim_and_stays_within_the_limit_on_a_child() {
    let (cast, plan) = (Cast::new(40, 12, 0).unwrap(), plan());
    let context = &cast.context;
    let claim =
        ClaimGraph::new(context, context.covenant(), &plan.lot, FIRST, plan.stake_outputs[&FIRST])
            .unwrap();
    let ([funding, receipts @ ..], fitting) =
        (coins([100_000; 11]), Release::coins_max(context) - 1);
    let release = |count: usize| Release {
        receipts: receipts[..count].into(),
        funding: vec![funding],
        fee_rate: FEE_RATE,
    };
    let full = release(fitting).draft(context, &claim).unwrap();
    assert_eq!(
        (fitting, Some(full.fee())),
        (9, FEE_RATE.fee_vb(full.vbytes() + params::CLAIM_VBYTES))
    );
    assert!(matches!(
        release(fitting + 1).draft(context, &claim),
        Err(Error::TooLarge { limit: 1_000, .. })
    ));
    assert_eq!(release(0).draft(context, &claim).err(), Some(Error::Empty("receipt")));
}

#[test]
fn a_seal_takes_a_quorum_of_distinct_valid_shares() {
    let cast = cast();
    let (sealer, [baton, other]) = (cast.context.sealer(), coins([50_000; 2]));
    let sighashes =
        |baton| Void { baton, fee_rate: FEE_RATE }.draft(&cast.context).unwrap().seal_sighashes();
    let share = |sequencer: usize, baton| {
        sealer.share(&cast.sequencers[sequencer], &sighashes(baton)).unwrap()
    };
    let repeated = sealer.combine([0, 1, 1].map(|sequencer| share(sequencer, baton)));
    assert_eq!(repeated, Err(Error::NoQuorum { got: 2, quorum: 3 }));
    assert_eq!(sealer.verify_share(&sighashes(baton), &share(2, baton)), Ok(()));
    assert!(sealer.verify_share(&sighashes(baton), &share(2, other)).is_err());
    let mixed = sealer.combine([share(0, baton), share(1, baton), share(2, other)]).unwrap();
    assert!(sealer.verify(&sighashes(baton), &mixed).is_err());
    assert!(sealer.share(&cast.user, &sighashes(baton)).is_err());
    survives_both_encodings(&mixed);
}

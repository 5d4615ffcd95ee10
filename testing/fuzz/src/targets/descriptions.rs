//! Fuzzes the descriptions from which every node derives Keelchain transactions.

use bitcoin::{Amount, OutPoint, TxOut, Txid, hashes::Hash};
use serde::{Serialize, de::DeserializeOwned};
use testkit::Cast;
use testkit::world::RATE;
use tx_graph::{
    Claimant, Coin, Context, DepositTerms, Draft, Error, EscapePayout, Lot, LotGraph, LotPlan,
    Merge, OperatorId, Payment, Payout, Refund, Release, RosterId, StakeTree, Sweep, SweepPath,
    SweptDeposit, Void,
};

use crate::{Tape, Target};

const OPERATOR: OperatorId = OperatorId(0);
const ROSTER: RosterId = RosterId(0);
const SMALL: Amount = Amount::from_sat(20_000);

/// A draft that is built at all must be one whose sums, size and messages can be asked for.
pub fn drafts() -> Target {
    let Cast { context, user, .. } = Cast::new(2, 4, 0).unwrap();
    let terms = DepositTerms::new([1; 32], user.x_only_public_key().0);
    let Coin { outpoint, value } = coin(0);
    let plan = LotPlan {
        lot: Lot { number: 1, outpoint, value, planned_at: Hash::all_zeros() },
        stake_outputs: [(OPERATOR, coin(1))].into(),
        quay_stake_output: Some(Coin { value: context.params().quay_stake_size(), ..coin(2) }),
    };
    let graph = LotGraph::new(&context, context.covenant(), &plan).unwrap();
    Box::new(move |tape| {
        let (context, operator) = (&context, OPERATOR);
        let (wallet, claim) = (context.wallet(operator).unwrap(), graph.claim(operator).unwrap());
        let (baton, funding, receipts) = (coin(3), vec![coin(4)], vec![coin(5), coin(6)]);
        let (users, fee_rate) = (vec![wallet.holding(SMALL); 2], RATE);
        match tape.below(12) {
            0 => draft(tape, Void { baton, fee_rate }, |it| it.draft(context)),
            1 => draft(tape, Merge { operator, to: operator, receipts, funding, fee_rate }, |it| {
                it.draft(context)
            }),
            2 => draft(tape, Payment { funding, outputs: users, fee_rate }, |it| it.draft(wallet)),
            3 => {
                let (escape_outputs, user_fees) = (funding, SMALL);
                let payout = EscapePayout { baton, escape_outputs, users, user_fees, fee_rate };
                draft(tape, payout, |it| it.draft(context))
            }
            4 => {
                draft(tape, Release { receipts, funding, fee_rate }, |it| it.draft(context, claim))
            }
            5 => payout(tape, context, users),
            6 => refund(tape, context, terms),
            7 => sweep(tape, context, terms),
            8 => stake_tree(tape, context),
            9 => lot_graph(tape, context, &plan),
            10 => draft(tape, tx_graph::Cash { operator, receipts, funding, fee_rate }, |it| {
                it.draft(context)
            }),
            _ => founding(tape, context),
        }
    })
}

fn coin(vout: u32) -> Coin {
    Coin { outpoint: OutPoint { txid: Txid::all_zeros(), vout }, value: Amount::ONE_BTC }
}

fn payout(tape: &mut Tape, context: &Context, users: Vec<TxOut>) {
    let payout = Payout {
        operator: OPERATOR,
        baton: coin(3),
        next_baton_value: coin(3).value,
        receipt_value: SMALL,
        funding: vec![coin(4)],
        users,
        credit: SMALL,
        fee_rate: RATE,
    };
    draft(tape, payout, |it| it.draft(context));
}

fn refund(tape: &mut Tape, context: &Context, terms: DepositTerms) {
    let destination = context.wallet(OPERATOR).unwrap().script_pubkey().into();
    let refund = Refund { deposit: coin(7), terms, destination, fee_rate: RATE };
    draft(tape, refund, |it| it.draft(context));
}

fn sweep(tape: &mut Tape, context: &Context, terms: DepositTerms) {
    let path = *tape.pick(&[SweepPath::Covenant, SweepPath::Rescue(OPERATOR)]);
    let sweep = Sweep {
        plan: 0,
        day: 0,
        roster: ROSTER,
        deposits: vec![SweptDeposit { roster: ROSTER, terms, coin: coin(7), path }],
        escape_outputs: vec![(Default::default(), coin(4))],
        lots: vec![Amount::ONE_BTC],
        migrated: None,
    };
    draft(tape, sweep, |it| {
        it.txid(context.covenant(), |_| Some(context))?;
        it.vbytes(|_| Some(context))?;
        it.draft(context.covenant(), |id| (id == ROSTER).then_some(context))
    });
}

fn stake_tree(tape: &mut Tape, context: &Context) {
    let (owner, stake_size) = (Claimant::Operator(OPERATOR), context.params().default_stake_size());
    let tree = StakeTree { owner, root: coin(3).outpoint, stake_size, count: 9 };
    if let Some((tree, index)) = tape.mangled(&(tree, 3)) {
        drop((
            tree.root_value(context),
            tree.stake_output(context, index),
            tree.branches(context, index),
        ));
    }
}

fn lot_graph(tape: &mut Tape, context: &Context, plan: &LotPlan) {
    let graph = tape.mangled(plan).map(|it| LotGraph::new(context, context.covenant(), &it));
    graph.and_then(Result::ok).map(|graph| graph.messages());
}

fn founding(tape: &mut Tape, context: &Context) {
    let founding = tape.mangled(&(context.roster().clone(), context.params().clone()));
    let context = founding.and_then(|(roster, params)| Context::new(roster, params).ok());
    context.map(|context| context.params().default_stake_size());
}

fn draft<T: Serialize + DeserializeOwned>(
    tape: &mut Tape,
    valid: T,
    build: impl Fn(&T) -> Result<Draft, Error>,
) {
    if let Some(Ok(draft)) = tape.mangled(&valid).as_ref().map(build) {
        assert!(draft.fee() <= Amount::MAX_MONEY && draft.vbytes() > 0);
        draft.seal_sighashes();
    }
}

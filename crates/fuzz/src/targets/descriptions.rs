//! The descriptions from which every node derives Keelchain transactions.

use bitcoin::{Amount, OutPoint, Txid, hashes::Hash};
use graph::{
    Claimant, Coin, Context, DepositTerms, Draft, Error, HarbourPayout, Lot, LotGraph, LotPlan,
    Merge, OperatorId, Payment, Payout, Refund, Release, RosterId, SeedTree, Sweep, SweepPath,
    SweptDeposit, Void,
};
use rehearsal::Cast;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Tape, Target, moves::RATE};

/// A draft that is built at all must be one whose sums, size and messages can be asked for.
pub fn drafts() -> Target {
    let cast = Cast::new(2, 4, 0).unwrap();
    let refund_key = cast.user.x_only_public_key().0;
    let (context, operator, roster) = (cast.context, OperatorId(0), RosterId(0));
    let coin = |vout| Coin {
        outpoint: OutPoint { txid: Txid::all_zeros(), vout },
        value: Amount::ONE_BTC,
    };
    let (terms, small) = (DepositTerms { account: [1; 32], refund_key }, Amount::from_sat(20_000));
    let lot = Lot {
        number: 1,
        outpoint: coin(0).outpoint,
        value: Amount::ONE_BTC,
        planned_at: Hash::all_zeros(),
    };
    let plan = LotPlan {
        lot,
        seeds: [(operator, coin(1).outpoint)].into(),
        quay_seed: Some(coin(2).outpoint),
    };
    let graph = LotGraph::new(&context, context.covenant(), &plan).unwrap();
    Box::new(move |tape| {
        let (context, wallet) = (&context, context.wallet(operator).unwrap());
        let (baton, funding, receipts) = (coin(3), vec![coin(4)], vec![coin(5), coin(6)]);
        let (users, fee_rate) = (vec![wallet.holding(small); 2], RATE);
        match tape.below(11) {
            0 => draft(tape, Void { baton, fee_rate }, |it| it.draft(context)),
            1 => draft(tape, Merge { operator, to: operator, receipts, funding, fee_rate }, |it| {
                it.draft(context)
            }),
            2 => draft(tape, Payment { funding, outputs: users, fee_rate }, |it| it.draft(wallet)),
            3 => draft(tape, HarbourPayout { baton, harbours: funding, users, fee_rate }, |it| {
                it.draft(context)
            }),
            4 => draft(tape, Release { receipts, funding, fee_rate }, |it| {
                it.draft(context, graph.claim(operator).unwrap())
            }),
            5 => {
                let (next_baton_value, receipt_value) = (baton.value, small);
                let payout = Payout {
                    operator,
                    baton,
                    next_baton_value,
                    receipt_value,
                    funding,
                    users,
                    fee_rate,
                };
                draft(tape, payout, |it| it.draft(context));
            }
            6 => {
                let destination = wallet.script_pubkey().into();
                draft(tape, Refund { deposit: coin(7), terms, destination, fee_rate }, |it| {
                    it.draft(context)
                });
            }
            7 => {
                let path = *tape.pick(&[SweepPath::Covenant, SweepPath::Rescue(operator)]);
                let deposits = vec![SweptDeposit { roster, terms, coin: coin(7), path }];
                let sweep = Sweep {
                    plan: 0,
                    rolled: None,
                    roster,
                    deposits,
                    harbours: funding
                        .into_iter()
                        .map(|coin| (graph::RosterId::default(), coin))
                        .collect(),
                    lots: vec![Amount::ONE_BTC],
                };
                draft(tape, sweep, |it| {
                    it.txid(context.covenant());
                    it.vbytes(|_| Some(context))?;
                    it.draft(context.covenant(), |id| (id == roster).then_some(context))
                });
            }
            8 => {
                let (owner, seed_size) =
                    (Claimant::Operator(operator), context.params().seed_sizes()[0]);
                let tree = SeedTree { owner, root: baton.outpoint, seed_size, count: 9 };
                if let Some((tree, index)) = tape.mangled(&(tree, 3)) {
                    drop((
                        tree.root_value(context),
                        tree.seed(context, index),
                        tree.branches(context, index),
                    ));
                }
            }
            9 => {
                let graph =
                    tape.mangled(&plan).map(|it| LotGraph::new(context, context.covenant(), &it));
                graph.and_then(Result::ok).map(|graph| graph.messages());
            }
            _ => {
                let founding = tape.mangled(&(context.roster().clone(), context.params().clone()));
                let context =
                    founding.and_then(|(roster, params)| Context::new(roster, params).ok());
                context.map(|context| context.params().seed_sizes());
            }
        }
    })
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

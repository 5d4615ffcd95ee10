//! Descriptions that no honest node would write.

use bitcoin::{
    Amount, FeeRate, OutPoint, TxOut,
    secp256k1::rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom},
};
use testkit::first_sweep;
use tx_graph::{
    ClaimGraph, Claimant, Coin, EscapePayout, Lot, LotGraph, LotPlan, Merge, OperatorId, Payment,
    Payout, Refund, Release, RosterId, StakeTree, Sweep, SweepPath, SweptDeposit, Void,
};

use crate::descriptions::{FIRST, cast, plan, terms};

/// Values at and beyond every limit, with outpoints that often repeat.
struct Hostile(StdRng);

impl Hostile {
    fn number(&mut self) -> u64 {
        let edges = [
            0,
            1,
            3,
            329,
            2_500,
            2_500,
            1 << 20,
            1 << 30,
            1 << 40,
            Amount::MAX_MONEY.to_sat(),
            u64::MAX,
        ];
        *edges.choose(&mut self.0).unwrap()
    }

    fn amount(&mut self) -> Amount {
        Amount::from_sat(self.number())
    }

    fn coin(&mut self) -> Coin {
        Coin {
            outpoint: OutPoint { vout: self.0.gen_range(0..20), ..OutPoint::null() },
            value: self.amount(),
        }
    }

    fn some<Item>(&mut self, item: impl Fn(&mut Self) -> Item) -> Vec<Item> {
        (0..self.0.gen_range(0..3)).map(|_| item(self)).collect()
    }

    fn output(&mut self) -> TxOut {
        TxOut { value: self.amount(), script_pubkey: self.some(|hostile| hostile.0.r#gen()).into() }
    }
}

#[test]
fn no_description_makes_a_builder_panic() {
    let (cast, mut any) = (cast(), Hostile(StdRng::seed_from_u64(1)));
    let (context, covenant, terms) = (&cast.context, cast.context.covenant(), terms(&cast));
    let claim =
        ClaimGraph::new(context, covenant, &plan().lot, FIRST, plan().stake_outputs[&FIRST])
            .unwrap();
    let mut built = [0; 10];
    for _ in 0..10_000 {
        let (operator, fee_rate) =
            (OperatorId(any.number() as u16), FeeRate::from_sat_per_kwu(any.number()));
        let (coin, users) = (any.coin(), any.some(Hostile::output));
        let (receipts, funding) = (any.some(Hostile::coin), any.some(Hostile::coin));
        let deposits = any.some(|any| SweptDeposit {
            roster: RosterId(0),
            terms,
            coin: any.coin(),
            path: SweepPath::Rescue(operator),
        });
        let sweep = Sweep { plan: 7, ..first_sweep(deposits, &funding, any.some(Hostile::amount)) };
        let lot =
            Lot { number: any.number(), outpoint: coin.outpoint, value: coin.value, ..plan().lot };
        let tree = StakeTree {
            owner: Claimant::Operator(operator),
            root: coin.outpoint,
            stake_size: coin.value,
            count: any.number() as u32,
        };
        let (next_baton_value, receipt_value) = (any.amount(), any.amount());
        let outcomes = [
            sweep.vbytes(|_| Some(context)).is_ok()
                & sweep.draft(covenant, |_| Some(context)).is_ok(),
            tree.root_value(context).is_ok()
                & tree.stake_output(context, any.number() as u32).is_ok(),
            LotGraph::new(context, covenant, &LotPlan { lot, ..plan() }).is_ok(),
            Refund { deposit: coin, terms, destination: any.output().script_pubkey, fee_rate }
                .draft(context)
                .is_ok(),
            Void { baton: coin, fee_rate }.draft(context).is_ok(),
            Merge {
                operator,
                to: operator,
                receipts: receipts.clone(),
                funding: funding.clone(),
                fee_rate,
            }
            .draft(context)
            .is_ok(),
            Release { receipts: receipts.clone(), funding: funding.clone(), fee_rate }
                .draft(context, &claim)
                .is_ok(),
            EscapePayout {
                baton: coin,
                escape_outputs: receipts,
                users: users.clone(),
                user_fees: receipt_value,
                fee_rate,
            }
            .draft(context)
            .is_ok(),
            Payment { funding: funding.clone(), outputs: users.clone(), fee_rate }
                .draft(context.wallet(FIRST).unwrap())
                .is_ok(),
            Payout {
                operator,
                baton: coin,
                next_baton_value,
                receipt_value,
                funding,
                users,
                credit: receipt_value,
                fee_rate,
            }
            .draft(context)
            .is_ok(),
        ];
        built.iter_mut().zip(outcomes).for_each(|(count, is_built)| *count += u32::from(is_built));
    }
    assert!(
        built.iter().all(|count| (1..10_000).contains(count)),
        "each both builds and refuses: {built:?}"
    );
}

//! Measures the CPU that one signer spends on one deposit at 40 operators, from the plan to the
//! verified Sweep, and what the aggregator and a watcher spend beside it.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::{Amount, BlockHash, TxOut, hashes::Hash};
use cpu_time::ThreadTime;
use signing::{Aggregator, Batch, Message, Signature};
use testkit::{Cast, imaginary_faucet};
use tx_graph::{
    ClaimGraph, Error, Lot, LotGraph, LotPlan, OperatorId, RosterId, SweepPath, SweptDeposit,
    output::DepositOutput,
};

const DEPOSITS: u64 = 21;
const SIGNER: &str = "signer";

/// CPU time by role and task, for one deposit.
#[derive(Default)]
struct Meter(BTreeMap<(&'static str, &'static str), Duration>);

impl Meter {
    fn time<Output>(
        &mut self,
        role: &'static str,
        task: &'static str,
        work: impl FnOnce() -> Output,
    ) -> Output {
        let start = ThreadTime::now();
        let output = work();
        *self.0.entry((role, task)).or_default() += start.elapsed();
        output
    }
}

fn main() -> Result<(), Error> {
    let cast = Cast::new(40, 12, 0)?;
    let meters =
        (0..DEPOSITS).map(|number| deposit(&cast, number)).collect::<Result<Vec<_>, _>>()?;
    let median_ms = |of: &dyn Fn(&Meter) -> Duration| {
        let mut times: Vec<_> = meters.iter().map(of).collect();
        times.sort();
        times[times.len() / 2].as_secs_f64() * 1e3
    };
    for key @ (role, task) in meters[0].0.keys() {
        println!("{role:<11}{task:<34}{:8.3} ms", median_ms(&|meter| meter.0[key]));
    }
    let whole = |meter: &Meter| {
        meter.0.iter().filter(|(key, _)| key.0 == SIGNER).map(|(_, time)| *time).sum()
    };
    println!(
        "one signer's whole part, median of {DEPOSITS} deposits: {:.1} ms of CPU",
        median_ms(&whole)
    );
    Ok(())
}

fn deposit(cast: &Cast, number: u64) -> Result<Meter, Error> {
    let (context, covenant, mut meter) = (&cast.context, cast.context.covenant(), Meter::default());
    let mut faucet = imaginary_faucet();
    let terms = cast.terms([number as u8; 32]);
    let address =
        meter.time("wallet", "derive a deposit address", || DepositOutput::new(context, &terms));
    let coin = faucet(address.holding(Amount::ONE_BTC));
    let deposits =
        vec![SweptDeposit { roster: RosterId(0), terms, coin, path: SweepPath::Covenant }];
    let value = coin.value - Amount::from_sat(1_480);
    let sweep = testkit::first_sweep(deposits, &[], vec![value]);
    let outpoint = bitcoin::OutPoint::new(sweep.txid(covenant, |_| Some(context))?, 0);
    let plan = LotPlan {
        lot: Lot { number, outpoint, value, planned_at: BlockHash::all_zeros() },
        stake_outputs: (0..40)
            .map(|id| {
                (
                    OperatorId(id),
                    faucet(TxOut { value: context.params().default_stake_size(), ..TxOut::NULL }),
                )
            })
            .collect(),
        quay_stake_output: Some(faucet(TxOut {
            value: context.params().quay_stake_size(),
            ..TxOut::NULL
        })),
    };

    let (graph, graph_messages, sweep_messages) =
        meter.time(SIGNER, "derive the graph and the Sweep", || {
            let graph = LotGraph::new(context, covenant, &plan)?;
            let sweep_messages =
                sweep.draft(covenant, |_| Some(context))?.messages(&covenant.key());
            let graph_messages = graph.messages();
            Ok::<_, Error>((graph, graph_messages, sweep_messages))
        })?;
    assert_eq!(graph_messages.len() + sweep_messages.len(), 123);
    let signatures = graph.assemble(&session(cast, graph_messages, &mut meter)?)?;
    session(cast, sweep_messages, &mut meter)?;

    let operator = OperatorId(7);
    meter.time("watcher", "derive one claim's Challenge", || {
        ClaimGraph::new(context, covenant, &plan.lot, operator, plan.stake_outputs[&operator])?
            .challenge(&signatures.claims[&operator])
    })?;
    meter.time("watcher", "derive and verify a whole graph", || {
        LotGraph::new(context, covenant, &plan)?.verify(&signatures)
    })?;
    let joint = covenant.signers().joint_keypair(&cast.operators)?;
    meter.time("genesis", "derive and sign a whole graph", || {
        LotGraph::new(context, covenant, &plan)?.sign_alone(&joint)
    })?;
    Ok(meter)
}

/// All 40 sign; the first is the one that is timed as the signer.
fn session(
    cast: &Cast,
    messages: Vec<Message>,
    meter: &mut Meter,
) -> Result<Vec<Signature>, Error> {
    let batch = meter.time(SIGNER, "tweak the joint key", || {
        Batch::new(cast.context.covenant().signers(), messages)
    })?;
    let role = |index| if index == 0 { SIGNER } else { "other 39" };
    let mut aggregator = Aggregator::new(batch.clone());
    let mut secrets = Vec::new();
    for (index, keypair) in cast.operators.iter().enumerate() {
        let (key, (secret, nonces)) = (
            keypair.x_only_public_key().0,
            meter.time(role(index), "draw nonces", || batch.begin(keypair))?,
        );
        meter.time("aggregator", "read and sum nonces", || aggregator.add_nonces(&key, &nonces))?;
        secrets.push((key, secret));
    }
    let sums = meter.time("aggregator", "read and sum nonces", || aggregator.aggregate_nonces())?;
    for (index, (key, secret)) in secrets.into_iter().enumerate() {
        let shares = meter.time(role(index), "make shares", || secret.sign(&sums))?;
        meter
            .time("aggregator", "sum shares and verify", || aggregator.add_shares(&key, &shares))?;
    }
    let signatures = meter.time("aggregator", "sum shares and verify", || aggregator.finish())?;
    meter.time(SIGNER, "verify the signatures", || batch.verify(&signatures))?;
    Ok(signatures)
}

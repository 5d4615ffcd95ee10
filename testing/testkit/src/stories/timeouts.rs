use bitcoin::Amount;
use tx_graph::{Claimant, Draft, Error, EscapePayout, QuayCommitment, SweepPath, Void};

use super::props::{self, FEE_RATE, POCKET, Vault, coin};
use crate::{Cast, Faucet, Step};

/// Nobody pays a batch, so Quay closes it.
pub(super) fn voided(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let void = Void { baton: faucet(cast.context.baton().holding(POCKET)), fee_rate: FEE_RATE };
    Ok(vec![Step::new("Void", cast.seal(void.draft(&cast.context)?)?)?])
}

/// Quay names one of its blocks on Keelchain.
pub(super) fn committed(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let baton = faucet(cast.context.baton().holding(POCKET));
    let says = |next_baton_value| QuayCommitment { height: 1, digest: [1; 32], next_baton_value };
    let fee = params::fee_at(FEE_RATE, says(POCKET).draft(baton, &cast.context)?.vbytes());
    let draft = says(POCKET - fee).draft(baton, &cast.context)?;
    Ok(vec![Step::new("Quay commitment", cast.seal(draft)?)?])
}

/// The operators are gone, so a user is paid out of a lot. They return, and the rest is a lot again.
pub(super) fn escaped(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let context = &cast.context;
    let Vault { mut steps, graph, signatures, .. } =
        Vault::new(cast, faucet, context.covenant(), SweepPath::Covenant, Claimant::Quay)?;
    let (part, signatures) = (&graph.escapes()[0], &signatures.escapes[0]);
    part.verify(signatures)?;
    steps.push(Step::new("Quay's claim", cast.seal(part.claim().clone())?)?);
    let escape = cast.seal(part.escape(signatures)?)?;
    steps.push(Step::new("Escape", escape)?.after(context.params().escape_blocks));

    let payout = EscapePayout {
        baton: faucet(context.baton().holding(POCKET)),
        escape_outputs: vec![part.escape_output()],
        users: vec![props::user_wallet(cast).holding(Amount::ONE_BTC / 2)],
        user_fees: Amount::from_sat(10_000),
        fee_rate: FEE_RATE,
    };
    let payout = cast.seal(payout.draft(context)?)?;
    let change = coin(&payout, EscapePayout::FIRST_USER_VOUT + 1);
    steps.push(Step::new("Escape payout, 1 user", payout)?);

    let deposits = vec![props::deposit(cast, faucet, SweepPath::Covenant)];
    let sweep = props::sweep(cast, context.covenant(), deposits, vec![change], 1)?;
    steps.push(Step::new("Sweep, 1 deposit and 1 escape output", sweep)?);
    Ok(steps)
}

/// Quay claims a lot while an operator is live, and that operator objects, until no spare is left.
pub(super) fn escape_vetoed(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let Vault { mut steps, graph, signatures, .. } =
        Vault::new(cast, faucet, cast.context.covenant(), SweepPath::Covenant, Claimant::Quay)?;
    let objector = &cast.operators[cast.operators.len() / 2];
    for (nth, (part, signatures)) in (1..).zip(graph.escapes().iter().zip(&signatures.escapes)) {
        let name = if nth < params::ESCAPES_PER_LOT {
            "Veto of an Escape"
        } else {
            "Veto of a lot's last Escape"
        };
        steps.push(Step::new("Quay's claim", cast.seal(part.claim().clone())?)?);
        steps.push(Step::new(name, part.veto(signatures)?.sign(objector)?)?);
    }
    Ok(steps)
}

/// The seal's keys are lost, so those who are left take a lot out by the recovery leaves.
pub(super) fn recovered(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let (context, wait_blocks) = (&cast.context, cast.context.params().escape_blocks);
    let Vault { mut steps, graph, signatures, .. } =
        Vault::new(cast, faucet, context.covenant(), SweepPath::Covenant, Claimant::Quay)?;
    let (part, signatures) = (&graph.escapes()[0], &signatures.escapes[0]);
    let branch = steps.pop().ok_or(Error::Empty("Branch"))?.draft;
    let escape_output = context.recover_escape_output(part.escape_output())?;
    let onward =
        Draft::emptying(vec![escape_output], props::user_wallet(cast).script_pubkey(), FEE_RATE)?;
    for (name, draft, wait_blocks) in [
        ("Branch of Quay's stake tree, by recovery", context.by_recovery(&branch)?, 0),
        ("Quay's claim, by recovery", context.by_recovery(part.claim())?, 0),
        (
            "Escape, by recovery",
            part.escape_by_recovery(context, context.covenant(), signatures)?,
            wait_blocks,
        ),
        ("Spend of an escape output, by recovery", onward, wait_blocks),
    ] {
        steps.push(Step::new(name, cast.sign_recovery(draft)?)?.after(wait_blocks));
    }
    Ok(steps)
}

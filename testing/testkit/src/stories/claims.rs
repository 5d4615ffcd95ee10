use bitcoin::{Amount, FeeRate};
use params::DUST_VALUE;
use tx_graph::{
    Bump, Cash, ClaimGraph, Claimant, Coin, Draft, Error, Merge, Payout, PromptTake, Redeem,
    Release, SweepPath,
};

use super::props::{self, FEE_RATE, HERO, POCKET, Vault, coin};
use crate::{Cast, Faucet, Step};

/// An operator fronts two batches, merges the receipts, and is repaid from a lot. It cashes another.
pub(super) fn repaid(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let (context, hero) = (&cast.context, &cast.operators[0]);
    let vault = vault(cast, faucet)?;
    let baton = faucet(context.baton().holding(POCKET));
    let first = payout(cast, faucet, baton, 1)?;
    let second = payout(cast, faucet, coin(&first, Payout::BATON_VOUT), 200)?;
    let receipts = [&first, &second].map(|payout| coin(payout, Payout::RECEIPT_VOUT)).into();
    let merge =
        Merge { operator: HERO, to: HERO, receipts, funding: Vec::new(), fee_rate: FEE_RATE };
    let merge = merge.draft(context)?.sign(hero)?;
    let release = Release {
        receipts: vec![coin(&merge, Merge::RECEIPT_VOUT)],
        funding: Vec::new(),
        fee_rate: FEE_RATE,
    };
    let receipts = vec![faucet(context.receipt(HERO)?.holding(POCKET))];
    let cash = Cash { operator: HERO, receipts, funding: Vec::new(), fee_rate: FEE_RATE };

    let mut steps = vault.steps.clone();
    steps.push(Step::new("Payout, 1 user", first)?);
    steps.push(Step::new("Payout, 200 users", second)?);
    steps.push(Step::new("Merge, 2 receipts", merge)?);
    steps.push(Step::new("Cash, 1 receipt", cash.draft(context)?.sign(hero)?)?);
    steps.extend(claim_and_release(cast, &vault, "Release, 1 receipt", &release)?);
    steps.push(take(cast, &vault)?);
    Ok(steps)
}

/// The last operator is suspended, so a deposit is rescued and sequencers stand in on the lot.
pub(super) fn repaid_while_suspended(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let context = &cast.context;
    let covenant = cast.suspended_covenant()?;
    let vault =
        Vault::new(cast, faucet, &covenant, SweepPath::Rescue(HERO), Claimant::Operator(HERO))?;
    let receipt = context.receipt(HERO)?.holding(DUST_VALUE);
    let release = Release {
        receipts: (1..Release::coins_max(context)).map(|_| faucet(receipt.clone())).collect(),
        funding: vec![faucet(context.wallet(HERO)?.holding(POCKET))],
        fee_rate: FEE_RATE,
    };
    let mut steps = vault.steps.clone();
    steps.extend(claim_and_release(
        cast,
        &vault,
        "Release, full, with funding and change",
        &release,
    )?);
    steps.push(take(cast, &vault)?);
    Ok(steps)
}

/// The seal spares a released claim its wait.
pub(super) fn repaid_promptly(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let (context, (vault, mut steps)) = (&cast.context, released(cast, faucet)?);
    let take = PromptTake { operator: HERO, fee_step: 6 };
    let take = cast.seal(take.draft(context, context.covenant(), &vault.lot)?)?;
    steps.push(Step::new("Take, prompt", take.sign(&cast.operators[0])?)?);
    Ok(steps)
}

/// An operator spends a lot with its receipt, and makes no Claim.
pub(super) fn redeemed(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let (context, mut steps) = (&cast.context, vault(cast, faucet)?.steps);
    let sweep = steps.iter().find(|step| step.name.starts_with("Sweep"));
    let lot = coin(&sweep.ok_or(Error::Empty("Sweep"))?.draft, 0);
    let receipts = vec![faucet(context.receipt(HERO)?.holding(POCKET))];
    let redeem = Redeem { operator: HERO, to: HERO, receipts, fee_rate: FEE_RATE };
    let redeem = cast.seal(redeem.draft(context, context.covenant(), lot)?)?;
    steps.push(Step::new("Redeem, 1 receipt", redeem.sign(&cast.operators[0])?)?);
    Ok(steps)
}

/// A released claim gets no seal, and its operator takes back its stake.
pub(super) fn given_up(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let (vault, mut steps) = released(cast, faucet)?;
    let wallet = cast.context.wallet(HERO)?.script_pubkey();
    let stake = Draft::emptying(vec![part(&vault).stake()], wallet, FEE_RATE)?;
    let stake = Step::new("Stake, recovered", stake.sign(&cast.operators[0])?)?;
    steps.push(stake.after(cast.context.params().stake_blocks()));
    Ok(steps)
}

fn released(cast: &Cast, faucet: Faucet<'_>) -> Result<(Vault, Vec<Step>), Error> {
    let vault = vault(cast, faucet)?;
    let receipts = vec![faucet(cast.context.receipt(HERO)?.holding(POCKET))];
    let release = Release { receipts, funding: Vec::new(), fee_rate: FEE_RATE };
    let mut steps = vault.steps.clone();
    steps.extend(claim_and_release(cast, &vault, "Release, 1 receipt", &release)?);
    Ok((vault, steps))
}

/// A claim gets no answer, and a watcher kills it.
pub(super) fn challenged(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let vault = vault(cast, faucet)?;
    let (part, signatures, wallet) =
        (part(&vault), &vault.signatures.claims[&HERO], props::user_wallet(cast));
    let challenge = part
        .challenge_draft()
        .clone()
        .attach(&cast.context.covenant().key(), &signatures.challenge)?;
    let challenge = Step::new("Challenge", challenge)?.after(cast.context.params().release_blocks);
    assert_eq!(challenge.transaction, part.challenge(signatures)?);
    let bump = Bump {
        parent: &challenge.transaction,
        parent_fee: challenge.draft.fee(),
        funding: vec![faucet(wallet.holding(POCKET))],
        fee_rate: FeeRate::from_sat_per_vb_u32(2_000),
    };
    let bump = Step::new("Bump", bump.draft(&wallet)?.sign(&cast.user)?)?;
    Ok([vault.steps.clone(), vec![claim(cast, &vault)?, challenge, bump]].concat())
}

/// Quay releases a claim, and the last operators of the roster kill it anyway.
pub(super) fn vetoed(cast: &Cast, faucet: Faucet<'_>) -> Result<Vec<Step>, Error> {
    let (vault, mut steps) = released(cast, faucet)?;
    let veto = part(&vault).veto(&vault.signatures.claims[&HERO])?;
    let veto = match cast.context.params().veto_operators {
        1 => veto.sign(&cast.veto)?,
        count => cast.operators.iter().rev().take(count.into()).try_fold(veto, Draft::sign)?,
    };
    steps.push(Step::new("Veto", veto)?);
    Ok(steps)
}

fn vault(cast: &Cast, faucet: Faucet<'_>) -> Result<Vault, Error> {
    Vault::new(cast, faucet, cast.context.covenant(), SweepPath::Covenant, Claimant::Operator(HERO))
}

fn part(vault: &Vault) -> &ClaimGraph {
    vault.graph.claim(HERO).expect("every operator has a part")
}

fn payout(cast: &Cast, faucet: Faucet<'_>, baton: Coin, users: usize) -> Result<Draft, Error> {
    let payout = Payout {
        operator: HERO,
        baton,
        next_baton_value: baton.value,
        receipt_value: Amount::from_sat(10_000),
        funding: vec![faucet(cast.context.wallet(HERO)?.holding(Amount::ONE_BTC * 2))],
        users: vec![props::user_wallet(cast).holding(Amount::ONE_BTC / users as u64); users],
        credit: Amount::ONE_BTC,
        fee_rate: FEE_RATE,
    };
    cast.seal(payout.draft(&cast.context)?)?.sign(&cast.operators[0])
}

fn claim(cast: &Cast, vault: &Vault) -> Result<Step, Error> {
    Step::new("Claim", part(vault).claim().clone().sign(&cast.operators[0])?)
}

fn claim_and_release(
    cast: &Cast,
    vault: &Vault,
    name: &'static str,
    release: &Release,
) -> Result<[Step; 2], Error> {
    let release =
        cast.seal(release.draft(&cast.context, part(vault))?)?.sign(&cast.operators[0])?;
    Ok([claim(cast, vault)?, Step::new(name, release)?])
}

fn take(cast: &Cast, vault: &Vault) -> Result<Step, Error> {
    let wallet = cast.context.wallet(HERO)?.script_pubkey();
    let take = part(vault).take(&vault.signatures.claims[&HERO], wallet, FEE_RATE)?;
    let take = cast.seal(take)?.sign(&cast.operators[0])?;
    Ok(Step::new("Take", take)?.after(cast.context.params().take_blocks))
}

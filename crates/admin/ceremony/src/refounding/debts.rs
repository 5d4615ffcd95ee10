//! The kept state's debts, corrected wherever Keelchain has gone further than that state, or back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use quay_state::bridge::{DepositStatus, LotStatus, Tallied};
use quay_state::{AccountId, State};
use tx_graph::{ClaimTag, Claimant};

use super::books::{Books, add, take};
use super::chain::Chain;
use super::old_bridge::{Guard, OldBridge, account_of};
use super::payouts::Payouts;
use super::vault::{OldCoin, Vault};

type Charges = Vec<(AccountId, Amount)>;

/// Closes the books. Every gain is entered before any charge, so their order doesn't matter.
pub(super) async fn close(
    old: &OldBridge,
    undone: &[&Transaction],
    vault: &Vault,
    chain: &impl Chain,
) -> anyhow::Result<Books> {
    let (mut books, mut charges) = (as_stated(old.kept())?, Charges::new());
    correct_mints(old, &mut books, &mut charges, chain).await?;
    restore_undone_takes(old, undone, &mut books, chain).await?;
    let payouts = Payouts::find(old, undone, chain).await?;
    payouts.return_escrow(&mut books, &mut charges);
    payouts.settle(&mut books);
    charges.into_iter().for_each(|(account, amount)| books.charge(account, amount));
    charge_takes(old, vault, &mut books, chain).await?;
    return_disputed_bonds(old, &mut books);
    Ok(books)
}

/// All but the escrow. A released lot counts as credit, and is charged for if its Take is mined.
fn as_stated(state: &State) -> anyhow::Result<Books> {
    let mut books = Books::default();
    state.accounts.iter().for_each(|(id, it)| add(&mut books.balances, id.to_owned(), it.balance));
    state.operators.iter().for_each(|(_, it)| add(&mut books.bonds, it.account, it.bond));
    for ((operator, _), receipt) in state.receipts.iter() {
        add(&mut books.balances, account_of(state, *operator)?, receipt.credit);
    }
    for (_, lot) in state.lots.iter() {
        for claim in state.claims_on(lot) {
            if let LotStatus::Released { operator, .. } = claim {
                add(&mut books.balances, account_of(state, *operator)?, lot.output.value);
            }
        }
    }
    Ok(books)
}

/// Who is minted how much, for each deposit and each Sweep of it that any side knows.
fn mints(old: &OldBridge) -> BTreeMap<(OutPoint, Txid), (AccountId, Amount)> {
    let mut mints = BTreeMap::new();
    for state in old.sides.iter().rev() {
        for (_, plan) in state.plans.iter().filter(|(_, it)| state.is_stored(it)) {
            for it in &plan.sweep.deposits {
                let amount = it.coin.value.checked_sub(plan.fee_each).unwrap_or_default();
                mints.insert((it.coin.outpoint, plan.txid), (AccountId(it.terms.account), amount));
            }
        }
        for (outpoint, row) in state.deposits.iter() {
            if let DepositStatus::Minted { amount, sweep, .. } = row.status {
                mints.insert((*outpoint, sweep), (row.account(), amount));
            }
        }
    }
    mints
}

/// Mints for each mined Sweep that the kept state has not, and takes back its mints for any other.
async fn correct_mints(
    old: &OldBridge,
    books: &mut Books,
    charges: &mut Charges,
    chain: &impl Chain,
) -> anyhow::Result<()> {
    let (kept, mut heights) = (old.kept(), BTreeMap::new());
    for ((outpoint, sweep), (owner, amount)) in mints(old) {
        let height = match heights.get(&sweep) {
            Some(height) => *height,
            None => chain.mined(sweep).await?.map(|(height, _)| height),
        };
        heights.insert(sweep, height);
        let row = kept.deposits.get(&outpoint);
        let payee = row.and_then(|it| it.advance).map_or(owner, |it| it.lender);
        // With no row, the kept state either never saw the deposit, or has archived its mint.
        let is_minted = row.map_or(
            height.is_some_and(|it| may_be_archived(kept, it)),
            |it| matches!(it.status, DepositStatus::Minted { sweep: by, .. } if by == sweep),
        );
        match (is_minted, height) {
            (false, Some(_)) => add(&mut books.balances, payee, amount),
            (true, None) => charges.push((payee, amount)),
            _ => {}
        }
    }
    Ok(())
}

/// Whether the rows of a Sweep that was mined at `height` may have left `state`. They leave in order.
fn may_be_archived(state: &State, height: u32) -> bool {
    let minted = height + u32::from(state.params().burial_blocks) - 1;
    let oldest_kept = state.finished.iter().next().map_or(state.tip(), |(_, page)| page.until);
    minted + state.settings().finished_blocks <= oldest_kept.min(state.tip()).0
}

/// Gives an operator its credit back if a reorg undid its Take or its Redeem. The lot is then either
/// gone too, or among those that move.
async fn restore_undone_takes(
    old: &OldBridge,
    undone: &[&Transaction],
    books: &mut Books,
    chain: &impl Chain,
) -> anyhow::Result<()> {
    for transaction in undone {
        let Some((payee, input)) = old.payee(transaction).zip(transaction.input.first()) else {
            continue;
        };
        let OutPoint { txid, vout } = input.previous_output;
        let undone_maker = undone.iter().find(|it| it.compute_txid() == txid);
        let vanished = undone_maker.and_then(|it| it.output.get(vout as usize).cloned());
        if let Some(lot) = chain.output(input.previous_output).await?.or(vanished)
            && let Some((_, Guard::Lot(_))) = old.vault_scripts.get(&lot.script_pubkey)
            && !old.kept().alarms.contains(&input.previous_output)
        {
            add(&mut books.balances, payee, lot.value);
        }
    }
    Ok(())
}

/// Charges operators for the lots that they took and the kept state has not charged for.
///
/// That state takes a Release which another side approved for a forfeit of its receipts. So forfeited
/// credit pays for such lots first, and what is left of it is owed, after all else.
async fn charge_takes(
    old: &OldBridge,
    vault: &Vault,
    books: &mut Books,
    chain: &impl Chain,
) -> anyhow::Result<()> {
    let (kept, mut forfeited) = (old.kept(), BTreeMap::new());
    for (&id, row) in kept.operators.iter() {
        add(
            &mut forfeited,
            account_of(kept, id)?,
            kept.tally(row.account, Tallied::CreditForfeited),
        );
    }
    for (lot, height, spender) in
        vault.spent.iter().filter(|it| matches!(it.0.guard, Guard::Lot(_)))
    {
        // A side that is behind still lists a lot whose Take the kept state has settled.
        let is_settled = lot.row.is_some()
            && lot.side != 0
            && *height <= kept.keelchain().buried.height.0
            && !kept.alarms.contains(&lot.coin.outpoint);
        let signer = signer_beside(old, spender, chain).await?;
        if let Some(taker) = signer.or_else(|| taker(old, lot, spender)).filter(|_| !is_settled) {
            books.charge(taker, take(&mut forfeited, taker, lot.coin.value));
        }
    }
    for (account, units) in forfeited {
        *books.unbacked_credit.entry(account).or_default() += units;
    }
    Ok(())
}

/// The kept state takes a Claim that another side answered for a false one. So a bond that only it
/// has taken is owed again, after all else, since a bounty may have been paid out of it.
fn return_disputed_bonds(old: &OldBridge, books: &mut Books) {
    for account in BTreeSet::from_iter(old.kept().operators.iter().map(|(_, it)| it.account)) {
        let lost = |state: &State| state.tally(account, Tallied::BondLost);
        let undisputed = old.sides.iter().map(lost).min().unwrap_or_default();
        add(&mut books.unbacked_credit, account, lost(old.kept()) - undisputed);
    }
}

/// The operator whose coin a transaction spends second: a Redeem's receipt, or a Take's connector.
/// This needs no row of the lot, and no output, since the operator chooses those and the fee.
async fn signer_beside(
    old: &OldBridge,
    spender: &Transaction,
    chain: &impl Chain,
) -> anyhow::Result<Option<AccountId>> {
    let Some(coin) = spender.input.get(1).map(|it| it.previous_output) else { return Ok(None) };
    let Some((_, maker)) = chain.mined(coin.txid).await? else { return Ok(None) };
    let is_connector =
        ClaimTag::read(&maker).is_some() && coin == ClaimTag::take_connector_of(coin.txid);
    // Anyone can write a Claim's tag, but only its operator can spend a stake output.
    let (coin, owners) = match is_connector {
        true => (maker.input[0].previous_output, &old.stake_scripts),
        false => (coin, &old.operator_scripts),
    };
    Ok(chain.output(coin).await?.and_then(|it| owners.get(&it.script_pubkey).copied()))
}

/// A Take is known by its connector, since its claimant can make it pay another operator's wallet,
/// or a script of the vault whose keys are all cheats'.
fn taker(old: &OldBridge, lot: &OldCoin, spender: &Transaction) -> Option<AccountId> {
    let state = &old.sides[lot.side];
    let claimant = lot.row.as_ref().and_then(|row| {
        row.stake_outputs.keys().find_map(|claimant| {
            let Claimant::Operator(id) = *claimant else { return None };
            let connector = state.claim_graph(row, id).ok()?.take_connector().outpoint;
            spender.input.iter().any(|it| it.previous_output == connector).then_some(id)
        })
    });
    // Failing that, nobody is charged who was not paid nearly all of the lot.
    let is_paid = |payee: &AccountId| {
        let own = spender
            .output
            .iter()
            .filter(|it| old.operator_scripts.get(&it.script_pubkey) == Some(payee));
        own.map(|it| it.value).sum::<Amount>() >= lot.coin.value - lot.coin.value / 100
    };
    claimant
        .and_then(|id| account_of(state, id).ok())
        .or_else(|| old.payee(spender).filter(is_paid))
}

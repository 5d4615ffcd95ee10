//! The kept state's debts, corrected wherever Keelchain has gone further than that state, or back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Transaction};
use quay_state::bridge::{LotStatus, Tallied};
use quay_state::{AccountId, State};
use tx_graph::{ClaimTag, Claimant, PromptTake, output::KeyOutput};

use super::books::{Books, Column, add, take};
use super::chain::Chain;
use super::mints::Mints;
use super::old_bridge::{Guard, OldBridge, account_of};
use super::payouts::Payouts;
use super::vault::{OldCoin, Vault};

/// Closes the books. Every gain is entered before any charge, so their order doesn't matter.
pub(super) async fn close(
    old: &OldBridge,
    undone: &[&Transaction],
    (vault, mints): (&Vault, &Mints),
    chain: &impl Chain,
) -> anyhow::Result<Books> {
    let (mut books, mut charges) = (
        as_stated(old.kept())?,
        Vec::from_iter(mints.undone.iter().map(|it| (it.account, it.amount))),
    );
    mints.missed.iter().for_each(|it| add(&mut books.balances, it.account, it.amount));
    books.crossings = [&mints.missed[..], &mints.undone].concat();
    restore_undone_takes(old, undone, &mut books, chain).await?;
    let payouts = Payouts::find(old, undone, chain).await?;
    payouts.return_escrow(&mut books, &mut charges)?;
    let mut taken = taken_lots(old, (vault, mints), chain).await?;
    return_forfeits(old, &mut books, &mut taken)?;
    payouts.settle(&mut books, &taken);
    for (account, units) in taken {
        charges.push((account, Amount::from_sat(units.try_into()?)));
    }
    return_disputed_bonds(old, &mut books);
    charges.into_iter().for_each(|(account, amount)| books.charge(account, amount));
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

/// The lots that each operator took, and that the kept state has not charged for.
async fn taken_lots(
    old: &OldBridge,
    (vault, mints): (&Vault, &Mints),
    chain: &impl Chain,
) -> anyhow::Result<Column> {
    let (settled, mut taken) = (settled_spends(old, (vault, mints)), Column::new());
    for (lot, _, spender) in vault.spent.iter().filter(|it| matches!(it.0.guard, Guard::Lot(_))) {
        let is_settled = settled.contains(&lot.coin.outpoint);
        let signer = signer_of(old, spender, chain).await?;
        if let Some(taker) = signer.or_else(|| taker(old, lot, spender)).filter(|_| !is_settled) {
            add(&mut taken, taker, lot.coin.value);
        }
    }
    for (value, spender) in &vault.spent_unlisted {
        if let Some(taker) = signer_of(old, spender, chain).await? {
            add(&mut taken, taker, *value);
        }
    }
    Ok(taken)
}

/// The coins whose spends the kept state has settled as its own. A side that is behind still lists
/// some, and those lead to others that no state lists.
fn settled_spends(old: &OldBridge, (vault, mints): (&Vault, &Mints)) -> BTreeSet<OutPoint> {
    let (kept, mut settled) = (old.kept(), BTreeSet::new());
    // Whether the kept state has settled each transaction that spends coins of the vault.
    let mut spenders =
        BTreeMap::from_iter(vault.spent.iter().map(|it| (it.2.compute_txid(), None)));
    let mut in_order = Vec::from_iter(&vault.spent);
    in_order.sort_by_key(|(_, height, _)| *height);
    for (found, height, spender) in in_order {
        let outpoint = found.coin.outpoint;
        let is_listed_elsewhere = (found.row.is_some() && found.side != 0)
            || old.sides[1..].iter().any(|it| it.escape_outputs.contains(&outpoint));
        let was_its_own =
            spenders.get(&outpoint.txid).map_or(is_listed_elsewhere, |it| *it == Some(true));
        let is_settled = was_its_own
            && !mints.missed_sweeps.contains_key(&outpoint.txid)
            && *height <= kept.keelchain().buried.height.0
            && !kept.watches.contains(&outpoint)
            && !kept.alarms.contains(&outpoint);
        let verdict = spenders.entry(spender.compute_txid()).or_default();
        *verdict = Some(is_settled && *verdict != Some(false));
        settled.extend(is_settled.then_some(outpoint));
    }
    settled
}

/// The kept state takes a spend of receipts that another side approved for a forfeit. The vault still
/// backs that credit, so it is owed as any other is. What every side saw forfeited pays for `taken`
/// lots, and the rest of it is owed after all else.
fn return_forfeits(old: &OldBridge, books: &mut Books, taken: &mut Column) -> anyhow::Result<()> {
    for (&id, row) in old.kept().operators.iter() {
        let all = old.kept().tally(row.account, Tallied::CreditForfeited);
        let undisputed = on_every_side(old, row.account, Tallied::CreditForfeited);
        let account = account_of(old.kept(), id)?;
        add(&mut books.balances, account, all - undisputed);
        add(&mut books.unbacked_credit, account, take(taken, account, undisputed));
    }
    Ok(())
}

/// The kept state takes a Claim that another side answered for a false one. So a bond that only it
/// has taken is owed again, with the other bonds, which share the cost of any bounty.
fn return_disputed_bonds(old: &OldBridge, books: &mut Books) {
    for account in BTreeSet::from_iter(old.kept().operators.iter().map(|(_, it)| it.account)) {
        let lost = old.kept().tally(account, Tallied::BondLost);
        add(&mut books.bonds, account, lost - on_every_side(old, account, Tallied::BondLost));
    }
}

fn on_every_side(old: &OldBridge, account: AccountId, what: Tallied) -> Amount {
    old.sides.iter().map(|state| state.tally(account, what)).min().unwrap_or_default()
}

/// The operator that signed a spend of a lot. A prompt Take's leaf names its key. Otherwise its coin
/// is spent second: a Redeem's receipt, or a Take's connector.
/// This needs no row of the lot, and no output, since the operator chooses those and the fee.
async fn signer_of(
    old: &OldBridge,
    spender: &Transaction,
    chain: &impl Chain,
) -> anyhow::Result<Option<AccountId>> {
    if let Some(key) = PromptTake::key_of(spender) {
        return Ok(old.operator_scripts.get(KeyOutput::wallet(key).script_pubkey()).copied());
    }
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

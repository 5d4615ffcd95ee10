//! Promise 3: the two hours, and that a withdrawal has one ending.

use std::collections::HashMap;

use bitcoin::Amount;
use ledger::bridge::{WithdrawalId, WithdrawalStatus};
use params::Params;

use super::Vault;
use crate::books::{Books, Part};
use crate::findings::{Promise, Violations};
use crate::units::signed;

const PAYOUT_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32;

pub fn check_withdrawals(books: &Books, vault: &Vault, found: &mut Violations) {
    let (chain, mut backlogs) = (books.chain, HashMap::new());
    for (id, part) in (0..).map(WithdrawalId).zip(&books.withdrawals.parts) {
        let mut report = |what: &str| found.add(Promise::Paid, format!("withdrawal {id} {what}"));
        let paid = paid_at(books, part);
        if part.payout.is_some() && paid.is_none() {
            report("left escrow for a payout that the final chain doesn't have");
        }
        if paid.is_some()
            && matches!(books.notes.endings.get(&id), Some(WithdrawalStatus::Reclaimed(_)))
        {
            report("was both paid and reclaimed");
        }
        let (from_ms, deadline) = deadline_of(books, part);
        if deadline > chain.height() || paid.is_some_and(|height| height <= deadline) {
            continue;
        }
        let backlog = *backlogs.entry(deadline).or_insert_with(|| backlog_at(books, deadline));
        if was_promised(books, vault, (from_ms, deadline), backlog) {
            let paid = paid.map_or("never paid".into(), |height| format!("paid in {height}"));
            report(&format!("was due by Keelchain block {deadline}, and was {paid}"));
        }
    }
}

fn paid_at(books: &Books, part: &Part) -> Option<u32> {
    books.chain.height_of(part.payout?)
}

/// When it was confirmed on Quay, and the last Keelchain block that pays it in time.
fn deadline_of(books: &Books, part: &Part) -> (u64, u32) {
    let from_ms = books.notes.confirmed_ms(part.escrowed_at);
    (from_ms, books.chain.height_at(from_ms) + PAYOUT_BLOCKS)
}

/// All that was asked for and unpaid at a height: the most that one batch could have held.
fn backlog_at(books: &Books, height: u32) -> Amount {
    let asked = books.withdrawals.parts.iter();
    let asked = asked.take_while(|part| deadline_of(books, part).1 <= height + PAYOUT_BLOCKS);
    let unpaid = asked.filter(|part| paid_at(books, part).is_none_or(|paid| paid > height));
    unpaid.map(|part| part.amount).sum()
}

/// Whether, from confirmation to deadline, Quay had a quorum and one operator was honest, running,
/// in reach, and never short of the coins for a batch.
fn was_promised(
    books: &Books,
    vault: &Vault,
    (from_ms, deadline): (u64, u32),
    backlog: Amount,
) -> bool {
    let (chain, founding, faults) = (books.chain, books.founding, &books.notes.faults);
    let blocks = || (deadline - PAYOUT_BLOCKS..=deadline).filter_map(|height| chain.at(height));
    let span_ms = from_ms..=blocks().next_back().map_or(from_ms, |last| chain[last].connected_ms);
    let batch = signed(backlog.min(founding.settings.batch_max));
    faults.has_quorum(founding.network.sequencers.len(), span_ms.clone())
        && founding.operators.keys().any(|operator| {
            let is_ejected = books.slashings.contains_key(operator) && !faults.is_honest(*operator);
            let has_coins = |block| {
                vault.after(block).wallets.get(operator).is_some_and(|coins| *coins > batch)
            };
            !is_ejected && faults.is_sound(*operator, span_ms.clone()) && blocks().all(has_coins)
        })
}

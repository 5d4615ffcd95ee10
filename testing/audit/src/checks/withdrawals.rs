//! Checks promise 3: that each withdrawal is paid within two hours, and ends in only one way.

use std::collections::BTreeMap;

use bitcoin::Amount;
use params::Params;
use quay_state::QuayHeight;
use quay_state::bridge::{WithdrawalId, WithdrawalStatus};

use super::Vault;
use crate::books::{Books, Part};
use crate::findings::{Promise, Violations};
use crate::units::signed;

const PAYOUT_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32;

/// Returns how many were late when the two hours were not promised.
pub fn check_withdrawals(books: &Books, vault: &Vault, found: &mut Violations) -> usize {
    let mut excused = 0;
    let chain = books.chain;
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
        if !part.has_deadline
            || deadline > chain.height()
            || paid.is_some_and(|height| height <= deadline)
        {
            continue;
        }
        if was_promised(books, vault, (from_ms, deadline), part.amount) {
            let paid = paid.map_or("never paid".into(), |height| format!("paid in {height}"));
            report(&format!("was due by Keelchain block {deadline}, and was {paid}"));
        } else {
            excused += 1;
        }
    }
    excused
}

/// How many withdrawals missed their deadline, though one that was due later and is at least as large
/// was paid by then. Operators had the coins for those, whatever excuses the promise.
pub fn count_overtaken(books: &Books) -> usize {
    let parts = books.withdrawals.parts.iter();
    let parts =
        Vec::from_iter(parts.map(|part| (part, deadline_of(books, part).1, paid_at(books, part))));
    let mut largest_ahead_of = BTreeMap::<u32, Amount>::new();
    for (part, deadline, paid) in &parts {
        for earlier_deadline in paid.unwrap_or(*deadline)..*deadline {
            let largest = largest_ahead_of.entry(earlier_deadline).or_default();
            *largest = part.amount.max(*largest);
        }
    }
    let overtaken = parts.iter().filter(|(part, deadline, paid)| {
        part.has_deadline
            && *deadline <= books.chain.height()
            && paid.is_none_or(|height| height > *deadline)
            && largest_ahead_of.get(deadline).is_some_and(|largest| *largest >= part.amount)
    });
    overtaken.count()
}

fn paid_at(books: &Books, part: &Part) -> Option<u32> {
    books.chain.height_of(part.payout?)
}

/// When it was confirmed on Quay, and the last Keelchain block that pays it in time.
fn deadline_of(books: &Books, part: &Part) -> (u64, u32) {
    let from_ms = books.notes.confirmed_ms(part.escrowed_at);
    (from_ms, books.chain.height_at(from_ms) + PAYOUT_BLOCKS)
}

/// Whether, at every moment from confirmation to deadline, Quay had a quorum and some operator was
/// able to pay this amount. It need not be the same one throughout.
fn was_promised(
    books: &Books,
    vault: &Vault,
    (from_ms, deadline): (u64, u32),
    amount: Amount,
) -> bool {
    let (chain, founding, faults) = (books.chain, books.founding, &books.notes.faults);
    let blocks = || (deadline - PAYOUT_BLOCKS..=deadline).filter_map(|height| chain.at(height));
    let span_ms = from_ms..=blocks().next_back().map_or(from_ms, |last| chain[last].connected_ms);
    // Only a block, a fault or a departure can take the last able operator away.
    let departures = books.seats.values().filter_map(|seat| seat.left);
    let changes = (blocks().map(|block| chain[block].connected_ms))
        .chain(faults.operator_onsets_ms(span_ms.clone()))
        .chain(departures.map(|(left, _)| books.notes.confirmed_ms(left)));
    let mut moments = changes.filter(|at_ms| span_ms.contains(at_ms)).chain([from_ms]);
    faults.has_quorum(founding.network.sequencers.len(), span_ms.clone())
        && moments.all(|at_ms| can_someone_pay(books, vault, at_ms, amount))
}

/// Whether some operator sat, was honest, running and in reach, and held more than the amount.
fn can_someone_pay(books: &Books, vault: &Vault, at_ms: u64, amount: Amount) -> bool {
    let (wallets, faults) = (&vault.after(books.chain.tip_at(at_ms)).wallets, &books.notes.faults);
    let has_come =
        |height| height == QuayHeight::GENESIS || books.notes.confirmed_ms(height) <= at_ms;
    books.seats.iter().any(|(operator, seat)| {
        let sits = has_come(seat.seated()) && !seat.left.is_some_and(|(left, _)| has_come(left));
        let is_ejected = books.slashings.contains_key(operator) && !faults.is_honest(*operator);
        sits && !is_ejected
            && faults.is_sound(*operator, at_ms..=at_ms)
            && wallets.get(operator).is_some_and(|coins| *coins > signed(amount))
    })
}

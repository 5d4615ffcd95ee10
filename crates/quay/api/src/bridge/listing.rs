//! Deposits and withdrawals alike, from the state or from the archive.

use std::collections::BTreeMap;

use params::KeelHeight;
use quay_state::bridge::{Archived, CrossingId, Cursor, Finished, WithdrawalId};
use quay_state::{AccountId, Blob, State, keys};

use super::{DepositIndex, DepositView, WithdrawalView};

/// A kind of crossing, in a user's terms.
pub(crate) trait Crossing: Sized + Send + 'static {
    /// Where a list starts: at a cursor that [`text_of`] wrote, or else at the newest.
    fn start(cursor: Option<&str>) -> Option<Cursor>;

    /// An account's crossings in the state, newest first, starting at `from`.
    fn in_state(
        state: &State,
        index: &DepositIndex,
        account: AccountId,
        from: Cursor,
    ) -> impl Iterator<Item = Cursor>;

    /// The key of a row, beyond the page's own, which proves that the page leaves out nothing in
    /// the state.
    fn anchor(_state: &State, _account: AccountId, _from: Cursor) -> Option<Blob> {
        None
    }

    /// A crossing that the state has.
    fn current(state: &State, id: CrossingId) -> Option<Self>;

    /// One that only the archive has.
    fn finished(state: &State, finished: &Finished) -> Option<Self>;

    /// The rows from which a client checks it.
    fn rows(&self, state: &State) -> Vec<Blob>;
}

/// One page of an account's crossings.
pub(crate) struct Page<T> {
    pub(crate) items: Vec<T>,
    /// The leaves of those that have left the state.
    pub(crate) archived: Vec<Archived>,
    pub(crate) next: Option<Cursor>,
}

impl<T: Crossing> Page<T> {
    /// The first `size` crossings of two lists that start at the same cursor: the state's and the
    /// archive's. A crossing that has just ended is in both, and is listed once.
    pub(crate) fn merge(
        state: &State,
        in_state: impl Iterator<Item = Cursor>,
        archived: Vec<Archived>,
        size: usize,
    ) -> Self {
        let decode = |leaf: Archived| Finished::of(&leaf.entry).map(|row| (row, leaf));
        let archived = archived.into_iter().filter_map(decode).map(|it| (it.0.cursor(), Some(it)));
        let all: BTreeMap<_, _> =
            archived.chain(in_state.take(size + 1).map(|cursor| (cursor, None))).collect();
        let mut all = all.into_iter().rev();
        let (mut items, mut archived) = (Vec::new(), Vec::new());
        for (cursor, leaf) in all.by_ref().take(size) {
            items.extend(match &leaf {
                Some((row, _)) => T::finished(state, row),
                None => T::current(state, cursor.id()),
            });
            archived.extend(leaf.map(|(_, leaf)| leaf));
        }
        Self { items, archived, next: all.next().map(|(cursor, _)| cursor) }
    }
}

/// A cursor as the API gives it.
pub(crate) fn text_of(cursor: Cursor) -> String {
    match cursor {
        Cursor::Deposit(mined, outpoint) => format!("{}-{outpoint}", mined.0),
        Cursor::Withdrawal(id) => id.to_string(),
    }
}

impl Crossing for DepositView {
    fn start(cursor: Option<&str>) -> Option<Cursor> {
        let Some(cursor) = cursor else { return Some(Cursor::deposits()) };
        let (mined, outpoint) = cursor.split_once('-')?;
        Some(Cursor::Deposit(KeelHeight(mined.parse().ok()?), outpoint.parse().ok()?))
    }

    fn in_state(
        _: &State,
        index: &DepositIndex,
        account: AccountId,
        from: Cursor,
    ) -> impl Iterator<Item = Cursor> {
        index.deposits_of(account, from)
    }

    fn current(state: &State, id: CrossingId) -> Option<Self> {
        let CrossingId::Deposit(outpoint) = id else { return None };
        Self::of(state, outpoint)
    }

    fn finished(state: &State, finished: &Finished) -> Option<Self> {
        let Finished::Deposit(outpoint, row) = finished else { return None };
        Some(Self::of_row(state, *outpoint, row))
    }

    fn rows(&self, _: &State) -> Vec<Blob> {
        self.keys()
    }
}

impl Crossing for WithdrawalView {
    fn start(cursor: Option<&str>) -> Option<Cursor> {
        let Some(cursor) = cursor else { return Some(Cursor::WITHDRAWALS) };
        Some(Cursor::Withdrawal(WithdrawalId(cursor.parse().ok()?)))
    }

    fn in_state(
        state: &State,
        _: &DepositIndex,
        account: AccountId,
        from: Cursor,
    ) -> impl Iterator<Item = Cursor> {
        chain_near(state, account, from).map(Cursor::Withdrawal).skip_while(move |it| *it > from)
    }

    /// The withdrawal at `from`, or else the one whose link passes over it, or else the chain's head.
    fn anchor(state: &State, account: AccountId, from: Cursor) -> Option<Blob> {
        let above =
            chain_near(state, account, from).take_while(|id| Cursor::Withdrawal(*id) >= from);
        Some(match above.last() {
            Some(id) => CrossingId::Withdrawal(id).key(),
            None => keys::newest_withdrawals(&account).bytes().clone(),
        })
    }

    fn current(state: &State, id: CrossingId) -> Option<Self> {
        let CrossingId::Withdrawal(id) = id else { return None };
        Self::of(state, id)
    }

    fn finished(state: &State, finished: &Finished) -> Option<Self> {
        let Finished::Withdrawal(id, row) = finished else { return None };
        Self::of_row(state, *id, row)
    }

    fn rows(&self, state: &State) -> Vec<Blob> {
        self.keys(state)
    }
}

/// An account's withdrawals in the state, newest first: from `from` if it is one, or else all.
fn chain_near(
    state: &State,
    account: AccountId,
    from: Cursor,
) -> impl Iterator<Item = WithdrawalId> {
    let is_own = |id| state.withdrawals.get(&id).is_some_and(|row| row.account == account);
    let first = match from {
        Cursor::Withdrawal(id) if is_own(id) => Some(id),
        _ => state.newest_withdrawals.get(&account).copied(),
    };
    std::iter::successors(first, |id| state.withdrawals.get(id)?.earlier)
}

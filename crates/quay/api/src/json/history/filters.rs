//! Reads which entries a request asks for.

use indexer::Index;
use indexer::history::{Direction, Kind, Position, Term};
use quay_state::AccountId;
use strum::IntoEnumIterator;

use crate::{error::ApiError, json::extract::rejected};

pub(super) fn cursor_of(index: &Index, text: Option<&str>) -> Result<Option<Position>, ApiError> {
    text.map(|it| index.position_in(it)).transpose().map_err(rejected)
}

/// The kinds that `list` names, each once.
pub(super) fn kinds(list: Option<&str>) -> Result<Vec<Kind>, ApiError> {
    let parse =
        |name: &str| name.parse().map_err(|_| rejected(format!("no item's kind is `{name}`")));
    let named: Option<Vec<Kind>> = list.map(|it| it.split(',').map(parse).collect()).transpose()?;
    Ok(Kind::iter().filter(|kind| named.as_ref().is_none_or(|it| it.contains(kind))).collect())
}

/// The lists of an account that a filter picks. `term` is [`Term::Account`] or [`Term::movements`].
pub(crate) fn lists_of(
    account: AccountId,
    kind: Option<&str>,
    direction: Option<Direction>,
    term: fn(AccountId, Kind, Direction) -> Term,
) -> Result<Vec<Term>, ApiError> {
    let kinds = kinds(kind)?;
    let lists = Term::ACCOUNT_LISTS.into_iter();
    let wanted =
        lists.filter(|(kind, way)| kinds.contains(kind) && direction.is_none_or(|it| it == *way));
    Ok(wanted.map(|(kind, way)| term(account, kind, way)).collect())
}

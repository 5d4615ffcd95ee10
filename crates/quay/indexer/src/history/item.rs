//! An item of the history: one thing, folded from all of its entries.

use serde::Serialize;
use utoipa::ToSchema;

use super::{Cause, Cursor, Entry, Record};

/// A thing as it stands now, and how it got there.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
pub struct Item {
    /// Its newest entry.
    #[serde(flatten)]
    pub record: Record,
    /// Its place in this list. A list that is given this goes on from the next item.
    #[schema(value_type = String, example = "81230-4")]
    pub cursor: Cursor,
    /// The block of Quay in which it began, or in which it made its `change`.
    pub height: u64,
    /// That block's time, in milliseconds of Unix time.
    pub time_ms: u64,
    /// Each `state` that it has had, oldest first.
    pub timeline: Vec<Step>,
    /// In a list of an account's changes: the units that this one added to the balance, fees included.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub change: Option<i64>,
    /// In such a list: what made the change.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub cause: Option<Cause>,
    /// A transfer's nonce as text, if JavaScript would round the number. Its proof needs every digit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub exact_nonce: Option<String>,
    /// Set on a transfer that Quay made for the request in its `key`: `payment` for one of a `pay_many`, or
    /// else `lock`, `unlock` or `return`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub leg: Option<&'static str>,
    /// Set on a deposit or a withdrawal that has waited too long. No entry marks that moment, so the
    /// API takes it from Quay's state.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub timeout: Option<Timeout>,
}

/// `passed` means that its owner can refund or reclaim it, and `near` that a deposit can't be swept any more.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment describes each")]
pub enum Timeout {
    Near,
    Passed,
}

/// A state, and the block of Quay in which it was reached.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
#[allow(missing_docs, reason = "they are as an item's")]
pub struct Step {
    pub state: &'static str,
    pub height: u64,
    pub time_ms: u64,
}

impl Item {
    /// Folds one thing's entries, of which there is at least one.
    pub fn of(cursor: Cursor, entries: &[Entry]) -> Self {
        let (first, mut record) = (&entries[0], entries[entries.len() - 1].record.clone());
        entries.iter().for_each(|earlier| record.inherit(&earlier.record));
        let step = |it: &Entry| {
            Some(Step {
                state: it.record.state()?,
                height: it.position.height(),
                time_ms: it.time_ms,
            })
        };
        let timeline = entries.iter().filter_map(step).collect();
        let (height, time_ms) = (first.position.height(), first.time_ms);
        let exact_nonce = match &record {
            Record::Transfer(it) if it.nonce >> f64::MANTISSA_DIGITS > 0 => {
                Some(it.nonce.to_string())
            }
            _ => None,
        };
        let leg = if let Record::Transfer(it) = &record { it.leg() } else { None };
        Self {
            leg: leg.map(|(role, _)| role.name()),
            record,
            cursor,
            height,
            time_ms,
            timeline,
            change: None,
            cause: None,
            timeout: None,
            exact_nonce,
        }
    }
}

//! Paying each idempotency key once.
//!
//! Every request carries its payout's key, which Quay accepts once, and a payout fails only by closing
//! its key there. So the database is a list of work and a copy of Quay's answers: an old copy, or a
//! second one, can't pay a key twice. See `journal/payment-keys.md`.

mod condition;
mod holding;
mod journal;
mod key_rows;
mod new_names;
mod order;
mod outlook;
mod payout;
mod record;
mod sender;
mod tracking;
mod unkeyed;

pub(crate) use condition::Condition;
pub(crate) use holding::{Holding, unsigned_request};
pub(crate) use journal::{Conflict, Journal, Standing};
pub(crate) use key_rows::KeyRows;
pub(crate) use new_names::NewNames;
pub(crate) use order::{Order, Payee, canonical_key};
pub(crate) use outlook::{Fees, Outlook};
pub(crate) use payout::{Payout, PayoutState};
pub(crate) use record::Origin;
pub(crate) use sender::Sender;
pub(crate) use tracking::{check_overdue, track};
pub(crate) use unkeyed::check_unkeyed_payouts;

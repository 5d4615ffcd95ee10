//! Invoices that are payable on either ledger. None of this needs a spending key.
//!
//! An invoice's id is its code on Quay, and holds all of its terms, encrypted. So the database is only
//! a cache: any copy reads an invoice from its id, from its payment on Quay, or from the label of its
//! Keelchain address. See `journal/getting-paid.md`.

mod addresses;
mod issued;
mod judging;
mod state;
mod store;
mod waiting;

pub(crate) use addresses::Addresses;
pub(crate) use issued::{Checkout, Issued, Issuers, NAMES_BYTES_MAX, Terms};
pub(crate) use judging::{Credit, add_credits, expire, judge, time_credits};
pub(crate) use state::{Invoice, InvoiceState, Ledger, Payment, Record};
pub(crate) use store::{Filter, Invoices};

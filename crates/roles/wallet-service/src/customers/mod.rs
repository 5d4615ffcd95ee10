//! Customers' deposit addresses. None of this needs a spending key.
//!
//! A customer gets the next key of a refund descriptor. The request that opens the address also leaves
//! the customer's reference on Quay, encrypted, as the address's *label*. The database holds a copy of
//! those labels, so any copy of it gives a customer the same address, and credits the same customer.
//! See `journal/customers-on-quay.md`.

mod book;
mod descriptors;
mod directory;
mod label;
mod tags;

pub(crate) use book::{AddressBook, REFERENCES_MAX};
pub(crate) use descriptors::Source;
pub(crate) use directory::{Directory, known_references, labels_of, name_entries, terms_id};

//! A business's side of the bridge: `ferry wallet serve`, `pay-batch`, `statement`, `reserves`,
//! `verify` and `sign-refund`.
//!
//! They share one SQLite database for each account, and any number of them may run on it at once.
//! `journal/wallet-service.md` has the reasons for the design.
//!
//! | module | does |
//! | --- | --- |
//! | `payouts` | pays each idempotency key once |
//! | `customers` | gives each customer a deposit address, and knows whose each is |
//! | `invoices` | makes invoices, and gives each its state |
//! | `owners` | tells which customer or invoice a payment is for |
//! | `deposits` | follows deposits from the mempool on, and refunds them |
//! | `swaps` | swaps the account's own coins between the ledgers |
//! | `events` | tells a webhook of each change |
//! | `feed` | lists each change of the balance, and proves the list |
//! | `statement`, `reserves` | make documents that others can check |
//! | `batch` | reads and writes spreadsheets |
//! | `http`, `cli` | are the two ways in |
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod account;
mod batch;
pub mod cli;
mod customers;
mod database;
mod deposit;
mod deposits;
mod events;
mod feed;
mod history;
mod http;
mod invalid;
mod invoices;
mod names;
mod owners;
mod payouts;
mod reserves;
mod statement;
mod swaps;

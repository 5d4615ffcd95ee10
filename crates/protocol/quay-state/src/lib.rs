//! Quay's state machine: pure, typed and in memory.
//!
//! A [`State`] is a set of [`Table`]s. A signed [`Request`] passes [`State::admit`] and is then
//! applied by an [`Execution`], which yields the next state, each request's [`Outcome`] and the
//! entries that changed. Hashing those into a root, and keeping them, is the `replica` crate's job.
//!
//! Other crates can read the tables but have no way to edit a row. They get a state from a
//! [`Genesis`], from executing a block, or from stored rows by [`State::restore`].

mod account_address;
mod account_key;
mod account_table;
mod accounts;
mod admission;
mod authority;
mod authorization;
mod balances;
mod block;
pub mod bridge;
mod bridge_log;
mod budget;
mod candidacy;
pub mod codec;
mod committee;
mod empty_accounts;
mod execution;
mod expiry;
mod fate;
mod forge;
mod generation;
mod genesis;
mod ids;
mod invoice;
mod invoice_row;
mod invoices;
mod key_use;
mod leg;
mod lock;
mod lock_clock;
mod locks;
mod nonces;
mod operator_accounts;
mod outcome;
mod paying_many;
mod payment;
mod payment_counts;
mod payment_keys;
mod policy;
mod quiet_spell;
mod request;
mod rules;
mod salted_id;
mod signing;
mod spilled_nonces;
mod state;
mod subtrie;
mod table;
mod tagged_address;
mod wallet_rows;
mod work;
mod work_budget;
mod writes;

pub use account_address::{AccountAddress, BadAccount};
pub use account_key::AccountKey;
pub use account_table::AccountTable;
pub use accounts::Account;
pub use admission::Rejection;
pub use authorization::{Authorization, KeySignature, MAX_OWNERS};
pub use bitcoin::Amount;
pub use block::{Block, Body, Header, MAX_BLOCK_BYTES, MAX_BODY_BYTES, Slot};
pub use bridge_log::BridgeEntry;
pub use candidacy::{Candidacy, CommitteeRefusal, Successor};
pub use codec::Blob;
pub use execution::{Effects, Execution, InvalidBody};
pub use expiry::{Day, Expiry, MAX_LIFETIME, USUAL_LIFETIME};
pub use fate::Fate;
#[doc(hidden)]
pub use forge::{Forge, ForgeCoins};
pub use generation::Generation;
pub use genesis::{Genesis, GenesisBuilder, GenesisError, Network};
pub use ids::{
    AccountId, Digest, NetworkId, OutputKey, PaymentKey, QuayHeight, RequestId, Secret,
    SequencerIndex, Signature,
};
pub use invoice::{BadInvoice, Invoice, MAX_INVOICE_LIFETIME, MAX_REFERENCE_BYTES, Reference};
pub use invoice_row::{
    INVOICE_RETENTION, InvoicePayment, InvoiceRefusal, InvoiceRow, InvoiceState,
};
pub use key_use::{KeyUse, PaymentTerms};
pub use leg::{Leg, LegRole};
pub use lock::{
    LOCK_RETENTION_DAYS, Lock, LockDue, LockId, LockRefusal, LockState, LockTerms, MAX_LOCK_BLOCKS,
    MAX_LOCK_LIFETIME, Timeout,
};
pub use lock_clock::{GRACE_BEATS, INHERITED_GRACE_BEATS, LockClock};
pub use nonces::{MAX_NONCE_RUNS, NONCE_RUNS_KEPT, Nonce, Nonces};
pub use operator_accounts::OperatorAccount;
pub use outcome::{Event, Outcome, Refusal};
pub use payment::{MAX_PAYMENTS, Payment};
pub use payment_counts::PaymentCounts;
pub use payment_keys::key_fee;
pub use policy::{HotKey, HotSpending, MAX_PAYEES, Payee, Policy, PolicyRefusal};
pub use quiet_spell::QuietSpell;
pub use request::{
    Action, MAX_MEMO_BYTES, MAX_REQUEST_BYTES, Request, lock_fee, payments_fee, policy_fee,
    signatures_fee, transfer_fee,
};
pub use rules::Rules;
pub use signing::{REQUEST_NAMESPACE, Signer, all_signed};
pub use state::{State, is_wallet_key, keys, neighbourhood};
pub use subtrie::Subtrie;
pub use table::{Entry, EntryError, Holder, Key, Table};
pub use tagged_address::TaggedAddress;
pub use wallet_rows::{LayerLoader, LayerName, ShardLoader, StoredLayer, WalletRows};
pub use work::{Reclaimed, Share, Urgent};
pub use work_budget::WorkBudget;
pub use writes::{Write, Writes};

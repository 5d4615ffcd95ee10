//! What an entry can be found by.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use quay_state::{AccountAddress, AccountId, Digest, RequestId};
use serde::Serialize;

use super::{Address, Direction, KeelchainBlockStep, Kind, Record};

/// A key of the inverted index.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub enum Term {
    /// Every entry of this deposit.
    Deposit(OutPoint),
    /// Every entry of this withdrawal.
    Withdrawal(u64),
    /// Every entry of the claim with this Claim.
    Claim(Txid),
    /// Every entry of the Keelchain block at this height.
    KeelchainBlock(u32),
    /// All things of one kind.
    Kind(Kind),
    /// One of an account's lists.
    Account(AccountId, Kind, Direction),
    /// What was paid to an address.
    Address(Address),
    /// What a transaction has or had a part in.
    Transaction(Txid),
    /// What a request made.
    Request(RequestId),
    /// What had a transaction in a Keelchain block at this height.
    MinedAt(u32),
    /// The block of either chain with this hash, in the order that it is written.
    Hash([u8; 32]),
    /// The entries in which deposits, or withdrawals that were reclaimed, paid this account.
    Credit(AccountId, Kind),
    /// Every entry of this lock.
    Lock(RequestId),
}

impl Term {
    /// The kind and the direction of each list that an account can have.
    pub const ACCOUNT_LISTS: [(Kind, Direction); 11] = {
        use {Direction::*, Kind::*};
        [
            (Deposit, In),
            (Deposit, Out),
            (Withdrawal, In),
            (Withdrawal, Out),
            (Transfer, In),
            (Transfer, Out),
            (Request, Out),
            (Adjustment, In),
            (Adjustment, Out),
            (Lock, In),
            (Lock, Out),
        ]
    };

    /// The term's key in the database. Two terms may share a key, so a reader checks what it finds.
    /// Terms that are written together get keys that are close, and so share a page on the disk.
    ///
    /// Anyone can make two keys collide, and all that a subject's key leads to is read at once. So
    /// unbounded lists (by kind, account or address) get negative keys, and can't collide with a
    /// subject.
    pub(super) fn key(&self) -> i64 {
        let bits = match *self {
            Self::Withdrawal(id) => id as i64,
            Self::Deposit(OutPoint { txid, vout }) => {
                Self::Transaction(txid).key().wrapping_add(1 + i64::from(vout))
            }
            _ => {
                let hash = Digest::of("indexer/term", self).0;
                i64::from_be_bytes(std::array::from_fn(|nth| hash[nth]))
            }
        };
        match self {
            Self::Kind(_) | Self::Account(..) | Self::Credit(..) | Self::Address(_) => {
                bits | i64::MIN
            }
            _ => bits & i64::MAX,
        }
    }
}

impl Record {
    /// The term that all entries of this thing share, if it is of a kind that changes.
    pub(super) fn subject(&self) -> Option<Term> {
        match self {
            Self::Deposit(it) => Some(Term::Deposit(it.outpoint)),
            Self::Withdrawal(it) => Some(Term::Withdrawal(it.id)),
            Self::Claim(it) => Some(Term::Claim(it.txid)),
            Self::Lock(it) => Some(Term::Lock(it.request)),
            Self::KeelchainBlock(it) => Some(Term::KeelchainBlock(it.keelchain_height)),
            Self::Transfer(_)
            | Self::Request(_)
            | Self::Challenge(_)
            | Self::Block(_)
            | Self::Adjustment(_) => None,
        }
    }

    /// The accounts whose coins it moves.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.terms().into_iter().filter_map(|term| match term {
            Some(Term::Account(account, ..)) => Some(account),
            _ => None,
        })
    }

    /// All that it can be found by: at most sixteen, each always in the same place.
    pub(super) fn terms(&self) -> Vec<Option<Term>> {
        use {Direction::*, Term::*};
        let kind = self.kind();
        let account = |who: AccountAddress, way| Some(Account(who.id(), kind, way));
        let mut terms = vec![self.subject(), Some(Kind(kind))];
        match self {
            Self::Deposit(it) => terms.extend([
                account(it.account, In),
                it.address.clone().map(Address),
                Some(Transaction(it.outpoint.txid)),
                it.txid.map(Transaction),
                it.mined_height.map(MinedAt),
                it.txid_height.map(MinedAt),
                it.lender.and_then(|lender| account(lender, Out)),
                it.minted.and(it.lender).and_then(|lender| account(lender, In)),
            ]),
            Self::Withdrawal(it) => terms.extend([
                account(it.account, Out),
                Some(Address(it.address.clone())),
                it.request.map(Request),
                it.txid.map(Transaction),
                it.txid_height.map(MinedAt),
            ]),
            Self::Transfer(it) => {
                terms.extend([
                    account(it.from, Out),
                    account(it.to, In),
                    Some(Request(it.request)),
                    it.leg().map(|(_, source)| Request(source)),
                ]);
            }
            Self::Lock(it) => {
                terms.extend([account(it.from, Out), account(it.to, In), Some(Request(it.request))])
            }
            Self::Request(it) => {
                terms.extend([account(it.account, Out), Some(Request(it.request))])
            }
            Self::Adjustment(it) => terms.push(account(it.account, it.direction)),
            Self::Claim(it) => {
                terms.extend([Some(Transaction(it.txid)), it.spend_txid.map(Transaction)])
            }
            Self::Challenge(it) => {
                terms.extend(
                    [Transaction(it.txid), Transaction(it.claim), MinedAt(it.mined_height)]
                        .map(Some),
                );
            }
            Self::Block(it) => terms.push(Some(Hash(it.digest.0))),
            Self::KeelchainBlock(it) => {
                let mut hash = it.hash.to_byte_array();
                hash.reverse();
                terms[1].take_if(|_| it.state == KeelchainBlockStep::Buried);
                terms.push(Some(Hash(hash)));
            }
        }
        terms
    }
}

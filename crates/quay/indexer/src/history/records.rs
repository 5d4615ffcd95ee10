//! The things that the history holds. These types are both what is stored and what is served.
//!
//! Amounts are in units, and a height is Keelchain's. The stored form is positional, so a change to
//! anything but the end of an enum needs a migration.
#![allow(missing_docs, reason = "a field with no comment is as its name says")]

use std::fmt;

use bitcoin::{BlockHash, OutPoint, ScriptBuf, Txid};
use quay_state::{AccountAddress, Digest, Expiry, LegRole, Nonce, PaymentKey, RequestId, Secret};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use strum::{EnumDiscriminants, EnumIter, EnumString, IntoStaticStr};
use utoipa::ToSchema;

use crate::schema::{Account, Hex32, OutPointText};

/// The network whose addresses Keelchain uses.
const ADDRESSES: bitcoin::Network = bitcoin::Network::Regtest;

/// Something that happened, as it stood after some block.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema, EnumDiscriminants)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[strum_discriminants(
    name(Kind),
    derive(Serialize, EnumIter, EnumString, IntoStaticStr),
    strum(serialize_all = "snake_case"),
    allow(missing_docs)
)]
pub enum Record {
    Deposit(Deposit),
    Withdrawal(Withdrawal),
    Transfer(Transfer),
    Request(Request),
    Claim(Claim),
    Challenge(Challenge),
    Block(Block),
    KeelchainBlock(KeelchainBlock),
    Adjustment(Adjustment),
    Lock(Lock),
}

/// The binary encoding can't read a tag that is a field, nor a field that older entries lack.
#[derive(Serialize, Deserialize)]
enum Stored {
    Deposit(Deposit),
    Withdrawal(Withdrawal),
    Transfer(#[serde(with = "UnkeyedTransfer")] Transfer),
    Request(Request),
    Claim(Claim),
    Challenge(Challenge),
    Block(Block),
    KeelchainBlock(KeelchainBlock),
    Adjustment(Adjustment),
    KeyedTransfer(Transfer),
    Lock(Lock),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Transfer")]
struct UnkeyedTransfer {
    request: RequestId,
    from: AccountAddress,
    to: AccountAddress,
    amount: u64,
    memo: String,
    fee: u64,
    nonce: u64,
    salt: u32,
    expiry_s: u32,
    #[serde(skip)]
    key: Option<PaymentKey>,
}

pub(super) fn store<S: Serializer>(record: &Record, to: S) -> Result<S::Ok, S::Error> {
    let stored = match record.clone() {
        Record::Deposit(it) => Stored::Deposit(it),
        Record::Withdrawal(it) => Stored::Withdrawal(it),
        Record::Transfer(it) if it.key.is_some() => Stored::KeyedTransfer(it),
        Record::Transfer(it) => Stored::Transfer(it),
        Record::Request(it) => Stored::Request(it),
        Record::Claim(it) => Stored::Claim(it),
        Record::Challenge(it) => Stored::Challenge(it),
        Record::Block(it) => Stored::Block(it),
        Record::KeelchainBlock(it) => Stored::KeelchainBlock(it),
        Record::Adjustment(it) => Stored::Adjustment(it),
        Record::Lock(it) => Stored::Lock(it),
    };
    stored.serialize(to)
}

pub(super) fn load<'de, D: Deserializer<'de>>(from: D) -> Result<Record, D::Error> {
    Ok(match Stored::deserialize(from)? {
        Stored::Deposit(it) => Record::Deposit(it),
        Stored::Withdrawal(it) => Record::Withdrawal(it),
        Stored::Transfer(it) | Stored::KeyedTransfer(it) => Record::Transfer(it),
        Stored::Request(it) => Record::Request(it),
        Stored::Claim(it) => Record::Claim(it),
        Stored::Challenge(it) => Record::Challenge(it),
        Stored::Block(it) => Record::Block(it),
        Stored::KeelchainBlock(it) => Record::KeelchainBlock(it),
        Stored::Adjustment(it) => Record::Adjustment(it),
        Stored::Lock(it) => Record::Lock(it),
    })
}

/// Which way coins move for an account. A request counts as `out`, for its fee.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    In,
    Out,
}

/// A payment to a deposit address.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = DepositRecord)]
pub struct Deposit {
    #[schema(value_type = OutPointText)]
    pub outpoint: OutPoint,
    #[schema(value_type = Account)]
    pub account: AccountAddress,
    #[schema(value_type = Option<String>, required)]
    pub address: Option<Address>,
    /// What was paid.
    pub value: u64,
    pub state: DepositStep,
    /// The Keelchain block that holds the payment.
    #[schema(required)]
    pub mined_height: Option<u32>,
    /// Its Sweep or its Refund, while one is mined.
    #[schema(value_type = Option<Hex32>, required)]
    pub txid: Option<Txid>,
    /// The Keelchain block that holds that.
    #[schema(required)]
    pub txid_height: Option<u32>,
    /// The value, less its share of the Sweep's fee. It went to the lender if there is one.
    #[schema(required)]
    pub minted: Option<u64>,
    /// What a lender paid the account for it, for good.
    #[schema(required)]
    pub advanced: Option<u64>,
    #[schema(value_type = Option<Account>, required)]
    pub lender: Option<AccountAddress>,
    /// Once it is minted: the confirmations that it had when its account got the coins.
    #[schema(required)]
    pub waited_blocks: Option<u32>,
}

/// The last thing that happened to a deposit. `minted`, `refunded` and `lost` are final. `forgotten` means that
/// Quay stopped watching one that was never swept: its owner can still take it back. `diverted` means
/// that neither its Sweep nor its Refund spent it, and `lost` that this spend is buried.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DepositStep {
    Waiting,
    Unsweepable,
    Advanced,
    Swept,
    Refunding,
    Reorged,
    Minted,
    Refunded,
    Forgotten,
    Diverted,
    Lost,
}

/// A withdrawal, or one part of a large one.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = WithdrawalRecord)]
pub struct Withdrawal {
    pub id: u64,
    #[schema(value_type = Account)]
    pub account: AccountAddress,
    #[schema(value_type = String)]
    pub address: Address,
    /// What is paid there.
    pub amount: u64,
    /// What its operator gets on top.
    pub fee: u64,
    /// The request that made it.
    #[schema(value_type = Option<Hex32>, required)]
    pub request: Option<RequestId>,
    /// Quay's fee for that request. Of a request's parts only the first has it.
    #[schema(required)]
    pub request_fee: Option<u64>,
    pub state: WithdrawalStep,
    /// Its payout, while one is mined.
    #[schema(value_type = Option<Hex32>, required)]
    pub txid: Option<Txid>,
    /// The Keelchain block that holds that.
    #[schema(required)]
    pub txid_height: Option<u32>,
    /// Once it is paid: the Keelchain blocks from its request until its payout was mined.
    #[schema(required)]
    pub waited_blocks: Option<u32>,
}

/// `paid` and `reclaimed` are final. A reorg takes `mined` back to `waiting`.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum WithdrawalStep {
    Waiting,
    Mined,
    Reclaiming,
    Paid,
    Reclaimed,
}

/// A payment on Quay. It is final. Its fields give its request's id, so a proof of that request's
/// outcome proves them all.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = TransferRecord)]
pub struct Transfer {
    #[schema(value_type = Hex32)]
    pub request: RequestId,
    #[schema(value_type = Account)]
    pub from: AccountAddress,
    #[schema(value_type = Account)]
    pub to: AccountAddress,
    pub amount: u64,
    /// Any text that the sender chose. Escape it before you show it.
    pub memo: String,
    pub fee: u64,
    pub nonce: u64,
    /// Part of the id of a request that has no expiry, and otherwise 0.
    pub salt: u32,
    /// 0 for a request from before requests had one.
    pub expiry_s: u32,
    /// The digest of the sender's idempotency key, if it gave one. For a leg, it is the id of the request
    /// that paid many or made the lock.
    #[schema(value_type = Option<Hex32>, required)]
    pub key: Option<PaymentKey>,
}

impl Transfer {
    /// What it does, and for which request, if Quay made it on that request's behalf.
    pub fn leg(&self) -> Option<(LegRole, RequestId)> {
        let role = LegRole::of(Expiry(self.expiry_s), Nonce(self.nonce));
        role.zip(self.key.map(|key| RequestId(key.0)))
    }
}

/// Coins that are held until a secret is shown. They move by transfers, so this changes no balance.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = LockRecord)]
pub struct Lock {
    /// The request that made it, which is its id.
    #[schema(value_type = Hex32)]
    pub request: RequestId,
    #[schema(value_type = Account)]
    pub from: AccountAddress,
    #[schema(value_type = Account)]
    pub to: AccountAddress,
    pub amount: u64,
    /// Any text that the payer chose. Escape it before you show it.
    pub memo: String,
    /// The SHA-256 of its secret.
    #[schema(value_type = Hex32)]
    pub hash: Digest,
    /// Its timeout in Unix time, unless that is a `timeout_height`.
    #[schema(required)]
    pub timeout_s: Option<u32>,
    #[schema(required)]
    pub timeout_height: Option<u32>,
    pub state: LockStep,
    /// Once it is unlocked.
    #[schema(value_type = Option<Hex32>, required)]
    pub secret: Option<Secret>,
}

/// The secret still works on one that is `overdue`. The last three are final. `declined` means that the
/// payee gave it back.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum LockStep {
    Open,
    Overdue,
    Unlocked,
    Returned,
    Declined,
}

/// A reclaim, or a request that paid a fee and is no transfer or withdrawal.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = RequestRecord)]
pub struct Request {
    #[schema(value_type = Hex32)]
    pub request: RequestId,
    #[schema(value_type = Account)]
    pub account: AccountAddress,
    /// `transfer`, `withdraw`, `reclaim`, `cancel`, `open_address`, `advance`, `seat`, `set_policy`, `close_key`,
    /// `close_invoice`, `pay_many`, `lock`, `unlock`, `decline` or `other`.
    pub action: String,
    pub fee: u64,
    /// Why it changed nothing, if it was refused.
    #[schema(required)]
    pub refusal: Option<String>,
}

/// A change of a balance that is no transfer, crossing or fee of the account's own.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = AdjustmentRecord)]
pub struct Adjustment {
    #[schema(value_type = Account)]
    pub account: AccountAddress,
    pub reason: AdjustmentReason,
    #[schema(inline)]
    pub direction: Direction,
    pub amount: u64,
}

/// `genesis` is a balance that the account began with, and `fees` is a sequencer's share of its block's.
/// `membership` is the sum of one block's bonds, bounties, credit that was cashed in, and key rotations.
/// `fee_returned` goes from a lender to a depositor at the mint, if the Sweep cost less than the advance
/// deducted. It comes on top of the deposit's `advanced`. `before_upgrade` is the sum of all these in the
/// blocks that the earlier release indexed.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdjustmentReason {
    Genesis,
    Fees,
    Membership,
    FeeReturned,
    BeforeUpgrade,
}

/// A claim on one of the vault's lots.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = ClaimRecord)]
pub struct Claim {
    /// The Claim transaction. Quay approves it before it is mined.
    #[schema(value_type = Hex32)]
    pub txid: Txid,
    /// Null if Quay itself claims the lot, to pay users out of the vault.
    #[schema(required)]
    pub operator: Option<u16>,
    pub lot: u64,
    /// The lot's value.
    #[schema(required)]
    pub value: Option<u64>,
    pub state: ClaimStep,
    /// The transaction that took the lot, or that ended an approved claim.
    #[schema(value_type = Option<Hex32>, required)]
    pub spend_txid: Option<Txid>,
    /// What its operator lost for it.
    #[schema(required)]
    pub bond: Option<u64>,
    /// Who got the bounty.
    #[schema(value_type = Option<Account>, required)]
    pub reporter: Option<AccountAddress>,
}

/// An honest claim is `approved`, `released` and `taken`. A false one is `unapproved` once it is mined,
/// and `slashed` if it is the one that costs its operator the bond.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ClaimStep {
    Approved,
    Released,
    Taken,
    Cancelled,
    Unapproved,
    Reorged,
    Slashed,
}

/// A buried Challenge, which ends a claim.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = ChallengeRecord)]
pub struct Challenge {
    #[schema(value_type = Hex32)]
    pub txid: Txid,
    #[schema(value_type = Hex32)]
    pub claim: Txid,
    #[schema(required)]
    pub operator: Option<u16>,
    pub lot: u64,
    /// The Keelchain block that holds it.
    pub mined_height: u32,
}

/// A block of Quay in which something was recorded.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = BlockRecord)]
pub struct Block {
    #[schema(value_type = Hex32)]
    pub digest: Digest,
    /// The sequencer's seat.
    pub proposer: u16,
    /// How many it holds, the members' duties included.
    pub requests: u32,
    /// What they paid.
    pub fees: u64,
    /// The newest Keelchain block that Quay had seen by its end.
    pub keelchain_height: u32,
}

/// A height of Keelchain, and the block that Quay saw there last.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = KeelchainBlockRecord)]
pub struct KeelchainBlock {
    pub keelchain_height: u32,
    #[schema(value_type = Hex32)]
    pub hash: BlockHash,
    pub state: KeelchainBlockStep,
}

/// Until it or a later block is `buried`, a reorg may have replaced it. A Quay that is catching up
/// names only the last of the blocks that it sees or buries at once.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum KeelchainBlockStep {
    Seen,
    Buried,
}

/// A Keelchain address. It is stored as its script.
#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct Address(pub ScriptBuf);

impl Address {
    /// The address that `text` spells, if it is one of Keelchain's.
    pub fn parse(text: &str) -> Option<Self> {
        let address = text.parse::<bitcoin::Address<_>>().ok()?.require_network(ADDRESSES);
        Some(Self(address.ok()?.script_pubkey()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match bitcoin::Address::from_script(&self.0, ADDRESSES) {
            Ok(address) => address.fmt(out),
            Err(_) => write!(out, "{:x}", self.0),
        }
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl Record {
    /// Its kind.
    pub fn kind(&self) -> Kind {
        self.into()
    }

    /// The name of its state, if it is of a kind that changes.
    pub fn state(&self) -> Option<&'static str> {
        match self {
            Self::Deposit(it) => Some(it.state.into()),
            Self::Withdrawal(it) => Some(it.state.into()),
            Self::Claim(it) => Some(it.state.into()),
            Self::Lock(it) => Some(it.state.into()),
            Self::KeelchainBlock(it) => Some(it.state.into()),
            Self::Transfer(_)
            | Self::Request(_)
            | Self::Challenge(_)
            | Self::Block(_)
            | Self::Adjustment(_) => None,
        }
    }

    /// Copies from the same record's earlier entry what Quay's state has since dropped, such as a
    /// deposit's address or a withdrawal's request.
    pub(super) fn inherit(&mut self, earlier: &Self) {
        match (self, earlier) {
            (Self::Deposit(it), Self::Deposit(old)) => {
                it.address = it.address.take().or_else(|| old.address.clone());
                // A mint under rules 3 has its returned fee in `advanced` too.
                if old.state == DepositStep::Advanced && it.lender == old.lender {
                    it.advanced = old.advanced;
                }
            }
            (Self::Withdrawal(it), Self::Withdrawal(old)) => {
                it.request = it.request.or(old.request);
                it.request_fee = it.request_fee.or(old.request_fee);
            }
            (Self::Claim(it), Self::Claim(old)) => it.value = it.value.or(old.value),
            _ => {}
        }
    }
}

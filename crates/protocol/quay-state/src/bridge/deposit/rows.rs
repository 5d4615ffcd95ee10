//! The rows of addresses, deposits and Sweep plans.

use std::collections::BTreeSet;

use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, Txid, XOnlyPublicKey};
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use signing::Signature;
use tx_graph::{
    Coin, DepositTerms, InputSeal, OperatorId, RosterId, Sweep, SweepPath, SweptDeposit, Unsweep,
};

use crate::{
    AccountId, Digest, OutputKey, SequencerIndex,
    bridge::{LotId, Member, Signers, SweepPlanId},
};

/// Names an address without the curve arithmetic that its script takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AddressId(pub Digest);

impl AddressId {
    /// The id of the address with these terms.
    pub fn of(roster: RosterId, terms: &DepositTerms) -> Self {
        Self(Digest::of("bridge/address", &(roster, terms)))
    }
}

/// An open address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The roster whose covenant can sweep it.
    pub roster: RosterId,
    /// What it commits to.
    pub terms: DepositTerms,
    /// The key in its script.
    pub key: OutputKey,
    /// Its place in the order of last use.
    pub serial: u64,
    /// Its latest deposits, oldest first.
    pub deposits: Vec<OutPoint>,
}

/// A payment to an open address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// The roster of its address.
    pub roster: RosterId,
    /// The terms of its address.
    pub terms: DepositTerms,
    /// What was paid.
    pub value: Amount,
    /// The block that holds it; none if a reorg took it.
    pub mined: Option<KeelHeight>,
    /// Every plan whose Sweep could still spend it, oldest first.
    pub plans: Vec<SweepPlanId>,
    /// How far it has come.
    pub status: DepositStatus,
    /// Whether a lender may advance it. That follows from `terms`, except in rows from before rules 5.
    pub fast: bool,
    /// What a lender paid for it, if one has.
    pub advance: Option<Advance>,
}

/// The state of a deposit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum DepositStatus {
    /// No Sweep of it is buried yet. Its [`Watch`](crate::bridge::Watch) shows one that is mined.
    Waiting,
    /// It is too small or too large to sweep. Its depositor can take it back after the timeout.
    Unsweepable,
    /// Its payee was credited `amount` when Quay reached Keelchain block `at`.
    Minted { amount: Amount, sweep: Txid, at: KeelHeight },
    /// Its depositor took it back, by a Refund that Keelchain block `at` buried. Or `refund` is an
    /// overdue Sweep, whose Unsweep pays the address again.
    Refunded { refund: Txid, at: KeelHeight },
    /// Keelchain block `at` buried a spend that is neither its Refund nor a Sweep that Quay can mint
    /// for. The keys of its address stole it, or Quay has lost the blocks that planned its Sweep.
    Lost { spend: Txid, at: KeelHeight },
}

impl DepositStatus {
    /// Whether the deposit has ended, and is in the archive.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Waiting | Self::Unsweepable)
    }
}

impl Deposit {
    /// The account that it is for.
    pub fn account(&self) -> AccountId {
        AccountId(self.terms.account)
    }

    /// It, as an input of a Sweep.
    pub(super) fn swept(&self, outpoint: OutPoint, path: SweepPath) -> SweptDeposit {
        let coin = Coin { outpoint, value: self.value };
        SweptDeposit { roster: self.roster, terms: self.terms, coin, path }
    }

    /// The block that holds it and what was advanced on it, while its lender waits for the mint.
    pub(crate) fn at_risk(&self) -> Option<(KeelHeight, Amount)> {
        let advance = self.advance.filter(|_| self.status == DepositStatus::Waiting)?;
        (advance.paid > Amount::ZERO).then_some((self.mined?, advance.paid))
    }
}

/// What a lender paid for a deposit's mint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    /// Who gets the mint.
    pub lender: AccountId,
    /// What the depositor got, for good. It rises at the mint if the Sweep cost less than expected.
    pub paid: Amount,
    /// The newest Keelchain block that Quay had seen by then.
    pub at: KeelHeight,
}

/// A lender's request to advance some deposits, all of them or none. It states what the lender
/// relied on, so a leader that holds it back can't make it land on other terms.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvanceOffer {
    /// Quay's newest Keelchain block.
    pub tip: BlockHash,
    /// The Sweep that spends the deposits.
    pub sweep: Txid,
    /// What each deposit pays towards that Sweep's fee.
    pub sweep_fee_each: Amount,
    /// The most that all lenders together may then have advanced on any one of the deposits' blocks.
    pub limit: Amount,
    /// At most [`ADVANCES_MAX`](super::ADVANCES_MAX).
    pub deposits: Vec<OutPoint>,
}

/// A Sweep and its lots, as Quay ordered them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepPlan {
    /// The sequencer that runs the signing. It can delay the plan, but is trusted with nothing
    /// else.
    pub coordinator: SequencerIndex,
    /// Who signs the lots' graphs.
    pub signers: Signers,
    /// The Sweep.
    pub sweep: Sweep,
    /// Its id.
    pub txid: Txid,
    /// The lot in each of its outputs.
    pub lots: Vec<LotId>,
    /// The rate that it pays.
    pub fee_rate: FeeRate,
    /// What each deposit pays towards that.
    pub fee_each: Amount,
    /// The old lots that it spends, if any.
    pub migration: Option<Migration>,
    /// For each FROST key that seals its rescued deposits, the sequencers that sign. A sealing that
    /// is replaced stays, empty, so that a late call about it can't spoil the new one's session.
    pub sealings: Vec<Sealing>,
    /// The Keelchain height at which Quay ordered it.
    pub ordered: KeelHeight,
    /// Quay's time when it ordered the plan.
    pub ordered_ms: u64,
    /// Exiting operators without which some of its inputs can't be spent.
    pub exiting_operators: BTreeSet<OperatorId>,
    /// Who signs for the deposits that it spends by shared keys.
    pub key_signings: Vec<KeySigning>,
    /// How often Quay has replaced one of the Sweep's signers. All of them then draw new nonces.
    pub revision: u32,
}

impl SweepPlan {
    /// The deposit under which its stake outputs are filed.
    pub(crate) fn first_deposit(&self) -> Option<OutPoint> {
        self.sweep.deposits.first().map(|deposit| deposit.coin.outpoint)
    }

    /// Everyone who is asked to sign for its deposits.
    pub fn sweepers(&self) -> impl Iterator<Item = Member> {
        self.signers.members().chain(self.exiting_operators.iter().copied().map(Member::Operator))
    }

    /// Everyone whose refusal would end it before its graphs are stored.
    pub fn awaits(&self) -> impl Iterator<Item = Member> {
        let exiting = self.exiting_operators.iter().copied().map(Member::Operator);
        (self.signers.members().chain(self.sealers()))
            .chain(exiting)
            .chain(self.old_covenant().into_iter().flat_map(Signers::members))
    }

    /// The signers of the lots that it migrates, unless it goes without them.
    pub(crate) fn old_covenant(&self) -> Option<&Signers> {
        let migration = self.migration.as_ref().filter(|_| self.sweep.rescuer_of_lots().is_none());
        migration.map(|it| &it.signers)
    }

    /// How many inputs its Sweep has.
    pub fn inputs(&self) -> usize {
        let migrated = self.migration.as_ref().map_or(0, |migration| migration.lots.len());
        self.sweep.deposits.len() + self.sweep.escape_outputs.len() + migrated
    }

    /// Its graphs' signers, and the sequencers that sign its Sweep. Some may be listed twice.
    pub fn depends_on(&self) -> impl Iterator<Item = Member> {
        let pair_signers = self.key_signings.iter().flat_map(|signing| &signing.sequencers);
        let pair_signers = pair_signers.copied().map(Member::Sequencer);
        self.signers.members().chain(self.sealers()).chain(pair_signers)
    }

    pub(super) fn sealers(&self) -> impl Iterator<Item = Member> {
        self.sealings.iter().flat_map(|it| &it.sequencers).copied().map(Member::Sequencer)
    }
}

/// What Quay is waiting for from a Sweep plan that it hasn't given up on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each field is the stage's deadline")]
pub enum PlanStage {
    /// Its graphs and then its Sweep are being signed.
    Signing { until_ms: u64 },
    /// Its Sweep is sent, or mined but not buried.
    Sent { until: KeelHeight },
}

/// The time for which a coordinator is passed over.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cooldown {
    /// When it last failed a plan.
    pub since_ms: u64,
    /// The Keelchain height at which the cooldown ends.
    pub until: KeelHeight,
}

/// The quorum that signs a plan's rescued deposits with one FROST key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealing {
    /// The key.
    pub key: XOnlyPublicKey,
    /// Who signs. Each must answer both rounds, or be listed like any other signer.
    pub sequencers: Vec<SequencerIndex>,
    /// How many of the Sweep's inputs name the key.
    pub inputs: u16,
}

/// The members that sign a plan's deposits with one set of [`tx_graph::DepositKeys`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySigning {
    /// A roster that has those keys.
    pub roster: RosterId,
    /// Three sequencers of each group, which sign with the pair keys.
    pub sequencers: Vec<SequencerIndex>,
    /// The one that signs with the operators' key.
    pub operator: OperatorId,
    /// How many of the Sweep's inputs they sign.
    pub inputs: u16,
}

impl KeySigning {
    /// Everyone who signs.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let sequencers = self.sequencers.iter().copied().map(Member::Sequencer);
        sequencers.chain([Member::Operator(self.operator)])
    }
}

/// The old lots that a plan spends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The signers of every one of them.
    pub signers: Signers,
    /// In the order of the Sweep's inputs.
    pub lots: Vec<LotId>,
}

/// Names one of an overdue plan's Unsweeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnsweepId {
    /// The plan.
    pub plan: SweepPlanId,
    /// The first of its Sweep's outputs that this one spends.
    pub first_vout: u32,
}

/// One Unsweep of a Sweep that was not mined by the time that it was due.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overdue {
    /// The Unsweep.
    pub unsweep: Unsweep,
    /// The Sweep's id.
    pub txid: Txid,
    /// Whose covenant the Sweep pays.
    pub signers: Signers,
    /// The operator that has signed it, with the signatures.
    pub signatures: Option<(OperatorId, UnsweepSignatures)>,
    /// Whether the Sweep has been mined late, and buried.
    pub is_swept: bool,
}

/// What an Unsweep's witnesses need, for each input in order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsweepSignatures {
    /// The operator's.
    pub signatures: Vec<Signature>,
    /// The sequencers'.
    pub seals: Vec<InputSeal>,
}

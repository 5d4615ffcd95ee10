//! One version of the roster, and how a signed [`Change`] makes the next of it.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use ::signing::SECP;
use bitcoin::{
    XOnlyPublicKey,
    secp256k1::{Keypair, Message, schnorr::Signature},
};
use params::Params;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tx_graph::{Context, Covenant, DepositKeys, OperatorId, Roster};

use crate::{
    AccountId, Digest, SequencerIndex,
    bridge::{BridgeRefusal, Member, Signers},
};

/// Bounds the cache of covenants that no lot uses. Each set of absent signers gives another
/// covenant.
const SPARE_COVENANTS: usize = 256;

/// One roster. The row alone is enough to derive its addresses and graphs.
#[derive(Debug, Serialize, Deserialize)]
pub struct RosterVersion {
    pub(super) roster: Roster,
    params: Params,
    /// The digest of the founders and their settings, which operators' statements are signed for.
    pub(super) origin: Digest,
    /// The keys of the operators that sat before and don't now.
    pub(super) former: BTreeMap<OperatorId, XOnlyPublicKey>,
    pub(super) seats: u32,
    change: Option<Change>,
    #[serde(skip)]
    context: OnceLock<Result<Arc<Context>, tx_graph::Error>>,
    #[serde(skip)]
    covenants: Mutex<HashMap<Signers, Arc<Covenant>>>,
}

impl RosterVersion {
    /// The founders, under these settings.
    pub fn new(roster: Roster, params: Params) -> Self {
        Self {
            origin: Digest::of("bridge/founders", &(&roster, &params)),
            seats: roster.operators.len() as u32,
            roster,
            params,
            former: BTreeMap::new(),
            change: None,
            context: OnceLock::new(),
            covenants: Mutex::default(),
        }
    }

    /// A copy to which `change` has yet to be applied.
    pub(super) fn successor(&self, change: Change) -> Self {
        Self {
            origin: self.origin,
            former: self.former.clone(),
            seats: self.seats,
            change: Some(change),
            ..Self::new(self.roster.clone(), self.params.clone())
        }
    }

    /// The settings in its scripts.
    pub fn params(&self) -> &Params {
        &self.params
    }

    /// The change that made this version from the last. The founders' has none.
    pub fn change(&self) -> Option<&Change> {
        self.change.as_ref()
    }

    /// How many operators it has, counting ejected ones, since an ejection rests on Quay's word.
    /// [`Change::AdmittedWithout`] leaves an empty seat too.
    pub fn seats(&self) -> usize {
        self.seats as usize
    }

    /// Every operator that had sat by then, with its key.
    pub fn operators_so_far(&self) -> impl Iterator<Item = (OperatorId, XOnlyPublicKey)> {
        self.roster.operators.iter().chain(&self.former).map(|(id, key)| (*id, *key))
    }

    /// The operator, present or former, that has this key.
    pub fn operator_with(&self, key: XOnlyPublicKey) -> Option<OperatorId> {
        self.operators_so_far().find(|(_, other)| *other == key).map(|(id, _)| id)
    }

    /// The key of a present or former operator, or of one of this version's sequencers.
    pub fn key_of(&self, member: Member) -> Option<XOnlyPublicKey> {
        match member {
            Member::Operator(id) => self.roster.operators.get(&id).or(self.former.get(&id)),
            Member::Sequencer(index) => self.roster.sequencers.get(usize::from(index.0)),
        }
        .copied()
    }

    /// The keys.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The shared keys on its addresses' key path. Only the version that adds them has any: every
    /// later change replaces a holder of one of the keys, or the FROST key that they rely on.
    pub fn deposit_keys(&self) -> Option<&DepositKeys> {
        match self.change() {
            Some(Change::DepositKeys { keys, .. }) => Some(keys),
            _ => None,
        }
    }

    /// Names the set of seated operators, for which an operators' key is dealt.
    pub fn operators_digest(&self) -> Digest {
        Digest::of("bridge/operators", &self.roster.operators)
    }

    /// The roster's scripts, derived once. It fails if too few operators are left to run a bridge.
    pub fn context(&self) -> Result<&Arc<Context>, tx_graph::Error> {
        let derive = || {
            let mut context = Context::new(self.roster.clone(), self.params.clone())?;
            if self.seats() > self.roster.operators.len() {
                context = context.after_an_ejection();
            }
            if let Some(keys) = self.deposit_keys() {
                context = context.with_deposit_keys(keys.clone())?;
            }
            Ok(Arc::new(context.with_former(&self.former)))
        };
        self.context.get_or_init(derive).as_ref().map_err(Clone::clone)
    }

    /// The covenant of some of this roster's members. Those `in_use` are not forgotten to make room.
    pub(super) fn covenant<'a>(
        &self,
        signers: &Signers,
        in_use: impl Iterator<Item = &'a Signers>,
    ) -> Result<Arc<Covenant>, tx_graph::Error> {
        let Roster { operators, sequencers, .. } = &self.roster;
        // A forged row can list millions, and finding their duplicates would take a second.
        if signers.operators.len() > operators.len() || signers.substitutes.len() > sequencers.len()
        {
            return Err(tx_graph::Error::Roster("a lot has more signers than it has members"));
        }
        if let Some(covenant) = self.covenants.lock().get(signers) {
            return Ok(covenant.clone());
        }
        let operators = signers
            .operators
            .iter()
            .map(|id| operators.get(id).copied().ok_or(tx_graph::Error::UnknownOperator(*id)));
        let substitutes = signers.substitutes.iter().map(|SequencerIndex(index)| {
            let key = sequencers.get(usize::from(*index)).copied();
            key.ok_or(tx_graph::Error::UnknownSequencer((*index).into()))
        });
        let keys = operators.chain(substitutes).collect::<Result<Vec<_>, _>>()?;
        let covenant = Arc::new(Covenant::new(self.context()?, keys)?);
        let mut covenants = self.covenants.lock();
        if !covenants.is_empty() && covenants.len().is_multiple_of(SPARE_COVENANTS) {
            let in_use: HashSet<_> = in_use.collect();
            covenants.retain(|signers, _| in_use.contains(signers));
        }
        covenants.insert(signers.clone(), covenant.clone());
        Ok(covenant)
    }

    /// Signs `statement` for this bridge and no other.
    pub fn sign(&self, keypair: &Keypair, statement: Statement) -> Signature {
        SECP.sign_schnorr_no_aux_rand(&self.message(statement), keypair)
    }

    /// How many of this roster's operators must consent to a newcomer.
    ///
    /// A third may be dead or hostile and not block an admission. With the veto on, those who
    /// didn't consent must also be too few to veto, and those who did must be able to veto already.
    ///
    /// Ejected operators don't count. If Quay ejected them falsely, no number of newcomers makes up for
    /// them among a lot's signers: see [`crate::State::signers_needed`].
    pub fn consents_needed(&self) -> usize {
        self.consents_needed_without(0)
    }

    fn consents_needed_without(&self, retired: usize) -> usize {
        let params = self.params();
        let roster_version = self.roster().operators.len().saturating_sub(retired);
        params::quorum(roster_version)
            .max(params.assisting_operators(roster_version))
            .max(params.veto_operators.into())
    }

    /// Whether both the retired operator and the one that asked for that still have their seats.
    pub fn upholds(&self, operator: OperatorId, retirement: &Retirement) -> bool {
        [operator, retirement.asker].iter().all(|id| self.roster.operators.contains_key(id))
    }

    /// Counts these consents to a newcomer. It goes without `retired` seats only if it must.
    pub fn admission(
        &self,
        consents: BTreeMap<OperatorId, Signature>,
        mut retired: BTreeMap<OperatorId, Retirement>,
    ) -> Admission {
        let is_short = consents.len() < self.consents_needed();
        retired.retain(|id, row| is_short && !consents.contains_key(id) && self.upholds(*id, row));
        Admission { needed: self.consents_needed_without(retired.len()), consents, retired }
    }

    /// The id that the next new key gets.
    pub fn next_operator(&self) -> OperatorId {
        let ids = self.roster().operators.keys().chain(self.former.keys());
        OperatorId(ids.max().map_or(0, |id| id.0.saturating_add(1)))
    }

    /// The roster that `change` makes of this one, if it is duly signed.
    pub fn amend(&self, change: Change) -> Result<Self, BridgeRefusal> {
        let mut next = self.successor(change.clone());
        match change {
            Change::Ejected(operators) => {
                operators.into_iter().try_for_each(|operator| next.unseat(operator))?;
                // Quay must be able to eject everyone, even if that leaves no bridge.
                return Ok(next);
            }
            Change::Admitted { key, consents } => {
                self.check_consents(key, &consents, 0)?;
                next.seat(key)?;
                next.seats += 1;
            }
            Change::AdmittedWithout { key, consents, retired } => {
                if self.params.veto_is_on() {
                    return Err(BridgeRefusal::VetoNeedsEverySeat);
                }
                for (operator, retirement) in &retired {
                    if consents.contains_key(operator) || !self.upholds(*operator, retirement) {
                        return Err(BridgeRefusal::NotSitting);
                    }
                    let Retirement { asker, signature } = retirement;
                    self.check_said(*asker, Statement::Retire(*operator), signature)?;
                }
                self.check_consents(key, &consents, retired.len())?;
                next.seat(key)?;
                next.seats = (next.seats + 1).max(next.roster.operators.len() as u32 + 1);
            }
            Change::Left { operator, signature } => {
                self.check_said(operator, Statement::Leave, &signature)?;
                next.unseat(operator)?;
                next.seats -= 1;
            }
            Change::Rotated { operator, key, signature } => {
                self.check_said(operator, Statement::Rotate(key), &signature)?;
                next.unseat(operator)?;
                next.seat(key)?;
            }
            Change::Committee(sequencers) => {
                // Drop the FROST key: a sequencer that left still holds a share of it, and the new
                // one has none.
                (next.roster.sequencers, next.roster.seal_key) = (sequencers, None);
            }
            Change::SealKey(key) => next.roster.seal_key = Some(key),
            Change::DepositKeys { keys, dealer, signature } => {
                let dealt = Statement::Deal(keys.operators, self.operators_digest());
                self.check_said(dealer, dealt, &signature)?;
            }
        }
        next.context()?;
        Ok(next)
    }

    /// Whether this is the roster that its own change, duly signed, makes of `last`.
    pub fn follows(&self, last: &Self) -> bool {
        let next = self.change().and_then(|change| last.amend(change.clone()).ok());
        next.is_some_and(|next| crate::codec::encode(&next) == crate::codec::encode(self))
    }

    fn check_consents(
        &self,
        key: XOnlyPublicKey,
        consents: &BTreeMap<OperatorId, Signature>,
        retired: usize,
    ) -> Result<(), BridgeRefusal> {
        let (got, needed) = (consents.len() as u32, self.consents_needed_without(retired) as u32);
        if got < needed {
            return Err(BridgeRefusal::TooFewConsents { got, needed });
        }
        consents
            .iter()
            .try_for_each(|(id, consent)| self.check_said(*id, Statement::Admit(key), consent))
    }

    pub(super) fn check_said(
        &self,
        operator: OperatorId,
        statement: Statement,
        signature: &Signature,
    ) -> Result<(), BridgeRefusal> {
        let key = self.roster().operators.get(&operator).ok_or(BridgeRefusal::NotSitting)?;
        self.check_signed(key, statement, signature)
    }

    pub(crate) fn check_signed(
        &self,
        key: &XOnlyPublicKey,
        statement: Statement,
        signature: &Signature,
    ) -> Result<(), BridgeRefusal> {
        let verdict = SECP.verify_schnorr(signature, &self.message(statement), key);
        verdict.map_err(|_| BridgeRefusal::BadStatement)
    }

    fn message(&self, statement: Statement) -> Message {
        Message::from_digest(Digest::of("bridge/statement", &(self.origin, statement)).0)
    }

    fn seat(&mut self, key: XOnlyPublicKey) -> Result<(), BridgeRefusal> {
        if self.operator_with(key).is_some() {
            return Err(BridgeRefusal::KeyUsed);
        }
        self.roster.operators.insert(self.next_operator(), key);
        Ok(())
    }

    fn unseat(&mut self, operator: OperatorId) -> Result<(), BridgeRefusal> {
        let key = self.roster.operators.remove(&operator).ok_or(BridgeRefusal::NotSitting)?;
        self.former.insert(operator, key);
        Ok(())
    }
}

/// What an operator's Keelchain key can sign about seats. A key is seated once at most, so no
/// statement can be replayed, and none needs to name a roster version, which might be stale by the
/// time it is counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Statement {
    /// This key may have a seat.
    Admit(XOnlyPublicKey),
    /// I give up my seat.
    Leave,
    /// This key takes my seat.
    Rotate(XOnlyPublicKey),
    /// This account speaks for me on Quay.
    Account(AccountId),
    /// I take this key's seat and answer for its claims, and this account speaks for me.
    Succeed(XOnlyPublicKey, AccountId),
    /// I have given this key's secret to the operators with this [digest](RosterVersion::operators_digest),
    /// and to nobody else.
    Deal(XOnlyPublicKey, Digest),
    /// This operator has been silent for weeks, so newcomers may be admitted without it.
    Retire(OperatorId),
    /// I have checked the Quay block whose [`crate::bridge::AttestationTarget`] has this digest.
    Attest(Digest),
}

/// How one roster differs from the last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Change {
    /// These made false claims, on Quay's word.
    Ejected(Vec<OperatorId>),
    /// `key` has the next id, by the [`Statement::Admit`] of enough sitting operators.
    Admitted { key: XOnlyPublicKey, consents: BTreeMap<OperatorId, Signature> },
    /// The operator signed [`Statement::Leave`].
    Left { operator: OperatorId, signature: Signature },
    /// The operator signed [`Statement::Rotate`], and `key` has the next id.
    Rotated { operator: OperatorId, key: XOnlyPublicKey, signature: Signature },
    /// These are the sequencers' keys now, on Quay's word. A seal alone spends no deposit or lot.
    Committee(Vec<XOnlyPublicKey>),
    /// The sequencers have made this FROST key, on Quay's word too.
    SealKey(XOnlyPublicKey),
    /// Addresses have these keys on their key path. The pair keys rest on Quay's word. The operators'
    /// key doesn't, or a captured Quay could name one of its own: `dealer` signed [`Statement::Deal`].
    DepositKeys { keys: DepositKeys, dealer: OperatorId, signature: Signature },
    /// As `Admitted`, by enough of the operators that are not `retired`. That they were silent rests on
    /// Quay's word, so the roster has an empty seat from then on, as after an ejection.
    AdmittedWithout {
        key: XOnlyPublicKey,
        consents: BTreeMap<OperatorId, Signature>,
        retired: BTreeMap<OperatorId, Retirement>,
    },
}

/// A seated operator's request to retire a silent seat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// Who asked.
    pub asker: OperatorId,
    /// Its [`Statement::Retire`].
    pub signature: Signature,
}

/// How far a newcomer has got towards a seat.
#[derive(Debug, Clone)]
pub struct Admission {
    /// The seated operators' [`Statement::Admit`].
    pub consents: BTreeMap<OperatorId, Signature>,
    /// How many of those it needs.
    pub needed: usize,
    /// The seats that it goes without.
    retired: BTreeMap<OperatorId, Retirement>,
}

impl Admission {
    /// The change that seats `key`.
    pub(super) fn into_change(self, key: XOnlyPublicKey) -> Change {
        let Self { consents, retired, .. } = self;
        match retired.is_empty() {
            true => Change::Admitted { key, consents },
            false => Change::AdmittedWithout { key, consents, retired },
        }
    }
}

//! Operators that join, leave and change their keys. See `journal/changing-the-roster.md`.
//!
//! An id names one key for good. In a key rotation the old id exits, and a new id takes over its
//! seat and bond.

use bitcoin::{Amount, XOnlyPublicKey, secp256k1::schnorr::Signature};
use tx_graph::OperatorId;

use crate::{AccountId, Refusal, State};
use crate::{
    account_key::is_signed_digest,
    bridge::{
        BridgeEvent, BridgeRefusal, Change, Member, Newcomer, Operator, SeatAction, Statement, Step,
    },
};

/// How many of each operator's consents Quay keeps. A new one pushes out the oldest.
const CONSENTS_MAX: usize = 8;
const URL_BYTES_MAX: usize = 200;

impl State {
    /// The operators that sit or are exiting: they sign, and a false claim costs them a bond.
    pub fn serving_operators(&self) -> impl Iterator<Item = OperatorId> {
        self.operators.iter().filter(|(_, operator)| operator.is_serving()).map(|(id, _)| *id)
    }

    /// The id that holds this one's bond and is paid its credit: itself, unless it has rotated.
    pub fn rotated_to(&self, id: OperatorId) -> OperatorId {
        self.succession(id).last().unwrap_or(id)
    }

    /// This operator's earlier keys that are still exiting.
    pub fn earlier_keys(&self, id: OperatorId) -> impl Iterator<Item = OperatorId> {
        self.serving_operators().filter(move |it| *it != id && self.rotated_to(*it) == id)
    }

    /// `id`, and each later key of the same operator.
    pub(crate) fn succession(&self, id: OperatorId) -> impl Iterator<Item = OperatorId> {
        std::iter::successors(Some(id), |id| {
            self.operators.get(id)?.rotated_to.filter(|rotated_to| rotated_to > id)
        })
    }

    /// The sitting operators that consent to `key`.
    pub fn consents_to(
        &self,
        key: XOnlyPublicKey,
    ) -> impl Iterator<Item = (OperatorId, Signature)> {
        self.sitting_operators().filter_map(move |id| {
            let (_, consent) = self.consents.get(&id)?.iter().find(|(other, _)| *other == key)?;
            Some((id, *consent))
        })
    }

    /// The least fee for `action`, or why `from` may not send it. Only a joining operator pays one.
    pub(crate) fn seat_fee(
        &self,
        from: AccountId,
        action: &SeatAction,
    ) -> Result<Amount, BridgeRefusal> {
        match action {
            SeatAction::Join(newcomer) => {
                if self.latest_roster_version().operator_with(newcomer.key).is_some() {
                    return Err(BridgeRefusal::KeyUsed);
                }
                let admission = self.admission_of(newcomer.key);
                let (got, needed) = (admission.consents.len() as u32, admission.needed as u32);
                let refusal = BridgeRefusal::TooFewConsents { got, needed };
                if got < needed { Err(refusal) } else { Ok(self.rules().fee) }
            }
            _ => self.operator_of(from).map(|_| Amount::ZERO),
        }
    }

    fn check_newcomer(&self, newcomer: &Newcomer, said: Statement) -> Result<(), BridgeRefusal> {
        let Newcomer { key, account, proof, url } = newcomer;
        check_url(url)?;
        if self.member(*account).is_ok() {
            return Err(BridgeRefusal::KeyUsed);
        }
        self.latest_roster_version().check_signed(key, said, proof)
    }
}

fn check_url(url: &str) -> Result<(), BridgeRefusal> {
    let is_sound = url.len() <= URL_BYTES_MAX
        && params::after_scheme(url).is_some()
        && url.bytes().all(|byte| byte.is_ascii_graphic());
    is_sound.then_some(()).ok_or(BridgeRefusal::BadUrl)
}

impl Step<'_> {
    /// Executes a request about a seat. Returns the new operator's id, after a join or a rotation
    /// that didn't have to wait.
    pub(crate) fn act_on_seat(
        &mut self,
        from: AccountId,
        action: &SeatAction,
    ) -> Result<Option<OperatorId>, Refusal> {
        let sender = self.operator_of(from);
        match action {
            SeatAction::Join(newcomer) => return self.join(from, newcomer).map(Some),
            SeatAction::Rotate { rotated_to, signature, acceptance } => {
                let operator = sender?;
                if !is_signed_digest(rotated_to.account, rotated_to.offer(), acceptance)
                    || !self.has_its_first_key(rotated_to.account)
                {
                    return Err(BridgeRefusal::BadStatement.into());
                }
                return Ok(self.rotate(operator, rotated_to, *signature)?);
            }
            SeatAction::Admit { key, consent } => self.consent(sender?, *key, *consent)?,
            SeatAction::Leave(signature) => {
                let operator = sender?;
                self.check_nominee(operator, None)?;
                self.amend_roster(Change::Left { operator, signature: *signature })?;
                self.begin_leaving(operator, None);
            }
            SeatAction::Retire { operator, signature } => {
                self.retire_seat(sender?, *operator, *signature)?;
            }
            SeatAction::Bond(amount) => self.add_to_bond(sender?, *amount)?,
            SeatAction::Announce(url) => {
                check_url(url)?;
                self.operators.update(&sender?, |operator| operator.url = Some(url.clone()));
            }
        }
        Ok(None)
    }

    fn consent(
        &mut self,
        operator: OperatorId,
        key: XOnlyPublicKey,
        consent: Signature,
    ) -> Result<(), BridgeRefusal> {
        self.latest_roster_version().check_said(operator, Statement::Admit(key), &consent)?;
        if self.latest_roster_version().operator_with(key).is_some() {
            return Err(BridgeRefusal::KeyUsed);
        }
        self.consents.upsert(operator, |consents| {
            consents.retain(|(other, _)| *other != key);
            consents.push((key, consent));
            consents.drain(..consents.len().saturating_sub(CONSENTS_MAX));
        });
        Ok(())
    }

    fn join(&mut self, from: AccountId, newcomer: &Newcomer) -> Result<OperatorId, Refusal> {
        if from != newcomer.account {
            return Err(BridgeRefusal::NotYours.into());
        }
        self.check_newcomer(newcomer, Statement::Account(from))?;
        self.wait_to_join()?;
        let (key, bond) = (newcomer.key, self.settings().bond);
        // Check the balance first: verifying the consents and deriving a roster cost too much to do
        // for a request that will be refused.
        let balance = self.balance(&from);
        if balance < bond {
            return Err(Refusal::Overdraft { balance, amount: bond });
        }
        let id = self.latest_roster_version().next_operator();
        let next = self.latest_roster_version().amend(self.admission_of(key).into_change(key))?;
        self.debit(from, bond)?;
        self.begin_roster_version(next);
        self.note_seating();
        let url = Some(newcomer.url.clone());
        self.operators.insert(id, Operator { url, ..Operator::new(from, bond) });
        self.emit(BridgeEvent::Joined { operator: id, account: from, bond });
        Ok(id)
    }

    fn rotate(
        &mut self,
        operator: OperatorId,
        rotated_to: &Newcomer,
        signature: Signature,
    ) -> Result<Option<OperatorId>, BridgeRefusal> {
        let Operator { account: old_account, bond, barred_until, .. } =
            *self.check_sitting(operator)?;
        let old_key =
            self.key_of(Member::Operator(operator)).ok_or(BridgeRefusal::NotAnOperator)?;
        self.check_newcomer(rotated_to, Statement::Succeed(old_key, rotated_to.account))?;
        self.check_nominee(operator, Some(rotated_to.key))?;
        self.wait_to_rotate(operator)?;
        let change = Change::Rotated { operator, key: rotated_to.key, signature };
        if let Some(rest_ends) = self.rest_ends() {
            self.latest_roster_version().amend(change)?;
            self.nominate(operator, rotated_to.key, rest_ends);
            return Ok(None);
        }
        let (id, account) = (self.latest_roster_version().next_operator(), rotated_to.account);
        self.amend_roster(change)?;
        self.note_seating();
        self.begin_leaving(operator, Some(id));
        self.operators.update(&operator, |old| old.bond = Amount::ZERO);
        let url = Some(rotated_to.url.clone());
        self.operators.insert(id, Operator { url, barred_until, ..Operator::new(account, bond) });
        let balance = self.balance(&old_account);
        self.change_account(old_account, |old| old.balance = Amount::ZERO);
        self.credit(account, balance);
        self.emit(BridgeEvent::Rotated { operator, rotated_to: id, account });
        Ok(Some(id))
    }

    fn add_to_bond(&mut self, id: OperatorId, amount: Amount) -> Result<(), Refusal> {
        let Operator { account, bond, .. } = *self.check_sitting(id)?;
        let (least, most) = (Amount::ONE_SAT, self.settings().bond.checked_sub(bond));
        let most = most.filter(|most| *most >= least).ok_or(BridgeRefusal::AlreadyDone)?;
        if !(least..=most).contains(&amount) {
            return Err(BridgeRefusal::AmountOutOfRange { least, most }.into());
        }
        self.debit(account, amount)?;
        self.operators.update(&id, |operator| operator.bond += amount);
        self.emit(BridgeEvent::Bonded { operator: id, amount });
        Ok(())
    }
}

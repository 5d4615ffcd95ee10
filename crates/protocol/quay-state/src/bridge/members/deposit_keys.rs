//! Making a roster's [`DepositKeys`] on Quay. See `journal/pair-keys.md`.
//!
//! Both holders of each pair key post its public half. An operator deals the operators' key, and each
//! operator that can open its copy acknowledges that. Quay then starts a roster with those keys.
//! Until it does, new addresses have the key path of all operators, so a member that disrupts this
//! costs bytes and nothing else.
//!
//! Posts and dealings are filed under their holders' own keys, and outlast a change of roster. So a
//! new operator needs only a new dealing, and a new sequencer only its own three pair keys.

use bitcoin::XOnlyPublicKey;
use tx_graph::{DepositKeys, OperatorId, RosterId};

use crate::bridge::{
    BridgeRefusal, Change, Dealing, DealtKey, DepositKeyAction, Member, Statement, Step,
};
use crate::{Digest, SequencerIndex, State};

/// How long each operator has its turn to deal, and how long a dealing has to be acknowledged.
const DEALING_BLOCKS: u32 = 3;

impl State {
    /// Whether the newest roster could have deposit keys, and has none yet.
    pub fn lacks_deposit_keys(&self) -> bool {
        let latest = self.latest_roster_version();
        self.settings().frost_rescue
            && latest.deposit_keys().is_none()
            && latest.seat_groups().is_some()
    }

    /// The operators' key that was dealt for the operators of `roster`.
    pub fn dealt_key(&self, roster: RosterId) -> Option<&DealtKey> {
        self.dealt_keys.get(&self.roster_version(roster).ok()?.operators_digest())
    }

    /// The operator that may deal now, if a dealing is due.
    pub fn dealer(&self) -> Option<OperatorId> {
        let has_failed =
            |dealt: &DealtKey| !dealt.is_accepted() && self.tip() >= dealt.dealt + DEALING_BLOCKS;
        if !self.lacks_deposit_keys() || !self.dealt_key(self.roster_id()).is_none_or(has_failed) {
            return None;
        }
        let seated = self.latest_roster_version().roster().operators.keys().copied();
        let present = Vec::from_iter(seated.filter(|id| !self.is_away(Member::Operator(*id))));
        let turn = (self.tip().0 / DEALING_BLOCKS) as usize;
        Some(present[turn.checked_rem(present.len())?])
    }

    /// What each of the two holders has posted, for each pair of the newest roster's sequencers.
    pub fn posted_pair_keys(
        &self,
    ) -> impl Iterator<Item = ([SequencerIndex; 2], [Option<XOnlyPublicKey>; 2])> {
        self.latest_roster_version().sequencer_pairs().map(|(seats, [low, high])| {
            (seats, [(low, high), (high, low)].map(|post| self.pair_keys.get(&post).copied()))
        })
    }

    /// The change that gives the newest roster its deposit keys, once they are all made.
    fn deposit_keys_made(&self) -> Option<Change> {
        let latest = self.latest_roster_version();
        self.lacks_deposit_keys().then_some(())?;
        let dealt = self.dealt_key(self.roster_id()).filter(|dealt| dealt.is_accepted())?;
        let agreed = self.posted_pair_keys().map(|(_, [low, high])| low.filter(|_| low == high));
        let keys =
            DepositKeys { pairs: agreed.collect::<Option<_>>()?, operators: dealt.dealing.key };
        keys.check(latest.roster(), latest.params()).ok()?;
        Some(Change::DepositKeys { keys, dealer: dealt.dealer, signature: dealt.dealing.signature })
    }
}

impl Step<'_> {
    pub(crate) fn make_deposit_keys(
        &mut self,
        by: Member,
        action: &DepositKeyAction,
    ) -> Result<(), BridgeRefusal> {
        match (by, action) {
            (Member::Sequencer(seat), DepositKeyAction::PostPairKey { partner, key }) => {
                self.post_pair_key(seat, *partner, *key)
            }
            (Member::Operator(dealer), DepositKeyAction::Deal(dealing)) => {
                self.take_dealing(dealer, dealing)
            }
            (Member::Operator(holder), DepositKeyAction::Acknowledge { operators, key }) => {
                self.acknowledge_dealing(holder, *operators, *key)
            }
            _ => Err(BridgeRefusal::NotYours),
        }
    }

    /// Starts the roster that has the deposit keys, if they are all made.
    pub(crate) fn adopt_deposit_keys(&mut self) {
        if let Some(change) = self.deposit_keys_made() {
            let _checked_already = self.amend_roster(change);
        }
    }

    fn post_pair_key(
        &mut self,
        seat: SequencerIndex,
        partner: XOnlyPublicKey,
        key: XOnlyPublicKey,
    ) -> Result<(), BridgeRefusal> {
        let own = self.key_of(Member::Sequencer(seat)).ok_or(BridgeRefusal::NotASequencer)?;
        if !self.latest_roster_version().partners_of(own).any(|other| other == partner) {
            return Err(BridgeRefusal::Unknown);
        } else if self.pair_keys.contains(&(own, partner)) {
            return Err(BridgeRefusal::AlreadyDone);
        }
        self.pair_keys.insert((own, partner), key);
        Ok(())
    }

    fn take_dealing(&mut self, dealer: OperatorId, dealing: &Dealing) -> Result<(), BridgeRefusal> {
        if self.dealer() != Some(dealer) {
            return Err(BridgeRefusal::NotYours);
        }
        let latest = self.latest_roster_version();
        let operators = latest.operators_digest();
        latest.check_said(dealer, Statement::Deal(dealing.key, operators), &dealing.signature)?;
        if !dealing.copies.keys().eq(latest.roster().operators.keys()) {
            return Err(BridgeRefusal::Unbuildable);
        }
        let unretired = dealing.copies.keys().filter(|id| !self.is_retired(**id)).count();
        let dealt = DealtKey {
            dealer,
            dealing: dealing.clone(),
            dealt: self.tip(),
            holders: [].into(),
            holders_needed: params::quorum(unretired),
        };
        self.dealt_keys.insert(operators, dealt);
        Ok(())
    }

    fn acknowledge_dealing(
        &mut self,
        holder: OperatorId,
        operators: Digest,
        key: XOnlyPublicKey,
    ) -> Result<(), BridgeRefusal> {
        let dealt = self.dealt_keys.get(&operators).filter(|dealt| dealt.dealing.key == key);
        let dealt = dealt.filter(|dealt| dealt.dealing.copies.contains_key(&holder));
        if dealt.ok_or(BridgeRefusal::Unknown)?.holders.contains(&holder) {
            return Err(BridgeRefusal::AlreadyDone);
        }
        self.dealt_keys.update(&operators, |dealt| dealt.holders.insert(holder));
        Ok(())
    }
}

//! The secrets behind a roster's deposit keys, as each member works them out from its own key, and
//! the requests with which it helps to make them.

use std::sync::Arc;

use bitcoin::XOnlyPublicKey;
use signing::Keypair;
use signing::shared::{self, EncryptedSecret};
use tx_graph::{DepositKeys, OperatorId, RosterId, SeatGroups};

use crate::bridge::{
    Change, Dealing, DealtKey, DepositKeyAction, Member, RosterVersion, Statement,
};
use crate::{Digest, SequencerIndex, State};

fn public(keypair: &Keypair) -> XOnlyPublicKey {
    keypair.x_only_public_key().0
}

impl RosterVersion {
    /// The groups that its sequencers sit in, if it may have deposit keys.
    pub fn seat_groups(&self) -> Option<SeatGroups> {
        DepositKeys::groups_of(self.roster(), self.params())
    }

    /// The seats and own keys of each pair of sequencers that shares a key.
    pub(super) fn sequencer_pairs(
        &self,
    ) -> impl Iterator<Item = ([SequencerIndex; 2], [XOnlyPublicKey; 2])> {
        let pairs = self.seat_groups().into_iter().flat_map(SeatGroups::pairs);
        let key_at = |seat| self.roster().sequencers[usize::from(seat)];
        pairs.map(move |seats| (seats.map(SequencerIndex), seats.map(key_at)))
    }

    /// The own keys of the sequencers that share a key with the holder of `own`.
    pub(super) fn partners_of(&self, own: XOnlyPublicKey) -> impl Iterator<Item = XOnlyPublicKey> {
        let pairs =
            self.sequencer_pairs().map(|(_, keys)| keys).filter(move |keys| keys.contains(&own));
        pairs.flatten().filter(move |key| *key != own)
    }

    fn pair_keypair(&self, own: &Keypair, partner: XOnlyPublicKey) -> Keypair {
        shared::pair_key(own, &partner, &self.origin.0)
    }

    /// A new operators' key, for this roster's operators. Call this only on a roster that was replayed
    /// from the founders: a captured Quay could seat a key of its own in any other, and get a copy.
    pub fn deal(&self, dealer: &Keypair) -> Dealing {
        let operators = self.operators_digest();
        let occasion = Digest::of("bridge/dealing", &(self.origin, operators));
        let dealt = shared::dealt_key(dealer, &occasion.0);
        let copy = |(id, key): (&OperatorId, _)| (*id, EncryptedSecret::new(&dealt, dealer, key));
        Dealing {
            key: public(&dealt),
            signature: self.sign(dealer, Statement::Deal(public(&dealt), operators)),
            copies: self.roster().operators.iter().map(copy).collect(),
        }
    }
}

impl State {
    /// The secrets of those of `roster`'s deposit keys that the holder of `own` has: three pair keys
    /// for a sequencer, and the operators' key for an operator whose copy is good.
    pub fn deposit_keypairs(&self, roster: RosterId, own: &Keypair) -> Vec<Keypair> {
        let Ok(version) = self.roster_version(roster) else { return Vec::new() };
        let pairs = version.partners_of(public(own)).map(|other| version.pair_keypair(own, other));
        pairs.chain(self.dealt_key(roster).and_then(|dealt| self.open(dealt, own))).collect()
    }

    /// The pair keys that the sequencer with this key has yet to post.
    pub fn pair_keys_to_post(&self, own: &Keypair) -> Vec<DepositKeyAction> {
        let (latest, name) = (self.latest_roster_version(), public(own));
        let is_due =
            |partner: &_| self.lacks_deposit_keys() && !self.pair_keys.contains(&(name, *partner));
        let post = |partner| {
            let key = public(&latest.pair_keypair(own, partner));
            DepositKeyAction::PostPairKey { partner, key }
        };
        latest.partners_of(name).filter(is_due).map(post).collect()
    }

    /// The dealings that the operator with this key can open, and has yet to acknowledge. Those of
    /// earlier rosters count too, since their addresses are still paid.
    pub fn dealings_to_acknowledge(&self, own: &Keypair) -> Vec<DepositKeyAction> {
        let Some(me) = self.latest_roster_version().operator_with(public(own)) else {
            return Vec::new();
        };
        let due = self.dealt_keys.iter().filter(|(_, dealt)| !dealt.holders.contains(&me));
        let acknowledge = |(operators, dealt): (&Digest, &DealtKey)| {
            let key = public(&self.open(dealt, own)?);
            Some(DepositKeyAction::Acknowledge { operators: *operators, key })
        };
        due.filter_map(acknowledge).collect()
    }

    fn open(&self, dealt: &DealtKey, own: &Keypair) -> Option<Keypair> {
        let me = self.latest_roster_version().operator_with(public(own))?;
        let dealer = self.key_of(Member::Operator(dealt.dealer))?;
        dealt.dealing.copies.get(&me)?.open(&dealt.dealing.key, &dealer, own)
    }

    /// Gives a new bridge the rows that its founders would leave by making these keys on Quay.
    pub(crate) fn found_deposit_keys(&mut self, made: &FoundersKeys) {
        let pair_keys = made.roster.deposit_keys().into_iter().flat_map(|keys| &keys.pairs);
        for ((_, [low, high]), key) in made.roster.sequencer_pairs().zip(pair_keys) {
            self.pair_keys.insert((low, high), *key);
            self.pair_keys.insert((high, low), *key);
        }
        let dealt = DealtKey { dealt: self.tip(), ..made.dealt.clone() };
        self.dealt_keys.insert(made.roster.operators_digest(), dealt);
        self.begin_roster_version(made.roster.clone());
    }
}

/// Deposit keys that were made ahead of a genesis, by one process with every founder's secret. For a
/// devnet: real founders make theirs on Quay, as they do their FROST key.
#[derive(Debug, Clone)]
pub struct FoundersKeys {
    /// The roster that follows the founders', and has the keys.
    pub roster: Arc<RosterVersion>,
    dealt: DealtKey,
}

impl FoundersKeys {
    /// Makes them from `secrets`, unless `founders` may have no deposit keys.
    pub fn make(founders: &RosterVersion, secrets: &[Keypair]) -> Option<Self> {
        let secret_of = |key| secrets.iter().find(|keypair| public(keypair) == key);
        let pair_key = |(_, [low, high]): (_, [XOnlyPublicKey; 2])| {
            Some(public(&founders.pair_keypair(secret_of(low)?, high)))
        };
        let pairs = founders.sequencer_pairs().map(pair_key).collect::<Option<_>>()?;
        let (&dealer, &dealers_key) = founders.roster().operators.first_key_value()?;
        let dealing = founders.deal(secret_of(dealers_key)?);
        let keys = DepositKeys { pairs, operators: dealing.key };
        let change = Change::DepositKeys { keys, dealer, signature: dealing.signature };
        let holders = dealing.copies.keys().copied().collect();
        let holders_needed = params::quorum(dealing.copies.len());
        let dealt =
            DealtKey { dealer, dealing, dealt: Default::default(), holders, holders_needed };
        Some(Self { roster: Arc::new(founders.amend(change).ok()?), dealt })
    }
}

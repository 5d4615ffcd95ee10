//! What members do to make the deposit keys, and to sign with them.

use quay_state::bridge::DepositKeyAction;
use quay_state::{Forge, SequencerIndex};
use signing::Keypair;
use tx_graph::{Context, Draft, OperatorId, RosterId};

use super::{By, World};
use crate::Cast;

impl World {
    /// A bridge of this many sequencers, which have made their FROST key.
    pub fn with_frost(sequencers: u8) -> Self {
        let cast = Cast::new(4, sequencers.into(), 0).unwrap();
        let mut world = Self::of(cast.with_frost().unwrap(), |_| {});
        let accounts = (0..sequencers).map(|seat| By::Sequencer(seat).key().id()).collect();
        world.state.rules.update(&(), |rules| rules.sequencers = accounts);
        world
    }

    /// The same, once its members have made the deposit keys too.
    pub fn with_deposit_keys(sequencers: u8) -> Self {
        let mut world = Self::with_frost(sequencers);
        world.make_deposit_keys();
        world
    }

    /// Every member does its part, and the user's address is then under the new roster.
    pub fn make_deposit_keys(&mut self) {
        self.state.sequencers().for_each(|seat| self.post_pair_keys(seat.0));
        self.deal();
        let seated = Vec::from_iter(self.state.sitting_operators());
        seated.into_iter().for_each(|id| self.acknowledge_dealings(id.0));
        let latest = self.state.latest_roster_version();
        let context = Context::new(latest.roster().clone(), latest.params().clone()).unwrap();
        let keys = latest.deposit_keys().expect("Quay has adopted the keys").clone();
        self.cast.context = context.with_deposit_keys(keys).unwrap();
    }

    pub fn post_pair_keys(&mut self, seat: u8) {
        for post in self.state.pair_keys_to_post(&self.cast.sequencers[usize::from(seat)]) {
            self.ask(self.holder(SequencerIndex(seat)), post.into()).unwrap();
        }
    }

    /// The operator whose turn it is deals, if a dealing is due.
    pub fn deal(&mut self) -> Option<OperatorId> {
        let dealer = self.state.dealer()?;
        let keypair = &self.cast.operators[usize::from(dealer.0)];
        let dealing = DepositKeyAction::Deal(self.state.latest_roster_version().deal(keypair));
        self.ask(By::Operator(dealer.0), dealing.into()).unwrap();
        Some(dealer)
    }

    pub fn acknowledge_dealings(&mut self, operator: u16) {
        let keypair = &self.cast.operators[usize::from(operator)];
        for acknowledgement in self.state.dealings_to_acknowledge(keypair) {
            self.ask(By::Operator(operator), acknowledgement.into()).unwrap();
        }
    }

    /// The secret of the key path of `roster`'s addresses, if these members have all that it takes.
    pub fn key_path_secret(&self, roster: RosterId, members: &[Keypair]) -> Option<Keypair> {
        let shared = members.iter().flat_map(|own| self.state.deposit_keypairs(roster, own));
        let held = Vec::from_iter(shared.chain(members.iter().copied()));
        self.state.context(roster).unwrap().deposit_signers().joint_keypair(&held).ok()
    }

    /// Signs the inputs that spend `roster`'s addresses by their key path.
    pub(super) fn sign_key_path(&self, draft: Draft, roster: RosterId) -> Draft {
        let key = self.state.context(roster).unwrap().deposit_signers().joint_key();
        if draft.messages(&key).is_empty() {
            return draft;
        }
        draft.sign(&self.key_path_secret(roster, &self.cast.signers()).unwrap()).unwrap()
    }
}

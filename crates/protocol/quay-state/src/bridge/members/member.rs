//! Operators and sequencers alike: who they are, and how many sequencers make a quorum.

use bitcoin::XOnlyPublicKey;

use crate::bridge::{BridgeRefusal, Member};
use crate::{AccountId, SequencerIndex, State};

impl State {
    /// Every operator that sits or is exiting, and every sequencer.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let operators = self.serving_operators().map(Member::Operator);
        operators.chain(self.sequencers().map(Member::Sequencer))
    }

    /// Every sequencer's index.
    pub fn sequencers(&self) -> impl Iterator<Item = SequencerIndex> + Clone + use<> {
        (0..=u8::MAX).take(self.rules().sequencers.len()).map(SequencerIndex)
    }

    pub(crate) fn sequencer_of(&self, account: AccountId) -> Result<SequencerIndex, BridgeRefusal> {
        let mut sequencers = self.sequencers().zip(&self.rules().sequencers);
        let found = sequencers.find(|(_, key)| **key == account);
        found.map(|(index, _)| index).ok_or(BridgeRefusal::NotASequencer)
    }

    /// The signer that sends requests from this account.
    pub fn member(&self, account: AccountId) -> Result<Member, BridgeRefusal> {
        let sequencer = self.sequencer_of(account).map(Member::Sequencer);
        sequencer.or_else(|_| self.operator_of(account).map(Member::Operator))
    }

    /// The key with which `member` signs on Keelchain.
    pub fn key_of(&self, member: Member) -> Option<XOnlyPublicKey> {
        self.latest_roster_version().key_of(member)
    }

    /// How many sequencers make a seal, or are substitutes for a missing operator.
    pub fn quorum(&self) -> usize {
        params::quorum(self.rules().sequencers.len())
    }

    /// How many sequencers may cheat.
    pub fn cheats_max(&self) -> usize {
        self.rules().sequencers.len() - self.quorum()
    }
}

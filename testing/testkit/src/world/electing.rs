//! What sequencers do to replace one another, one step at a time.

use bitcoin::Amount;
use quay_state::{
    AccountKey, Action, Candidacy, CommitteeRefusal, Outcome, Refusal, SequencerIndex,
};
use signing::Keypair;

use super::{By, World};

/// The newcomer to a seat has the seat's number and this.
pub const NEW: u8 = 50;

pub fn seal_keypair(name: u8) -> Keypair {
    crate::keypair(&format!("newcomer {name}"))
}

impl World {
    pub fn candidacy_with(&self, seat: u8, keys: (&AccountKey, &Keypair)) -> Candidacy {
        let outgoing = self.state.rules().sequencers[usize::from(seat)];
        let (address, url) = (
            params::PeerAddress::Name(format!("new{seat}"), 7100),
            format!("http://new{seat}:7000"),
        );
        Candidacy::sign((SequencerIndex(seat), outgoing), keys, address, url)
    }

    pub fn candidacy(&self, seat: u8) -> Candidacy {
        self.candidacy_with(seat, (&By::Sequencer(NEW + seat).key(), &seal_keypair(seat)))
    }

    pub fn endorse(&mut self, by: By, whom: Option<&Candidacy>) -> Result<u64, CommitteeRefusal> {
        match self.request(by, Amount::ZERO, Action::Endorse(whom.cloned().map(Box::new))) {
            Outcome::Accepted { number } => Ok(number.unwrap()),
            Outcome::Refused(Refusal::Committee(refusal)) => Err(refusal),
            Outcome::Refused(other) => panic!("{other}"),
        }
    }

    /// The others vote until there is a quorum, and the old key is then lost for good.
    pub fn replace(&mut self, seat: u8) -> Result<(), CommitteeRefusal> {
        let candidacy = self.candidacy(seat);
        for other in (0..).filter(|other| *other != seat).take(self.state.quorum()) {
            self.endorse(self.holder(SequencerIndex(other)), Some(&candidacy))?;
        }
        assert_eq!(self.state.rules().sequencers[usize::from(seat)], candidacy.successor.key);
        self.cast.sequencers[usize::from(seat)] = seal_keypair(seat);
        let roster = self.state.latest_context().roster().clone();
        self.cast.context = tx_graph::Context::new(roster, self.state.params().clone()).unwrap();
        Ok(())
    }
}

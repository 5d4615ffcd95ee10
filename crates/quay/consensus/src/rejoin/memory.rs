//! Whether a sequencer's disk holds all that it has signed, and how many such disks are enough.

use tokio::sync::watch;

use crate::Committee;

/// Where a log of votes ends. It only grows, unless the disk loses some of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogEnd {
    /// Each epoch has a log of its own.
    pub epoch: u64,
    /// The number of its newest file.
    pub file: u64,
    /// How much that holds.
    pub size_bytes: u64,
}

/// What is known of this node's disk at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Disk {
    /// Whether it holds every vote that the node has signed.
    pub is_intact: bool,
    /// How far votes have been saved to it.
    pub saved: LogEnd,
}

/// Whether this node's disk is known to be the one that it last voted from. Clones share it.
#[derive(Clone, Debug)]
pub struct Memory(watch::Sender<Disk>);

impl Memory {
    /// A disk that is not `is_intact` may be empty or old.
    pub fn new(is_intact: bool) -> Self {
        Self(watch::Sender::new(Disk { is_intact, ..Disk::default() }))
    }

    /// Whether the node may vote without hearing from intact peers, and counts as one for them.
    pub fn is_intact(&self) -> bool {
        self.0.borrow().is_intact
    }

    /// Notes that the disk has held votes up to `end`. A log that is found shorter has lost some.
    pub fn note_saved(&self, end: LogEnd) {
        self.0.send_modify(|disk| disk.saved = disk.saved.max(end));
    }

    /// The disk has turned out to lack votes.
    pub fn lose(&self) {
        self.0.send_replace(Disk::default());
    }

    /// Follows what is known of the disk.
    pub fn watch(&self) -> watch::Receiver<Disk> {
        self.0.subscribe()
    }

    /// The node has caught up, or its owner answers for what it lacks.
    pub fn restore(&self) {
        self.0.send_modify(|disk| disk.is_intact = true);
    }
}

impl Committee {
    /// How many peers with intact disks must answer a sequencer whose own is not.
    pub fn intact_peers_needed(&self) -> usize {
        needed(self.seats().len(), self.quorum())
    }
}

/// A quorum signed each confirmed block, so any set that outnumbers the rest has a signer. One that
/// outnumbers them twice over has an honest signer. A small committee settles for less than that,
/// since one lost disk must not halt a quorum.
fn needed(sequencers: usize, quorum: usize) -> usize {
    let rest = sequencers - quorum;
    (2 * rest + 1).min(quorum - 1).max(rest + 1)
}

#[cfg(test)]
mod tests {
    #[test]
    fn seven_of_twelve_are_needed_and_two_of_four() {
        let needed =
            [(1, 1), (4, 3), (7, 5), (12, 9)].map(|(all, quorum)| super::needed(all, quorum));
        assert_eq!(needed, [1, 2, 4, 7]);
    }
}

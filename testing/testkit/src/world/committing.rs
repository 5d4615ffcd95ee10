//! What sequencers do about Quay commitments, one step at a time.

use bitcoin::Transaction;
use quay_state::QuayHeight;
use quay_state::bridge::{Approval, BLOCK_BATCHES, BridgeAction, Restart};

use super::{By, LOTS, Size, World};
use crate::Cast;

impl World {
    /// A bridge with a few lanes to spare, which it needs to make commitments.
    pub fn committing(cast: Cast) -> Self {
        let size = Size { lots: LOTS.to_vec(), lanes: BLOCK_BATCHES + 5, stake_outputs: 16 };
        Self::sized(cast, |_| {}, &size)
    }

    /// The same, once its first commitment is buried.
    pub fn committed(cast: Cast) -> Self {
        let mut world = Self::committing(cast);
        world.pass();
        assert_eq!(world.mine_committing(8), 1, "the first commitment comes by itself");
        world
    }

    /// The height of the newest Quay block.
    pub fn height(&self) -> QuayHeight {
        QuayHeight(self.blocks)
    }

    /// The sealed commitments that should be in the mempool, not yet sent.
    pub fn commitments(&self) -> Vec<Transaction> {
        let unmined = self.state.unmined_commitments().into_iter();
        let drafts =
            unmined.flat_map(|(baton, txid)| self.sealed(Approval::Commitment { baton, txid }));
        drafts.map(|draft| draft.finish().unwrap()).collect()
    }

    /// Sends the commitments that the mempool lacks, and returns them.
    pub fn commit(&mut self) -> Vec<Transaction> {
        let mut new = self.commitments();
        new.retain(|commitment| self.keelchain.mempool().get(&commitment.compute_txid()).is_none());
        new.iter().for_each(|commitment| self.send(commitment));
        new
    }

    /// Mines blocks while sequencers send commitments, and returns how many they sent.
    pub fn mine_committing(&mut self, blocks: u16) -> usize {
        let mine = |_| {
            let sent = self.commit().len();
            self.mine(1);
            sent
        };
        (0..blocks).map(mine).sum()
    }

    /// These sequencers start again a second later, and report the first block after that.
    pub fn restart(&mut self, seats: std::ops::Range<u8>) {
        self.time_ms += 1_000;
        let restart = Restart { height: self.height().next(), time_ms: self.time_ms };
        for seat in seats {
            self.ask(By::Sequencer(seat), BridgeAction::ReportRestart(restart)).unwrap();
        }
    }
}

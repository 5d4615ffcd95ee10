//! Where an epoch seems to end, before that is confirmed.
//!
//! Nothing may be built on an epoch's last block. So if its view ends without confirming it, the
//! engine proposes it again, for which it must be told that block's height. The height depends on
//! the fork, so it is a guess from the blocks that this node has handled. A wrong guess wastes a
//! view, or confirms a block twice. It can't extend an epoch: that is refused by the block itself.

use std::sync::Arc;

use commonware_consensus::types::{Epoch, EpochInfo, Epocher, Height, View};
use parking_lot::Mutex;

use crate::BlockId;
use crate::epochs::{ENDLESS, Tenure};

/// One epoch, as its voter sees it. Clones share the guess.
#[derive(Clone)]
pub(crate) struct Closing {
    epoch: Epoch,
    first: Height,
    /// The height of the last block, and the view in which it was seen.
    guess: Arc<Mutex<Option<(Height, View)>>>,
}

impl Closing {
    pub fn new(tenure: &Tenure) -> Self {
        let epoch = Epoch::new(tenure.committee.epoch());
        Self { epoch, first: tenure.first_height(), guess: Arc::default() }
    }

    /// Notes a valid block that was seen in `view`, and returns whether it ends this epoch.
    pub fn note(&self, block: &BlockId, view: View) -> bool {
        let (height, mut guess) = (Height::new(block.height), self.guess.lock());
        let is_last = block.ends_epoch && height >= self.first;
        if is_last {
            *guess = Some((height, view));
        } else {
            guess.take_if(|(last, _)| *last == height);
        }
        is_last
    }

    /// If the guess was right the epoch is over now, and if not it must not be acted on again.
    pub fn confirmed(&self, view: View) {
        self.guess.lock().take_if(|(_, seen)| *seen <= view);
    }
}

impl Epocher for Closing {
    fn containing(&self, height: Height) -> Option<EpochInfo> {
        (height >= self.first).then(|| EpochInfo::new(self.epoch, height, self.first, ENDLESS))
    }

    fn first(&self, _: Epoch) -> Option<Height> {
        Some(self.first)
    }

    fn last(&self, _: Epoch) -> Option<Height> {
        Some(self.guess.lock().map_or(ENDLESS, |(height, _)| height))
    }
}

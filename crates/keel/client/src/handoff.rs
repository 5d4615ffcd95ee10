//! Passing whole blocks from one follower to another in the same process, so that each is fetched
//! and parsed once. The giver never waits for the taker. The taker waits a moment at most, and then
//! fetches the block itself, so it goes on whatever becomes of the giver.

use std::sync::Mutex;
use std::time::Duration;

use bitcoin::{Block, BlockHash};
use tokio::sync::watch;

/// Time for a busy process to fetch a full block from its own node. A giver that hangs costs this
/// once, since it is then no longer level with the taker.
const PATIENCE: Duration = Duration::from_millis(250);

/// The last block that was given, and its body until that is taken.
type Shelf = Option<(BlockHash, Mutex<Option<Block>>)>;

/// Gives away blocks that its owner is done with. With no taker it drops them.
#[derive(Debug, Clone, Default)]
pub struct BlockGiver(watch::Sender<Shelf>);

/// For [`Follower::taking_from`](crate::Follower::taking_from).
#[derive(Debug, Clone)]
pub struct BlockTaker(watch::Receiver<Shelf>);

impl BlockGiver {
    /// Offers `block` in place of the last one.
    pub fn give(&self, block: Block) {
        let _maybe_no_taker = self.0.send(Some((block.block_hash(), Mutex::new(Some(block)))));
    }

    /// The other end. Each block goes to one taker at most.
    pub fn taker(&self) -> BlockTaker {
        BlockTaker(self.0.subscribe())
    }
}

impl BlockTaker {
    /// The block `wanted`, if it is given. It waits only for a giver that stands at `cursor` too.
    pub(crate) async fn take(&self, cursor: BlockHash, wanted: BlockHash) -> Option<Block> {
        let mut shelf = self.0.clone();
        let has_moved = shelf.wait_for(|it| it.as_ref().is_none_or(|(hash, _)| *hash != cursor));
        let shelf = tokio::time::timeout(PATIENCE, has_moved).await.ok()?.ok()?;
        let (_, body) = shelf.as_ref().filter(|(hash, _)| *hash == wanted)?;
        body.lock().ok()?.take()
    }
}

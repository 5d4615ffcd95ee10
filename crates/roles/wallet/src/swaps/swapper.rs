//! One wallet's swaps, and the round that takes each a step further.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use bitcoin::{Amount, OutPoint};
use quay_state::{Lock, LockId, Signer};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    Direction, Notes, Stage,
    deciding::{Decision, LockSight, Send, Sight},
    looking::{self, QUAY_PATIENCE},
    swap::{Side, Swap, SwapId},
};
use crate::{Bridge, Keys};

/// How many rounds should pass before a search that has failed is made again.
pub const ROUNDS_A_SEARCH: u32 = 60;
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(200);
const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(2);
const NOTE_PREFIX: &str = "swap-";
const REFRESH_PATIENCE: Duration = Duration::from_secs(10);

/// Where one swap stands after a round.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Progress {
    /// Its lock, which names it.
    pub lock: LockId,
    /// Which way this side's coins go.
    pub direction: Direction,
    /// What its funding pays on Keelchain.
    pub keelchain_amount: Amount,
    /// None if Keelchain couldn't be read.
    pub state: Option<Stage>,
    /// The funder can take its coins back once Keelchain is this high.
    pub refund_height: u32,
    /// Why this round's step failed. The next round tries again.
    pub trouble: Option<String>,
}

/// One side's view of a swap, as it was at some time. Like an old disk's, it is safe to go on from.
#[derive(Debug, Serialize, Deserialize)]
pub struct SwapCopy(Swap);

/// Plays one wallet's side of any number of swaps. Several may run for one wallet at once.
pub struct Swapper {
    pub(super) bridge: Bridge,
    pub(super) keys: Keys,
    pub(super) signer: Signer,
    pub(super) swaps: BTreeMap<SwapId, Swap>,
    /// The first of this account's numbered payment keys for swaps that may be free.
    pub(super) next_slot: u64,
    /// The locks that searches have found in those, by their terms' salt and coin.
    pub(super) own_locks: BTreeMap<(u64, OutPoint), LockId>,
    /// Coins that the wallet's other payments have claimed.
    pub reserved: BTreeSet<OutPoint>,
    pub(super) notes: Notes,
    has_floor: bool,
}

fn note_name((lock, coin): SwapId) -> String {
    format!("{NOTE_PREFIX}{lock}-{}-{}", coin.txid, coin.vout)
}

impl Swapper {
    /// Takes up the swaps that have notes in `folder`. [`Swapper::recover`] finds the rest.
    pub fn open(bridge: Bridge, keys: Keys, folder: &Path) -> anyhow::Result<Self> {
        keys.keypair()?;
        let notes = Notes::open(folder)?;
        let swaps =
            notes.all::<Swap>(NOTE_PREFIX)?.into_iter().map(|swap| (swap.id(), swap)).collect();
        let signer = bridge.quay.signer(keys.account.clone());
        Ok(Self {
            bridge,
            keys,
            signer,
            swaps,
            next_slot: 0,
            own_locks: BTreeMap::new(),
            reserved: BTreeSet::new(),
            notes,
            has_floor: false,
        })
    }

    /// Its client of both ledgers.
    pub fn bridge(&self) -> &Bridge {
        &self.bridge
    }

    /// The pause between rounds, by how quick the bridge's blocks are.
    pub fn round_interval(&self) -> Duration {
        let turn = Duration::from_millis(self.bridge.quay.network().turn_ms);
        (turn / 6).clamp(ROUND_INTERVAL_MIN, ROUND_INTERVAL_MAX)
    }

    /// Whether it has the swap with this lock.
    pub fn has(&self, lock: LockId) -> bool {
        self.swaps.keys().any(|(own, _)| *own == lock)
    }

    /// Whether it has a swap with this lock, whose funding spends this coin.
    pub fn has_with(&self, lock: LockId, coin: OutPoint) -> bool {
        self.swaps.contains_key(&(lock, coin))
    }

    /// Notes a swap, before anything is signed for it.
    pub(super) fn keep(&mut self, swap: Swap) -> anyhow::Result<()> {
        self.notes.save(&note_name(swap.id()), &swap)?;
        self.swaps.insert(swap.id(), swap);
        Ok(())
    }

    /// Whether a coin of the wallet's is neither a swap's nor another payment's.
    pub(super) fn is_free(&self, coin: OutPoint) -> bool {
        let is_own = |swap: &Swap| swap.coin == coin && matches!(swap.side, Side::Funder { .. });
        !self.reserved.contains(&coin) && !self.swaps.values().any(is_own)
    }

    /// A claimer that found its swap on Keelchain has the lock's id on the funder's word.
    fn is_lock_of(&self, swap: &Swap, lock: &Lock) -> bool {
        let is_own = |keypair| swap.secret(keypair).hash() == lock.terms.hash;
        matches!(swap.side, Side::Funder { .. })
            || lock.payer == self.signer.id() && self.keys.keypair().is_ok_and(is_own)
    }

    /// Gives each such swap its true lock, once Quay has shown that. Under a false id it would be a
    /// second swap, whose lock seems neither live nor returned for two weeks.
    fn correct_lock_ids(&mut self) {
        for old in Vec::from_iter(self.swaps.values().cloned()) {
            let Side::Claimer { has_shown } = old.side else { continue };
            let own = self.own_locks.get(&(old.salt, old.coin));
            let Some(&lock) = own.filter(|lock| **lock != old.lock) else { continue };
            self.swaps.remove(&old.id());
            let swap = self.swaps.entry((lock, old.coin)).or_insert(Swap { lock, ..old.clone() });
            if has_shown {
                swap.side = old.side;
            }
            let swap = swap.clone();
            if self.keep(swap).is_ok() {
                self.notes.remove(&note_name(old.id()));
            }
        }
    }

    /// A copy of what it knows of a swap, for [`Swapper::follow`].
    pub fn copy_of(&self, lock: LockId) -> Option<SwapCopy> {
        self.swaps.values().find(|swap| swap.lock == lock).cloned().map(SwapCopy)
    }

    /// Has rounds report a swap that another process may have ended, and that no search would then find.
    pub fn follow(&mut self, copy: SwapCopy) {
        self.take_up(Some(copy.0));
    }

    /// Takes each swap a step further, and forgets those whose endings are buried.
    #[tasks::boxed]
    pub async fn round(&mut self) -> Vec<Progress> {
        self.correct_lock_ids();
        let swaps = Vec::from_iter(self.swaps.values().cloned());
        if swaps.is_empty() {
            return Vec::new();
        }
        let ids = Vec::from_iter(swaps.iter().map(|swap| swap.lock));
        // Until all nodes have been asked, one could show a past in which a lock was not yet made.
        if !self.has_floor {
            let refreshed = timeout(REFRESH_PATIENCE, self.bridge.quay.refresh_if_up()).await;
            self.has_floor = matches!(refreshed, Ok(Ok(_)));
        }
        let rows = match self.has_floor {
            true => looking::locks(&self.bridge, &ids).await,
            false => None,
        };
        let (mut all, mut is_quay_up) = (Vec::new(), true);
        for (nth, swap) in swaps.into_iter().enumerate() {
            let lock = rows.as_ref().map_or(LockSight::Unknown, |rows| {
                LockSight::of(rows[nth].as_ref().filter(|row| self.is_lock_of(&swap, row)))
            });
            let direction = match swap.side {
                Side::Claimer { .. } => Direction::Out,
                Side::Funder { .. } => Direction::In,
            };
            let (keelchain_amount, refund_height, mut state) =
                (swap.amount, swap.refund_height, None);
            let id = swap.lock;
            let stepped = self.step(swap, lock, (&mut state, &mut is_quay_up)).await;
            let trouble = stepped.err().map(|error| format!("{error:#}"));
            all.push(Progress {
                lock: id,
                direction,
                keelchain_amount,
                state,
                refund_height,
                trouble,
            });
        }
        all
    }

    /// Once Quay has kept one swap waiting, it keeps no other waiting in this round.
    async fn step(
        &mut self,
        old: Swap,
        lock: LockSight,
        (state, is_quay_up): (&mut Option<Stage>, &mut bool),
    ) -> anyhow::Result<()> {
        let (keelchain, mut swap) = (&self.bridge.keelchain, old.clone());
        let funding = looking::funding(keelchain, &swap).await?;
        // The tip is read last, so that no step is taken with more time in mind than there is.
        let sight = Sight { lock, funding, tip: keelchain.tip().await?.height };
        swap.learn(funding);
        let Decision { stage, is_final, send, unlocks } =
            swap.decide(sight, self.bridge.settings().params.burial_blocks.into());
        *state = Some(stage);
        if let (Some(Send::Claim(_)), Side::Claimer { has_shown, .. }) = (send, &mut swap.side) {
            *has_shown = true;
        }
        self.swaps.insert(swap.id(), swap.clone());
        // A full disk must not keep a secret that is out from being used.
        let noted = if swap == old { Ok(()) } else { self.keep(swap.clone()) };
        let sent = match send {
            Some(wanted) => self.send(&swap, sight, wanted).await,
            None => Ok(()),
        };
        let secret = match swap.side {
            Side::Claimer { .. } => Some(swap.secret(self.keys.keypair()?)),
            Side::Funder { secret, .. } => secret,
        };
        if let Some(secret) = secret.filter(|_| unlocks && *is_quay_up) {
            let unlocked = timeout(QUAY_PATIENCE, self.bridge.quay.unlock(swap.lock, secret)).await;
            *is_quay_up = unlocked.is_ok();
            unlocked.map_err(|_| anyhow::anyhow!("Quay doesn't answer"))??;
        }
        if is_final {
            self.swaps.remove(&swap.id());
            self.notes.remove(&note_name(swap.id()));
        }
        sent.and(noted)
    }
}

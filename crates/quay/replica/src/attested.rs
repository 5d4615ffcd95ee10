//! The attested checkpoint: a whole state at or below the newest attested block.
//!
//! An operator trusts a state only if an attested block follows from it. If nobody attests any more, the
//! last honest operator must execute every block since such a state, so sequencers keep one in a file
//! of its own. It is loaded only when somebody asks for it. See `journal/light-operators.md`.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use quay_proof::{CertifiedHeader, Succession};
use quay_state::{QuayHeight, State, bridge::RULES_VERSION};
use store::Store;

use crate::saved_state::{self, Written};
use crate::{Head, Options, StoreError};

/// It is replaced after this many ordinary checkpoints' worth of blocks, or a share of the state's
/// size if that is more.
const INTERVAL_CHECKPOINTS: u64 = 4;
const STATE_FRACTION: u64 = 4;
/// The interval is at most this share of the blocks that the node keeps.
const KEPT_FRACTION: u64 = 8;
/// A candidate that has waited for this many intervals gives way to the head, since it holds in memory
/// all the rows that have been replaced since.
const WAITING_INTERVALS_MAX: u64 = 4;

pub(crate) struct AttestedCheckpoint {
    pub(crate) store: Arc<Store>,
    /// Its lock is held while the file is written or loaded.
    written: Mutex<Written>,
    saved: Mutex<Option<CertifiedHeader>>,
}

impl AttestedCheckpoint {
    /// A replica that `is_new` may have left a fork, and an earlier release's state is of no use.
    pub(crate) fn open(store: Arc<Store>, head: &Head, is_new: bool) -> Result<Self, StoreError> {
        let began = head.state().rules_began.get(&RULES_VERSION).copied().unwrap_or_default();
        let is_usable = !is_new && store.is_whole()?;
        let saved = saved_state::head(&store)?.filter(|it| is_usable && it.header.height >= began);
        Ok(Self { store, written: Mutex::default(), saved: Mutex::new(saved) })
    }

    /// The header of the state in the file.
    pub(crate) fn saved(&self) -> Option<CertifiedHeader> {
        self.saved.lock().clone()
    }

    /// Has `hold` take the saved state, unless that is damaged, or is not at `height`. Callers take turns,
    /// and one that finds the state `is_held` by then loads nothing.
    pub(crate) fn load(
        &self,
        (height, succession): (QuayHeight, &Succession),
        is_held: impl Fn() -> bool,
        hold: impl FnOnce(&Head),
    ) {
        let mut written = self.written.lock();
        if is_held() || self.saved().is_none_or(|saved| saved.header.height != height) {
            return;
        }
        let loaded = saved_state::load(&self.store, succession).ok().flatten();
        let head = loaded.map(|(certified, state)| Head::saved(certified, state));
        match head.filter(|head| head.own_root() == head.header().state_root) {
            Some(head) => hold(&head),
            None => {
                tracing::warn!(%height, "the attested checkpoint is damaged, and will be replaced");
                (*written, *self.saved.lock()) = Default::default();
            }
        }
    }

    fn save(&self, Candidate { head, state }: Candidate, succession: &Succession) {
        let mut written = self.written.lock();
        let last = std::mem::take(&mut *written);
        match saved_state::write(&self.store, &last, (&head, None, &state), succession, true) {
            Ok(now) => (*written, *self.saved.lock()) = (now, Some(head)),
            Err(error) => tracing::warn!(%error, "can't save the attested checkpoint"),
        }
    }
}

struct Candidate {
    head: CertifiedHeader,
    state: Arc<State>,
}

/// The writer's part: it holds a recent state until a block at or above that is attested.
#[derive(Default)]
pub(crate) struct AttestedWriter {
    candidate: Option<Candidate>,
    /// The size of the blocks since the last candidate was chosen, and the epoch of that one.
    since_chosen: Option<(u64, u64)>,
    saving: Option<JoinHandle<()>>,
}

impl AttestedWriter {
    /// Notes a new head, whose blocks took `added_bytes`.
    pub(crate) fn advance(
        &mut self,
        checkpoint: &Arc<AttestedCheckpoint>,
        (head, added_bytes): (&Head, u64),
        succession: Arc<Succession>,
        options: &Options,
    ) {
        let state = head.state();
        let Some(certificate) = &head.certificate else { return };
        if !state.has_bridge() || state.params().veto_is_on() {
            return;
        }
        self.saving.take_if(|saving| saving.is_finished());
        let is_due = |it: &mut Candidate| it.head.header.height <= state.attested_height();
        if self.saving.is_none()
            && let Some(candidate) = self.candidate.take_if(is_due)
        {
            let checkpoint = checkpoint.clone();
            let save = move || checkpoint.save(candidate, &succession);
            if options.background_checkpoints {
                self.saving = thread::Builder::new().name("checkpoint".into()).spawn(save).ok();
            } else {
                save();
            }
        }

        let mut interval_bytes = interval_bytes(head, options);
        if self.candidate.is_some() {
            interval_bytes *= WAITING_INTERVALS_MAX;
        } else if self.saving.is_none() && checkpoint.saved.lock().is_none() {
            interval_bytes = 0;
        }
        // Clients stop believing a committee once enough of its members are replaced.
        match &mut self.since_chosen {
            Some((bytes, epoch)) if *epoch == certificate.epoch && *bytes < interval_bytes => {
                *bytes += added_bytes;
            }
            _ => {
                self.since_chosen = Some((0, certificate.epoch));
                let state = head.executed.shared_state();
                self.candidate = head.certified().map(|head| Candidate { head, state });
            }
        }
    }
}

fn interval_bytes(head: &Head, options: &Options) -> u64 {
    let usual = options.checkpoint_bytes.saturating_mul(INTERVAL_CHECKPOINTS);
    let kept = options.history_bytes.saturating_add(options.old_blocks_bytes);
    usual.max(head.header().state_bytes / STATE_FRACTION).min(kept / KEPT_FRACTION)
}

impl Drop for AttestedWriter {
    /// Waits for the saving thread, which holds the file's lock.
    fn drop(&mut self) {
        if self.saving.take().is_some_and(|saving| saving.join().is_err()) {
            tracing::warn!("the last attested checkpoint was not saved");
        }
    }
}

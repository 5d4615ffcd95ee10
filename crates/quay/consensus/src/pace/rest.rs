//! A leader with nothing to do rests: it says so at each heartbeat, in place of an empty block.
//!
//! Each such word restarts the voters' timer, as a block would, so a dead leader is found as soon as
//! ever. It costs no vote and no flush. See `journal/resting.md`.

use std::sync::Arc;

use commonware_consensus::types::View;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How many views Quay stays awake for when asked. One may be under way already, and callers that ask
/// within a second of each other share one message.
const VIEWS_A_WAKING: u8 = 4;

/// What one sequencer tells the others about resting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Word {
    /// It leads this view, and has nothing to propose yet.
    Resting(View),
    /// It needs new blocks, or one of its callers does.
    Wake,
}

/// What passes between the task that proposes, the observer and the links. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Rest(Arc<(Mutex<Setting>, Notify)>);

#[derive(Default)]
struct Setting {
    /// How many more views this node would lead without resting.
    awake_views: u8,
    /// Whether it has yet to send [`Word::Wake`].
    owes_wake: bool,
    /// The last view in which it rested.
    rested_in: View,
}

impl Rest {
    /// Has [`Word::Wake`] sent with the next look at the links.
    pub fn ask_to_wake(&self) {
        self.0.0.lock().owes_wake = true;
    }

    pub fn take_wake(&self) -> Option<Word> {
        std::mem::take(&mut self.0.0.lock().owes_wake).then_some(Word::Wake)
    }

    pub fn hear_wake(&self) {
        self.0.0.lock().awake_views = VIEWS_A_WAKING;
    }

    pub fn note_new_view(&self) {
        let awake_views = &mut self.0.0.lock().awake_views;
        *awake_views = awake_views.saturating_sub(1);
    }

    pub fn is_awake(&self) -> bool {
        self.0.0.lock().awake_views > 0
    }

    /// Has [`Word::Resting`] sent at once.
    pub fn announce(&self, view: View) {
        self.0.0.lock().rested_in = view;
        self.0.1.notify_one();
    }

    pub async fn announced(&self) -> Word {
        self.0.1.notified().await;
        Word::Resting(self.0.0.lock().rested_in)
    }
}

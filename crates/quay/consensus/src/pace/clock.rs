//! A clock that can be slowed or held, with a timer that can be fired early.

use std::sync::Arc;
use std::time::SystemTime;

use commonware_consensus::types::Round;
use commonware_runtime::Clock;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Turn;

/// The engine's time. Clones share it.
#[derive(Clone)]
pub(crate) struct EnginePace(Arc<(Mutex<Setting>, Notify)>);

struct Setting {
    /// How many real seconds each of the engine's takes.
    stretch: u32,
    /// The real time from which it runs at this stretch, and the engine's time then. It is held until then.
    since: (SystemTime, SystemTime),
    /// The engine's time when the current view began.
    view_began: SystemTime,
    is_hurried: bool,
    /// The last turn that the application gave up.
    given_up: Option<Turn>,
    /// The furthest view whose block this node has begun to judge.
    held: Round,
}

impl Setting {
    fn read(&self, now: SystemTime) -> SystemTime {
        self.since.1 + now.duration_since(self.since.0).unwrap_or_default() / self.stretch
    }

    fn real(&self, deadline: SystemTime) -> SystemTime {
        let left = deadline.duration_since(self.since.1).ok().filter(|left| !left.is_zero());
        left.map_or(SystemTime::UNIX_EPOCH, |left| self.since.0 + left * self.stretch)
    }
}

impl EnginePace {
    pub fn new(now: SystemTime) -> Self {
        let setting = Setting {
            stretch: 1,
            since: (now, now),
            view_began: now,
            is_hurried: false,
            given_up: None,
            held: Round::zero(),
        };
        Self(Arc::new((Mutex::new(setting), Notify::new())))
    }

    /// The engine's time at the real time `now`.
    pub fn read(&self, now: SystemTime) -> SystemTime {
        self.0.0.lock().read(now)
    }

    /// How many times longer than configured the timeouts are.
    pub fn stretch(&self) -> u32 {
        self.0.0.lock().stretch
    }

    pub fn set_stretch(&self, stretch: u32, now: SystemTime) {
        let (setting, changes) = &*self.0;
        let mut setting = setting.lock();
        if setting.stretch != stretch {
            (setting.since, setting.stretch) =
                ((now.max(setting.since.0), setting.read(now)), stretch);
            changes.notify_waiters();
        }
    }

    /// Notes that a view has begun, and ends any hold.
    pub fn begin_view(&self, now: SystemTime) {
        let (setting, changes) = &*self.0;
        let mut setting = setting.lock();
        setting.view_began = setting.read(now);
        if setting.since.0 > now {
            setting.since.0 = now;
            changes.notify_waiters();
        }
    }

    /// Holds the clock for as long as the view has lasted by it, so that the view's timers ring as if it
    /// had begun now.
    pub fn restart_view(&self, now: SystemTime) {
        let (setting, changes) = &*self.0;
        let mut setting = setting.lock();
        let reading = setting.read(now);
        let lasted = reading.duration_since(setting.view_began).unwrap_or_default();
        setting.since = (now + lasted * setting.stretch, reading);
        changes.notify_waiters();
    }

    /// Fires the view's timer once, or takes that back if the engine has not noticed it yet.
    pub fn set_hurried(&self, is_hurried: bool) {
        let (setting, changes) = &*self.0;
        setting.lock().is_hurried = is_hurried;
        if is_hurried {
            changes.notify_waiters();
        }
    }

    /// Fires the view's timer, unless `turn` was given up before.
    pub fn give_up(&self, turn: Turn) {
        if self.0.0.lock().given_up.replace(turn) != Some(turn) {
            self.set_hurried(true);
        }
    }

    pub fn has_given_up(&self, turn: Turn) -> bool {
        self.0.0.lock().given_up == Some(turn)
    }

    /// Notes that the block of `round` is here, whole.
    pub fn note_block(&self, round: Round) {
        let held = &mut self.0.0.lock().held;
        *held = round.max(*held);
    }

    /// Whether the block of `round` or of a later one is.
    pub fn has_block(&self, round: Round) -> bool {
        self.0.0.lock().held >= round
    }

    /// Waits until the engine's time is `deadline`, or less if this is the view's timer.
    pub async fn wait(&self, clock: &impl Clock, deadline: SystemTime, is_view_timer: bool) {
        let (setting, changes) = &*self.0;
        loop {
            let changed = changes.notified();
            if is_view_timer && std::mem::take(&mut setting.lock().is_hurried) {
                return;
            }
            let due = setting.lock().real(deadline);
            tokio::select! {
                biased;
                // A hold may have begun since.
                () = clock.sleep_until(due) => if setting.lock().real(deadline) <= due { return },
                () = changed => {}
            }
        }
    }
}

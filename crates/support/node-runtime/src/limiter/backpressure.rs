//! Stops reading a connection while one of its calls waits for room.
//!
//! HTTP/2 lets a caller send a MiB of bodies that no call has read yet, and nobody would pay for those.
//! Left unread, they stay in the kernel's buffers and with the caller.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;

#[derive(Default)]
pub(super) struct Backpressure {
    pauses: AtomicUsize,
    reader: AtomicWaker,
}

/// Keeps the connection unread until it is dropped.
pub(super) struct Pause<'a>(&'a Backpressure);

impl Backpressure {
    pub(super) fn pause(&self) -> Pause<'_> {
        self.pauses.fetch_add(1, SeqCst);
        Pause(self)
    }

    /// Ready while there is no [`Pause`].
    pub(super) fn poll_may_read(&self, context: &Context<'_>) -> Poll<()> {
        if self.pauses.load(SeqCst) == 0 {
            return Poll::Ready(());
        }
        self.reader.register(context.waker());
        // The last pause may have ended just before that.
        if self.pauses.load(SeqCst) == 0 { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        if self.0.pauses.fetch_sub(1, SeqCst) == 1 {
            self.0.reader.wake();
        }
    }
}

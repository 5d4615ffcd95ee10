//! Charging each connection for its [`Footprint`] as that grows.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::footprint::Footprint;
use super::{Caller, Line};

/// A connection's socket, which notes what passes, and reads only so much in one turn.
pub(crate) struct Metered<S> {
    socket: S,
    meter: Meter,
    line: Arc<Line>,
}

/// What has passed over a [`Metered`] socket.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Mutex<Footprint>>);

impl Meter {
    pub(crate) fn on<S>(&self, socket: S, caller: &Caller) -> Metered<S> {
        Metered { socket, meter: self.clone(), line: caller.line.clone() }
    }

    /// Drives `serving`, which uses the metered socket, until it ends or `caller` can't pay for it.
    pub(crate) async fn bill<T>(
        &self,
        caller: &Caller,
        mut serving: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        let mut paid = caller.charge(0).await?;
        loop {
            self.0.lock().begin_turn();
            if let Poll::Ready(ending) = futures::poll!(&mut serving) {
                return Some(ending);
            }
            let owed_bytes = self.0.lock().grown_bytes().saturating_sub(paid.size_bytes);
            if owed_bytes == 0 {
                futures::pending!();
            } else {
                paid.merge(caller.charge(owed_bytes).await?);
                // A wait for room may have used up the socket's wake-up.
                tokio::task::yield_now().await;
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.line.backpressure.poll_may_read(context));
        if self.meter.0.lock().is_turn_over() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.meter.0.lock().note_read(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, slices))?;
        let (mut footprint, mut left) = (self.meter.0.lock(), written);
        for slice in slices {
            let length = left.min(slice.len());
            footprint.note_written(&slice[..length]);
            left -= length;
        }
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

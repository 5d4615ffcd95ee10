//! Links whose readers give way to the other tasks on their thread.
//!
//! tokio lets a task make 128 reads in a row, each of which can bring a whole block. A peer that sends
//! faster than this node decrypts would keep the thread for that long. Meanwhile no other link would
//! be read, and nothing would drop the messages that are beyond [its queue](crate::queues).

use std::net::SocketAddr;

use commonware_runtime::{Error, IoBufs, Listener, Stream};

/// A reader yields once it has read this much. Votes are so small that theirs seldom does.
const BYTES_A_TURN: usize = 256 << 10;

/// The receiving half of a connection.
pub struct YieldingStream<S> {
    inner: S,
    read_bytes: usize,
}

impl<S> YieldingStream<S> {
    pub(crate) fn new(inner: S) -> Self {
        Self { inner, read_bytes: 0 }
    }
}

impl<S: Stream> Stream for YieldingStream<S> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        if self.read_bytes >= BYTES_A_TURN {
            self.read_bytes = 0;
            tokio::task::yield_now().await;
        }
        self.read_bytes += len;
        self.inner.recv(len).await
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.inner.peek(max_len)
    }
}

/// Accepts connections that are read by a [`YieldingStream`].
pub struct YieldingListener<L>(pub(crate) L);

impl<L: Listener> Listener for YieldingListener<L> {
    type Sink = L::Sink;
    type Stream = YieldingStream<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, L::Sink, Self::Stream), Error> {
        let (from, sink, stream) = self.0.accept().await?;
        Ok((from, sink, YieldingStream::new(stream)))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    /// A peer that is always ahead of its reader.
    struct Flood;

    impl Stream for Flood {
        async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
            tokio::task::consume_budget().await;
            Ok(vec![0; len].into())
        }

        fn peek(&self, _: usize) -> &[u8] {
            &[]
        }
    }

    #[tokio::test]
    async fn a_peer_that_is_always_ahead_leaves_one_large_message_at_a_time_to_be_sorted() {
        let (queue, mut unsorted) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut link = YieldingStream::new(Flood);
            for _ in 0..200 {
                queue.send(link.recv(1 << 20).await.unwrap()).unwrap();
            }
        });
        let sorting = tokio::spawn(async move {
            while unsorted.recv().await.is_some() {
                assert_eq!(unsorted.len(), 0, "messages have piled up");
            }
        });
        sorting.await.unwrap();
    }
}

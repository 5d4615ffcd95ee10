//! Links that carry a large message in pieces.
//!
//! Timeouts then bound a piece and not a message, so a thin link is slow but never taken for dead.
//!
//! Readers also give way to the other tasks on their thread. tokio lets a task make 128 reads in a row, each of which can bring a whole block. A peer that sends
//! faster than this node decrypts would keep the thread for that long. Meanwhile no other link would
//! be read, and nothing would drop the messages that are beyond [its queue](crate::queues).
//! Nor is a link read faster than [`BYTES_A_SECOND`], since the [meter](crate::meter) sees only what
//! has been decrypted. TCP then slows the sender, and nothing is lost.

use std::net::SocketAddr;
use std::time::Duration;

use commonware_runtime::{Error, IoBufs, Listener, Sink, Stream};
use tokio::time::Instant;

/// A reader yields once it has read this much. Votes are so small that theirs seldom does.
const BYTES_A_TURN: usize = 256 << 10;
/// About a gigabit, which is what the largest channel allows. It takes a seventh of a core.
const BYTES_A_SECOND: f64 = (128 << 20) as f64;
/// A link that has been quiet may run this far ahead of that pace.
const BURST: Duration = Duration::from_millis(250);
/// A link that brings neither a ping nor one piece of a message for this long is dropped and dialled again.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(5);
/// So a link needs 26 kbit/s to stay up.
const READ_PIECE_BYTES: usize = 16 << 10;
/// How long one piece may take to be written. It is long because the kernel takes no more until a
/// third of its buffer, which may be of several MiB, has drained.
pub(crate) const WRITING_MAX: Duration = Duration::from_secs(60);
const WRITTEN_PIECE_BYTES: usize = 128 << 10;

/// The sending half of a connection.
pub struct PiecewiseSink<S>(pub(crate) S);

impl<S: Sink> Sink for PiecewiseSink<S> {
    async fn send(&mut self, message: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut rest = message.into();
        while rest.len() > WRITTEN_PIECE_BYTES {
            self.0.send(rest.split_to(WRITTEN_PIECE_BYTES)).await?;
        }
        self.0.send(rest).await
    }
}

/// The receiving half of a connection.
pub struct PiecewiseStream<S> {
    inner: S,
    read_bytes: usize,
    /// When all that has been read would have come, at [`BYTES_A_SECOND`].
    paced_until: Instant,
}

impl<S> PiecewiseStream<S> {
    pub(crate) fn new(inner: S) -> Self {
        Self { inner, read_bytes: 0, paced_until: Instant::now() }
    }
}

impl<S: Stream> Stream for PiecewiseStream<S> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        if self.read_bytes >= BYTES_A_TURN {
            let (now, turn_bytes) = (Instant::now(), std::mem::take(&mut self.read_bytes));
            let due = Duration::from_secs_f64(turn_bytes as f64 / BYTES_A_SECOND);
            self.paced_until = self.paced_until.max(now) + due;
            match (self.paced_until - now).checked_sub(BURST) {
                Some(ahead) => tokio::time::sleep(ahead).await,
                None => tokio::task::yield_now().await,
            }
        }
        self.read_bytes += len;
        let mut message = IoBufs::default();
        let mut left_bytes = len;
        while left_bytes > 0 {
            let piece = self.inner.recv(left_bytes.min(READ_PIECE_BYTES));
            let piece =
                tokio::time::timeout(SILENCE_MAX, piece).await.or(Err(Error::Timeout))??;
            left_bytes -= piece.len();
            message.append(piece.coalesce());
        }
        Ok(message)
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.inner.peek(max_len)
    }
}

/// Accepts connections that are read and written in pieces.
pub struct PiecewiseListener<L>(pub(crate) L);

impl<L: Listener> Listener for PiecewiseListener<L> {
    type Sink = PiecewiseSink<L::Sink>;
    type Stream = PiecewiseStream<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (from, sink, stream) = self.0.accept().await?;
        Ok((from, PiecewiseSink(sink), PiecewiseStream::new(stream)))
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

    /// A link that brings this many bytes a second.
    struct Thin(f64);

    impl Stream for Thin {
        async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
            tokio::time::sleep(Duration::from_secs_f64(len as f64 / self.0)).await;
            Ok(vec![7; len].into())
        }

        fn peek(&self, _: usize) -> &[u8] {
            &[]
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_largest_block_crosses_64_kbit_s_and_a_link_that_only_drips_is_dropped() {
        let block = PiecewiseStream::new(Thin(8e3)).recv(4 << 20).await.unwrap();
        assert!(block.coalesce().as_ref() == vec![7; 4 << 20]);

        let began = tokio::time::Instant::now();
        let dripped = PiecewiseStream::new(Thin(100.0)).recv(4 << 20).await;
        assert!(matches!(dripped, Err(Error::Timeout)));
        assert_eq!(began.elapsed(), SILENCE_MAX);
    }

    /// The clock moves only while the reader sleeps.
    #[tokio::test(start_paused = true)]
    async fn a_peer_gets_only_so_many_bytes_decrypted_in_a_second_and_a_burst_of_blocks_at_once() {
        let (mut link, began) = (PiecewiseStream::new(Flood), tokio::time::Instant::now());
        for _ in 0..4 {
            link.recv(4 << 20).await.unwrap();
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
        for _ in 0..100 {
            link.recv(4 << 20).await.unwrap();
        }
        let took = began.elapsed();
        assert!((2..=3).contains(&took.as_secs()), "400 MiB were read in {took:?}");
    }

    #[tokio::test]
    async fn a_peer_that_is_always_ahead_leaves_one_large_message_at_a_time_to_be_sorted() {
        let (queue, mut unsorted) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut link = PiecewiseStream::new(Flood);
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

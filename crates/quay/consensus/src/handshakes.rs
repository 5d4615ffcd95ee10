//! Sharing out the places for handshakes among the subnets that call.
//!
//! commonware turns a caller away once its places are taken, so strangers that say nothing could keep
//! every peer out. This listener never lets them fill: it hangs up on the subnet that has the most.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use commonware_runtime::{Error, IoBufs, Listener, Sink, Stream};
use commonware_utils::NZU32;
use commonware_utils::net::{IpAddrExt, Subnet, SubnetMask};
use tokio_util::sync::CancellationToken;

/// How many handshakes commonware runs at once.
pub(crate) const PLACES: NonZeroU32 = NZU32!(1_024);
/// The other places are for those that were hung up on, and have yet to notice.
const UNFINISHED_MAX: usize = PLACES.get() as usize / 2;
const SUBNET: SubnetMask = SubnetMask::new(24, 48);

/// The handshake of an accepted connection. A listener sends one message in it, and its next only
/// to a peer that has proved its key.
#[derive(Default)]
struct Handshake {
    is_answered: AtomicBool,
    is_finished: AtomicBool,
    hung_up: CancellationToken,
}

impl Handshake {
    fn is_finished(&self) -> bool {
        self.is_finished.load(Ordering::Relaxed)
    }
}

/// Either half of a connection.
pub struct Half<T> {
    inner: T,
    handshake: Option<Arc<Handshake>>,
}

impl<T> Half<T> {
    pub(crate) fn dialled(inner: T) -> Self {
        Self { inner, handshake: None }
    }
}

impl<T: Sink> Sink for Half<T> {
    async fn send(&mut self, bufs: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let is_second = |it: &mut Arc<Handshake>| it.is_answered.swap(true, Ordering::Relaxed);
        if let Some(handshake) = self.handshake.take_if(is_second) {
            handshake.is_finished.store(true, Ordering::Relaxed);
        }
        self.inner.send(bufs).await
    }
}

impl<T: Stream> Stream for Half<T> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        self.handshake.take_if(|it| it.is_finished());
        let Some(handshake) = &self.handshake else { return self.inner.recv(len).await };
        let received = handshake.hung_up.run_until_cancelled(self.inner.recv(len)).await;
        received.unwrap_or(Err(Error::Closed))
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.inner.peek(max_len)
    }
}

/// Accepts connections, and keeps a place for the next one's handshake.
pub struct FairListener<L> {
    inner: L,
    /// Oldest first.
    unfinished: Vec<(Subnet, Weak<Handshake>)>,
}

impl<L> FairListener<L> {
    pub(crate) fn new(inner: L) -> Self {
        Self { inner, unfinished: Vec::new() }
    }

    /// If too many handshakes are unfinished, ends the oldest of the subnet that has the most.
    fn make_room(&mut self) -> Option<()> {
        self.unfinished.retain(|(_, it)| it.upgrade().is_some_and(|it| !it.is_finished()));
        (self.unfinished.len() >= UNFINISHED_MAX).then_some(())?;
        let mut counts = HashMap::<_, usize>::new();
        self.unfinished.iter().for_each(|(subnet, _)| *counts.entry(*subnet).or_default() += 1);
        let places = 0..self.unfinished.len();
        let oldest = places.min_by_key(|at| Reverse(counts[&self.unfinished[*at].0]))?;
        self.unfinished.remove(oldest).1.upgrade().map(|it| it.hung_up.cancel())
    }
}

impl<L: Listener> Listener for FairListener<L> {
    type Sink = Half<L::Sink>;
    type Stream = Half<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (from, sink, stream) = self.inner.accept().await?;
        self.make_room();
        let handshake = Arc::new(Handshake::default());
        self.unfinished.push((from.ip().subnet(&SUBNET), Arc::downgrade(&handshake)));
        let sink = Half { inner: sink, handshake: Some(handshake.clone()) };
        Ok((from, sink, Half { inner: stream, handshake: Some(handshake) }))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.inner.local_addr()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// A caller that says nothing.
    struct Silent;

    impl Sink for Silent {
        async fn send(&mut self, _: impl Into<IoBufs> + Send) -> Result<(), Error> {
            Ok(())
        }
    }

    impl Stream for Silent {
        async fn recv(&mut self, _: usize) -> Result<IoBufs, Error> {
            std::future::pending().await
        }

        fn peek(&self, _: usize) -> &[u8] {
            &[]
        }
    }

    /// Its next caller is in the subnet with this number.
    struct Door(u16);

    impl Listener for Door {
        type Sink = Silent;
        type Stream = Silent;

        async fn accept(&mut self) -> Result<(SocketAddr, Silent, Silent), Error> {
            Ok((self.local_addr().unwrap(), Silent, Silent))
        }

        fn local_addr(&self) -> std::io::Result<SocketAddr> {
            let [high, low] = self.0.to_be_bytes();
            Ok(([10, high, low, 1], 1).into())
        }
    }

    /// A connection that has been sent this many messages.
    fn call(listener: &mut FairListener<Door>, subnet: u16, sent: usize) -> Half<Silent> {
        listener.inner.0 = subnet;
        let (_, mut sink, stream) = listener.accept().now_or_never().unwrap().unwrap();
        (0..sent).for_each(|_| sink.send(vec![0]).now_or_never().unwrap().unwrap());
        stream
    }

    fn is_open(stream: &mut Half<Silent>) -> bool {
        stream.recv(1).now_or_never().is_none()
    }

    /// Each stranger replays a peer's first message, so it is answered.
    fn places_taken_by(subnets: u16, listener: &mut FairListener<Door>) -> usize {
        let mut strangers =
            Vec::from_iter((0..2_000).map(|nth| call(listener, 1 + nth % subnets, 1)));
        strangers.retain_mut(is_open);
        strangers.len()
    }

    #[test]
    fn strangers_neither_take_every_place_nor_end_a_peers_handshake() {
        for subnets in [2, 200] {
            let mut listener = FairListener::new(Door(0));
            let mut peer = call(&mut listener, 0, 1);
            let taken = places_taken_by(subnets, &mut listener);
            assert!(taken + 1 < PLACES.get() as usize, "strangers have every place");
            assert!(is_open(&mut peer));
        }
    }

    #[test]
    fn no_number_of_subnets_ends_a_link_whose_handshake_has_finished() {
        let mut listener = FairListener::new(Door(0));
        let mut peer = call(&mut listener, 0, 2);
        assert_eq!(places_taken_by(2_000, &mut listener), UNFINISHED_MAX);
        assert!(is_open(&mut peer));
    }
}

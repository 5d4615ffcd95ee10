//! A runtime that differs from the one inside it only in its clock, its disk, and where and when its tasks run.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage,
    StreamOf, Supervisor,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use rand_core::{TryCryptoRng, TryRng};
use tokio::runtime;
use tokio_util::task::AbortOnDropHandle;

use crate::handshakes::{FairListener, Half};
use crate::piecewise::{PiecewiseListener, PiecewiseSink, PiecewiseStream};

/// The clock of a [`Retimed`] runtime.
pub trait Timekeeper: Send + Sync + 'static {
    /// Its time.
    fn now(&self) -> SystemTime;

    /// Waits until its time is `deadline`.
    fn wait(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<Self>;

    /// The same clock, for the task named `label`.
    fn for_task(&self, label: &'static str) -> Self;
}

/// Where a [`Retimed`] runtime around `E` keeps its files.
pub trait Disk<E>: Clone + Send + Sync + 'static {
    /// What holds them.
    type Storage: Storage;

    /// Picks it, given the runtime inside.
    fn storage<'a>(&'a self, inner: &'a E) -> &'a Self::Storage;
}

/// The disk of the runtime inside.
#[derive(Clone)]
pub struct SameDisk;

impl<E: Storage> Disk<E> for SameDisk {
    type Storage = E;

    fn storage<'a>(&'a self, inner: &'a E) -> &'a E {
        inner
    }
}

impl<E, S: Storage + Clone> Disk<E> for S {
    type Storage = S;

    fn storage<'a>(&'a self, _: &'a E) -> &'a S {
        self
    }
}

/// `E`, on the time of `T` and the disk `D`.
pub struct Retimed<E, T, D = SameDisk> {
    inner: E,
    time: T,
    disk: D,
    /// Where its tasks and theirs run, if not where `inner` would have them.
    threads: Option<runtime::Handle>,
}

impl<E, T> Retimed<E, T> {
    pub(crate) fn on(inner: E, time: T) -> Self {
        Self { inner, time, disk: SameDisk, threads: None }
    }

    /// Keeps its files, and those of its children, in `disk`.
    pub(crate) fn with_disk<D>(self, disk: D) -> Retimed<E, T, D> {
        Retimed { inner: self.inner, time: self.time, disk, threads: self.threads }
    }

    /// Runs its tasks, and all that they spawn, on `threads`. They are supervised as before.
    pub(crate) fn moved_to(self, threads: runtime::Handle) -> Self {
        Self { threads: Some(threads), ..self }
    }
}

/// Ends or panics as `work` does, and stops it if dropped.
async fn run_on<R: Send + 'static>(threads: runtime::Handle, work: BoxFuture<'static, R>) -> R {
    match AbortOnDropHandle::new(threads.spawn(work)).await.map_err(|it| it.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

impl<E: Clock, T: Timekeeper, D: Disk<E>> Clock for Retimed<E, T, D> {
    fn current(&self) -> SystemTime {
        self.time.now()
    }

    fn sleep(
        &self,
        duration: Duration,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, T, D> {
        self.time.wait(self.current() + duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, T, D> {
        self.time.wait(deadline)
    }
}

impl<E: Clock, T: Timekeeper, D: Disk<E>> governor::clock::Clock for Retimed<E, T, D> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock, T: Timekeeper, D: Disk<E>> governor::clock::ReasonablyRealtime for Retimed<E, T, D> {}

impl<E: Supervisor, T: Timekeeper, D: Disk<E>> Supervisor for Retimed<E, T, D> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let (time, threads) = (self.time.for_task(label), self.threads.clone());
        Self { inner: self.inner.child(label), time, disk: self.disk.clone(), threads }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Spawner, T: Timekeeper, D: Disk<E>> Retimed<E, T, D> {
    /// The task is boxed, so that the runtime's own code isn't compiled again for each task.
    fn spawn_boxed<R: Send + 'static>(
        self,
        task: Box<dyn FnOnce(Self) -> BoxFuture<'static, R> + Send>,
    ) -> Handle<R> {
        let Self { inner, time, disk, threads } = self;
        inner.spawn(move |inner| {
            let work = task(Self { inner, time, disk, threads: threads.clone() });
            match threads {
                None => work,
                Some(threads) => run_on(threads, work).boxed(),
            }
        })
    }
}

impl<E: Spawner, T: Timekeeper, D: Disk<E>> Spawner for Retimed<E, T, D> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, R>(self, task: F) -> Handle<R>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = R> + Send + 'static,
        R: Send + 'static,
    {
        self.spawn_boxed(Box::new(move |context| task(context).boxed()))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics, T: Timekeeper, D: Disk<E>> Metrics for Retimed<E, T, D> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Storage, T: Timekeeper, D: Disk<E>> Storage for Retimed<E, T, D> {
    type Blob = <D::Storage as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.disk.storage(&self.inner).open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.disk.storage(&self.inner).remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.disk.storage(&self.inner).scan(partition).await
    }
}

impl<E: Network, T: Timekeeper, D: Disk<E>> Network for Retimed<E, T, D> {
    type Listener = PiecewiseListener<FairListener<E::Listener>>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        self.inner.bind(socket).await.map(FairListener::new).map(PiecewiseListener)
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let (sink, stream) = self.inner.dial(socket).await?;
        Ok((PiecewiseSink(Half::dialled(sink)), PiecewiseStream::new(Half::dialled(stream))))
    }
}

impl<E: Resolver, T: Timekeeper, D: Disk<E>> Resolver for Retimed<E, T, D> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<E: TryRng, T: Timekeeper, D: Disk<E>> TryRng for Retimed<E, T, D> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng, T: Timekeeper, D: Disk<E>> TryCryptoRng for Retimed<E, T, D> {}

//! A small runtime that stops on a signal.

use anyhow::Context;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
/// Tells a node's tasks to stop. Clones share it.
pub use tokio_util::sync::CancellationToken as Shutdown;

/// Enough for a signer's workers beside the API's slow jobs. They are started only as needed.
const BLOCKING_THREADS_MAX: usize = 16;

/// Runs a role on a fixed number of threads: a thousand nodes may share a machine, so the number of
/// cores is no guide. The role returns when it fails, or soon after its [`Shutdown`] fires.
pub fn run<T>(
    threads: usize,
    role: impl AsyncFnOnce(Shutdown) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let runtime = runtime(threads)?;
    let result = runtime.block_on(async { role(shutdown_on_signal()?).await });
    runtime.shutdown_background();
    result
}

/// The runtime that [`run`] uses, for a role that has more than one.
pub fn runtime(threads: usize) -> anyhow::Result<Runtime> {
    anyhow::ensure!(threads > 0, "a node needs at least one thread");
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .enable_all()
        .build()
        .context("can't start the runtime")?;
    // With a handler, a write past the limit on a file's size fails, and doesn't end the process.
    let _inside = runtime.enter();
    let _handler_stays = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    Ok(runtime)
}

/// A [`Shutdown`] that fires on SIGINT or SIGTERM, for a role that brings its own tokio runtime.
pub fn shutdown_on_signal() -> anyhow::Result<Shutdown> {
    let mut interrupt = signal(SignalKind::interrupt()).context("can't listen for SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("can't listen for SIGTERM")?;
    let shutdown = Shutdown::new();
    let trigger = shutdown.clone();
    tasks::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        tracing::info!("stopping on a signal");
        trigger.cancel();
    });
    Ok(shutdown)
}

/// Has the process ignore SIGHUP from now on. Hooks for log rotation and for renewed certificates send
/// it, and systemd would take a death by it for a clean end.
pub fn outlive_hangups() -> anyhow::Result<()> {
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let inside = runtime.enter();
    let handler_stays = signal(SignalKind::hangup());
    drop(inside);
    runtime.shutdown_background();
    handler_stays.map(drop).context("can't listen for SIGHUP")
}

/// What a panic said.
pub fn panic_text(panic: &(dyn std::any::Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic")
}

//! Threads that share the hashing of a large block, which every later block has to wait for.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

/// Fewer rows than this are hashed sooner than another thread wakes.
const SHARED_ROWS_MIN: usize = 1024;
/// The threads spin for a while after each job, so a block must be this large to wake them at all.
const WAKING_ROWS_MIN: usize = 4096;
/// A fixed number, since many nodes may share a machine.
const THREADS: usize = 4;
/// A whole state of so many rows is worth threads of its own, one for each core up to the most.
const WIDE_ROWS_MIN: usize = if cfg!(test) { 256 } else { 2_000_000 };
const WIDE_THREADS_MAX: usize = 16;

/// Started by the first large block. A node that can have no more threads does without.
static HASH_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "hashing".into()).build().ok()
});

/// Runs both jobs, side by side if the `rows` that they cover are worth it. Neither may take a lock
/// that is held around a call of this, because a thread that waits here takes on other callers' jobs.
pub(crate) fn both<A: Send, B: Send>(
    rows: usize,
    one: impl FnOnce() -> A + Send,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    let is_awake = rayon::current_thread_index().is_some();
    let rows_min = if is_awake { SHARED_ROWS_MIN } else { WAKING_ROWS_MIN };
    match (rows >= rows_min).then(|| HASH_POOL.as_ref()).flatten() {
        Some(hash_pool) => hash_pool.join(one, other),
        None => (one(), other()),
    }
}

/// Runs `job` on each of `items`, which cover `rows` in about equal parts.
pub(crate) fn each<T: Send>(rows: usize, items: &mut [T], job: &(impl Fn(&mut T) + Sync)) {
    if items.len() > 1 {
        let (left, right) = items.split_at_mut(items.len() / 2);
        both(rows, || each(rows / 2, left, job), || each(rows / 2, right, job));
    } else {
        items.iter_mut().for_each(job);
    }
}

/// As [`each`], for work on a whole state. A node is of no use until that is done, so a large one takes every core.
pub(crate) fn each_widely<T: Send>(rows: usize, items: &mut [T], job: &(impl Fn(&mut T) + Sync)) {
    let wide_pool = (rows >= WIDE_ROWS_MIN).then(|| {
        let threads = std::thread::available_parallelism().ok()?.get().min(WIDE_THREADS_MAX);
        ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "loading".into()).build().ok()
    });
    match wide_pool.flatten() {
        Some(pool) => pool.install(|| items.par_iter_mut().with_max_len(1).for_each(job)),
        None => each(rows, items, job),
    }
}

/// As [`both`], but `own` stays on the caller's thread, so it may take any lock.
pub(crate) fn beside<A, B: Send>(
    rows: usize,
    own: impl FnOnce() -> A,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    let Some(hash_pool) = (rows >= WAKING_ROWS_MIN).then(|| HASH_POOL.as_ref()).flatten() else {
        return (own(), other());
    };
    let mut others = None;
    let own = hash_pool.in_place_scope(|scope| {
        scope.spawn(|_| others = Some(other()));
        own()
    });
    (own, others.expect("a scope ends after its jobs"))
}

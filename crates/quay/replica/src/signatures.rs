//! Checking many requests' signatures at once, which every copy of Quay does for every block.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use quay_state::{NetworkId, Request};
use rayon::{ThreadPool, ThreadPoolBuilder};

#[cfg(any(test, feature = "avx512-signatures"))]
mod lanes;
#[cfg(test)]
mod tests;

/// The fewest signatures that are worth a thread. Each costs more in a smaller batch.
const SHARD_REQUESTS_MIN: usize = 1024;
/// Enough to check signatures as fast as one thread executes requests. It is a fixed number, since many
/// nodes may share a machine.
const THREADS: usize = 8;

/// Started by the first large block. A node that can have no more threads does without.
static CHECKERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "signatures".into()).build().ok()
});

/// The result of `work`, if all of `requests` are signed. Many requests are checked on other threads
/// while this one works, so `work` must have no effect but its result.
pub(crate) fn if_all_signed<'a, T>(
    network: NetworkId,
    requests: impl IntoIterator<Item = &'a Request>,
    work: impl FnOnce() -> T,
) -> Option<T> {
    let mut requests = Vec::from_iter(requests);
    let shards = (requests.len() / SHARD_REQUESTS_MIN).min(THREADS);
    let Some(checkers) = (shards > 0).then(|| CHECKERS.as_ref()).flatten() else {
        return passes_as_batch(network, &requests).then(work);
    };
    // A key costs a batch as much as a signature does, so each account's requests stay together.
    requests.sort_unstable_by_key(|request| request.account);
    let are_signed = AtomicBool::new(true);
    let result = checkers.in_place_scope(|scope| {
        for shard in requests.chunks(requests.len().div_ceil(shards)) {
            scope.spawn(|_| {
                are_signed.fetch_and(passes_as_batch(network, shard), Ordering::Relaxed);
            });
        }
        work()
    });
    are_signed.into_inner().then_some(result)
}

/// Whether all of `requests` are signed.
pub fn all_signed<'a>(network: NetworkId, requests: impl IntoIterator<Item = &'a Request>) -> bool {
    if_all_signed(network, requests, || ()).is_some()
}

/// [`quay_state::all_signed`] decides, unless the quicker AVX-512 library is built in and accepts them.
fn passes_as_batch(network: NetworkId, requests: &[&Request]) -> bool {
    #[cfg(any(test, feature = "avx512-signatures"))]
    if lanes::accept(network, requests) {
        return true;
    }
    quay_state::all_signed(network, requests.iter().copied())
}

/// Whether each request [is signed](Request::is_signed). Forgeries can make this cost two batches
/// and one single check for each request, and no more.
pub fn check_signatures(network: NetworkId, requests: &[Request]) -> Vec<bool> {
    let all = all_signed(network, requests);
    requests.iter().map(|request| all || request.is_signed(network)).collect()
}

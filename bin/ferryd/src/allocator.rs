//! The allocator. See `journal/bottlenecks.md`, `journal/memory.md` and `journal/huge-pages.md`.

use std::{thread, time::Duration};

use mimalloc::{MiMalloc, option_set, sys};

/// Every block copies and frees thousands of small nodes of the state, which took glibc a fifth of
/// a node's time.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// A node that has passed this is nearer to running out of memory than of CPU.
const LARGE_BYTES: usize = 896 << 20;
const WEIGHING_GAP: Duration = Duration::from_secs(1);
/// How long a frugal process keeps freed memory. The allocator waits four times this for most of it.
const FRUGAL_PURGE_DELAY_MS: std::ffi::c_long = 100;

/// Blocks are executed by whichever thread of a pool is free. If each thread kept the pages that it
/// had filled, the holes that later blocks leave in them could be used by that thread alone.
pub fn share_pages_between_threads() {
    option_set(sys::mi_option_page_max_reclaim, 0);
    option_set(sys::mi_option_page_full_retain, 0);
}

/// Gives up transparent huge pages for good, and returns freed memory sooner. A huge page saves a few
/// percent of the CPU, but all 2 MiB are resident if one byte is used, which costs a member over 200 MiB.
pub fn be_frugal() {
    // The allocator reads this option when it purges, but tells the kernel only before `main`.
    option_set(sys::mi_option_allow_thp, 0);
    let _a_sandbox_may_refuse = rustix::thread::disable_transparent_huge_pages(true);
    option_set(sys::mi_option_purge_delay, FRUGAL_PURGE_DELAY_MS);
}

/// Has a thread call [`be_frugal`] once the process is large.
pub fn be_frugal_once_large() {
    let weighing = thread::Builder::new().name("weighing".into());
    let _it_runs_without = weighing.spawn(|| be_frugal_above(LARGE_BYTES));
}

fn be_frugal_above(limit_bytes: usize) {
    while resident_bytes().is_some_and(|bytes| bytes <= limit_bytes) {
        thread::sleep(WEIGHING_GAP);
    }
    be_frugal();
}

fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

#[cfg(test)]
mod tests {
    use rustix::thread::transparent_huge_pages_are_disabled;

    use super::*;

    #[test]
    fn a_process_keeps_huge_pages_until_it_has_grown_past_the_limit() {
        let limit_bytes = resident_bytes().unwrap() + (64 << 20);
        let weighing = thread::spawn(move || be_frugal_above(limit_bytes));
        thread::sleep(WEIGHING_GAP / 2);
        assert!(!weighing.is_finished());

        let _ballast = std::hint::black_box(vec![1u8; 128 << 20]);
        weighing.join().unwrap();
        assert!(transparent_huge_pages_are_disabled().unwrap());
    }
}

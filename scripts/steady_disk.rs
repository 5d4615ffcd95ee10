//! Preloaded into the tests by `scripts/check`, so that a sync to a folder in memory takes as long
//! as one to a sound disk. Kills then land in the middle of syncs, and work queues behind them.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::time::{Duration, SystemTime};

/// Chosen so that Quay makes no more blocks than it did on the disk that this stands for.
const SYNC_TIME: Duration = Duration::from_micros(1_500);
/// A busy disk's slowest hundredth took up to 11.5 ms.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(12);
const SLOW_ONE_IN: u32 = 53;
const RTLD_NEXT: *mut c_void = usize::MAX as _;
/// `RWF_DSYNC` and `RWF_SYNC`.
const SYNCING_FLAGS: c_int = 0b110;

type Syncing = extern "C" fn(c_int) -> c_int;
type Writing = extern "C" fn(c_int, *const c_void, c_int, i64, c_int) -> isize;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

/// The C library's own function. `F` must be its type.
unsafe fn original<F>(name: &CStr) -> F {
    unsafe { std::mem::transmute_copy(&dlsym(RTLD_NEXT, name.as_ptr())) }
}

/// Passes on what a sync returned, once a disk would have.
fn late<T>(result: T) -> T {
    let nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos();
    std::thread::sleep(if nanos % SLOW_ONE_IN == 0 { SLOW_SYNC_TIME } else { SYNC_TIME });
    result
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    late(unsafe { original::<Syncing>(c"fsync")(file) })
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    late(unsafe { original::<Syncing>(c"fdatasync")(file) })
}

#[unsafe(no_mangle)]
extern "C" fn pwritev2(
    file: c_int,
    parts: *const c_void,
    count: c_int,
    at: i64,
    flags: c_int,
) -> isize {
    let written = unsafe { original::<Writing>(c"pwritev2")(file, parts, count, at, flags) };
    if flags & SYNCING_FLAGS == 0 { written } else { late(written) }
}

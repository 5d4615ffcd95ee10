//! Stands in for the C library's calls that sync a file. Each does its work, and then calls the
//! preloaded library's `wait`, so that a kill can find a write made and not yet returned.

use std::ffi::{CStr, c_char, c_int, c_void};

const RTLD_NEXT: *mut c_void = usize::MAX as _;
/// `RWF_DSYNC` and `RWF_SYNC`.
const SYNCING_FLAGS: c_int = 0b110;

type Syncing = extern "C" fn(c_int) -> c_int;
type Writing = extern "C" fn(c_int, *const c_void, c_int, i64, c_int) -> isize;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
}

/// The next library's function of that name. `F` must be its type.
unsafe fn original<F>(name: &CStr) -> F {
    unsafe { std::mem::transmute_copy(&dlsym(RTLD_NEXT, name.as_ptr())) }
}

/// Passes on what a sync returned, and its error number, once the disk would have.
fn late<T>(result: T) -> T {
    let errno = unsafe { *__errno_location() };
    crate::wait();
    unsafe { *__errno_location() = errno };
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

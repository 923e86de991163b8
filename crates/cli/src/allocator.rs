//! The process's memory allocator.
//!
//! jemalloc hands a thread the block that it freed last, which is still in the processor's cache.
//! `journal/measurements/server-cpu.md` compares it with glibc and mimalloc.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_char;
use std::ptr::null_mut;

use tikv_jemallocator::Jemalloc;

/// A larger block is probably new, so its pages are left to the threads that will use them.
const ZEROED_IN_PLACE_BYTES_MAX: usize = 4 << 20;

/// jemalloc zeroes a reused block by returning its pages to the kernel, so that each of them faults
/// again. This allocator writes the zeros instead. See `journal/decisions/cached-heads.md`.
struct Allocator;

// SAFETY: every block comes from `Jemalloc`, which gets the caller's arguments unchanged.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is that of the caller.
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is that of the caller, and a block that is not null has that size.
        unsafe {
            if layout.size() > ZEROED_IN_PLACE_BYTES_MAX {
                return Jemalloc.alloc_zeroed(layout);
            }
            let block = Jemalloc.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the contract is that of the caller.
        unsafe { Jemalloc.realloc(block, layout, new_size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the contract is that of the caller.
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Returns the free pages of all arenas to the kernel. Otherwise the exit of the process does, while
/// the user waits. See `journal/decisions/one-stream.md`.
pub fn release_free_pages() {
    // 4096 is `MALLCTL_ARENAS_ALL`.
    let name = c"arena.4096.purge".as_ptr();
    // SAFETY: `name` is a C string, and this control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
}

#[repr(transparent)]
struct Options(*const c_char);

// SAFETY: the pointer is to a constant.
unsafe impl Sync for Options {}

/// Each arena keeps the buffers that were freed to it, and the default is four for each core.
// SAFETY: jemalloc defines this symbol weakly, as a pointer to a C string.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: Options = Options(c"narenas:4".as_ptr());

//! The process's memory allocator.
//!
//! jemalloc hands a thread the block that it freed last, which is still in the processor's cache.
//! `journal/server-cpu.md` compares it with glibc and mimalloc.

use std::ffi::c_char;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[repr(transparent)]
struct Options(*const c_char);

// SAFETY: the pointer is to a constant.
unsafe impl Sync for Options {}

/// Each arena keeps the buffers that were freed to it, and the default is four for each core.
// SAFETY: jemalloc defines this symbol weakly, as a pointer to a C string.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: Options = Options(c"narenas:4".as_ptr());

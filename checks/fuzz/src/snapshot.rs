//! A value that is built once, and put back as it was for every case.
//!
//! A simulated line takes far longer to warm up than to try a message, and cannot be cloned. But all
//! of it is plain memory. So it is built in a region of its own, and that region is copied.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr;

/// Pages that are never touched cost nothing. A case that needs more has found a fault.
const REGION: usize = 512 << 20;
const ALIGNMENT: usize = 64;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

thread_local! {
    static HEAD: Cell<*mut Head> = const { Cell::new(ptr::null_mut()) };
    static IS_INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// The start of a thread's region, so that it is copied with the rest.
#[repr(align(64))]
struct Head {
    used: usize,
    /// For each power of two, the first free block of that size. Each holds the address of the next.
    free: [*mut u8; usize::BITS as usize],
}

/// A `T`, and all that it owns.
///
/// Nothing that `build` or a case allocates may be kept outside the `T`: not in a static, and not in
/// a variable of the caller's. Both are plain functions, which cannot capture one.
pub struct Snapshot<T> {
    image: Vec<u8>,
    value: *mut T,
}

impl<T> Snapshot<T> {
    pub fn of<A: Copy>(argument: A, build: fn(A) -> T) -> Self {
        let head = region();
        // SAFETY: the region is this thread's own, and nothing in it is in use between cases.
        unsafe { head.write(Head { used: size_of::<Head>(), free: [ptr::null_mut(); _] }) };
        let value = inside(|| Box::into_raw(Box::new(build(argument))));
        // SAFETY: the region began as zeros, and `used` is within it.
        let image = unsafe { std::slice::from_raw_parts(head.cast(), (*head).used) }.to_vec();
        Self { image, value }
    }

    pub fn try_case<A>(&self, argument: &A, case: fn(&mut T, &A)) {
        // SAFETY: the image came from this thread's region, since a snapshot cannot be sent to another.
        // Once it is back, `value` and all that it points to are as they were when it was built.
        let value = unsafe {
            ptr::copy_nonoverlapping(self.image.as_ptr(), region().cast(), self.image.len());
            &mut *self.value
        };
        inside(|| case(value, argument));
    }
}

fn inside<R>(work: impl FnOnce() -> R) -> R {
    assert!(!IS_INSIDE.replace(true), "a thread has one region");
    let result = work();
    IS_INSIDE.set(false);
    result
}

fn region() -> *mut Head {
    if HEAD.get().is_null() {
        let memory = vec![0_u8; REGION + ALIGNMENT].leak().as_mut_ptr();
        HEAD.set(memory.wrapping_add(memory.align_offset(ALIGNMENT)).cast());
    }
    HEAD.get()
}

struct Allocator;

fn block_size(layout: Layout) -> usize {
    layout.size().max(layout.align()).max(size_of::<usize>()).next_power_of_two()
}

// SAFETY: a block is as large as its layout and as well aligned, and is on a free list only while
// nobody owns it. Only the thread that has a region takes blocks from it or gives them back.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: a thread is inside only once it has a region, which holds all that is touched here.
        unsafe {
            if !IS_INSIDE.get() {
                return System.alloc(layout);
            }
            let (head, size) = (HEAD.get(), block_size(layout));
            let free = &mut (*head).free[size.ilog2() as usize];
            if !free.is_null() {
                return std::mem::replace(free, *free.cast());
            }
            let start = (*head).used.next_multiple_of(size.min(ALIGNMENT));
            if size > REGION - start || layout.align() > ALIGNMENT {
                return ptr::null_mut();
            }
            (*head).used = start + size;
            head.cast::<u8>().add(start)
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the block is new, and has that size.
        unsafe {
            if !IS_INSIDE.get() {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let head = HEAD.get();
        // SAFETY: the caller gives up a block that came from `alloc`, with the same layout.
        unsafe {
            if head.is_null() || block.addr().wrapping_sub(head.addr()) >= REGION {
                return System.dealloc(block, layout);
            }
            let free = &mut (*head).free[block_size(layout).ilog2() as usize];
            *block.cast() = std::mem::replace(free, block);
        }
    }
}

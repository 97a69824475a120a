//! An allocator that keeps what one piece of work makes on pages of its own.
//!
//! Reading a line frees a hundred small blocks for each that it keeps. In the system's heap the kept ones then lie
//! among holes that can never be given back. Here blocks lie in the order of their making, so most pages fall empty.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::{self, null_mut};
use std::sync::Mutex;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU16, AtomicUsize};

const PAGE: usize = 4096;
/// Once these are all in use, blocks come from the system's heap after all.
const PAGES: usize = 16_384;
/// A larger block wastes little wherever it lies.
const LARGEST: usize = PAGE / 2;

/// Where the pages begin, or null before the first work.
static BASE: AtomicPtr<u8> = AtomicPtr::new(null_mut());
/// The blocks on each page that have yet to be freed.
static BLOCKS: [AtomicU16; PAGES] = [const { AtomicU16::new(0) }; PAGES];
/// Whether each has been filled since it was last given back.
static IS_RESIDENT: [AtomicBool; PAGES] = [const { AtomicBool::new(false) }; PAGES];
/// No later page has been used.
static USED: AtomicUsize = AtomicUsize::new(0);
/// Only the thread that holds this fills a page or gives one back. Any thread frees, and takes no lock for that.
static FILLER: Mutex<()> = Mutex::new(());

thread_local! {
    /// It is there only while this thread holds [`FILLER`].
    static CURSOR: Cell<Option<Cursor>> = const { Cell::new(None) };
}

/// The page that is being filled, and the first byte on it that is free.
#[derive(Clone, Copy)]
struct Cursor {
    page: usize,
    offset: usize,
    /// The search for an empty page goes round so many. It is at `next`, and has `found` some in this round.
    round: usize,
    next: usize,
    found: usize,
}

/// The system's allocator, but for work that is done [on pages of its own](on_own_pages).
pub struct Allocator;

// SAFETY: a block on one of our pages lies wholly within it, and after all the blocks that were put there since
// the page was last empty. A page is begun again, or given back, only by the one filler, and only while it has no block.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        take(layout).unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the same.
        let Some(block) = take(layout) else { return unsafe { System.alloc_zeroed(layout) } };
        // SAFETY: the block is this long, and nobody else's.
        unsafe { block.write_bytes(0, layout.size()) };
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match page_of(block) {
            Some(page) => _ = BLOCKS[page].fetch_sub(1, Release),
            // SAFETY: a block that is not on our pages is the system's.
            None => unsafe { System.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the block has `layout`, and that `size` fits its alignment.
        unsafe {
            if page_of(block).is_none() {
                return System.realloc(block, layout, size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// Does work whose small blocks lie apart from all others, if [`Allocator`] is the program's and no other such work is under way.
pub fn on_own_pages<T>(work: impl FnOnce() -> T) -> T {
    /// Ends the work even if that panics.
    struct Filling;
    impl Drop for Filling {
        fn drop(&mut self) {
            CURSOR.set(None);
        }
    }
    let Ok(_filler) = FILLER.try_lock() else { return work() };
    if BASE.load(Relaxed).is_null() && !reserve() {
        return work();
    }
    let filling = Filling;
    CURSOR.set(Some(Cursor {
        page: 0,
        offset: PAGE,
        round: USED.load(Relaxed),
        next: 0,
        found: 0,
    }));
    let made = work();
    drop(filling);
    give_back_empty();
    made
}

/// Gives the system back the pages that have fallen empty, unless some work is under way, which will.
pub(super) fn release_empty_pages() {
    if let Ok(_filler) = FILLER.try_lock() {
        give_back_empty();
    }
}

#[inline]
fn page_of(block: *mut u8) -> Option<usize> {
    let base = BASE.load(Relaxed);
    let page = block.addr().wrapping_sub(base.addr()) / PAGE;
    (page < PAGES && !base.is_null()).then_some(page)
}

#[inline]
fn take(layout: Layout) -> Option<*mut u8> {
    take_at(CURSOR.get()?, layout)
}

fn take_at(mut cursor: Cursor, layout: Layout) -> Option<*mut u8> {
    if layout.size() > LARGEST || layout.align() > LARGEST {
        return None;
    }
    let mut start = cursor.offset.next_multiple_of(layout.align());
    if start + layout.size() > PAGE {
        if !cursor.move_to_an_empty_page() {
            CURSOR.set(None);
            return None;
        }
        start = 0;
    }
    BLOCKS[cursor.page].fetch_add(1, Relaxed);
    CURSOR.set(Some(Cursor { offset: start + layout.size(), ..cursor }));
    Some(BASE.load(Relaxed).wrapping_add(cursor.page * PAGE + start))
}

impl Cursor {
    /// A round in which few were empty is made longer, so that searching stays cheap.
    fn move_to_an_empty_page(&mut self) -> bool {
        loop {
            if self.next == self.round {
                if self.found > self.round / 8 {
                    (self.next, self.found) = (0, 0);
                } else if self.round == PAGES {
                    return false;
                } else {
                    self.round += 1;
                    USED.store(self.round, Relaxed);
                }
            }
            (self.page, self.next) = (self.next, self.next + 1);
            if BLOCKS[self.page].load(Acquire) == 0 {
                self.found += 1;
                IS_RESIDENT[self.page].store(true, Relaxed);
                return true;
            }
        }
    }
}

/// Takes addresses, which cost no memory until they are used.
fn reserve() -> bool {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let (length, access) = (PAGES * PAGE, libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: it makes a new mapping, which is never removed, and advises only on that.
    unsafe {
        // With larger pages, to give one of ours back would clear its neighbours.
        if libc::sysconf(libc::_SC_PAGESIZE) != PAGE as libc::c_long {
            return false;
        }
        let base = libc::mmap(null_mut(), length, access, flags, -1, 0);
        if base == libc::MAP_FAILED {
            return false;
        }
        libc::madvise(base, length, libc::MADV_NOHUGEPAGE);
        BASE.store(base.cast(), Relaxed);
    }
    true
}

/// The caller holds [`FILLER`], and is filling no page.
fn give_back_empty() {
    let (mut page, used) = (0, USED.load(Relaxed));
    while page < used {
        let mut empty = 0;
        while page + empty < used
            && BLOCKS[page + empty].load(Acquire) == 0
            && IS_RESIDENT[page + empty].swap(false, Relaxed)
        {
            empty += 1;
        }
        if empty > 0 {
            let start = BASE.load(Relaxed).wrapping_add(page * PAGE);
            // SAFETY: these pages are ours and have no block, and nobody can put one there meanwhile.
            unsafe { libc::madvise(start.cast(), empty * PAGE, libc::MADV_DONTNEED) };
        }
        page += empty + 1;
    }
}

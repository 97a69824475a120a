//! Memory that a node needed for a moment: to start, for a large read, or in a burst.

use std::mem::MaybeUninit;
use std::time::Duration;
use std::{io, ptr, thread};

use crate::threads::Timer;

const RELEASE_EVERY: Duration = Duration::from_secs(5);

/// Now and then gives the system back the heap's free pages, which the allocator would keep.
pub async fn keep_releasing() -> io::Result<()> {
    let mut timer = Timer::new()?;
    timer.sleep(RELEASE_EVERY).await;
    release_dead_stack();
    loop {
        release_free_pages();
        timer.sleep(RELEASE_EVERY).await;
    }
}

/// The same value, with its parts side by side. Those of a parsed one lie among the parser's garbage, and would keep
/// its pages from being released. A new thread gets a heap of its own, which has no such holes.
pub fn compacted<T: Clone + Send + Sync>(value: T) -> io::Result<T> {
    thread::scope(|scope| {
        let cloning = thread::Builder::new().spawn_scoped(scope, || value.clone())?;
        Ok(cloning.join().expect("a panic ends the process"))
    })
}

/// The pages of this thread's stack that lie beyond the present call. Its start goes far deeper than its work.
#[allow(unsafe_code)]
#[inline(never)]
fn release_dead_stack() {
    /// Room for this call and those that it makes.
    const MARGIN: usize = 8 << 10;
    /// The kernel maps nothing this near to a first thread's stack, even if that has no limit.
    const MOST: usize = 512 << 10;
    let (mut attributes, mut lowest, mut size) = (MaybeUninit::uninit(), ptr::null_mut(), 0);
    // SAFETY: the attributes are used only once they are filled in. The pages are of our own stack, and below every
    // frame that is alive.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
            return;
        }
        libc::pthread_attr_getstack(attributes.as_ptr(), &mut lowest, &mut size);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
        let dead = (&raw const size).addr().saturating_sub(lowest.addr() + MARGIN);
        let page = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let (end, start) = (dead - dead % page, (dead - dead % page).saturating_sub(MOST));
        if end < size {
            libc::madvise(lowest.wrapping_byte_add(start), end - start, libc::MADV_DONTNEED);
        }
    }
}

/// Does that once.
#[allow(unsafe_code)]
pub fn release_free_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, touches nothing that is in use, and any thread may call it.
    unsafe {
        libc::malloc_trim(0);
    }
}

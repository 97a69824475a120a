//! Memory that a node needed for a moment: to start, for a revision, for a large read, or in a burst.

mod pages;

use std::io;
use std::time::Duration;

pub use self::pages::{Allocator, on_own_pages};
use crate::threads::Timer;

const RELEASE_EVERY: Duration = Duration::from_secs(5);

/// Now and then gives the system back the heap's free pages, which the allocator would keep.
pub async fn keep_releasing() -> io::Result<()> {
    let mut timer = Timer::new()?;
    loop {
        timer.sleep(RELEASE_EVERY).await;
        release_free_pages();
    }
}

/// Does that once.
#[allow(unsafe_code)]
pub fn release_free_pages() {
    pages::release_empty_pages();
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, touches nothing that is in use, and any thread may call it.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Keeps glibc from learning, from one large block, to leave megabytes at the end of each thread's heap.
/// [`release_free_pages`] cannot reach those, and small blocks that are kept unmerged hold them there. Call it before any other thread starts.
#[allow(unsafe_code)]
pub fn keep_heaps_short() {
    #[cfg(target_env = "gnu")]
    for (setting, kib) in [
        (libc::M_TRIM_THRESHOLD, 128),
        (libc::M_TOP_PAD, 16),
        (libc::M_MMAP_THRESHOLD, 512),
        (libc::M_MXFAST, 0),
    ] {
        // SAFETY: it takes no pointer, and glibc locks what it changes.
        unsafe { libc::mallopt(setting, kib << 10) };
    }
}

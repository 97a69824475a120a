//! Memory that a node needed for a moment: to start, for a large read, or in a burst.

use std::io;
use std::time::Duration;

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
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, touches nothing that is in use, and any thread may call it.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Asks that the program's code be mapped in huge pages, which all its processes share.
///
/// A node sleeps between cycles, and wakes to find its address translations gone. A kernel or a
/// file system that cannot do this goes on with small pages.
#[allow(unsafe_code)]
pub fn map_code_in_huge_pages() {
    unsafe extern "C" {
        /// The linker puts these at the program's first byte, and just after its code.
        static __ehdr_start: u8;
        static etext: u8;
    }
    let (first, end) = (&raw const __ehdr_start, &raw const etext);
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
        // SAFETY: neither advice changes what the memory holds, or who may use it.
        unsafe { libc::madvise(first.cast_mut().cast(), end.addr() - first.addr(), advice) };
    }
}

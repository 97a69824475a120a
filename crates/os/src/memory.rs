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

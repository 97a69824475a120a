//! Memory that a node needed for a moment: to start, for a revision, for a large read, or in a burst.

use std::hint::black_box;
use std::io;
use std::thread;
use std::time::Duration;

use crate::threads::{Timer, spawn_urgent};

const RELEASE_EVERY: Duration = Duration::from_secs(5);

/// Now and then gives the system back the heap's free pages, which the allocator would keep.
pub async fn keep_releasing() -> io::Result<()> {
    let mut timer = Timer::new()?;
    loop {
        timer.sleep(RELEASE_EVERY).await;
        release_free_pages();
    }
}

/// Does that once, and waits for it.
///
/// It locks each thread's heap in turn, the drive thread's too. So it must get a core as soon as that thread would.
#[allow(unsafe_code)]
pub fn release_free_pages() {
    let trim = || {
        #[cfg(target_env = "gnu")]
        // SAFETY: it takes no pointer, touches nothing that is in use, and any thread may call it.
        unsafe {
            libc::malloc_trim(0);
        }
    };
    // If the system has no thread to spare, the pages can wait.
    if let Ok(thread) = spawn_urgent("trim", None, trim) {
        thread.join().expect("trimming does not panic");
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

/// Gives back all that can be, after work that has freed many small blocks.
///
/// Glibc keeps a few of each size for the thread that freed them, and each holds a page. So we take them, for a thread that ends.
pub fn tidy_up() {
    const KEPT_OF_A_SIZE: usize = 7;
    let sizes = (24..=1032).step_by(16).flat_map(|size| [size; KEPT_OF_A_SIZE]);
    let blocks = black_box(Vec::from_iter(sizes.map(Vec::<u8>::with_capacity)));
    apart(|| drop(blocks));
    release_free_pages();
}

/// Does work on a thread of its own, and waits for it.
///
/// That thread has another heap, so what the work frees leaves no holes among what the caller keeps.
pub fn apart<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let mut work = Some(work);
    let done = thread::scope(|scope| {
        let run = || work.take().map(|work| work());
        let builder = thread::Builder::new().name("apart".into()).stack_size(STACK);
        let ended = builder.spawn_scoped(scope, run).ok()?.join();
        ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    // The system may have no thread to spare.
    done.unwrap_or_else(|| work.take().expect("it has not begun")())
}

/// As much as a first thread's, on which the same files are read.
const STACK: usize = 8 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_is_done_apart_borrows_from_its_caller_on_another_thread() {
        let caller = thread::current().id();
        assert!(apart(|| thread::current().id() != caller));
    }
}

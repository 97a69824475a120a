//! A connection or a serial port, on which a write leaves by its deadline or not at all.
//!
//! Looking at the clock is not enough, since a thread can be stopped between that look and its system
//! call. But the kernel delivers a signal that is due before it lets the thread run again. So each
//! write is guarded by a timer, whose signal takes the file away.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{Ordering, compiler_fence};
use std::time::Duration;

use baton_model::Deadline;
use nix::sys::signal::{
    self, SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal,
};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use tokio::io::unix::AsyncFd;

use crate::clock::left_until;
use crate::threads::watch;

thread_local! {
    /// The file that this thread is about to write, and the one that would take its place.
    static GUARDED: Cell<Option<(RawFd, RawFd)>> = const { Cell::new(None) };
    static FUSE: RefCell<Option<Fuse>> = const { RefCell::new(None) };
}

/// A file that does not block.
pub struct Stream {
    file: File,
    readable: AsyncFd<OwnedFd>,
}

struct Fuse {
    timer: Timer,
    /// Open for reading only.
    dud: File,
}

impl Stream {
    /// It must be made inside a Tokio runtime.
    pub fn new(file: OwnedFd) -> io::Result<Self> {
        Ok(Self { readable: watch(file.as_fd())?, file: file.into() })
    }

    /// Hands all the bytes to the kernel at once, and says whether that was in time. After an error it is of no more use.
    pub fn send(&mut self, bytes: &[u8], leave_by: Option<Deadline>) -> io::Result<bool> {
        let send = || (&self.file).write_all(bytes);
        match leave_by {
            Some(deadline) => guarded(self.file.as_fd(), deadline, send),
            None => send().map(|()| true),
        }
    }

    /// Waits for more bytes and appends them, as many as there is room for, or a few hundred.
    pub async fn receive(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        const LEAST_ROOM: usize = 512;
        let length = bytes.len();
        let count = loop {
            let mut ready = self.readable.readable().await?;
            bytes.resize(bytes.capacity().max(length + LEAST_ROOM), 0);
            let read = ready.try_io(|_| (&self.file).read(&mut bytes[length..]));
            bytes.truncate(length + read.as_ref().map_or(0, |it| *it.as_ref().unwrap_or(&0)));
            if let Ok(count) = read {
                break count?;
            }
        };
        if count == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn guarded(
    file: BorrowedFd<'_>,
    deadline: Deadline,
    write: impl FnOnce() -> io::Result<()>,
) -> io::Result<bool> {
    FUSE.with_borrow_mut(|fuse| {
        let fuse = match fuse {
            Some(fuse) => fuse,
            None => fuse.insert(Fuse::new()?),
        };
        GUARDED.set(Some((file.as_raw_fd(), fuse.dud.as_raw_fd())));
        compiler_fence(Ordering::SeqCst);
        let lit = fuse.set(left_until(deadline));
        // The timer may have been set late, so the clock has the last word.
        let sent = lit.and_then(|()| match left_until(deadline) {
            Duration::ZERO => Ok(false),
            _ => write().map(|()| true),
        });
        let put_out = fuse.set(Duration::ZERO);
        compiler_fence(Ordering::SeqCst);
        match GUARDED.take() {
            Some(_) => put_out.and(sent),
            None => Err(io::Error::other("this process stalled as it was about to write")),
        }
    })
}

impl Fuse {
    #[allow(unsafe_code)]
    fn new() -> io::Result<Self> {
        let action =
            SigAction::new(SigHandler::Handler(blow), SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: nothing else here uses that signal, and its handler makes one system call.
        unsafe { signal::sigaction(Signal::SIGALRM, &action) }?;
        // SAFETY: it takes no argument.
        let thread_id = unsafe { libc::gettid() };
        let event = SigevNotify::SigevThreadId { signal: Signal::SIGALRM, thread_id, si_value: 0 };
        let timer = Timer::new(ClockId::CLOCK_BOOTTIME, SigEvent::new(event))?;
        Ok(Self { timer, dud: File::open("/dev/null")? })
    }

    /// A span of zero puts it out.
    fn set(&mut self, span: Duration) -> io::Result<()> {
        Ok(self.timer.set(Expiration::OneShot(span.into()), TimerSetTimeFlags::empty())?)
    }
}

#[allow(unsafe_code)]
extern "C" fn blow(_: libc::c_int) {
    if let Some((file, dud)) = GUARDED.take() {
        // SAFETY: both are open while they are guarded, and `file` stays open, for its owner to close.
        unsafe { libc::dup2(dud, file) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;
    use crate::clock::deadline_in;

    fn write_after(stall: Duration, within: Duration) -> (io::Result<bool>, Vec<u8>) {
        let ((ours, mut theirs), mut got) = (UnixStream::pair().unwrap(), Vec::new());
        let ours = File::from(OwnedFd::from(ours));
        let sent = guarded(ours.as_fd(), deadline_in(within), || {
            std::thread::sleep(stall);
            (&ours).write_all(b"open")
        });
        drop(ours);
        theirs.read_to_end(&mut got).unwrap();
        (sent, got)
    }

    #[test]
    fn a_write_that_is_in_time_leaves() {
        let (sent, got) = write_after(Duration::ZERO, Duration::from_secs(60));
        assert_eq!((sent.unwrap(), &*got), (true, &b"open"[..]));
    }

    #[test]
    fn a_thread_that_stalls_after_its_last_look_at_the_clock_writes_nothing() {
        let (sent, got) = write_after(Duration::from_millis(1500), Duration::from_secs(1));
        assert!(sent.is_err() && got.is_empty(), "{sent:?}, {got:?}");
    }
}

//! Two kernel timers that keep a write from landing after its permit, though its sender is frozen.
//!
//! A thread that was stopped between its last look at the clock and `send` comes back through the
//! kernel, which first delivers any signal that is due. So the first timer signals that thread, and
//! the handler resets the connection if the write has yet to leave. But TCP itself sends a lost write again after
//! 200 ms, whatever its timeouts say, and a frozen process cannot stop it. So the second timer kills the process
//! before then, unless TCP will have given up within the permit.
//!
//! No such timer kills process 1 of a container, so see [`crate::first_process`].

#![allow(unsafe_code, reason = "no library has a timer that is aimed at a thread and can be moved")]

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU32};
use std::sync::{Mutex, Once};
use std::time::Duration;
use std::{io, mem, ptr};

use baton_model::Deadline;
use libc::{c_int, c_void};
use nix::errno::Errno;
use nix::sys::time::TimeSpec;

use crate::clock::left_until;
use crate::tcp::{reset, sending};

/// A process that is killed this long after a write has gone before TCP's first repeat.
const BEFORE_A_REPEAT: Duration = Duration::from_millis(150);
/// Linux's own least wait is 200 ms, in whole ticks of its clock. A route's `rto_min` can lower that.
const SOONEST_REPEAT: Duration = Duration::from_millis(190);
/// With a short `TCP_USER_TIMEOUT`, TCP repeats a write after one and after two such waits, and gives up before this many.
const WAITS_TO_GIVE_UP: f32 = 2.5;
/// A thread that took longer than this to set the timers has set them too late.
const AT_ONCE: Duration = Duration::from_millis(1);

/// The timers of one TCP connection. Dropping it resets the connection.
pub struct Tripwire {
    reset: Timer,
    kill: Timer,
    /// Our own handle, so that the number which the handler is given cannot come to mean another file.
    socket: OwnedFd,
    watched: &'static Watched,
}

/// What the handler is given. It is used again and never freed, since a signal may outlive its timer.
#[derive(Default)]
struct Watched {
    socket: AtomicI32,
    /// How many segments of data it had sent before the write in hand.
    segments: AtomicU32,
}

static UNUSED: Mutex<Vec<&'static Watched>> = Mutex::new(Vec::new());

impl Tripwire {
    /// Only the thread that writes to the socket may make this.
    pub fn new(socket: BorrowedFd<'_>) -> io::Result<Self> {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_handler);
        let socket = socket.try_clone_to_owned()?;
        let unused = UNUSED.lock().expect("a list does not panic").pop();
        let watched = unused.unwrap_or_else(|| Box::leak(Box::default()));
        watched.socket.store(socket.as_raw_fd(), SeqCst);
        let timer = |signal| Timer::new(signal, watched);
        Ok(Self { reset: timer(libc::SIGRTMIN())?, kill: timer(libc::SIGKILL)?, socket, watched })
    }

    /// Call this before deciding that a write may leave whose permit ends at `until`.
    /// It can then leave only while its device's whole `timeout` fits in that.
    ///
    /// A write `must_not_repeat` if a partner's could come before the repeat, and its device would take both.
    /// Returns false, and sets no timer, if this host has been set to repeat such a write so soon that none could come first.
    #[must_use]
    pub fn arm(&self, until: Deadline, timeout: Duration, must_not_repeat: bool) -> bool {
        let sending = sending(self.socket.as_raw_fd());
        let time_to_a_repeat = sending.map_or(SOONEST_REPEAT, |it| it.time_to_a_repeat);
        if must_not_repeat && time_to_a_repeat < SOONEST_REPEAT {
            return false;
        }
        self.watched.segments.store(sending.map_or(0, |it| it.segments), SeqCst);
        // Spans mean the same whatever has been done to our clocks, and times would not.
        loop {
            let left = left_until(until);
            // A write that has not left when the first timer ends never does.
            let to_leave = left.saturating_sub(timeout);
            let to_spare = to_leave.saturating_sub(time_to_a_repeat.mul_f32(WAITS_TO_GIVE_UP));
            if !must_not_repeat {
                self.reset.set(to_leave);
            } else if to_spare.is_zero() {
                self.reset.set(to_leave);
                self.kill.set(BEFORE_A_REPEAT);
            } else {
                self.reset.set(to_spare);
                self.kill.set(Duration::ZERO);
            }
            if left.saturating_sub(left_until(until)) <= AT_ONCE {
                return true;
            }
        }
    }

    /// The write has been answered, or has not left.
    pub fn disarm(&self) {
        self.kill.set(Duration::ZERO);
        self.reset.set(Duration::ZERO);
    }
}

impl AsFd for Tripwire {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for Tripwire {
    fn drop(&mut self) {
        reset(self.socket.as_raw_fd());
        self.disarm();
        UNUSED.lock().expect("a list does not panic").push(self.watched);
    }
}

/// Kills the process if the thread that made it stands still, so that the kernel closes what that has open.
pub struct DeadMansSwitch(Timer);

impl DeadMansSwitch {
    /// It begins released.
    pub fn new() -> io::Result<Self> {
        static NOTHING: Watched =
            Watched { socket: AtomicI32::new(-1), segments: AtomicU32::new(0) };
        Timer::new(libc::SIGKILL, &NOTHING).map(Self)
    }

    /// The thread must call this again within that time, if there is one.
    pub fn hold(&self, within: Option<Duration>) {
        self.0.set(within.unwrap_or_default());
    }
}

/// A POSIX timer, by the kernel's id.
struct Timer(c_int);

impl Timer {
    fn new(signal: c_int, watched: &'static Watched) -> io::Result<Self> {
        // SAFETY: it is all integers and pointers, so zeros are a value of it.
        let mut event: libc::sigevent = unsafe { mem::zeroed() };
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, signal);
        event.sigev_notify_thread_id = nix::unistd::gettid().as_raw();
        event.sigev_value.sival_ptr = ptr::from_ref(watched).cast_mut().cast();
        let mut id: c_int = 0;
        // SAFETY: the kernel reads `event` and writes `id`, which both outlive the call.
        let result =
            unsafe { libc::syscall(libc::SYS_timer_create, libc::CLOCK_BOOTTIME, &event, &mut id) };
        Ok(Errno::result(result).map(|_| Self(id))?)
    }

    /// Zero stops it.
    fn set(&self, span: Duration) {
        let [it_value, it_interval] = [span, Duration::ZERO].map(|it| *TimeSpec::from(it).as_ref());
        let (new, old) = (libc::itimerspec { it_interval, it_value }, ptr::null_mut::<c_void>());
        // SAFETY: the kernel reads `new`, which outlives the call, and writes nothing.
        let result = unsafe { libc::syscall(libc::SYS_timer_settime, self.0, 0, &new, old) };
        assert_eq!(result, 0, "the timer exists, and the span is in range");
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: it takes no pointer, and the timer is ours.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.0) };
    }
}

fn install_handler() {
    extern "C" fn handle(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
        // SAFETY: the kernel gives a whole `siginfo_t`, and any bits of it are some number.
        let (cause, value) = unsafe { ((*info).si_code, (*info).si_value()) };
        if cause == libc::SI_TIMER {
            let errno = Errno::last_raw();
            // SAFETY: only our timers send this signal, each with a `Watched` that is never freed.
            let Watched { socket, segments } = unsafe { &*value.sival_ptr.cast() };
            let socket = socket.load(SeqCst);
            if sending(socket).is_none_or(|it| it.segments == segments.load(SeqCst)) {
                reset(socket);
            }
            Errno::set_raw(errno);
        }
    }
    // SAFETY: it is all integers and pointers, so zeros are a value of it.
    let mut action: libc::sigaction = unsafe { mem::zeroed() };
    action.sa_sigaction = handle as *const () as usize;
    action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
    // SAFETY: the handler makes only system calls that POSIX allows in a handler.
    let result = unsafe { libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut()) };
    assert_eq!(result, 0, "any real-time signal can be handled");
}

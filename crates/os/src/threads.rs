//! How a node's threads start, sleep and wake one another, without sharing a lock.

use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::clock::host_time;

const OPEN: &str = "the runtime outlives its tasks";

/// Nine times the weight of an ordinary thread.
const URGENT_NICENESS: i32 = -10;
/// Shorter than the usual turn on four cores or more, and long enough to end a cycle's work. With the shortest that
/// Linux grants, urgent threads broke each other off at every datagram: see journal/decisions/a-full-machine.md.
const URGENT_TURN: Duration = Duration::from_millis(2);
/// Ten times the usual.
const PATIENT_TURN: Duration = Duration::from_millis(30);

/// Starts a thread under the name that `ps` and profilers show.
pub fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(run)
}

/// [`spawn`], ahead of ordinary threads, and at a real-time priority if one is given. A stopped line
/// is worse than a late cycle, so a thread that is refused either runs without it.
pub fn spawn_urgent(
    name: &'static str,
    priority: Option<u8>,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    spawn(name, move || {
        get_ahead();
        if let Some(Err(error)) = priority.map(take_priority) {
            tracing::warn!(
                "the {name} thread runs without a real-time priority: {error}; raise RLIMIT_RTPRIO"
            );
        }
        run();
    })
}

/// Asks that this thread get a core soon after it wakes, on a host whose cores are all busy.
///
/// Since Linux 6.12 a thread with short turns goes before those with long ones, and anyone may ask
/// for them. The weight needs `RLIMIT_NICE`. Threads that this one starts inherit neither.
fn get_ahead() {
    ask_for_turns(URGENT_TURN, URGENT_NICENESS);
}

/// Asks that any thread which wakes go before this one. It keeps its share of a busy core, so it cannot starve.
pub fn give_way() {
    ask_for_turns(PATIENT_TURN, i32::MAX);
}

#[allow(unsafe_code)]
fn ask_for_turns(turn: Duration, most_niceness: i32) {
    // SAFETY: it takes no pointer, and on Linux it speaks of this thread.
    let niceness = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    // SAFETY: the same.
    if unsafe { libc::sched_getscheduler(0) } != libc::SCHED_OTHER {
        // Whoever started us has chosen otherwise.
        return;
    }
    for sched_nice in [niceness, niceness.min(most_niceness)] {
        let wish = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice,
            sched_priority: 0,
            sched_runtime: turn.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel reads `size` bytes of `wish`, which outlives the call.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &wish, 0) };
    }
}

/// Threads that this one starts, to compress logs for example, do not inherit it.
#[allow(unsafe_code)]
fn take_priority(priority: u8) -> nix::Result<()> {
    let (policy, priority) =
        (libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, libc::c_int::from(priority));
    // SAFETY: the kernel reads one `sched_param`, which is one `int`, and `priority` outlives the call.
    Errno::result(unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &priority) })
        .map(drop)
}

/// Wakes one thread. Waking never blocks.
#[derive(Clone)]
pub struct Waker(Arc<EventFd>);

impl Waker {
    /// One that nobody has used yet.
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?)))
    }

    /// Ends the thread's present wait, or else its next.
    pub fn wake(&self) {
        self.0.write(1).expect("an eventfd takes 2^64 writes");
    }

    fn reset(&self) {
        // It fails only if nobody has woken it.
        let _ = self.0.read();
    }

    /// Blocks until it is woken, either socket is readable or `timeout` has passed. Says which may be readable.
    ///
    /// The timeout is relative, so it means the same whatever has been done to our clocks.
    pub fn wait(&self, [first, second]: [BorrowedFd<'_>; 2], timeout: Duration) -> [bool; 2] {
        let mut files =
            [self.0.as_fd(), first, second].map(|file| PollFd::new(file, PollFlags::POLLIN));
        match ppoll(&mut files, Some(timeout.into()), None) {
            Ok(_) => {}
            Err(Errno::EINTR) => return [true; 2],
            Err(error) => panic!("cannot wait for the sockets: {error}"),
        }
        let [is_woken, first, second] = files.map(|file| file.any() != Some(false));
        if is_woken {
            self.reset();
        }
        [first, second]
    }
}

/// Lets a task wait for a waker.
pub struct Wakeups(AsyncFd<OwnedFd>);

impl Wakeups {
    /// It must be made inside a Tokio runtime.
    pub fn new(waker: Waker) -> io::Result<Self> {
        watch(waker.0.as_fd()).map(Self)
    }

    /// Returns once it has been woken.
    pub async fn wait(&self) {
        poll_fn(|context| self.poll_woken(context)).await;
    }

    /// Every write to an eventfd is news, so it need never be read.
    fn poll_woken(&self, context: &mut Context<'_>) -> Poll<()> {
        poll_news(&self.0, context)
    }
}

/// [`Waker::wait`], for a thread that also runs other tasks.
pub struct AsyncWaiter {
    waker: Wakeups,
    readable: AsyncFd<OwnedFd>,
    timer: Timer,
    /// When the timer will expire, unless it has.
    expires: Option<Instant>,
}

impl AsyncWaiter {
    /// It must be made inside a Tokio runtime.
    pub fn new(waker: Waker, socket: BorrowedFd<'_>) -> io::Result<Self> {
        Ok(Self {
            waker: Wakeups::new(waker)?,
            readable: watch(socket)?,
            timer: Timer::new()?,
            expires: None,
        })
    }

    /// Returns when there may be something new, and perhaps sooner. A zero timeout only lets the other tasks run.
    ///
    /// What lay in the socket before the last wait does not count as new.
    pub async fn wait(&mut self, timeout: Duration) {
        if timeout.is_zero() {
            return tokio::task::yield_now().await;
        }
        self.keep_timer_within(timeout.min(Timer::LONGEST));
        poll_fn(|context| {
            // It is not read, to save the call. If an earlier expiry has left it looking ready, it is only set again.
            let has_expired = poll_news(&self.timer.0, context).is_ready();
            self.expires.take_if(|_| has_expired);
            let has_woken = self.waker.poll_woken(context).is_ready();
            let is_readable = poll_news(&self.readable, context).is_ready();
            if has_expired || has_woken || is_readable { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Most waits are for the same deadline as the last, and setting a timer takes a system call.
    fn keep_timer_within(&mut self, timeout: Duration) {
        let now = Instant::now();
        let good_enough = now + timeout / 2..now + timeout + Timer::SHORTEST;
        if !self.expires.is_some_and(|expires| good_enough.contains(&expires)) {
            self.timer.set(timeout);
            self.expires = Some(now + timeout);
        }
    }
}

/// Lets a task sleep for a span that the kernel counts.
///
/// Tokio's timers compare readings of libc's clock, and all fire at once after it has stepped back.
pub struct Timer(AsyncFd<TimerFile>);

/// A [`Timer`] for waits that mostly end by other means, and so need not set it each time.
pub struct Alarm {
    timer: Timer,
    /// By when that will have expired, by the clock that it counts on.
    expires: Duration,
}

impl Alarm {
    /// It must be made inside a Tokio runtime.
    pub fn new() -> io::Result<Self> {
        Ok(Self { timer: Timer::new()?, expires: Duration::ZERO })
    }

    /// See [`Timer::sleep`].
    pub async fn sleep(&mut self, span: Duration) {
        self.timer.set(span);
        self.expires = host_time() + span.clamp(Timer::SHORTEST, Timer::LONGEST);
        self.expiry().await;
    }

    async fn expiry(&mut self) {
        poll_fn(|context| self.timer.poll_expired(context)).await;
        self.expires = Duration::ZERO;
    }

    /// The same, for a sleep that will probably be given up. A timer that is running and ends sooner is left so until then.
    pub async fn time_out(&mut self, span: Duration) {
        let now = host_time();
        let due = now.saturating_add(span);
        if self.expires <= now || due < self.expires {
            return self.sleep(span).await;
        }
        self.expiry().await;
        let left = due.saturating_sub(host_time());
        if !left.is_zero() {
            self.sleep(left).await;
        }
    }
}

struct TimerFile(TimerFd);

impl AsRawFd for TimerFile {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

impl Timer {
    const SHORTEST: Duration = Duration::from_millis(1);
    const LONGEST: Duration = Duration::from_secs(3600);

    /// It must be made inside a Tokio runtime.
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?;
        register(TimerFile(timer)).map(Self)
    }

    /// Sleeps for `span`, but for at least a millisecond and at most an hour.
    pub async fn sleep(&mut self, span: Duration) {
        self.set(span);
        poll_fn(|context| self.poll_expired(context)).await;
    }

    fn set(&mut self, span: Duration) {
        let span = Expiration::OneShot(span.clamp(Self::SHORTEST, Self::LONGEST).into());
        self.0.get_ref().0.set(span, TimerSetTimeFlags::empty()).expect("the span is in range");
    }

    fn poll_expired(&self, context: &mut Context<'_>) -> Poll<()> {
        // An earlier sleep that was given up may have left it looking ready.
        loop {
            ready!(poll_news(&self.0, context));
            if self.0.get_ref().0.wait().is_ok() {
                return Poll::Ready(());
            }
        }
    }
}

/// Ready once for each time that the file becomes readable. Only one task may ask.
fn poll_news(file: &AsyncFd<impl AsRawFd>, context: &mut Context<'_>) -> Poll<()> {
    file.poll_read_ready(context).map(|ready| ready.expect(OPEN).clear_ready())
}

fn watch(file: BorrowedFd<'_>) -> io::Result<AsyncFd<OwnedFd>> {
    register(file.try_clone_to_owned()?)
}

#[allow(unsafe_code)]
fn register<F: AsRawFd>(file: F) -> io::Result<AsyncFd<F>> {
    // SAFETY: both callers give a file that stays open and the same until it is dropped, and `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?)
}

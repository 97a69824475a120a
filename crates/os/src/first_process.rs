//! Keeps a program from running as process 1 of a container.
//!
//! Linux drops every signal to that process that comes from within and has no handler, even a timer's SIGKILL.
//! So none of our timers could end it, and nor could `abort`.

use std::{io, process};

use nix::errno::Errno;
use nix::sys::signal::{SigHandler, SigSet, SigmaskHow, Signal, kill, signal};
use nix::sys::signalfd::SignalFd;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork};

/// A shell gives this, plus the signal's number, as the status of a command that a signal has ended.
const ENDED_BY_SIGNAL: i32 = 128;
const PASSED_ON: [Signal; 6] = [
    Signal::SIGTERM,
    Signal::SIGINT,
    Signal::SIGHUP,
    Signal::SIGQUIT,
    Signal::SIGUSR1,
    Signal::SIGUSR2,
];

/// In process 1, this returns only in a child. The parent passes signals on to that, and exits as it does.
/// Call it before any thread is started.
pub fn step_aside() -> io::Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    #[allow(unsafe_code)]
    // SAFETY: no handler is installed. An entry script may have ignored this signal, and none would then be sent.
    unsafe { signal(Signal::SIGCHLD, SigHandler::SigDfl) }?;
    // They are blocked first, so that none is dropped between the fork and the parent's first wait.
    let awaited = SigSet::from_iter(PASSED_ON) | Signal::SIGCHLD;
    let usual = awaited.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let signals = SignalFd::new(&awaited)?;
    #[allow(unsafe_code)]
    // SAFETY: the process has one thread, so no lock is held by another.
    match unsafe { fork() }? {
        ForkResult::Child => Ok(usual.thread_set_mask()?),
        ForkResult::Parent { child } => process::exit(attend(child, &signals)?),
    }
}

/// Gives the child's status, once it has ended.
fn attend(child: Pid, signals: &SignalFd) -> io::Result<i32> {
    loop {
        let received = match signals.read_signal() {
            Ok(Some(received)) => received,
            Ok(None) | Err(Errno::EINTR) => continue,
            Err(error) => return Err(error.into()),
        };
        let kind = Signal::try_from(received.ssi_signo.cast_signed())?;
        // A terminal sends Ctrl-C to the child too, and a second one would mean "do not wait".
        let is_from_terminal = kind == Signal::SIGINT && received.ssi_code == libc::SI_KERNEL;
        if kind != Signal::SIGCHLD && !is_from_terminal {
            kill(child, kind)?;
        }
        if let Some(status) = reap(child)? {
            return Ok(status);
        }
    }
}

/// Process 1 inherits every orphan of its container, and must wait for those too.
fn reap(child: Pid) -> io::Result<Option<i32>> {
    loop {
        match waitpid(None, Some(WaitPidFlag::WNOHANG))? {
            WaitStatus::StillAlive => return Ok(None),
            WaitStatus::Exited(pid, status) if pid == child => return Ok(Some(status)),
            WaitStatus::Signaled(pid, signal, _) if pid == child => {
                return Ok(Some(ENDED_BY_SIGNAL + signal as i32));
            }
            _ => {}
        }
    }
}

//! What the operating system gives a node: clocks, threads, random numbers, ports, output and a supervisor.

pub mod clock;
pub mod datagrams;
pub mod directories;
pub mod first_process;
pub mod freezer;
pub mod load;
pub mod memory;
pub mod next_hop;
pub mod outbox;
pub mod output;
pub mod ports;
pub mod random;
pub mod retry;
pub mod sockets;
pub mod systemd;
pub mod tcp;
pub mod threads;
pub mod tripwire;

/// The number of the user as whom this process runs.
pub fn user() -> u32 {
    nix::unistd::geteuid().as_raw()
}

/// Lets this process open as many files as its hard limit allows, and gives that number.
pub fn raise_file_limit() -> std::io::Result<u64> {
    use nix::sys::resource::{Resource, getrlimit, setrlimit};
    let (_, files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files, files)?;
    Ok(files)
}

/// Has the kernel make room for so many open files, if it will. Call it before any thread is started. Later, each
/// doubling of that table stops the thread that opens a file for tens of milliseconds.
#[allow(unsafe_code)]
pub fn reserve_files(count: u16) {
    let Ok(limit) = raise_file_limit() else { return };
    let last = limit.min(count.into()) as libc::c_int - 1;
    // SAFETY: neither call takes a pointer. What is closed has just been opened, or is -1.
    unsafe { libc::close(libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD_CLOEXEC, last)) };
}

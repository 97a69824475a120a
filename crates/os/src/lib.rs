//! What the operating system gives a node: clocks, threads, random numbers, ports, output and a supervisor.

pub mod clock;
pub mod datagrams;
pub mod memory;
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

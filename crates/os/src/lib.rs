//! What the operating system gives a node: clocks, threads, random numbers, ports and a supervisor.

pub mod clock;
pub mod memory;
pub mod random;
pub mod retry;
pub mod sockets;
pub mod stream;
pub mod systemd;
pub mod threads;

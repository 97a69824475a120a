//! Sends a message in such a way that it can still be changed while it waits in this host.
//!
//! A reset empties the socket's own queue, but none below it: a neighbour's that waits for ARP, an interface's or
//! its driver's. With `sendfile`, a packet in any of those only points to a page of the file, which is still ours to write.

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::sendfile::sendfile;

/// The memory from which one connection's messages are sent, one at a time.
#[derive(Debug)]
pub struct Outbox(File);

impl Outbox {
    /// It takes a file descriptor, and a page once it is used.
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("outbox", MFdFlags::MFD_CLOEXEC)?.into()))
    }

    /// The peer must have had the last message, since this one takes its place.
    pub fn send(&self, socket: BorrowedFd<'_>, message: &[u8]) -> io::Result<()> {
        self.0.write_all_at(message, 0)?;
        if sendfile(socket, &self.0, Some(&mut 0), message.len())? < message.len() {
            return Err(io::ErrorKind::WriteZero.into());
        }
        Ok(())
    }

    /// Changes one byte of the last message, wherever in this host it waits. A reader could see only some of several.
    pub fn overwrite(&self, offset: usize, byte: u8) {
        self.0.write_all_at(&[byte], offset as u64).expect("its page is in memory");
    }
}

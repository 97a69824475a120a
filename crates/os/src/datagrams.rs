//! Finds the sockets that have datagrams, and reads several with one system call.

use std::io;
use std::mem::MaybeUninit;
use std::net::UdpSocket;
use std::os::fd::{AsFd, AsRawFd};
use std::{mem, ptr};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// The most that one call reads. A cycle seldom brings a socket more.
pub const BATCH: usize = 8;

/// Which of these have something to read. In doubt, all do.
pub fn are_readable<const COUNT: usize>(sockets: [&UdpSocket; COUNT]) -> [bool; COUNT] {
    let mut files = sockets.map(|socket| PollFd::new(socket.as_fd(), PollFlags::POLLIN));
    let has_failed = poll(&mut files, PollTimeout::ZERO).is_err();
    files.map(|file| has_failed || file.any() != Some(false))
}

/// Gives `take` the first `SIZE` bytes of each of up to [`BATCH`] datagrams, and returns whether that has
/// emptied the socket. So no second call is needed to find that out. It never blocks.
#[allow(unsafe_code, reason = "the library's version needs zeroed buffers, and is not `Send`")]
pub fn read<const SIZE: usize>(
    socket: &UdpSocket,
    mut take: impl FnMut(&mut [u8]),
) -> io::Result<bool> {
    let mut buffers = [[MaybeUninit::<u8>::uninit(); SIZE]; BATCH];
    let mut places = buffers
        .each_mut()
        .map(|it| libc::iovec { iov_base: it.as_mut_ptr().cast(), iov_len: SIZE });
    let mut headers = places.each_mut().map(|place| {
        // SAFETY: it is all integers and pointers, so zeros are a value of it.
        let mut header: libc::mmsghdr = unsafe { mem::zeroed() };
        (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (place, 1);
        header
    });
    let (file, flags) = (socket.as_raw_fd(), libc::MSG_DONTWAIT as _);
    // SAFETY: each of the headers leads to a buffer of the stated size, and all outlive the call.
    let result =
        unsafe { libc::recvmmsg(file, headers.as_mut_ptr(), BATCH as _, flags, ptr::null_mut()) };
    let count = match Errno::result(result) {
        Err(Errno::EAGAIN) => 0,
        count => count? as usize,
    };
    for (buffer, header) in buffers.iter_mut().zip(&headers[..count]) {
        // SAFETY: the kernel has written so many of its bytes.
        take(unsafe { buffer[..header.msg_len as usize].assume_init_mut() });
    }
    Ok(count < BATCH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_come_in_order_and_cut_to_size_until_the_socket_is_empty() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let sent = Vec::from_iter((0..=BATCH).map(|length| vec![length as u8; length]));
        for it in sent.iter() {
            socket.send_to(it, socket.local_addr().unwrap()).unwrap();
        }
        let mut taken = Vec::new();
        let emptied = [(); 3].map(|()| read::<4>(&socket, |it| taken.push(it.to_vec())).unwrap());
        assert_eq!(emptied, [false, true, true]);
        assert!(taken.iter().eq(sent.iter().map(|it| &it[..it.len().min(4)])));
    }
}

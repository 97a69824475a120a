//! A sleep stands in for a freeze: the kernel treats the thread alike when it comes back.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::time::Duration;
use std::{env, thread};

use baton_model::modbus::LONGEST_PAIRED_TIMEOUT;
use baton_os::clock::deadline_in;
use baton_os::tripwire::{DeadMansSwitch, Tripwire};

const DEVICE: &str = "BATON_TEST_DEVICE";
const PERMIT: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_millis(40);
/// TCP sends a lost write again no sooner than this.
const FIRST_REPEAT: Duration = Duration::from_millis(200);

/// Runs `sender` in a process of its own, just after arming. Gives how that ended, and what the device got.
fn after_arming(
    (permit, timeout): (Duration, Duration),
    sender: impl FnOnce(&Tripwire, TcpStream),
) -> (ExitStatus, Vec<u8>) {
    if let Ok(device) = env::var(DEVICE) {
        let stream = TcpStream::connect(device).unwrap();
        let tripwire = Tripwire::new(stream.as_fd()).unwrap();
        assert!(tripwire.arm(deadline_in(permit), timeout, timeout <= LONGEST_PAIRED_TIMEOUT));
        sender(&tripwire, stream);
        std::process::exit(0);
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", thread::current().name().unwrap()]);
    let output = child.env(DEVICE, listener.local_addr().unwrap().to_string()).output().unwrap();
    let mut got = Vec::new();
    _ = listener.accept().unwrap().0.read_to_end(&mut got);
    (output.status, got)
}

#[test]
fn a_write_that_is_held_up_past_its_permit_never_leaves() {
    let (_, got) = after_arming((PERMIT, PERMIT - TIMEOUT), |_, mut stream| {
        thread::sleep(PERMIT + TIMEOUT);
        _ = stream.write(b"open");
    });
    assert_eq!(got, b"");
}

#[test]
fn a_sender_that_stays_frozen_with_a_write_unanswered_is_killed() {
    let (status, _) =
        after_arming((PERMIT, TIMEOUT), |_, _| thread::sleep(Duration::from_secs(20)));
    assert_eq!(status.signal(), Some(libc::SIGKILL));
}

#[test]
fn a_process_that_freezes_with_a_devices_only_connection_is_killed_unless_it_has_hung_up() {
    let (status, got) = after_arming((PERMIT * 100, TIMEOUT), |tripwire, mut stream| {
        tripwire.disarm();
        let switch = DeadMansSwitch::new().unwrap();
        switch.hold(Some(PERMIT * 5));
        switch.hold(None);
        thread::sleep(PERMIT * 6);
        stream.write_all(b"alive").unwrap();
        switch.hold(Some(TIMEOUT));
        thread::sleep(PERMIT * 60);
    });
    assert_eq!((status.signal(), &got[..]), (Some(libc::SIGKILL), &b"alive"[..]));
}

#[test]
fn an_answered_write_leaves_its_sender_and_its_connection_alone() {
    let (status, got) = after_arming((PERMIT, TIMEOUT), |tripwire, mut stream| {
        tripwire.disarm();
        thread::sleep(PERMIT * 2);
        stream.write_all(b"open").unwrap();
    });
    assert_eq!((status.code(), &got[..]), (Some(0), &b"open"[..]));
}

#[test]
fn a_write_that_is_held_up_until_its_timeout_would_outlast_its_permit_never_leaves() {
    let (status, got) = after_arming((PERMIT * 20, PERMIT * 19), |_, mut stream| {
        thread::sleep(PERMIT + TIMEOUT);
        _ = stream.write(b"open");
    });
    assert_eq!((status.code(), &got[..]), (Some(0), &b""[..]));
}

#[test]
fn a_write_that_has_left_in_time_keeps_its_connection_while_it_waits_for_its_answer() {
    let (status, got) = after_arming((PERMIT * 20, PERMIT * 17), |_, mut stream| {
        stream.write_all(b"open").unwrap();
        thread::sleep(PERMIT * 3 + TIMEOUT);
        stream.peer_addr().unwrap();
    });
    assert_eq!((status.code(), &got[..]), (Some(0), &b"open"[..]));
}

#[test]
fn a_frozen_sender_is_killed_before_tcp_could_repeat_its_write_after_its_permit() {
    let (status, _) = after_arming((PERMIT * 2, LONGEST_PAIRED_TIMEOUT), |_, mut stream| {
        _ = stream.write(b"open");
        thread::sleep(FIRST_REPEAT);
    });
    assert_eq!(status.signal(), Some(libc::SIGKILL));
}

#[test]
fn a_frozen_sender_lives_if_tcp_gives_up_within_its_permit() {
    let (status, got) = after_arming((PERMIT * 20, TIMEOUT), |_, mut stream| {
        stream.write_all(b"open").unwrap();
        thread::sleep(FIRST_REPEAT * 3);
    });
    assert_eq!((status.code(), &got[..]), (Some(0), &b"open"[..]));
}

#[test]
fn a_frozen_sender_lives_if_its_device_refuses_a_late_write() {
    let (status, _) = after_arming((PERMIT * 2, PERMIT), |_, _| thread::sleep(PERMIT * 3));
    assert_eq!(status.code(), Some(0));
}

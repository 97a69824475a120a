//! Any bytes as a request, with an engineer's token, to a real copy of a line that runs in this process.
//!
//! A case with an empty line is a method, a target and headers, and then a body, which is framed for
//! it. Any other is sent as it is, with the token after its first line. Each is also read as a bound token.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_api::binding::{self, Audience, BINDABLE_LENGTH, BoundToken};
use baton_daemon::NodeOptions;
use baton_files::layout::PlantDir;
use baton_files::provision;
use baton_model::{Line, NodeId};
use clap::{Args, Command, FromArgMatches};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::socket::{setsockopt, sockopt};
use tempfile::TempDir;

const TOKEN: &str = "fuzz";
const AUTHORIZATION: &str = "authorization: Bearer fuzz\r\n";
const WRITE: &str = "POST /v1/write\n\n{\"points\": {\"T1-RCP1\": 1}}";

/// An answer that takes longer waits for the line, and its request has been parsed.
const PATIENCE_MS: u16 = 2;
/// So often, a write must be saved. Control runs all the while.
const CASES_PER_WRITE: u32 = 1000;

static COPY: LazyLock<(SocketAddr, TempDir)> = LazyLock::new(start_line);
static CASES: AtomicU32 = AtomicU32::new(0);

/// Runs one case.
pub fn run(bytes: &[u8]) {
    if CASES.fetch_add(1, Ordering::Relaxed).is_multiple_of(CASES_PER_WRITE) {
        let began = Instant::now();
        while !ask(WRITE.as_bytes(), 3000).starts_with(b"HTTP/1.1 200") {
            assert!(began.elapsed() < Duration::from_secs(60), "no write is saved");
            thread::sleep(Duration::from_millis(100));
        }
    }
    assert!(!ask(bytes, PATIENCE_MS).starts_with(b"HTTP/1.1 500"));
    assert!(!passes_for_bound(bytes), "a signature has been forged");
}

/// A copy reads only a request's first token, which is ours, so a bound one is checked here.
fn passes_for_bound(case: &[u8]) -> bool {
    BoundToken::parse(&String::from_utf8_lossy(case)).is_some_and(|bound| {
        let audience = Audience { line: "example".into(), copy: "a".into(), realm: bound.realm };
        bound.is_for(&audience, &binding::public_key(&"f".repeat(BINDABLE_LENGTH)).unwrap())
    })
}

/// The start of the answer, if it comes in time.
fn ask(case: &[u8], patience_ms: u16) -> Vec<u8> {
    let Ok(mut stream) = TcpStream::connect(COPY.0) else { return Vec::new() };
    // A reset leaves no port waiting to be used again.
    setsockopt(&stream, sockopt::Linger, &nix::libc::linger { l_onoff: 1, l_linger: 0 }).unwrap();
    // A copy may hang up without waiting for the rest of a request.
    _ = match split(case, b"\n\n") {
        Some((head, body)) => stream.write_all(&framed(head, body)),
        None => stream.write_all(&with_token(case)).and(stream.shutdown(Shutdown::Write)),
    };
    let mut answer = [0; 16];
    let is_ready =
        poll(&mut [PollFd::new(stream.as_fd(), PollFlags::POLLIN)], patience_ms) == Ok(1);
    let length = if is_ready { stream.read(&mut answer).unwrap_or(0) } else { 0 };
    answer[..length].to_vec()
}

fn framed(head: &[u8], body: &[u8]) -> Vec<u8> {
    let mut lines = head.split(|&byte| byte == b'\n');
    let mut request = [lines.next().unwrap_or_default(), b" HTTP/1.1\r\n"].concat();
    request.extend(AUTHORIZATION.bytes());
    for header in lines {
        request.extend([header, b"\r\n"].concat());
    }
    [&request, format!("content-length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
}

fn with_token(request: &[u8]) -> Vec<u8> {
    let (first, rest) = split(request, b"\r\n").unwrap_or((request, &[]));
    [first, b"\r\n", AUTHORIZATION.as_bytes(), rest].concat()
}

fn split<'a>(bytes: &'a [u8], mark: &[u8; 2]) -> Option<(&'a [u8], &'a [u8])> {
    let at = bytes.windows(2).position(|pair| pair == mark)?;
    Some((&bytes[..at], &bytes[at + 2..]))
}

/// The example's line, on loopback addresses of this process's own.
fn start_line() -> (SocketAddr, TempDir) {
    // Rust sees to this only in a program whose `main` is its own.
    SigSet::from(Signal::SIGPIPE).thread_block().unwrap();
    let [.., high, low] = std::process::id().to_be_bytes();
    let block = format!("127.{}.{low}.", high | 0x80);
    let copy = |(name, host)| format!("[[copy]]\nname = '{name}'\naddress = '{block}{host}'\n");
    let text = include_str!("../../../crates/model/src/config/example.toml")
        .replace("127.20.0.", &block)
        + &[('a', 1), ('b', 2), ('c', 3)].map(copy).concat();
    let (line, root) = (Line::parse("example", &text).unwrap(), tempfile::tempdir().unwrap());
    let plant = PlantDir::new(root.path());
    let dir = plant.line(&line.name);
    provision::line(&dir, &line, (provision::arbiter(&plant).unwrap().public(), None), TOKEN)
        .unwrap();
    fs::write(dir.config(), text).unwrap();
    for node in line.roster().node_ids() {
        let path = dir.node(line.name_of(node)).path().to_owned();
        let arguments = NodeOptions::augment_args(Command::new("node"));
        let options =
            NodeOptions::from_arg_matches(&arguments.get_matches_from(["node".into(), path]));
        thread::spawn(move || match node {
            NodeId::Copy(_) => baton_daemon::run_copy(options.unwrap()).unwrap(),
            NodeId::Gateway(_) => baton_daemon::run_gateway(options.unwrap()).unwrap(),
        });
    }
    (line.copies[0].http.first(), root)
}

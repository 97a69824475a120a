//! A rack's connections, and their frames.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use baton_os::threads;

use crate::request::{Origin, Request, refusal};

/// A transaction id, a protocol id, a length and a unit id.
const HEADER: usize = 7;
const LONGEST_BODY: usize = 253;
/// Any more are closed at once.
const MOST_CONNECTIONS: usize = 64;
/// A client that has lost power says no goodbye.
const IDLE_LIMIT: Duration = Duration::from_secs(10);
/// Room for the answers to a whole poll, which then leave together.
const ANSWERS: usize = 1 << 15;

/// What stands behind the connections.
pub trait Device: Send + 'static {
    /// An error ends the connection.
    fn answer(&mut self, request: &Request) -> io::Result<Answer>;
}

/// What becomes of a request.
pub enum Answer {
    Now(Vec<u8>),
    After(Duration, Vec<u8>),
    /// The connection is closed after it.
    Last(Vec<u8>),
    None,
}

/// Gives each connection a thread. Hardware does not wait for a core.
pub fn serve_all(listener: &TcpListener, device: &Arc<Mutex<impl Device>>) {
    let mut open = Vec::<thread::JoinHandle<()>>::new();
    for stream in listener.incoming().flatten() {
        open.retain(|thread| !thread.is_finished());
        if open.len() < MOST_CONNECTIONS && stream.set_read_timeout(Some(IDLE_LIMIT)).is_ok() {
            let device = device.clone();
            // A gateway ends every connection with a reset, which is no news.
            open.extend(threads::spawn_urgent("rack", None, move || _ = serve(&stream, &device)));
        }
    }
}

/// Serves one connection until it ends.
pub fn serve(stream: &TcpStream, device: &Mutex<impl Device>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut input, mut output) =
        (BufReader::new(stream), BufWriter::with_capacity(ANSWERS, stream));
    let (from, mut answers, mut busy_at) = (stream.peer_addr()?.ip(), 0, Instant::now());
    let (mut header, mut body) = ([0; HEADER], [0; LONGEST_BODY]);
    loop {
        if input.buffer().is_empty() {
            output.flush()?;
        }
        input.read_exact(&mut header)?;
        let [_, _, 0, 0, 0, length @ 2..=254, unit] = header else { return Ok(()) };
        let body = &mut body[..usize::from(length) - 1];
        input.read_exact(body)?;
        let origin = Origin { from, unit, answers, idle: busy_at.elapsed() };
        let answer = match Request::parse(body, origin) {
            Ok(request) => {
                let mut device = lock(device);
                // As in most small TCP stacks, a reset discards what has not been carried out.
                if !request.written.is_empty() && stream.take_error()?.is_some() {
                    return Ok(());
                }
                device.answer(&request)?
            }
            Err(code) => Answer::Now(refusal(body[0], code)),
        };
        let (Answer::Now(text) | Answer::After(_, text) | Answer::Last(text)) = &answer else {
            continue;
        };
        if let Answer::After(delay, _) = answer {
            thread::sleep(delay);
        }
        header[5] = text.len() as u8 + 1;
        (answers, busy_at) = (answers + 1, Instant::now());
        [&header[..], text].into_iter().try_for_each(|part| output.write_all(part))?;
        if matches!(answer, Answer::Last(_)) {
            return output.flush();
        }
    }
}

pub fn lock<T>(device: &Mutex<T>) -> MutexGuard<'_, T> {
    device.lock().expect("answering does not panic")
}

//! A Modbus server with any number of units, to which a test can give a habit.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// A table goes by the function that reads it.
pub const COIL: u8 = 1;
pub const HOLDING: u8 = 3;
pub const INPUT: u8 = 4;

pub struct Request {
    pub unit: u8,
    pub function: u8,
    pub table: u8,
    pub first: u16,
    pub count: u16,
    pub written: Vec<u16>,
    /// How many answers its connection has had, and how long ago that was opened or last had one.
    pub answers: usize,
    pub idle: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reply {
    Serve,
    ServeAfter(Duration),
    ServeAndHangUp,
    /// This byte of the answer is wrong.
    Garble(usize),
    /// Every address reads as this.
    Show(u16),
    Refuse(u8),
    Ignore,
    HangUp,
}

pub struct State {
    /// By unit, table and address.
    pub words: BTreeMap<(u8, u8, u16), u16>,
    /// Each write that changed a word of unit 1.
    moves: Vec<(u8, u16, u16)>,
    habit: Box<dyn FnMut(&Request) -> Reply + Send>,
}

#[derive(Clone)]
pub struct Server {
    pub port: u16,
    state: Arc<Mutex<State>>,
}

impl Server {
    /// It serves one connection at a time, as many a bridge does.
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state =
            State { words: BTreeMap::new(), moves: vec![], habit: Box::new(|_| Reply::Serve) };
        let server = Self {
            port: listener.local_addr().unwrap().port(),
            state: Arc::new(Mutex::new(state)),
        };
        let serving = server.clone();
        thread::spawn(move || {
            listener.incoming().flatten().for_each(|stream| _ = serving.serve(stream))
        });
        server
    }

    pub fn with(habit: impl FnMut(&Request) -> Reply + Send + 'static) -> Self {
        let server = Self::start();
        server.take_up(habit);
        server
    }

    pub fn take_up(&self, habit: impl FnMut(&Request) -> Reply + Send + 'static) {
        self.state().habit = Box::new(habit);
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Sets registers of unit 1.
    pub fn set(&self, table: u8, first: u16, words: &[u16]) {
        self.state().words.extend((first..).zip(words).map(|(at, &word)| ((1, table, at), word)));
    }

    pub fn moves(&self, table: u8, address: u16) -> Vec<u16> {
        self.state()
            .moves
            .iter()
            .filter(|it| (it.0, it.1) == (table, address))
            .map(|it| it.2)
            .collect()
    }

    fn serve(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let (mut answers, mut busy_at) = (0, Instant::now());
        loop {
            let mut head = [0; 7];
            stream.read_exact(&mut head)?;
            let mut body = vec![0; usize::from(head[5]) - 1];
            stream.read_exact(&mut body)?;
            let request = Request::parse(head[6], &body, answers, busy_at.elapsed());
            let reply = (self.state().habit)(&request);
            let mut answer = match reply {
                Reply::Ignore => continue,
                Reply::HangUp => return Ok(()),
                Reply::Refuse(code) => vec![body[0] | 0x80, code],
                _ => self.state().carry_out(&request, &body, reply),
            };
            match reply {
                Reply::Garble(at) => answer[at] ^= 0xff,
                Reply::ServeAfter(delay) => thread::sleep(delay),
                _ => {}
            }
            head[5] = answer.len() as u8 + 1;
            (answers, busy_at) = (answers + 1, Instant::now());
            stream.write_all(&[&head, &answer[..]].concat())?;
            if reply == Reply::ServeAndHangUp {
                return Ok(());
            }
        }
    }
}

impl Request {
    fn parse(unit: u8, body: &[u8], answers: usize, idle: Duration) -> Self {
        let word = |at: usize| u16::from_be_bytes([body[at], body[at + 1]]);
        let (function, first, count) = (body[0], word(1), word(3));
        let each = 0..usize::from(count);
        let (table, written) = match function {
            5 => (COIL, vec![count.min(1)]),
            6 => (HOLDING, vec![count]),
            15 => (COIL, each.map(|n| (body[6 + n / 8] >> (n % 8) & 1).into()).collect()),
            16 => (HOLDING, each.map(|n| word(6 + 2 * n)).collect()),
            table => (table, vec![]),
        };
        Self { unit, function, table, first, count, written, answers, idle }
    }

    pub fn reads(&self, table: u8, address: u16) -> bool {
        (self.function, self.first) == (table, address)
    }
}

impl State {
    fn carry_out(&mut self, request: &Request, body: &[u8], reply: Reply) -> Vec<u8> {
        let &Request { unit, table, first, count, .. } = request;
        for (at, &word) in (first..).zip(&request.written) {
            if self.words.insert((unit, table, at), word).unwrap_or(0) != word && unit == 1 {
                self.moves.push((table, at, word));
            }
        }
        if !request.written.is_empty() {
            return body[..5].to_vec();
        }
        let word = |at| match reply {
            Reply::Show(word) => word,
            _ => self.words.get(&(unit, table, at)).copied().unwrap_or(0),
        };
        let words: Vec<_> = (first..first + count).map(word).collect();
        let byte = |bits: &[u16]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | bit as u8);
        let data: Vec<_> = match table {
            HOLDING | INPUT => words.iter().flat_map(|word| word.to_be_bytes()).collect(),
            _ => words.chunks(8).map(byte).collect(),
        };
        [table, data.len() as u8].into_iter().chain(data).collect()
    }
}

//! A Modbus rack with a watchdog, which a test can make misbehave at any request.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// The registers. The outputs are in hundredths of a percent, and are safe at 0.
pub const VALVE: usize = 0;
pub const PUMP: usize = 1;
pub const DOSE: usize = 2;
pub const FLOW: usize = 10;
pub const PRESSURE: usize = 20;
pub const HEARTBEAT: usize = 100;
const OUTPUTS: [usize; 3] = [VALVE, PUMP, DOSE];

const WRITE: u8 = 16;
const EXCEPTION: u8 = 0x80;

pub struct Request {
    pub first: usize,
    /// The values of a write.
    pub words: Vec<u16>,
}

impl Request {
    pub fn writes(&self, register: usize) -> Option<u16> {
        self.words.get(register.checked_sub(self.first)?).copied()
    }

    pub fn moves(&self) -> bool {
        OUTPUTS.iter().any(|&output| self.writes(output).is_some())
    }
}

#[derive(Clone, Copy)]
pub enum Reply {
    Serve,
    /// The request is lost.
    Ignore,
    /// It is carried out, and the answer is lost.
    ServeSilently,
    /// The watchdog trips just before it is carried out.
    ServeTooLate,
    Refuse(u8),
}

pub struct State {
    pub registers: [u16; HEARTBEAT + 1],
    pub watchdog: Duration,
    /// Whether any request that is served feeds the watchdog, and not only the heartbeat.
    pub is_fed_by_requests: bool,
    pub trips: usize,
    fed_at: Option<Instant>,
    /// Each time that an output has left 0.
    openings: Vec<usize>,
    reply: Box<dyn FnMut(&Request) -> Reply + Send>,
}

#[derive(Clone)]
pub struct Rack(Arc<Mutex<State>>);

impl Rack {
    /// Its watchdog never trips until it is given a time.
    pub fn start(address: &str) -> (Self, u16) {
        let listener = TcpListener::bind((address, 0)).unwrap();
        let port = listener.local_addr().unwrap().port();
        let rack = Self(Arc::new(Mutex::new(State {
            registers: [0; HEARTBEAT + 1],
            watchdog: Duration::MAX,
            is_fed_by_requests: false,
            trips: 0,
            fed_at: None,
            openings: Vec::new(),
            reply: Box::new(|_| Reply::Serve),
        })));
        let server = rack.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let server = server.clone();
                thread::spawn(move || server.serve(stream));
            }
        });
        (rack, port)
    }

    /// How it stands now, with anything done that its watchdog is due to do.
    pub fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().unwrap();
        if state.fed_at.is_some_and(|at| at.elapsed() > state.watchdog) {
            state.trip();
        }
        state
    }

    pub fn reply(&self, reply: impl FnMut(&Request) -> Reply + Send + 'static) {
        self.state().reply = Box::new(reply);
    }

    /// Treats the next request of a kind so, and all that follow it as `afterwards`.
    pub fn reply_once(
        &self,
        mut is_it: impl FnMut(&Request) -> bool + Send + 'static,
        reply: Reply,
        afterwards: Reply,
    ) {
        let mut has_come = false;
        self.reply(move |request| match has_come {
            true => afterwards,
            false if is_it(request) => {
                has_come = true;
                reply
            }
            false => Reply::Serve,
        });
    }

    pub fn mend(&self) {
        self.reply(|_| Reply::Serve);
    }

    pub fn openings(&self, output: usize) -> usize {
        self.state().openings.iter().filter(|&&opened| opened == output).count()
    }

    fn serve(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        loop {
            let mut head = [0; 7];
            stream.read_exact(&mut head)?;
            let mut body = vec![0; usize::from(head[5]) - 1];
            stream.read_exact(&mut body)?;
            let Some(answer) = self.state().answer(&body) else { continue };
            head[5] = answer.len() as u8 + 1;
            stream.write_all(&[&head, &answer[..]].concat())?;
        }
    }
}

impl State {
    pub fn trip(&mut self) {
        OUTPUTS.iter().for_each(|&output| self.registers[output] = 0);
        (self.fed_at, self.trips) = (None, self.trips + 1);
    }

    fn answer(&mut self, body: &[u8]) -> Option<Vec<u8>> {
        let word = |bytes: &[u8]| u16::from_be_bytes([bytes[0], bytes[1]]);
        let words = body.get(6..).unwrap_or_default().chunks(2).map(word).collect();
        let request = Request { first: word(&body[1..]).into(), words };
        let reply = (self.reply)(&request);
        match reply {
            Reply::Ignore => return None,
            Reply::Refuse(code) => return Some(vec![body[0] | EXCEPTION, code]),
            Reply::ServeTooLate => self.trip(),
            Reply::Serve | Reply::ServeSilently => {}
        }
        self.carry_out(&request);
        let answer = if body[0] == WRITE {
            body[..5].to_vec()
        } else {
            let words = &self.registers[request.first..][..word(&body[3..]).into()];
            let bytes = words.iter().flat_map(|word| word.to_be_bytes());
            [body[0], 2 * words.len() as u8].into_iter().chain(bytes).collect()
        };
        (!matches!(reply, Reply::ServeSilently)).then_some(answer)
    }

    fn carry_out(&mut self, request: &Request) {
        if self.is_fed_by_requests || request.writes(HEARTBEAT).is_some() {
            self.fed_at = Some(Instant::now());
        }
        for (register, &word) in (request.first..).zip(&request.words) {
            if std::mem::replace(&mut self.registers[register], word) == 0 && word > 0 {
                self.openings.push(register);
            }
        }
    }
}

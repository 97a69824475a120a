//! A rack for tests: it has no process, runs in the test's own, and misbehaves as it is told.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use baton_model::modbus::Table;
use baton_os::threads;

use crate::request::refusal;
use crate::server::{self, Answer, Device};
use crate::{Registers, Request, Watchdog};

/// The unit that is meant where none is named.
const UNIT: u8 = 1;

/// What the rack does about one request.
#[derive(Clone, Copy, PartialEq)]
pub enum Reply {
    /// What a sound device would.
    Serve,
    /// It is carried out at once, and answered after this long.
    ServeAfter(Duration),
    /// The connection is closed after the answer.
    ServeAndHangUp,
    /// It is carried out, and the answer is lost.
    ServeSilently,
    /// The watchdog trips just before it is carried out.
    ServeTooLate,
    /// This byte of the answer is wrong.
    Garble(usize),
    /// Every address reads as this.
    Show(u16),
    /// The request's first address reads as this.
    ShowFirst(u16),
    /// It gets the exception with this code.
    Refuse(u8),
    /// The request is lost.
    Ignore,
    /// The connection is closed instead.
    HangUp,
}

/// A running rack. It lasts as long as the test's process.
#[derive(Clone)]
pub struct Rack {
    /// Where it listens.
    pub socket: SocketAddr,
    state: Arc<Mutex<State>>,
}

/// What a test can see of a rack, and change.
pub struct State {
    /// Each unit's words.
    pub units: BTreeMap<u8, Registers>,
    /// The addresses whose writes it acknowledges and does not apply.
    pub held: Vec<u16>,
    /// Every request so far, whatever became of it.
    pub requests: Vec<Request>,
    /// The function of each other, which made no sense.
    pub senseless: Vec<u8>,
    /// It never trips until it is given a time.
    pub watchdog: Watchdog,
    /// The register that feeds the watchdog. With none, any request that is served does.
    pub heartbeat: Option<u16>,
    /// The holding registers that the watchdog sets to 0.
    pub guarded: Vec<u16>,
    /// How often it has.
    pub trips: usize,
    /// Each write that changed a word: its table and address, and the words before and after.
    moves: Vec<(Table, u16, [u16; 2])>,
    habit: Box<dyn FnMut(&Request) -> Reply + Send>,
}

impl Rack {
    /// Starts one at this address, on any port. Each connection has a thread, so a slow answer holds up no other.
    pub fn at(address: &str) -> Self {
        Self::start(address, |listener, state| {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                _ = threads::spawn_urgent("rack", None, move || {
                    server::serve_alone(stream, &state)
                });
            }
        })
    }

    /// Starts one that serves its connections in turn, the oldest first.
    pub fn in_turn() -> Self {
        Self::start("127.0.0.1", |listener, state| {
            server::serve_in_turn(std::slice::from_ref(listener), state)
        })
    }

    /// Starts one that serves a single connection at a time, as many a serial bridge does.
    pub fn bridge() -> Self {
        Self::start("127.0.0.1", |listener, state| {
            for stream in listener.incoming().flatten() {
                server::serve_alone(stream, state);
            }
        })
    }

    fn start(address: &str, serve: fn(&TcpListener, &Arc<Mutex<State>>)) -> Self {
        let listener = TcpListener::bind((address, 0)).expect("the test has this address");
        let state = Arc::new(Mutex::new(State {
            units: [(UNIT, Registers::default())].into(),
            held: Vec::new(),
            requests: Vec::new(),
            senseless: Vec::new(),
            watchdog: Watchdog::new(Duration::MAX),
            heartbeat: None,
            guarded: Vec::new(),
            trips: 0,
            moves: Vec::new(),
            habit: Box::new(|_| Reply::Serve),
        }));
        let socket = listener.local_addr().expect("it is bound");
        let rack = Self { socket, state: state.clone() };
        thread::spawn(move || serve(&listener, &state));
        rack
    }

    /// How it stands now, with anything done that its watchdog is due to do.
    pub fn state(&self) -> MutexGuard<'_, State> {
        let mut state = server::lock(&self.state);
        state.catch_up();
        state
    }

    /// Says what to do about each request from now on.
    pub fn reply(&self, habit: impl FnMut(&Request) -> Reply + Send + 'static) {
        self.state().habit = Box::new(habit);
    }

    /// The same rack, with that habit.
    pub fn with(self, habit: impl FnMut(&Request) -> Reply + Send + 'static) -> Self {
        self.reply(habit);
        self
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

    /// Makes it a sound device again.
    pub fn mend(&self) {
        self.reply(|_| Reply::Serve);
    }

    /// Sets words, as the process would.
    pub fn set(&self, table: Table, first: u16, words: &[u16]) {
        self.state().unit(UNIT).set(table, first, words.iter().copied());
    }

    /// The words of the writes that have changed an address.
    pub fn moves(&self, table: Table, address: u16) -> Vec<u16> {
        self.state().moves_of(table, address).map(|[_, after]| after).collect()
    }

    /// How often a write has moved a holding register from 0.
    pub fn openings(&self, register: u16) -> usize {
        self.state().moves_of(Table::Holding, register).filter(|&[before, _]| before == 0).count()
    }
}

impl State {
    /// The words of any unit.
    pub fn unit(&mut self, unit: u8) -> &mut Registers {
        self.units.entry(unit).or_default()
    }

    /// What a holding register has.
    pub fn value(&self, register: u16) -> u16 {
        self.units[&UNIT][Table::Holding][usize::from(register)]
    }

    /// Changes a holding register, as the device's own logic would.
    pub fn put(&mut self, register: u16, word: u16) {
        self.unit(UNIT).set(Table::Holding, register, [word]);
    }

    /// Does what the watchdog would.
    pub fn trip(&mut self) {
        for register in self.guarded.clone() {
            self.put(register, 0);
        }
        (self.watchdog, self.trips) = (Watchdog::new(self.watchdog.time), self.trips + 1);
    }

    fn catch_up(&mut self) {
        if self.watchdog.trips(Instant::now()) {
            self.trip();
        }
    }

    fn moves_of(&self, table: Table, address: u16) -> impl Iterator<Item = [u16; 2]> {
        self.moves.iter().filter(move |it| (it.0, it.1) == (table, address)).map(|it| it.2)
    }

    /// Gives the words that then stand at its addresses.
    fn carry_out(&mut self, request: &Request) -> Vec<u16> {
        if self.heartbeat.is_none_or(|at| request.writes(at).is_some()) {
            self.watchdog.feed();
        }
        let (unit, table) = (request.origin.unit, request.table);
        let words = &mut self.units.entry(unit).or_default()[table][request.addresses()];
        for ((word, &new), at) in words.iter_mut().zip(&request.written).zip(request.first..) {
            if *word != new && !self.held.contains(&at) {
                self.moves.extend((unit == UNIT).then_some((table, at, [*word, new])));
                *word = new;
            }
        }
        words.to_vec()
    }
}

impl Device for State {
    fn note_senseless(&mut self, function: u8) {
        self.senseless.push(function);
    }

    fn answer(&mut self, request: &Request) -> io::Result<Answer> {
        self.catch_up();
        self.requests.push(request.clone());
        let reply = (self.habit)(request);
        match reply {
            Reply::Ignore => return Ok(Answer::None),
            Reply::HangUp => return Err(io::ErrorKind::ConnectionAborted.into()),
            Reply::Refuse(code) => return Ok(Answer::Now(refusal(request.function, code))),
            Reply::ServeTooLate => self.trip(),
            _ => {}
        }
        let mut words = self.carry_out(request);
        match reply {
            Reply::Show(word) => words.fill(word),
            Reply::ShowFirst(word) => words[0] = word,
            _ => {}
        }
        let mut answer = request.answer(&words);
        Ok(match reply {
            Reply::ServeSilently => Answer::None,
            Reply::ServeAfter(delay) => Answer::After(delay, answer),
            Reply::ServeAndHangUp => Answer::Last(answer),
            Reply::Garble(at) => {
                answer[at] ^= 0xff;
                Answer::Now(answer)
            }
            _ => Answer::Now(answer),
        })
    }
}

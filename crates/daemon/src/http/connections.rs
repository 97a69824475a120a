//! The open connections, and which of them must go.
//!
//! A connection is a *stranger* until it has shown a token. Strangers have a low limit and push out
//! only each other, so no flood without a token can close a connection that has one. The address with the
//! most strangers loses them first, so a flood from one machine closes only its own.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use baton_node::access::Caller;
use baton_node::copy::Client;
use baton_os::tcp;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinHandle;

use super::fresh::{STALE_AFTER, count_unread, wait_of_unread};
use super::goodbye::Session;

/// Age is counted in sweeps, which no step of a clock can hurry.
pub const SWEEP_EVERY: Duration = Duration::from_secs(5);
/// Half a minute to show a token.
const STRANGER_SWEEPS: u32 = 6;
/// Two minutes without a byte from us, which is longer than clients' pools keep a connection.
const IDLE_SWEEPS: u32 = 24;

const MAX_STRANGERS: usize = 1024;

/// A connection reads no more in one [turn](super::turns) once it has been reading for this long.
const READING_PER_TURN: Duration = Duration::from_micros(250);
/// A stranger that has sent more is costly: a handshake and a request's head need less. It goes by
/// bytes, since on a busy host any turn may take long.
const MODEST_BYTES: usize = 8 << 10;

/// A client is in lockstep once so many changes in a row have each followed their last answer within this.
const LOCKSTEP: u32 = 4;
const AT_ONCE: Duration = Duration::from_millis(8);

/// Whose work a connection's is. Each party gets as many turns as another.
#[derive(PartialEq, Eq, Hash)]
pub enum Party {
    Token(String),
    /// The costly ones are a party apart, so that a newcomer from their address passes them.
    Strangers {
        from: IpAddr,
        are_costly: bool,
    },
}

#[derive(Default)]
struct Effort {
    /// In all its turns so far.
    bytes_read: usize,
    /// In this turn.
    first_read: Option<Instant>,
}

/// What is known of one connection.
pub struct Connection {
    pub from: IpAddr,
    /// Open for as long as one of its requests is being answered.
    pub socket: RawFd,
    /// Its TLS, if it has that.
    pub session: OnceLock<Weak<Session>>,
    /// Its latest caller, whose answer it carries. A proxy or a browser may use it for several in turn.
    owner: Mutex<Option<(Caller, OwnedSemaphorePermit)>>,
    /// Only what we send counts as activity, so a request that trickles in buys no time.
    quiet_sweeps: AtomicU32,
    prompt_changes: AtomicU32,
    /// It speaks TLS, and we have sent it nothing yet.
    is_owed_a_handshake: AtomicBool,
    longest_wait: Mutex<Duration>,
    accepted: Instant,
    last_answer: Mutex<Option<Instant>>,
    effort: Mutex<Effort>,
}

impl Client for Connection {
    fn socket(&self) -> RawFd {
        self.socket
    }

    fn has_hung_up(&self, has_news: bool) -> bool {
        has_news && tcp::silence_of_peer(self.socket).is_none() || self.has_said_goodbye(has_news)
    }
}

impl Connection {
    /// Whether its client has ended its TLS. If nothing lies in the socket, there is no need to `look_ahead`.
    pub fn has_said_goodbye(&self, look_ahead: bool) -> bool {
        let Some(session) = self.session.get().and_then(Weak::upgrade) else { return false };
        if look_ahead {
            session.look_ahead();
        }
        session.has_ended()
    }

    pub fn new(from: IpAddr, socket: RawFd) -> Arc<Self> {
        let (owner, quiet_sweeps, longest_wait, last_answer, effort) = Default::default();
        let accepted = Instant::now();
        Arc::new(Self {
            from,
            socket,
            session: OnceLock::new(),
            owner,
            quiet_sweeps,
            prompt_changes: AtomicU32::new(0),
            is_owed_a_handshake: AtomicBool::new(false),
            longest_wait,
            accepted,
            last_answer,
            effort,
        })
    }

    pub fn note_handshake_owed(&self) {
        self.is_owed_a_handshake.store(true, Ordering::Relaxed);
    }

    /// When we took it, if we have yet to begin its handshake.
    pub fn handshake_owed_since(&self) -> Option<Instant> {
        self.is_owed_a_handshake.load(Ordering::Relaxed).then_some(self.accepted)
    }

    pub fn has_answered(&self) -> bool {
        lock(&self.last_answer).is_some()
    }

    /// The time since its last answer, or else since we took it.
    pub fn silence(&self) -> Duration {
        lock(&self.last_answer).unwrap_or(self.accepted).elapsed()
    }

    /// Notes a change that has `waited` to be read, and says whether its client is in lockstep with our answers.
    pub fn note_change(&self, waited: Duration) -> bool {
        let mut count = 0;
        if self.silence().saturating_sub(waited) <= AT_ONCE {
            count = LOCKSTEP.min(self.prompt_changes.load(Ordering::Relaxed) + 1);
        }
        self.prompt_changes.store(count, Ordering::Relaxed);
        count == LOCKSTEP
    }

    /// The longest that anything has [lain in it](super::fresh) since its last answer.
    pub fn longest_wait(&self) -> Duration {
        *lock(&self.longest_wait)
    }

    /// Notes that a request is answered, and says whether the connection is late. That it stays.
    pub fn note_answer(&self) -> bool {
        *lock(&self.last_answer) = Some(Instant::now());
        let mut wait = lock(&self.longest_wait);
        let is_late = *wait >= STALE_AFTER;
        if !is_late {
            *wait = Duration::ZERO;
        }
        is_late
    }

    pub fn note_wait(&self, wait: Duration) {
        let mut longest = lock(&self.longest_wait);
        *longest = wait.max(*longest);
    }

    /// Counts the connection as this caller's from now on, unless that one has too many.
    pub fn authenticate(&self, caller: &Caller) -> bool {
        let mut owner = lock(&self.owner);
        let kept = owner.take_if(|(earlier, _)| earlier.shares_with(caller));
        let Some(leave) = kept.map(|(_, leave)| leave).or_else(|| caller.connect()) else {
            return false;
        };
        *owner = Some((caller.clone(), leave));
        true
    }

    /// Its latest caller, unless it is a stranger.
    pub fn owner(&self) -> Option<Caller> {
        lock(&self.owner).as_ref().map(|(caller, _)| caller.clone())
    }

    pub fn party(&self) -> Party {
        match self.owner() {
            Some(owner) => Party::Token(owner.name().into()),
            None => Party::Strangers { from: self.from, are_costly: self.is_costly() },
        }
    }

    fn is_costly(&self) -> bool {
        lock(&self.effort).bytes_read + count_unread(self.socket) > MODEST_BYTES
    }

    pub fn end_turn(&self) {
        lock(&self.effort).first_read = None;
    }

    fn may_read_in_this_turn(&self) -> bool {
        let now = Instant::now();
        now - *lock(&self.effort).first_read.get_or_insert(now) < READING_PER_TURN
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

struct Entry {
    /// Weak, so that a token gets its connection back the moment that it closes.
    connection: Weak<Connection>,
    from: IpAddr,
    task: JoinHandle<()>,
    sweeps: u32,
}

#[derive(Default)]
pub struct Connections {
    /// The oldest first.
    strangers: VecDeque<Entry>,
    known: Vec<Entry>,
    unlimited: u64,
}

impl Connections {
    pub fn add(&mut self, connection: &Arc<Connection>, task: JoinHandle<()>) {
        let (from, connection) = (connection.from, Arc::downgrade(connection));
        self.strangers.push_back(Entry { connection, from, task, sweeps: 0 });
    }

    pub fn is_empty(&self) -> bool {
        self.strangers.is_empty() && self.known.is_empty()
    }

    /// Whether `most` connections are open.
    pub fn is_full(&mut self, most: usize) -> bool {
        let is_full =
            |connections: &Self| connections.strangers.len() + connections.known.len() >= most;
        if is_full(self) {
            self.sort_strangers();
            self.known.retain(|entry| !entry.task.is_finished());
        }
        is_full(self)
    }

    pub fn has_too_many_strangers(&mut self) -> bool {
        if self.strangers.len() >= MAX_STRANGERS {
            self.sort_strangers();
        }
        self.strangers.len() >= MAX_STRANGERS
    }

    /// How many connections have so far been seen to show a token that has no rate.
    pub fn count_unlimited(&mut self) -> u64 {
        self.sort_strangers();
        self.unlimited
    }

    /// Closes an eighth of the strangers, the oldest of the busiest addresses, and says how many.
    ///
    /// It waits until they have gone. Otherwise connections could be taken faster than their tasks
    /// run, and one be closed with its token still unread.
    pub async fn push_out_strangers(&mut self) -> usize {
        self.sort_strangers();
        let count = self.strangers.len().div_ceil(8);
        let mut positions: Vec<_> = self.most_followed().take(count).collect();
        positions.sort_unstable();
        let leaving: Vec<_> = positions
            .iter()
            .rev()
            .filter_map(|&position| self.strangers.remove(position))
            .collect();
        for entry in leaving.iter() {
            entry.task.abort();
        }
        for entry in leaving {
            drop(entry.task.await);
        }
        count
    }

    /// Closes the connections that have shown no token in time, are idle, or whose token is revoked.
    pub fn sweep(&mut self, is_valid: impl Fn(&Caller) -> bool) {
        self.sort_strangers();
        self.strangers.retain_mut(|entry| {
            entry.sweeps += 1;
            entry.stays_if(entry.sweeps <= STRANGER_SWEEPS)
        });
        self.known.retain(|entry| {
            entry.stays_if(entry.connection.upgrade().is_some_and(|connection| {
                connection.quiet_sweeps.fetch_add(1, Ordering::Relaxed) < IDLE_SWEEPS
                    && connection.owner().is_some_and(|owner| is_valid(&owner))
            }))
        });
    }

    /// The strangers' positions, by how many later ones share their address: the most first, and
    /// among equals the oldest.
    fn most_followed(&self) -> impl Iterator<Item = usize> {
        let mut seen = HashMap::<IpAddr, usize>::new();
        let rank = |(position, entry): (usize, &Entry)| {
            let followers = seen.entry(entry.from).and_modify(|count| *count += 1).or_default();
            (Reverse(*followers), position)
        };
        let mut ranks: Vec<_> = self.strangers.iter().enumerate().rev().map(rank).collect();
        ranks.sort_unstable();
        ranks.into_iter().map(|(_, position)| position)
    }

    fn sort_strangers(&mut self) {
        for entry in std::mem::take(&mut self.strangers) {
            let Some(connection) = entry.connection.upgrade() else { continue };
            match connection.owner() {
                Some(owner) => {
                    self.unlimited += u64::from(!owner.has_rate());
                    self.known.push(entry);
                }
                None => self.strangers.push_back(entry),
            }
        }
    }
}

impl Entry {
    fn stays_if(&self, stays: bool) -> bool {
        if !stays {
            self.task.abort();
        }
        stays
    }
}

/// A stream that tells its [`Connection`] whenever we get a byte into it, or come late to read one.
/// It also keeps its turns short.
pub struct TrackedStream(pub TcpStream, pub Arc<Connection>);

impl AsyncRead for TrackedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.0.poll_read_ready(context))?;
        if !self.1.may_read_in_this_turn() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        self.1.note_wait(wait_of_unread(self.1.socket));
        let before = buffer.filled().len();
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        lock(&self.1.effort).bytes_read += buffer.filled().len() - before;
        result
    }
}

impl AsyncWrite for TrackedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write_vectored(context, pieces);
        if written.is_ready() {
            self.1.quiet_sweeps.store(0, Ordering::Relaxed);
            self.1.is_owed_a_handshake.store(false, Ordering::Relaxed);
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::AbortHandle;

    use super::*;
    use baton_node::access::Role;

    fn arrive(connections: &mut Connections, host: u8, role: Option<Role>) -> AbortHandle {
        let connection = Connection::new([127, 0, 0, host].into(), -1);
        role.inspect(|&role| assert!(connection.authenticate(&Caller::example(role))));
        let held = connection.clone();
        let task = tokio::spawn(async move {
            let _held = held;
            std::future::pending::<()>().await;
        });
        let handle = task.abort_handle();
        connections.add(&connection, task);
        handle
    }

    #[tokio::test]
    async fn a_flood_from_one_address_pushes_out_its_own_oldest() {
        let mut connections = Connections::default();
        let mut tasks = vec![
            arrive(&mut connections, 1, None),
            arrive(&mut connections, 2, Some(Role::Viewer)),
        ];
        tasks.extend((0..15).map(|_| arrive(&mut connections, 2, None)));
        assert_eq!(connections.push_out_strangers().await, 2);
        let closed: Vec<_> = (0..tasks.len()).filter(|&at| tasks[at].is_finished()).collect();
        assert_eq!(closed, [2, 3]);
    }

    #[test]
    fn a_client_is_in_lockstep_after_a_few_prompt_changes_and_until_its_first_pause() {
        let connection = Connection::new([127, 0, 0, 1].into(), -1);
        // However long this test is held up, the change has waited for longer.
        let prompt = || connection.note_change(Duration::MAX);
        assert!((1..LOCKSTEP).all(|_| !prompt()) && prompt() && prompt());
        std::thread::sleep(AT_ONCE * 2);
        assert!(!connection.note_change(Duration::ZERO) && !prompt());
    }

    #[test]
    fn a_connection_is_its_latest_callers_and_counts_against_that_one_alone() {
        let [ann, bob] = [Role::Viewer, Role::Operator].map(Caller::example);
        let count_free =
            |caller: &Caller| Vec::from_iter(std::iter::from_fn(|| caller.connect())).len();
        let (all, connection) = (count_free(&ann), Connection::new([127, 0, 0, 1].into(), -1));
        assert!([&bob, &ann, &ann].into_iter().all(|caller| connection.authenticate(caller)));
        assert_eq!(connection.owner().unwrap().name(), ann.name());
        assert_eq!([&ann, &bob].map(count_free), [all - 1, all]);
    }

    #[tokio::test]
    async fn a_stranger_has_half_a_minute_an_idle_client_two_and_a_revoked_one_none() {
        let mut connections = Connections::default();
        let callers = [None, Some(Role::Operator), Some(Role::Viewer)];
        let tasks = callers.map(|role| arrive(&mut connections, 1, role));
        let mut lasted = [0; 3];
        while !connections.is_empty() {
            connections.sweep(|caller| caller.role() != Role::Viewer);
            tokio::task::yield_now().await;
            for (seconds, task) in lasted.iter_mut().zip(&tasks) {
                *seconds += if task.is_finished() { 0 } else { SWEEP_EVERY.as_secs() };
            }
        }
        assert_eq!(lasted, [30, 120, 0]);
    }
}

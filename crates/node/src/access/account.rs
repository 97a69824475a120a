//! One token's shares of a copy: of its time, its memory, its connections and its watches.
//!
//! Each is taken before the work that it pays for, and is the token's own, so that nothing which one
//! token does can use up another's.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::allowance::Allowance;
use super::pace::{Pace, RareWrites};
use super::{Digest, Grant, Role};

/// Enough to read every point of a full line by name. It is also the most that one token's large
/// requests may add up to, from before they are read until their answers have left.
pub const MAX_BODY: usize = 4 << 20;

/// The connections that a token may hold at one copy: with a limited rate, and without.
const CONNECTIONS: usize = 256;
const CONNECTIONS_WITHOUT_RATE: usize = 8_192;

/// Each of these costs as much as another request. So the usual rate is a fifth of a processor.
const BYTES_PER_REQUEST: usize = 1_600;
const TIME_PER_REQUEST: Duration = Duration::from_micros(200);

/// In points that are looked at in each beat: room for two watches of a whole line.
const WATCHING: usize = 10_200;

/// A token that has written nothing for so long sends no stream of writes.
const PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Account {
    pub name: String,
    pub grant: Grant,
    allowance: Option<Mutex<Allowance>>,
    pace: Mutex<Pace>,
    rare_writes: Mutex<RareWrites>,
    last_write: Mutex<Option<Instant>>,
    connections: Arc<Semaphore>,
    memory: Arc<Semaphore>,
    watching: Arc<Semaphore>,
    searching: Arc<Semaphore>,
    /// The digest of the last binding that was found good, which spares checking its signature again.
    pub last_bound: Mutex<Option<Digest>>,
}

/// Someone who has shown a token.
#[derive(Clone)]
pub struct Caller {
    pub(super) account: Arc<Account>,
    /// The realm that its token was bound to, if it was not shown whole.
    pub(super) realm: Option<u64>,
    /// Where the request came from.
    pub from: IpAddr,
}

impl Account {
    pub fn new(name: String, grant: Grant) -> Self {
        let allowance = grant.rate().map(|rate| Mutex::new(Allowance::new(rate, Instant::now())));
        let connections = if allowance.is_some() { CONNECTIONS } else { CONNECTIONS_WITHOUT_RATE };
        let [connections, memory, watching, searching] =
            [connections, MAX_BODY, WATCHING, 1].map(|share| Arc::new(Semaphore::new(share)));
        Self {
            name,
            grant,
            allowance,
            pace: Mutex::default(),
            rare_writes: Mutex::default(),
            last_write: Mutex::default(),
            connections,
            memory,
            watching,
            searching,
            last_bound: Mutex::default(),
        }
    }
}

impl Caller {
    /// A caller for tests.
    pub fn example(role: Role) -> Self {
        let account = Account::new(role.to_string(), Grant::new("", role, None));
        Self { account: Arc::new(account), realm: None, from: [127, 0, 0, 1].into() }
    }

    /// The name of its token.
    pub fn name(&self) -> &str {
        &self.account.name
    }

    /// The role that it had when it showed its token.
    pub fn role(&self) -> Role {
        self.account.grant.role
    }

    /// Whether the two use the same shares.
    pub fn shares_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.account, &other.account)
    }

    /// Whether its rate is limited.
    pub fn has_rate(&self) -> bool {
        self.account.allowance.is_some()
    }

    /// Counts a request with a body of this length against its rate, and says whether it may be served.
    pub fn admit(&self, body: usize) -> bool {
        let cost = 1 + body / BYTES_PER_REQUEST;
        self.with_allowance(|allowance| allowance.admit(Instant::now(), cost)).unwrap_or(true)
    }

    /// Counts whatever time an admitted request took, beyond what its length paid for.
    pub fn settle(&self, body: usize, took: Duration) {
        let cost = took.div_duration_f32(TIME_PER_REQUEST) as usize;
        self.charge(cost.saturating_sub(body / BYTES_PER_REQUEST));
    }

    /// Counts so many more requests against its rate.
    pub fn charge(&self, requests: usize) {
        self.with_allowance(|allowance| allowance.charge(requests));
    }

    /// Whether one more change would still be at a person's pace. A write names the registers that it `changes`.
    pub(crate) fn keeps_a_persons_pace(&self, changes: &[u32]) -> bool {
        let (Account { pace, rare_writes, .. }, now) = (&*self.account, Instant::now());
        pace.lock().expect("a panic ends the process").has_room(now)
            || rare_writes.lock().expect("a panic ends the process").has_room(now, changes)
    }

    /// Notes that it begins a write, and says whether that follows a pause.
    pub(crate) fn writes_after_a_pause(&self, now: Instant) -> bool {
        let last = self.account.last_write.lock().expect("a panic ends the process").replace(now);
        last.is_none_or(|last| now - last >= PAUSE)
    }

    /// Counts a change that has been made. A refusal or a repeat is none.
    pub(crate) fn count_change(&self, changed: &[u32]) {
        let (Account { pace, rare_writes, .. }, now) = (&*self.account, Instant::now());
        pace.lock().expect("a panic ends the process").count(now);
        rare_writes.lock().expect("a panic ends the process").count(now, changed);
    }

    /// Leave to keep one more connection open.
    pub fn connect(&self) -> Option<OwnedSemaphorePermit> {
        self.account.connections.clone().try_acquire_owned().ok()
    }

    /// Waits until its earlier requests leave room for one with a body of this length.
    pub async fn make_room(&self, body: usize) -> OwnedSemaphorePermit {
        let room = self.account.memory.clone().acquire_many_owned(body.min(MAX_BODY) as u32);
        room.await.expect("it is never closed")
    }

    /// Waits until its earlier searches of the records are over.
    pub(crate) async fn turn_to_search(&self) -> OwnedSemaphorePermit {
        self.account.searching.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Leave for a watch of this cost, if its own share has that much left.
    pub fn watch(&self, cost: u32) -> Option<OwnedSemaphorePermit> {
        self.account.watching.clone().try_acquire_many_owned(cost).ok()
    }

    fn with_allowance<T>(&self, change: impl FnOnce(&mut Allowance) -> T) -> Option<T> {
        let allowance = self.account.allowance.as_ref()?;
        Some(change(&mut allowance.lock().expect("a panic ends the process")))
    }
}

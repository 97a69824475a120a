//! Takes the clients' connections, and keeps their number within bounds.
//!
//! A connection is a stranger's until a session on it has shown a token. Strangers push out only
//! each other.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use baton_door::lock;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::connection;
use crate::reception::Reception;
use crate::users::User;

const MOST_KNOWN: usize = 128;
const MOST_STRANGERS: usize = 128;
/// While strangers fill their places, one goes this often, so each has had over a second.
const CROWDED_PAUSE: Duration = Duration::from_millis(10);
/// Between any two chunks of strangers, during which the thread is free for known users.
const STRANGER_PAUSE: Duration = Duration::from_millis(1);
/// After so long a client has given up, and its write could overwrite a later one.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);

pub struct Porch {
    state: Mutex<State>,
    strangers_turn: Semaphore,
}

/// One connection's place on the porch.
pub struct Place {
    porch: Arc<Porch>,
    id: u64,
}

struct State {
    /// In the order of their arrival.
    visits: BTreeMap<u64, Visit>,
    arrivals: u64,
    last_awake: Instant,
}

struct Visit {
    from: IpAddr,
    task: AbortHandle,
    /// The library's id for its channel.
    channel: Option<u32>,
    /// Its user, and the id of that user's latest session.
    known: Option<(Arc<User>, u32)>,
}

pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(_) => sleep(CROWDED_PAUSE).await,
        }
    }
}

impl Porch {
    pub fn new() -> Self {
        let state = State { visits: BTreeMap::new(), arrivals: 0, last_awake: Instant::now() };
        Self { state: Mutex::new(state), strangers_turn: Semaphore::new(1) }
    }

    pub async fn serve(
        self: &Arc<Self>,
        first: (TcpStream, SocketAddr),
        listener: &TcpListener,
        reception: Arc<Reception>,
    ) {
        self.admit(first, reception.clone());
        loop {
            self.admit(accept(listener).await, reception.clone());
            if self.awake().push_out_a_stranger() {
                sleep(CROWDED_PAUSE).await;
            }
        }
    }

    /// Closes a user's connections.
    pub fn turn_out(&self, user: &Arc<User>) {
        let is_theirs = |(known, _): &(Arc<User>, u32)| Arc::ptr_eq(known, user);
        self.awake().close_if(|visit| visit.known.as_ref().is_some_and(is_theirs));
    }

    /// Notes that a channel is a known user's. Beyond [`MOST_KNOWN`] it remains a stranger's.
    pub fn recognise(&self, channel: u32, session: u32, user: Arc<User>) {
        let visits = &mut self.awake().visits;
        let has_room = visits.values().filter(|visit| visit.known.is_some()).count() < MOST_KNOWN;
        let visit = visits.values_mut().find(|visit| visit.channel == Some(channel));
        if let Some(visit) = visit.filter(|visit| has_room || visit.known.is_some()) {
            visit.known = Some((user, session));
        }
    }

    /// Where the client of one of the library's channels is, unless it has gone.
    pub fn address_of(&self, channel: u32) -> Option<IpAddr> {
        self.awake().visits.values().find(|visit| visit.channel == Some(channel)).map(|v| v.from)
    }

    /// The sessions of the known users that are connected. It must be asked often, as a sign of life.
    pub fn sessions(&self) -> Vec<u32> {
        self.awake().visits.values().filter_map(|visit| Some(visit.known.as_ref()?.1)).collect()
    }

    fn admit(self: &Arc<Self>, (client, from): (TcpStream, SocketAddr), reception: Arc<Reception>) {
        let mut state = self.awake();
        state.arrivals += 1;
        let (id, porch) = (state.arrivals, self.clone());
        let task = tokio::spawn(async move {
            let place = Place { porch, id };
            connection::serve(client, &place, &reception).await;
            place.porch.awake().visits.remove(&id);
        });
        let visit =
            Visit { from: from.ip(), task: task.abort_handle(), channel: None, known: None };
        state.visits.insert(id, visit);
    }

    /// If we have just been frozen, every connection is closed first: its client has moved on, and a
    /// write that it left here could overwrite one that it has since made at another copy.
    fn awake(&self) -> MutexGuard<'_, State> {
        let mut state = lock(&self.state);
        if std::mem::replace(&mut state.last_awake, Instant::now()).elapsed() >= ABANDONED_AFTER {
            state.close_if(|_| true);
        }
        state
    }
}

impl Place {
    /// Its channel's id, which is never zero.
    pub fn channel_id(&self) -> u32 {
        (self.id % u64::from(u32::MAX)) as u32 + 1
    }

    pub fn is_known(&self) -> bool {
        self.porch.awake().visits.get(&self.id).is_some_and(|visit| visit.known.is_some())
    }

    /// Strangers share one queue, so a known user waits for one chunk of theirs and not one of each.
    pub async fn wait_as_a_stranger(&self) {
        let _turn = self.porch.strangers_turn.acquire().await;
        sleep(STRANGER_PAUSE).await;
    }

    pub fn note_library_channel(&self, channel: u32) {
        if let Some(visit) = self.porch.awake().visits.get_mut(&self.id) {
            visit.channel = Some(channel);
        }
    }
}

impl State {
    /// Closes the oldest stranger's connection if there are too many, and says whether it did.
    fn push_out_a_stranger(&mut self) -> bool {
        let mut strangers = self.visits.iter().filter(|(_, visit)| visit.known.is_none());
        let oldest =
            strangers.next().map(|(&id, _)| id).filter(|_| strangers.count() >= MOST_STRANGERS);
        oldest.and_then(|id| self.visits.remove(&id)).inspect(|visit| visit.task.abort()).is_some()
    }

    fn close_if(&mut self, must_go: impl Fn(&Visit) -> bool) {
        let gone = self.visits.extract_if(.., |_, visit| must_go(visit));
        gone.for_each(|(_, visit)| visit.task.abort());
    }
}

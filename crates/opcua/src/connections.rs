//! Takes the clients' connections, and keeps their number within bounds.
//!
//! A connection is a stranger's until a session on it has shown a token. Strangers push out only
//! each other.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use baton_adapter::lock;
use baton_os::ports::Listeners;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::connection::{self, Services};
use crate::quotas::UNFINISHED;
use crate::shares::Share;
use crate::users::User;

const MOST_KNOWN: usize = 128;
const MOST_STRANGERS: usize = 128;
/// While strangers are at their limit, one goes this often, so each has had over a second.
const CROWDED_PAUSE: Duration = Duration::from_millis(10);
/// Between any two chunks of strangers, during which the thread is free for known users.
const STRANGER_PAUSE: Duration = Duration::from_millis(1);
/// After so long a client has given up, and its write could overwrite a later one.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);

pub struct Connections {
    state: Mutex<State>,
    strangers_turn: Semaphore,
    strangers_share: Arc<Share>,
}

/// One connection's entry in [`Connections`].
pub struct Place {
    connections: Arc<Connections>,
    id: u64,
    /// Where its client is.
    pub from: IpAddr,
    /// Another user needs the room that its unfinished request takes.
    pub must_give_way: Arc<Notify>,
}

struct State {
    /// In the order of their arrival.
    entries: BTreeMap<u64, Entry>,
    arrivals: u64,
    last_awake: Instant,
}

struct Entry {
    task: AbortHandle,
    /// The user of its latest session to have shown a token.
    known: Option<Arc<User>>,
    /// The bytes of the request that it is in the middle of.
    unfinished: usize,
    must_give_way: Arc<Notify>,
}

pub async fn accept(listener: &Listeners) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(_) => sleep(CROWDED_PAUSE).await,
        }
    }
}

impl Connections {
    pub fn new() -> Self {
        let state = State { entries: BTreeMap::new(), arrivals: 0, last_awake: Instant::now() };
        let strangers_share = Arc::new(Share::of_strangers());
        Self { state: Mutex::new(state), strangers_turn: Semaphore::new(1), strangers_share }
    }

    pub async fn serve(
        self: &Arc<Self>,
        first: (TcpStream, SocketAddr),
        listener: &Listeners,
        services: Arc<Services>,
    ) {
        self.admit(first, services.clone());
        loop {
            self.admit(accept(listener).await, services.clone());
            if self.awake().push_out_a_stranger() {
                sleep(CROWDED_PAUSE).await;
            }
        }
    }

    /// Closes a user's connections.
    pub fn turn_out(&self, user: &Arc<User>) {
        let is_theirs = |known: &Arc<User>| Arc::ptr_eq(known, user);
        self.awake().close_if(|entry| entry.known.as_ref().is_some_and(is_theirs));
    }

    /// It must be called often, or we take ourselves to have been frozen.
    pub fn note_awake(&self) {
        drop(self.awake());
    }

    fn admit(self: &Arc<Self>, (client, from): (TcpStream, SocketAddr), services: Arc<Services>) {
        let mut state = self.awake();
        state.arrivals += 1;
        let (id, connections, must_give_way) = (state.arrivals, self.clone(), Arc::default());
        let place =
            Place { connections, id, from: from.ip(), must_give_way: Arc::clone(&must_give_way) };
        let task = tokio::spawn(async move {
            connection::serve(client, &place, &services).await;
            place.connections.awake().entries.remove(&id);
        });
        let entry = Entry { task: task.abort_handle(), known: None, unfinished: 0, must_give_way };
        state.entries.insert(id, entry);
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

    pub fn user(&self) -> Option<Arc<User>> {
        self.connections.awake().entries.get(&self.id)?.known.clone()
    }

    pub fn is_known(&self) -> bool {
        self.user().is_some()
    }

    /// Who pays for what is asked on it.
    pub fn share(&self) -> Arc<Share> {
        self.user().map_or_else(|| self.connections.strangers_share.clone(), |it| it.share.clone())
    }

    /// Notes that it is a known user's. If nobody makes way for it, it remains a stranger's.
    pub fn recognise(&self, user: Arc<User>) {
        let entries = &mut self.connections.awake().entries;
        let others = entries.iter().filter(|&(&other, _)| other != self.id);
        let known: Vec<_> = others
            .filter_map(|(&id, entry)| Some((id, Arc::as_ptr(entry.known.as_ref()?))))
            .collect();
        if known.len() >= MOST_KNOWN {
            let Some(surplus) = must_make_way(&known, Arc::as_ptr(&user)) else { return };
            entries.remove(&surplus).inspect(|entry| entry.task.abort());
        }
        entries.entry(self.id).and_modify(|entry| entry.known = Some(user));
    }

    /// Returns when its next chunk may be worked on.
    ///
    /// Strangers share one queue, so a known user waits for one chunk of theirs and not one of each.
    /// They wait for their share at its head, or they would gather there and leave without a pause.
    pub async fn wait_for_turn(&self) {
        if let Some(user) = self.user() {
            return user.share.wait_for_turn().await;
        }
        let _turn = self.connections.strangers_turn.acquire().await;
        sleep(STRANGER_PAUSE).await;
        self.connections.strangers_share.wait_for_turn().await;
    }

    /// Notes the size of its unfinished request, and says whether its user has room for that, once
    /// those with more than their share have given way.
    pub fn keep_unfinished(&self, bytes: usize) -> bool {
        let entries = &mut self.connections.awake().entries;
        let Some(entry) = entries.get_mut(&self.id) else { return false };
        entry.unfinished = bytes;
        if bytes == 0 {
            return true;
        }
        let user_of = |entry: &Entry| entry.known.as_ref().map(Arc::as_ptr);
        let user = user_of(entry);
        let mut entries: Vec<_> = entries.values_mut().collect();
        let mut pieces: Vec<_> = entries.iter().map(|it| (user_of(it), it.unfinished)).collect();
        while let Some(at) = UNFINISHED.who_gives_way(user, &pieces) {
            entries[at].must_give_way.notify_one();
            (entries[at].unfinished, pieces[at].1) = (0, 0);
        }
        UNFINISHED.allows(user, &pieces)
    }
}

impl State {
    /// Closes the oldest stranger's connection if there are too many, and says whether it did.
    fn push_out_a_stranger(&mut self) -> bool {
        let mut strangers = self.entries.iter().filter(|(_, entry)| entry.known.is_none());
        let oldest =
            strangers.next().map(|(&id, _)| id).filter(|_| strangers.count() >= MOST_STRANGERS);
        oldest.and_then(|id| self.entries.remove(&id)).inspect(|entry| entry.task.abort()).is_some()
    }

    fn close_if(&mut self, must_go: impl Fn(&Entry) -> bool) {
        let gone = self.entries.extract_if(.., |_, entry| must_go(entry));
        for (_, entry) in gone {
            entry.task.abort();
        }
    }
}

/// The newest connection of the user who has the most, unless the newcomer would then have more.
fn must_make_way<U: Copy + Eq>(connections: &[(u64, U)], newcomer: U) -> Option<u64> {
    let count = |user| connections.iter().filter(|&&(_, other)| other == user).count();
    let (most, id) = connections.iter().map(|&(id, user)| (count(user), id)).max()?;
    (most > count(newcomer) + 1).then_some(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn strangers_who_have_waited_for_their_share_still_leave_a_pause_between_them() {
        let (connections, began) = (Arc::new(Connections::new()), Instant::now());
        connections.strangers_share.spend(|| while began.elapsed() < 200 * STRANGER_PAUSE {});
        let strangers = (0..20).map(|id| {
            let (connections, from) = (connections.clone(), [127, 0, 0, 1].into());
            let place = Place { connections, id, from, must_give_way: Arc::default() };
            async move {
                place.wait_for_turn().await;
                Instant::now()
            }
        });
        let mut turns = tokio::task::JoinSet::from_iter(strangers).join_all().await;
        turns.sort();
        assert!(turns.windows(2).all(|pair| pair[1] - pair[0] >= STRANGER_PAUSE), "{turns:?}");
    }

    #[test]
    fn a_full_server_shares_its_connections_evenly_among_users() {
        let connections = [(1, 'a'), (2, 'b'), (3, 'a'), (4, 'a'), (5, 'b'), (6, 'c')];
        let making_way = ['a', 'b', 'c', 'd'].map(|user| must_make_way(&connections, user));
        assert_eq!(making_way, [None, None, Some(4), Some(4)]);
    }
}

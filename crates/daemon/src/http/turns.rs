//! Shares the point thread among the connections, whatever they send.
//!
//! A token's rate limits its requests, but a connection can cost any amount of time without making
//! one: in TLS key updates, say. So each connection works in short turns, and those of a [`Lane`]
//! together get one slice of time. Then they wait until every other task, the replica's above all,
//! has run. The wait for the replica thus does not grow with the number of connections.
//!
//! Handshakes begin last, and the newest first. In the order of their coming, a queue that had once outgrown its
//! clients' patience would spend the thread on clients that were about to leave, and so never end.
//! See `journal/bugs/tls-keeps-an-overload-going.md`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::Hash;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use super::connections::{Connection, Party};

/// Long enough for a hundred small requests to share a sync, and short beside a cycle.
const SLICE: Duration = Duration::from_millis(4);

/// Strangers have a lane apart, since from many addresses they could outnumber the tokens.
#[derive(Clone, Default)]
pub struct Turns {
    strangers: Lane,
    tokens: Lane,
}

#[derive(Clone, Default)]
struct Lane(Arc<Mutex<Slice>>);

#[derive(Default)]
struct Slice {
    spent: Duration,
    /// For the next slice, in the order in which they came.
    waiting: Vec<Waiting>,
}

struct Waiting {
    party: Party,
    handshake_owed_since: Option<Instant>,
    waker: Waker,
}

impl Turns {
    /// Does all the `work` of a connection, in turns.
    pub async fn take(self, connection: Arc<Connection>, work: impl Future<Output = ()>) {
        let mut work = pin!(work);
        poll_fn(|context| {
            let lane = self.lane_of(&connection);
            if lane.is_some_and(|lane| lane.holds_back(&connection, context)) {
                return Poll::Pending;
            }
            let began = Instant::now();
            let result = work.as_mut().poll(context);
            connection.end_turn();
            lane.inspect(|lane| lane.charge(began.elapsed()));
            result
        })
        .await;
    }

    /// A token without a rate has no limit on its time.
    fn lane_of(&self, connection: &Connection) -> Option<&Lane> {
        match connection.owner() {
            None => Some(&self.strangers),
            Some(owner) => owner.has_rate().then_some(&self.tokens),
        }
    }
}

impl Lane {
    /// Whether the slice is spent. The connection is then woken for the next.
    fn holds_back(&self, connection: &Connection, context: &Context<'_>) -> bool {
        let mut slice = self.lock();
        let is_spent = slice.spent >= SLICE;
        if is_spent {
            slice.waiting.push(Waiting {
                party: connection.party(),
                handshake_owed_since: connection.handshake_owed_since(),
                waker: context.waker().clone(),
            });
        }
        is_spent
    }

    fn charge(&self, took: Duration) {
        let mut slice = self.lock();
        slice.spent += took;
        if slice.spent >= SLICE {
            tokio::spawn(self.clone().begin_next_slice());
        }
    }

    async fn begin_next_slice(self) {
        // The runtime looks at its sockets and timers before it comes back to a task that has yielded.
        tokio::task::yield_now().await;
        let Slice { mut waiting, .. } = std::mem::take(&mut *self.lock());
        waiting.sort_by_key(|one| one.handshake_owed_since.map(Reverse));
        round_robin(waiting.into_iter().map(|one| (one.party, one.waker))).for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, Slice> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// The first of each party, then the second of each, and so on.
fn round_robin<P: Eq + Hash, T>(waiting: impl Iterator<Item = (P, T)>) -> impl Iterator<Item = T> {
    let mut seen = HashMap::<P, usize>::new();
    let rank =
        |(party, one)| (*seen.entry(party).and_modify(|count| *count += 1).or_default(), one);
    let mut ranked: Vec<_> = waiting.map(rank).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, one)| one)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    const GREEDY: usize = 200;

    /// Starts a stranger that takes a whole slice in each of its turns, and counts them.
    fn start_greedy(turns: &Turns, taken: &Arc<AtomicUsize>) {
        let taken = taken.clone();
        let work = poll_fn(move |context| {
            std::thread::sleep(SLICE);
            taken.fetch_add(1, Ordering::Relaxed);
            context.waker().wake_by_ref();
            Poll::Pending
        });
        tokio::spawn(turns.clone().take(Connection::new([127, 0, 0, 1].into(), -1), work));
    }

    #[tokio::test]
    async fn a_newcomer_waits_for_few_turns_of_an_address_however_many_connections_that_has() {
        let (turns, taken) = (Turns::default(), Arc::default());
        for _ in 0..GREEDY {
            start_greedy(&turns, &taken);
        }
        let newcomer = turns.take(Connection::new([127, 0, 0, 2].into(), -1), async {});
        tokio::spawn(newcomer).await.unwrap();
        let taken = taken.load(Ordering::Relaxed);
        assert!(taken < GREEDY / 20, "it waited for {taken} turns");
    }

    #[tokio::test]
    async fn handshakes_begin_after_the_work_that_is_under_way_and_the_newest_first() {
        let (turns, served) = (Turns::default(), Arc::new(Mutex::new(Vec::new())));
        let tasks =
            [true, true, false, true, false, true].into_iter().zip(0..).map(|(is_owed, number)| {
                // No two are taken at one reading of the clock.
                std::thread::sleep(Duration::from_millis(1));
                let (connection, served) =
                    (Connection::new([127, 0, 0, 1].into(), -1), served.clone());
                if is_owed {
                    connection.note_handshake_owed();
                }
                tokio::spawn(turns.clone().take(connection, async move {
                    std::thread::sleep(SLICE);
                    served.lock().unwrap().push(number);
                }))
            });
        for task in Vec::from_iter(tasks) {
            task.await.unwrap();
        }
        // The first finds nobody waiting.
        assert_eq!(*served.lock().unwrap(), [0, 2, 4, 5, 3, 1]);
    }
}

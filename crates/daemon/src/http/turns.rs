//! Shares the point thread among the connections, whatever they send.
//!
//! A token's rate limits its requests, but a connection can cost any amount of time without making
//! one: in TLS key updates, say. So each connection works in short turns, and those of a [`Lane`]
//! together get one slice of time. Then they wait until every other task, the replica's above all,
//! has run. The wait for the replica thus does not grow with the number of connections.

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
    waiting: Vec<(Party, Waker)>,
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
            slice.waiting.push((connection.party(), context.waker().clone()));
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
        let Slice { waiting, .. } = std::mem::take(&mut *self.lock());
        round_robin(waiting).for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, Slice> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// The first of each party, then the second of each, and so on.
fn round_robin<P: Eq + Hash, T>(waiting: Vec<(P, T)>) -> impl Iterator<Item = T> {
    let mut seen = HashMap::<P, usize>::new();
    let rank =
        |(party, one)| (*seen.entry(party).and_modify(|count| *count += 1).or_default(), one);
    let mut ranked: Vec<_> = waiting.into_iter().map(rank).collect();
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
}

//! One user's share of the adapter's memory and of its one thread. All strangers have one between them.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use baton_adapter::lock;
use opcua::types::StatusCode;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{sleep, sleep_until};

use crate::quotas::{IN_HAND, WAITING};
use crate::transport::messages::MOST_NODES;
use crate::transport::{Result, require};

/// What their requests may weigh until they are answered.
const OF_STRANGERS: usize = MOST_NODES / 4;
/// What the smallest request holds on to.
const LEAST_WEIGHT: usize = 100;
/// What the library takes to read a point, and to encode the answer.
const TIME_OF_A_WEIGHT: Duration = Duration::from_micros(2);
/// A token waits out this many times what it takes of the thread.
const OWED_BY_A_USER: u32 = 4;
/// And this many more for each other that is busy, so that all together take half of it.
const OWED_FOR_EACH: u32 = 2;
/// Sampling the items of all tokens takes a third.
const OWED_FOR_SAMPLING: u32 = 3;
/// Every client is a stranger at first, so they get half.
const OWED_BY_STRANGERS: u32 = 2;
/// What one who has been quiet may owe without waiting: enough for a read of a whole line.
const BURST: Duration = Duration::from_millis(600);
/// After a token has been refused what is within an equal share, that is kept free for it for so long.
const CLAIM_LASTS: Duration = Duration::from_secs(60);
/// Meanwhile one that is beyond its share has so long to take each answer.
const TIME_TO_GIVE_WAY: Duration = Duration::from_secs(1);

/// A write of up to so many bytes may be a stop, so it has a turn and room of its own.
pub const BRIEF_WRITE: usize = 4 << 10;
/// About what one takes of the thread.
const TIME_OF_A_WRITE: Duration = Duration::from_micros(100);
/// So many are taken, whatever room their user's other requests hold.
const SPARE_WRITES: usize = 1_024;

/// The bytes that a waiting request takes beside its own.
const BYTES_OF_A_WAIT: usize = 256;

/// The shares of all tokens.
#[derive(Default)]
pub struct Shares(Mutex<Vec<Weak<Share>>>);

pub struct Share {
    all: Arc<Shares>,
    size: usize,
    owed: u32,
    in_hand: Arc<Semaphore>,
    spare_writes: Arc<Semaphore>,
    waiting: Arc<Semaphore>,
    requests: Lane,
    /// It also pays for taking in requests, which must go on while those wait.
    writes: Lane,
    /// The weight that is kept free for it, and until when.
    claim: Mutex<(usize, Instant)>,
}

struct Lane {
    /// The user's connections queue here, so that having many brings it nothing.
    queue: Semaphore,
    busy_until: Mutex<Instant>,
}

impl Lane {
    fn new() -> Self {
        Self { queue: Semaphore::new(1), busy_until: Mutex::new(Instant::now()) }
    }

    async fn take_turn(&self) -> Option<SemaphorePermit<'_>> {
        let first = self.queue.acquire().await;
        let until = *lock(&self.busy_until);
        if until > Instant::now() {
            sleep_until(until.into()).await;
        }
        first.ok()
    }
}

impl Shares {
    pub fn add(self: &Arc<Self>) -> Arc<Share> {
        let share = Arc::new(Share::new(self.clone(), IN_HAND.most, OWED_BY_A_USER));
        let mut all = lock(&self.0);
        all.retain(|share| share.strong_count() > 0);
        all.push(Arc::downgrade(&share));
        share
    }

    fn beside(&self, share: &Share) -> Vec<Arc<Share>> {
        let others = |other: &Weak<Share>| other.upgrade().filter(|it| !std::ptr::eq(&**it, share));
        lock(&self.0).iter().filter_map(others).collect()
    }
}

impl Share {
    pub fn of_strangers() -> Self {
        Self::new(Arc::default(), OF_STRANGERS, OWED_BY_STRANGERS)
    }

    fn new(all: Arc<Shares>, size: usize, owed: u32) -> Self {
        let [in_hand, spare_writes, waiting] =
            [size, SPARE_WRITES, WAITING.most].map(|it| Arc::new(Semaphore::new(it)));
        let (requests, writes, claim) = (Lane::new(), Lane::new(), Mutex::new((0, Instant::now())));
        Self { all, size, owed, in_hand, spare_writes, waiting, requests, writes, claim }
    }

    /// Returns once the time that the user has taken is paid for.
    pub async fn wait_for_turn(&self) {
        self.take_turn().await;
    }

    /// The same, and the user's other connections wait until this is dropped.
    pub async fn take_turn(&self) -> Option<SemaphorePermit<'_>> {
        self.requests.take_turn().await
    }

    /// Whether that would return at once.
    pub fn has_turn(&self) -> bool {
        self.requests.queue.available_permits() > 0
            && *lock(&self.requests.busy_until) <= Instant::now()
    }

    /// Opens a chunk, whatever the user owes for its requests.
    pub async fn take_in<T>(&self, open: impl FnOnce() -> T) -> T {
        self.writes.take_turn().await;
        let (result, took) = timed(open);
        self.charge_to(&self.writes, took);
        result
    }

    /// Makes room for a request of so many bytes to wait for its turn.
    pub fn keep_waiting(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let kept = |share: &Self| WAITING.most - share.waiting.available_permits();
        let (bytes, others) = (bytes + BYTES_OF_A_WAIT, self.all.beside(self));
        (kept(self) + bytes <= WAITING.limit(others.iter().map(|it| kept(it)))).then_some(())?;
        self.waiting.clone().try_acquire_many_owned(bytes as u32).ok()
    }

    /// The same for a [brief write](BRIEF_WRITE), which waits only for the time of those before it.
    pub async fn wait_to_write(&self) {
        self.writes.take_turn().await;
        self.charge_to(&self.writes, TIME_OF_A_WRITE);
    }

    /// Makes room for a [brief write](BRIEF_WRITE).
    pub fn admit_write(&self, weight: usize) -> Result<OwnedSemaphorePermit> {
        self.spare_writes.clone().try_acquire_owned().or_else(|_| self.admit(weight))
    }

    /// Does work for the user, at its expense.
    pub fn spend<T>(&self, work: impl FnOnce() -> T) -> T {
        let (result, took) = timed(work);
        self.charge(took);
        result
    }

    /// Makes room for a request that is to be worked on, and weighs as much as reading so many points.
    pub fn admit(&self, weight: usize) -> Result<OwnedSemaphorePermit> {
        let room = self.take_room(weight.max(LEAST_WEIGHT))?;
        self.charge(TIME_OF_A_WEIGHT * weight as u32);
        Ok(room)
    }

    /// Makes room for a request that its connection serves before the next. A small one needs none,
    /// so a user can always sign in, publish and leave.
    pub fn hold(&self, weight: usize) -> Result<Option<OwnedSemaphorePermit>> {
        (weight > LEAST_WEIGHT).then(|| self.take_room(weight)).transpose()
    }

    /// Whether a client that has left an answer untaken for so long holds room that another has a claim to.
    pub fn has_overstayed(&self, waited: Duration) -> bool {
        if waited < TIME_TO_GIVE_WAY {
            return false;
        }
        let others = self.all.beside(self);
        let is_claimed = others.iter().any(|other| other.claim() > 0);
        is_claimed && self.weight_in_hand() > equal_share(&others)
    }

    /// Returns once that is so.
    pub async fn overstays(&self) {
        loop {
            sleep(TIME_TO_GIVE_WAY).await;
            if self.has_overstayed(TIME_TO_GIVE_WAY) {
                return;
            }
        }
    }

    /// Work that has begun cannot be taken back. So a refusal leaves a claim, and the room is there
    /// when the user asks again.
    fn take_room(&self, weight: usize) -> Result<OwnedSemaphorePermit> {
        require(weight <= self.size, StatusCode::BadTooManyOperations)?;
        let (others, wanted) = (self.all.beside(self), self.weight_in_hand() + weight);
        let share = equal_share(&others);
        let claimed =
            others.iter().map(|other| other.claim().min(share).max(other.weight_in_hand()));
        let unclaimed = IN_HAND.limit(claimed).max(IN_HAND.own).max(self.claim().min(share));
        if wanted > unclaimed.min(IN_HAND.limit(others.iter().map(|other| other.weight_in_hand())))
        {
            if wanted <= share {
                let claim = (wanted.max(self.claim()), Instant::now() + CLAIM_LASTS);
                *lock(&self.claim) = claim;
            }
            return Err(StatusCode::BadServerTooBusy);
        }
        let room = self.in_hand.clone().try_acquire_many_owned(weight as u32);
        room.or(Err(StatusCode::BadServerTooBusy))
    }

    fn claim(&self) -> usize {
        let (weight, until) = *lock(&self.claim);
        if Instant::now() < until { weight } else { 0 }
    }

    fn weight_in_hand(&self) -> usize {
        self.size - self.in_hand.available_permits()
    }

    fn charge(&self, time: Duration) {
        self.charge_to(&self.requests, time);
    }

    fn charge_to(&self, lane: &Lane, time: Duration) {
        let now = Instant::now();
        let rested = now.checked_sub(BURST).unwrap_or(now);
        let is_busy = |other: &&Arc<Self>| *lock(&other.requests.busy_until) > rested;
        let others = self.all.beside(self).iter().filter(is_busy).count() as u32;
        let mut until = lock(&lane.busy_until);
        *until = rested.max(*until) + time * (self.owed + OWED_FOR_EACH * others);
    }
}

fn equal_share(others: &[Arc<Share>]) -> usize {
    IN_HAND.equal_share(others.iter().map(|other| other.claim().max(other.weight_in_hand())))
}

/// How long a token waits after a sample that `took` so long, when those of all tokens take so long.
/// No other counts for more than its own, so one with few items is not slowed by those with many.
pub fn pause_after(took: Duration, all_took: &[Duration]) -> Duration {
    let together: Duration = all_took.iter().map(|&other| other.min(took)).sum();
    (took * OWED_BY_A_USER).max(together * OWED_FOR_SAMPLING)
}

/// By the processor's time and not the wall's, or a user would pay while the host ran something else.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, result) = (time(), work());
    (result, time() - began)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::weights::of_size;

    #[test]
    fn a_user_can_have_only_one_request_of_half_a_million_empty_values_and_still_small_ones() {
        let (share, large) = (Arc::<Shares>::default().add(), of_size(500_000, 500_000));
        let _first = share.hold(large).unwrap();
        assert_eq!(share.hold(large).err(), Some(StatusCode::BadServerTooBusy));
        let _rest = Vec::from_iter(std::iter::from_fn(|| share.admit(1).ok()));
        assert!(share.hold(of_size(200, 20)).is_ok());
    }

    #[test]
    fn a_lone_user_reads_a_whole_line_without_waiting_and_then_gets_a_quarter_of_the_thread() {
        let (share, work) = (Arc::<Shares>::default().add(), Duration::from_secs(60));
        *lock(&share.requests.busy_until) -= work;
        drop(share.admit(50_000).unwrap());
        assert!(*lock(&share.requests.busy_until) <= Instant::now());
        let began = Instant::now();
        share.charge(work);
        assert!(*lock(&share.requests.busy_until) + BURST >= began + 4 * work);
        assert_eq!(pause_after(work, &[work]), 4 * work);
    }

    #[tokio::test]
    async fn a_stop_has_its_turn_and_its_room_though_its_users_reads_have_taken_all() {
        let share = Arc::<Shares>::default().add();
        let _reads = Vec::from_iter(std::iter::from_fn(|| share.admit(1).ok()));
        share.charge(Duration::from_secs(600));
        tokio::select! {
            biased;
            () = share.wait_for_turn() => panic!("the reads are not paid for"),
            () = share.wait_to_write() => assert!(share.admit_write(1).is_ok()),
            () = sleep(Duration::from_secs(60)) => panic!("the stop waits for the reads"),
        }
    }

    #[test]
    fn a_user_does_not_pay_for_time_in_which_the_host_ran_something_else() {
        let away = Duration::from_millis(200);
        assert!(timed(|| std::thread::sleep(away)).1 < away / 2);
    }

    #[test]
    fn many_users_large_requests_are_refused_and_leave_room_for_anothers_small_ones() {
        let shares = Arc::<Shares>::default();
        let users = Vec::from_iter((0..32).map(|_| shares.add()));
        let held = Vec::from_iter(users.iter().flat_map(|user| user.admit(MOST_NODES)));
        assert_eq!(held.len(), 4);
        let _rest = Vec::from_iter(users.iter().flat_map(|user| user.admit(5000)));
        assert!(shares.add().admit(1000).is_ok());
    }

    #[test]
    fn a_user_that_was_refused_its_share_gets_it_though_greedy_ones_ask_again_first() {
        let shares = Arc::<Shares>::default();
        let (greedy, modest) = ([(); 4].map(|()| shares.add()), shares.add());
        let take_all = || {
            let all_of =
                |user: &Arc<Share>| Vec::from_iter(std::iter::from_fn(|| user.admit(1000).ok()));
            greedy.each_ref().map(all_of)
        };
        let held = take_all();
        assert_eq!(modest.admit(50_000).err(), Some(StatusCode::BadServerTooBusy));
        drop(held);
        let _held = take_all();
        assert!(modest.admit(50_000).is_ok());
    }

    #[tokio::test]
    async fn only_a_user_beyond_its_share_is_hurried_and_only_for_one_that_has_been_refused() {
        let shares = Arc::<Shares>::default();
        let [large, other, small, late] = [(); 4].map(|()| shares.add());
        let _held = [large.admit(130_000), other.admit(130_000), small.admit(40_000)];
        let is_hurried = async |user: &Share| {
            tokio::time::timeout(TIME_TO_GIVE_WAY * 3 / 2, user.overstays()).await.is_ok()
        };
        assert!(!is_hurried(&large).await);
        assert!(late.admit(50_000).is_err());
        assert_eq!(tokio::join!(is_hurried(&large), is_hurried(&small)), (true, false));
    }

    #[test]
    fn any_number_of_busy_users_take_less_than_half_the_thread() {
        const USERS: u32 = 32;
        let (shares, work) = (Arc::<Shares>::default(), Duration::from_secs(60));
        let users = Vec::from_iter((0..USERS).map(|_| shares.add()));
        for user in users.iter() {
            user.charge(work);
        }
        for user in &users {
            let before = *lock(&user.requests.busy_until);
            user.charge(work);
            assert!(*lock(&user.requests.busy_until) - before > 2 * USERS * work);
        }
        assert!(pause_after(work, &[work; USERS as usize]) > 2 * USERS * work);
        assert!(pause_after(Duration::from_micros(100), &[work; USERS as usize]) < crate::TICK);
    }
}

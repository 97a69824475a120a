//! The thread that checks and prepares a revision, so that neither plane waits for that.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use baton_files::disk::RevisionFile;
use baton_line::{Courier, CourierEffect, Message};
use baton_model::{
    Declined, Deed, Fate, Line, LocalTime, NodeId, Remembering, Signed, Succession, Transition,
};
use baton_os::memory::{apart, tidy_up};
use baton_os::threads::{self, Waker};
use baton_wire::Keyring;
use tokio::sync::{oneshot, watch};

use crate::node::{KeyWatch, Live, Node};
use crate::queue::{self, Merge};
use crate::transport::Transport;

/// What was parsed or prepared is kept for so long, since a change of nodes takes several revisions of one text.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// A node runs a revision even if its disk has not taken it after so long. Its next life can fetch it again.
const LONGEST_WAIT_FOR_DISK: Duration = Duration::from_millis(100);

/// A revision that has come from the log, under this number, or else from a peer.
pub struct Offer {
    pub signed: Arc<Signed>,
    pub logged: Option<u64>,
}

/// What has become of an offer: what the node needs to run it, if it is to.
pub struct Checked<T>(pub Offer, pub Option<Box<T>>);

impl<T> Merge for Checked<T> {
    fn merge(&mut self, next: Self) -> Option<Self> {
        Some(next)
    }
}

/// A plane's end of the thread.
pub struct Reviser<T> {
    jobs: Sender<Job>,
    pub checked: queue::Receiver<Checked<T>>,
}

enum Job {
    Take(Offer),
    /// It is about to be logged. The sender is dropped once it has been prepared.
    Foresee(Arc<Signed>, oneshot::Sender<()>),
}

impl<T: Send + 'static> Reviser<T> {
    /// `waker` is woken when an offer has been checked. `prepare` also gives as much of the new line as the node keeps.
    pub fn start(
        node: &Node,
        data: &Path,
        waker: &Waker,
        prepare: impl FnMut(Transition, &Signed) -> (T, Arc<Line>) + Send + 'static,
    ) -> io::Result<Self> {
        let ((jobs, to_do), (outbox, checked)) = (channel(), queue::to(waker));
        let running = match node.applied.as_ref().and_then(|it| it.deed()) {
            Some(deed) => Arc::new(deed.revision),
            None => node.file.clone(),
        };
        let worker = Worker {
            us: node.id,
            line: node.line.clone(),
            succession: Succession::starting_on(running, node.line.revision),
            keys: node.keys.clone(),
            key_watch: node.key_watch.clone(),
            fate: node.fate.clone(),
            prepare: Box::new(prepare),
            keeper: Keeper::start(data)?,
            foreseen: None,
        };
        // One that came from beside the line's file must outlast that directory.
        let kept = RevisionFile::new(data).load().map(Arc::new);
        if let Some(applied) = node.applied.as_ref().filter(|&it| Some(it) != kept.as_ref()) {
            worker.keeper.keep(applied);
        }
        threads::spawn("revisions", move || worker.run(&to_do, outbox))?;
        Ok(Self { jobs, checked })
    }

    pub fn offer(&self, offer: Offer) {
        self.send(Job::Take(offer));
    }

    /// Prepares a revision that may soon be offered, so that nothing need then wait. It changes nothing.
    pub fn foresee(&self, signed: Arc<Signed>) -> impl Future<Output = ()> + use<T> {
        let (done, is_done) = oneshot::channel();
        self.send(Job::Foresee(signed, done));
        async { _ = is_done.await }
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the thread lasts as long as the process");
    }
}

type Prepare<T> = dyn FnMut(Transition, &Signed) -> (T, Arc<Line>) + Send;

/// The thread's own.
struct Worker<T> {
    us: NodeId,
    /// The newest that the node has been given.
    line: Arc<Line>,
    succession: Succession,
    keys: Live<Keyring>,
    key_watch: KeyWatch,
    fate: watch::Sender<Fate>,
    prepare: Box<Prepare<T>>,
    keeper: Keeper,
    /// It leads on from the revision that `succession` has now.
    foreseen: Option<(Arc<Signed>, Ready<T>)>,
}

/// A revision to which the node can go on.
struct Ready<T> {
    deed: Deed,
    fate: Fate,
    /// Unless this process will not run it.
    prepared: Option<(T, Arc<Line>)>,
}

impl<T: Send> Worker<T> {
    fn run(mut self, jobs: &Receiver<Job>, mut outbox: queue::Sender<Checked<T>>) {
        while let Ok(first) = jobs.recv() {
            let (remembering, mut next) = (Remembering::up_to(2), Some(first));
            while let Some(job) = next {
                match job {
                    Job::Foresee(signed, _done) => {
                        self.foreseen = self.ready(&signed).map(|it| (signed, it));
                    }
                    Job::Take(offer) => {
                        let prepared = self.take(&offer.signed);
                        outbox.send(Checked(offer, prepared.map(Box::new)));
                        outbox.flush();
                    }
                }
                tidy_up();
                next = jobs.recv_timeout(KEPT_FOR).ok();
            }
            drop((remembering, self.foreseen.take()));
            tidy_up();
        }
    }

    fn take(&mut self, signed: &Arc<Signed>) -> Option<T> {
        let Ready { deed, fate, prepared } = self.ready(signed)?;
        self.succession.go_on_to(deed, &self.line);
        self.foreseen = None;
        self.keeper.keep(signed);
        if *self.fate.borrow() != Fate::Stays {
            return None;
        }
        self.fate.send_replace(fate);
        let (prepared, line) = prepared?;
        self.key_watch.follow(line.clone());
        self.line = line;
        Some(prepared)
    }

    fn ready(&mut self, signed: &Arc<Signed>) -> Option<Ready<T>> {
        if !signed.is_signed(|text, by| self.keys.load().verify_any_plant_key(text, by)) {
            tracing::error!(
                "a revision has come that the plant's key has not signed; it is ignored"
            );
            return None;
        }
        match self.foreseen.take_if(|it| it.0 == *signed) {
            Some((_, ready)) => Some(ready),
            None => self.make_ready(signed),
        }
    }

    fn make_ready(&mut self, signed: &Signed) -> Option<Ready<T>> {
        let (deed, succession, line) = (signed.deed()?, &self.succession, &*self.line);
        // This thread's heap is for what the node keeps.
        let transition = match in_the_background(|| succession.transition_to(&deed, line)) {
            Ok(transition) => transition,
            Err(Declined::Outdated) => return None,
            Err(why) => {
                tracing::warn!("this node does not run revision {}: {why}", deed.revision.number());
                return None;
            }
        };
        let fate = transition.old.fate_in(&transition.new, self.us);
        let is_run =
            *self.fate.borrow() == Fate::Stays && matches!(fate, Fate::Stays | Fate::Dismissed);
        Some(Ready { deed, fate, prepared: is_run.then(|| (self.prepare)(transition, signed)) })
    }
}

/// Does work [`apart`]. Many nodes of a machine may be at it, and clients must not queue behind them.
pub fn in_the_background<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    apart(|| {
        threads::give_way();
        work()
    })
}

/// Does all that a courier has due.
pub fn run_courier(
    courier: &mut Courier,
    now: LocalTime,
    transport: &mut Transport,
    mut offer: impl FnMut(Offer),
) {
    courier.handle_timeout(now);
    while let Some(effect) = courier.poll_effect() {
        match effect {
            CourierEffect::Send(to, parcel) => transport.send(now, to, &Message::Parcel(parcel)),
            CourierEffect::Offer(signed) => offer(Offer { signed, logged: None }),
        }
    }
}

/// The thread that saves revisions.
struct Keeper(Sender<(Arc<Signed>, Sender<()>)>);

impl Keeper {
    fn start(data: &Path) -> io::Result<Self> {
        let (file, (jobs, to_do)) = (RevisionFile::new(data), channel::<(Arc<Signed>, _)>());
        threads::spawn("revision-file", move || {
            for (signed, _done) in to_do {
                if let Err(error) = file.save(&signed) {
                    tracing::warn!(
                        "cannot keep the revision, so the next life must fetch it: {error}"
                    );
                }
            }
        })?;
        Ok(Self(jobs))
    }

    /// It waits a while for the disk.
    fn keep(&self, signed: &Arc<Signed>) {
        let (done, is_done) = channel();
        self.0.send((signed.clone(), done)).expect("the thread lasts as long as the process");
        _ = is_done.recv_timeout(LONGEST_WAIT_FOR_DISK);
    }
}

//! The thread that checks and prepares a revision, so that neither plane waits for that.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use baton_files::disk::RevisionFile;
use baton_line::{Courier, CourierEffect, Message};
use baton_model::{Declined, Fate, Line, LocalTime, Signed, Succession, Transition};
use baton_os::threads::{self, Waker};

use crate::node::Node;
use crate::queue::{self, Merge};
use crate::transport::Transport;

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
    offers: Sender<Offer>,
    pub checked: queue::Receiver<Checked<T>>,
}

impl<T: Send + 'static> Reviser<T> {
    /// `waker` is woken when an offer has been checked. `prepare` also gives as much of the new line as the node keeps.
    pub fn start(
        node: &Node,
        data: &Path,
        waker: &Waker,
        mut prepare: impl FnMut(Transition, &Signed) -> (T, Arc<Line>) + Send + 'static,
    ) -> io::Result<Self> {
        let ((offers, offered), (mut outbox, checked)) = (channel::<Offer>(), queue::to(waker));
        let (line, keys, keep) = (node.line.clone(), node.keys.clone(), keeper(data)?);
        let mut succession = match node.applied.as_ref().and_then(|it| it.deed()) {
            Some(deed) => Succession::starting_on(deed.revision, line.revision),
            None => Succession::starting_on(node.file.clone(), line.revision),
        };
        // One that came from beside the line's file must outlast that directory.
        let kept = RevisionFile::new(data).load().map(Arc::new);
        node.applied.iter().filter(|_| node.applied != kept).for_each(&keep);
        let mut check = move |Offer { signed, .. }: &Offer| {
            if !signed
                .is_signed(|text, signature| keys.load().verify_any_plant_key(text, signature))
            {
                tracing::error!(
                    "a revision has come that the plant's key has not signed; it is ignored"
                );
                return None;
            }
            let deed = signed.deed()?;
            let number = deed.revision.number();
            match succession.step(deed, &line) {
                Ok(transition) => return Some(transition),
                Err(Declined::Outdated) => {}
                Err(why) => tracing::warn!("this node does not run revision {number}: {why}"),
            }
            None
        };
        let (us, fate, key_watch) = (node.id, node.fate.clone(), node.key_watch.clone());
        threads::spawn("revisions", move || {
            for offer in offered {
                let prepared =
                    check(&offer).inspect(|_| keep(&offer.signed)).and_then(|transition| {
                        let ours = transition.old.fate_in(&transition.new, us);
                        if *fate.borrow() != Fate::Stays {
                            return None;
                        }
                        fate.send_replace(ours);
                        let (prepared, line) = matches!(ours, Fate::Stays | Fate::Dismissed)
                            .then(|| prepare(transition, &offer.signed))?;
                        key_watch.follow(line);
                        Some(prepared)
                    });
                outbox.send(Checked(offer, prepared.map(Box::new)));
                outbox.flush();
            }
        })?;
        Ok(Self { offers, checked })
    }

    pub fn offer(&self, offer: Offer) {
        self.offers.send(offer).expect("the thread lasts as long as the process");
    }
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

/// Gives what saves a revision, and waits a while for that.
fn keeper(data: &Path) -> io::Result<impl Fn(&Arc<Signed>) + use<>> {
    let (file, (jobs, to_do)) = (RevisionFile::new(data), channel::<(Arc<Signed>, Sender<()>)>());
    threads::spawn("revision-file", move || {
        for (signed, _done) in to_do {
            if let Err(error) = file.save(&signed) {
                tracing::warn!("cannot keep the revision, so the next life must fetch it: {error}");
            }
        }
    })?;
    Ok(move |signed: &Arc<Signed>| {
        let (done, is_done) = channel();
        jobs.send((signed.clone(), done)).expect("the thread lasts as long as the process");
        _ = is_done.recv_timeout(LONGEST_WAIT_FOR_DISK);
    })
}

//! What every part is lent for the length of one call: who and when we are, and the ways out.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{BootId, CopyId, Line, Now, Roster};

use super::effects::Effects;
use super::link::Link;
use super::peers::Peers;
use super::stamps::Stamps;
use super::survivor::{Reseed, Token};
use super::tickets::Tickets;
use crate::log::Log;
use crate::message::Part;
use crate::registers::Batch;
use crate::retry::Retry;
use crate::{Acted, Effect, Error, Standing, Ticket, Written};

/// It holds no value of any point, and leads to no part that does.
#[derive(Clone, Debug)]
pub(super) struct Context {
    pub line: Arc<Line>,
    pub me: CopyId,
    pub boot: BootId,
    /// The time of the input being handled.
    pub now: Now,
    /// Set only by [`CatchUp`](super::catch_up::CatchUp).
    pub standing: Standing,
    /// Set only by [`Survivor`](super::survivor::Survivor) and [`reseeds`](super::reseeds).
    pub token: Option<Token>,
    pub peers: Peers,
    pub stamps: Stamps,
    pub link: Link,
    pub log: Log,
    pub tickets: Tickets,
    pub effects: Effects,
}

impl Context {
    pub fn new(line: Arc<Line>, me: CopyId, boot: BootId, log: Log, now: Now) -> Self {
        Self {
            me,
            boot,
            now,
            standing: Standing::CatchingUp,
            token: None,
            peers: Peers::new(line.roster(), now.local),
            stamps: Stamps::new(&line),
            link: Link::new(line.roster(), boot),
            log,
            tickets: Tickets::default(),
            effects: Effects::default(),
            line,
        }
    }

    pub fn roster(&self) -> Roster {
        self.line.roster()
    }

    pub fn others(&self) -> impl Iterator<Item = CopyId> + Clone + use<> {
        let me = self.me;
        self.roster().copy_ids().filter(move |&copy| copy != me)
    }

    /// Whether this many other copies make a majority, with ourselves if `and_us`.
    pub fn is_majority(&self, others: usize, and_us: bool) -> bool {
        others + usize::from(and_us) >= self.roster().majority()
    }

    pub fn is_caught_up(&self) -> bool {
        self.standing > Standing::CatchingUp
    }

    pub fn is_surviving(&self) -> bool {
        self.token.is_some()
    }

    /// Whether we are a survivor from which copies with lost disks may start.
    pub fn is_seed(&self) -> bool {
        self.token.is_some_and(|token| token.reseed == Reseed::Announced)
    }

    pub fn uptime(&self) -> Duration {
        self.peers.uptime(self.now.local)
    }

    pub fn peers_in_reach(&self) -> impl Iterator<Item = (CopyId, Standing)> {
        self.peers.in_reach(self.now.local)
    }

    /// Whether something large is arriving. What we seem to lack is then most likely that.
    pub fn is_receiving(&self) -> bool {
        self.others().any(|peer| self.link.is_receiving(self.now.local, peer))
    }

    pub fn broadcast(&mut self, part: &Part) {
        self.others().for_each(|peer| self.link.send(peer, part.clone()));
    }

    /// Tells these peers the gateways' times, if a batch bears on orders.
    pub fn send_times(&mut self, batch: &Batch, to: impl Iterator<Item = CopyId>) {
        let times = self.stamps.with_batch(self.now.local, batch);
        if !times.is_empty() {
            to.for_each(|peer| self.link.send(peer, Part::Times(times.clone())));
        }
    }

    /// A timer for a question that we are about to ask.
    pub fn begin_retry(&mut self, delay: Duration) -> Retry {
        let retry = Retry::after(self.now.local, delay);
        self.link.wake_at(retry.at());
        retry
    }

    pub fn answer_write(&mut self, ticket: Ticket, answer: Result<Written, Error>) {
        if self.tickets.close(ticket) {
            self.effects.push(Effect::Written(ticket, answer));
        }
    }

    pub fn answer_action(&mut self, ticket: Ticket, answer: Result<Acted, Error>) {
        if self.tickets.close(ticket) {
            self.effects.push(Effect::Acted(ticket, answer));
        }
    }
}

//! Where the parts of one machine leave their effects and their deadlines.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{
    BootId, Epoch, GatewayId, Line, LocalTime, NodeId, Roster, Stamp, Takeover, Timing,
};

use crate::certificate::Statement;
use crate::lives::Lives;
use crate::round_trips::RoundTrips;
use crate::{Effect, Event, Message, Notary, Signature};

/// What every part of a machine needs: who it is, the line's rules, and a way to act.
pub(crate) struct Outbox {
    pub line_name: String,
    pub roster: Roster,
    pub timing: Timing,
    pub takeover: Takeover,
    pub boot: BootId,
    pub notary: Box<dyn Notary>,
    /// When the machine next has something to do.
    pub deadline: LocalTime,
    /// No question is repeated sooner than this. Only a copy sets it.
    pub least_retry: Duration,
    pub round_trips: RoundTrips,
    pub lives: Lives,
    me: NodeId,
    effects: VecDeque<Effect>,
    to_self: VecDeque<Message>,
}

impl Outbox {
    pub fn new(line: &Line, me: NodeId, boot: BootId, notary: Box<dyn Notary>) -> Self {
        Self {
            line_name: line.name.clone(),
            roster: line.roster(),
            timing: line.timing,
            takeover: line.takeover,
            boot,
            notary,
            deadline: LocalTime::default(),
            least_retry: Duration::ZERO,
            round_trips: RoundTrips::default(),
            lives: Lives::new(boot),
            me,
            effects: VecDeque::new(),
            to_self: VecDeque::new(),
        }
    }

    /// A copy is one of its own voters, and asks itself as it asks the others. After a stall it reads
    /// a question's repeats all at once, and one answer serves them all.
    pub fn send(&mut self, to: impl Into<NodeId>, message: Message) {
        match to.into() {
            to if to == self.me => self.to_self.push_back(message),
            to => {
                let effect = Effect::Send(to, message);
                if !self.effects.contains(&effect) {
                    self.effects.push_back(effect);
                }
            }
        }
    }

    /// Asks a gateway whether it hears us.
    pub fn probe(&mut self, now: LocalTime, gateway: GatewayId) {
        self.round_trips.note_probe(now);
        self.send(gateway, Message::Probe(self.stamp(now)));
    }

    pub fn save(&mut self, epoch: Epoch) {
        self.effects.push_back(Effect::Save(epoch));
    }

    pub fn tell(&mut self, event: Event) {
        self.effects.push_back(Effect::Event(event));
    }

    pub fn wake_at(&mut self, time: LocalTime) {
        self.deadline = self.deadline.min(time);
    }

    /// Whether `timer` has run out, in which case it is set to run again. Either way we wake for it.
    pub fn fires(&mut self, now: LocalTime, timer: &mut LocalTime, again: Duration) -> bool {
        let due = now >= *timer;
        if due {
            *timer = now + again.max(self.least_retry);
        }
        self.wake_at(*timer);
        due
    }

    pub fn stamp(&self, now: LocalTime) -> Stamp {
        Stamp::new(self.boot, now)
    }

    pub fn sign(&self, statement: &impl Statement) -> Signature {
        self.notary.sign(&statement.text())
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn pop_to_self(&mut self) -> Option<Message> {
        self.to_self.pop_front()
    }
}

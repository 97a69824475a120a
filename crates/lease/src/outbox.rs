//! Where the parts of one machine leave their effects and their deadlines.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{
    BootId, Epoch, GatewayId, Line, LocalTime, NodeId, Roster, Stamp, Takeover, Timing,
};
use baton_wire::{Heartbeat, LinkTable, Spacer};

use crate::certificate::Statement;
use crate::lives::Lives;
use crate::message::Kind;
use crate::{Effect, Event, Message, Notary, Signature};

/// What every part of a machine needs: who it is, the line's rules, and a way to act.
pub(crate) struct Outbox {
    pub line_name: String,
    pub roster: Roster,
    pub timing: Timing,
    pub takeover: Takeover,
    pub has_pairs: bool,
    pub boot: BootId,
    pub notary: Box<dyn Notary>,
    /// When the machine next has something to do.
    pub deadline: LocalTime,
    /// No question is repeated sooner than this. Only a copy sets it.
    pub least_retry: Duration,
    /// What a copy knows of its links.
    pub links: LinkTable,
    /// When the first probe left, of those since the last answer from anybody.
    pub probed_at: Option<LocalTime>,
    pub lives: Lives,
    me: NodeId,
    /// As of the last input.
    now: LocalTime,
    spacer: Spacer<(NodeId, Kind), Effect>,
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
            has_pairs: line.pairs().next().is_some(),
            boot,
            notary,
            deadline: LocalTime::default(),
            least_retry: Duration::ZERO,
            links: LinkTable::default(),
            probed_at: None,
            lives: Lives::new(boot, line.roster().voters.number),
            me,
            now: LocalTime::default(),
            spacer: Spacer::default(),
            effects: VecDeque::new(),
            to_self: VecDeque::new(),
        }
    }

    /// A copy is one of its own voters, and asks itself as it asks the others. After a stall it reads
    /// a question's repeats all at once, and one answer serves them all.
    pub fn send(&mut self, to: impl Into<NodeId>, message: Message) {
        match to.into() {
            to if to == self.me => self.to_self.push_back(message),
            to if !self.roster.has(to) => {}
            to => {
                self.effects.retain(|it| !matches!(it, Effect::Send(other, older) if *other == to && message.updates(older)));
                match (message.kind_of_answer(), Effect::Send(to, message)) {
                    (_, effect) if self.effects.contains(&effect) => {}
                    (None, effect) => self.effects.push_back(effect),
                    (Some(kind), effect) => {
                        self.effects.extend(self.spacer.offer(self.now, (to, kind), effect))
                    }
                }
            }
        }
    }

    /// Call this before each input. It sends the answers that have waited for their turn.
    pub fn advance(&mut self, now: LocalTime) {
        self.now = now;
        self.effects.extend(std::iter::from_fn(|| self.spacer.poll(now)));
    }

    /// The [deadline](Self::deadline), or an answer's turn if that is sooner.
    pub fn wakes_at(&self) -> LocalTime {
        self.spacer.deadline().map_or(self.deadline, |turn| turn.min(self.deadline))
    }

    /// Sends a question whose answer will name the time of its sending.
    pub fn ask(
        &mut self,
        now: LocalTime,
        to: impl Into<NodeId>,
        question: impl FnOnce(Stamp) -> Message,
    ) {
        let to = to.into();
        if to != self.me && self.roster.has(to) {
            self.links.link_mut(to).note_question(now);
        }
        self.send(to, question(self.stamp(now)));
    }

    /// Takes any message, for what it shows of its link.
    pub fn hear(&mut self, now: LocalTime, from: NodeId, message: &Message) {
        if from == self.me {
            return;
        }
        if let &(Message::Pong(heartbeat) | Message::Resting(heartbeat, _)) = message {
            self.links.note_heartbeat(now, self.boot, from, heartbeat);
        }
        let link = self.links.link_mut(from);
        link.note_message(now);
        if let Some(took) = message.answers().and_then(|sent| sent.age(self.boot, now)) {
            link.note_answer(now, now - took);
            self.probed_at = None;
        }
    }

    pub fn answer_heartbeat(&mut self, from: NodeId, heartbeat: Heartbeat) {
        self.links.hear_heartbeat(heartbeat);
        self.send(from, Message::Pong(heartbeat));
    }

    /// Asks a gateway whether it hears us.
    pub fn probe(&mut self, now: LocalTime, gateway: GatewayId) {
        self.probed_at.get_or_insert(now);
        self.ask(now, gateway, Message::Probe);
    }

    /// What the network takes just now, at the least.
    pub fn round_trip(&self, now: LocalTime) -> Duration {
        self.links.present_round_trip(now - self.timing.lease).unwrap_or_default()
    }

    /// How long the quickest majority takes to answer us, of the copies that have lately been heard.
    pub fn majority_round_trip(&self, now: LocalTime) -> Duration {
        let answer = |copy: baton_model::CopyId| {
            let link = self.links.link(copy);
            let took = if link.heard_at() > Some(now - self.timing.lease) {
                link.round_trip()
            } else {
                None
            };
            Some((copy, if self.me == copy.into() { Duration::ZERO } else { took? }))
        };
        let answers = self.roster.voters.all().iter().filter_map(answer);
        self.roster
            .voters
            .lowest_of_a_majority(answers.clone())
            .or(answers.map(|it| it.1).max())
            .unwrap_or_default()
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

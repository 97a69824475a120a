//! The other copies: how their links stand, what they last said, and the way to each.
//!
//! A link that is late is probed, both directly and through each other copy in turn. That makes the others ask too, so all
//! come to suspect a dead leader at once. If only the link has failed, one way or both, the probe is answered, and
//! every message then takes that detour as well.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{BootId, Copies, CopyId, LocalTime, Roster, Stamp};
use baton_wire::{HEARTBEAT, Health, LinkTable, MOST_PATIENCE};

use crate::entry::size_of;
use crate::message::{Body, Echo, Message, News, ROOM, Route, Topic};
use crate::node::{CYCLE, TERM_OF_GRACE};
use crate::pace::Pace;
use crate::timer::{Repeat, Timer};
use crate::{Effect, Subject};

/// A few very late answers leave a link's timeout long for seconds, in which a request could not be repeated in time.
const LONGEST_TIMEOUT: Duration = Duration::from_millis(400);

const ELECTION_TIMEOUT: Duration = Duration::from_millis(50);

/// One life of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub copy: CopyId,
    pub boot: BootId,
}

#[derive(Clone, Debug, Default)]
struct Peer {
    boot: Option<BootId>,
    /// The life that gave the last answer, and when we had asked.
    answered_by: Option<(BootId, LocalTime)>,
    /// The furthest that any of its lives has been heard to come.
    news: News,
    /// By any route.
    heard_at: Option<LocalTime>,
    /// When we first asked it something, if it has been silent on every route since.
    silent_since: Option<LocalTime>,
    /// While its link is late.
    probe: Option<Repeat>,
    probes: usize,
    /// Its question, if that came straight from it and is still to be answered.
    echo: Option<Echo>,
    /// The copies through which a question of its own came that is still to be answered.
    asked_through: Copies,
    /// The last copy that passed on anything of its own, and when.
    heard_through: Option<(CopyId, LocalTime)>,
}

#[derive(Clone, Debug)]
struct Letter {
    to: CopyId,
    body: Body,
    is_question: bool,
    is_probe: bool,
    goes_round: bool,
    is_quiet: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Peers {
    me: Life,
    roster: Roster,
    links: LinkTable,
    pub pace: Pace,
    peers: Vec<Peer>,
    letters: Vec<Letter>,
    relayed: Vec<(CopyId, Message)>,
}

impl Peers {
    pub fn new(me: Life, roster: Roster) -> Self {
        let peers = vec![Peer::default(); Roster::MOST_COPIES];
        let (letters, relayed) = Default::default();
        Self {
            me,
            roster,
            links: LinkTable::default(),
            pace: Pace::new(me.copy),
            peers,
            letters,
            relayed,
        }
    }

    /// Forgets all that the copies which have `gone` said, since their seats may be taken again.
    pub fn revise(&mut self, roster: Roster, gone: Copies) {
        self.roster = roster;
        for copy in gone.iter() {
            (self.peers[copy.index()], *self.links.link_mut(copy)) = Default::default();
        }
    }

    pub fn others(&self) -> impl Iterator<Item = CopyId> + Clone + use<> {
        let me = self.me.copy;
        self.roster.copy_ids().filter(move |&copy| copy != me)
    }

    pub fn links(&self) -> &LinkTable {
        &self.links
    }

    /// Its present life, as far as we can tell. Boot ids have no order, so a recent answer counts for more than the
    /// last message, which may be a late one of an earlier life.
    pub fn boot(&self, now: LocalTime, copy: CopyId) -> Option<BootId> {
        let peer = &self.peers[copy.index()];
        peer.answered_by.filter(|it| now - it.1 < HEARTBEAT * 2).map(|it| it.0).or(peer.boot)
    }

    /// Whether a life that we had heard by that time has ended. Any message of another life may be a late one of an
    /// earlier life, but not the answer to a question that we asked afterwards.
    pub fn has_ended(&self, life: Life, heard_by: LocalTime) -> bool {
        self.peers[life.copy.index()]
            .answered_by
            .is_some_and(|(boot, asked)| boot != life.boot && asked > heard_by)
    }

    pub fn news(&self, copy: CopyId) -> News {
        self.peers[copy.index()].news
    }

    pub fn heard_at(&self, copy: CopyId) -> Option<LocalTime> {
        self.peers[copy.index()].heard_at
    }

    /// It doubles while nothing is answered. The silence may be a queue, which each repeat and its answer would lengthen.
    pub fn timeout(&self, copy: CopyId) -> Duration {
        let (link, peer) = (self.links.link(copy), &self.peers[copy.index()]);
        let unanswered_since =
            link.late_since().max(link.late_since().and(peer.heard_through.map(|it| it.1)));
        let silence = link
            .asked_at()
            .zip(unanswered_since)
            .map(|(last, first)| (last - first).min(HEARTBEAT));
        let usual = link.prompt_timeout();
        let most = (self.pace.round_trip() * 2).clamp(LONGEST_TIMEOUT, TERM_OF_GRACE);
        let least = if self.only_delays() { (usual * 2).max(CYCLE) } else { usual };
        least.max(silence.unwrap_or_default()).min(most)
    }

    /// Whether the network is narrow, or has a queue, so that a late answer is almost surely in a queue.
    pub fn only_delays(&self) -> bool {
        self.pace.pacer.room.is_narrow || self.pace.has_queue()
    }

    pub fn least_timeout(&self) -> Duration {
        self.others().map(|copy| self.timeout(copy)).min().unwrap_or(LONGEST_TIMEOUT)
    }

    /// An election's messages are small and everything waits for them, so they are repeated sooner, but not into a queue.
    pub fn election_timeout(&self) -> Duration {
        let most = if self.only_delays() {
            TERM_OF_GRACE
        } else {
            ELECTION_TIMEOUT.max(self.pace.round_trip())
        };
        self.least_timeout().min(most)
    }

    /// How long a rival of that copy leaves it, when it may be about to show itself as a candidate or a leader.
    pub fn courtesy(&self, copy: CopyId) -> Duration {
        (self.timeout(copy) * 2).min(HEARTBEAT)
    }

    pub fn is_suspect(&self, now: LocalTime, copy: CopyId) -> bool {
        // Every turn asks this several times, and a verdict takes far longer than to see that none is needed.
        self.links.link(copy).late_since().is_some()
            && !self.links.lateness(copy).is_zero()
            && self.links.health(now, copy) >= Health::Suspect
            && (!self.only_delays() || self.links.lateness(copy) >= MOST_PATIENCE / 2)
    }

    /// Whether nothing has come straight from it for a while, but a spell of loss could still explain that.
    pub fn is_just_cut(&self, now: LocalTime, copy: CopyId) -> bool {
        self.links.link(copy).heard_at().is_some_and(|at| at < now && now - at < TERM_OF_GRACE)
    }

    /// Whether its link is suspect, and it has not been heard by a detour either.
    pub fn is_lost(&self, timer: &Timer, copy: CopyId) -> bool {
        let now = timer.now.local;
        self.peers[copy.index()].silent_since.is_some_and(|since| {
            self.is_suspect(now, copy)
                && timer.has_come(since + self.links.link(copy).patience(now) / 2)
        })
    }

    /// Whether all that comes from it is old, though another copy's answers no longer are. It may be long dead, and
    /// its messages still draining from a queue.
    pub fn only_straggles(&self, now: LocalTime, copy: CopyId) -> bool {
        let (link, detour) = (self.links.link(copy), self.peers[copy.index()].heard_through);
        let is_overtaken = |asked: LocalTime| {
            self.others().any(|it| self.links.link(it).answered() > Some(asked + TERM_OF_GRACE * 2))
        };
        link.latest_round_trip() > TERM_OF_GRACE
            && detour.is_none_or(|it| now - it.1 > TERM_OF_GRACE)
            && link.answered().is_some_and(is_overtaken)
    }

    /// Sends something that needs no answer at once.
    pub fn send(&mut self, to: CopyId, body: Body) {
        self.letters.push(Letter {
            to,
            body,
            is_question: false,
            is_probe: false,
            goes_round: false,
            is_quiet: false,
        });
    }

    /// Sends something that is not worth waking its recipient.
    pub fn post(&mut self, to: CopyId, body: Body) {
        self.letters.push(Letter {
            to,
            body,
            is_question: false,
            is_probe: false,
            goes_round: false,
            is_quiet: true,
        });
    }

    /// Whether its link is so quick and sound that a datagram costs less than a wake-up, and needs no detour.
    pub fn is_near(&self, now: LocalTime, copy: CopyId) -> bool {
        self.pace.round_trip().is_zero()
            && !self.links.link(copy).is_lossy(now)
            && !self.is_suspect(now, copy)
    }

    /// A message that goes straight to its recipient, and neither asks nor answers.
    pub fn message(&self, now: LocalTime, news: News, body: Body) -> Message {
        Message {
            sent: Stamp::new(self.me.boot, now),
            is_question: false,
            echo: None,
            route: Route::Direct,
            news,
            body,
            is_quiet: false,
        }
    }

    /// The same for something that may be large, and then takes only one way: through another copy if it `goes_round`.
    pub fn carry(&mut self, to: CopyId, body: Body, goes_round: bool) {
        self.send(to, body);
        self.letters.last_mut().expect("it has just been written").goes_round = goes_round;
    }

    /// Sends something that is answered at once, if only by a [`Body::Ping`].
    pub fn ask(&mut self, to: CopyId, body: Body) {
        self.letters.push(Letter {
            to,
            body,
            is_question: true,
            is_probe: false,
            goes_round: false,
            is_quiet: false,
        });
    }

    /// Takes a message. Returns it with its author, unless it is for another copy or makes no sense.
    pub fn receive(
        &mut self,
        now: LocalTime,
        from: CopyId,
        message: Message,
    ) -> Option<(Life, News, Body)> {
        let hop = Life { copy: from, boot: message.sent.boot() };
        let is_peer = |copy| self.others().any(|other| other == copy);
        let is_sound = match message.route {
            Route::Direct => true,
            Route::For(third) | Route::From(third, _) => is_peer(third) && third != from,
        };
        if !is_sound || !is_peer(from) {
            return None;
        }
        self.hear(now, hop);
        let link = self.links.link_mut(from);
        match message.echo.and_then(|echo| Some((echo.last.age(self.me.boot, now)?, echo.count))) {
            Some((age, count)) => {
                link.note_answers(now, now - age, count.into());
                self.pace.note_answer(now, from, age);
                let known = &mut self.peers[from.index()].answered_by;
                *known = known.filter(|it| it.1 > now - age).or(Some((hop.boot, now - age)));
            }
            None => link.note_message(now),
        }
        if message.is_question {
            let echo =
                self.peers[from.index()].echo.get_or_insert(Echo { last: message.sent, count: 1 });
            let is_another = std::mem::replace(&mut echo.last, message.sent) != message.sent;
            echo.count = echo.count.saturating_add(is_another.into());
        }
        let author = match message.route {
            Route::Direct => hop,
            Route::For(to) => {
                let route = Route::From(from, hop.boot);
                self.relayed.push((to, Message { route, ..message }));
                return None;
            }
            Route::From(copy, boot) => {
                self.hear(now, Life { copy, boot });
                self.peers[copy.index()].heard_through = Some((from, now));
                if message.is_question {
                    self.peers[copy.index()].asked_through.insert(from);
                }
                Life { copy, boot }
            }
        };
        let known = &mut self.peers[author.copy.index()].news;
        let order = |news: &News| (news.open.branch(), news.committed.index(), news.open);
        *known = std::cmp::max_by_key(*known, message.news, order);
        Some((author, message.news, message.body))
    }

    fn hear(&mut self, now: LocalTime, Life { copy, boot }: Life) {
        let peer = &mut self.peers[copy.index()];
        (peer.heard_at, peer.silent_since) = (Some(now), None);
        if peer.boot.replace(boot) != Some(boot) {
            self.links.link_mut(copy).forget_questions();
        }
    }

    /// Sends all that has been written, the answers that are still owed, and the heartbeats that are due.
    pub fn flush(&mut self, timer: &Timer, news: News, effects: &mut VecDeque<Effect>) {
        let now = timer.now.local;
        for copy in self.others() {
            self.probe(timer, copy);
            let is_due = timer.has_come(self.next_heartbeat(copy));
            let is_owed = !self.peers[copy.index()].asked_through.is_empty();
            match self.letters.iter_mut().find(|it| it.to == copy && subject(&it.body).is_none()) {
                Some(letter) => letter.is_question |= is_due,
                None if is_due => self.ask(copy, Body::Ping),
                None if is_owed => self.send(copy, Body::Ping),
                None => {}
            }
        }
        let sent = Stamp::new(self.me.boot, now);
        self.letters.retain(|it| self.roster.has(it.to));
        for letter in std::mem::take(&mut self.letters) {
            let Letter { is_question, is_quiet, .. } = letter;
            let detours = self.detours(timer, &letter);
            let is_needless = match letter.is_probe {
                true => {
                    self.links.link(letter.to).asked_at() > Some(now - self.timeout(letter.to) / 2)
                }
                false => !detours.is_empty() && subject(&letter.body).is_some(),
            };
            let message = Message { is_question, is_quiet, ..self.message(now, news, letter.body) };
            for through in detours.iter() {
                let message = Message { route: Route::For(letter.to), ..message.clone() };
                self.emit(now, through, message, effects);
            }
            if !is_needless {
                self.emit(now, letter.to, message, effects);
            }
        }
        for (to, message) in std::mem::take(&mut self.relayed) {
            self.emit(now, to, Message { sent, ..message }, effects);
        }
        for copy in self.others() {
            self.peers[copy.index()].asked_through = Copies::default();
            if self.peers[copy.index()].echo.is_some() {
                self.emit(now, copy, self.message(now, news, Body::Ping), effects);
            }
            let link = self.links.link(copy);
            timer.has_come(self.next_heartbeat(copy));
            if link.late_since().is_some() {
                let timeout = self.probe_timeout(timer, copy);
                let probe = self.peers[copy.index()].probe.get_or_insert(Repeat::begun(timer));
                probe.poll(timer, timeout);
            }
        }
    }

    /// A copy's surveys come about as often, and need no heartbeat just before each.
    fn next_heartbeat(&self, copy: CopyId) -> LocalTime {
        self.links.link(copy).asked_at().map(|at| at + HEARTBEAT + CYCLE / 4).unwrap_or_default()
    }

    /// Otherwise a lost heartbeat would count as a lateness of 300 ms, and make the link as patient as it can be.
    fn probe(&mut self, timer: &Timer, to: CopyId) {
        if self.peers[to.index()].probe.is_none() {
            return;
        }
        let timeout = self.probe_timeout(timer, to);
        let (link, probe) = (self.links.link(to), &mut self.peers[to.index()].probe);
        probe.take_if(|_| link.late_since().is_none());
        if probe.as_mut().and_then(|it| it.poll(timer, timeout)).is_some() {
            self.peers[to.index()].probes += 1;
            self.letters.push(Letter {
                to,
                body: Body::Ping,
                is_question: true,
                is_probe: true,
                goes_round: false,
                is_quiet: false,
            });
        }
    }

    /// Once its link is suspect, a probe is answered by a detour or not at all. There is no hurry when we know which.
    fn probe_timeout(&self, timer: &Timer, copy: CopyId) -> Duration {
        let timeout = self.timeout(copy);
        if !self.is_suspect(timer.now.local, copy) {
            return timeout;
        }
        match self.peers[copy.index()].silent_since {
            None => HEARTBEAT * 2,
            Some(_) if self.is_lost(timer, copy) => {
                (timeout * 4).clamp(CYCLE, HEARTBEAT).max(timeout)
            }
            // What was asked last has taken the detour too.
            Some(since) if !timer.has_come(since + self.least_timeout() * 5 / 2) => HEARTBEAT * 2,
            Some(_) => self.least_timeout() * 2,
        }
    }

    /// Each hop is a question that may itself be lost. Through all at once, they would breed on a lossy network.
    fn detours(&self, timer: &Timer, letter: &Letter) -> Copies {
        let (now, peer) = (timer.now.local, &self.peers[letter.to.index()]);
        if !peer.asked_through.is_empty() && subject(&letter.body).is_none() {
            return peer.asked_through;
        }
        let link = self.links.link(letter.to);
        let is_cut = match subject(&letter.body) {
            Some(_) => letter.goes_round,
            None => self.is_suspect(now, letter.to) && !self.is_lost(timer, letter.to),
        };
        let is_unusually_late =
            link.late_since().is_some_and(|it| now - it >= link.patience(now) / 3);
        // Behind a queue every link is late, and a detour passes that queue twice.
        let may_be_queued = self.pace.has_queue()
            || self.only_delays()
                && link.late_since().is_none_or(|it| now - it < MOST_PATIENCE / 2);
        if may_be_queued && !letter.goes_round || !(is_cut || letter.is_probe && is_unusually_late)
        {
            return Copies::default();
        }
        let usable = self.others().filter(|&it| it != letter.to && !self.is_suspect(now, it));
        let proven = usable
            .clone()
            .find(|&it| !letter.is_probe && peer.heard_through.is_some_and(|by| by.0 == it));
        proven
            .or_else(|| usable.clone().nth(peer.probes % usable.count().max(1)))
            .into_iter()
            .collect()
    }

    fn emit(
        &mut self,
        now: LocalTime,
        to: CopyId,
        message: Message,
        effects: &mut VecDeque<Effect>,
    ) {
        // A large message takes a time of its own, which says nothing of the link.
        if let Some(topic) = subject(&message.body) {
            let message = Message { is_question: false, echo: None, ..message };
            return effects.push_back(Effect::Carry(to, Subject(message.route, topic), message));
        }
        let peer = &mut self.peers[to.index()];
        if message.is_question {
            peer.silent_since.get_or_insert(now);
            self.links.link_mut(to).note_question(now);
        }
        // Questions and answers time the link, so neither may lie unread.
        let is_quiet = message.is_quiet && !message.is_question && peer.echo.is_none();
        effects
            .push_back(Effect::Send(to, Message { echo: peer.echo.take(), is_quiet, ..message }));
    }
}

/// What a body is about, if it needs more than one datagram.
fn subject(body: &Body) -> Option<Topic> {
    match body {
        Body::Large(id, Some(_)) => Some(Topic::Request(id.serial)),
        Body::Entries(it) => {
            let mut sizes = it.entries.iter().scan(0, |sum, entry| {
                *sum += size_of(entry);
                Some(*sum)
            });
            let theirs = it.snapshot.as_ref().map_or(it.after, |it| it.0);
            (it.snapshot.is_some() || sizes.any(|sum| sum > ROOM))
                .then_some(Topic::Entries(theirs, it.for_view))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a link seems lossy once it has been asked two questions, and has answered those that arrived.
    fn seems_lossy(arrivals: [bool; 2]) -> bool {
        let (a, b, mut effects) = (CopyId(0), CopyId(1), VecDeque::new());
        let [mut ours, mut theirs] =
            [a, b].map(|copy| Peers::new(Life { copy, boot: BootId(1) }, Roster::of(3, 1)));
        let mut say = |peers: &mut Peers, now, to, is_question| {
            let message =
                Message { is_question, ..peers.message(now, News::default(), Body::Ping) };
            peers.emit(now, to, message, &mut effects);
            let Some(Effect::Send(_, message)) = effects.pop_back() else { unreachable!() };
            message
        };
        let mut now = LocalTime::default();
        ours.receive(now, b, say(&mut theirs, now, a, false));
        for arrives in arrivals {
            now = now + Duration::from_millis(1);
            let question = say(&mut ours, now, b, true);
            if arrives {
                theirs.receive(now, a, question);
            }
        }
        ours.receive(now, b, say(&mut theirs, now, a, false));
        ours.links().link(b).is_lossy(now)
    }

    #[test]
    fn questions_that_are_read_together_and_get_one_answer_are_not_taken_for_lost() {
        assert!(!seems_lossy([true, true]));
        assert!(seems_lossy([false, true]));
    }
}

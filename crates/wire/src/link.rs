//! One node's side of its link with one other, on one plane.
//!
//! A session's keys come from the secret that the two nodes share and from a challenge of each.
//! A node takes a session only on terms that echo its open challenge, and then opens a new one. So
//! no key is used in two sessions, whatever is replayed and whoever restarts, and neither nonces
//! nor replay windows need a disk.
//!
//! Sessions are agreed when a process starts and never expire, so nobody waits for one at a
//! takeover. They are agreed anew when both ends have a newer edition of keys.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{BootId, LocalTime, Network, NodeId, Release};
use ring::hmac;

use crate::greeting::{Challenge, Greeting, Step, Terms, is_greeting};
use crate::keyring::SharedSecrets;
use crate::keys::derive;
use crate::probes::{Probe, Trial};
use crate::session::{Flags, MAX_FRAGMENT, Opened, Session, SessionKey};
use crate::silence::Silence;
use crate::{Datagram, Dropped, Likeness, Obstacle, Plane, Port};

/// How often we greet a peer that is not known to share our session.
const HELLO_EVERY: Duration = Duration::from_millis(500);

/// How often traffic may make us greet a peer. It bounds what a forger can make us send.
const HELLO_AT_MOST_EVERY: Duration = Duration::from_millis(20);

/// A hello that comes again this soon after its answer is a replay: the peer itself waits twice as long.
const ANSWER_LASTS: Duration = Duration::from_millis(10);

/// The networks take turns only with a stream that is this dense, so that one loss is soon made good and noticed.
const TURNS_WITHIN: Duration = Duration::from_millis(500);

/// What a node knows of its link with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    /// No session has been agreed yet.
    Greeting,
    /// The peer answers, but its configuration is not ours, so the two do not talk.
    OtherConfiguration,
    /// The peer answers, but its release or ours cannot speak the line's protocol.
    OtherRelease,
    /// A session was agreed. The peer may have died since.
    Open,
}

/// What all the links of one endpoint have in common.
#[derive(Clone, Copy)]
pub(crate) struct Local {
    pub node: NodeId,
    pub boot: BootId,
    pub plane: Plane,
    pub likeness: Likeness,
}

impl Local {
    /// An answer proves a port both ways, so one end tries it: a copy, or the earlier of two gateways. A copy's lease
    /// ports are left to the lease's own heartbeats, which also time them.
    pub fn ports_to_try(&self, peer: NodeId) -> &'static [Port] {
        match (self.plane, self.node, peer) {
            (Plane::Points, NodeId::Copy(_), _) => &[Port::Main, Port::Quiet],
            (Plane::Lease, NodeId::Gateway(us), NodeId::Gateway(it)) if us < it => &[Port::Main],
            _ => &[],
        }
    }
}

pub(crate) struct Link {
    us: Local,
    peer: NodeId,
    /// From the peer's last greeting that cannot have been a replay.
    met: Option<Likeness>,
    shared: SharedSecrets,
    theirs: Vec<(u32, crate::NodePublic)>,
    /// For the peer's greetings, in each edition. Kept, so that a forged one costs one check each.
    greeting_keys: Vec<hmac::Key>,
    challenge: Challenge,
    session: Option<(Terms, Session)>,
    /// The session that one of a newer edition replaced, for the datagrams that were on their way.
    replaced: Option<(Terms, Session)>,
    state: LinkState,
    last_hello: Option<LocalTime>,
    /// The hellos that have just been answered. Each is limited by itself, so that replays of old
    /// ones cannot use up the answer that a restarted peer needs.
    answered: Vec<(LocalTime, Step)>,
    /// By port, as are the trials. Only one end of a link may have those.
    silences: [Silence; 2],
    trials: [Option<Trial>; 2],
    /// What the peer last said.
    wants_both: bool,
    /// When we last posted anything, and the network that last carried something alone.
    posted: (LocalTime, Network),
}

type Outbox = VecDeque<Datagram>;

impl Link {
    /// It has yet to be given its keys.
    pub fn new(us: Local, peer: NodeId) -> Self {
        Self {
            theirs: Vec::new(),
            us,
            peer,
            met: None,
            shared: Vec::new(),
            greeting_keys: Vec::new(),
            challenge: Challenge { boot: us.boot, serial: 0 },
            session: None,
            replaced: None,
            state: LinkState::Greeting,
            last_hello: None,
            answered: Vec::new(),
            silences: Default::default(),
            trials: [None; 2],
            wants_both: true,
            posted: (LocalTime::default(), Network::First),
        }
    }

    pub fn handle_keys(&mut self, keys: &crate::Keyring) {
        let (shared, mut kept) = (
            keys.shared_with(self.peer),
            std::mem::replace(&mut self.theirs, keys.keys_of(self.peer)),
        );
        kept.retain(|it| self.theirs.contains(it));
        let is_gone = |(terms, _): &mut (Terms, _)| kept.iter().all(|(e, _)| *e != terms.edition);
        self.replaced.take_if(is_gone);
        if self.session.take_if(is_gone).is_some() {
            self.state = LinkState::Greeting;
        }
        self.greeting_keys =
            shared.iter().map(|(_, key)| self.greeting_key(key, self.peer)).collect();
        self.shared = shared;
    }

    pub fn handle_likeness(&mut self, ours: Likeness) {
        self.us.likeness = ours;
        if self.met.is_some_and(|theirs| !ours.shares_a_protocol_with(theirs)) {
            self.close(LinkState::OtherRelease);
        }
    }

    pub fn release(&self) -> Option<Release> {
        self.met.map(|it| it.release)
    }

    pub fn silent_network(&self, now: LocalTime) -> Option<Network> {
        self.silences.iter().find_map(|silence| silence.network(now))
    }

    pub fn obstacles(&self) -> impl Iterator<Item = Obstacle> {
        self.trials.iter().flatten().filter_map(Trial::obstacle)
    }

    /// Tries this port from now on, unless it does already.
    pub fn begin_trial(&mut self, port: Port, first_turn: LocalTime) {
        self.trials[port as usize].get_or_insert(Trial::new(first_turn));
    }

    pub fn end_trials(&mut self) {
        self.trials = [None; 2];
    }

    /// Sends the probes that are due.
    pub fn probe(&mut self, now: LocalTime, is_on_both: bool, outbox: &mut Outbox) {
        for port in [Port::Main, Port::Quiet] {
            let trial = &mut self.trials[port as usize];
            let mut probes = trial.as_mut().map_or(&[][..], |trial| trial.poll(now));
            if is_on_both && probes.is_empty() {
                probes = self.silences[port as usize].poll_questions(now);
            }
            for &probe in probes {
                self.send_probe(now, port, probe, outbox);
            }
        }
    }

    fn send_probe(&mut self, now: LocalTime, port: Port, probe: Probe, outbox: &mut Outbox) {
        let flags = self.flags(now, port);
        let Some((_, session)) = &mut self.session else { return };
        let bytes = session.seal_probe(self.us.node, flags, probe);
        outbox.push_back(Datagram { to: self.peer, port, only_on: None, bytes });
    }

    fn flags(&self, now: LocalTime, port: Port) -> Flags {
        Flags {
            port,
            is_alone: false,
            wants_both: self.silences[Port::Quiet as usize].has_lost(now),
        }
    }

    pub fn state(&self) -> LinkState {
        self.state
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        let due = self.last_hello.map_or_else(LocalTime::default, |last| last + HELLO_EVERY);
        let is_outdated = self.terms().is_some_and(|terms| terms.edition < self.newest());
        (self.state != LinkState::Open || is_outdated).then_some(due)
    }

    pub fn handle_timeout(&mut self, now: LocalTime, outbox: &mut Outbox) {
        if self.deadline().is_some_and(|due| due <= now) {
            self.hello(now, outbox);
        }
    }

    /// Seals `message`. Without a session it is lost, as any message may be.
    pub fn send(
        &mut self,
        now: LocalTime,
        (port, only_on): (Port, Option<Network>),
        message: &[u8],
        outbox: &mut Outbox,
    ) {
        let (to, flags) =
            (self.peer, Flags { is_alone: only_on.is_some(), ..self.flags(now, port) });
        let Some((_, session)) = &mut self.session else { return self.hello(now, outbox) };
        let sealed = session.seal(self.us.node, flags, message);
        outbox.extend(sealed.map(|bytes| Datagram { to, port, only_on, bytes }));
    }

    /// The network whose turn it is to carry a posted message of this length, unless both must.
    pub fn take_turn(&mut self, now: LocalTime, length: usize) -> Option<Network> {
        let is_dense = now - std::mem::replace(&mut self.posted.0, now) <= TURNS_WITHIN;
        // What we miss, the peer may miss too. It says so only with its next datagram.
        let has_lost = self.wants_both || self.flags(now, Port::Quiet).wants_both;
        if !is_dense || has_lost || length >= MAX_FRAGMENT {
            return None;
        }
        self.posted.1 = self.posted.1.other();
        Some(self.posted.1)
    }

    /// Takes a datagram that claims to be from the peer, and returns the message that it completes.
    pub fn receive<'a>(
        &mut self,
        now: LocalTime,
        network: Network,
        datagram: &'a mut [u8],
        outbox: &mut Outbox,
    ) -> Result<Option<Cow<'a, [u8]>>, Dropped> {
        if is_greeting(datagram) {
            let greeting = Greeting::open(datagram, &self.greeting_keys)?;
            if self.was_just_answered(now, greeting.step) {
                return Ok(None);
            }
            return self.handle_greeting(greeting, outbox).map(|()| None);
        }
        let (length, Flags { port, is_alone, wants_both }) = (datagram.len(), Flags::of(datagram));
        let opened = self.open(now, network, datagram, outbox)?;
        let is_first = !matches!(opened, Opened::Twin);
        self.silences[port as usize].hear(now, network, length, is_alone, is_first);
        if is_alone {
            self.silences[port as usize].hear_turn(now, network);
        }
        if is_first {
            self.wants_both = wants_both;
        }
        match opened {
            Opened::Message(message) => return Ok(Some(message)),
            Opened::Probe(Probe { is_answer: false, is_full }) => {
                self.send_probe(now, port, Probe { is_answer: true, is_full }, outbox);
            }
            Opened::Probe(Probe { is_answer: true, is_full }) => {
                if let Some(trial) = &mut self.trials[port as usize] {
                    trial.note_answer(now, is_full);
                }
            }
            Opened::Twin | Opened::Fragment => {}
        }
        Ok(None)
    }

    fn open<'a>(
        &mut self,
        now: LocalTime,
        network: Network,
        datagram: &'a mut [u8],
        outbox: &mut Outbox,
    ) -> Result<Opened<'a>, Dropped> {
        let is_named = |(_, session): &(Terms, Session)| session.is_named_in(datagram);
        if !self.session.as_ref().is_some_and(is_named)
            && let Some((_, replaced)) = self.replaced.as_mut().filter(|old| is_named(old))
        {
            return replaced.open(network, datagram);
        }
        let session = self.session.as_mut().ok_or(Dropped::OtherSession);
        let opened = session.and_then(|(_, session)| session.open(network, datagram));
        match opened {
            Ok(_) => self.state = LinkState::Open,
            // Two sessions can have the same short name, and then the cipher tells them apart.
            Err(Dropped::OtherSession | Dropped::Unauthentic) => self.hello(now, outbox),
            Err(_) => {}
        }
        opened
    }

    /// Only a hello needs this. Any other greeting is answered once at most, as it spends a challenge.
    fn was_just_answered(&mut self, now: LocalTime, step: Step) -> bool {
        self.answered.retain(|&(at, _)| now - at < ANSWER_LASTS);
        let was_answered = self.answered.iter().any(|&(_, answered)| answered == step);
        if !was_answered && matches!(step, Step::Hello { .. }) {
            self.answered.push((now, step));
        }
        was_answered
    }

    fn handle_greeting(&mut self, greeting: Greeting, outbox: &mut Outbox) -> Result<(), Dropped> {
        let edition = greeting.newest.min(self.newest());
        if matches!(greeting.step, Step::Offer(it) | Step::Agreed(it) if it.theirs == self.challenge)
        {
            self.met = Some(greeting.likeness);
        }
        if !greeting.likeness.shares_a_protocol_with(self.us.likeness) {
            self.refuse(LinkState::OtherRelease, greeting.step, edition, outbox);
            return Err(Dropped::OtherRelease);
        }
        if !greeting.likeness.agrees_with(self.us.likeness) {
            self.refuse(LinkState::OtherConfiguration, greeting.step, edition, outbox);
            return Err(Dropped::OtherConfiguration);
        }
        match greeting.step {
            Step::Hello { session: Some(terms), .. }
                if self.uses(terms.flipped()) && terms.edition >= edition =>
            {
                self.greet(Step::Agreed(terms.flipped()), outbox);
            }
            Step::Hello { challenge, .. } => self.offer(challenge, edition, outbox),
            Step::Offer(terms) if terms.theirs == self.challenge => {
                self.begin(terms.flipped(), LinkState::Greeting, outbox);
            }
            Step::Agreed(terms) if terms.theirs == self.challenge => {
                self.begin(terms.flipped(), LinkState::Open, outbox);
            }
            Step::Agreed(terms) if self.uses(terms.flipped()) => self.state = LinkState::Open,
            // A duplicate, or the loser when both ends greeted at once.
            Step::Offer(_) | Step::Agreed(_) => {}
        }
        Ok(())
    }

    /// Lets both ends learn why they do not talk, from greetings that cannot be old.
    fn refuse(&mut self, why: LinkState, step: Step, edition: u32, outbox: &mut Outbox) {
        match step {
            Step::Hello { challenge, .. } => self.offer(challenge, edition, outbox),
            Step::Offer(terms) if terms.theirs == self.challenge => {
                self.challenge.serial += 1;
                self.close(why);
                self.greet(Step::Offer(terms.flipped()), outbox);
            }
            Step::Offer(_) | Step::Agreed(_) => {}
        }
    }

    fn close(&mut self, why: LinkState) {
        (self.session, self.replaced, self.state) = (None, None, why);
    }

    fn begin(&mut self, terms: Terms, state: LinkState, outbox: &mut Outbox) {
        assert_eq!(terms.ours, self.challenge, "a spent challenge would bring back old keys");
        let Some((_, shared)) = self.shared.iter().find(|(e, _)| *e == terms.edition) else {
            return;
        };
        self.challenge.serial += 1;
        let sending = self.session_key(shared, self.us.node, terms);
        let receiving = self.session_key(shared, self.peer, terms.flipped());
        let old = self.session.replace((terms, Session::new(sending, receiving)));
        let is_followed = |(old, _): &(Terms, _)| {
            old.theirs.boot == terms.theirs.boot && old.edition < terms.edition
        };
        self.replaced = old.filter(is_followed).or(self.replaced.take().filter(is_followed));
        self.state = state;
        self.trials.iter_mut().flatten().for_each(Trial::forget);
        self.greet(Step::Agreed(terms), outbox);
    }

    fn newest(&self) -> u32 {
        self.shared.iter().map(|&(edition, _)| edition).max().expect("a node has keys")
    }

    fn terms(&self) -> Option<Terms> {
        self.session.as_ref().map(|(terms, _)| *terms)
    }

    fn uses(&self, terms: Terms) -> bool {
        self.terms() == Some(terms)
    }

    fn hello(&mut self, now: LocalTime, outbox: &mut Outbox) {
        if self.last_hello.is_none_or(|last| now - last >= HELLO_AT_MOST_EVERY) {
            self.last_hello = Some(now);
            self.greet(Step::Hello { challenge: self.challenge, session: self.terms() }, outbox);
        }
    }

    fn offer(&self, theirs: Challenge, edition: u32, outbox: &mut Outbox) {
        self.greet(Step::Offer(Terms { ours: self.challenge, theirs, edition }), outbox);
    }

    fn greet(&self, step: Step, outbox: &mut Outbox) {
        let greeting = Greeting { likeness: self.us.likeness, newest: self.newest(), step };
        let (_, used) = &self.shared[0];
        let bytes = greeting.seal(self.us.node, &self.greeting_key(used, self.us.node));
        outbox.push_back(Datagram { to: self.peer, port: Port::Main, only_on: None, bytes });
    }

    fn greeting_key(&self, shared: &hmac::Key, sender: NodeId) -> hmac::Key {
        let key = derive(shared, &("greeting", self.us.plane, sender));
        hmac::Key::new(hmac::HMAC_SHA256, &key)
    }

    /// The key of what `sender` seals, given the terms as `sender` sees them.
    fn session_key(&self, shared: &hmac::Key, sender: NodeId, terms: Terms) -> SessionKey {
        let derive = |purpose| derive(shared, &(purpose, self.us.plane, sender, terms));
        let [high, low, ..] = derive("session name");
        SessionKey::new([high, low], derive("session key"))
    }
}

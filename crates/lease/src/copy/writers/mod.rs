//! Which gateway of each pair the holder commands. The choice lasts for one epoch.
//!
//! No older epoch's write can leave once we may command, so it is enough to keep our own turns apart.

mod inheritance;
mod turns;
mod watch;

use baton_model::{BootId, Epoch, GatewayId, Gateways, LocalTime, Now, Pair};

use self::inheritance::Inheritance;
use self::turns::Turns;
use super::Elector;
use super::detector::Detector;
use super::request::Request;
use crate::certificate::Voters;
use crate::outbox::Outbox;
use crate::{Lease, Message, Report, WritePermit, figures};

/// Why a pair changed its writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Switch {
    /// The writer fell silent, or obeyed no commands.
    WriterFailed,
    /// Its partner reaches more of the devices.
    DevicesLost,
    /// It is about to stop.
    Leaving,
    /// An operator asked for it.
    Ordered,
    /// It shares a machine with the holder, and its partner does not.
    Placement,
}

#[derive(Debug)]
pub(super) struct Writers {
    pairs: Vec<(Pair, Phase)>,
    elected: LocalTime,
    /// When any pair last began a turn.
    last_switch: LocalTime,
    /// Whether a survivor drove before us.
    follows_token: bool,
    pub work: Work,
}

/// What the holder is doing for its sections, as far as that bears on who should drive and write.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// Those for which an action is saved and has not ended. A switch would cut it.
    pub acting: Gateways,
    /// Those whose state it does not have. A switch would lose that.
    pub lacking: Gateways,
    /// Whether a pair has to begin again, and has long waited for the saved settings. Another copy may have them.
    pub awaits_settings: bool,
}

#[derive(Debug)]
enum Phase {
    /// We have yet to command either gateway.
    Inheriting(Inheritance),
    Driving(Box<Turns>),
}

/// What the writers need to know of their term.
pub(super) struct Holding<'a> {
    pub epoch: Epoch,
    pub fencing_since: LocalTime,
    pub is_leased: bool,
    pub voters: Voters,
    pub requests: Vec<&'a Request>,
}

impl Writers {
    pub fn new(now: LocalTime) -> Self {
        Self {
            pairs: Vec::new(),
            elected: now,
            last_switch: now,
            follows_token: false,
            work: Work::default(),
        }
    }

    /// A revision may add or remove a whole pair, or change its devices' timeouts.
    fn follow_revision(&mut self, out: &Outbox) {
        self.pairs.retain(|(ours, _)| out.pairs.iter().any(|pair| pair.both() == ours.both()));
        for &pair in &out.pairs {
            match self.pairs.iter_mut().find(|(ours, _)| ours.both() == pair.both()) {
                Some((_, Phase::Driving(turns))) => turns.allow_for(pair.write_timeout),
                Some(_) => {}
                None => self.pairs.push((pair, Phase::Inheriting(Inheritance::default()))),
            }
        }
    }

    /// Does what is due. Returns whether a new writer waits for a lease.
    pub fn step(
        &mut self,
        now: Now,
        holding: &Holding<'_>,
        detector: &Detector,
        out: &mut Outbox,
    ) -> bool {
        self.follow_revision(out);
        self.follows_token |= detector.newest_obeyed().is_token();
        let mut wants_lease = false;
        for (pair, phase) in &mut self.pairs {
            if let Phase::Inheriting(inheritance) = phase
                && let Some(first) = inheritance.step(now, *pair, holding, detector, out)
            {
                *phase = Phase::Driving(Turns::new(now.local, *pair, holding.epoch, first).into());
            }
            if let Phase::Driving(turns) = phase {
                wants_lease |= turns.step(now, self.work, self.last_switch, detector, out);
                self.last_switch = self.last_switch.max(turns.began());
            }
        }
        wants_lease
    }

    /// The gateways that no lease should quote, so that no successor has to wait for them.
    pub fn unquoted(&self, now: LocalTime, detector: &Detector, out: &Outbox) -> Gateways {
        // A co-signer obeys us early only if our lease shows that every other has been fenced too.
        if self.follows_token && now - self.elected < out.timing.lease * figures::TAKEOVER_LEASES {
            return Gateways::default();
        }
        let is_quoted = |pair: &Pair, phase: &Phase, gateway| match phase {
            Phase::Inheriting(_) => detector.one_of(now, *pair) == Some(gateway),
            Phase::Driving(turns) => turns.is_quoted(gateway),
        };
        let each = self.pairs.iter().flat_map(|(pair, phase)| {
            pair.both().into_iter().filter(move |&gateway| !is_quoted(pair, phase, gateway))
        });
        each.collect()
    }

    /// Whether a gateway may be commanded under this lease.
    pub fn allow(&self, gateway: GatewayId, lease: &Lease) -> bool {
        match self.phase_of(gateway) {
            Some(Phase::Driving(turns)) => turns.allow(gateway, lease),
            Some(Phase::Inheriting(_)) => false,
            None => true,
        }
    }

    pub fn prefer(&mut self, gateway: GatewayId) {
        self.turns_mut(gateway).into_iter().for_each(|turns| turns.prefer(gateway));
    }

    fn turns(&self, gateway: GatewayId) -> Option<&Turns> {
        let Phase::Driving(turns) = self.phase_of(gateway)? else { return None };
        Some(turns)
    }

    fn turns_mut(&mut self, gateway: GatewayId) -> Option<&mut Turns> {
        let (_, phase) = self.pairs.iter_mut().find(|(pair, _)| pair.has(gateway))?;
        let Phase::Driving(turns) = phase else { return None };
        Some(turns)
    }

    fn phase_of(&self, gateway: GatewayId) -> Option<&Phase> {
        self.pairs.iter().find(|(pair, _)| pair.has(gateway)).map(|(_, phase)| phase)
    }
}

impl Elector {
    /// The gateway that writes for a section: our choice if we drive, and otherwise as far as we can tell.
    pub fn writer(&self, now: LocalTime, section: GatewayId) -> GatewayId {
        let Some(&pair) = self.out.pairs.iter().find(|pair| pair.has(section)) else {
            return section;
        };
        let chosen = self.turns(now, section).map(Turns::writer);
        chosen.or_else(|| self.detector.one_of(now, pair)).unwrap_or(pair.first)
    }

    /// The turn to which the scan with this report belongs, unless its gateway is not the writer or
    /// had not yet been told so. A gateway without a partner has only turn 1.
    pub fn turn_of(&self, now: LocalTime, report: &Report) -> Option<u32> {
        let gateway = report.quote.gateway;
        match self.turns(now, gateway) {
            Some(turns) => turns.turn_of(report),
            None => (self.writer(now, gateway) == gateway).then_some(1),
        }
    }

    /// The permit for a command that is about to be sent under [`Self::permit`], if its gateway needs one.
    pub fn give_write_permit(
        &mut self,
        now: LocalTime,
        gateway: GatewayId,
        cycle: u64,
    ) -> Option<WritePermit> {
        let epoch = self.leased_epoch(now)?;
        let survival = self.survival.as_mut().map(|survival| &mut survival.term);
        let term = self.term.iter_mut().chain(survival).find(|term| term.epoch == epoch)?;
        term.writers.turns_mut(gateway)?.give_permit(now, cycle, &self.detector, &mut self.out)
    }

    /// The life of the gateway that has been heard lately, if any.
    pub fn life_heard(&self, now: LocalTime, gateway: GatewayId) -> Option<BootId> {
        let mut quotes = self.detector.audible(now).map(|heard| heard.report.quote);
        quotes.find(|quote| quote.gateway == gateway).map(|quote| quote.stamp.boot())
    }

    /// Says what a switch would disturb. Call it before each [`Self::handle_timeout`].
    pub fn handle_work(&mut self, work: Work) {
        self.terms_mut().for_each(|term| term.writers.work = work);
    }

    /// Asks the holder, once, to make this gateway its pair's writer. It does so if the gateway is fit.
    pub fn prefer_writer(&mut self, now: Now, gateway: GatewayId) {
        if let Some(epoch) = self.held_epoch(now) {
            self.out.send(epoch.owner(), Message::Prefer(gateway));
            self.out.wake_at(now.local);
        }
    }

    fn turns(&self, now: LocalTime, gateway: GatewayId) -> Option<&Turns> {
        let epoch = self.leased_epoch(now)?;
        self.terms().find(|term| term.epoch == epoch)?.writers.turns(gateway)
    }
}

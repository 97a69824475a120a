//! Why a loop does not listen to the master or the override that feeds it.
//!
//! An outer loop asks its inner one. These have only points to go by, since it may be behind another gateway.

use baton_model::{ForceKey, ForcePhase, Line, Mode, Target};

use super::{HANDSHAKE_S, moved_by};
use crate::layout::{Layout, Signal};
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::watch::{GRACE_S, Timer};

/// From the least reason to start again to the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    /// It lacks a reading or its device, or is out of our hearing. If that is brief, it goes on as it was.
    Paused,
    Tracking,
    /// Someone has put it in another mode.
    TakenOut,
    /// Something else has moved its actuators, and it waits for us to start again from there.
    Moved,
}

/// The loops that one loop feeds.
#[derive(Debug, Default)]
pub struct Listeners {
    all: Box<[Listener]>,
    /// The owner of a selector does.
    listen_in_auto: bool,
}

#[derive(Debug)]
struct Listener {
    target: Signal,
    actual: Signal,
    output: Signal,
    has_inner: bool,
    below: Listeners,
}

/// Whether a master's followers may have been in the safe state. One that then tracks does not show it,
/// and one whose valve is forced only seems to.
#[derive(Debug)]
pub struct Outage {
    actuators: Box<[Cell<f32>]>,
    unheard: Timer,
    at: Cell<Millis>,
    force_keys: Box<[ForceKey]>,
    forced_at: Cell<Millis>,
}

impl Outage {
    pub fn of_master(layout: &mut Layout<'_>, number: usize) -> Option<Self> {
        matches!(layout.line.loops[number].target, Target::Followers(_)).then(|| Self {
            actuators: moved_by(layout, number).into(),
            unheard: Timer::added(layout),
            at: layout.added_cell(),
            force_keys: force_keys(layout.line, number).into(),
            forced_at: layout.added_cell(),
        })
    }

    /// It must be asked in every cycle.
    pub fn is_recent(&self, scan: &mut Scan<'_>, followers: &Listeners) -> bool {
        let (hold, is_unheard) =
            (scan.timing.hold, followers.all.iter().all(|it| scan.raw(it.actual).is_none()));
        if self.unheard.has_lasted(scan, is_unheard, hold.as_secs_f64())
            || scan.gap > hold
            || self.actuators.iter().any(|&it| scan.upset(it).was_safe)
        {
            scan.set(self.at, scan.now);
        }
        scan.seconds_since(scan.get(self.at)) < HANDSHAKE_S
    }

    /// Whether a force explains a move, allowing for the age of the followers' points. It too is asked in every cycle.
    pub fn is_only_a_force(&self, scan: &mut Scan<'_>) -> bool {
        let ours = scan.step.forces.iter().filter(|it| self.force_keys.contains(&it.key));
        let mut phases = ours.map(|it| it.phase);
        if phases.clone().any(ForcePhase::is_open) {
            scan.set(self.forced_at, scan.now);
        } else if phases.any(|it| matches!(it, ForcePhase::Upset | ForcePhase::Forgotten)) {
            scan.set(self.forced_at, 0);
        }
        scan.seconds_since(scan.get(self.forced_at)) < GRACE_S
    }
}

/// Those of the actuators downstream of a loop, behind any gateway.
fn force_keys(line: &Line, number: usize) -> Vec<ForceKey> {
    match &line.loops[number].target {
        Target::Legs(legs) => legs
            .iter()
            .map(|it| ForceKey::of_actuator(&line.actuators[it.actuator.index()].name))
            .collect(),
        target => target.loops().iter().flat_map(|&below| force_keys(line, below)).collect(),
    }
}

impl Listeners {
    /// The states of protocol 14 have no words for what this reads. Every absence then counts as [`Absence::Moved`].
    pub fn of_feeder(layout: &mut Layout<'_>, target: &Target) -> Self {
        let feeds = matches!(target, Target::Followers(_) | Target::Selector(_));
        if feeds && layout.line.protocol >= 15 {
            Self::new(layout, target)
        } else {
            Self::default()
        }
    }

    fn new(layout: &mut Layout<'_>, target: &Target) -> Self {
        let listener = |&at: &usize| {
            let config = &layout.line.loops[at];
            Listener {
                target: layout.signal(config.points.mode),
                actual: layout.signal(config.points.actual_mode),
                output: layout.signal(config.points.output),
                has_inner: matches!(config.target, Target::Inner(_)),
                below: Self::new(layout, &config.target),
            }
        };
        Self {
            all: target.loops().iter().map(listener).collect(),
            listen_in_auto: matches!(target, Target::Selector(_)),
        }
    }

    /// While none listens: the least of their reasons, unless one of them has been moved.
    /// Where there are no loops to explain a wait, it was the actuators that were.
    pub fn absence(&self, scan: &Scan<'_>) -> Absence {
        let each = self.all.iter().map(|it| it.absence(scan, self.listen_in_auto));
        each.min_by_key(|&it| (it != Absence::Moved, it)).unwrap_or(Absence::Moved)
    }
}

impl Listener {
    fn absence(&self, scan: &Scan<'_>, listens_in_auto: bool) -> Absence {
        let mode = |signal| scan.raw(signal).map(Mode::of);
        let is_deaf = |it| it == Mode::Manual || it == Mode::Auto && !listens_in_auto;
        let is_heard = |inner: &Self| mode(inner.actual) == Some(Mode::Cascade);
        let actual = match mode(self.actual) {
            Some(Mode::Tracking) => Absence::Tracking,
            Some(Mode::Auto) if !listens_in_auto => Absence::TakenOut,
            Some(Mode::Initializing) if scan.raw(self.output).is_none() => Absence::Paused,
            Some(Mode::Initializing) if self.has_inner && self.below.all.iter().all(is_heard) => {
                Absence::Moved
            }
            Some(Mode::Initializing) => self.below.absence(scan),
            _ => Absence::Paused,
        };
        if mode(self.target).is_some_and(is_deaf) { actual.max(Absence::TakenOut) } else { actual }
    }
}

//! What a loop sees of loops that it does not own: a master's followers, or the loop whose selector it feeds.
//!
//! It reads only their points and their stances, so they may be behind other gateways.
//!
//! See `journal/decisions/blocks-that-connect.md`.

use baton_model::{Loop, Mode, Select};

use super::Stance;
use super::setpoint::Scaling;
use crate::layout::{Layout, Signal};
use crate::pid::Stuck;
use crate::scan::Scan;
use crate::state::Cell;

/// The range of a loop's output.
#[derive(Debug)]
pub struct Limits {
    pub fixed: (f64, f64),
    /// The floors come first.
    rivals: Box<[(Select, Signal)]>,
    direct: bool,
}

#[derive(Debug)]
pub enum Others {
    Followers(Box<[Follower]>),
    Selector { owner: Listener, output: Signal },
}

#[derive(Debug)]
pub struct Listener {
    mode: Signal,
    stance: Cell<Stance>,
}

#[derive(Debug)]
pub struct Follower {
    listener: Listener,
    setpoint: Signal,
    scaling: Scaling,
    output: Signal,
    limits: Limits,
}

impl Limits {
    pub fn new(layout: &mut Layout<'_>, config: &Loop) -> Self {
        let rivals = config.rivals.iter().map(|&(select, point)| (select, layout.signal(point)));
        Self { fixed: config.output_limits, rivals: rivals.collect(), direct: config.direct }
    }

    /// What its rivals leave of the fixed range, if all have good values.
    pub fn room(&self, scan: &Scan<'_>) -> Option<(f64, f64)> {
        self.rivals.iter().try_fold(self.fixed, |(low, high), &(select, rival)| {
            let rival = scan.raw(rival)?.clamp(self.fixed.0, self.fixed.1);
            Some(match select {
                Select::High => (low.max(rival), high),
                Select::Low => (low.min(rival), high.min(rival)),
            })
        })
    }

    /// The way in which a change of the loop's setpoint would be in vain. `below` says so of its output.
    pub fn stuck(
        &self,
        scan: &Scan<'_>,
        output: f64,
        below: impl FnOnce() -> Option<Stuck>,
    ) -> Option<Stuck> {
        let (output, (low, high)) = (output as f32, self.room(scan)?);
        let stuck = match () {
            _ if output <= low as f32 => Stuck::Low,
            _ if output >= high as f32 => Stuck::High,
            _ => below()?,
        };
        Some(if self.direct { stuck.opposite() } else { stuck })
    }
}

impl Others {
    pub fn followers(layout: &mut Layout<'_>, positions: &[usize]) -> Self {
        let follower = |&at: &usize| {
            let config = &layout.line.loops[at];
            Follower {
                listener: Listener::new(layout, config),
                setpoint: layout.signal(config.points.working_setpoint),
                scaling: Scaling::new(layout, config),
                output: layout.signal(config.points.output),
                limits: Limits::new(layout, config),
            }
        };
        Self::Followers(positions.iter().map(follower).collect())
    }

    pub fn selector(layout: &mut Layout<'_>, at: usize) -> Self {
        let config = &layout.line.loops[at];
        Self::Selector {
            owner: Listener::new(layout, config),
            output: layout.signal(config.points.output),
        }
    }

    /// Whether our output can have any effect.
    pub fn are_listening(&self, scan: &Scan<'_>) -> bool {
        match self {
            Self::Followers(all) => all.iter().any(|it| it.is_listening(scan)),
            Self::Selector { owner, .. } => {
                matches!(owner.mode(scan), Some(Mode::Auto | Mode::Cascade))
                    || owner.stance(scan).is_limited
            }
        }
    }

    pub fn stances(&self, scan: &Scan<'_>) -> impl Iterator<Item = Stance> {
        let (followers, owner) = match self {
            Self::Followers(all) => (&all[..], None),
            Self::Selector { owner, .. } => (&[][..], Some(owner)),
        };
        followers.iter().map(|it| &it.listener).chain(owner).map(|it| it.stance(scan))
    }

    /// Whether all have left, or one that had is the first to come back.
    pub fn have_left(&self, scan: &Scan<'_>) -> bool {
        let is_selector = matches!(self, Self::Selector { .. });
        self.is_so_of_the_next(scan, |it| if is_selector { it.is_overruled } else { it.has_left })
    }

    pub fn will_start_again(&self, scan: &Scan<'_>) -> bool {
        self.have_left(scan) || self.is_so_of_the_next(scan, |it| it.is_out_of_step)
    }

    /// Whether none listens, and this is so of whichever will do so first.
    fn is_so_of_the_next(&self, scan: &Scan<'_>, is_so: impl Fn(Stance) -> bool) -> bool {
        !self.are_listening(scan)
            && (self.stances(scan).all(&is_so)
                || self.stances(scan).any(|it| it.is_returning && is_so(it)))
    }

    /// The output that would move nothing. Of several followers, that goes for the one that listens or comes back,
    /// or else for the first. Of those that come back together, it goes for the one that asks for least.
    pub fn standing(&self, scan: &Scan<'_>) -> Option<f64> {
        match self {
            Self::Followers(all) => {
                let percent = |it: &Follower| it.scaling.percent(scan, scan.raw(it.setpoint)?);
                let returning = all.iter().filter(|it| it.listener.stance(scan).is_returning);
                (all.iter().filter(|it| it.is_listening(scan)).find_map(percent))
                    .or_else(|| returning.filter_map(percent).reduce(f64::min))
                    .or_else(|| all.iter().find_map(percent))
            }
            Self::Selector { output, .. } => scan.raw(*output),
        }
    }

    pub fn is_a_follower_lost(&self, scan: &Scan<'_>) -> bool {
        let is_lost = |it: &Follower| {
            it.listener.mode(scan).is_none() || it.listener.stance(scan).lacks_device
        };
        matches!(self, Self::Followers(all) if all.iter().any(is_lost))
    }

    /// Whether every output asks the same of them, as for ratios of no flow at all.
    pub fn are_indifferent(&self, scan: &Scan<'_>) -> bool {
        matches!(self, Self::Followers(all) if all.iter().all(|it| it.scaling.factor(scan) == Some(0.0)))
    }

    /// A master is stuck only when all who listen to it are.
    pub fn stuck(&self, scan: &Scan<'_>) -> Option<Stuck> {
        let Self::Followers(all) = self else { return None };
        let listening = all.iter().filter(|it| it.is_listening(scan));
        let each = listening.map(|it| it.limits.stuck(scan, scan.raw(it.output)?, || None));
        each.reduce(|one, other| if one == other { one } else { None })?
    }

    /// How far the selector's output is above `ours`.
    pub fn passed_over_by(&self, scan: &Scan<'_>, ours: f64) -> Option<f64> {
        let Self::Selector { output, .. } = self else { return None };
        Some(scan.raw(*output)? - ours)
    }
}

impl Follower {
    fn is_listening(&self, scan: &Scan<'_>) -> bool {
        self.listener.mode(scan) == Some(Mode::Cascade)
            || self.listener.stance(scan).awaits_setpoint
    }
}

impl Listener {
    fn new(layout: &mut Layout<'_>, config: &Loop) -> Self {
        let point = config.points.actual_mode;
        Self { mode: layout.signal(point), stance: layout.stance_of_loop(point) }
    }

    fn mode(&self, scan: &Scan<'_>) -> Option<Mode> {
        scan.raw(self.mode).map(Mode::of)
    }

    /// One that is out of hearing has only paused.
    fn stance(&self, scan: &Scan<'_>) -> Stance {
        self.mode(scan).map(|_| scan.get(self.stance)).unwrap_or_default()
    }
}

//! What a loop sees of loops that it does not own: a master's followers, or the loop whose selector it feeds.
//!
//! It reads their points as any block would, so they may be behind other gateways.

use baton_model::{Loop, Mode, Select};

use super::setpoint::Scaling;
use crate::layout::{Layout, Signal};
use crate::pid::Stuck;
use crate::scan::Scan;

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
    Selector { mode: Signal, output: Signal },
}

#[derive(Debug)]
pub struct Follower {
    mode: Signal,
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
                mode: layout.signal(config.points.actual_mode),
                setpoint: layout.signal(config.points.working_setpoint),
                scaling: Scaling::new(layout, config),
                output: layout.signal(config.points.output),
                limits: Limits::new(layout, config),
            }
        };
        Self::Followers(positions.iter().map(follower).collect())
    }

    pub fn selector(layout: &mut Layout<'_>, at: usize) -> Self {
        let points = layout.line.loops[at].points;
        Self::Selector {
            mode: layout.signal(points.actual_mode),
            output: layout.signal(points.output),
        }
    }

    /// Whether our output can have any effect.
    pub fn are_listening(&self, scan: &Scan<'_>) -> bool {
        match self {
            Self::Followers(all) => all.iter().any(|it| it.is_listening(scan)),
            Self::Selector { mode, .. } => {
                matches!(scan.raw(*mode).map(Mode::of), Some(Mode::Auto | Mode::Cascade))
            }
        }
    }

    /// The output that would move nothing, or the first follower at least.
    pub fn standing(&self, scan: &Scan<'_>) -> Option<f64> {
        match self {
            Self::Followers(all) => {
                let listening = all.iter().filter(|it| it.is_listening(scan));
                listening.chain(all).find_map(|it| it.scaling.percent(scan, scan.raw(it.setpoint)?))
            }
            Self::Selector { output, .. } => scan.raw(*output),
        }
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
        each.reduce(|one, other| one.filter(|_| one == other))?
    }

    /// How far the selector's output is above `ours`.
    pub fn passed_over_by(&self, scan: &Scan<'_>, ours: f64) -> Option<f64> {
        let Self::Selector { output, .. } = self else { return None };
        Some(scan.raw(*output)? - ours)
    }
}

impl Follower {
    fn is_listening(&self, scan: &Scan<'_>) -> bool {
        scan.raw(self.mode).map(Mode::of) == Some(Mode::Cascade)
    }
}

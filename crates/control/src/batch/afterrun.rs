//! For how long a phase's outputs have acted, which they go on doing while no command reaches them.

use baton_model::{ActuatorId, Phase};

use crate::carry::Scope;
use crate::layout::Layout;
use crate::owners::{Output, followers_of};
use crate::program::Guarded;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// A device's loss is known to control within so many cycles after its gateway has given it up.
const CYCLES_TO_HEAR: u32 = 4;

#[derive(Debug)]
pub struct Afterrun {
    drives: Box<[Drive]>,
    /// When control ceased to count the work's time, while it may yet turn out that the feeds were not stopped.
    ceased_at: Cell<Millis>,
    /// While they are out of reach: when their watchdog trips.
    trips_at: Cell<Millis>,
}

#[derive(Debug)]
struct Drive {
    name: String,
    guarded: Guarded,
    is_a_valve: bool,
    /// Whether it was on when the work last acted. Beside an open valve, a motor or a loop is taken for no feed.
    is_a_feed: Cell<bool>,
}

impl Afterrun {
    pub fn new(layout: &mut Layout<'_>, config: &Phase) -> Self {
        let (line, ceased_at, trips_at) = (layout.line, layout.added_cell(), layout.added_cell());
        let followers = followers_of(line, config.points.iter().map(|it| it.1));
        let outputs = config.targets().filter_map(|it| Output::of(line, it));
        let all = outputs.chain(followers.into_iter().map(Output::Valve)).flat_map(|output| {
            let is_a_valve = matches!(output, Output::Valve(_) | Output::Followed(_));
            output.actuators(line).into_iter().map(move |id| (id, is_a_valve))
        });
        let drive = |(id, is_a_valve): (ActuatorId, bool)| {
            let (guarded, name) =
                (Guarded::of(layout, id)?, line.actuators[id.index()].name.clone());
            let _named = layout.name(Scope::Item(&name));
            Some(Drive { is_a_feed: layout.added_cell(), name, guarded, is_a_valve })
        };
        Self { drives: all.filter_map(drive).collect(), ceased_at, trips_at }
    }

    /// Whether the last step left any of its actuators on.
    pub fn was_on(&self, scan: &Scan<'_>) -> bool {
        self.drives.iter().any(|it| it.guarded.was_on(scan))
    }

    /// Whether any of those has gone to its safe state since.
    pub fn has_gone_safe(&self, scan: &Scan<'_>) -> bool {
        self.drives.iter().any(|it| it.guarded.went_safe_after(scan).is_some())
    }

    pub fn forget(&self, scan: &mut Scan<'_>) {
        self.drives.iter().for_each(|it| scan.set(it.is_a_feed, false));
        [self.ceased_at, self.trips_at].into_iter().for_each(|it| scan.set(it, 0));
    }

    /// For how long the work has acted since the last step, which left it acting. One that `coasts` knows nothing of a watchdog.
    pub fn while_at_work(&self, scan: &mut Scan<'_>, was_safe: bool, coasts: bool) -> Millis {
        let has_a_valve = self.drives.iter().any(|it| it.is_a_valve && it.guarded.was_on(scan));
        for it in &self.drives {
            scan.set(it.is_a_feed, it.guarded.was_on(scan) && it.is_a_valve == has_a_valve);
        }
        scan.set(self.ceased_at, 0);
        let stood =
            self.feeds(scan).map(|it| it.guarded.went_safe_after(scan).unwrap_or(scan.gap)).min();
        let stood = stood.map_or(scan.time_before_safe(was_safe), |it| it.as_millis() as Millis);
        let trips_at = self.watch_for_silence(scan).filter(|_| coasts);
        trips_at.map_or(stood, |at| stood.min(at.saturating_sub(scan.ago(scan.gap))))
    }

    /// The same after a step that told its feeds to stop. A device that falls silent just then is taken not to have heard.
    pub fn after_work(&self, scan: &mut Scan<'_>) -> Millis {
        let from =
            Some(scan.get(self.ceased_at)).filter(|&it| it != 0).unwrap_or(scan.ago(scan.gap));
        if let Some(trips_at) = self.watch_for_silence(scan) {
            scan.set(self.ceased_at, scan.now);
            if scan.get(self.trips_at) == 0 {
                self.forget(scan);
            }
            return scan.now.min(trips_at).saturating_sub(from);
        }
        let notice = self.feeds(scan).filter_map(|it| it.guarded.device).map(|it| it.notice).max();
        match notice.is_some_and(|it| from >= scan.ago(it + scan.timing.cycle * CYCLES_TO_HEAR)) {
            true => scan.set(self.ceased_at, from),
            false => self.forget(scan),
        }
        0
    }

    /// Says so if a feed may not have heard that it is to stop.
    pub fn doubt(&self, scan: &Scan<'_>) -> Option<String> {
        let lost = self.feeds(scan).find(|it| it.is_silent(scan))?;
        (scan.get(self.ceased_at) != 0).then(|| {
            format!(
                "{} may not have heard its stop, and is taken to run on until its watchdog trips",
                lost.name
            )
        })
    }

    /// When the watchdog trips, if all feeds are out of reach, or were until this step.
    fn watch_for_silence(&self, scan: &mut Scan<'_>) -> Option<Millis> {
        let known = Some(scan.get(self.trips_at)).filter(|&it| it != 0);
        let devices = self.feeds(scan).filter_map(|it| it.guarded.device);
        let first = devices
            .map(|it| scan.ago(it.notice + scan.gap) + it.watchdog.as_millis() as Millis)
            .min();
        let trips_at = known
            .or(first)
            .filter(|_| first.is_some() && self.feeds(scan).all(|it| it.is_silent(scan)));
        scan.set(self.trips_at, trips_at.unwrap_or(0));
        known.or(trips_at)
    }

    fn feeds(&self, scan: &Scan<'_>) -> impl Iterator<Item = &Drive> {
        self.drives.iter().filter(|it| scan.get(it.is_a_feed))
    }
}

impl Drive {
    fn is_silent(&self, scan: &Scan<'_>) -> bool {
        self.guarded.device.is_some() && scan.upset(self.guarded.actuator).is_lost
    }
}

//! When the conditions of each guarantee held, as far as the records tell.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::spans::Spans;
use crate::{Call, Fault, FaultKind, Name, Promise, Records, Run, State, Time};

/// How far a clock's rate may be wrong before the lease's timing fails.
const DRIFT_PERCENT: f64 = 10.0;

/// The longest real time that a span can last on a clock that is within bounds.
pub(crate) fn on_slowest_clock(span: Duration) -> Duration {
    span.div_f64(1.0 - DRIFT_PERCENT / 100.0)
}

pub(crate) struct Conditions<'a> {
    pub run: Option<&'a Run>,
    pub faults: &'a [Fault],
    statuses: &'a [(Call, State)],
    /// What each copy said of itself, in the order of asking.
    sightings: BTreeMap<&'a str, Vec<(&'a Call, State)>>,
    /// While a voter's clock was too fast or a gateway's too slow, and until its effects ended.
    unsafe_clocks: Spans,
    /// The same for any clock that was out of bounds, either way.
    pub wrong_clocks: Spans,
    /// From this time on, a saved write may have been on bad disks alone, and an old one among them.
    /// That is the known issue `two-bad-disks-can-lose-a-write-unnoticed`.
    lost_unnoticed: Time,
    /// When a reseed may have given up the writes that had begun by then.
    reseeds: Vec<Time>,
}

impl<'a> Conditions<'a> {
    pub fn of(records: &'a Records) -> Self {
        let mut sightings: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let statuses = records.statuses.iter().map(|(call, state)| (call, *state));
        for (call, state) in statuses.chain(records.reads.iter().map(|r| (&r.call, r.state))) {
            sightings.entry(call.copy.as_str()).or_default().push((call, state));
        }
        for seen in sightings.values_mut() {
            seen.sort_by_key(|(call, _)| call.begun);
        }
        let mut conditions = Self {
            run: records.run.as_ref(),
            faults: &records.faults,
            statuses: &records.statuses,
            sightings,
            unsafe_clocks: Spans::default(),
            wrong_clocks: Spans::default(),
            lost_unnoticed: Time::NEVER,
            reseeds: Vec::new(),
        };
        if let Some(run) = conditions.run {
            conditions.unsafe_clocks =
                conditions.clock_faults(run, |node, fast| fast == run.copies.contains(node));
            conditions.wrong_clocks = conditions.clock_faults(run, |_, _| true);
            conditions.reseeds = conditions.reseeds(run);
            conditions.reseeds.sort_unstable();
            conditions.lost_unnoticed = conditions.first_unnoticed_loss(run);
        }
        conditions
    }

    /// Whether the conditions of a promise are known to have failed by time `t`.
    pub fn excuse(&self, promise: Promise, t: Time) -> bool {
        match promise {
            Promise::Windows | Promise::G1 | Promise::G4 | Promise::G7 | Promise::G8 => false,
            Promise::G3 => self.unsafe_clocks.contains(t),
            Promise::G2 | Promise::Writers => self.unsafe_clocks.contains(t),
            Promise::G5 | Promise::G6 => self.lost_unnoticed <= t,
        }
    }

    /// Whether a reseed before time `t` may have given up what was written, or shown, at `since`.
    pub fn may_be_given_up(&self, since: Time, t: Time) -> bool {
        self.reseeds_within(since, t).next().is_some()
    }

    /// The times of those reseeds, in order.
    pub fn reseeds_within(&self, since: Time, t: Time) -> impl Iterator<Item = Time> {
        self.reseeds.iter().copied().filter(move |reseed| (since..=t).contains(reseed))
    }

    /// How many recorded changes of a point's unit may have come after one time, and by another.
    pub fn changes_of_unit(&self, point: &Name, after: Time, by: Time) -> usize {
        let is_one =
            |fault: &&Fault| matches!(&fault.what, FaultKind::UnitChanged(it) if it == point);
        self.faults.iter().filter(is_one).filter(|it| after < it.until && it.from <= by).count()
    }

    /// Whether one may have, on record or not.
    pub fn may_have_new_unit(&self, point: &Name, after: Time, by: Time) -> bool {
        !self.are_all_recorded() || self.changes_of_unit(point, after, by) > 0
    }

    /// Whether a run says that every fault is on record.
    pub fn are_all_recorded(&self) -> bool {
        self.run.is_some()
    }

    /// Whether a token had declared this gateway isolated, which takes it out of G2.
    pub fn is_left_out(&self, gateway: &Name, t: Time) -> bool {
        self.faults.iter().any(|fault| {
            matches!(&fault.what, FaultKind::Token { without, .. } if without.contains(gateway))
                && (fault.from..=self.end_of_token(fault)).contains(&t)
        })
    }

    /// Whether a token had named this copy by then. What it saw as a survivor may have no version.
    pub fn has_had_token(&self, copy: &Name, t: Time) -> bool {
        self.faults.iter().any(|fault| {
            fault.from <= t
                && matches!(&fault.what, FaultKind::Token { survivor, .. } if survivor == copy)
        })
    }

    /// When the last lease under a token must have ended.
    pub fn end_of_token(&self, token: &Fault) -> Time {
        let lease = self.run.map_or(Duration::ZERO, Run::lease);
        token.from + on_slowest_clock((token.until - token.from) + lease)
    }

    /// When two leases have passed for a node that started then. What its clock lost by running too
    /// slowly for the margin does not count.
    pub fn two_leases_after(&self, run: &Run, node: &Name, start: Time) -> Time {
        let mut faults: Vec<_> = self.faults.iter().filter(|fault| start < fault.until).collect();
        faults.sort_by_key(|fault| fault.from);
        faults.into_iter().fold(start + run.lease() * 2, |end, fault| match &fault.what {
            FaultKind::ClockRate { node: of, percent }
                if of == node && *percent < -DRIFT_PERCENT && fault.from < end =>
            {
                let (from, rate) = (fault.from.max(start), 1.0 + percent / 100.0);
                let lasted = fault.until.min(run.until) - from;
                let needed = Duration::try_from_secs_f64((end - from).as_secs_f64() / rate);
                end + needed.map_or(lasted, |needed| needed.min(lasted)).mul_f64(1.0 - rate)
            }
            _ => end,
        })
    }

    /// The latest start of a node that surely came before `t`: no later than it really was.
    pub fn last_start(&self, node: &str, t: Time) -> Option<Time> {
        self.outages(node).filter(|outage| outage.until <= t).map(|outage| outage.surely().1).max()
    }

    /// Whether a node may have been down at some time in this span.
    pub fn was_down(&self, node: &str, from: Time, until: Time) -> bool {
        self.outages(node).any(|outage| outage.overlaps(from, until))
    }

    /// Whether a copy had said in its present life that it was caught up, and did not take it back.
    pub fn was_caught_up(&self, copy: &str, from: Time, until: Time) -> bool {
        let seen = self.seen(copy);
        let before = seen.partition_point(|(call, _)| call.begun <= from);
        let Some(last) = seen[..before].iter().rposition(|(call, _)| call.ended <= from) else {
            return false;
        };
        let mut since = seen[last..].iter().take_while(|(call, _)| call.begun <= until);
        !self.was_down(copy, seen[last].0.begun, until)
            && since.all(|(_, state)| matches!(state, State::Serving | State::Provisional))
    }

    /// Whether a node's disk may have lost data in this span.
    pub fn was_damaged(&self, node: &str, from: Time, until: Time) -> bool {
        let mut faults = self.faults.iter().filter(|fault| fault.overlaps(from, until));
        faults.any(|fault| match &fault.what {
            FaultKind::DiskLost(of) | FaultKind::DiskRolledBack(of) => of == node,
            _ => false,
        })
    }

    /// Whether a copy had answered at all in its present life.
    pub fn was_running(&self, copy: &str, from: Time, until: Time) -> bool {
        let last = self.seen(copy).iter().rfind(|(call, _)| call.ended <= from);
        last.is_some_and(|(call, _)| !self.was_down(copy, call.begun, until))
    }

    /// When a copy's status last said, before this time, that it was serving. A read speaks only
    /// for its points, and not for its epochs.
    pub fn last_served(&self, copy: &str, before: Time) -> Time {
        let served = self.statuses.iter().filter(|(call, state)| {
            call.copy.as_str() == copy && call.begun < before && *state == State::Serving
        });
        served.map(|(call, _)| call.begun).max().unwrap_or(Time(0))
    }

    /// When copies answered, in this span.
    pub fn sighted_within(&self, from: Time, until: Time) -> impl Iterator<Item = Time> {
        let times = self.sightings.values().flatten().map(|(call, _)| call.ended);
        times.filter(move |t| (from..until).contains(t))
    }

    fn seen(&self, copy: &str) -> &[(&'a Call, State)] {
        self.sightings.get(copy).map_or(&[], Vec::as_slice)
    }

    fn outages(&self, node: &str) -> impl Iterator<Item = &'a Fault> {
        self.faults.iter().filter(move |f| matches!(&f.what, FaultKind::Down(down) if down == node))
    }

    /// `matters` is given the node and whether its clock ran ahead.
    fn clock_faults(&self, run: &Run, matters: impl Fn(&Name, bool) -> bool) -> Spans {
        let aftermath = on_slowest_clock(run.lease());
        let counts = |fault: &&Fault| match &fault.what {
            FaultKind::ClockRate { node, percent } => {
                percent.abs() > DRIFT_PERCENT && matters(node, *percent > 0.0)
            }
            FaultKind::ClockStep { node, ms } => *ms != 0 && matters(node, *ms > 0),
            _ => false,
        };
        let span = |fault: &Fault| {
            // A clock that was set back may take as long again to pass its old reading.
            let setback = match fault.what {
                FaultKind::ClockStep { ms: ms @ ..0, .. } => ms.unsigned_abs(),
                _ => 0,
            };
            (fault.from, fault.until + aftermath + Duration::from_millis(setback))
        };
        self.faults.iter().filter(counts).map(span).collect()
    }

    /// A reseeding token gives up what is lost when it is granted, and whatever more is lost while it lasts.
    fn reseeds(&self, run: &Run) -> Vec<Time> {
        let is_reseed =
            |fault: &&Fault| matches!(fault.what, FaultKind::Token { reseed: true, .. });
        let tokens = self.faults.iter().filter(is_reseed);
        let is_under_token =
            |t: &Time| tokens.clone().any(|it| (it.from..self.end_of_token(it)).contains(t));
        let losses = self.bad_disks(run).into_iter().map(|disk| disk.from).filter(is_under_token);
        losses.chain(tokens.clone().map(|token| token.from)).collect()
    }

    /// When more than a minority of the copies first had bad disks, and one of them was old.
    fn first_unnoticed_loss(&self, run: &Run) -> Time {
        let bad = self.bad_disks(run);
        let are_too_many = |t: &Time| {
            let then = || bad.iter().filter(|disk| (disk.from..disk.until).contains(t));
            let is_bad = |copy: &&Name| then().any(|disk| disk.copy == *copy);
            run.voters_in(*t, *t)
                .any(|set| set.iter().filter(is_bad).count() > set.len() - majority(set))
                && then().any(|disk| disk.is_old)
        };
        bad.iter().map(|disk| disk.from).filter(are_too_many).min().unwrap_or(Time::NEVER)
    }

    fn bad_disks(&self, run: &Run) -> Vec<BadDisk<'a>> {
        self.faults.iter().filter_map(|fault| self.bad_disk(run, fault)).collect()
    }

    /// A copy's disk counts as bad until the copy is next seen Serving.
    fn bad_disk(&self, run: &Run, fault: &'a Fault) -> Option<BadDisk<'a>> {
        let (copy, is_old) = match &fault.what {
            FaultKind::DiskLost(copy) => (copy, false),
            FaultKind::DiskRolledBack(copy) => (copy, true),
            _ => return None,
        };
        let mut seen = self.seen(copy).iter();
        let mended = seen.find(|(call, state)| call.begun > fault.from && *state == State::Serving);
        let until = mended.map_or(Time::NEVER, |(call, _)| call.ended);
        run.copies.contains(copy).then_some(BadDisk { copy, is_old, from: fault.from, until })
    }
}

struct BadDisk<'a> {
    copy: &'a Name,
    is_old: bool,
    from: Time,
    until: Time,
}

impl Run {
    pub(crate) fn lease(&self) -> Duration {
        Duration::from_millis(self.lease_ms)
    }

    /// On a clock that is 10% fast.
    pub(crate) fn settings_lapse_after(&self) -> Duration {
        Duration::from_millis(self.max_settings_age_ms) * 9 / 10
    }

    /// Every set of voters that may have counted in this span.
    pub(crate) fn voters_in(&self, from: Time, until: Time) -> impl Iterator<Item = &[Name]> {
        let listed = self.voters.iter().filter(move |it| it.from <= until && from <= it.until);
        listed.map(|it| &it.copies[..]).chain(self.voters.is_empty().then_some(&self.copies[..]))
    }

    /// Whether these copies were surely a majority throughout this span.
    pub(crate) fn is_majority(
        &self,
        (from, until): (Time, Time),
        has: impl Fn(&Name) -> bool,
    ) -> bool {
        self.voters_in(from, until)
            .all(|set| set.iter().filter(|it| has(it)).count() >= majority(set))
    }
}

pub(crate) fn majority(voters: &[Name]) -> usize {
    voters.len() / 2 + 1
}

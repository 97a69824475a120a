//! When an order was given, on the clock of the gateway that is to carry it out.
//!
//! Control takes back an order that is dated before the trip, the alarm or the stop that it would undo. So a
//! date must never be later than the truth, and should be no earlier than anything that the client had seen.
//! The last stamp that one copy has heard is not enough for that, since it may have missed some scans.
//!
//! So stamps are passed on with every write that bears on orders, and the majority that reserves an order's
//! version gives its own. That majority also has a copy which knows of each halt that the order outranks. If
//! such a halt may have come later, the order is dated before it, whatever either copy has heard of the gateway.
//! A *halt* here is any write that makes earlier orders void: a stop, a lock-out, a reset or a change to manual.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{CopyId, GatewayId, Issued, Line, LocalTime, Mode, PointId, Stamp, Timing};

use crate::message::{AgedStamp, GatewayTime};
use crate::registers::{Batch, Register, Registers};

/// An order and a halt that are given within so many cycles count in the order of their versions.
/// Control allows less than this for the error of their dates.
const OVERLAP_CYCLES: u32 = 2;

/// Older halts than so many are merged: in a message, for one gateway and for all, and in memory.
/// A message must fit in a datagram.
const MOST_HALTS_TOLD: usize = 3;
const MOST_HALTS_TOLD_IN_ALL: usize = 16;
const MOST_HALTS_KEPT: usize = 64;

/// What a copy knows of the gateways' clocks.
#[derive(Clone, Debug)]
pub(super) struct Stamps {
    timing: Timing,
    orders: BTreeMap<PointId, GatewayId>,
    marks: BTreeSet<PointId>,
    /// The other points that take halts, each with the value that is one.
    halting: BTreeMap<PointId, f64>,
    /// Each gateway's newest stamp, and a time by which it had been issued.
    newest: BTreeMap<GatewayId, Seen>,
    /// Those for which we have reserved a version, by their writer.
    halts: BTreeMap<(GatewayId, CopyId), Halts>,
    writers: BTreeMap<CopyId, Writer>,
}

/// Two readings of the clock of a peer's present life.
#[derive(Clone, Copy, Debug, Default)]
struct Writer {
    /// That of its latest query to tell of a halt.
    told_at: Option<Duration>,
    /// That of its latest heartbeat, and when we had it.
    heard: Option<(Duration, LocalTime)>,
}

/// The dates of one write's orders, until its version is reserved.
#[derive(Clone, Debug)]
pub(super) struct Dates {
    given_at: LocalTime,
    each: BTreeMap<GatewayId, Date>,
}

#[derive(Clone, Copy, Debug)]
struct Date {
    /// The newest stamp that we had when the write was given.
    first: Seen,
    /// How much later it is known to have been.
    gain: Duration,
    has_halt: bool,
    /// The latest date that is before every halt which may have been given after it.
    limit: Option<Stamp>,
}

/// A stamp, and a time on our own clock.
#[derive(Clone, Copy, Debug)]
struct Seen {
    stamp: Stamp,
    at: LocalTime,
}

/// Some dates of halts, each with when the last of that date was given, oldest first.
#[derive(Clone, Debug, Default)]
struct Halts(Vec<Seen>);

/// What is heard.
impl Stamps {
    pub fn new(line: &Line) -> Self {
        let resets = line.motors.iter().map(|motor| (motor.trip, 0.0));
        let resets = resets.chain(line.programs.iter().map(|it| (it.fault, 0.0)));
        let marks = line.motors.iter().flat_map(|motor| [motor.held, motor.locked]);
        let manuals = line.loops.iter().map(|it| (it.points.mode, Mode::Manual.value()));
        Self {
            timing: line.timing,
            orders: line.orders().into_iter().collect(),
            marks: marks.chain(line.programs.iter().map(|it| it.locked)).collect(),
            halting: resets.chain(manuals).collect(),
            newest: BTreeMap::new(),
            halts: BTreeMap::new(),
            writers: BTreeMap::new(),
        }
    }

    /// Only the gateway itself says which of its lives is the present one.
    pub fn hear_gateway(&mut self, gateway: GatewayId, stamp: Stamp, at: LocalTime) {
        let known = self.newest.entry(gateway).or_insert(Seen { stamp, at });
        if known.stamp.boot() != stamp.boot() {
            *known = Seen { stamp, at };
        }
        known.advance(Seen { stamp, at });
    }

    pub fn hear_copy(&mut self, now: LocalTime, times: &[GatewayTime]) {
        for time in times {
            let Some(AgedStamp { stamp, age_ms }) = time.newest else { continue };
            let age = self.timing.least_on_another_clock(Duration::from_millis(age_ms.into()));
            let seen = Seen { stamp, at: now - age };
            self.newest.entry(time.gateway).and_modify(|known| known.advance(seen));
        }
    }

    /// A peer's heartbeat has come, which it sent at this `uptime`.
    pub fn hear_clock(&mut self, now: LocalTime, from: CopyId, uptime: Duration) {
        let writer = self.writers.entry(from).or_default();
        writer.heard = writer.heard.max(Some((uptime, now)));
        self.age_halts(from);
    }

    /// A peer has restarted, and so has its clock.
    pub fn forget(&mut self, peer: CopyId) {
        self.writers.remove(&peer);
    }

    /// A halt that has waited in a queue looks new. What its writer said later shows how old it is.
    fn age_halts(&mut self, writer: CopyId) {
        let Some(&Writer { told_at: Some(told_at), heard: Some((uptime, heard_at)) }) =
            self.writers.get(&writer)
        else {
            return;
        };
        let Some(age) = uptime.checked_sub(told_at) else { return };
        let latest = heard_at - self.timing.least_on_another_clock(age);
        let theirs = self.halts.iter_mut().filter(|&(&(_, by), _)| by == writer);
        theirs.flat_map(|it| &mut it.1.0).for_each(|halt| halt.at = halt.at.min(latest));
    }

    /// What goes with a batch that is proposed. It is nothing unless that has a point which takes orders.
    pub fn with_batch(&self, now: LocalTime, batch: &Batch) -> Vec<GatewayTime> {
        let gateways = self.gateways_of(batch.values.iter());
        self.times(now, gateways.into_iter().map(|it| (it, Halts::default())).collect())
    }

    fn times(&self, now: LocalTime, each: BTreeMap<GatewayId, Halts>) -> Vec<GatewayTime> {
        let most = (MOST_HALTS_TOLD_IN_ALL / each.len().max(1)).clamp(1, MOST_HALTS_TOLD);
        let time = |(gateway, mut halts): (_, Halts)| {
            halts.merge_down_to(most);
            let newest = self.newest.get(&gateway).map(|seen| seen.aged(now));
            GatewayTime { gateway, newest, halts: halts.0.iter().map(|it| it.aged(now)).collect() }
        };
        each.into_iter().map(time).collect()
    }

    fn gateways_of<'a>(
        &self,
        values: impl Iterator<Item = &'a (Register, f64)>,
    ) -> BTreeSet<GatewayId> {
        values.filter_map(|(register, _)| self.orders.get(&PointId(register.0)).copied()).collect()
    }

    fn is_mark(&self, register: Register) -> bool {
        self.marks.contains(&PointId(register.0))
    }

    fn is_halt(&self, &(register, value): &(Register, f64)) -> bool {
        self.is_mark(register) || self.halting.get(&PointId(register.0)) == Some(&value)
    }
}

/// The steps of a write, in order.
impl Stamps {
    /// A client has given us a write. Its orders get no date for a gateway that we have not `heard`.
    pub fn begin(
        &mut self,
        now: LocalTime,
        me: CopyId,
        values: &[(Register, f64)],
        heard: &[Option<Stamp>],
    ) -> Dates {
        let halted = self.gateways_of(values.iter().filter(|it| self.is_halt(it)));
        let mut each = BTreeMap::new();
        for gateway in self.gateways_of(values.iter()) {
            let Some(&Some(stamp)) = heard.get(gateway.index()) else { continue };
            self.hear_gateway(gateway, stamp, now);
            let (first, has_halt) = (self.newest[&gateway], halted.contains(&gateway));
            if has_halt {
                self.note_halt(now, gateway, me, Seen { at: now, ..first });
            }
            each.insert(gateway, Date { first, gain: Duration::ZERO, has_halt, limit: None });
        }
        Dates { given_at: now, each }
    }

    /// What goes with a query for these writes.
    pub fn with_query<'a>(
        &self,
        now: LocalTime,
        writes: impl Iterator<Item = &'a Dates>,
    ) -> Vec<GatewayTime> {
        let mut each = BTreeMap::<_, Halts>::new();
        for Dates { given_at, each: dates } in writes {
            for (&gateway, date) in dates {
                let halt = date.has_halt.then_some(Seen { at: *given_at, ..date.first });
                each.entry(gateway).or_default().extend(halt);
            }
        }
        self.times(now, each)
    }

    /// Takes what came with a peer's query, and returns what goes with the answer.
    pub fn answer(
        &mut self,
        now: LocalTime,
        (from, query): (CopyId, u64),
        theirs: &[GatewayTime],
    ) -> Vec<GatewayTime> {
        self.hear_copy(now, theirs);
        if theirs.iter().any(|time| !time.halts.is_empty()) {
            let writer = self.writers.entry(from).or_default();
            writer.told_at = writer.told_at.max(Some(Duration::from_micros(query)));
        }
        let mut each = BTreeMap::new();
        for time in theirs {
            for halt in &time.halts {
                self.note_halt(now, time.gateway, from, Seen::of_halt(now, halt));
            }
            each.insert(time.gateway, self.halts_of_others(now, time.gateway, from));
        }
        self.age_halts(from);
        self.times(now, each)
    }

    /// Takes what came with an answer to a query for this write. Its stamps have been [heard](Self::hear_copy).
    pub fn take_answer(&self, now: LocalTime, dates: &mut Dates, theirs: &[GatewayTime]) {
        for time in theirs {
            let halts = time.halts.iter().map(|halt| Seen::of_halt(now, halt));
            self.refine(dates, time.gateway, halts);
        }
    }

    /// Sets when each order in a batch was given. That is saved, and shown to control, together with
    /// the order. One that has no date is too late from the start.
    pub fn stamp(
        &self,
        (now, me): (LocalTime, CopyId),
        registers: &Registers,
        mut dates: Dates,
        values: &mut Vec<(Register, f64)>,
    ) {
        for gateway in Vec::from_iter(dates.each.keys().copied()) {
            self.refine(&mut dates, gateway, self.halts_of_others(now, gateway, me).0.into_iter());
        }
        let stamps = values.iter().filter_map(|&(register, _)| {
            let (stamp_register, gateway) = registers.stamp_of(register)?;
            let Date { first, gain, limit, .. } = *dates.each.get(&gateway)?;
            let limit = limit.filter(|_| !self.is_mark(register));
            let date = earlier_of(first.stamp.later_by(gain), limit);
            Some((stamp_register, Issued::after(date).to_value()))
        });
        values.extend(stamps.collect::<Vec<_>>());
    }

    /// To count back from a newer stamp is sound even if the gateway's clock has stood still. In case ours has,
    /// as in a paused virtual machine, the date is also no later than the first and the least that can have passed since.
    fn refine(&self, dates: &mut Dates, gateway: GatewayId, halts: impl Iterator<Item = Seen>) {
        let (Some(date), given_at) = (dates.each.get_mut(&gateway), dates.given_at) else { return };
        let Seen { stamp, at } = self.newest[&gateway];
        let counted_back = stamp.earlier_by(self.timing.on_another_clock(at - given_at));
        let gain = counted_back.since(date.first.stamp).unwrap_or_default();
        let counted_on = self.timing.least_on_another_clock(given_at - date.first.at);
        date.gain = date.gain.max(gain.min(counted_on));

        let is_later = |halt: &Seen| halt.at > given_at + self.timing.cycle * OVERLAP_CYCLES;
        for halt in halts.filter(is_later).filter(|it| it.stamp.boot() == date.first.stamp.boot()) {
            date.limit = Some(earlier_of(halt.stamp.earlier_by(halt.at - given_at), date.limit));
        }
    }

    fn note_halt(&mut self, now: LocalTime, gateway: GatewayId, writer: CopyId, halt: Seen) {
        let halts = self.halts.entry((gateway, writer)).or_default();
        halts.0.retain(|halt| halt.is_recent(now, &self.timing));
        halts.extend([halt]);
    }

    /// A writer's own halts need no such care, since its versions are in the order of its writes.
    fn halts_of_others(&self, now: LocalTime, gateway: GatewayId, writer: CopyId) -> Halts {
        let others = self.halts.iter().filter(|&(&(of, by), _)| of == gateway && by != writer);
        let mut all = Halts::default();
        all.extend(
            others.flat_map(|it| &it.1.0).filter(|it| it.is_recent(now, &self.timing)).copied(),
        );
        all
    }
}

impl Seen {
    fn of_halt(now: LocalTime, &AgedStamp { stamp, age_ms }: &AgedStamp) -> Self {
        Self { stamp, at: now - Duration::from_millis(age_ms.into()) }
    }

    fn aged(self, now: LocalTime) -> AgedStamp {
        let age_ms = (now - self.at).as_millis().try_into().unwrap_or(u32::MAX);
        AgedStamp { stamp: self.stamp, age_ms }
    }

    /// Whether an order from before it may still be within its deadline.
    fn is_recent(&self, now: LocalTime, timing: &Timing) -> bool {
        now - self.at < timing.on_another_clock(timing.action_deadline)
    }

    fn advance(&mut self, other: Self) {
        if self.stamp.precedes(other.stamp) || self.stamp == other.stamp && other.at < self.at {
            *self = other;
        }
    }
}

impl Halts {
    fn extend(&mut self, more: impl IntoIterator<Item = Seen>) {
        for halt in more {
            let same = self.0.extract_if(.., |it| it.stamp == halt.stamp);
            let at = same.fold(halt.at, |at, same| at.max(same.at));
            self.0.insert(self.0.partition_point(|it| it.at <= at), Seen { at, ..halt });
            self.merge_down_to(MOST_HALTS_KEPT);
        }
    }

    /// Two become one that dates an order as early as either would. An earlier life's orders are void anyway.
    fn merge_down_to(&mut self, most: usize) {
        while self.0.len() > most {
            let (oldest, next) = (self.0.remove(0), &mut self.0[0]);
            next.stamp = earlier_of(next.stamp, Some(oldest.stamp.later_by(next.at - oldest.at)));
        }
    }
}

fn earlier_of(stamp: Stamp, other: Option<Stamp>) -> Stamp {
    other.filter(|other| other.precedes(stamp)).unwrap_or(stamp)
}

#[cfg(test)]
mod tests {
    use baton_model::BootId;

    use super::*;
    use crate::message::Part;
    use crate::outbox::{ROUTINE_BYTES, size_of_encoded};

    #[test]
    fn only_a_later_heartbeat_of_the_same_life_ages_a_halt_whichever_is_read_first() {
        let (writer, gateway, seconds) = (CopyId(1), GatewayId(0), Duration::from_secs);
        let now = LocalTime::default() + seconds(100);
        let halt = AgedStamp { stamp: Stamp::new(BootId(1), now), age_ms: 0 };
        let query = [GatewayTime { gateway, newest: None, halts: vec![halt] }];
        for (sent_s, restarts, age_ms) in [(12, false, 1_636), (9, false, 0), (12, true, 0)] {
            let mut stamps = Stamps::new(&baton_model::example(3));
            stamps.hear_clock(
                if sent_s < 10 { now - seconds(1) } else { now },
                writer,
                seconds(sent_s),
            );
            if restarts {
                stamps.forget(writer);
            }
            stamps.answer(now, (writer, 10_000_000), &query);
            let told = stamps.answer(now, (CopyId(2), 0), &query);
            assert_eq!(told[0].halts, [AgedStamp { age_ms, ..halt }]);
        }
    }

    #[test]
    fn an_answer_fits_in_a_datagram_though_the_most_gateways_have_all_had_many_halts() {
        let (mut stamps, month) = (Stamps::new(&baton_model::example(3)), 30 * 24 * 3_600);
        for second in month..month + 5 {
            let now = LocalTime::default() + Duration::from_secs(second);
            let stamp = AgedStamp { stamp: Stamp::new(BootId(u64::MAX), now), age_ms: 200 };
            let time =
                |id| GatewayTime { gateway: GatewayId(id), newest: None, halts: vec![stamp] };
            let query = Vec::from_iter((0..16).map(time));
            query.iter().for_each(|it| stamps.hear_gateway(it.gateway, stamp.stamp, now));
            stamps.answer(now, (CopyId(1), 0), &query);

            let times = stamps.answer(now, (CopyId(2), 0), &query);
            assert!(times.iter().all(|time| !time.halts.is_empty()));
            let size =
                size_of_encoded(&Part::Counter { query: u64::MAX, counter: u64::MAX, times });
            assert!(size <= ROUTINE_BYTES, "{size} bytes");
        }
    }
}

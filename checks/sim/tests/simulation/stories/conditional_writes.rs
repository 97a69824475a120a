//! Conditional writes and reads from a majority, judged by a linearizability checker that is not ours.

use baton_model::PointId;
use baton_points::{Error, Version};
use baton_sim::{Answer, CallId, MajorityRead};
use porcupine_rs::{Model, Operation, check_operations};

use super::*;

/// One point. Every write has a value of its own, so a value stands for its version.
#[derive(Clone, Debug)]
struct Point;

#[derive(Clone, Debug)]
enum Call {
    Read,
    WriteIf { expected: u64, value: u64 },
    Write(u64),
}

#[derive(Clone, Debug, PartialEq)]
enum Return {
    Value(u64),
    Saved,
    Refused,
}

impl Model for Point {
    type State = u64;
    /// A call that was never answered may take effect at any later time, or never.
    type Op = (Call, Option<Return>);
    type Metadata = ();

    fn init() -> u64 {
        0
    }

    fn step(&held: &u64, (call, returned): &Self::Op) -> (bool, u64) {
        let (due, next) = match *call {
            Call::Read => (Return::Value(held), held),
            Call::WriteIf { expected, .. } if expected != held => (Return::Refused, held),
            Call::WriteIf { value, .. } | Call::Write(value) => (Return::Saved, value),
        };
        (returned.as_ref().is_none_or(|returned| *returned == due), next)
    }
}

/// The calls, timed by the order of their beginnings and ends.
#[derive(Default)]
struct CallRecord {
    calls: Vec<Operation<Point>>,
    events: i64,
}

impl CallRecord {
    fn begin(&mut self, operator: u32, call: Call) {
        self.events += 1;
        let (client_id, call_time, op) = (Some(operator), self.events, (call, None));
        self.calls.push(Operation {
            client_id,
            call_time,
            return_time: i64::MAX,
            op,
            metadata: None,
        });
    }

    fn end(&mut self, operator: u32, returned: Return) {
        self.events += 1;
        let last = self.calls.iter_mut().rfind(|it| it.client_id == Some(operator)).unwrap();
        (last.return_time, last.op.1) = (self.events, Some(returned));
    }

    /// A read without an answer says nothing, and would only lengthen the search.
    fn is_linearizable(&mut self) -> bool {
        self.calls.retain(|it| !matches!(it.op, (Call::Read, None)));
        check_operations(&self.calls)
    }
}

/// An operator who reads a point and then writes it, if nobody else has.
#[derive(Clone, Copy)]
enum Operator {
    Resting(Time, Option<(u64, Version)>),
    Reading(MajorityRead, Time),
    Writing(CallId, Time),
}

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    saved: u32,
    refused: u32,
    in_doubt: u32,
}

/// Three operators at work on one point, and the record of their calls.
struct ControlRoom {
    story: Story,
    random: fastrand::Rng,
    point: PointId,
    record: CallRecord,
    counts: Counts,
    /// Whether they also read without a majority.
    reads_one_copy: bool,
}

impl ControlRoom {
    fn fail_a_copy(&mut self, may_lose_a_disk: bool) -> Vec<FaultId> {
        let (copies, story) = (self.story.copies(), &mut self.story);
        let victim = copies[self.random.usize(..copies.len())];
        let others: Vec<_> = copies.iter().copied().filter(|&it| it != victim).collect();
        match self.random.u8(..5) {
            0 => story.inject(Fault::PowerCut(victim)),
            1 => story.inject(Fault::Stall(victim, None)),
            2 => story.clog(&[victim], &others),
            3 => story.inject(Fault::Network(Conditions::LOSSY)),
            _ if may_lose_a_disk => {
                story.restart_with(victim, Damage::Empty);
                Vec::new()
            }
            _ => story.part(&[victim], &others),
        }
    }

    /// What an operator is doing a moment later, if that has changed.
    fn advance(&mut self, name: u32, operator: Operator) -> Option<Operator> {
        let (copies, world) = (self.story.copies(), &mut self.story.world);
        let (now, at) = (world.now(), copy(copies[self.random.usize(..copies.len())]));
        let until = now + ms(self.random.u64(..120));
        let (returned, seen) = match operator {
            Operator::Resting(until, _) if now < until => return None,
            Operator::Resting(_, None)
                if self.reads_one_copy && self.random.bool() && world.status(at).is_some() =>
            {
                let shown = world.look(at, &[self.point]).ok()?[0].value?;
                self.record.begin(name, Call::Read);
                (Some(Return::Value(shown as u64)), None)
            }
            Operator::Resting(_, None) => {
                self.record.begin(name, Call::Read);
                return Some(Operator::Reading(world.read_from_majority(at, self.point), now));
            }
            Operator::Resting(_, Some(seen)) => {
                return Some(Operator::Writing(self.write(name, at, seen), now));
            }
            Operator::Reading(read, since) => match world.history().majority_reads.get(&read) {
                Some(&Some((value, version))) => {
                    (Some(Return::Value(value as u64)), Some((value as u64, version)))
                }
                None if now - since < ms(2_000) => return None,
                _ => (None, None),
            },
            Operator::Writing(call, since) => match world.answer(call) {
                Some(Answer::Written(_)) => (Some(Return::Saved), None),
                Some(Answer::Failed(Error::Changed(_))) => (Some(Return::Refused), None),
                None if now - since < ms(2_000) => return None,
                _ => (None, None),
            },
        };
        self.counts.saved += u32::from(returned == Some(Return::Saved));
        self.counts.refused += u32::from(returned == Some(Return::Refused));
        self.counts.in_doubt += u32::from(returned.is_none());
        returned.into_iter().for_each(|returned| self.record.end(name, returned));
        Some(Operator::Resting(until, seen))
    }

    /// One write in six has no condition.
    fn write(&mut self, name: u32, at: CopyId, (expected, version): (u64, Version)) -> CallId {
        let (world, is_plain) = (&mut self.story.world, self.random.u8(..6) == 0);
        let id = match is_plain {
            true => world.write(at, &[self.point]),
            false => world.write_if(at, self.point, version),
        };
        let value = id.value() as u64;
        let call = if is_plain { Call::Write(value) } else { Call::WriteIf { expected, value } };
        self.record.begin(name, call);
        id
    }
}

/// Returns whether the record is linearizable.
fn operate(seed: u64, has_faults: bool, reads_one_copy: bool) -> (bool, Counts) {
    let setup = Setup { copies: [3, 5][seed as usize % 2], ..Setup::default() };
    let story = Story::steady(setup, seed);
    let mut room = ControlRoom {
        point: *story.world.writable_points().last().unwrap(),
        story,
        random: fastrand::Rng::with_seed(seed),
        record: CallRecord::default(),
        counts: Counts::default(),
        reads_one_copy,
    };
    let mut operators = [0, 1, 2].map(|name| (name, Operator::Resting(Time(0), None)));
    let mut faults = Vec::new();
    for tick in 0..5_000 {
        room.story.wait(1);
        if has_faults && tick % 700 == 0 {
            room.story.heal(faults);
            faults = room.fail_a_copy(tick == 1_400);
        }
        for (name, operator) in &mut operators {
            *operator = room.advance(*name, *operator).unwrap_or(*operator);
        }
    }
    room.story.end();
    (room.record.is_linearizable(), room.counts)
}

#[test]
fn on_a_healthy_line_every_conditional_write_is_saved_or_refused_in_one_order() {
    let runs = over_seeds(20, |seed| operate(seed, false, false));
    assert!(runs.iter().all(|&(is_linearizable, _)| is_linearizable), "{runs:?}");
    assert!(
        runs.iter().all(|(_, it)| it.saved > 30 && it.refused > 10 && it.in_doubt < 3),
        "{runs:?}"
    );
}

#[test]
fn they_keep_one_order_while_copies_fail() {
    let runs = over_seeds(100, |seed| operate(seed, true, false));
    assert!(runs.iter().all(|&(is_linearizable, _)| is_linearizable), "{runs:?}");
    let total =
        |count: fn(&Counts) -> u32| runs.iter().map(|(_, counts)| count(counts)).sum::<u32>();
    assert!(
        total(|it| it.saved) > 1_000
            && total(|it| it.refused) > 300
            && total(|it| it.in_doubt) > 50,
        "{runs:?}"
    );
}

#[test]
fn the_checker_finds_that_reads_from_one_copy_do_not() {
    assert!((0..20).any(|seed| !operate(seed, true, true).0));
}

#[test]
fn of_five_writes_that_name_one_version_at_one_moment_exactly_one_is_saved() {
    over_seeds(30, |seed| {
        let mut story = Story::seeded(Setup { copies: 5, ..Setup::default() }, seed);
        story.wait(3_000);
        let point = story.world.writable_points()[0];
        let write = |at| story.world.write_if(CopyId(at), point, Version::INITIAL);
        let calls: Vec<_> = (0..5).map(write).collect();
        story.wait(2_000);
        let answers: Vec<_> = calls.iter().map(|&call| story.world.answer(call).unwrap()).collect();
        let refused = answers.iter().filter(|&&it| it == Answer::Failed(Error::Changed(point)));
        assert_eq!(
            (answers.iter().filter_map(|it| it.saved()).count(), refused.count()),
            (1, 4),
            "{answers:?}"
        );
        story.end();
    });
}

/// The answers to the first write's read are held up until it has failed, and another has taken its place.
#[test]
fn a_write_is_not_compared_with_what_was_read_before_it_began() {
    let answers = over_seeds(30, |seed| {
        let mut story = Story::steady(Setup::default(), seed);
        story.inject(Fault::Network(Conditions { latency: ms(10), ..QUIET }));
        let point = story.world.writable_points()[0];
        story.world.write_if(copy(C), point, Version::INITIAL);
        story.wait(20 + seed);
        let clog = story.clog(&[A, B], &[C]);
        story.wait(100);
        let plain = story.world.write(copy(A), &[point]);
        story.wait(200);
        assert!(story.world.answer(plain).unwrap().saved().is_some());
        let late = story.world.write_if(copy(C), point, Version::INITIAL);
        story.wait(1_400);
        story.heal(clog);
        story.wait(1_000);
        let answer = story.world.answer(late).unwrap();
        assert_eq!(answer.saved(), None, "seed {seed}: the point had changed before it was asked");
        story.end();
        answer == Answer::Failed(Error::Changed(point))
    });
    assert!(answers.contains(&true), "none was still waiting when the answers came");
}

#[test]
fn a_survivor_that_has_yet_to_catch_up_answers_no_read_from_a_majority() {
    let mut story = Story::steady(Setup::default(), 0);
    let point = story.world.writable_points()[0];
    story.part(&[A], &[B, C]);
    story.part(&[B], &[C]);
    story.restart_with(C, Damage::Corrupt);
    story.wait(4_000);
    story.make_survivor(C);
    story.reconnect();
    let read = |_| (story.world.read_from_majority(copy(C), point), story.wait(10)).0;
    let reads: Vec<_> = (0..300).map(read).collect();
    // The simulator stops at an answer that shows no value.
    assert!(story.world.history().majority_reads[&reads[250]].is_some());
    story.end();
}

//! Measured and computed points, as the copies show them.

mod budget;
mod figures;
mod order;
mod usual_rate;

use baton_line::Record;
use baton_model::{PointId, PointKind};
use baton_points::{Quality, Reading};
use baton_sim::Queue;

use super::clients::*;
use super::*;

/// Not a multiple of the cycle, so that looks fall at every phase of it.
const LOOK: Duration = ms(107);

/// What was seen at C, and on the network, over a span.
#[derive(Default)]
struct Seen {
    /// Of a sample of the sensors, and of the computed points, at each look.
    ages: [Vec<Duration>; 2],
    /// How long into the span C last did not answer, and last had a sensor that was not good.
    last_closed: Duration,
    last_poor: Duration,
    /// The bytes of the point plane, and of both, in each second.
    points: Vec<f64>,
    both: Vec<f64>,
    datagrams: usize,
    overflowed: usize,
    longest_queue: Duration,
    longest_gap: Duration,
    takeovers: usize,
}

impl Seen {
    fn age_p99(&self, kind: usize) -> Duration {
        let mut ages = self.ages[kind].clone();
        ages.sort();
        ages.get(ages.len() * 99 / 100).copied().unwrap_or_default()
    }
}

fn mean(seconds: &[f64]) -> f64 {
    seconds.iter().sum::<f64>() / seconds.len() as f64
}

fn busiest(seconds: &[f64]) -> f64 {
    seconds.iter().copied().fold(0.0, f64::max)
}

fn with_round_trip(millis: u64) -> Conditions {
    Conditions { latency: ms(millis) / 2, ..Conditions::HEALTHY }
}

/// A queue of the line's own, as if every line of a plant did the same at once.
fn capped(rate: f64, depth: u64, links: Conditions) -> Conditions {
    Conditions { queue: Some(Queue { rate, others: 0.0, depth: ms(depth) }), ..links }
}

impl Story {
    fn full_line(copies: u8, seed: u64) -> Self {
        let mut story = Self::seeded(Setup { copies, ..Setup::full_line() }, seed);
        story.plane = Some(Plane::Points);
        // Real gateways do not scan in step.
        for gateway in story.gateways() {
            story.wait(25);
            story.restart(&[gateway]);
        }
        story.wait(4_000);
        story
    }

    pub(super) fn sensors(&self) -> Vec<PointId> {
        let gateways = self.world.line().gateways.iter();
        gateways.flat_map(|gateway| gateway.sensors.clone()).map(PointId).collect()
    }

    fn computed(&self) -> Vec<PointId> {
        self.world.line().catalog.range_of(PointKind::Computed).map(PointId).collect()
    }

    fn look(&mut self, node: NodeId, points: &[PointId]) -> Option<Vec<Reading>> {
        self.world.status(copy(node))?;
        self.world.look(copy(node), points).ok()
    }

    /// Whether all running copies show the same of every sensor.
    fn sensors_agree(&mut self) -> bool {
        self.agree_on(&self.sensors())
    }

    fn agree_on(&mut self, points: &[PointId]) -> bool {
        let mut running = self.copies();
        running.retain(|&node| self.world.status(copy(node)).is_some());
        let shown = |r: &Reading| (r.value, r.version, r.last_known);
        let views = running.into_iter().map(|node| self.look(node, points).expect("it answers"));
        let views: Vec<Vec<_>> = views.map(|view| view.iter().map(shown).collect()).collect();
        views.len() > 1 && views.iter().all(|view| *view == views[0])
    }

    /// How many sensors are not good, over all copies.
    fn poor_sensors(&mut self) -> usize {
        let (sensors, copies) = (self.sensors(), self.copies());
        let readings = copies.into_iter().flat_map(|node| self.look(node, &sensors).unwrap());
        readings.filter(|reading| reading.quality != Quality::Good).count()
    }

    /// Keeps every scan from the holder, so that its computed points come to rest.
    fn stop_computing(&mut self) {
        let links = Links { from: self.gateways(), to: self.copies(), only: Some(Plane::Lease) };
        self.inject(Fault::Cut(links));
    }

    /// Whether all running copies show the same of every point.
    fn has_converged(&mut self) -> bool {
        self.agree_on(&self.world.line().catalog.ids().collect::<Vec<_>>())
    }

    /// Stops every sensor of a line with two gateways or more.
    fn freeze_sensors(&mut self) {
        self.world.set_changes_per_scan(0);
        for number in 1..=self.gateways().len() {
            self.world.set_sensor(&format!("T{number}-TE"), 20.0);
        }
    }

    /// Runs with the standard load's writes.
    fn watch(&mut self, seconds: u32) -> Seen {
        let (began, mut seen) = (self.world.now(), Seen::default());
        let samples = [(self.sensors(), 97), (self.computed(), 11)];
        let samples = samples.map(|(all, step)| all.into_iter().step_by(step).collect::<Vec<_>>());
        let (writable, copies) = (self.world.writable_points(), self.copies());
        let mut writes = writable.iter().cycle().zip(copies.iter().cycle());
        _ = [Plane::Lease, Plane::Points].map(|plane| self.world.take_traffic(plane));
        for step in 1..=seconds * 1_000 {
            self.wait(1);
            if let Some((&point, &node)) = (step % 20 == 0).then(|| writes.next()).flatten() {
                self.world.write(copy(node), &[point]);
            }
            if step % LOOK.as_millis() as u32 == 0 {
                self.note_look(&mut seen, &samples, began);
            }
            if step % 1_000 == 0 {
                let points = self.world.take_traffic(Plane::Points);
                let both = points + self.world.take_traffic(Plane::Lease);
                seen.points.push(points.bytes as f64);
                seen.both.push(both.bytes as f64);
                seen.datagrams += both.datagrams;
                seen.overflowed += both.overflowed;
            }
        }
        self.note_cycles(&mut seen, began);
        seen
    }

    fn note_look(&mut self, seen: &mut Seen, samples: &[Vec<PointId>; 2], began: Time) {
        let elapsed = self.world.now() - began;
        seen.longest_queue = seen.longest_queue.max(self.world.queueing());
        let [Some(sensors), Some(computed)] = samples.each_ref().map(|sample| self.look(C, sample))
        else {
            return (seen.last_closed, seen.last_poor) = (elapsed, elapsed);
        };
        if sensors.iter().any(|reading| reading.quality != Quality::Good) {
            seen.last_poor = elapsed;
        }
        // What has no value is as old as anything can be.
        for (ages, readings) in seen.ages.iter_mut().zip([sensors, computed]) {
            ages.extend(readings.iter().map(|reading| reading.age.unwrap_or(elapsed)));
        }
    }

    fn note_cycles(&self, seen: &mut Seen, began: Time) {
        let cycles = self.world.history().log.iter().filter_map(|(t, at, record)| match record {
            Record::Cycle { epoch, .. } if *t > began && *at == gateway(G1) => Some((*t, *epoch)),
            _ => None,
        });
        let (times, epochs): (Vec<_>, Vec<_>) = cycles.unzip();
        seen.takeovers = epochs.windows(2).filter(|pair| pair[0] != pair[1]).count();
        let times = [&[began], &times[..], &[self.world.now()]].concat();
        seen.longest_gap = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    }

    fn watch_under(&mut self, fault: Fault, seconds: u32) -> Seen {
        let fault = self.inject(fault);
        let seen = self.watch(seconds);
        self.heal(fault);
        seen
    }

    fn watch_on(&mut self, network: Conditions, seconds: u32) -> Seen {
        self.watch_under(Fault::Network(network), seconds)
    }

    fn deafen_c(&mut self, seconds: u32) {
        let cut = self.cut(&self.nodes(), &[C]);
        self.watch(seconds);
        self.heal(cut);
    }

    fn stall_copies(&mut self, millis: u64) {
        let stalls = self.inject_at(&self.copies(), |node| Fault::Stall(node, None));
        self.wait(millis);
        self.heal(stalls);
    }
}

#[test]
fn a_reading_is_given_as_the_decimal_that_control_takes_it_for() {
    let mut story = Story::serving(Setup::default());
    story.world.set_sensor("T1-TE", 21.3);
    story.wait(2_000);
    let sensor = story.world.point("T1-TE");
    assert_eq!(story.read(C, sensor).unwrap().value, Some(21.3));
}

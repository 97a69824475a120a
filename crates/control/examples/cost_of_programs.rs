//! Times what a holder does with a generated line's states in each cycle, with and without its programs.

use std::hint::black_box;
use std::time::{Duration, Instant};

use baton_control::{Aged, Sample, Section, State, Step};
use baton_model::{BootId, GatewayId, Io, Line, LocalTime, Stamp};
use baton_plant::{Options, Simulator, generate};

const CYCLES: u32 = 5_000;

struct Gateway {
    id: GatewayId,
    section: Section,
    state: State,
    process: Simulator,
    inputs: Vec<f32>,
}

/// The two lines take turns, so that they meet the same noise from the rest of the machine.
fn main() {
    let mut lines = [false, true].map(|programs| {
        let text = generate(&Options { programs, ..Options::default() });
        let line = Line::parse_with("line.toml", &text, &baton_plant::sources()).unwrap();
        let gateways: Vec<_> =
            line.roster().gateway_ids().map(|id| Gateway::new(&line, id)).collect();
        (line, gateways, Vec::new(), Vec::new())
    });
    for number in 1..=CYCLES {
        for (line, gateways, times, sizes) in &mut lines {
            let (time, size): (Vec<_>, Vec<_>) =
                gateways.iter_mut().map(|it| it.cycle(line, number)).unzip();
            times.push(time.into_iter().sum::<Duration>());
            sizes.extend(size);
        }
    }
    for (line, _, times, sizes) in &mut lines {
        times.sort();
        sizes.sort();
        let (median, p99, bytes) =
            (times[times.len() / 2], times[times.len() * 99 / 100], sizes[sizes.len() / 2]);
        println!(
            "{} programs: a cycle takes {median:.0?} (p99 {p99:.0?}), and a patch {bytes} bytes",
            line.programs.len()
        );
    }
}

impl Gateway {
    fn new(line: &Line, id: GatewayId) -> Self {
        let (section, inputs) =
            (Section::new(line, id), vec![f32::NAN; line.gateways[id.index()].inputs.len()]);
        Self { id, state: section.blank(), section, process: Simulator::new(line, id, 0), inputs }
    }

    /// Gives the time of the step, its patch and its displayed values, and the size of the patch.
    fn cycle(&mut self, line: &Line, number: u32) -> (Duration, usize) {
        let (wanted, mut readings) = (&line.gateways[self.id.index()].inputs, Vec::new());
        self.process.scan(&mut readings);
        for (id, reading) in readings {
            if let Ok(at) = wanted.binary_search(&id) {
                self.inputs[at] = reading;
            }
        }
        let taken = Stamp::new(BootId(1), LocalTime::default() + line.timing.cycle * number);
        let (number, inputs) = (number.into(), self.inputs.clone());
        let step = Step {
            sample: Sample {
                taken,
                number,
                inputs,
                lost: Vec::new(),
                unconfirmed: Vec::new(),
                upsets: 0,
                readback: None,
                is_new: true,
            },
            sample_age: Duration::ZERO,
            epoch: Default::default(),
            downtime: Duration::ZERO,
            remote: vec![None::<Aged>; self.section.remote_points().count()],
            offers: Vec::new(),
            books: Default::default(),
            is_confirmed: true,
            through: Some(Default::default()),
            unsettled: Vec::new(),
            stop_keys: Vec::new(),
            forces: Default::default(),
        };
        let began = Instant::now();
        let next = self.section.step(&self.state, &step).state;
        let patch = next.since(&self.state);
        black_box(self.section.shown(&next));
        let time = began.elapsed();
        self.process.write(&next.outputs(self.section.actuators()));
        self.state = next;
        (time, patch.bytes())
    }
}

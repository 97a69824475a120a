//! The line that is simulated: tiny, so that a run is fast and its trace is short.

use std::fmt::Write;
use std::time::Duration;

use baton_model::{ActuatorId, CopyConfig, GatewayId, Line, PointId, RevisionId, Takeover};

/// The top of every written point's span. Each write has a whole number below it to itself.
pub(crate) const SPAN: f64 = 100_000.0;

/// The position of the loop's valve among a gateway's outputs.
pub const VALVE: usize = 0;
/// The position of the valve that follows the hand station.
pub const STATION: usize = 1;
/// The position of the dosing pump.
pub const PUMP: usize = 2;
/// The position of the motor, on a line that [has logic](Setup::has_logic).
pub const MOTOR: usize = 3;
/// The positions of the two valves that a program drives, on a line that [has programs](Setup::has_programs) but no logic.
pub const SAWTOOTH: usize = 3;
/// See [`SAWTOOTH`].
pub const DOSING_VALVE: usize = 4;

/// What [`Setup::has_programs`] adds to each tank's points, actuators and blocks.
const PROGRAM: [&str; 3] = [
    r#", { name = "GO", span = [0, 1] }"#,
    r#", { name = "SAW", safe = 0 }, { name = "DV", safe = 0 }"#,
    "\nprograms = [{ name = 'TANK', file = 'tank.st', max_instructions = 2000 }]",
];

/// What [`Setup::has_logic`] adds to each tank: a block of every kind that remembers something. `T1-TE`
/// counts from 0 to 99, so the conditions on it come and go, and for all tanks but one it is remote.
const MORE_ACTUATORS: &str = r#", { name = "M", safe = 0 }, { name = "LV", safe = 0, rest = 50 },
    { name = "TV{1..2}", safe = 0, rest = 20 }"#;
const MORE_LOOPS: &str = r#",
    { name = "LIC", pv = "FT", actuator = "LV", setpoint = 50, gain = 2, latch = true, track = { when = ["TE > 97"], output = 0 } },
    { name = "TIC", pv = "T1-TE", cascade = "JIC", setpoint = 50, gain = 0.2, integral_s = 20, derivative_s = 1, ramp_per_min = 60 },
    { name = "JIC", pv = "FT", setpoint = 50, gain = 0.5, integral_s = 5, feedforward = { from = "TE", gain = 0.1 }, split = [{ actuator = "TV1", closed_at = 60, open_at = 0 }, { actuator = "TV2", closed_at = 40, open_at = 100 }] }"#;
const MORE_BLOCKS: &str = r#"
    motors = [{ actuator = "M", interlocks = ["T1-TE > 98"] }]
    alarms = [{ name = "TAH", when = "TE > 60", on_delay_s = 2, off_delay_s = 1, text = "Warm" },
              { name = "XA", when = "T1-M.TRIP != 0", on_delay_s = 0, text = "Tripped" }]"#;

/// What a revision adds to each tank. It changes the id of every point, and the layout of every state.
const REVISED: &[(&str, &str)] = &[
    ("points = [", "points = [{ name = 'AA', span = [0, 10], initial = 1 }, "),
    ("sensors = [", "sensors = [{ name = 'AT', span = [0, 1] }, "),
    (
        "actuators = [",
        "calculations = [{ name = 'AY', value = 'FT + AA', span = [0, 110] }]\nactuators = [",
    ),
];

const KETTLE: &str = include_str!("../../../examples/resin-kettle/kettle.toml");
const PHASES: &str = include_str!("../../../examples/resin-kettle/phases.st");
const GRAPHIC: &str = include_str!("../../../examples/resin-kettle/kettle.svg");

/// What it does to the kettle. It changes a phase, moves its variables, and adds a recipe before the one that runs.
const KETTLE_REVISED: [(&str, &str); 3] = [
    ("VAR_INPUT Amount", "VAR Added : INT; END_VAR VAR_INPUT Amount"),
    ("120.0", "125.0"),
    (
        "[[unit.recipes]]",
        "[[unit.recipes]]\nname = 'DUMP'\nsteps = [{ name = 'DISCHARGE' }]\n[[unit.recipes]]",
    ),
];

/// What a line is like before anything goes wrong.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many copies.
    pub copies: u8,
    /// How many gateways.
    pub gateways: u8,
    /// Whether each has a partner. Those come after them all. Copy `a` is then the home, `b` shares a machine with
    /// the gateways, and `c` with their partners.
    pub is_paired: bool,
    /// Whether gateways that have no partners are spread over the first three copies' machines.
    pub shares_machines: bool,
    /// Whether the copies' hosts say that they are busy, so that writes may be gathered.
    pub is_busy: bool,
    /// Whether they are short of cores too.
    pub is_short_of_cores: bool,
    /// Whether every node is on a second network too.
    pub has_two_networks: bool,
    /// How a successor ends the old lease.
    pub takeover: Takeover,
    /// Points a second. A low rate stretches a tiny catch-up to the length of a real one.
    pub catch_up_rate: Option<u32>,
    /// Bytes a second of displayed values to each copy.
    pub display_rate: u32,
    /// How many recipe points there are behind each gateway.
    pub recipe_points: u32,
    /// What each loop's flow meter reads. Below the setpoint of 60, the valve creeps open.
    pub flow: f32,
    /// How far a reading of the flow may be off, in percent of span.
    pub noise_percent: f32,
    /// How many sensors there are behind each gateway that only operators look at: `T1-TI00001` and on.
    pub displayed_sensors: u32,
    /// How many of those change in each scan.
    pub changes_per_scan: usize,
    /// How many more loops there are behind each gateway, as a load: `T1-XIC1` and on.
    pub more_loops: u32,
    /// Whether each of those has a flow meter of its own, `T1-XT1` and on, as noisy as the tank's.
    pub has_more_meters: bool,
    /// Whether each tank also has a P-only loop, a cascade, a motor and alarms.
    pub has_logic: bool,
    /// Whether each tank runs a program.
    pub has_programs: bool,
    /// Its source.
    pub program: &'static str,
    /// Whether the first gateway also has the example's resin kettle. A story must move its sensors.
    pub has_kettle: bool,
    /// Changes to the line's file, each a text in it and what replaces that.
    pub amendments: &'static [(&'static str, &'static str)],
    /// A deadline in place of the file's, which a new file may be refused and a saved revision still has.
    pub saved_action_deadline: Option<std::time::Duration>,
    /// Whether its nodes can take revisions.
    pub is_revised: bool,
    /// The seed of their edits, if those are random and of every kind.
    pub edits: Option<u64>,
    /// If its copies come and go: how many it is made with. `copies` must then count every seat. It must take revisions.
    pub first_copies: Option<u8>,
    /// The longest that a healthy disk takes to sync.
    pub sync_time: Duration,
    /// Whether every message is encoded and decoded on its way.
    pub encodes: bool,
    /// Whether every point is read and checked after every step of every copy. That is slow.
    pub scrutinises: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            copies: 3,
            gateways: 2,
            is_paired: false,
            shares_machines: false,
            is_busy: false,
            is_short_of_cores: false,
            has_two_networks: false,
            takeover: Takeover::Fence,
            catch_up_rate: None,
            display_rate: Line::USUAL_DISPLAY_RATE,
            recipe_points: 3,
            flow: 50.0,
            noise_percent: 0.0,
            displayed_sensors: 0,
            changes_per_scan: 0,
            more_loops: 0,
            has_more_meters: false,
            has_logic: false,
            has_programs: false,
            program: include_str!("tank.st"),
            has_kettle: false,
            amendments: &[],
            saved_action_deadline: None,
            is_revised: false,
            edits: None,
            first_copies: None,
            sync_time: Duration::from_millis(2),
            encodes: true,
            scrutinises: false,
        }
    }
}

/// The points and actuators of the tank behind one gateway.
#[derive(Clone, Debug)]
pub(crate) struct Tank {
    /// Written, and followed by an actuator, so that each command shows which write it rests on.
    pub station: PointId,
    pub recipe: Vec<PointId>,
    /// The loop's measurement. By default the valve creeps open at 1% a second.
    pub flow: PointId,
    pub setpoint: PointId,
    /// The other loops' measurements.
    pub more_flows: Vec<PointId>,
    /// Measured, and different in most scans.
    pub temperature: PointId,
    /// Measured, and read by no block.
    pub displayed: Vec<PointId>,
    /// Computed.
    pub valve_output: PointId,
    /// Takes doses.
    pub pump: ActuatorId,
}

impl Setup {
    /// A line of a real size: 300 loops, and 46,000 sensors that change 5,000 times a second.
    pub fn full_line() -> Self {
        let (gateways, recipe_points, displayed_sensors, changes_per_scan) = (4, 500, 11_500, 125);
        let sizes = Self { gateways, recipe_points, displayed_sensors, ..Self::default() };
        Self { changes_per_scan, more_loops: 74, encodes: false, ..sizes }
    }

    pub(crate) fn line(&self) -> Line {
        self.line_with(&[])
    }

    /// The line under a later revision. Every second one is like the first.
    pub(crate) fn revision(&self, number: u64) -> Line {
        let line = self.line_with(if number.is_multiple_of(2) { REVISED } else { &[] });
        Line { revision: RevisionId { number, ..line.revision }, ..line }
    }

    fn line_with(&self, revised: &[(&str, &str)]) -> Line {
        let copies = (0..self.first_copies.unwrap_or(self.copies)).map(|it| (it, 0));
        let mut line = self.finish(self.file_with(&Vec::from_iter(copies), revised).1);
        for name in ('a'..).map(String::from).take(self.copies.into()).skip(line.copies.len()) {
            line.copies.push(CopyConfig { host: name.clone(), name, ..line.copies[0].clone() });
        }
        line
    }

    /// The file that has these copies, each with the third number of its address.
    pub(crate) fn file(&self, copies: &[(u8, u8)], is_revised: bool) -> (String, Line) {
        self.file_with(copies, if is_revised { REVISED } else { &[] })
    }

    fn file_with(&self, copies: &[(u8, u8)], revised: &[(&str, &str)]) -> (String, Line) {
        let Self { gateways, recipe_points, .. } = self;
        let displayed = match self.displayed_sensors {
            0 => String::new(),
            count => format!(", {{ name = 'TI{{00001..{count:05}}}', span = [0, 100] }}"),
        };
        let more = |text: &str| -> String {
            (1..=self.more_loops).map(|number| text.replace('#', &number.to_string())).collect()
        };
        let valves = more(", { name = 'XV#', safe = 0, rest = 30 }");
        let (pv, meters) = match self.has_more_meters {
            true => ("XT#", more(", { name = 'XT#', span = [0, 100] }")),
            false => ("FT", String::new()),
        };
        let loops = more(&format!(
            ", {{ name = 'XIC#', pv = '{pv}', actuator = 'XV#', setpoint = 60, gain = 0.1, integral_s = 10 }}",
        ));
        let [actuators, logic, blocks] =
            if self.has_logic { [MORE_ACTUATORS, MORE_LOOPS, MORE_BLOCKS] } else { [""; 3] };
        let [go, driven, program] = if self.has_programs { PROGRAM } else { [""; 3] };
        let names: Vec<_> = (1..=*gateways).map(|number| format!("g{number}")).collect();
        let mut text = format!(
            r#"name = "sim"
            [[unit]]
            name = "T{{1..{gateways}}}"
            gateways = {names:?}
            points = [{{ name = "HS", span = [0, {SPAN}], initial = 0 }},
                      {{ name = "RCP{{0001..{recipe_points:04}}}", span = [0, {SPAN}], initial = 0 }}{go}]
            sensors = [{{ name = "FT", span = [0, 100] }},
                       {{ name = "TE", span = [0, 100], simulate = {{ start = 0 }} }}{meters}{displayed}]
            actuators = [{{ name = "FV", safe = 0, rest = 30 }},
                         {{ name = "HV", safe = "hold", follows = "HS" }},
                         {{ name = "DP", safe = 0, actions = true }}{actuators}{driven}{valves}]
            loops = [{{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 60, gain = 1, integral_s = 10 }}{logic}{loops}]{blocks}{program}
            "#
        );
        let copies = copies
            .iter()
            .map(|&(id, site)| ("copy", char::from(b'a' + id).to_string(), site, id + 1));
        let partners = names.iter().filter(|_| self.is_paired).map(|name| format!("{name}b"));
        let gateways = names.iter().cloned().chain(partners).zip(self.copies + 1..);
        for (kind, name, site, host) in
            copies.chain(gateways.map(|(name, host)| ("gateway", name, 0, host)))
        {
            writeln!(text, "[[{kind}]]\nname = '{name}'\naddress = '127.0.{site}.{host}'")
                .expect("a string takes any text");
        }
        for (old, new) in self.amendments.iter().chain(revised) {
            assert!(text.contains(old), "the line's file has no {old}");
            text = text.replacen(old, new, 1);
        }
        let kettle = |text: &str| {
            let edits = KETTLE_REVISED.iter().filter(|_| !revised.is_empty());
            edits.fold(text.to_owned(), |text, (old, new)| text.replace(old, new))
        };
        if self.has_kettle {
            text += &kettle(&KETTLE[KETTLE.find("[[unit]]").expect("it has one")..]);
        }
        let sources = [
            ("tank.st".into(), self.program.into()),
            ("phases.st".into(), kettle(PHASES)),
            ("kettle.svg".into(), GRAPHIC.into()),
        ]
        .into();
        let line = Line::parse_with("simulated line", &text, &sources)
            .unwrap_or_else(|error| panic!("{error}"));
        (text, line)
    }

    /// Adds what its file does not say.
    pub(crate) fn finish(&self, mut line: Line) -> Line {
        if self.is_paired {
            pair_up(&mut line);
        } else if self.shares_machines {
            for (gateway, host) in line.gateways.iter_mut().zip([1, 2, 3].iter().cycle()) {
                gateway.host = format!("127.0.0.{host}");
            }
        }
        if let Some(deadline) = self.saved_action_deadline {
            line.timing.action_deadline = deadline;
        }
        let Self { takeover, catch_up_rate, display_rate, .. } = *self;
        Line { takeover, catch_up_rate, display_rate, ..line }
    }

    pub(crate) fn tank(&self, line: &Line, gateway: GatewayId) -> Tank {
        let point = |tag: &str| {
            let name = format!("T{}-{tag}", gateway.0 + 1);
            line.catalog.find(&name).unwrap_or_else(|| panic!("the line has no {name}"))
        };
        let meters = if self.has_more_meters { self.more_loops } else { 0 };
        Tank {
            station: point("HS"),
            recipe: (1..=self.recipe_points).map(|n| point(&format!("RCP{n:04}"))).collect(),
            flow: point("FT"),
            more_flows: (1..=meters).map(|n| point(&format!("XT{n}"))).collect(),
            temperature: point("TE"),
            displayed: (1..=self.displayed_sensors).map(|n| point(&format!("TI{n:05}"))).collect(),
            setpoint: point("FIC.SP"),
            valve_output: point("FIC.OUT"),
            pump: ActuatorId(line.gateways[gateway.index()].actuators.start + PUMP as u16),
        }
    }
}

/// A file may pair only gateways that have real devices.
fn pair_up(line: &mut Line) {
    let sections = line.gateways.len() / 2;
    for (at, gateway) in line.gateways.iter_mut().enumerate() {
        gateway.partner_of = at.checked_sub(sections).map(|first| GatewayId(first as u8));
        gateway.host.clone_from(&line.copies[1 + at / sections].host);
    }
}

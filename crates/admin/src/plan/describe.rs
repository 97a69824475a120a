//! A line in the words of its file, with names in place of ids, so that two lines can be compared.
//!
//! Everything is taken apart without `..`. So a new field is either described, or does not compile.

use std::collections::BTreeMap;
use std::fmt::{Debug, Display};
use std::net::IpAddr;

use baton_model::devices::{Channel, Device, Route};
use baton_model::{
    Actuator, ActuatorId, Alarm, BatchUnit, Calculation, Condition, CopyConfig, GatewayConfig,
    Given, Graphic, Influence, Line, Loop, LoopPoints, Motor, Phase, Point, PointId, PointKind,
    Program, Recipe, RecipeStep, Remote, Select, Simulation, Sockets, Target, Timing, fingerprint,
};

use super::Kind;

/// A thing's keys and their values.
pub type Fields = BTreeMap<String, String>;
pub type Description = BTreeMap<(Kind, String), Fields>;

/// All of `line`, except for those of its many points that are the same in `other`.
pub fn describe(line: &Line, other: &Line) -> Description {
    let Line {
        name,
        // These say how it came to be, and not what it is.
        revision: _,
        names: _,
        listed: _,
        origin: _,
        formats: _,
        keys: _,
        members: _,
        timing,
        takeover,
        restart,
        catch_up_rate,
        display_rate,
        copies,
        gateways,
        actuators,
        catalog,
        loops,
        motors,
        calculations,
        programs,
        batch_units,
        alarms,
        // It follows from the alarms.
        journal: _,
        graphics,
        mqtt,
        history,
        simulation,
    } = line;
    let thing = |kind, name| Thing { line, kind, name, fields: Fields::new() };
    let whole = thing(Kind::Line, name)
        .with("takeover", word(takeover))
        .with("restart", word(restart))
        .with_some("catch_up_rate", *catch_up_rate)
        .with("display_rate", display_rate)
        .with_some("mqtt", mqtt.as_ref().map(|mqtt| format!("{mqtt:?}")))
        .with_some("history", history.as_ref().map(|history| format!("{history:?}")))
        .with("sensor_rate", simulation.sensor_rate);
    let mut things = vec![whole, thing(Kind::Timing, name).timing(timing)];
    things.extend(copies.iter().map(|it| thing(Kind::Copy, &it.name).copy(it)));
    for gateway in gateways {
        things.push(thing(Kind::Gateway, &gateway.name).gateway(gateway));
        let devices = gateway.devices.iter();
        things.extend(devices.map(|it| thing(Kind::Device, &it.name).device(it, gateway)));
    }
    things.extend(actuators.iter().map(|it| thing(Kind::Actuator, &it.name).actuator(it)));
    things.extend(loops.iter().map(|it| thing(Kind::Loop, &it.name).pid_loop(it)));
    things.extend(motors.iter().map(|it| thing(Kind::Motor, &it.name).motor(it)));
    let name = |it: &Calculation| catalog.point(it.point).name;
    things.extend(calculations.iter().map(|it| thing(Kind::Calculation, name(it)).calculation(it)));
    things.extend(programs.iter().map(|it| thing(Kind::Program, &it.name).program(it)));
    let drawn = |it: &Graphic| format!("{:08x}", fingerprint(&it.drawing) as u32);
    things.extend(graphics.iter().map(|it| thing(Kind::Graphic, &it.unit).with("svg", drawn(it))));
    for unit in batch_units {
        things.extend(unit.phases.iter().map(|it| thing(Kind::Phase, &it.name).phase(it, unit)));
        let tag = |it: &Recipe| catalog.point(it.start).name.trim_end_matches(".START");
        things.extend(unit.recipes.iter().map(|it| thing(Kind::Recipe, tag(it)).recipe(it, unit)));
    }
    // The last are the programs' and the batches' own.
    let alarms = &alarms[..alarms.len() - programs.len() - batch_units.len()];
    things.extend(alarms.iter().map(|it| thing(Kind::Alarm, &it.name).alarm(it)));
    things.extend(points(line, other));
    things.into_iter().map(|it| ((it.kind, it.name.to_owned()), it.fields)).collect()
}

/// The written points and sensors that are not the same in `other`.
fn points<'a>(line: &'a Line, other: &Line) -> Vec<Thing<'a>> {
    let (catalog, mut things) = (&line.catalog, Vec::new());
    let (ours, theirs) = (simulated(line), simulated(other));
    for point in catalog.ids().map(|id| catalog.point(id)) {
        // Only the points of blocks have a dot in their names, and they are described with their blocks.
        let is_same =
            has_alike(line, &point, other) && ours.get(point.name) == theirs.get(point.name);
        if !point.name.contains('.') && point.kind != PointKind::Computed && !is_same {
            let kind = if point.kind == PointKind::Written { Kind::Point } else { Kind::Sensor };
            things.push(
                Thing { line, kind, name: point.name, fields: Fields::new() }
                    .point(&point)
                    .with_some("simulate", ours.get(point.name)),
            );
        }
    }
    things
}

/// The keys of a `[timing]` table.
pub fn timing(line: &Line, timing: &Timing) -> Fields {
    Thing { line, kind: Kind::Timing, name: "", fields: Fields::new() }.timing(timing).fields
}

fn has_alike(line: &Line, point: &Point<'_>, other: &Line) -> bool {
    other.catalog.find(point.name).map(|id| other.catalog.point(id)).is_some_and(|theirs| {
        match (point.kind, theirs.kind) {
            (PointKind::Measured(ours), PointKind::Measured(gateway)) => {
                line.name_of(ours) == other.name_of(gateway)
                    && Point { kind: point.kind, ..theirs } == *point
            }
            _ => theirs == *point,
        }
    })
}

/// How each simulated sensor responds, by its name.
fn simulated(line: &Line) -> BTreeMap<&str, String> {
    let Simulation { responses, reactors, sensor_rate: _, bursts: _ } = &line.simulation;
    let name = |id| line.catalog.point(id).name;
    let mut all = BTreeMap::new();
    for response in responses {
        let sensor = name(response.sensor);
        let gains = response.gains.iter().map(|&(influence, gain)| match influence {
            Influence::Actuator(id) => (local(sensor, &line.actuators[id.index()].name), gain),
            Influence::Sensor(id) => (local(sensor, name(id)), gain),
        });
        let gains: String = gains.map(|(from, gain)| format!(", {from} × {gain}")).collect();
        let rate = response.fill_rate.map(|rate| format!(", fills at {rate}")).unwrap_or_default();
        let (start, lag_s, noise) = (response.start, response.lag_s, response.noise_percent);
        all.insert(sensor, format!("from {start}, lag {lag_s} s, noise {noise}%{rate}{gains}"));
    }
    for reactor in reactors {
        let sensor = name(reactor.temperature);
        let others = [reactor.jacket, reactor.concentration].map(|id| local(sensor, name(id)));
        *all.entry(sensor).or_default() += &format!(", a reactor with {}", others.join(" and "));
    }
    all
}

/// A tag as `owner` writes it: without the unit, if that is its own.
fn local<'a>(owner: &str, tag: &'a str) -> &'a str {
    let unit = owner.rfind('-').map_or("", |end| &owner[..=end]);
    tag.strip_prefix(unit).unwrap_or(tag)
}

fn word(variant: impl Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

fn pair((low, high): (f64, f64)) -> String {
    format!("[{low}, {high}]")
}

fn conditions(all: &[Condition]) -> Option<String> {
    let texts: Vec<_> = all.iter().map(|condition| &*condition.text).collect();
    (!texts.is_empty()).then(|| texts.join(", "))
}

struct Thing<'a> {
    line: &'a Line,
    kind: Kind,
    name: &'a str,
    fields: Fields,
}

impl<'a> Thing<'a> {
    fn with(self, key: &str, value: impl Display) -> Self {
        self.with_some(key, Some(value))
    }

    fn with_some(mut self, key: &str, value: Option<impl Display>) -> Self {
        self.fields.extend(value.map(|value| (key.to_owned(), value.to_string())));
        self
    }

    fn described(self, text: &str) -> Self {
        self.with_some("description", (!text.is_empty()).then(|| format!("{text:?}")))
    }

    fn tag(&self, point: PointId) -> &'a str {
        local(self.name, self.line.catalog.point(point).name)
    }

    fn actuator_tag(&self, actuator: ActuatorId) -> &'a str {
        local(self.name, &self.line.actuators[actuator.index()].name)
    }

    fn timing(self, timing: &Timing) -> Self {
        let &Timing {
            cycle,
            lease,
            renew,
            retry,
            drift_percent,
            max_input_age,
            hold,
            action_deadline,
            max_settings_age,
        } = timing;
        let spans = [
            ("cycle_ms", cycle),
            ("lease_ms", lease),
            ("renew_ms", renew),
            ("retry_ms", retry),
            ("max_input_age_ms", max_input_age),
            ("hold_ms", hold),
            ("action_deadline_ms", action_deadline),
            ("max_settings_age_ms", max_settings_age),
        ];
        let drift = self.with("drift_percent", drift_percent);
        spans.into_iter().fold(drift, |thing, (key, span)| thing.with(key, span.as_millis()))
    }

    fn node(self, host: &str, [lease, points, quiet]: [&Sockets; 3]) -> Self {
        let addresses: Vec<_> = lease.all().map(|socket| socket.ip().to_string()).collect();
        let is_named = host.parse::<IpAddr>().is_err();
        self.with("address", addresses.join(", "))
            .with_some("host", is_named.then_some(host))
            .with("lease_port", lease.first().port())
            .with("points_port", points.first().port())
            .with("quiet_port", quiet.first().port())
    }

    fn copy(self, copy: &CopyConfig) -> Self {
        let CopyConfig { name: _, host, lease, points, quiet, http, opcua } = copy;
        self.node(host, [lease, points, quiet])
            .with("http_port", http.first().port())
            .with_some("opcua_port", opcua.map(|it| it.socket.port()))
            .with_some("client_certificates", opcua.map(|it| word(it.client_certificates)))
    }

    fn gateway(self, gateway: &GatewayConfig) -> Self {
        // What lies behind it is described by itself.
        let GatewayConfig {
            name: _,
            host,
            lease,
            points,
            quiet,
            sensors: _,
            inputs: _,
            actuators: _,
            devices: _,
            partner_of,
        } = gateway;
        let partner_of = partner_of.map(|id| self.line.name_of(id));
        self.node(host, [lease, points, quiet]).with_some("partner_of", partner_of)
    }

    fn device(mut self, device: &Device, gateway: &GatewayConfig) -> Self {
        let Device {
            name: _,
            route,
            second_address,
            timeout,
            requests_at_once,
            admits,
            heartbeat,
            is_simulated,
            inputs,
            outputs,
        } = device;
        let line = self.line;
        let actuator = |at: usize| &*line.actuators[usize::from(gateway.actuators.start) + at].name;
        let inputs = inputs.iter().map(|(id, channel)| (line.catalog.point(id).name, channel));
        for (tag, channel) in inputs.chain(outputs.iter().map(|&(at, it)| (actuator(at), it))) {
            let Channel { table, address, format, word_order, raw: [low, high], span: _ } = channel;
            let (table, format, raw) = (table, word(format), pair((low, high)));
            self =
                self.with(tag, format!("{table} {address}, {format}, {word_order:?}, raw {raw}"));
        }
        let serial = if let Route::ModbusRtu { port, .. } = route { Some(port) } else { None };
        self.with("gateway", &gateway.name)
            .with("address", route)
            .with_some("second address", *second_address)
            .with_some(
                "serial",
                serial.map(|it| format!("{} {:?} {}", it.baud, it.parity, it.stop_bits)),
            )
            .with("timeout_ms", timeout.as_millis())
            .with("requests_at_once", requests_at_once)
            .with("admits", format!("{admits:?}"))
            .with("simulate", is_simulated)
            .with_some("heartbeat", heartbeat.map(|(table, address)| format!("{table} {address}")))
    }

    fn point(self, point: &Point<'_>) -> Self {
        let &Point { name: _, kind, unit, min, max, initial, description, states } = point;
        let (line, states) = (self.line, Vec::from_iter(states.values().map(String::as_str)));
        let thing = self.described(description).with("unit", unit).with("span", pair((min, max)));
        let thing = thing.with_some("states", (!states.is_empty()).then(|| states.join(", ")));
        match kind {
            PointKind::Measured(gateway) => thing.with("gateway", line.name_of(gateway)),
            _ => thing.with("initial", initial),
        }
    }

    fn actuator(self, actuator: &Actuator) -> Self {
        let Actuator {
            name,
            key: _,
            description,
            gateway,
            safe,
            actions,
            rest,
            follows,
            interlocks,
        } = actuator;
        let (line, follows) = (self.line, follows.map(|point| self.tag(point)));
        let is_burst =
            line.simulation.bursts.iter().any(|id| line.actuators[id.index()].name == *name);
        self.described(description)
            .with("gateway", line.name_of(*gateway))
            .with("safe", safe.map_or("hold".into(), |safe| safe.to_string()))
            .with("actions", actions)
            .with("rest", rest)
            .with_some("follows", follows)
            .with_some("interlocks", conditions(interlocks))
            .with("simulate_burst", is_burst)
    }

    fn pid_loop(self, block: &Loop) -> Self {
        let Loop {
            name,
            pv,
            // These follow from `target`.
            actuator: _,
            gateway: _,
            rivals,
            sample,
            target,
            remote,
            normal_mode,
            direct,
            output_limits,
            feedforward,
            tracking,
            latch,
            points,
        } = block;
        let (target, catalog) = (self.target(name, target), &self.line.catalog);
        let remote = remote.map(|remote| self.remote(remote));
        let feedforward =
            feedforward.map(|it| format!("{} × {}", catalog.initial(it.gain), self.tag(it.from)));
        let [high, low] = [Select::High, Select::Low].map(|side| {
            let rivals = rivals.iter().filter(|it| it.0 == side).map(|it| self.tag(it.1));
            Some(rivals.collect::<Vec<_>>().join(", ")).filter(|all| !all.is_empty())
        });
        let sample = sample.map(|point| self.tag(point));
        let tracking = tracking.as_ref().map(|tracking| {
            format!("{} when {}", tracking.output, conditions(&tracking.when).unwrap_or_default())
        });
        let pv = self.tag(*pv);
        self.tuning(points)
            .with("pv", pv)
            .with(target.0, target.1)
            .with_some("remote setpoint", remote)
            .with("mode", word(normal_mode))
            .with("direct", direct)
            .with("output_limits", pair(*output_limits))
            .with_some("select_high", high)
            .with_some("select_low", low)
            .with_some("sample", sample)
            .with_some("feedforward", feedforward)
            .with_some("track", tracking)
            .with("latch", latch)
    }

    fn target(&self, name: &str, target: &Target) -> (&'static str, String) {
        let loops = target.loops().iter().map(|&at| local(name, &self.line.loops[at].name));
        let loops = loops.collect::<Vec<_>>().join(", ");
        match target {
            Target::Inner(_) => ("cascade", loops),
            Target::Followers(_) => ("master of", loops),
            Target::Selector(_) => ("selected by", loops),
            Target::Legs(legs) => {
                let legs = legs.iter().map(|leg| match self.actuator_tag(leg.actuator) {
                    tag if leg.is_whole() => tag.to_owned(),
                    tag => format!("{tag} from {} to {}", leg.closed_at, leg.open_at),
                });
                ("actuator", legs.collect::<Vec<_>>().join(", "))
            }
        }
    }

    fn remote(&self, remote: Remote) -> String {
        let catalog = &self.line.catalog;
        match remote {
            Remote::Outer => "an outer loop".into(),
            Remote::Point(point) | Remote::Master { output: point, ratio: None } => {
                self.tag(point).into()
            }
            Remote::Master { output, ratio: Some((of, limits)) } => {
                format!("{} × {}, within {}", self.tag(output), self.tag(of), pair(limits))
            }
            Remote::Ratio { of, ratio } => {
                let (initial, limits) = (catalog.initial(ratio), pair(catalog.span(ratio)));
                format!("{initial} × {}, within {limits}", self.tag(of))
            }
        }
    }

    fn tuning(self, points: &LoopPoints) -> Self {
        let catalog = &self.line.catalog;
        let initial = |point: Option<PointId>| point.map(|point| catalog.initial(point));
        self.described(catalog.point(points.setpoint).description)
            .with("setpoint", catalog.initial(points.setpoint))
            .with("setpoint_limits", pair(catalog.span(points.setpoint)))
            .with("gain", catalog.initial(points.gain))
            .with_some("integral_s", initial(points.integral))
            .with_some("derivative_s", initial(points.derivative))
            .with_some("ramp_per_min", initial(points.ramp))
    }

    fn motor(self, motor: &Motor) -> Self {
        let Motor {
            name: _,
            actuator: _,
            auto,
            permissives,
            interlocks,
            confirmation,
            command,
            trip: _,
            held: _,
            state: _,
        } = motor;
        let auto =
            auto.map(|it| format!("{}, start {}, stop {}", self.tag(it.pv), it.start, it.stop));
        let confirm =
            confirmation.as_ref().map(|it| format!("{} within {} s", it.when.text, it.within_s));
        let command = baton_model::Command::of(self.line.catalog.initial(*command));
        self.with("command", word(command))
            .with_some("auto", auto)
            .with_some("permissives", conditions(permissives))
            .with_some("interlocks", conditions(interlocks))
            .with_some("confirm", confirm)
    }

    fn calculation(self, block: &Calculation) -> Self {
        let Calculation { point, gateway, formula, curve, delay, lag, lead, total } = block;
        let (line, curve) = (self.line, Vec::from_iter(curve.iter().copied().map(pair)));
        let initial = |point: &Option<PointId>| point.map(|point| line.catalog.initial(point));
        let total =
            total.as_ref().map(|it| format!("per {} s, reset when {}", it.per_s, it.reset.text));
        self.point(&line.catalog.point(*point))
            .with("gateway", line.name_of(*gateway))
            .with("value", &formula.text)
            .with_some("curve", (!curve.is_empty()).then(|| curve.join(", ")))
            .with_some("dead_time_s", initial(delay))
            .with_some("lag_s", initial(lag))
            .with_some("lead_s", initial(lead))
            .with_some("total", total)
    }

    fn program(self, program: &Program) -> Self {
        let Program {
            name: _,
            gateway,
            code: _,
            digest,
            budget,
            latches,
            bindings: _,
            points: _,
            positions: _,
            fault: _,
        } = program;
        let gateway = self.line.name_of(*gateway);
        self.with("gateway", gateway)
            .with("source", format!("{:08x}", *digest as u32))
            .with("max_instructions", budget)
            .with("latch", latches)
    }

    fn phase(self, phase: &Phase, unit: &BatchUnit) -> Self {
        let Phase { name: _, code: _, digest, budget, bindings: _, points, prompts: _, state: _ } =
            phase;
        let variables: Vec<_> = points.iter().map(|&(_, id)| self.member(id)).collect();
        let gateway = self.line.name_of(unit.gateway);
        self.with("gateway", gateway)
            .with("source", format!("{:08x}", *digest as u32))
            .with("max_instructions", budget)
            .with("inputs and outputs", variables.join(", "))
    }

    fn recipe(
        mut self,
        Recipe { name: _, start: _, parameters, steps }: &Recipe,
        unit: &BatchUnit,
    ) -> Self {
        for &id in parameters {
            let (Point { min, max, initial, .. }, name) =
                (self.line.catalog.point(id), self.member(id));
            self = self
                .with(&format!("parameter {name}"), format!("{initial}, of {}", pair((min, max))));
        }
        for RecipeStep { name, state: _, phase, after, with } in steps {
            let with = with.iter().map(|&(input, given)| match given {
                Given::Number(number) => format!(", {} = {number}", self.member(input)),
                Given::Parameter(id) => format!(", {} = {}", self.member(input), self.member(id)),
            });
            let after = after.iter().map(|&at| format!(", after {}", steps[at].name));
            let phase = local(self.name, &unit.phases[*phase].name).to_owned();
            let words = with.chain(after).fold(phase, |all, it| all + &it);
            self = self.with(&format!("step {name}"), words);
        }
        self
    }

    /// What follows the dot in the tag of a block's point.
    fn member(&self, point: PointId) -> &'a str {
        self.line.catalog.point(point).name.split_once('.').map_or("", |it| it.1)
    }

    fn alarm(self, alarm: &Alarm) -> Self {
        let Alarm {
            name: _,
            key: _,
            text,
            priority,
            gateway,
            when,
            limit: _,
            deadband,
            on_delay_s,
            off_delay_s,
            unless,
            active: _,
            acknowledged: _,
            shelve: _,
            shelved: _,
        } = alarm;
        let gateway = self.line.name_of(*gateway);
        self.with("text", format!("{text:?}"))
            .with("priority", word(priority))
            .with("gateway", gateway)
            .with("when", &when.text)
            .with("deadband", deadband)
            .with("on_delay_s", on_delay_s)
            .with("off_delay_s", off_delay_s)
            .with_some("unless", unless.as_ref().map(|it| &it.text))
    }
}

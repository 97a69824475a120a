//! The second pass over a unit's loops, and the cascades among them.

use super::blocks::Resolver;
use super::error::{Checked, Mistake, require};
use super::file;
use crate::{ActuatorId, Feedforward, Leg, Loop, LoopPoints, Remote, Target, Tracking};

impl Resolver<'_> {
    pub fn loops(&mut self) -> Checked<()> {
        let (unit, first) = (self.unit.table, self.line.loops.len());
        for table in &unit.loops {
            let name = self.unit.tag(&table.name);
            let points = self.points(table, &name);
            let block = Loop {
                pv: self.sensor(&table.pv)?,
                target: self.target(table, &name, first)?,
                actuator: self.final_actuator(table)?,
                remote: self.remote(table, &name)?,
                normal_mode: table.mode.unwrap_or(unit.highest_mode(table)),
                direct: table.direct,
                output_limits: self.line.catalog.span(points.manual),
                feedforward: table.feedforward.as_ref().map(|f| self.feedforward(f)).transpose()?,
                tracking: table.track.as_ref().map(|track| self.tracking(track)).transpose()?,
                latch: table.latch,
                points,
                name,
            };
            self.line.loops.push(block);
        }
        Ok(())
    }

    fn points(&self, table: &file::Loop, name: &str) -> LoopPoints {
        LoopPoints {
            setpoint: self.own(name, "SP"),
            mode: self.own(name, "MODE"),
            manual: self.own(name, "MAN"),
            gain: self.own(name, "GAIN"),
            integral: table.integral_s.map(|_| self.own(name, "TI")),
            derivative: table.derivative_s.map(|_| self.own(name, "TD")),
            ramp: table.ramp_per_min.map(|_| self.own(name, "RAMP")),
            held: table.latch.then(|| self.own(name, "HELD")),
            output: self.own(name, "OUT"),
            working_setpoint: self.own(name, "WSP"),
            actual_mode: self.own(name, "ACTUAL"),
        }
    }

    /// The unit's loops begin at `first` among the line's.
    fn target(&mut self, table: &file::Loop, name: &str, first: usize) -> Checked<Target> {
        match (&table.actuator, &table.split[..], &table.cascade) {
            (Some(actuator), [], None) => {
                let actuator = self.drive(actuator, name)?;
                Ok(Target::Legs(vec![Leg { actuator, closed_at: 0.0, open_at: 100.0 }]))
            }
            (None, [_, ..], None) => self.split(&table.split, name).map(Target::Legs),
            (None, [], Some(inner)) => match self.unit.table.inner_of(table) {
                Some(position) => Ok(Target::Inner(first + position)),
                None => {
                    let problem = format!("unit {} has no loop `{inner}`", self.unit.name);
                    Err(Mistake::at(inner, problem, "name another loop of the same unit"))
                }
            },
            _ => {
                let remedy = "give it exactly one of `actuator`, `split` and `cascade`";
                Err(Mistake::at(&table.name, format!("{name} needs one output"), remedy))
            }
        }
    }

    fn split(&mut self, tables: &[file::Leg], name: &str) -> Checked<Vec<Leg>> {
        let mut legs: Vec<Leg> = Vec::new();
        for file::Leg { actuator: at, closed_at, open_at } in tables {
            let (actuator, closed_at, open_at) = (self.drive(at, name)?, closed_at.0, open_at.0);
            let gateway = |id: ActuatorId| self.line.actuators[id.index()].gateway;
            require!(
                legs.iter().all(|leg| gateway(leg.actuator) == gateway(actuator)),
                at,
                "the legs of {name} are behind different gateways",
                "put them behind one, so that they move together"
            );
            require!(closed_at != open_at, at, "`{at}` has no stroke", "set its two ends apart");
            legs.push(Leg { actuator, closed_at, open_at });
        }
        Ok(legs)
    }

    fn final_actuator(&self, outermost: &file::Loop) -> Checked<ActuatorId> {
        let unit = self.unit.table;
        let inner = |outer: &&file::Loop| unit.inner_of(outer).map(|at| &unit.loops[at]);
        let mut chain = std::iter::successors(Some(outermost), inner).take(unit.loops.len());
        let name = chain.find_map(|table| {
            table.actuator.as_ref().or(table.split.first().map(|leg| &leg.actuator))
        });
        let name = name.ok_or_else(|| {
            let remedy = "end it in a loop that has `actuator` or `split`";
            Mistake::at(&outermost.name, "this cascade never reaches an actuator", remedy)
        })?;
        self.unit.actuator(self.line, name)
    }

    fn remote(&mut self, table: &file::Loop, name: &str) -> Checked<Option<Remote>> {
        let sources = self.unit.table.remotes_of(table);
        require!(
            sources <= 1,
            &table.name,
            "{name} would take its setpoint from {sources} places",
            "give it one outer loop, or one `ratio`"
        );
        let Some(ratio) = &table.ratio else { return Ok((sources == 1).then_some(Remote::Outer)) };
        Ok(Some(Remote::Ratio { of: self.sensor(&ratio.of)?, ratio: self.own(name, "RATIO") }))
    }

    fn feedforward(&mut self, table: &file::Feedforward) -> Checked<Feedforward> {
        Ok(Feedforward { from: self.sensor(&table.from)?, gain: table.gain.0 })
    }

    fn tracking(&mut self, table: &file::Tracking) -> Checked<Tracking> {
        Ok(Tracking { when: self.conditions(&table.when)?, output: table.output.0 })
    }
}

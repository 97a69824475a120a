//! The second pass over a unit's loops, and the cascades among them.

use super::blocks::Resolver;
use super::error::{Checked, Mistake, require};
use super::file::{self, Name};
use crate::strict::Pair;
use crate::{
    ActuatorId, Feedforward, Leg, Loop, LoopPoints, PointId, Remote, Select, Target, Tracking,
};

impl Resolver<'_> {
    pub fn loops(&mut self) -> Checked<()> {
        let (unit, first) = (self.unit.table, self.line.loops.len());
        for table in &unit.loops {
            let name = self.unit.tag(&table.name);
            let points = self.points(table, &name);
            let block = Loop {
                pv: self.input(&table.pv)?,
                target: self.target(table, &name, first)?,
                // These two follow from the loops below it, which may be of later units.
                actuator: ActuatorId(0),
                gateway: self.unit.gateway,
                rivals: self.rivals(table)?,
                sample: self.sample(table)?,
                remote: self.remote(table, &name)?,
                normal_mode: table.mode.unwrap_or(unit.highest_mode(table)),
                direct: table.direct,
                output_limits: self.line.catalog.span(points.manual),
                feedforward: table
                    .feedforward
                    .as_ref()
                    .map(|f| self.feedforward(f, &name))
                    .transpose()?,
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
            (None, [], None) => Ok(Target::Followers(Vec::new())),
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

    fn rivals(&mut self, table: &file::Loop) -> Checked<Vec<(Select, PointId)>> {
        let high = table.select_high.iter().map(|name| (Select::High, name));
        let all = high.chain(table.select_low.iter().map(|name| (Select::Low, name)));
        all.map(|(select, name)| Ok((select, self.output_of(name).or_else(|_| self.input(name))?)))
            .collect()
    }

    fn output_of(&self, name: &Name) -> Checked<PointId> {
        self.unit.look_up(name, "loop", |tag| {
            self.line
                .catalog
                .find(&format!("{tag}.WSP"))
                .and(self.line.catalog.find(&format!("{tag}.OUT")))
        })
    }

    fn sample(&mut self, table: &file::Loop) -> Checked<Option<PointId>> {
        let Some(name) = &table.sample else { return Ok(None) };
        require!(
            table.derivative_s.is_none(),
            name,
            "a measurement that comes in steps has no slope",
            "leave out `derivative_s`"
        );
        self.input(name).map(Some)
    }

    fn remote(&mut self, table: &file::Loop, name: &str) -> Checked<Option<Remote>> {
        let sources = self.unit.table.remotes_of(table);
        require!(
            sources <= 1,
            &table.name,
            "{name} would take its setpoint from {sources} places",
            "give it one of an outer loop, `master`, `ratio` and `setpoint_from`"
        );
        let ratio = |file::Ratio { of, limits: Pair([low, high]), .. }: &file::Ratio| {
            Checked::Ok((self.input(of)?, (low.0, high.0)))
        };
        let ratio = table.ratio.as_ref().map(ratio).transpose()?;
        Ok(match (&table.master, ratio, &table.setpoint_from) {
            (Some(master), ..) => Some(Remote::Master { output: self.output_of(master)?, ratio }),
            (_, Some((of, _)), _) => Some(Remote::Ratio { of, ratio: self.own(name, "RATIO") }),
            (.., Some(point)) => Some(Remote::Point(self.input(point)?)),
            _ => (sources == 1).then_some(Remote::Outer),
        })
    }

    fn feedforward(&mut self, table: &file::Feedforward, name: &str) -> Checked<Feedforward> {
        Ok(Feedforward { from: self.input(&table.from)?, gain: self.own(name, "FF") })
    }

    fn tracking(&mut self, table: &file::Tracking) -> Checked<Tracking> {
        Ok(Tracking { when: self.conditions(&table.when)?, output: table.output.0 })
    }
}

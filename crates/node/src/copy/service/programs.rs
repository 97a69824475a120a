//! What operators are shown of programs.

use baton_api::{ListedVariable, Listing, ProgramState, Quality};
use baton_logic::{Kind, Scalar};
use baton_model::{Binding, PointId, Program, Stop};

use super::{Refusal, Service};

impl Service {
    /// Each program, and why it has stopped if it has.
    pub fn programs(&self) -> Result<Vec<ProgramState>, Refusal> {
        let line = self.line();
        let driven = self.look(|thread, now| thread.status(now).driven);
        let is_run = |program: &Program| {
            let mut gateways =
                line.roster().gateway_ids().filter(|&it| line.section_of(it) == program.gateway);
            gateways.any(|it| driven.iter().any(|name| name == line.name_of(it)))
        };
        let state = |program: &Program, stop: Option<Stop>| ProgramState {
            name: program.name.clone(),
            fault: line.catalog.point(program.fault).name.into(),
            stopped: stop.and_then(|it| program.explain(it.value())),
            line: stop.and_then(|stop| {
                let Stop::Fault(fault) = stop else { return None };
                let (file, number) = program.code.locate(fault.line);
                (file == program.code.file()).then_some(number)
            }),
            quality: if is_run(program) { Quality::Good } else { Quality::Stale },
        };
        self.at_panel(|panel, _| line.programs.iter().map(|it| state(it, panel.stop(it))).collect())
    }

    /// The program of this name, if there is one.
    pub fn listing(&self, name: &str) -> Option<Listing> {
        let line = self.line();
        let program = line.programs.iter().find(|it| it.name == name)?;
        let listed = |name: &str, point: PointId, kind: &Kind| ListedVariable {
            name: name.into(),
            point: line.catalog.point(point).name.into(),
            scalar: kind.scalar().unwrap_or(Scalar::Lreal).to_string(),
            members: match kind {
                Kind::Enumeration(members) => {
                    members.0.iter().map(|(name, value)| (*value, name.clone())).collect()
                }
                _ => Default::default(),
            },
        };
        let externals =
            program.code.externals().iter().zip(&program.bindings).filter_map(|(it, &binding)| {
                let (point, scalar) = match binding {
                    Binding::Point(point) => (point, it.scalar),
                    Binding::Actuator(id) => {
                        (program.positions.iter().find(|it| it.0 == id)?.1, Scalar::Real)
                    }
                };
                Some(listed(&it.name, point, &Kind::Scalar(scalar)))
            });
        let variables = program.variables().map(|(it, point)| listed(&it.name, point, &it.kind));
        let file = program.code.file();
        let source = line.sources[file].clone();
        Some(Listing { file: file.into(), source, variables: externals.chain(variables).collect() })
    }
}

//! Who has each owned actuator, going by the units' saved records.

use baton_api::{Batch, Ownership};
use baton_model::{ActuatorId, BatchUnit, Line};

use super::{Refusal, Service, record};

/// A batch that has not ended.
struct Active<'a> {
    unit: &'a BatchUnit,
    batch: Batch,
    /// The units that it has now.
    vessels: Vec<&'a BatchUnit>,
    /// The names of those that its steps have taken, even if they have no phases.
    taken: Vec<&'a str>,
}

impl Service {
    /// Of every actuator that a batch or a phase owns.
    pub fn owners(&self) -> Result<Vec<Ownership>, Refusal> {
        let (line, mut active) = (self.line(), Vec::new());
        for unit in &line.batch_units {
            let book = self.book_of(&unit.name)?;
            active.extend(record::batches(&book).next().and_then(|it| Active::of(line, unit, &it)));
        }
        let mut all = Vec::new();
        for id in line.batch_equipment() {
            let mut owners = Vec::new();
            for unit in &line.batch_units {
                owners.extend(unit.owns.contains(&id).then(|| unit.name.clone()));
                let phases = unit.own_phases().filter(|phase| phase.equipment.owns.contains(&id));
                owners.extend(phases.map(|it| BatchUnit::tag_of_phase(&unit.name, &it.name)));
            }
            let now = active.iter().find_map(|active| active.owner_of(line, id));
            all.push(Ownership { actuator: line.actuators[id.index()].name.clone(), owners, now });
        }
        Ok(all)
    }
}

impl<'a> Active<'a> {
    fn of(line: &'a Line, unit: &'a BatchUnit, saved: &record::Saved<'_>) -> Option<Self> {
        let (batch, shared) = (saved.summary(line, &unit.name), line.shared_units(unit.gateway));
        let taken = saved.vessels_taken(unit);
        let has = |it: &&BatchUnit| !shared.contains(&*it.name) || taken.contains(&&*it.name);
        let vessels = line.train(unit).filter(has).collect();
        (!batch.has_ended()).then_some(Self { unit, batch, vessels, taken })
    }

    fn owner_of(&self, line: &Line, id: ActuatorId) -> Option<String> {
        let Self { unit, batch, vessels, taken } = self;
        let home = line.vessel_of(&line.actuators[id.index()].name);
        let home = home.filter(|&home| unit.uses.iter().any(|used| used == home));
        let whose = format!("{} batch {}", unit.name, batch.number);
        let (mut is_left, mut owner) = (false, None);
        for step in &batch.steps {
            let mut phases = unit.phases.iter().filter(|phase| phase.equipment.owns.contains(&id));
            let tag = |name| BatchUnit::tag_of_phase(&unit.name, name);
            let Some(phase) = phases.find(|phase| tag(&phase.name) == step.phase) else { continue };
            let state = match &*step.state {
                "held" if phase.through_hold => "may work through the hold".into(),
                "starting" | "running" | "held" | "restarting" => format!("is {}", step.state),
                "complete" if phase.on.is_empty() => {
                    is_left = phase.equipment.leaves_to_batch.contains(&id)
                        && vessels.iter().any(|vessel| vessel.name == phase.unit);
                    continue;
                }
                _ => continue,
            };
            // One that a hold has called comes later, and has borrowed it.
            owner = Some(format!("step {} of {whose}, which {state}", step.name));
        }
        let is_the_batchs = (is_left || vessels.iter().any(|vessel| vessel.owns.contains(&id)))
            && home.is_none_or(|home| taken.contains(&home));
        owner.or_else(|| is_the_batchs.then(|| format!("{whose}, which is {}", batch.state)))
    }
}

//! The catalog's JSON. It runs to megabytes, so it is made piece by piece as the client reads it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::iter::once;
use std::ops::Range;

use axum::body::Body;
use baton_api::{CatalogActuator, CatalogLoop, CatalogPoint, Kind};
use baton_model::{ActuatorId, AlarmTally, Domain, Line, PointId};
use baton_node::copy::Service;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

/// Only a scale for displays.
const MANY_ALARMS: f64 = 100.0;
const POINTS_PER_PIECE: usize = 256;
const POINTS_PER_REQUEST: usize = 100;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Tags, with commas between them. The answer then lists those that are points, and nothing else.
    #[param(nullable = false)]
    pub only: Option<String>,
    /// Leaves out the points that are measured or computed.
    #[param(nullable = false)]
    pub written: Option<bool>,
}

impl Selection {
    /// How many points, from the first on, a whole catalog is to list.
    pub fn count(&self, line: &Line) -> usize {
        match self.written {
            Some(true) => line.catalog.range_of(baton_model::PointKind::Written).len(),
            _ => line.catalog.len(),
        }
    }
}

pub fn part(service: &Service, tags: &str) -> Body {
    let (line, uses) = (service.line(), uses(service.line()));
    let ids = BTreeSet::from_iter(tags.split(',').filter_map(|tag| line.catalog.find(tag)));
    let points = json(&Vec::from_iter(ids.iter().map(|id| point(service, *id, &uses))));
    format!(r#"{{"loops":[],"actuators":[],"alarm_counts":[],"points":{points}}}"#).into()
}

fn uses(line: &Line) -> Uses {
    Uses { moving: line.points_that_move(), steering: line.points_that_steer_programs() }
}

/// In requests. It is made after its request has been served, and so must be paid for beforehand.
pub fn cost(count: usize) -> usize {
    count / POINTS_PER_REQUEST
}

/// An [`api::Catalog`](baton_api::Catalog).
pub fn body(service: Service, listed: usize) -> Body {
    let line = service.line();
    let (loops, actuators) = (json(&loops(line)), json(&actuators(line)));
    let counts = json(&Vec::from_iter(AlarmTally::all().map(count)));
    let head =
        format!(r#"{{"loops":{loops},"actuators":{actuators},"alarm_counts":{counts},"points":["#);
    let starts = (0..listed).step_by(POINTS_PER_PIECE);
    let uses = uses(line);
    let points = starts.map(move |start| piece(&service, start..listed, &uses));
    let pieces = once(head).chain(points).chain(once("]}".to_owned()));
    Body::from_stream(futures_util::stream::iter(pieces.map(Ok::<_, Infallible>)))
}

/// What goes by written points.
struct Uses {
    moving: BTreeMap<PointId, ActuatorId>,
    steering: BTreeSet<PointId>,
}

fn piece(service: &Service, Range { start, end }: Range<usize>, uses: &Uses) -> String {
    let ids = service.line().catalog.ids().take(end).skip(start).take(POINTS_PER_PIECE);
    let points: Vec<_> = ids.map(|id| json(&point(service, id, uses))).collect();
    format!("{}{}", if start == 0 { "" } else { "," }, points.join(","))
}

fn point(service: &Service, id: PointId, uses: &Uses) -> CatalogPoint {
    let catalog = &service.line().catalog;
    let kind = Kind::from(catalog.kind(id));
    let (name, unit) = (catalog.name(id), catalog.unit(id).to_string());
    let role = (kind == Kind::Written).then(|| service.role_to_write(id));
    let Domain { min, max, is_whole: whole, choices } = catalog.domain(id);
    let choices = choices.iter().map(|&name| name.to_owned()).collect();
    let (description, states) = (service.line().description(id).into(), service.names_of_codes(id));
    CatalogPoint {
        name,
        description,
        kind,
        unit,
        min,
        max,
        whole,
        choices,
        states,
        steers_program: uses.steering.contains(&id),
        in_recipe: (catalog.usage(id) == baton_model::Usage::Amount).then(|| catalog.initial(id)),
        moves: uses.moving.get(&id).map(|it| service.line().actuators[it.index()].name.clone()),
        usage: (kind == Kind::Written).then(|| catalog.usage(id)),
        role,
    }
}

fn count(tally: AlarmTally) -> CatalogPoint {
    let (unit, min, choices, states, steers_program, moves, usage, role) = Default::default();
    let (name, description, kind, max) =
        (tally.name(), tally.description(), Kind::Computed, MANY_ALARMS);
    CatalogPoint {
        name,
        description,
        kind,
        unit,
        min,
        max,
        whole: true,
        choices,
        states,
        steers_program,
        in_recipe: None,
        moves,
        usage,
        role,
    }
}

fn loops(line: &Line) -> Vec<CatalogLoop> {
    let name = |id| line.catalog.name(id);
    let entries = line.loops.iter().map(|control| CatalogLoop {
        name: control.name.clone(),
        pv: name(control.pv),
        sp: name(control.setpoint()),
        actuator: line.actuators[control.actuator.index()].name.clone(),
    });
    entries.collect()
}

fn actuators(line: &Line) -> Vec<CatalogActuator> {
    let entries = line.actuators.iter().zip(0..).map(|(actuator, id)| CatalogActuator {
        name: actuator.name.clone(),
        description: line.description(line.id_to_read(ActuatorId(id))).into(),
        gateway: line.name_of(actuator.gateway).to_owned(),
        actions: actuator.actions,
        follows: actuator.follows.map(|id| line.catalog.name(id)),
    });
    entries.collect()
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the catalog is plain data")
}

//! The catalog's JSON. It runs to megabytes, so it is made piece by piece as the client reads it.

use std::convert::Infallible;
use std::iter::once;

use axum::body::Body;
use baton_api::{CatalogActuator, CatalogLoop, CatalogPoint, Kind};
use baton_model::{Line, PointId};
use baton_node::copy::Service;
use serde::Serialize;

const POINTS_PER_PIECE: usize = 256;
const POINTS_PER_REQUEST: usize = 100;

/// In requests. It is made after its request has been served, and so must be paid for beforehand.
pub fn cost(line: &Line) -> usize {
    line.catalog.len() / POINTS_PER_REQUEST
}

/// An [`api::Catalog`](baton_api::Catalog).
pub fn body(service: Service) -> Body {
    let line = &service.line();
    let (loops, actuators) = (json(&loops(line)), json(&actuators(line)));
    let head = format!(r#"{{"loops":{loops},"actuators":{actuators},"points":["#);
    let (line, mut next) = (line.clone(), PointId(0));
    let points = std::iter::from_fn(move || piece(&service, &line, &mut next));
    let pieces = once(head).chain(points).chain(once("]}".to_owned()));
    Body::from_stream(futures_util::stream::iter(pieces.map(Ok::<_, Infallible>)))
}

/// Some points from `next` on, which it moves past them.
fn piece(service: &Service, line: &Line, next: &mut PointId) -> Option<String> {
    let ids: Vec<_> = line.catalog.ids_from(*next).take(POINTS_PER_PIECE).collect();
    let is_first = std::mem::replace(next, PointId(ids.last()?.0 + 1)) == PointId(0);
    let points: Vec<_> = ids.into_iter().map(|id| json(&point(service, line, id))).collect();
    Some(format!("{}{}", if is_first { "" } else { "," }, points.join(",")))
}

fn point(service: &Service, line: &Line, id: PointId) -> CatalogPoint {
    let point = line.catalog.point(id);
    let kind = Kind::from(point.kind);
    let (name, unit) = (point.name.to_string(), point.unit.to_string());
    let role = (kind == Kind::Written).then(|| service.access().role_to_write(id));
    let (description, states) = (point.description.into(), point.states.clone());
    CatalogPoint { name, kind, unit, min: point.min, max: point.max, role, description, states }
}

fn loops(line: &Line) -> Vec<CatalogLoop> {
    let name = |id| line.catalog.point(id).name.to_string();
    let entries = line.loops.iter().map(|control| CatalogLoop {
        name: control.name.clone(),
        pv: name(control.pv),
        sp: name(control.setpoint()),
        actuator: line.actuators[control.actuator.index()].name.clone(),
    });
    entries.collect()
}

fn actuators(line: &Line) -> Vec<CatalogActuator> {
    let entries = line.actuators.iter().map(|actuator| CatalogActuator {
        name: actuator.name.clone(),
        gateway: line.name_of(actuator.gateway).to_owned(),
        actions: actuator.actions,
        description: actuator.description.clone(),
    });
    entries.collect()
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the catalog is plain data")
}

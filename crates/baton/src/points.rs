//! Choosing points by name or pattern, reading them and showing them.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use baton_admin::client::{
    Catalog, CatalogActuator, CatalogPoint, Kind, LineClient, Quality, Reading, Readings, State,
};
use wildmatch::WildMatch;

use crate::print::{self, DOUBTFUL, styled};

/// After its name, this means the actuator even if a point has that name too.
const POSITION: &str = ".POSITION";

/// Keeps each request small, so that a look at every point does not hold up other clients.
const POINTS_PER_READ: usize = 2_000;

/// The line's catalog. Where a pattern matches no point, the actuators that it matches are added as points.
pub async fn catalog_for(line: &LineClient, patterns: &[String]) -> Result<Catalog> {
    let mut catalog = line.catalog().await?;
    for pattern in patterns {
        let (stem, suffix) =
            pattern.strip_suffix(POSITION).map_or((&**pattern, ""), |it| (it, POSITION));
        let (whole, stem) = (WildMatch::new(pattern), WildMatch::new(stem));
        if !catalog.points.iter().any(|point| whole.matches(&point.name)) {
            let actuators = catalog.actuators.iter().filter(|it| stem.matches(&it.name));
            catalog.points.extend(actuators.map(|it| as_point(it, suffix)));
        }
    }
    Ok(catalog)
}

/// Adds every actuator as a point.
pub fn add_actuators(catalog: &mut Catalog) {
    let taken: BTreeSet<_> = catalog.points.iter().map(|point| &point.name).collect();
    let suffix = |it: &CatalogActuator| if taken.contains(&it.name) { POSITION } else { "" };
    let all: Vec<_> = catalog.actuators.iter().map(|it| as_point(it, suffix(it))).collect();
    catalog.points.extend(all);
}

fn as_point(actuator: &CatalogActuator, suffix: &str) -> CatalogPoint {
    CatalogPoint {
        name: format!("{}{suffix}", actuator.name),
        kind: Kind::Measured,
        unit: "%".into(),
        min: 0.0,
        max: 100.0,
        role: None,
        description: actuator.description.clone(),
        states: Default::default(),
    }
}

/// The points that match any of `patterns`, each once. Every pattern must match something.
pub fn select<'a>(catalog: &'a Catalog, patterns: &[String]) -> Result<Vec<&'a CatalogPoint>> {
    let mut seen = BTreeSet::new();
    let mut selected = Vec::new();
    for pattern in patterns {
        let matcher = WildMatch::new(pattern);
        let mut matches: Vec<_> =
            catalog.points.iter().filter(|p| matcher.matches(&p.name)).collect();
        if matches.is_empty() {
            return Err(no_such_point(catalog, pattern));
        }
        matches.sort_by_key(|point| &point.name);
        selected.extend(matches.into_iter().filter(|point| seen.insert(&point.name)));
    }
    Ok(selected)
}

/// Keeps the points in whose tag or description each of the words occurs, in any case.
pub fn search(points: &mut Vec<&CatalogPoint>, words: &str) -> Result<()> {
    let lower = words.to_lowercase();
    points.retain(|point| {
        let text = format!("{} {}", point.name, point.description).to_lowercase();
        lower.split_whitespace().all(|word| text.contains(word))
    });
    ensure!(!points.is_empty(), "no tag or description has all of `{words}`: try fewer words");
    Ok(())
}

pub fn no_such_point(catalog: &Catalog, wanted: &str) -> anyhow::Error {
    let upper = wanted.to_uppercase();
    let distances = catalog
        .points
        .iter()
        .map(|p| (strsim::levenshtein(&upper, &p.name.to_uppercase()), &p.name));
    match distances.min() {
        Some((..=3, nearest)) => anyhow!("there is no point {wanted}: did you mean {nearest}?"),
        _ => anyhow!(
            "no point matches {wanted}: `baton get` lists the loops, and `baton get '*'` all"
        ),
    }
}

pub async fn read(line: &LineClient, names: &[&str], majority: bool) -> Result<Readings> {
    let mut all = Readings { state: State::Serving, points: Default::default() };
    for names in names.chunks(POINTS_PER_READ) {
        let Readings { state, points } =
            line.any(async |copy| copy.read_as(names, majority).await).await?;
        all.points.extend(points);
        if state != State::Serving {
            all.state = state;
        }
    }
    Ok(all)
}

/// Says so if a copy in this state may lack saved writes.
pub fn warn_unless_serving(state: State) {
    match state {
        State::Serving | State::CatchingUp => {}
        State::Provisional => {
            print::warning("these values are unconfirmed until all copies return")
        }
        State::Survivor => {
            print::warning("these values are a survivor's, and may lack saved writes")
        }
    }
}

/// A value's name, or else the value with its unit, to the precision that a person can use.
pub fn value(reading: &Reading, point: &CatalogPoint) -> String {
    let Some(value) = reading.latest() else { return "-".into() };
    if let Some(name) = point.state(value) {
        return name.into();
    }
    let unit = &point.unit;
    let decimals = if value.abs() < 1.0 { 5 } else { 3 };
    let digits = format!("{value:.decimals$}");
    format!("{} {unit}", digits.trim_end_matches('0').trim_end_matches('.')).trim_end().into()
}

/// A value's name, or else all its digits.
pub fn exact(value: f64, states: Option<&baton_model::States>) -> String {
    let name = states.and_then(|states| baton_model::state_name(states, value));
    name.map_or_else(|| value.to_string(), String::from)
}

pub fn quality(reading: &Reading) -> String {
    let word = match reading.last_known {
        _ if reading.forced.is_some() => {
            let truth = Reading { forced: None, ..reading.clone() }.latest();
            let stale = if reading.quality == Quality::Stale { "stale, " } else { "" };
            format!(
                "{stale}forced, reads {}",
                truth.map_or("nothing".into(), |it| format!("{it:.3}"))
            )
        }
        Some(_) if reading.unsaved.is_none() => "last known, may be old".into(),
        _ => format!("{:?}", reading.quality).to_lowercase(),
    };
    if reading.quality == Quality::Good { word } else { styled(DOUBTFUL, word) }
}

pub fn age(reading: &Reading) -> String {
    match reading.age_ms {
        None => "-".into(),
        Some(ms @ ..1_000) => format!("{ms} ms"),
        Some(ms @ ..120_000) => format!("{} s", ms / 1_000),
        Some(ms @ ..7_200_000) => format!("{} min", ms / 60_000),
        Some(ms) => format!("{} h", ms / 3_600_000),
    }
}

//! `baton history`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_admin::client::{Catalog, CatalogPoint, LineClient};
use baton_api::client::{Error, Method};
use baton_api::{History, HistoryRequest, HistorySample, HistoryStates, HistoryUnit};

use crate::moment::moment;
use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points, spreadsheet};

/// For the largest request that a history takes.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Names, or quoted patterns with * and ?
    #[arg(value_name = "POINT", required = true)]
    points: Vec<String>,
    /// From this long ago, such as 8h, or from a time in UTC, such as 2027-01-08T06:00:00Z
    #[arg(long, value_name = "WHEN", default_value = "10m", value_parser = moment)]
    since: u64,
    /// Until then [default: now]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    until: Option<u64>,
    /// At most so many samples of each point, which keep its peaks [default: a million in all]
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    max_samples: Option<u64>,
    /// Print CSV, for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(
    Args { points, since, until, max_samples, csv, target, format }: Args,
) -> Result<ExitCode> {
    let to_ms = until.map_or_else(|| moment("0s"), Ok)?;
    ensure!(since <= to_ms, "--since is later than --until: give the earlier time to --since");
    let (catalog, history) = block_on(async {
        let line = target.connect().await?.with_timeout(PATIENCE);
        let catalog = points::catalog_of(&line, &points).await?;
        let points = names(&catalog, points)?;
        let request = HistoryRequest { points, from_ms: since, to_ms, max_samples };
        anyhow::Ok((catalog, ask(&line, &request).await?))
    })?;
    let by_name = BTreeMap::from_iter(catalog.points.iter().map(|point| (&point.name, point)));
    let rows = history.points.iter().flat_map(|(name, samples)| {
        let units = history.units.get(name).map_or(&[][..], Vec::as_slice);
        let states = history.states.get(name).map_or(&[][..], Vec::as_slice);
        samples.iter().map(|sample| row(name, by_name.get(name).copied(), (units, states), sample))
    });
    if format.json {
        format.report(&history, "")?;
    } else if csv {
        let guarded = rows.map(|[time, name, value, unit, quality]| {
            [time, spreadsheet::text(&name), value, spreadsheet::text(&unit), quality]
        });
        print::line(spreadsheet::csv(["time", "point", "value", "unit", "quality"], guarded)?)?;
    } else {
        print::line(print::table("TIME\tPOINT\tVALUE\t\tQUALITY", rows.map(|it| it.join("\t"))))?;
    }
    if !format.json && history.units.values().flatten().any(|(_, unit)| unit.is_none()) {
        print::warning("release 0.2.0 recorded no units, so its samples are shown with later ones");
    }
    if history.incomplete {
        print::warning(
            "this is incomplete: a history that does not answer, or a damaged file, may have more; see `baton status`",
        );
    } else if history.points.values().all(Vec::is_empty) {
        print::warning("nothing was recorded at that time");
    }
    if history.thinned && max_samples.is_none() {
        print::warning(
            "there are too many samples, so these are the peaks: ask for less to get all",
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// The first answer that is whole, or else the fullest.
async fn ask(line: &LineClient, request: &HistoryRequest) -> Result<History> {
    let fullest = Cell::new(None);
    let whole = line.any(async |copy| {
        let history: History = copy.call(Method::POST, "/v1/history", request).await?;
        if !history.incomplete {
            return Ok(history);
        }
        let samples = |it: &History| it.points.values().map(Vec::len).sum::<usize>();
        fullest.set(fullest.take().into_iter().chain([history]).max_by_key(samples));
        Err(Error::NoAnswer("its history is incomplete".into()))
    });
    whole.await.or_else(|error| fullest.take().ok_or(error))
}

/// A plain name need not be in the catalog, since a point that was removed keeps its past.
fn names(catalog: &Catalog, given: Vec<String>) -> Result<Vec<String>> {
    let (patterns, mut names): (Vec<_>, Vec<_>) =
        given.into_iter().partition(|name| name.contains(['*', '?']));
    names.extend(points::select(catalog, &patterns)?.into_iter().map(|point| point.name.clone()));
    Ok(names)
}

/// A mode or a state has its name in place of a unit.
fn row(
    name: &str,
    point: Option<&CatalogPoint>,
    (units, states): (&[HistoryUnit], &[HistoryStates]),
    &(ms, value, quality): &HistorySample,
) -> [String; 5] {
    let choice = point.zip(value).and_then(|(point, value)| point.choices.get(value as usize));
    let named = states.iter().rfind(|it| it.0 <= ms).zip(value);
    let choice = named.and_then(|(names, value)| names.1.get(&(value as i32))).or(choice);
    let since = &units[units.partition_point(|it| it.0 <= ms).saturating_sub(1)..];
    let present = if since.is_empty() { None } else { point.map(|point| &point.unit) };
    let unit = since.iter().find_map(|it| it.1.as_ref()).or(present);
    let unit = unit.filter(|it| !it.is_empty()).or(choice).cloned().unwrap_or_default();
    let value = value.map(|value| value.to_string()).unwrap_or_default();
    [print::time(ms), name.into(), value, unit, format!("{quality:?}").to_lowercase()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_has_the_unit_of_its_time() {
        let units = [(0, None), (1000, Some("°F".into())), (5000, Some("°C".into()))];
        let unit = |ms| {
            row("T", None, (&units, &[]), &(ms, Some(212.0), baton_api::Quality::Good))[3].clone()
        };
        assert_eq!([0, 4000, 5000].map(unit), ["°F", "°F", "°C"]);
    }
}

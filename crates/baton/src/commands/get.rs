//! `baton get`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use baton_admin::client::{Catalog, LineClient, Quality, Reading, Readings};

use crate::last_known::{self, LastKnown};
use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points};

#[derive(clap::Args)]
pub struct Args {
    /// Points and actuators, or quoted patterns with * and ? [default: every loop's measurement and setpoint]
    #[arg(value_name = "POINT")]
    points: Vec<String>,
    /// Show what each copy would drive on as a survivor, even while it is catching up. It may be old
    #[arg(long)]
    last_known: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    block_on(async {
        let line = args.target.connect().await?;
        let catalog = points::catalog_of(&line, &args.points).await?;
        if args.last_known {
            let points = last_known::select(&catalog, &args.points)?;
            let known = LastKnown::read(&line, &points).await?;
            args.format.report(&known, known.table(&points))?;
            return Ok(ExitCode::SUCCESS);
        }
        let (readings, table) = match args.points.as_slice() {
            [] => read_loops(&line, &catalog).await?,
            patterns => read_points(&line, &catalog.with_readables(), patterns).await?,
        };
        args.format.report(&readings, table)?;
        points::warn_unless_serving(readings.state);
        Ok(ExitCode::SUCCESS)
    })
}

/// An operator whose line has no majority still needs to see it, but nothing is then called good.
async fn read(line: &LineClient, names: &[&str]) -> Result<Readings> {
    if let Ok(copy) = line.current_copy().await
        && let Ok(readings) = points::read(copy, names).await
    {
        return Ok(readings);
    }
    let readings = line.any(async |copy| points::read(copy, names).await).await;
    let mut readings = readings
        .map_err(|error| anyhow!("{error:#}\nTo see what their disks hold, add --last-known"))?;
    print::warning("no majority has confirmed these values, so they may be old");
    let is_trusted = |it: &&mut Reading| {
        matches!(it.quality, Quality::Good | Quality::Unconfirmed | Quality::Forced)
    };
    readings.points.values_mut().filter(is_trusted).for_each(|it| it.quality = Quality::Stale);
    Ok(readings)
}

async fn read_points(
    line: &LineClient,
    catalog: &Catalog,
    patterns: &[String],
) -> Result<(Readings, String)> {
    let selected = points::select(catalog, patterns)?;
    let names: Vec<_> = selected.iter().map(|point| point.name.as_str()).collect();
    let readings = read(line, &names).await?;
    let rows = selected.iter().filter_map(|point| {
        let reading = readings.points.get(&point.name)?;
        let value = points::value(reading, point);
        let (quality, age) = (points::quality(reading), points::age(reading));
        let kind = format!("{:?}", point.kind).to_lowercase();
        Some(format!("{}\t{value}\t{kind}\t{quality}\t{age}\t{}", point.name, point.description))
    });
    let is_described = selected.iter().any(|it| !it.description.is_empty());
    let last = if is_described { "DESCRIPTION" } else { "" };
    let table = print::table(format!("POINT\tVALUE\tKIND\tQUALITY\tAGE\t{last}").trim_end(), rows);
    Ok((readings, table))
}

async fn read_loops(line: &LineClient, catalog: &Catalog) -> Result<(Readings, String)> {
    let names: Vec<_> = catalog.loops.iter().flat_map(|l| [l.pv.as_str(), l.sp.as_str()]).collect();
    let readings = read(line, &names).await?;
    let by_name: BTreeMap<_, _> = catalog.points.iter().map(|p| (&p.name, p)).collect();
    let cells = |name: &String| {
        let reading = readings.points.get(name)?;
        let doubt =
            if reading.quality == Quality::Good { String::new() } else { points::quality(reading) };
        Some(format!("{name}\t{} {doubt}", points::value(reading, by_name.get(name)?)))
    };
    let rows = catalog.loops.iter().filter_map(|l| {
        Some(format!("{}\t{}\t{}\t{}", l.name, cells(&l.pv)?, cells(&l.sp)?, l.actuator))
    });
    let table = print::table("LOOP\tMEASUREMENT\t\tSETPOINT\t\tACTUATOR", rows);
    Ok((readings, table))
}

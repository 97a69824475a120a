//! `baton get`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::client::{Catalog, LineClient, Quality, Readings};

use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points};

#[derive(clap::Args)]
pub struct Args {
    /// Names of points or actuators, or quoted patterns with * and ? [default: every loop's measurement and setpoint]
    #[arg(value_name = "POINT")]
    points: Vec<String>,
    /// Only the points that have each of these words in their tag or description
    #[arg(long, value_name = "WORDS")]
    search: Option<String>,
    /// Ask a majority, so that every write which has been saved is shown
    #[arg(long, requires = "points")]
    majority: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    block_on(async {
        let line = args.target.connect().await?;
        let patterns = if args.search.is_some() { &[][..] } else { &args.points };
        let mut catalog = points::catalog_for(&line, patterns).await?;
        if args.search.is_some() {
            points::add_actuators(&mut catalog);
        }
        let (readings, table) = match (args.points.as_slice(), &args.search) {
            ([], None) => read_loops(&line, &catalog).await?,
            ([], _) => read_points(&line, &catalog, &["*".into()], &args).await?,
            (patterns, _) => read_points(&line, &catalog, patterns, &args).await?,
        };
        args.format.report(&readings, table)?;
        points::warn_unless_serving(readings.state);
        Ok(ExitCode::SUCCESS)
    })
}

async fn read_points(
    line: &LineClient,
    catalog: &Catalog,
    patterns: &[String],
    args: &Args,
) -> Result<(Readings, String)> {
    let mut selected = points::select(catalog, patterns)?;
    args.search.iter().try_for_each(|words| points::search(&mut selected, words))?;
    let names: Vec<_> = selected.iter().map(|point| point.name.as_str()).collect();
    let readings = points::read(line, &names, args.majority).await?;
    let rows = selected.iter().filter_map(|point| {
        let reading = readings.points.get(&point.name)?;
        let value = points::value(reading, point);
        let (quality, age) = (points::quality(reading), points::age(reading));
        let kind = format!("{:?}", point.kind).to_lowercase();
        Some(format!("{}\t{value}\t{kind}\t{quality}\t{age}\t{}", point.name, point.description))
    });
    let table = print::table("POINT\tVALUE\tKIND\tQUALITY\tAGE\tDESCRIPTION", rows);
    Ok((readings, table))
}

async fn read_loops(line: &LineClient, catalog: &Catalog) -> Result<(Readings, String)> {
    let names: Vec<_> = catalog.loops.iter().flat_map(|l| [l.pv.as_str(), l.sp.as_str()]).collect();
    let readings = points::read(line, &names, false).await?;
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

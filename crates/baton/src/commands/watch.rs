//! `baton watch`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use baton_lab::client::{CatalogPoint, Quality, Reading};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval};

use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points};

/// A copy answers a read from memory, so one that takes this long is best left for another.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Names, or quoted patterns with * and ?
    #[arg(value_name = "POINT", required = true)]
    points: Vec<String>,
    /// How often to look
    #[arg(long, value_name = "MS", default_value_t = 200, value_parser = clap::value_parser!(u64).range(10..))]
    every_ms: u64,
    /// Stop after this many values [default: at Ctrl-C]
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    block_on(watch(&args)).map(|()| ExitCode::SUCCESS)
}

async fn watch(args: &Args) -> Result<()> {
    let line = args.target.connect().await?;
    let catalog = line.any(async |copy| copy.catalog().await).await?;
    let line = line.with_timeout(READ_TIMEOUT);
    let selected = points::select(&catalog, &args.points)?;
    let names: Vec<_> = selected.iter().map(|point| point.name.as_str()).collect();
    let width = names.iter().map(|name| name.len()).max().unwrap_or_default();

    let mut shown = BTreeMap::new();
    let mut printed = 0;
    let mut answering = true;
    let mut ticks = interval(Duration::from_millis(args.every_ms));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let answer = points::read(&line, &names).await;
        if let (Err(error), true) = (&answer, answering) {
            print::warning(format_args!("{error:#}\nstill trying"));
        }
        answering = answer.is_ok();
        let mut fresh = answer.map(|readings| readings.points).unwrap_or_default();
        if !answering || fresh.values().any(|reading| reading.quality == Quality::Stale) {
            line.choose_copy().await;
        }
        for point in &selected {
            let news = fresh.remove(&point.name).filter(|new| is_news(shown.get(&point.name), new));
            let Some(reading) = news else { continue };
            print_change(args.format, point, &reading, width)?;
            shown.insert(&point.name, reading);
            printed += 1;
            if args.count == Some(printed) {
                return Ok(());
            }
        }
    }
}

/// The copy that we fall back on may lag the one that died, and we must not show time going back.
fn is_news(shown: Option<&Reading>, new: &Reading) -> bool {
    shown.is_none_or(|old| {
        new.version >= old.version && (new.value, new.quality) != (old.value, old.quality)
    })
}

fn print_change(
    format: Format,
    point: &CatalogPoint,
    reading: &Reading,
    width: usize,
) -> Result<()> {
    #[derive(Serialize)]
    struct Change<'a> {
        time: &'a str,
        point: &'a str,
        #[serde(flatten)]
        reading: &'a Reading,
    }
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let (value, quality) = (points::value(reading, &point.unit), points::quality(reading));
    let text = format!("{time}  {:width$}  {value:14}  {quality}", point.name);
    Ok(format.report(&Change { time: &time, point: &point.name, reading }, text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(version: &str, value: f64, quality: Quality) -> Reading {
        let (value, version) = (Some(value), Some(version.into()));
        Reading { value, version, quality, age_ms: None }
    }

    #[test]
    fn a_lagging_copy_does_not_turn_the_display_back() {
        let shown = reading("05", 50.0, Quality::Good);
        assert!(!is_news(Some(&shown), &reading("04", 40.0, Quality::Good)));
        assert!(!is_news(Some(&shown), &reading("06", 50.0, Quality::Good)));
        assert!(is_news(Some(&shown), &reading("05", 50.0, Quality::Stale)));
        assert!(is_news(Some(&shown), &reading("06", 60.0, Quality::Good)));
    }
}

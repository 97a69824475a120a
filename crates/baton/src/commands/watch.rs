//! `baton watch`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use baton_admin::client::{
    self, CatalogPoint, LineClient, Quality, Reading, Readings, Watch, WatchRequest,
};
use serde::Serialize;
use tokio::time::sleep;

use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points};

/// How soon to look for a copy again.
const RETRY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Names, or quoted patterns with * and ?
    #[arg(value_name = "POINT", required = true)]
    points: Vec<String>,
    /// How often to look
    #[arg(long, value_name = "MS", default_value_t = 200, value_parser = clap::value_parser!(u64).range(100..=10_000))]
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
    let catalog = line.catalog().await?.with_readables();
    let selected = points::select(&catalog, &args.points)?;
    let names = selected.iter().map(|point| point.name.clone()).collect();
    let request = WatchRequest { points: names, every_ms: Some(args.every_ms) };
    let width = request.points.iter().map(String::len).max().unwrap_or_default();

    let mut shown = BTreeMap::<_, Reading>::new();
    // Since when the copies have given each of these points only in older versions.
    let mut behind = BTreeMap::new();
    let mut printed = 0;
    loop {
        let (mut stream, opened) = (open(&line, &request).await?, Instant::now());
        while let Ok(Readings { points: mut fresh, .. }) = stream.next().await {
            let is_all_old = stream.is_behind();
            for point in &selected {
                let old = shown.get(&point.name);
                let repeated = || old.filter(|_| is_all_old).cloned();
                let Some(mut reading) = fresh.remove(&point.name).or_else(repeated) else {
                    continue;
                };
                // Whoever reads our output may have held us up in the middle of this event.
                if stream.is_behind()
                    && matches!(
                        reading.quality,
                        Quality::Good | Quality::Unconfirmed | Quality::Forced
                    )
                {
                    reading.quality = Quality::Stale;
                }
                if let Some(old) = old.filter(|old| is_behind(old, &reading)) {
                    let since = behind.entry(&point.name).or_insert_with(Instant::now);
                    if reading.quality == Quality::Good && since.elapsed() < RETRY {
                        continue;
                    }
                    reading = Reading { quality: Quality::Stale, ..old.clone() };
                } else {
                    behind.remove(&point.name);
                }
                if !is_news(old, &reading) {
                    continue;
                }
                let is_read = print_change(args.format, point, &reading, width)?;
                shown.insert(&point.name, reading);
                printed += 1;
                if !is_read || args.count == Some(printed) {
                    return Ok(());
                }
            }
            // This copy may be cut off, and another not. And it takes us to have the readings that we
            // dropped, so it would not tell us of a return to their values.
            let is_stale = |reading: &Reading| reading.quality == Quality::Stale;
            if opened.elapsed() > RETRY && (!behind.is_empty() || shown.values().any(is_stale)) {
                break;
            }
        }
    }
}

/// Begins to watch at the best copy, however long it takes for one to answer.
async fn open(line: &LineClient, request: &WatchRequest) -> Result<Watch> {
    let mut has_warned = false;
    loop {
        line.choose_copy().await;
        match line.any(async |copy| copy.watch(request).await).await {
            Ok(stream) => return Ok(stream),
            // The request itself was refused.
            Err(error) if error.is::<client::Error>() => return Err(error),
            Err(error) if !has_warned => print::warning(format_args!("{error:#}\nstill trying")),
            Err(_) => {}
        }
        has_warned = true;
        sleep(RETRY).await;
    }
}

/// The copy that we fall back on may lag the one that died, and we must not show time going back.
fn is_behind(shown: &Reading, new: &Reading) -> bool {
    new.version < shown.version && new.unsaved.or(new.last_known).is_none()
}

fn is_news(shown: Option<&Reading>, new: &Reading) -> bool {
    shown.is_none_or(|old| (new.latest(), new.quality) != (old.latest(), old.quality))
}

/// Says whether anybody still reads.
fn print_change(
    format: Format,
    point: &CatalogPoint,
    reading: &Reading,
    width: usize,
) -> Result<bool> {
    #[derive(Serialize)]
    struct Change<'a> {
        time: &'a str,
        point: &'a str,
        #[serde(flatten)]
        reading: &'a Reading,
    }
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let (value, quality) = (points::value(reading, point), points::quality(reading));
    let text = format!("{time}  {:width$}  {value:14}  {quality}", point.name);
    Ok(format.offer(&Change { time: &time, point: &point.name, reading }, text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(version: &str, value: f64, quality: Quality) -> Reading {
        let (value, version) = (Some(value), Some(version.into()));
        Reading {
            value,
            version,
            quality,
            age_ms: None,
            unsaved: None,
            last_known: None,
            forced: None,
        }
    }

    #[test]
    fn a_lagging_copy_does_not_turn_the_display_back() {
        let shown = reading("05", 50.0, Quality::Good);
        assert!(is_behind(&shown, &reading("04", 40.0, Quality::Good)));
        assert!(!is_news(Some(&shown), &reading("06", 50.0, Quality::Good)));
        assert!(is_news(Some(&shown), &reading("05", 50.0, Quality::Stale)));
        assert!(is_news(Some(&shown), &reading("06", 60.0, Quality::Good)));
    }
}

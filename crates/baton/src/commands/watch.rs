//! `baton watch`.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::process::ExitCode;
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use baton_admin::client::{
    self, Catalog, CatalogPoint, CopyClient, LineClient, Quality, Reading, Readings, Watch,
    WatchRequest,
};
use serde::Serialize;
use tokio::time::{sleep, timeout};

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
    let mut line = args.target.connect().await?;
    let mut known = line.any(Described::by).await?;
    points::select(&known.catalog, &args.points)?;
    let (shown, behind) = Default::default();
    let mut display = Display { args, shown, behind, printed: 0, is_over: false };
    while !display.is_over {
        let mut opening = pin!(open(&mut line, args, known));
        let opened = match timeout(RETRY, &mut opening).await {
            Ok(opened) => opened,
            Err(_) => {
                display.show_stale(|_| true)?;
                if display.is_over {
                    break;
                }
                opening.await
            }
        };
        let stream;
        (known, stream) = opened?;
        display.follow(&known, stream).await?;
    }
    Ok(())
}

/// The points of one revision.
#[derive(Clone)]
struct Described {
    revision: u64,
    catalog: Rc<Catalog>,
}

impl Described {
    async fn by(copy: &CopyClient) -> Result<Self, client::Error> {
        let revision = copy.status().await?.revision;
        Ok(Self { revision, catalog: copy.catalog().await?.with_readables().into() })
    }

    /// Those that are asked for, each once. A revision may have left a pattern with none.
    fn selected(&self, args: &Args) -> Vec<&CatalogPoint> {
        let mut seen = BTreeSet::new();
        let each = args.points.chunks(1).filter_map(|it| points::select(&self.catalog, it).ok());
        each.flatten().filter(|it| seen.insert(&it.name)).collect()
    }
}

/// What has been printed.
struct Display<'a> {
    args: &'a Args,
    shown: BTreeMap<String, (CatalogPoint, Reading)>,
    /// Since when the copies have given each of these points only in older versions.
    behind: BTreeMap<String, Instant>,
    printed: u64,
    /// Whether enough has been printed, or nobody reads any more.
    is_over: bool,
}

impl Display<'_> {
    /// Returns when another watch is to be begun.
    async fn follow(&mut self, known: &Described, mut stream: Watch) -> Result<()> {
        let (selected, opened) = (known.selected(self.args), Instant::now());
        self.forget_all_but(&selected)?;
        let width = selected.iter().map(|it| it.name.len()).max();
        let width = width.context("a revision has removed all the points that were watched")?;
        while let Ok(Readings { points: mut fresh, revision, .. }) = stream.next().await {
            // A copy of an earlier release names none.
            if ![0, known.revision].contains(&revision) {
                break;
            }
            let is_all_old = stream.is_behind();
            for point in &selected {
                let repeated =
                    || Some(self.shown.get(&point.name).filter(|_| is_all_old)?.1.clone());
                if let Some(reading) = fresh.remove(&point.name).or_else(repeated) {
                    // Whoever reads our output may have held us up in the middle of this event.
                    let reading = if stream.is_behind() { stale(reading) } else { reading };
                    self.take(point, reading, width)?;
                }
            }
            // This copy may be cut off, and another not. And it takes us to have the readings that we
            // dropped, so it would not tell us of a return to their values.
            let has_stale = || self.shown.values().any(|it| it.1.quality == Quality::Stale);
            if self.is_over || opened.elapsed() > RETRY && (!self.behind.is_empty() || has_stale())
            {
                break;
            }
        }
        Ok(())
    }

    fn take(&mut self, point: &CatalogPoint, mut reading: Reading, width: usize) -> Result<()> {
        // The versions of a sensor are not ordered beside those of a written point of the same tag.
        let alike = self.shown.get(&point.name).filter(|it| it.0.kind == point.kind);
        if let Some((was, old)) = alike.filter(|it| is_behind(&it.1, &reading)) {
            let since = self.behind.entry(point.name.clone()).or_insert_with(Instant::now);
            if reading.quality == Quality::Good && since.elapsed() < RETRY {
                return Ok(());
            }
            reading = Reading { quality: Quality::Stale, ..old.clone() };
            return self.show(&was.clone(), reading, width);
        }
        self.behind.remove(&point.name);
        self.show(point, reading, width)
    }

    fn show(&mut self, point: &CatalogPoint, reading: Reading, width: usize) -> Result<()> {
        let old = self.shown.get(&point.name);
        let old = old.filter(|(was, _)| {
            (was.kind, &was.unit, &was.states) == (point.kind, &point.unit, &point.states)
        });
        if !self.is_over && is_news(old.map(|it| &it.1), &reading) {
            let is_read = print_change(self.args.format, point, &reading, width)?;
            self.shown.insert(point.name.clone(), (point.clone(), reading));
            self.printed += 1;
            self.is_over = !is_read || self.args.count == Some(self.printed);
        }
        Ok(())
    }

    fn show_stale(&mut self, is_meant: impl Fn(&String) -> bool) -> Result<()> {
        let width = self.shown.keys().map(String::len).max().unwrap_or_default();
        let meant = Vec::from_iter(self.shown.values().filter(|it| is_meant(&it.0.name)).cloned());
        meant.into_iter().try_for_each(|(point, reading)| self.show(&point, stale(reading), width))
    }

    fn forget_all_but(&mut self, selected: &[&CatalogPoint]) -> Result<()> {
        let names = BTreeSet::from_iter(selected.iter().map(|it| &it.name));
        self.show_stale(|name| !names.contains(name))?;
        for (name, _) in self.shown.extract_if(.., |name, _| !names.contains(name)) {
            self.behind.remove(&name);
            print::warning(format_args!("a revision has removed {name}"));
        }
        Ok(())
    }
}

/// Begins to watch at the best copy, however long it takes for one to answer.
async fn open(line: &mut LineClient, args: &Args, known: Described) -> Result<(Described, Watch)> {
    let open_at = async |copy: &CopyClient| {
        let mut known = known.clone();
        loop {
            let points = known.selected(args).iter().map(|it| it.name.clone()).collect();
            let stream = copy.watch(&WatchRequest { points, every_ms: Some(args.every_ms) }).await;
            let may_be_revised =
                matches!(stream, Ok(_) | Err(client::Error::Refused { status: 422, .. }));
            if !may_be_revised || copy.status().await?.revision == known.revision {
                return Ok((known, stream?));
            }
            drop(stream);
            known = Described::by(copy).await?;
        }
    };
    let mut has_warned = false;
    loop {
        line.choose_copy().await;
        match line.any(&open_at).await {
            Ok(opened) => return Ok(opened),
            // The request itself was refused.
            Err(error) if error.is::<client::Error>() => return Err(error),
            Err(error) if !has_warned => print::warning(format_args!("{error:#}\nstill trying")),
            Err(_) => {}
        }
        has_warned = true;
        sleep(RETRY).await;
        // Revisions may have replaced every copy that we knew.
        if let Ok(listed) = args.target.connect().await {
            *line = listed;
        }
    }
}

fn stale(reading: Reading) -> Reading {
    match reading.quality {
        Quality::Good | Quality::Unconfirmed | Quality::Forced => {
            Reading { quality: Quality::Stale, ..reading }
        }
        _ => reading,
    }
}

/// The copy that we fall back on may lag the one that died, and we must not show time going back.
fn is_behind(shown: &Reading, new: &Reading) -> bool {
    new.version < shown.version && new.beyond_saved().or(new.last_known).is_none()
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
            in_use: None,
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

//! `baton records`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use baton_admin::client::{
    Changed, LineClient, MAX_RECORDS, Outcome, Record, RecordKind, Records, RecordsRequest,
};

use futures_util::future::join_all;

use crate::block_on;
use crate::print::{self, DOUBTFUL, Format, styled};
use crate::target::Target;

/// Of a longer write only the first few points are shown, unless a tag was asked for.
const MOST_POINTS: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Only the points, alarms and actuators whose tags begin with this
    tag: Option<String>,
    /// From this long ago, such as 8h, or from this time in UTC, such as 2027-01-04T06:00:00Z
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    since: Option<u64>,
    /// Up to then
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    until: Option<u64>,
    /// Only these kinds
    #[arg(long, value_delimiter = ',')]
    kind: Vec<RecordKind>,
    /// Only what the token of this name asked for
    #[arg(long, value_name = "NAME")]
    who: Option<String>,
    /// How many of the newest to show
    #[arg(short = 'n', long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { tag, since, until, kind, who, limit, target, format }: Args) -> Result<ExitCode> {
    let most_points = if tag.is_some() { usize::MAX } else { MOST_POINTS };
    let request = RecordsRequest {
        from_ms: since,
        to_ms: until,
        kinds: kind,
        who,
        tag,
        ..Default::default()
    };
    let all = block_on(async { list(&target.connect().await?, request, limit as usize).await })?;
    let rows = all.records.iter().rev().flat_map(|record| rows(record, &all, most_points));
    let table = print::table("TIME\tWHO\tKIND\tTAG\tWHAT", rows);
    format.report(&all, if all.records.is_empty() { "no records match" } else { &table })?;
    if all.incomplete {
        print::warning(
            "some may be missing: the copies are still comparing their records, or are cut off",
        );
    }
    Ok(ExitCode::SUCCESS)
}

async fn list(line: &LineClient, mut request: RecordsRequest, limit: usize) -> Result<Records> {
    let (mut records, mut states, mut incomplete) = (Vec::new(), BTreeMap::new(), false);
    loop {
        request.limit = Some((limit - records.len()).min(MAX_RECORDS));
        let page = ask(line, &request).await?;
        incomplete |= page.incomplete;
        records.extend(page.records);
        states.extend(page.states);
        request.before = page.next;
        if request.before.is_none() || records.len() >= limit {
            return Ok(Records { records, next: request.before, incomplete, states });
        }
    }
}

/// From a copy that has all the records, if any has.
async fn ask(line: &LineClient, request: &RecordsRequest) -> Result<Records> {
    let first = line.any(async |copy| copy.records(request).await).await?;
    if !first.incomplete {
        return Ok(first);
    }
    let answers = join_all(line.copies().iter().map(|copy| copy.records(request))).await;
    Ok(answers.into_iter().flatten().find(|page| !page.incomplete).unwrap_or(first))
}

fn rows(record: &Record, all: &Records, most_points: usize) -> Vec<String> {
    let Record { unix_ms, kind, who, outcome, points, tag, text, .. } = record;
    // The formatter takes no year of five digits.
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(*unix_ms.min(&(1 << 47)));
    let (time, who) = (humantime::format_rfc3339_millis(time), who.as_deref().unwrap_or("-"));
    let doubt = match outcome {
        None | Some(Outcome::Saved | Outcome::Done | Outcome::Answered) => String::new(),
        Some(other) => styled(DOUBTFUL, format!(" ({})", <&str>::from(other))),
    };
    let row = |tag: &str, what: &str| {
        // An action's id is a client's own text, and must not be able to pass for another row.
        let what = what.replace(char::is_control, " ");
        format!("{time}\t{who}\t{}\t{tag}\t{what}{doubt}", <&str>::from(kind))
    };
    let written = points.iter().take(most_points).map(|(name, Changed { was, value })| {
        let shown = |value| crate::points::exact(value, all.states.get(name));
        row(name, &format!("{} → {}", was.map_or("?".into(), shown), shown(*value)))
    });
    let more = points.len().checked_sub(most_points).filter(|&more| more > 0);
    let more = more.map(|more| row("…", &format!("and {more} more points")));
    let told = text.as_ref().map(|text| row(tag.as_deref().unwrap_or("-"), text));
    written.chain(more).chain(told).collect()
}

fn unix_ms(text: &str) -> Result<u64> {
    let ago = humantime::parse_duration(text).ok().map(|ago| SystemTime::now().checked_sub(ago));
    let time = ago.unwrap_or_else(|| humantime::parse_rfc3339_weak(text).ok());
    let time = time.context("give a span such as 8h, or a time such as 2027-01-04T06:00:00Z")?;
    Ok(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

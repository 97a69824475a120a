//! `baton records`.

use std::cell::RefCell;
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use baton_admin::client::{CopyClient, LineClient};
use baton_api::{Changed, Link, Neighbour, Record, RecordKind, RecordQuery, Records};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures_util::future::join_all;
use strum::VariantNames;

use crate::block_on;
use crate::many_lines::{self, Answers};
use crate::moment::moment;
use crate::print::{self, Format};
use crate::target::Target;

const USUAL_COUNT: usize = 50;
/// A dead machine has a copy of every line, and must not keep them all waiting.
const SIGN_OF_LIFE: Duration = Duration::from_millis(300);
const HEADING: &str = "TIME\tKIND\tWHO\tSUBJECT\tWHAT";

#[derive(clap::Args)]
pub struct Args {
    /// Only those of tags that begin with this
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only what the token of this name asked for
    #[arg(long, value_name = "NAME")]
    who: Option<String>,
    /// Only these kinds
    #[arg(long, value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(RecordKind::VARIANTS).try_map(|it| it.parse::<RecordKind>()))]
    kind: Vec<RecordKind>,
    /// Only those since this long ago, such as 8h, or since a time in UTC, such as 06:00 or 2027-01-08T06:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    since: Option<u64>,
    /// Only those until then
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    until: Option<u64>,
    /// With the last few hundred writes of programs
    #[arg(long)]
    bulk: bool,
    /// The newest so many of each line [default: 50, or 2000 with --since]
    #[arg(short, value_parser = clap::value_parser!(u16).range(1..=RecordQuery::MOST as i64))]
    n: Option<u16>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(
    Args { prefix, who, kind, since, until, bulk, n, target, format }: Args,
) -> Result<ExitCode> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    if let (Some(since), Some(until)) = (since, until) {
        ensure!(since <= until, "--since is later than --until: give the earlier time to --since");
    }
    let [from_ms, to_ms] = [since, until].map(|time| Some(time? as i64));
    let usual = if since.is_some() { RecordQuery::MOST } else { USUAL_COUNT };
    let limit = Some(n.map_or(usual, usize::from));
    let query = RecordQuery { prefix, who, kinds: kind, from_ms, to_ms, bulk, limit };
    let now_ms = now.as_millis() as u64;
    if target.means_several()? {
        return block_on(report_many_lines(&target, format, &query, now_ms));
    }
    let found = block_on(async { gather(&target.connect().await?, &[], &query, now_ms).await })?;
    let table = print::table(HEADING, found.records.iter().rev().flat_map(rows));
    // A person sees the end of a long list, and a program may read only the last line.
    if format.json {
        warn_of_what_is_missing("", &found);
    }
    format.report(&found, table)?;
    if !format.json {
        warn_of_what_is_missing("", &found);
    }
    Ok(ExitCode::SUCCESS)
}

/// They are in one order of time, by each line's own clock.
async fn report_many_lines(
    target: &Target,
    format: Format,
    query: &RecordQuery,
    now_ms: u64,
) -> Result<ExitCode> {
    let text = |all: &Answers<Records>| {
        let mut records = Vec::new();
        for (name, found) in all {
            records.extend(found.records.iter().rev().map(|record| (name, record)));
        }
        records.sort_by_key(|(_, record)| record.unix_ms);
        let mut cells = Vec::new();
        for (name, record) in records {
            cells.extend(rows(record).into_iter().map(|row| format!("{name}\t{row}")));
        }
        print::table(&format!("LINE\t{HEADING}"), cells)
    };
    let cut_short = RefCell::new(Vec::new());
    let ask = async |line: &LineClient| {
        let mut silent = line.any(async |copy| copy.status().await).await?.peers;
        silent.retain(|peer| peer.link == Link::Silent);
        let found = gather(line, &silent, query, now_ms).await?;
        let (incomplete, bulk_from_ms) = (found.incomplete, found.bulk_from_ms);
        let doubts = Records { incomplete, bulk_from_ms, ..Records::default() };
        warn_of_what_is_missing(&format!("{}: ", line.name()), &doubts);
        if found.truncated {
            cut_short.borrow_mut().push(line.name().to_owned());
        }
        Ok(found)
    };
    let code = many_lines::report(target, format, ask, text).await?;
    let mut cut_short = cut_short.take();
    if !cut_short.is_empty() {
        cut_short.sort();
        let names = print::some_of(&cut_short);
        print::warning(format!(
            "only the newest records of {names} are listed; for earlier ones, use -n or --until"
        ));
    }
    Ok(code)
}

/// One copy may lack what another has, so every copy is asked. One that is `silent` must first show that it runs.
async fn gather(
    line: &LineClient,
    silent: &[Neighbour],
    query: &RecordQuery,
    now_ms: u64,
) -> Result<Records> {
    let ask = async |copy: &CopyClient| {
        if silent.iter().any(|peer| peer.name == copy.id()) {
            copy.clone().with_timeout(SIGN_OF_LIFE).status().await?;
        }
        copy.records(query).await
    };
    let answers = join_all(line.copies().iter().map(ask)).await;
    for (copy, answer) in line.copies().iter().zip(&answers) {
        if let Err(error) = answer {
            print::warning(format!("{}/{}: {error}", line.name(), copy.id()));
        }
    }
    ensure!(
        answers.iter().any(Result::is_ok),
        "no copy of {} could answer; `baton status` says more",
        line.name()
    );
    let all = Vec::from_iter(answers.into_iter().flatten());
    Ok(query.merge(&all, now_ms))
}

fn warn_of_what_is_missing(prefix: &str, found: &Records) {
    if found.incomplete {
        print::warning(format!(
            "{prefix}some records may be missing, since no copy is sure that it has all; `baton status` says more",
        ));
    }
    if found.truncated {
        let count = found.records.len();
        print::warning(format!(
            "only the newest {count} records are listed; for earlier ones, use -n or --until"
        ));
    }
    if let Some(from_ms) = found.bulk_from_ms {
        print::warning(format!(
            "{prefix}programs' writes before {} have been dropped; each copy's changes.log has those that it took",
            print::time(from_ms)
        ));
    }
}

fn rows(record: &Record) -> Vec<String> {
    let Record { unix_ms, kind, who, subject, text, points, more, .. } = record;
    let head = format!(
        "{}\t{kind}\t{}",
        print::time(*unix_ms),
        who.as_deref().unwrap_or("-").escape_debug()
    );
    let values = points.iter().map(|(tag, Changed { was, value, unit, words })| {
        let words = words.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        let unit = if unit.is_empty() { String::new() } else { format!(" {unit}") };
        format!("{tag}\t{was} → {value}{}", (unit + &words).replace(char::is_control, " "))
    });
    let words = (points.is_empty() || !text.is_empty())
        .then(|| format!("{subject}\t{}", text.replace(char::is_control, " ")));
    let rest = more.map(|more| format!("\tand {more} more"));
    values.chain(words).chain(rest).map(|cells| format!("{head}\t{cells}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survivors_write_says_that_it_had_no_majority() {
        let record = r#"{"unix_ms":1,"series":"changes","number":1,"kind":"write","subject":"P",
            "text":"set to 2, without a majority","points":{"P":{"was":1,"value":2}}}"#;
        let text = rows(&serde_json::from_str(record).unwrap()).concat();
        assert!(text.contains("1 → 2") && text.contains("without a majority"), "{text}");
    }
}

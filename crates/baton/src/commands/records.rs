//! `baton records`.

use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use baton_api::{Changed, Record, RecordKind, RecordQuery, Records};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures_util::future::join_all;
use strum::VariantNames;

use crate::block_on;
use crate::moment::moment;
use crate::print::{self, Format};
use crate::target::Target;

const USUAL_COUNT: usize = 50;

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
    /// The newest so many [default: 50, or 2000 with --since]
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
    let found = block_on(gather(&target, &query, now.as_millis() as u64))?;
    let rows = found.records.iter().rev().flat_map(rows);
    let table = print::table("TIME\tKIND\tWHO\tSUBJECT\tWHAT", rows);
    // A person sees the end of a long list, and a program may read only the last line.
    if format.json {
        warn_of_what_is_missing(&found);
    }
    format.report(&found, table)?;
    if !format.json {
        warn_of_what_is_missing(&found);
    }
    Ok(ExitCode::SUCCESS)
}

/// One copy may lack what another has, so every copy is asked.
async fn gather(target: &Target, query: &RecordQuery, now_ms: u64) -> Result<Records> {
    let line = target.connect().await?;
    let answers = join_all(line.copies().iter().map(|copy| copy.records(query))).await;
    for (copy, answer) in line.copies().iter().zip(&answers) {
        if let Err(error) = answer {
            print::warning(format!("{}: {error}", copy.id()));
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

fn warn_of_what_is_missing(found: &Records) {
    if found.incomplete {
        print::warning(
            "some records may be missing, since no copy is sure that it has all; `baton status` says more",
        );
    }
    if found.truncated {
        let count = found.records.len();
        print::warning(format!(
            "only the newest {count} records are listed; for earlier ones, use -n or --until"
        ));
    }
    if let Some(from_ms) = found.bulk_from_ms {
        print::warning(format!(
            "programs' writes before {} have been dropped; each copy's changes.log has those that it took",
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

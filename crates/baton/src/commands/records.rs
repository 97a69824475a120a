//! `baton records`.

use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use baton_api::{Changed, Record, RecordKind, RecordQuery, Records};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures_util::future::join_all;
use strum::VariantNames;

use crate::block_on;
use crate::print::{self, Format};
use crate::target::Target;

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
    /// Only those since this long ago, such as 8h
    #[arg(long, value_name = "AGE", value_parser = crate::durations::parse)]
    since: Option<Duration>,
    /// Only those until this long ago
    #[arg(long, value_name = "AGE", value_parser = crate::durations::parse)]
    until: Option<Duration>,
    /// With the last few hundred writes of programs
    #[arg(long)]
    bulk: bool,
    /// The newest so many
    #[arg(short, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=RecordQuery::MOST as i64))]
    n: u16,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(
    Args { prefix, who, kind, since, until, bulk, n, target, format }: Args,
) -> Result<ExitCode> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let [from_ms, to_ms] =
        [since, until].map(|age| Some(now.saturating_sub(age?).as_millis() as i64));
    let query =
        RecordQuery { prefix, who, kinds: kind, from_ms, to_ms, bulk, limit: Some(n.into()) };
    let found = block_on(gather(&target, &query, now.as_millis() as u64))?;
    let rows = found.records.iter().rev().flat_map(rows);
    format.report(&found, print::table("TIME\tKIND\tWHO\tSUBJECT\tWHAT", rows))?;
    Ok(ExitCode::SUCCESS)
}

/// One copy may lack what another has, so every copy is asked.
async fn gather(target: &Target, query: &RecordQuery, now_ms: u64) -> Result<Records> {
    let line = target.connect().await?;
    let answers = join_all(line.copies().iter().map(|copy| copy.records(query))).await;
    let incomplete = answers.iter().flatten().all(|it| it.incomplete);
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
    if incomplete {
        print::warning(
            "some records may be missing, since no copy is sure that it has all; `baton status` says more",
        );
    }
    let all = Vec::from_iter(answers.into_iter().flatten());
    Ok(Records { records: query.merge(&all, now_ms), incomplete })
}

fn rows(record: &Record) -> Vec<String> {
    let Record { unix_ms, kind, who, subject, text, points, more, .. } = record;
    let head = format!(
        "{}\t{kind}\t{}",
        print::time(*unix_ms),
        who.as_deref().unwrap_or("-").escape_debug()
    );
    let values = points.iter().map(|(tag, Changed { was, value, words })| {
        let words = words.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        format!("{tag}\t{was} → {value}{words}")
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

//! One question to many lines, and one report of their answers. See `journal/decisions/one-desk-for-many-lines.md`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_admin::client::{LINES_AT_ONCE, LineClient};
use baton_admin::manifest::Manifest;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use crate::print::{self, Format};
use crate::target::{Target, find_lines};

/// A person is then shown what has come, and the slower lines follow.
const PROMPTLY: Duration = Duration::from_millis(750);

/// By line.
pub type Answers<T> = BTreeMap<String, T>;

/// Asks each line of the target. One that gives no answer is named, and makes the code a failure.
/// `text` is given the prompt answers, and then any others. JSON has them all under `lines`.
pub async fn report<T: Serialize>(
    target: &Target,
    format: Format,
    ask: impl AsyncFn(&LineClient) -> Result<T>,
    text: impl Fn(&Answers<T>) -> String,
) -> Result<ExitCode> {
    report_as(target, format, ask, text, |lines| json!({ "lines": lines })).await
}

/// The same, with other keys in the JSON. Each report has `failed`, which says why for each line that is missing.
pub async fn report_as<T>(
    target: &Target,
    format: Format,
    ask: impl AsyncFn(&LineClient) -> Result<T>,
    text: impl Fn(&Answers<T>) -> String,
    object: impl Fn(&Answers<T>) -> Value,
) -> Result<ExitCode> {
    let manifest = target.manifest()?;
    let names = find_lines(&manifest, target.line.as_deref())?;
    report_on(&manifest, names, format, ask, text, object).await
}

/// The same for just these lines.
pub async fn report_on<T>(
    manifest: &Manifest,
    names: Vec<&str>,
    format: Format,
    ask: impl AsyncFn(&LineClient) -> Result<T>,
    text: impl Fn(&Answers<T>) -> String,
    object: impl Fn(&Answers<T>) -> Value,
) -> Result<ExitCode> {
    let ask_line = async |name: &str| {
        let line = LineClient::new(manifest, name);
        let answer = async {
            line.reach().await?;
            ask(&line).await
        };
        (name.to_owned(), answer.await)
    };
    let mut coming = stream::iter(names).map(ask_line).buffer_unordered(LINES_AT_ONCE);
    let (mut answers, mut failed) = (Answers::new(), Answers::new());
    let mut show_at = (!format.json).then(|| Instant::now() + PROMPTLY);
    loop {
        let next = match show_at {
            Some(at) => timeout_at(at, coming.next()).await,
            None => Ok(coming.next().await),
        };
        match next {
            Ok(Some((name, Ok(answer)))) => drop(answers.insert(name, answer)),
            Ok(Some((name, Err(error)))) => drop(failed.insert(name, format!("{error:#}"))),
            Ok(None) => break,
            Err(_) if answers.is_empty() => show_at = Some(Instant::now() + PROMPTLY),
            Err(_) => {
                print::line(text(&std::mem::take(&mut answers)))?;
                print::remark("Waiting for the other lines…");
                show_at = None;
            }
        }
    }
    if format.json {
        let mut report = object(&answers);
        report["failed"] = json!(failed);
        print::line(report)?;
    } else if !answers.is_empty() {
        print::line(text(&answers))?;
    }
    for (name, why) in &failed {
        print::error(format!("{name}: {why}"));
    }
    Ok(if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The rows of every line, each after that line's name. If there are none, it says `nothing` of just those lines.
pub fn table<T, R: IntoIterator<Item = String>>(
    heading: &str,
    answers: &Answers<T>,
    rows_of: impl Fn(&T) -> R,
    nothing: &str,
) -> String {
    let mut rows = Vec::new();
    for (name, answer) in answers {
        rows.extend(rows_of(answer).into_iter().map(|row| format!("{name}\t{row}")));
    }
    if rows.is_empty() {
        return format!("{nothing} on {}.", names(answers));
    }
    print::table(&format!("LINE\t{heading}"), rows)
}

pub fn names<T>(answers: &Answers<T>) -> String {
    print::some_of(&Vec::from_iter(answers.keys().cloned()))
}

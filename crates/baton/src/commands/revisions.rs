//! `baton revisions`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Result;
use baton_api::{AppliedRevision, Revisions};
use futures_util::future::join_all;

use crate::block_on;
use crate::print::{self, BOLD, Format, styled};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { target, format }: Args) -> Result<ExitCode> {
    let (lines, code) = block_on(of_each_line(&target))?;
    let texts = Vec::from_iter(lines.iter().map(|(name, it)| text(name, it)));
    format.report(&serde_json::json!({ "lines": lines }), texts.join("\n\n"))?;
    Ok(code)
}

/// What each line says of its revisions. One that does not answer is reported, and makes the code a failure.
pub async fn of_each_line(target: &Target) -> Result<(BTreeMap<String, Revisions>, ExitCode)> {
    let ask = async |(name, target): (String, Target)| {
        anyhow::Ok((name, target.connect().await?.any(async |copy| copy.revisions().await).await?))
    };
    let answers = join_all(target.each_line()?.into_iter().map(ask)).await;
    let (mut lines, mut code) = (BTreeMap::new(), ExitCode::SUCCESS);
    for answer in answers {
        match answer {
            Ok((name, revisions)) => _ = lines.insert(name, revisions),
            Err(error) => {
                print::error(format!("{error:#}"));
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok((lines, code))
}

fn text(name: &str, Revisions { running, nodes, applied, .. }: &Revisions) -> String {
    let mut text = match (running, applied.first()) {
        (1, None) => return format!("{} runs revision 1, which is its file.", styled(BOLD, name)),
        (1, Some(last)) => format!(
            "{} runs its file, which was edited after revision {}.",
            styled(BOLD, name),
            last.number
        ),
        _ => format!("{} runs revision {running}.", styled(BOLD, name)),
    };
    for (node, number) in nodes.iter().filter(|it| *it.1 != Some(*running)) {
        text +=
            &number.map_or(format!(" {node} is not heard."), |it| format!(" {node} runs {it}."));
    }
    let row = |AppliedRevision { number, author, unix_ms, summary }: &AppliedRevision| {
        let time = print::time(*unix_ms);
        format!("{number}\t{time}\t{author}\t{summary}")
    };
    text + "\n" + &print::table("REVISION\tAPPLIED\tBY\tCHANGES", applied.iter().map(row))
}

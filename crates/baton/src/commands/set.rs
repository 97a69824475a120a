//! `baton set`.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use baton_admin::client::{Catalog, CopyClient, Error};

use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points};

#[derive(clap::Args)]
pub struct Args {
    /// What to write: a number, or a mode's or state's name. Several are saved together, and become visible together
    #[arg(value_name = "POINT=VALUE", required = true, allow_negative_numbers = true)]
    assignments: Vec<String>,
    /// Change nothing unless this point is still at this version, which `baton get --json` gives
    #[arg(long = "if", value_name = "POINT=VERSION")]
    conditions: Vec<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    block_on(set(args))
}

async fn set(args: Args) -> Result<ExitCode> {
    let (given, line) = (parse(&args.assignments)?, args.target.connect().await?);
    // It runs to megabytes, and numbers need none of it.
    let has_names = given.iter().any(|(_, text)| text.parse::<f64>().is_err());
    let catalog = if has_names { Some(line.catalog().await?) } else { None };
    let value = |&(name, text)| Ok((name, value_of(name, text, catalog.as_ref())?));
    let values = given.iter().map(value).collect::<Result<Vec<_>>>()?;
    let versions: Option<Vec<_>> = args.conditions.iter().map(|it| it.split_once('=')).collect();
    let versions = versions.context("give a version: --if POINT=VERSION")?;
    let write = async |copy: &CopyClient| {
        copy.write_if(&values, &versions).await.inspect_err(|error| {
            if let Error::NoAnswer(_) = error {
                let id = copy.id();
                print::warning(format!(
                    "copy {id} went silent, and may still make this write later"
                ));
            }
        })
    };
    let written = line.any(write).await?;

    let outcome = if written.saved { "saved" } else { "in effect, NOT SAVED" };
    let lines: Vec<_> = given.iter().map(|(name, v)| format!("{name} = {v}  {outcome}")).collect();
    args.format.report(&written, lines.join("\n"))?;
    if !written.saved {
        print::warning("only the survivor has this write; it is saved when a majority returns");
    }
    Ok(ExitCode::SUCCESS)
}

/// Takes `POINT=VALUE` and `POINT VALUE` alike.
pub(super) fn parse(arguments: &[String]) -> Result<Vec<(&str, &str)>> {
    let mut values: Vec<(&str, &str)> = Vec::new();
    let mut arguments = arguments.iter().map(String::as_str);
    while let Some(argument) = arguments.next() {
        let pair = argument.split_once('=').or_else(|| Some((argument, arguments.next()?)));
        let (name, text) = pair.with_context(|| format!("give a value: {argument}=VALUE"))?;
        ensure!(values.iter().all(|&(other, _)| other != name), "give {name} only one value");
        values.push((name, text));
    }
    Ok(values)
}

fn value_of(name: &str, text: &str, catalog: Option<&Catalog>) -> Result<f64> {
    let no_number = || format!("{name} takes a number, and `{text}` is none");
    let (Err(_), Some(catalog)) = (text.parse::<f64>(), catalog) else {
        return text.parse().ok().filter(|value: &f64| value.is_finite()).with_context(no_number);
    };
    let point = catalog.points.iter().find(|point| point.name == name);
    let point = point.ok_or_else(|| points::no_such_point(catalog, name))?;
    ensure!(!point.states.is_empty(), no_number());
    let states = Vec::from_iter(point.states.values().map(String::as_str)).join(", ");
    point
        .value_of(text)
        .with_context(|| format!("{name} cannot be `{text}`: write one of {states}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(text: &str) -> Vec<String> {
        text.split(' ').map(String::from).collect()
    }

    #[test]
    fn a_value_follows_an_equals_sign_or_a_space() {
        assert_eq!(parse(&words("A=1.5 B -2")).unwrap(), [("A", "1.5"), ("B", "-2")]);
    }

    #[test]
    fn a_doubtful_batch_is_refused_whole() {
        for bad in ["A=1 B", "A=hot", "A=NaN", "A=inf", "A=", "A=1 A=2"] {
            let is_bad = |&(name, text): &_| value_of(name, text, None).is_err();
            assert!(parse(&words(bad)).map_or(true, |all| all.iter().any(is_bad)), "{bad}");
        }
    }
}

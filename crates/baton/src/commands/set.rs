//! `baton set`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use baton_admin::client::{Catalog, Error, Kind, LineClient, Write, Written, parse_key};

use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, points};

type Conditions<'a> = BTreeMap<&'a str, Option<&'a str>>;

#[derive(clap::Args)]
pub struct Args {
    /// What to write: a number, or a choice such as `stop` or `auto`. Several are saved together, and become visible together
    #[arg(value_name = "POINT=VALUE", required = true, allow_negative_numbers = true)]
    assignments: Vec<String>,
    /// Change nothing unless this point is still at this version, which `baton get --json` gives: `null` if it has no value. May be repeated
    #[arg(long = "if", value_name = "POINT=VERSION")]
    conditions: Vec<String>,
    /// The write's name. To run the command again with the same one changes nothing more [default: a new one]
    #[arg(long, value_parser = parse_key)]
    key: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let typed = parse(&args.assignments)?;
    let conditions = parse_conditions(&args.conditions)?;
    let (values, written) = block_on(async {
        set(&args.target.connect().await?, &typed, conditions, args.key.as_deref()).await
    })?;

    let outcome = match written {
        Written { saved: false, .. } => "in effect, NOT SAVED",
        Written { repeat: true, .. } if args.key.is_some() => "saved when this key was first given",
        _ => "saved",
    };
    let lines: Vec<_> = values.iter().map(|(name, v)| format!("{name} = {v}  {outcome}")).collect();
    args.format.report(&written, lines.join("\n"))?;
    if !written.saved {
        print::warning("only the survivor has this write; it is saved when a majority returns");
    }
    Ok(ExitCode::SUCCESS)
}

/// The catalog is megabytes, so all of it is fetched only to explain a refusal.
async fn set<'a>(
    line: &LineClient,
    typed: &[(&'a str, &str)],
    conditions: Conditions<'_>,
    key: Option<&str>,
) -> Result<(Vec<(&'a str, f64)>, Written)> {
    let number = |&(name, text): &(&'a str, &str)| {
        Some((name, text.parse().ok().filter(|value: &f64| value.is_finite())?))
    };
    let values = match typed.iter().map(number).collect() {
        Some(values) => values,
        None => match read_words(line, typed).await {
            Ok(values) => values,
            Err(_) => resolve(&line.catalog().await?, typed)?,
        },
    };
    let write = key.into_iter().fold(Write::new(&values).only_if(conditions), Write::with_key);
    match line.write(&write).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Refused { status: 422, .. })) => {
            let better = line.catalog().await.ok().and_then(|it| resolve(&it, typed).err());
            Err(better.unwrap_or(error))
        }
        written => Ok((values, written?)),
    }
}

async fn read_words<'a>(
    line: &LineClient,
    typed: &[(&'a str, &str)],
) -> Result<Vec<(&'a str, f64)>> {
    let path =
        format!("/v1/catalog?only={}", Vec::from_iter(typed.iter().map(|it| it.0)).join(","));
    resolve(&line.any(async |copy| copy.get(&path).await).await?, typed)
}

fn resolve<'a>(catalog: &Catalog, typed: &[(&'a str, &str)]) -> Result<Vec<(&'a str, f64)>> {
    let known: BTreeMap<_, _> = catalog.points.iter().map(|it| (it.name.as_str(), it)).collect();
    let value = |&(name, text): &(&'a str, &str)| {
        let point = known.get(name).ok_or_else(|| points::no_such_point(catalog, name))?;
        ensure!(
            point.kind == Kind::Written,
            "{name} is measured or computed, and cannot be written"
        );
        Ok((name, point.domain().parse(text).map_err(|misfit| anyhow!("{name} {misfit}"))?))
    };
    typed.iter().map(value).collect()
}

/// Takes `POINT=VALUE` and `POINT VALUE` alike.
pub(super) fn parse(arguments: &[String]) -> Result<Vec<(&str, &str)>> {
    let (mut typed, mut names) = (Vec::new(), BTreeSet::new());
    let mut arguments = arguments.iter().map(String::as_str);
    while let Some(argument) = arguments.next() {
        let pair = argument.split_once('=').or_else(|| Some((argument, arguments.next()?)));
        let (name, text) = pair.with_context(|| format!("give a value: {argument}=VALUE"))?;
        ensure!(names.insert(name), "give {name} only one value");
        typed.push((name, text));
    }
    Ok(typed)
}

fn parse_conditions(arguments: &[String]) -> Result<Conditions<'_>> {
    let mut conditions = Conditions::new();
    for argument in arguments {
        let pair = argument.split_once('=').filter(|(_, version)| !version.is_empty());
        let (name, version) = pair.context("give a version: --if POINT=VERSION")?;
        let version = Some(version).filter(|&version| version != "null");
        ensure!(conditions.insert(name, version).is_none(), "give {name} only one condition");
    }
    Ok(conditions)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn values(arguments: &str) -> Result<Vec<f64>> {
        let point =
            |name| json!({"name": name, "kind": "written", "unit": "", "min": -9, "max": 9});
        let catalog = json!({"points": [point("A"), point("B")], "loops": [], "actuators": []});
        let arguments: Vec<_> = arguments.split(' ').map(String::from).collect();
        let values = resolve(&serde_json::from_value(catalog)?, &parse(&arguments)?)?;
        Ok(values.into_iter().map(|(_, value)| value).collect())
    }

    #[test]
    fn a_value_follows_an_equals_sign_or_a_space() {
        assert_eq!(values("A=1.5 B -2").unwrap(), [1.5, -2.0]);
    }

    #[test]
    fn a_doubtful_batch_is_refused_whole() {
        for bad in ["A=1 B", "A=hot", "A=NaN", "A=inf", "A=", "A=1 A=2", "A=7,5", "A=1 000"] {
            assert!(values(bad).is_err(), "{bad}");
        }
    }
}

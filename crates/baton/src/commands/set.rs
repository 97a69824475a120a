//! `baton set`.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, writing};

#[derive(clap::Args)]
pub struct Args {
    /// What to write. Several are saved together, and become visible together
    #[arg(value_name = "POINT=VALUE", required = true, allow_negative_numbers = true)]
    assignments: Vec<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let values = parse(&args.assignments)?;
    let written = block_on(async { writing::write(&args.target.connect().await?, &values).await })?;

    let outcome = if written.saved { "saved" } else { "in effect, NOT SAVED" };
    let lines: Vec<_> = values.iter().map(|(name, v)| format!("{name} = {v}  {outcome}")).collect();
    args.format.report(&written, lines.join("\n"))?;
    if !written.saved {
        print::warning("only the survivor has this write; it is saved when a majority returns");
    }
    Ok(ExitCode::SUCCESS)
}

/// Takes `POINT=VALUE` and `POINT VALUE` alike.
fn parse(arguments: &[String]) -> Result<Vec<(&str, f64)>> {
    let mut values: Vec<(&str, f64)> = Vec::new();
    let mut arguments = arguments.iter().map(String::as_str);
    while let Some(argument) = arguments.next() {
        let pair = argument.split_once('=').or_else(|| Some((argument, arguments.next()?)));
        let (name, text) = pair.with_context(|| format!("give a value: {argument}=VALUE"))?;
        let value = text.parse().ok().filter(|value: &f64| value.is_finite());
        let value =
            value.with_context(|| format!("{name} takes a number, and `{text}` is none"))?;
        ensure!(values.iter().all(|&(other, _)| other != name), "give {name} only one value");
        values.push((name, value));
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(text: &str) -> Vec<String> {
        text.split(' ').map(String::from).collect()
    }

    #[test]
    fn a_value_follows_an_equals_sign_or_a_space() {
        assert_eq!(parse(&words("A=1.5 B -2")).unwrap(), [("A", 1.5), ("B", -2.0)]);
    }

    #[test]
    fn a_doubtful_batch_is_refused_whole() {
        for bad in ["A=1 B", "A=hot", "A=NaN", "A=inf", "A=", "A=1 A=2"] {
            assert!(parse(&words(bad)).is_err(), "{bad}");
        }
    }
}

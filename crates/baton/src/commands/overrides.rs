//! `baton overrides`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_admin::client::Write;
use baton_api::{ListedOverride, MAX_BATCH};
use serde_json::json;
use wildmatch::WildMatch;

use crate::block_on;
use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Points, or quoted patterns with * and ? [default: all]
    #[arg(value_name = "POINT")]
    points: Vec<String>,
    /// Save the values that control uses. Nothing moves
    #[arg(long, conflicts_with = "drop")]
    keep: bool,
    /// Take control back to the saved values. A stop is lifted only if you give its point's whole name
    #[arg(long)]
    drop: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy)]
enum Ending {
    Keep,
    Drop,
}

pub fn run(Args { points, keep, drop, target, format }: Args) -> Result<ExitCode> {
    block_on(async {
        let line = target.connect().await?;
        let chosen = choose(line.current_copy().await?.overrides().await?, &points)?;
        if !keep && !drop || chosen.is_empty() {
            format.report(&json!({ "overrides": chosen }), table(&chosen))?;
            return Ok(ExitCode::SUCCESS);
        }
        let ending = if keep { Ending::Keep } else { Ending::Drop };
        let (mut ended, mut left) = (Vec::new(), Vec::new());
        for it in &chosen {
            match ending.value_for(it, &points) {
                Ok(value) => ended.push((it, value)),
                Err(why) => {
                    print::error(format!("{} is left as it is: {why}", it.point));
                    left.push(&it.point);
                }
            }
        }
        for part in ended.chunks(MAX_BATCH) {
            let values = Vec::from_iter(part.iter().map(|&(it, value)| (&it.point, value)));
            let versions = part.iter().map(|(it, _)| (it.point.as_str(), it.version.as_deref()));
            line.write(&Write::new(&values).only_if(versions)).await?;
        }
        let saved =
            serde_json::Map::from_iter(ended.iter().map(|it| (it.0.point.clone(), it.1.into())));
        let lines = ended.iter().map(|(it, value)| format!("{} = {value}  saved", it.point));
        format
            .report(&json!({ "saved": saved, "left": left }), Vec::from_iter(lines).join("\n"))?;
        Ok(if left.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

impl Ending {
    /// What to write, or why a person must write it.
    fn value_for(self, it: &ListedOverride, named: &[String]) -> Result<f64, String> {
        let side = match self {
            Self::Keep => it.in_use,
            Self::Drop => it.saved,
        };
        if side.is_order {
            return Err(format!(
                "to write {} would be a new order. If you want that, run `baton set {}={0}`",
                side.value, it.point
            ));
        }
        if matches!(self, Self::Drop) && it.is_stop && !named.contains(&it.point) {
            return Err(format!(
                "it is a stop. To lift it, run `baton overrides --drop {}`",
                it.point
            ));
        }
        Ok(side.value)
    }
}

/// Every pattern must match something.
fn choose(mut all: Vec<ListedOverride>, patterns: &[String]) -> Result<Vec<ListedOverride>> {
    let matchers = Vec::from_iter(patterns.iter().map(|pattern| WildMatch::new(pattern)));
    for (pattern, matcher) in patterns.iter().zip(&matchers) {
        ensure!(
            all.iter().any(|it| matcher.matches(&it.point)),
            "{pattern} has no override, so nothing was changed: `baton overrides` lists them"
        );
    }
    if !matchers.is_empty() {
        all.retain(|it| matchers.iter().any(|matcher| matcher.matches(&it.point)));
    }
    Ok(all)
}

fn table(overrides: &[ListedOverride]) -> String {
    if overrides.is_empty() {
        return "No override is listed.".into();
    }
    let row = |it: &ListedOverride| {
        let kind = if it.is_stop { "stop" } else { "setting" };
        format!("{}\t{}\t{}\t{kind}\t{}", it.point, it.in_use.value, it.saved.value, it.epoch)
    };
    print::table("POINT\tIN USE\tSAVED\tKIND\tEPOCH", overrides.iter().map(row))
}

#[cfg(test)]
mod tests {
    use baton_api::OverrideSide;

    use super::*;

    fn listed(point: &str, is_stop: bool, orders: [bool; 2]) -> ListedOverride {
        ListedOverride {
            point: point.into(),
            in_use: OverrideSide { value: 1.0, is_order: orders[0] },
            saved: OverrideSide { value: 2.0, is_order: orders[1] },
            version: None,
            is_stop,
            epoch: 9,
        }
    }

    #[test]
    fn a_stop_is_dropped_only_by_its_whole_name() {
        let stop = listed("ESTOP", true, [false; 2]);
        assert_eq!(Ending::Keep.value_for(&stop, &[]), Ok(1.0));
        assert_eq!(Ending::Drop.value_for(&stop, &["ESTOP".into()]), Ok(2.0));
        assert!(Ending::Drop.value_for(&stop, &[]).is_err());
        assert!(Ending::Drop.value_for(&stop, &["E*".into()]).is_err());
        assert_eq!(Ending::Drop.value_for(&listed("SP", false, [false; 2]), &[]), Ok(2.0));
    }

    #[test]
    fn neither_ending_gives_an_order() {
        let named = ["P.CMD".to_owned()];
        assert!(Ending::Drop.value_for(&listed("P.CMD", true, [false, true]), &named).is_err());
        assert!(Ending::Keep.value_for(&listed("P.CMD", false, [true, false]), &named).is_err());
    }

    #[test]
    fn a_pattern_that_matches_no_override_is_a_mistake() {
        let all = || vec![listed("A1", false, [false; 2]), listed("B1", false, [false; 2])];
        assert_eq!(choose(all(), &[]).unwrap().len(), 2);
        assert_eq!(choose(all(), &["A*".into()]).unwrap().len(), 1);
        assert!(choose(all(), &["A*".into(), "C1".into()]).is_err());
    }
}

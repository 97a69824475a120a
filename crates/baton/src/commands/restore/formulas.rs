//! A backup's formulas. One that has been made since is left alone.

use anyhow::{Context, Result, bail};
use baton_admin::client::{Catalog, CopyClient, LineClient};
use baton_api::{Formula, FormulaChange, FormulaRequest};

use super::Args;
use crate::backup::{self, Backup};
use crate::commands::batch::formulas::save;

/// A request for each that differs from the line's.
pub async fn choose(
    args: &Args,
    backup: &Backup,
    (copy, catalog): (&CopyClient, &Catalog),
) -> Result<Vec<FormulaRequest>> {
    let mut requests = Vec::new();
    if backup.formulas.is_empty() {
        return Ok(requests);
    }
    let present = Vec::from_iter(copy.formulas().await?.formulas.iter().map(request_for));
    for request in backup.formulas.iter().map(request_for) {
        if present.contains(&request) {
            continue;
        }
        match check(&request, catalog) {
            Ok(()) => requests.push(request),
            Err(why) if args.skip_unfit => {
                args.warn(format!("leaving out formula {}: {why}", request.name));
            }
            Err(why) => bail!(
                "formula {} no longer fits: {why}; correct `formulas` in the file, or add --skip-unfit",
                request.name
            ),
        }
    }
    Ok(requests)
}

pub async fn write(line: &LineClient, requests: &[FormulaRequest]) -> Result<()> {
    for request in requests {
        let answer = save(line, request).await;
        answer.with_context(|| format!("formula {} may not be restored", request.name))?;
    }
    Ok(())
}

fn request_for(formula: &Formula) -> FormulaRequest {
    let Formula { unit, recipe, name, amounts, meanings, .. } = formula.clone();
    FormulaRequest {
        unit,
        recipe,
        name,
        change: FormulaChange::Replace,
        if_version: None,
        amounts,
        meanings,
    }
}

/// The copy would refuse it too, but only once some of the restore had been written.
fn check(request: &FormulaRequest, catalog: &Catalog) -> Result<(), String> {
    let find = |end: &str| {
        let tag = format!("{}-{}.{end}", request.unit, request.recipe);
        catalog.points.iter().find(|point| point.name == tag).ok_or(format!("there is no {tag}"))
    };
    find("START")?;
    for (name, &amount) in &request.amounts {
        let point = find(name)?;
        point.domain().admit(amount).map_err(|misfit| format!("{name} {misfit}"))?;
        let meaning = backup::meaning(point, amount);
        if request.meanings.get(name).is_some_and(|meant| meant != meaning) {
            return Err(format!("its {name} would now mean `{meaning}`"));
        }
    }
    Ok(())
}

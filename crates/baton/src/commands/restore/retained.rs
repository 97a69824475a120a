//! The programs' `RETAIN` variables. To restore them starts their program again, and puts its counts back.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use baton_admin::client::{CopyClient, Error};
use baton_api::{Listing, RestoreRequest};

use super::Args;
use crate::backup::Backup;

/// So many programs' requests are under way together.
const AT_ONCE: usize = 16;
/// So many wait together, unless more must. Each takes a sync of the disks, and the first waits for them all.
const TURN: usize = 4;

/// One that is to be restored.
#[derive(Clone)]
pub struct Program {
    request: RestoreRequest,
    points: BTreeSet<String>,
}

impl Program {
    pub fn name(&self) -> &str {
        &self.request.program
    }

    pub fn uses(&self, point: &str) -> bool {
        self.points.contains(point)
    }
}

/// A request for each program that is to be restored, which the copy has checked. Warns of any other that differs.
pub async fn choose(
    args: &Args,
    backup: &Backup,
    copy: &CopyClient,
) -> Result<Vec<RestoreRequest>> {
    let mut requests = Vec::new();
    if backup.retained.is_empty() {
        return Ok(requests);
    }
    let present = copy.retained().await?.programs;
    for (program, values) in &backup.retained {
        let now = present.get(program).map(|it| &it.variables);
        if now == Some(&values.variables) {
            continue;
        }
        if !args.with_retained {
            args.warn(format!(
                "leaving out the retained values of {program}, which differ: add --with-retained"
            ));
            continue;
        }
        let values = values.clone();
        let request =
            RestoreRequest { program: program.clone(), values, dry_run: true, wait: false };
        match copy.restore_retained(&request, &new_key()).await {
            Ok(_) => requests.push(RestoreRequest { dry_run: false, ..request }),
            Err(Error::Refused { status: 400 | 422, detail, .. }) if args.skip_unfit => {
                args.warn(format!("leaving out the retained values of {program}: {detail}"));
            }
            Err(Error::Refused { status: 400 | 422, detail, .. }) => {
                bail!("{detail}; correct `retained` in the file, or add --skip-unfit");
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(requests)
}

pub async fn with_points(copy: &CopyClient, requests: Vec<RestoreRequest>) -> Result<Vec<Program>> {
    let mut programs = Vec::new();
    for request in requests {
        let listing: Listing = copy.get(&format!("/v1/programs/{}", request.program)).await?;
        let points = listing.variables.into_iter().map(|it| it.point).collect();
        programs.push(Program { request, points });
    }
    Ok(programs)
}

/// Those of a turn wait together. A program does not wait long, so turns are small, but for the first, which there always is.
/// It has all that use a `changed` point, and all that share a variable with another.
pub fn in_turns<'a>(
    programs: Vec<Program>,
    changed: impl Iterator<Item = &'a str>,
) -> Vec<Vec<Program>> {
    let changed = BTreeSet::from_iter(changed);
    let names = BTreeSet::from_iter(programs.iter().map(Program::name));
    let mut tied = BTreeSet::new();
    for program in &programs {
        for point in &program.points {
            if changed.contains(&**point) {
                tied.insert(program.name());
            }
            let owner = point.split_once('.').map(|it| it.0);
            if let Some(other) = owner.filter(|it| *it != program.name() && names.contains(it)) {
                tied.extend([program.name(), other]);
            }
        }
    }
    let mut ordered = programs.clone();
    ordered.sort_by_key(|it| !tied.contains(it.name()));
    let (first, rest) = ordered.split_at(tied.len().max(TURN).min(ordered.len()));
    std::iter::once(first).chain(rest.chunks(TURN)).map(Vec::from).collect()
}

/// Those of these programs that have a fault.
pub async fn stopped(copy: &CopyClient, programs: &[String]) -> Vec<String> {
    const CODE: &str = "-FAULT.CODE";
    if programs.is_empty() {
        return Vec::new();
    }
    let codes = Vec::from_iter(programs.iter().map(|it| format!("{it}{CODE}")));
    match crate::points::read(copy, &Vec::from_iter(codes.iter().map(String::as_str))).await {
        Ok(codes) => (codes.points.iter())
            .filter(|(_, code)| crate::backup::in_use(code).is_some_and(|it| it != 0.0))
            .filter_map(|(name, _)| name.strip_suffix(CODE).map(String::from))
            .collect(),
        Err(error) => {
            crate::print::warning(format!("cannot tell whether the programs run: {error}"));
            Vec::new()
        }
    }
}

/// If they are to `wait`, none scans until this is repeated without. They go side by side, since a program does not wait long.
pub async fn write(copy: &CopyClient, programs: &[Program], wait: bool) -> Result<()> {
    let write = async |Program { request, .. }: &Program| {
        let request = RestoreRequest { wait, ..request.clone() };
        let answer = copy.restore_retained(&request, &new_key()).await;
        answer.with_context(|| {
            format!("{} may not be restored, and may have stopped: run it again", request.program)
        })
    };
    for some in programs.chunks(AT_ONCE) {
        futures_util::future::try_join_all(some.iter().map(write)).await?;
    }
    Ok(())
}

fn new_key() -> String {
    format!("restore-{:016x}", baton_os::random::number())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_programs_that_are_tied_to_a_change_or_to_each_other_wait_for_more_than_a_few() {
        let program = |number: usize| {
            let request = serde_json::json!({
                "program": format!("T-P{number}"),
                "values": { "time_ms": 0, "variables": {} },
            });
            let mut points = BTreeSet::from([format!("T-P{number}.In"), "T-ESD".into()]);
            points.extend((number == 30).then(|| "T-P39.Out".into()));
            Program { request: serde_json::from_value(request).unwrap(), points }
        };
        let turns = |changed| in_turns((0..40).map(program).collect(), [changed].into_iter());
        let sizes = |changed| Vec::from_iter(turns(changed).iter().map(Vec::len));
        assert_eq!((sizes("T-P20.In"), sizes("T-ESD")), (vec![4; 10], vec![40]));
        let first = &turns("T-P20.In")[0];
        assert_eq!([0, 1, 2].map(|at| first[at].name()), ["T-P20", "T-P30", "T-P39"]);
        assert_eq!(in_turns(Vec::new(), ["T-ESD"].into_iter()).len(), 1);
    }
}

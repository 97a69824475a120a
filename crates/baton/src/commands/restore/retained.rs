//! The programs' `RETAIN` variables. To restore them starts their program again, and puts its counts back.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use baton_admin::client::{CopyClient, Error};
use baton_api::{Listing, RestoreRequest};

use super::Args;
use crate::backup::Backup;

/// So many programs' requests are under way together.
const AT_ONCE: usize = 16;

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

/// The points that these programs use, each with one of them.
pub async fn points_of(
    copy: &CopyClient,
    requests: &[RestoreRequest],
) -> Result<BTreeMap<String, String>> {
    let mut points = BTreeMap::new();
    for RestoreRequest { program, .. } in requests {
        let listing: Listing = copy.get(&format!("/v1/programs/{program}")).await?;
        points.extend(listing.variables.into_iter().map(|it| (it.point, program.clone())));
    }
    Ok(points)
}

/// If they are to `wait`, none scans until this is repeated without. They go side by side, since a program does not wait long.
pub async fn write(copy: &CopyClient, requests: &[RestoreRequest], wait: bool) -> Result<()> {
    let write = async |request: &RestoreRequest| {
        let request = RestoreRequest { wait, ..request.clone() };
        let answer = copy.restore_retained(&request, &new_key()).await;
        answer.with_context(|| {
            format!("{} may not be restored, and may have stopped: run it again", request.program)
        })
    };
    for some in requests.chunks(AT_ONCE) {
        futures_util::future::try_join_all(some.iter().map(write)).await?;
    }
    Ok(())
}

fn new_key() -> String {
    format!("restore-{:016x}", baton_os::random::number())
}

//! The programs' `RETAIN` variables. To restore them starts their program again, and puts its counts back.

use anyhow::{Context, Result, bail};
use baton_admin::client::{CopyClient, Error};
use baton_api::RestoreRequest;

use super::Args;
use crate::backup::Backup;
use crate::print;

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
            print::warning(format!(
                "leaving out the retained values of {program}, which differ: add --with-retained"
            ));
            continue;
        }
        let request =
            RestoreRequest { program: program.clone(), values: values.clone(), dry_run: true };
        match copy.restore_retained(&request, &new_key()).await {
            Ok(_) => requests.push(RestoreRequest { dry_run: false, ..request }),
            Err(Error::Refused { status: 400 | 422, detail }) if args.skip_unfit => {
                print::warning(format!("leaving out the retained values of {program}: {detail}"));
            }
            Err(Error::Refused { status: 400 | 422, detail }) => {
                bail!("{detail}; correct `retained` in the file, or add --skip-unfit");
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(requests)
}

pub async fn write(copy: &CopyClient, requests: &[RestoreRequest]) -> Result<()> {
    for request in requests {
        let answer = copy.restore_retained(request, &new_key()).await;
        answer.with_context(|| format!("{} may not be restored: run it again", request.program))?;
    }
    Ok(())
}

fn new_key() -> String {
    format!("restore-{:016x}", baton_os::random::number())
}

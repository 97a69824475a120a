//! A backup's ended batches. Only a new line can be given them.

use baton_admin::client::LineClient;

use crate::backup::{Backup, lacked_by};
use crate::commands::backup::ended_batches;
use crate::print;

/// Those that the line lacks, for a person, and the newest first.
pub async fn lacking(line: &LineClient, backup: &Backup) -> Vec<String> {
    if backup.batches.is_empty() {
        return Vec::new();
    }
    match ended_batches(line).await {
        Ok(present) => lacked_by(&present, &backup.batches)
            .map(|(id, _)| format!("batch {} of {}", id.number, id.unit))
            .collect(),
        Err(error) => {
            print::warning(format!("the line may lack the backup's ended batches: {error:#}"));
            Vec::new()
        }
    }
}

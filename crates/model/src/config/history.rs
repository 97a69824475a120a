//! How much of the line's past is kept.

use super::file;
use crate::Retention;

const USUAL_HOURS: u32 = 7 * 24;
/// A week of a full line, and a fifth more.
const USUAL_MIB: u32 = 4 * 1024;

pub fn resolve(history: &file::History) -> Retention {
    Retention {
        seconds: u64::from(history.keep_hours.map_or(USUAL_HOURS, u32::from)) * 3600,
        bytes: u64::from(history.disk_mib.map_or(USUAL_MIB, u32::from)) << 20,
    }
}

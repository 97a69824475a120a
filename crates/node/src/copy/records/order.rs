//! Records are listed by their times. But one from the future would then hide all that follow it, so it is listed
//! where it came.

use baton_api::{CLOCKS_AGREE_MS, Record};

use super::unix_ms;

/// The last time that a sound clock can have given.
pub fn present_ms() -> u64 {
    unix_ms() + CLOCKS_AGREE_MS
}

/// Takes the times of records in the order in which they came, and gives those by which to list them.
pub fn listed_times(times: impl Iterator<Item = u64>) -> Vec<u64> {
    let (present, mut latest) = (present_ms(), 0);
    let listed = times.map(|time| {
        let listed = if time > present { latest } else { time };
        latest = latest.max(listed);
        listed
    });
    listed.collect()
}

/// Each comes with its listed time.
pub fn newest_first(mut records: Vec<(u64, Record)>) -> Vec<Record> {
    records.sort_by(|a, b| (b.0, b.1.place()).cmp(&(a.0, a.1.place())));
    records.into_iter().map(|it| it.1).collect()
}

/// The same for records in the order in which they came.
pub fn listed(records: Vec<Record>) -> Vec<Record> {
    let times = listed_times(records.iter().map(|it| it.unix_ms));
    newest_first(times.into_iter().zip(records).collect())
}

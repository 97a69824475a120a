//! What a copy says while the log lists overrides.

use baton_api::{SystemAlarm, Wait};
use baton_model::{Line, Override, OverrideKind, PointId, Priority};

use super::system_alarms;

/// The rest are only counted.
const MOST_NAMED: usize = 3;

pub fn wait(line: &Line, listed: &[(PointId, Override)]) -> Option<Wait> {
    let mut names = Vec::from_iter(listed.iter().map(|it| line.catalog.name(it.0).to_string()));
    if names.is_empty() {
        return None;
    }
    names.sort();
    let more = names.split_off(names.len().min(MOST_NAMED)).len();
    let more = if more == 0 { String::new() } else { format!(" and {more} more") };
    Some(Wait {
        reason: format!("control does not use the saved value of {}{more}", names.join(", ")),
        remedy: "compare the values with `baton overrides`, and write the ones that you want"
            .into(),
    })
}

/// A stop that outlasts a saved write keeps machinery from doing what its operator was told.
pub fn alarm(line: &Line, listed: &[(PointId, Override)]) -> Option<SystemAlarm> {
    let Wait { reason, remedy } = wait(line, listed)?;
    let has_stop = listed.iter().any(|(_, it)| it.kind == OverrideKind::Stop);
    let (priority, what) = match has_stop {
        true => (Priority::High, "An unsaved stop stands"),
        false => (Priority::Medium, "Unsaved values stand"),
    };
    Some(system_alarms::alarm("OVERRIDE", priority, format!("{what}: {reason}"), &remedy))
}

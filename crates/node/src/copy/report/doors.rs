//! What a copy knows of its doors, which is only what they have told it.

use std::time::Duration;

use baton_api::{DoorKind, DoorReport, DoorStatus};
use baton_model::{Line, LocalTime};

/// A door reports five times a second, and waits two for an answer.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// A door's words go into every status.
const LONGEST_TROUBLE: usize = 300;

pub struct Doors(Vec<Door>);

struct Door {
    kind: DoorKind,
    last: Option<(LocalTime, DoorReport)>,
    starts: u64,
}

impl Doors {
    pub fn new(line: &Line) -> Self {
        Self(DoorKind::all_of(line).map(|kind| Door { kind, last: None, starts: 0 }).collect())
    }

    pub fn hear(&mut self, now: LocalTime, kind: DoorKind, mut report: DoorReport) {
        let Some(door) = self.0.iter_mut().find(|door| door.kind == kind) else { return };
        let printable =
            |text: String| text.chars().filter(|c| !c.is_control()).take(LONGEST_TROUBLE).collect();
        report.trouble = report.trouble.map(printable);
        let is_new = door.last.as_ref().is_none_or(|(_, last)| last.life != report.life);
        door.starts += u64::from(is_new);
        door.last = Some((now, report));
    }

    pub fn statuses(&self, now: LocalTime) -> Vec<DoorStatus> {
        let status = |Door { kind, last, starts }: &Door| {
            let recent = last.as_ref().filter(|&&(at, _)| now - at < SILENT_AFTER);
            DoorStatus {
                kind: *kind,
                up: recent.is_some_and(|(_, report)| report.ready),
                trouble: recent.and_then(|(_, report)| report.trouble.clone()),
                starts: *starts,
            }
        };
        self.0.iter().map(status).collect()
    }
}

/// What is wrong with each door that is not at work, and the remedy.
pub fn troubles(doors: &[DoorStatus]) -> impl Iterator<Item = (DoorKind, String, &'static str)> {
    doors.iter().filter_map(|DoorStatus { kind, up, trouble, .. }| match trouble {
        _ if !up => Some((
            *kind,
            format!("its {kind} door is down"),
            "control does not need it; if this lasts, see that program's diagnostics, or run \
             `baton doors` if processes.json does not list it",
        )),
        Some(trouble) => Some((
            *kind,
            format!("its {kind} door says that {trouble}"),
            "control does not need it, and it keeps trying; mend what it names",
        )),
        None => None,
    })
}

//! What a copy knows of its adapters, which is only what they have told it.

use std::time::Duration;

use baton_api::{AdapterKind, AdapterListener, AdapterReport, AdapterStatus};
use baton_model::{Line, LocalTime};

/// An adapter reports at least once a second, and waits two for an answer.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// An adapter's words go into every status.
const LONGEST_TROUBLE: usize = 300;

pub struct Adapters(Vec<Adapter>);

struct Adapter {
    kind: AdapterKind,
    last: Option<(LocalTime, AdapterReport)>,
    starts: u64,
}

impl Adapters {
    pub fn new(line: &Line) -> Self {
        Self(
            AdapterKind::all_of(line).map(|kind| Adapter { kind, last: None, starts: 0 }).collect(),
        )
    }

    /// Keeps what it has heard of those that the new revision has too.
    pub fn revise(&mut self, line: &Line) {
        for old in std::mem::replace(self, Self::new(line)).0 {
            if let Some(adapter) = self.0.iter_mut().find(|it| it.kind == old.kind) {
                *adapter = old;
            }
        }
    }

    pub fn hear(&mut self, now: LocalTime, kind: AdapterKind, mut report: AdapterReport) {
        let Some(adapter) = self.0.iter_mut().find(|adapter| adapter.kind == kind) else { return };
        let printable =
            |text: String| text.chars().filter(|c| !c.is_control()).take(LONGEST_TROUBLE).collect();
        report.trouble = report.trouble.map(printable);
        let is_new = adapter.last.as_ref().is_none_or(|(_, last)| last.life != report.life);
        adapter.starts += u64::from(is_new);
        adapter.last = Some((now, report));
    }

    /// Where an adapter that is up takes requests. It cannot send us to another host.
    pub fn listener_of(&self, now: LocalTime, kind: AdapterKind) -> Option<AdapterListener> {
        let (at, report) = self.0.iter().find(|adapter| adapter.kind == kind)?.last.as_ref()?;
        report
            .listener
            .clone()
            .filter(|it| now - *at < SILENT_AFTER && it.socket.ip().is_loopback())
    }

    pub fn statuses(&self, now: LocalTime) -> Vec<AdapterStatus> {
        let status = |Adapter { kind, last, starts }: &Adapter| {
            let recent = last.as_ref().filter(|&&(at, _)| now - at < SILENT_AFTER);
            AdapterStatus {
                kind: *kind,
                up: recent.is_some_and(|(_, report)| report.ready),
                trouble: recent.and_then(|(_, report)| report.trouble.clone()),
                starts: *starts,
            }
        };
        self.0.iter().map(status).collect()
    }
}

/// What is wrong with each adapter that is not at work, and the remedy.
pub fn troubles(
    adapters: &[AdapterStatus],
) -> impl Iterator<Item = (AdapterKind, String, &'static str)> {
    adapters.iter().filter_map(|AdapterStatus { kind, up, trouble, .. }| match trouble {
        Some(trouble) if !up => Some((
            *kind,
            format!("its {kind} adapter is not ready: {trouble}"),
            "control does not need it, but replace no other machine until it is",
        )),
        None if !up => Some((
            *kind,
            format!("its {kind} adapter is down"),
            "control does not need it; if this lasts, see that program's diagnostics, or run \
             `baton adapters` if processes.json does not list it",
        )),
        Some(trouble) => Some((
            *kind,
            format!("its {kind} adapter says that {trouble}"),
            "control does not need it, and it keeps trying; mend what it names",
        )),
        None => None,
    })
}

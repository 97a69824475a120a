//! From what the log holds to the records that clients get.

use std::collections::BTreeMap;

use baton_api::{Changed, Record, RecordKind};
use baton_control::AlarmState;
use baton_control::panel::Panel;
use baton_model::{BookLine, Line, WordedEntry, Wording};
use baton_points::{Ledger, Recorded, Replacement, Replica, Winners};

use super::{Gloss, Remark, alarm_text};

/// Also says whether that is all. It is not if the ring names an alarm that this revision lacks.
pub fn render(line: &Line, replica: &Replica, recorded: &Recorded) -> (Vec<Record>, bool) {
    match recorded {
        Recorded::Line(Ledger::Journal, entry) => {
            (WordedEntry::in_line(&entry.body).into_iter().map(of_alarm).collect(), true)
        }
        Recorded::Line(ledger, entry) => {
            (Vec::from_iter(record(line, replica, *ledger, entry)), true)
        }
        Recorded::Journal(slots) => of_ring(line, slots),
        Recorded::Unknown => (Vec::new(), false),
    }
}

/// That of a line of a ledger.
pub fn record(line: &Line, replica: &Replica, ledger: Ledger, entry: &BookLine) -> Option<Record> {
    let (remark, replacement) = Remark::of(entry)?;
    let mut record = plain(ledger.name(), entry.number, entry.unix_ms, remark);
    let Some(Replacement { version, values, mut more }) = replacement else { return Some(record) };
    let gloss = super::split_gloss(&entry.body)?.0.unwrap_or_else(|| {
        let present =
            values.iter().filter_map(|&(it, was, value)| Some((replica.point_in(it)?, was, value)));
        Gloss::of_values(line, replica, &Vec::from_iter(present), values.len())
    });
    for (register, saved, value) in values.into_iter().filter(|it| !gloss.is_mark(it.0)) {
        match replica.name_in(register).zip(gloss.was(register, saved)) {
            Some((tag, was)) => {
                record
                    .points
                    .insert(tag, Changed { was, value, words: gloss.words(register, was, value) });
            }
            None => more += 1,
        }
    }
    for (register, winner) in winners(entry).into_iter().flatten().filter(|it| !gloss.is_mark(it.0))
    {
        let Some(tag) = replica.name_in(register) else { continue };
        // The line does not hold an initial value, and the present file may have another.
        let winner = winner.map_or("its initial value".into(), |it| format!("the saved {it}"));
        match record.points.get_mut(&tag) {
            Some(own) => {
                let words =
                    own.words.take().unwrap_or_else(|| format!("{} → {}", own.was, own.value));
                own.words = Some(format!("{words}, until that gave way to {winner}"));
            }
            None => record.text += &format!("; {tag} gave way to {winner}"),
        }
    }
    (record.more, record.version) = (Some(more).filter(|&it| it > 0), Some(version.to_string()));
    let acknowledges = |(tag, it): (&String, &Changed)| tag.ends_with(".ACKED") && it.value == 1.0;
    if !record.points.is_empty() && record.points.iter().all(acknowledges) {
        record.kind = RecordKind::Acknowledgement;
    } else if !record.points.is_empty() && record.points.keys().all(|it| it.ends_with(".SHELVE")) {
        record.kind = RecordKind::Shelving;
    }
    Some(record)
}

/// What follows the replacement in the line of a survivor's write.
fn winners(entry: &BookLine) -> Option<Winners> {
    let all = postcard::from_bytes(super::split_gloss(&entry.body)?.1);
    all.ok().map(|(_, _, winners): (Remark, Replacement, _)| winners)
}

fn of_alarm(WordedEntry { sequence, unix_ms, state, wording }: WordedEntry) -> Record {
    let state = AlarmState::from_repr(state.into()).unwrap_or(AlarmState::Normal);
    let remark = Remark::new(RecordKind::Alarm, &wording.name, alarm_text(state, &wording.text));
    let remark = Remark { priority: Some(wording.priority), ..remark };
    plain(Ledger::Journal.name(), sequence, unix_ms.unwrap_or(0), remark)
}

/// Release 0.2.0 saves no words with an entry, so those can only be the present file's.
fn of_ring(line: &Line, slots: &[[f64; 4]]) -> (Vec<Record>, bool) {
    let points = line.journal.iter().flat_map(|ring| ring.slots().flatten());
    let values = BTreeMap::from_iter(points.zip(slots.as_flattened()));
    let rows = Panel::new(line, |point| values.get(&point).map(|&&it| it)).journal();
    let count = rows.len();
    let records = Vec::from_iter(rows.into_iter().filter(|it| it.name != "(removed)").map(|it| {
        let wording = Wording { name: it.name.into(), text: it.text.into(), priority: it.priority };
        let (sequence, unix_ms, state) = (it.sequence, it.unix_ms, it.state as u8);
        of_alarm(WordedEntry { sequence, unix_ms, state, wording: wording.into() })
    }));
    let is_all = records.len() == count;
    (records, is_all)
}

pub(super) fn plain(series: &str, number: u64, unix_ms: u64, remark: Remark) -> Record {
    let Remark { kind, who, from, subject, text, priority } = remark;
    let (series, from) = (series.into(), from.map(|it| it.to_string()));
    let (points, more, version) = Default::default();
    Record {
        unix_ms,
        series,
        number,
        kind,
        who,
        from,
        subject,
        text,
        priority,
        points,
        more,
        version,
    }
}

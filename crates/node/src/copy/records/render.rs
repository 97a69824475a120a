//! From what the log holds to the records that clients get.

use baton_api::{Changed, Record, RecordKind};
use baton_model::{BookLine, Line};
use baton_points::{Ledger, Register, Replacement, Replica, Unsaved, Winners};

use super::{ECHO, Gloss, Keyed, Remark};

/// That of a line of a ledger.
pub fn record(line: &Line, replica: &Replica, ledger: Ledger, entry: &BookLine) -> Option<Record> {
    if ledger == Ledger::Journal || entry.body.first() == Some(&ECHO) {
        return None;
    }
    let (remark, replacement) = Remark::of(entry)?;
    let mut record = plain(ledger.name(), entry.number, entry.unix_ms, remark);
    let Some(Replacement { version, values, more }) = replacement else { return Some(record) };
    let gloss = super::split_gloss(&entry.body)?.0.unwrap_or_else(|| {
        let present =
            values.iter().filter_map(|&(it, was, value)| Some((replica.point_in(it)?, was, value)));
        Gloss::of_values(line, replica, &Vec::from_iter(present), values.len())
    });
    list_points(&mut record, replica, &gloss, values, more);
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
    record.version = Some(version.to_string());
    Some(record)
}

/// That of a survivor's write.
pub(super) fn unsaved_write(
    line: &Line,
    replica: &Replica,
    number: u64,
    Unsaved { note, values, version, .. }: &Unsaved,
) -> Option<Record> {
    let mut record = plain(Keyed::Unsaved.into(), number, note.unix_ms, Remark::of_note(note)?);
    let listed =
        note.ledger.select(values.iter().map(|&(point, was, value)| (point, Some(was), value)));
    let gloss = super::split_gloss(&note.body)?.0;
    let gloss = gloss.unwrap_or_else(|| Gloss::of_values(line, replica, &listed, listed.len()));
    let registers = listed
        .into_iter()
        .filter_map(|(point, was, value)| Some((replica.register_of(point)?, was, value)));
    let registers = Vec::from_iter(registers);
    let more = values.len() - registers.len();
    record.version = version.map(|it| it.to_string());
    list_points(&mut record, replica, &gloss, registers, more);
    Some(record)
}

/// Each of the `values` comes with the one that it replaced. The write had so many `more`.
fn list_points(
    record: &mut Record,
    replica: &Replica,
    gloss: &Gloss,
    values: Vec<(Register, Option<f64>, f64)>,
    mut more: usize,
) {
    for (register, saved, value) in values {
        if gloss.is_mark(register) {
            continue;
        }
        match replica.name_in(register).zip(gloss.was(register, saved)) {
            Some((tag, was)) => {
                let (unit, words) =
                    (gloss.unit(register).into(), gloss.words(register, was, value));
                record.points.insert(tag, Changed { was, value, unit, words });
            }
            None => more += 1,
        }
    }
    record.more = (more > 0).then_some(more);
    let acknowledges = |(tag, it): (&String, &Changed)| tag.ends_with(".ACKED") && it.value == 1.0;
    if !record.points.is_empty() && record.points.iter().all(acknowledges) {
        record.kind = RecordKind::Acknowledgement;
    } else if !record.points.is_empty() && record.points.keys().all(|it| it.ends_with(".SHELVE")) {
        record.kind = RecordKind::Shelving;
    }
}

/// What follows the replacement in the line of a survivor's write.
fn winners(entry: &BookLine) -> Option<Winners> {
    let all = postcard::from_bytes(super::split_gloss(&entry.body)?.1);
    all.ok().map(|(_, _, winners): (Remark, Replacement, _)| winners)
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
        alarm: None,
        points,
        more,
        version,
    }
}

//! What people did to a batch's units while it had them. Control does not know who asked, so this comes from the records.

use baton_api::{Batch, BatchRecord, Record, RecordKind, RecordLine, RecordQuery};
use baton_model::{Force, Line};

use super::{Refusal, Service};
use crate::access::Caller;
use crate::copy::report::forces::FIRST_NAME;

/// The points of `UNIT-BATCH` that clients write.
const ORDERS: [&str; 6] = ["HOLD", "STOP", "ABORT", "RESTART", "PROMPT", "ANSWER"];

/// When a batch had a unit, since 1970.
struct Stay {
    unit: String,
    began: u64,
    ended: u64,
}

struct Found {
    rows: Vec<RecordLine>,
    /// Whether this copy had all the records of that time, and whether they were too many to list.
    is_complete: bool,
    is_truncated: bool,
}

impl Service {
    /// Adds them to the record of a batch that has ended. Returns whether this copy had all the records of that time.
    pub(super) async fn add_interventions(
        &self,
        caller: Option<&Caller>,
        record: &mut BatchRecord,
    ) -> Result<bool, Refusal> {
        let Some((began, ended)) = record.batch.began_ms.zip(record.batch.ended_ms) else {
            return Ok(true);
        };
        let (mut rows, mut is_complete, mut may_lack_some) = (Vec::new(), true, false);
        for stay in stays(self.line(), record, (began, ended)) {
            let found = self.interventions_in(caller, &stay, record).await?;
            rows.extend(found.rows);
            is_complete &= found.is_complete;
            may_lack_some |= !found.is_complete || found.is_truncated;
        }
        rows.sort_by_key(|row| row.unix_ms);
        if may_lack_some {
            let text = Some("some forces, writes or actions may be missing".into());
            rows.push(RecordLine {
                kind: "doubt".into(),
                unix_ms: Some(ended),
                text,
                ..RecordLine::default()
            });
        }
        // They come with the batch's end, since all above that has been shown already.
        let end =
            record.lines.iter().rposition(|it| it.kind == "state").unwrap_or(record.lines.len());
        let line = record.lines[..end].last().map(|it| it.line).unwrap_or_default();
        record.lines.splice(end..end, rows.into_iter().map(|row| RecordLine { line, ..row }));
        Ok(is_complete)
    }

    async fn interventions_in(
        &self,
        caller: Option<&Caller>,
        &Stay { ref unit, began, ended }: &Stay,
        record: &BatchRecord,
    ) -> Result<Found, Refusal> {
        let prefix = format!("{unit}-");
        let query = |kinds: &[_], from: u64, to: u64| RecordQuery {
            prefix: prefix.clone(),
            kinds: kinds.into(),
            from_ms: Some(from as i64),
            to_ms: Some(to as i64),
            limit: Some(RecordQuery::MOST),
            ..RecordQuery::default()
        };
        let earliest = began.saturating_sub(Force::LONGEST.as_millis() as u64);
        let before =
            self.records_for(caller, query(&[RecordKind::Force], earliest, began - 1)).await?;
        let kinds = [RecordKind::Force, RecordKind::Write, RecordKind::Action];
        let during = self.records_for(caller, query(&kinds, began, ended)).await?;
        let standing = still_standing(before.records.iter().rev()).into_iter();
        let mut rows = Vec::from_iter(standing.chain(during.records.iter().rev()).flat_map(rows));
        // The batch's own lines tell of its orders and parameters. Their tags say which they are, under any revision.
        // A loop or a motor may have the recipe's name.
        let Batch { recipe, parameters, .. } = &record.batch;
        let is_told = |(block, point): (&str, &str)| {
            block == "BATCH" && ORDERS.contains(&point)
                || *unit == record.unit
                    && recipe.as_deref() == Some(block)
                    && (point == "START" || parameters.contains_key(point))
        };
        rows.retain(|it| {
            let tag = it.name.as_ref().and_then(|tag| tag.strip_prefix(&prefix));
            tag.is_some_and(|tag| !tag.split_once('.').is_some_and(is_told))
        });
        for write in &during.records {
            if let Some(more) = write.more {
                rows.push(RecordLine {
                    kind: "doubt".into(),
                    unix_ms: Some(write.unix_ms),
                    text: Some(format!(
                        "a write had {more} more points, which its record does not list"
                    )),
                    by: write.who.clone(),
                    ..RecordLine::default()
                });
            }
        }
        let is_complete = !before.incomplete && !during.incomplete;
        Ok(Found { rows, is_complete, is_truncated: before.truncated || during.truncated })
    }
}

/// That in the batch's own unit, and each in another: from the first step that needed it until it was given back.
fn stays(line: &Line, record: &BatchRecord, (began, ended): (u64, u64)) -> Vec<Stay> {
    let mut all = vec![Stay { unit: record.unit.clone(), began, ended }];
    let maker = line.batch_units.iter().find(|unit| unit.name == record.unit);
    for row in &record.lines {
        let (Some(name), Some(at)) = (&row.name, row.unix_ms) else { continue };
        if row.kind == "released" {
            if let Some(stay) = all.iter_mut().rfind(|stay| stay.unit == *name) {
                stay.ended = at;
            }
        } else if row.kind == "phase" && row.text.as_deref() == Some("starting") {
            // A revision may have taken the phase away since the batch's end.
            let phase = maker.and_then(|unit| unit.phases.iter().find(|it| it.name == *name));
            let needs = phase.iter().flat_map(|phase| &phase.needs).map(String::as_str);
            for unit in name.split_once('.').map(|(unit, _)| unit).into_iter().chain(needs) {
                if !all.iter().any(|stay| stay.unit == unit && stay.ended == ended) {
                    all.push(Stay { unit: unit.into(), began: at, ended });
                }
            }
        }
    }
    all
}

/// The records of the forces that no later one of these ends. They come oldest first.
fn still_standing<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<&'a Record> {
    let mut standing: Vec<&Record> = Vec::new();
    for record in records {
        let is_an_end = record.who.is_none() || record.text.starts_with("released");
        if !is_an_end {
            // Two bypasses may have been made under one name, before and after a revision. Their texts then differ.
            let is_replaced = |earlier: &Record| match bypassed_condition(record) {
                Some(condition) => {
                    bypassed_condition(earlier) == Some(condition)
                        && block_of(earlier) == block_of(record)
                }
                None => earlier.subject == record.subject,
            };
            standing.retain(|earlier| !is_replaced(earlier));
            standing.push(record);
            continue;
        }
        let ended = match record.text.split_once(FIRST_NAME) {
            Some((_, first_name)) => standing.iter().position(|it| it.subject == first_name),
            None => standing.iter().rposition(|it| it.subject == record.subject),
        };
        if let Some(position) = ended {
            standing.remove(position);
        }
    }
    standing
}

fn bypassed_condition(record: &Record) -> Option<&str> {
    let (condition, _span) = record.text.strip_prefix("bypassed (")?.rsplit_once(')')?;
    Some(condition)
}

fn block_of(record: &Record) -> Option<&str> {
    record.subject.rsplit_once('.').map(|(block, _)| block)
}

fn rows(record: &Record) -> Vec<RecordLine> {
    let row = |name: &String, value, text| RecordLine {
        unix_ms: Some(record.unix_ms),
        kind: record.kind.to_string(),
        name: Some(name.clone()),
        value,
        text,
        by: record.who.clone(),
        ..RecordLine::default()
    };
    match record.kind {
        RecordKind::Write => record
            .points
            .iter()
            .map(|(tag, it)| {
                row(
                    tag,
                    Some(it.value),
                    it.words.clone().or_else(|| (!it.unit.is_empty()).then(|| it.unit.clone())),
                )
            })
            .collect(),
        _ => vec![row(&record.subject, None, Some(record.text.clone()))],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_stays_in_another_unit_from_the_step_that_needs_it_to_its_release() {
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/resin-kettle/kettle.toml");
        let row = |(at, kind, name): (u64, &str, &str)| RecordLine {
            unix_ms: Some(at),
            kind: kind.into(),
            name: Some(name.into()),
            text: Some("starting".into()),
            ..RecordLine::default()
        };
        let rows = [
            (2, "phase", "FILL"),
            (3, "phase", "T.FILL"),
            (4, "phase", "T.MIX"),
            (5, "released", "T"),
            (7, "phase", "T.FILL"),
        ];
        let (line_name, batch, lines) = (String::new(), Batch::default(), rows.map(row).into());
        let record = BatchRecord { line_name, unit: "R".into(), is_whole: true, batch, lines };
        let stays = stays(&Line::load(file).unwrap(), &record, (1, 9));
        let stays = Vec::from_iter(stays.iter().map(|it| (&*it.unit, it.began, it.ended)));
        assert_eq!(stays, [("R", 1, 9), ("T", 3, 5), ("T", 7, 9)]);
    }
}

//! What people did to a unit while it made a batch. Control does not know who asked, so this comes from the records.

use baton_api::{Batch, BatchRecord, Record, RecordKind, RecordLine, RecordQuery};
use baton_model::Force;

use super::{Refusal, Service};
use crate::access::Caller;
use crate::copy::report::forces::FIRST_NAME;

/// The points of `UNIT-BATCH` that clients write.
const ORDERS: [&str; 6] = ["HOLD", "STOP", "ABORT", "RESTART", "PROMPT", "ANSWER"];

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
        let prefix = format!("{}-", record.unit);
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
                || recipe.as_deref() == Some(block)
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
        if [before, during].iter().any(|it| it.incomplete || it.truncated) {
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

//! What people did to a unit while it made a batch. Control does not know who asked, so this comes from the records.

use std::collections::BTreeMap;

use baton_api::{Batch, BatchRecord, Record, RecordKind, RecordLine, RecordQuery};
use baton_model::Force;

use super::{Refusal, Service};
use crate::access::Caller;

/// The points of `UNIT-BATCH` that clients write.
const ORDERS: [&str; 6] = ["HOLD", "STOP", "ABORT", "RESTART", "PROMPT", "ANSWER"];

impl Service {
    /// Adds them to the record of a batch that has ended.
    pub async fn add_interventions(
        &self,
        caller: &Caller,
        record: &mut BatchRecord,
    ) -> Result<(), Refusal> {
        let Some((began, ended)) = record.batch.began_ms.zip(record.batch.ended_ms) else {
            return Ok(());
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
        let before = self.records(caller, query(&[RecordKind::Force], earliest, began - 1)).await?;
        let kinds = [RecordKind::Force, RecordKind::Write, RecordKind::Action];
        let during = self.records(caller, query(&kinds, began, ended)).await?;
        let lasts = BTreeMap::from_iter(before.records.iter().rev().map(|it| (&it.subject, it)));
        let standing = lasts.into_values().filter(|it| it.who.is_some() && it.text != "released");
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
        Ok(())
    }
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

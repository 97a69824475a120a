//! What people did to a unit while it made a batch. Control does not know who asked, so this comes from the records.

use std::collections::BTreeMap;

use baton_api::{BatchRecord, Record, RecordKind, RecordLine, RecordQuery};
use baton_model::Force;

use super::{Refusal, Service};
use crate::access::Caller;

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
        let own = ["BATCH"].into_iter().chain(record.batch.recipe.as_deref());
        let own = Vec::from_iter(own.map(|it| format!("{prefix}{it}.")));
        let is_told = |tag: &str| own.iter().any(|it| tag.starts_with(it));
        rows.retain(|it| {
            it.name.as_ref().is_some_and(|tag| tag.starts_with(&prefix) && !is_told(tag))
        });
        if [before, during].iter().any(|it| it.incomplete || it.records.len() == RecordQuery::MOST)
        {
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
            .map(|(tag, it)| row(tag, Some(it.value), it.words.clone()))
            .collect(),
        _ => vec![row(&record.subject, None, Some(record.text.clone()))],
    }
}

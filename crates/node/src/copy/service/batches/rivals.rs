//! Of two starts of one batch, or two answers to one question, the first wins, and the second is told who gave it.

use std::collections::BTreeMap;
use std::time::Instant;

use baton_api::{BatchOrder, BatchRecord, State};
use baton_model::BatchUnit;

use super::{LOOK_EVERY, PATIENCE, Refusal, Service};

impl Service {
    /// Waits a moment for control to take any such order that is saved already. Returns the conditions that no other has come since.
    pub(super) async fn await_turn(
        &self,
        unit: &BatchUnit,
        number: u32,
        order: &BatchOrder,
    ) -> Result<BTreeMap<String, Option<String>>, Refusal> {
        let points = match order {
            BatchOrder::Start { .. } => unit.recipes.iter().map(|it| it.start).collect(),
            BatchOrder::Answer { .. } => vec![unit.points.prompt],
            BatchOrder::Restart { .. } => vec![unit.points.hold],
            _ => Vec::new(),
        };
        let (state, readings) = self.sample_at_once(&points)?;
        if state == State::Survivor
            && matches!(order, BatchOrder::Start { .. } | BatchOrder::Restart { .. })
        {
            return Err(Refusal::Conflict(
                "no batch starts or resumes under a token, since its record cannot be saved: try again when a majority is back".into(),
            ));
        }
        let (began, saved) =
            (Instant::now(), Vec::from_iter(readings.iter().filter_map(|it| it.latest())));
        while began.elapsed() < PATIENCE {
            let is_pending = match (order, self.batch_record(&unit.name, number)?) {
                (BatchOrder::Start { .. }, None) => saved.contains(&number.into()),
                (BatchOrder::Answer { .. }, Some(it)) => {
                    it.batch.questions.iter().any(|it| saved.contains(&(it.line as f64)))
                }
                _ => false,
            };
            if !is_pending {
                break;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let names = points.iter().map(|&it| self.line().catalog.point(it).name.into());
        let versions = readings.iter().map(|it| it.version.map(|it| it.to_string()));
        Ok(names.zip(versions).filter(|_| state != State::Survivor).collect())
    }
}

/// Says whose order has come first, if the record has one in place of this.
pub(super) fn winner(
    BatchRecord { batch, lines, .. }: &BatchRecord,
    order: &BatchOrder,
) -> Option<String> {
    match order {
        BatchOrder::Start { .. } if !batch.has_ended() => {
            let by = lines.iter().find(|it| it.kind == "order")?.by.as_ref()?;
            Some(format!("batch {} is {}: {by} has started it already", batch.number, batch.state))
        }
        BatchOrder::Answer { line, .. } => {
            let answer = super::answer_to(lines, *line)?;
            Some(format!(
                "that question no longer stands: {} has answered {}",
                answer.by.as_ref()?,
                answer.value?
            ))
        }
        _ => None,
    }
}

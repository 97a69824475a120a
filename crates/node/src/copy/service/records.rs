//! The line's records, and the acknowledgement of system alarms.

use std::io;
use std::time::Duration;

use baton_api::{
    AcknowledgeRequest, Outcome, Record, RecordKind, Records, RecordsRequest, SystemAlarm,
};
use baton_os::threads::Timer;

use super::observer::Observer;
use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::point_thread::PointThread;
use crate::transport::{Acknowledgement, Payload};

/// How often a copy looks for things to record, and repeats its acknowledgements.
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Service {
    /// Lists the line's records. Each segment that this takes costs the caller as much as a request.
    pub async fn records(
        &self,
        caller: &Caller,
        request: RecordsRequest,
    ) -> Result<Records, Refusal> {
        let (mut page, segments) = self.0.recorder.list(request).await.map_err(Refusal::Invalid)?;
        caller.charge(segments);
        let line = self.line();
        let names = page.records.iter().flat_map(|record| record.points.keys());
        let points = names.filter_map(|name| Some(line.catalog.point(line.catalog.find(name)?)));
        let named = points.filter(|point| !point.states.is_empty());
        page.states.extend(named.map(|point| (point.name.into(), point.states.clone())));
        Ok(page)
    }

    /// Acknowledges system alarms, all or none, and gives those that stand.
    pub fn acknowledge(
        &self,
        caller: &Caller,
        AcknowledgeRequest { alarms: names }: &AcknowledgeRequest,
    ) -> Result<Vec<SystemAlarm>, Refusal> {
        self.require(caller, Role::Operator)?;
        let mut alarms = self.system_alarms();
        if names.is_empty() {
            return Err(Refusal::Invalid("name at least one system alarm".into()));
        }
        if let Some(name) = names.iter().find(|&name| alarms.iter().all(|it| it.name != *name)) {
            let words = format!("no system alarm {name:.80} stands here; nothing has changed");
            return Err(Refusal::Conflict(words));
        }
        alarms.retain(|alarm| names.contains(&alarm.name) && alarm.acknowledged_by.is_none());
        for SystemAlarm { name: alarm, priority, text, .. } in alarms {
            let record = Record::about(RecordKind::Acknowledgement, &alarm, text);
            let record = Record { priority: Some(priority), ..record };
            self.begin(caller, record).record.outcome = Some(Outcome::Done);
            let (who, ago) = (caller.name().to_owned(), Duration::ZERO);
            let acknowledgement = Acknowledgement { alarm, priority, who, ago };
            self.change(|thread, now| thread.acknowledgements.take(now.local, acknowledgement));
        }
        self.change(repeat_acknowledgements);
        Ok(self.system_alarms())
    }

    /// Records alarms, takeovers and revisions as this copy learns of them.
    pub async fn keep_observing(&self) -> io::Result<()> {
        let (mut observer, mut timer) = (Observer::default(), Timer::new()?);
        loop {
            timer.sleep(LOOK_EVERY).await;
            observer.news(self).into_iter().for_each(|record| self.0.recorder.record(record));
            self.change(repeat_acknowledgements);
        }
    }
}

fn repeat_acknowledgements(thread: &mut PointThread, now: baton_model::Now) {
    let all = thread.acknowledgements.all(now.local);
    if !all.is_empty() {
        thread.post_to_copies(now, None, &Payload::Acknowledgements(all));
    }
}

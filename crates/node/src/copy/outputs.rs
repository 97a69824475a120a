//! Where the actuators stand that clients have lately read. Only their gateways know, since a dose and the safe state
//! pass through no holder.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{ActuatorId, BootId, GatewayId, Line, LocalTime, NodeId, PointId, Stamp};
use baton_points::{Quality, Reading};

use crate::transport::outputs::{Answer, PAGE, Question};

const ASK_EVERY: Duration = Duration::from_millis(190);
/// Longer than any watch takes between two looks.
const WANTED_FOR: Duration = Duration::from_secs(15);
/// The first reader waits this long for a gateway.
const PATIENCE: Duration = Duration::from_millis(300);
const STALE_AFTER: Duration = Duration::from_secs(1);

/// By section and page.
#[derive(Default)]
pub struct Outputs(BTreeMap<(GatewayId, u8), Page>);

#[derive(Default)]
struct Page {
    wanted_since: LocalTime,
    wanted_until: LocalTime,
    ask_at: LocalTime,
    heard_at: LocalTime,
    answer: Option<Answer>,
}

impl Page {
    fn is_awaited(&self, now: LocalTime) -> bool {
        self.heard_at < self.wanted_since && now < self.wanted_since + PATIENCE
    }
}

impl Outputs {
    /// Has the actuators among these asked for.
    pub fn want(&mut self, line: &Line, now: LocalTime, ids: &[PointId]) {
        for actuator in ids.iter().filter_map(|&id| line.actuator_read_by(id)) {
            let page = self.0.entry(place_of(line, actuator).0).or_default();
            let is_revised =
                page.answer.take_if(|it| it.question.revision != line.revision).is_some();
            if is_revised || now >= page.wanted_until {
                (page.wanted_since, page.ask_at) = (now, now);
            }
            page.wanted_until = now + WANTED_FOR;
        }
    }

    /// Whether a first answer about one of these may be on its way.
    pub fn are_awaited(&self, line: &Line, now: LocalTime, ids: &[PointId]) -> bool {
        let mut pages =
            ids.iter().filter_map(|&id| self.0.get(&place_of(line, line.actuator_read_by(id)?).0));
        pages.any(|page| page.is_awaited(now))
    }

    /// Both gateways of a pair are asked. The one that shows the sensors answers. Only a question that a reader
    /// waits for is worth waking them, so each comes with whether it is urgent.
    pub fn poll(
        &mut self,
        line: &Line,
        boot: BootId,
        now: LocalTime,
    ) -> Vec<(GatewayId, Question, bool)> {
        let due = self.0.iter_mut().filter(|((section, _), it)| {
            (it.ask_at..it.wanted_until).contains(&now) && line.roster().has(*section)
        });
        let questions = due.flat_map(|(&(section, page), it)| {
            it.ask_at = now + ASK_EVERY;
            let is_urgent = it.is_awaited(now);
            let question = Question { asked: Stamp::new(boot, now), revision: line.revision, page };
            line.partner(section)
                .into_iter()
                .chain([section])
                .map(move |to| (to, question, is_urgent))
        });
        questions.collect()
    }

    pub fn hear(
        &mut self,
        line: &Line,
        boot: BootId,
        now: LocalTime,
        from: NodeId,
        answer: Answer,
    ) {
        let (NodeId::Gateway(gateway), Question { asked, page, .. }) = (from, answer.question)
        else {
            return;
        };
        if asked.boot() == boot
            && line.roster().has(gateway)
            && let Some(page) = self.0.get_mut(&(line.section_of(gateway), page))
            && page.answer.as_ref().is_none_or(|it| it.question.asked.precedes(asked))
        {
            (page.answer, page.heard_at) = (Some(answer), now);
        }
    }

    /// Its age counts from our own question, so that no time on the network goes uncounted.
    pub fn read(&self, line: &Line, boot: BootId, now: LocalTime, id: PointId) -> Option<Reading> {
        let (page, at) = place_of(line, line.actuator_read_by(id)?);
        let answer = self
            .0
            .get(&page)?
            .answer
            .as_ref()
            .filter(|it| it.question.revision == line.revision)?;
        let age = answer.question.asked.age(boot, now)?.saturating_add(answer.age);
        let value = answer.outputs.get(at)?.percent();
        let quality = match value {
            None => Quality::Bad,
            Some(_) if age >= STALE_AFTER + line.timing.cycle => Quality::Stale,
            Some(_) => Quality::Good,
        };
        Some(Reading { value, quality, age: Some(age), ..Reading::NONE })
    }
}

fn place_of(line: &Line, actuator: ActuatorId) -> ((GatewayId, u8), usize) {
    let section = line.actuators[actuator.index()].gateway;
    let position = usize::from(actuator.0 - line.gateways[section.index()].actuators.start);
    ((section, (position / PAGE) as u8), position % PAGE)
}

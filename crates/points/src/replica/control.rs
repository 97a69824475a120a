//! Feeds control: the settings, when they are complete, and the saving of its replies.

use baton_log::{LONGEST_WAIT, Operation, Place};
use baton_model::{Epoch, Issued, LocalTime, PointId, Reply, Setting, Update};

use super::context::Context;
use super::survivor::Survivor;
use super::writes;
use crate::registers::Purpose;
use crate::{Event, Notice};

#[derive(Clone, Debug)]
pub(super) struct Control {
    /// By point, the last that it was told.
    told: Vec<Place>,
    /// What it is told once a survey has ended that began no sooner than this.
    refresh: Option<(Epoch, LocalTime)>,
    look: Option<(u64, LocalTime)>,
}

impl Control {
    pub fn new(cx: &Context) -> Self {
        Self { told: vec![Place::default(); cx.written_points().len()], refresh: None, look: None }
    }

    /// Tells it a point's setting, if that has changed.
    pub fn tell(&mut self, cx: &mut Context, survivor: &Survivor, point: PointId) {
        let latest =
            |it| cx.setting(it).into_iter().chain(survivor.get(it)).max_by_key(Setting::place);
        let initial = || Setting { value: cx.line.catalog.initial(point), ..Setting::default() };
        let setting = latest(Purpose::Point(point)).unwrap_or_else(initial);
        if std::mem::replace(&mut self.told[point.index()], setting.place()) == setting.place() {
            return;
        }
        let date = latest(Purpose::Issued(point)).filter(|it| it.rank == setting.rank);
        cx.effects.tell_control(Update::Value(point, setting));
        if let Some(date) = date {
            cx.effects.tell_control(Update::Issued(point, date.rank, Issued::of_value(date.value)));
        }
    }

    pub fn refresh(&mut self, cx: &mut Context, epoch: Epoch) {
        if epoch.is_token() {
            return cx.effects.notify(Notice::Refreshed(epoch));
        }
        self.refresh = Some((epoch, cx.now.local));
        cx.log.survey(cx.now);
    }

    pub fn look(&mut self, cx: &mut Context, number: u64) {
        self.look = Some((number, cx.now.local));
        cx.log.survey(cx.now);
    }

    /// It has been told of every write that was saved before this time.
    pub fn note_level(&mut self, cx: &mut Context, at: LocalTime) {
        if let Some((epoch, _)) = self.refresh.take_if(|it| it.1 <= at) {
            cx.effects.notify(Notice::Refreshed(epoch));
        }
        if let Some((number, _)) = self.look.take_if(|it| it.1 <= at) {
            cx.effects.notify(Notice::Looked(number));
        }
    }
}

/// Control asks again until it sees its replies among the settings, so none is followed up.
pub(super) fn save(cx: &mut Context, survivor: &mut Survivor, replies: Vec<Reply>) {
    let mut all = Vec::new();
    for reply in replies {
        if let Err(error) = writes::check(&cx.line, &reply.values) {
            cx.effects.report(Event::SaveRefused(error));
        } else if cx.is_surviving() {
            survivor.reply(cx, reply);
        } else {
            let place = (reply.rank, reply.serial);
            let placed =
                |(point, value)| Some((cx.registers.of(Purpose::Point(point))?, value, place));
            all.extend(reply.values.into_iter().filter_map(placed));
        }
    }
    if !all.is_empty() {
        _ = cx.log.submit(cx.now, Operation::Reply(all).into(), cx.now.local + LONGEST_WAIT);
    }
}

//! Writes under the arbiter's token: used and shown without a majority, and merged when one returns.
//!
//! The log keeps and merges them. This lays them over the committed values, for readers and for control.

use std::collections::BTreeMap;

use baton_log::{Merge, Position, Request};
use baton_model::{Issued, LogPosition, PointId, Serial, Setting, Writer, Writes};

use super::context::Context;
use crate::registers::Purpose;
use crate::{Effect, Error, Notice, Ticket, Version, Written};

/// In a survivor's version, the token's number lies above so many bits of count.
const COUNT_BITS: u32 = 40;

#[derive(Clone, Debug, Default)]
pub(super) struct Survivor {
    /// What counts in place of the committed values.
    overlay: BTreeMap<PointId, Setting>,
    /// Writes on their way to our own disk. They count only then, so that a restart does not take them back.
    syncing: BTreeMap<baton_log::Ticket, (Ticket, Serial)>,
    term: Term,
}

/// What lasts as long as the token.
#[derive(Clone, Debug, Default)]
struct Term {
    /// Each point's last write by a client, with its date.
    clients: BTreeMap<PointId, (Serial, Option<Issued>)>,
    /// And by control.
    replies: BTreeMap<PointId, Serial>,
    /// What control has been told.
    told: Option<(LogPosition, BTreeMap<PointId, Setting>)>,
}

impl Survivor {
    pub fn begin(&mut self, cx: &mut Context, token: u32) {
        cx.token = Some(token);
    }

    pub fn stop(&mut self, cx: &mut Context) {
        (cx.token, self.term) = (None, Term::default());
        cx.effects.notify(Notice::Rejoined);
    }

    pub fn get(&self, point: PointId) -> Option<Setting> {
        self.overlay.get(&point).copied()
    }

    pub fn points(&self) -> usize {
        self.overlay.len()
    }

    /// Takes a client's write.
    pub fn write(
        &mut self,
        cx: &mut Context,
        values: &BTreeMap<PointId, f64>,
        dates: &BTreeMap<PointId, Issued>,
    ) -> Result<Ticket, Error> {
        let ((theirs, serial), ticket) = (write_alone(cx, values)?, cx.ticket());
        self.term
            .clients
            .extend(values.keys().map(|point| (*point, (serial, dates.get(point).copied()))));
        self.syncing.insert(theirs, (ticket, serial));
        Ok(ticket)
    }

    /// Keeps control's replies, but for those of points whose last write by a client it had yet to take.
    pub fn reply(&mut self, cx: &mut Context, values: &[(PointId, f64, Serial)]) {
        let is_current =
            |it: &&(_, _, Serial)| self.term.clients.get(&it.0).is_none_or(|last| last.0 <= it.2);
        let values = BTreeMap::from_iter(values.iter().filter(is_current).map(|it| (it.0, it.1)));
        // Control asks again.
        if !values.is_empty()
            && let Ok((_, serial)) = write_alone(cx, &values)
        {
            self.term.replies.extend(values.into_keys().map(|point| (point, serial)));
        }
    }

    /// Our disk has a write, or has failed to take it in time.
    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        of: baton_log::Ticket,
        result: Result<(), Error>,
    ) {
        if let Some((ticket, serial)) = self.syncing.remove(&of) {
            if result.is_err() {
                cx.log.withdraw_alone(cx.now, (serial.token, serial.count));
                self.term.clients.retain(|_, last| last.0 != serial);
            }
            let Version(view, ..) = Version::of(cx.log.status().committed);
            let version = Version(view, 1, packed(serial));
            let written = Written { version, saved: false, is_repeat: false };
            cx.effects.push(Effect::Written(ticket, result.map(|()| written)));
        }
    }

    /// Keeps the settings that came with a gateway's state, on our disk too: the gateway may lose them.
    pub fn inherit_from_state(&self, cx: &mut Context, settings: Vec<(PointId, Setting)>) {
        let mut merges = BTreeMap::new();
        for (point, it) in latest(inherited(cx).into_iter().chain(settings)) {
            let serial = (0, packed(it.serial));
            let name = cx.line.catalog.point(point).name.into();
            let merge = merges.entry(serial).or_insert(Merge { serial, values: Vec::new() });
            merge.values.push((name, it.value, Version(it.position.view, 0, it.position.index)));
        }
        cx.log.set_inherited(cx.now, merges.into_values().collect());
    }

    /// A majority has been asked, so the log now has whatever of those was saved.
    pub fn note_level(&self, cx: &mut Context) {
        if !cx.is_surviving() && !cx.log.inherited().is_empty() {
            cx.log.set_inherited(cx.now, Vec::new());
        }
    }

    /// Brings the overlay up to date, and tells control what has changed.
    pub fn refresh(&mut self, cx: &mut Context) {
        // Nobody can tell us whether these were saved, so they are the best that we have. They have no dates, and so start nothing.
        let uncommitted =
            in_doubt(cx).filter(|_| cx.is_surviving()).flat_map(|(position, request)| {
                let values = request.operation.written().unwrap_or_default().iter();
                values.map(move |&(register, value)| {
                    (register, Setting::new(value, position.into(), Writer::Client(None)))
                })
            });
        let uncommitted = BTreeMap::from_iter(
            uncommitted.filter_map(|(register, it)| Some((cx.registers.point(register)?, it))),
        );
        let mut inherited = inherited(cx);
        inherited
            .retain(|&point, it| cx.is_surviving() && it.position > cx.setting(point).position);
        // A survivor's write that came in a gateway's state is over once it has been merged, or has lost.
        inherited.retain(|&point, Setting { serial, .. }| {
            let is_judged = |it| cx.log.state().has_judged_at(it, (serial.token, serial.count));
            serial.token == 0 || !cx.registers.of(Purpose::Point(point)).is_some_and(is_judged)
        });
        // A write gives way to an entry that has come since, as its merge would.
        let stands = |(point, setting, replaced): (_, Setting, Version)| {
            let is_earlier = Some(setting.serial.token) != cx.token;
            let saved = inherited.get(&point).filter(|it| is_earlier && it.serial.token == 0);
            let mut entries = uncommitted.get(&point).into_iter().chain(saved);
            entries
                .all(|it| Version::of(it.position.into()) <= replaced)
                .then_some((point, setting))
        };
        let unsaved = Vec::from_iter(self.unsaved(cx).filter_map(stands));
        self.overlay = latest(uncommitted.into_iter().chain(inherited).chain(unsaved));

        // What a merge writes is known only once it is committed, so control's position must not pass one before that.
        let known =
            in_doubt(cx).take_while(|it| !matches!(it.1.operation, baton_log::Operation::Merge(_)));
        let through = known.last().map_or(cx.log.status().committed, |it| it.0).into();
        let is_told =
            self.term.told.as_ref().is_some_and(|it| (it.0, &it.1) == (through, &self.overlay));
        if cx.is_surviving() && !is_told {
            let (_, told) =
                self.term.told.replace((through, self.overlay.clone())).unwrap_or_default();
            let lifted = told
                .keys()
                .filter(|it| !self.overlay.contains_key(it))
                .map(|&it| (it, cx.setting(it)));
            let laid = self
                .overlay
                .iter()
                .filter(|it| told.get(it.0) != Some(it.1))
                .map(|it| (*it.0, *it.1));
            let mut settings = Vec::from_iter(lifted.chain(laid));
            settings.sort_by_key(|it| (it.1.position, it.1.serial));
            cx.effects.notify(Notice::Alone(Writes { through, settings }));
        }
    }

    /// The writes under any token that our disk has, and that have yet to be merged, oldest first, each with
    /// the version that it replaced.
    fn unsaved(&self, cx: &Context) -> impl Iterator<Item = (PointId, Setting, Version)> {
        let merges = cx
            .log
            .unsaved()
            .iter()
            .map(|it| (Serial { token: it.serial.0, count: it.serial.1 }, it));
        let kept = merges.filter(|(serial, _)| !self.syncing.values().any(|it| it.1 == *serial));
        kept.flat_map(move |(serial, merge)| {
            merge.values.iter().filter_map(move |&(ref name, value, replaced)| {
                let point = written_point(cx, name)?;
                let date =
                    self.term.clients.get(&point).filter(|it| it.0 == serial).and_then(|it| it.1);
                let is_reply = self.term.replies.get(&point) == Some(&serial);
                let writer = if is_reply { Writer::Control } else { Writer::Client(date) };
                Some((
                    point,
                    Setting { value, position: LogPosition::UNSAVED, serial, writer },
                    replaced,
                ))
            })
        })
    }
}

/// The entries that may have been committed without our knowing. A leader knows of its own, and drops them if it resigns.
fn in_doubt(cx: &Context) -> impl Iterator<Item = (Position, &Request)> {
    let log = cx.log.status();
    let led = (log.leader == Some(cx.me)).then_some(log.joined);
    cx.log.uncommitted().filter(move |it| Some(it.0.view) != led)
}

fn write_alone(
    cx: &mut Context,
    values: &BTreeMap<PointId, f64>,
) -> Result<(baton_log::Ticket, Serial), Error> {
    let inherited = inherited(cx);
    let named = values.iter().map(|(point, &value)| {
        let replaced = inherited.get(point).filter(|it| it.position != LogPosition::UNSAVED);
        let replaced = replaced.map_or(Version::INITIAL, |it| Version::of(it.position.into()));
        (cx.line.catalog.point(*point).name.into(), (value, replaced))
    });
    let token = cx.token.expect("only a survivor writes alone");
    let ticket = cx.log.write_alone_by_name(cx.now, token, named.collect())?;
    let ours =
        cx.log.unsaved().iter().rfind(|it| it.serial.0 == token).expect("it has just been kept");
    Ok((ticket, Serial { token, count: ours.serial.1 }))
}

/// What control has had from a gateway's state, and our log lacks. It counts only under a token.
fn inherited(cx: &Context) -> BTreeMap<PointId, Setting> {
    let settings = cx.log.inherited().iter().flat_map(|Merge { serial: (_, packed), values }| {
        let serial =
            Serial { token: (packed >> COUNT_BITS) as u32, count: packed % (1 << COUNT_BITS) };
        values.iter().filter_map(move |&(ref name, value, Version(view, _, index))| {
            let (position, writer) = (LogPosition { view, index }, Writer::Client(None));
            Some((written_point(cx, name)?, Setting { value, position, serial, writer }))
        })
    });
    settings.collect()
}

/// Each point's last setting.
fn latest(settings: impl Iterator<Item = (PointId, Setting)>) -> BTreeMap<PointId, Setting> {
    let mut settings = Vec::from_iter(settings);
    settings.sort_by_key(|it| (it.1.position, it.1.serial));
    settings.into_iter().collect()
}

fn written_point(cx: &Context, name: &str) -> Option<PointId> {
    cx.line.catalog.find(name).filter(|it| it.index() < cx.written_points().len())
}

fn packed(Serial { token, count }: Serial) -> u64 {
    u64::from(token) << COUNT_BITS | count
}

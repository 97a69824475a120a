//! What clients, operators and the arbiter can do. Their own network never fails.

use std::time::Duration;

use baton_audit::State;
use baton_lease::{GatewayView, Notary, Signer, Terms, Token};
use baton_model::{ActionId, CopyId, Epoch, GatewayId, PointId};
use baton_points::{Heard, Reading, Status, Write};

use super::effects::state;
use super::{World, trace};
use crate::judge::{Asked, Dose};
use crate::notary::HashNotary;
use crate::thread::Input;
use crate::{Accepted, Answer, CallId, Path, Plane, ms};

const CLIENT_DELAY: Duration = Duration::from_micros(100);
/// The oldest stamp that a copy gives to an action.
const STAMP_AGE: Duration = ms(500);

impl World {
    /// The points that clients may write, each gateway's hand station first.
    pub fn writable_points(&self) -> Vec<PointId> {
        let recipes = self.tanks.iter().flat_map(|tank| tank.recipe.iter().copied());
        self.tanks.iter().map(|tank| tank.station).chain(recipes).collect()
    }

    /// Writes to all of `points` a value that no other write has: the call's number.
    pub fn write(&mut self, copy: CopyId, points: &[PointId]) -> CallId {
        self.write_on(copy, points, Write::default())
    }

    /// The same, with the key and the conditions of `terms`.
    pub fn write_on(&mut self, copy: CopyId, points: &[PointId], terms: Write) -> CallId {
        self.write_batch(copy, points, terms, |call| vec![call.value(); points.len()])
    }

    /// Writes values of the caller's choosing. The audit can judge that only if the write is refused.
    pub fn write_values(&mut self, copy: CopyId, batch: &[(PointId, f64)]) -> CallId {
        self.write_values_on(copy, batch, Write::default())
    }

    /// The same, and the audit judges them. It knows a write by its value, so one that comes twice tells it less.
    pub fn write_audited(&mut self, copy: CopyId, batch: &[(PointId, f64)]) -> CallId {
        let call = self.write_values(copy, batch);
        self.judge.audit_values(call, batch);
        call
    }

    /// Like [`Self::write_values`], with the key and the conditions of `terms`.
    pub fn write_values_on(
        &mut self,
        copy: CopyId,
        batch: &[(PointId, f64)],
        terms: Write,
    ) -> CallId {
        let (points, values): (Vec<_>, _) = batch.iter().copied().unzip();
        let call = self.write_batch(copy, &points, terms, |_| values);
        self.judge.values_written(call, batch);
        call
    }

    fn write_batch(
        &mut self,
        copy: CopyId,
        points: &[PointId],
        terms: Write,
        values: impl FnOnce(CallId) -> Vec<f64>,
    ) -> CallId {
        let call = self.judge.asked(self.now, copy, Asked::Write(points.to_vec()));
        trace!(
            self,
            Story,
            Some(copy.into()),
            "call {}: write {:?}",
            call.0,
            &points[..points.len().min(8)]
        );
        let write = Write { values: points.iter().copied().zip(values(call)).collect(), ..terms };
        self.judge.write_begun(call, &write);
        let views = self.lease_status(copy).map(|status| status.gateways).unwrap_or_default();
        let writers = self.line.sections().map(|it| GatewayView::of_writer(&views, &self.line, it));
        let stamps = writers.map(|view| view.map(|it| (it.report.quote.stamp, it.age))).collect();
        self.ask(copy, Plane::Points, Input::Write(call, write.into(), stamps));
        call
    }

    /// The client of a write at this copy stops waiting for its answer.
    pub fn hang_up(&mut self, copy: CopyId, call: CallId) {
        trace!(self, Story, Some(copy.into()), "call {}: hang up", call.0);
        self.ask(copy, Plane::Points, Input::HangUp(call));
    }

    /// Asks for dose number `number` at a gateway's pump. Asking again is a retry.
    pub fn dose(&mut self, copy: CopyId, gateway: GatewayId, number: u32) -> CallId {
        self.dose_for(copy, gateway, number, ms(20 + u64::from(number % 4) * 100))
    }

    /// The same, for a time of the caller's choosing.
    pub fn dose_for(
        &mut self,
        copy: CopyId,
        gateway: GatewayId,
        number: u32,
        duration: Duration,
    ) -> CallId {
        self.dose_named(copy, gateway, &format!("dose-{}-{number}", gateway.0 + 1), duration)
    }

    /// What an operator does when told that an id cannot be traced, if a reseed and the log of this gateway or its partner have both given cause for that.
    pub(crate) fn dose_afresh(&mut self, copy: CopyId, gateway: GatewayId, number: u32) -> CallId {
        let mut section = self.line.partner(gateway).into_iter().chain([gateway]);
        let has_had_a_gap =
            section.any(|it| self.hosts[self.position(it)].action_log.has_had_a_gap);
        let is_fresh = has_had_a_gap && self.judge.has_seen_a_reseed();
        self.ask_for_dose(
            copy,
            gateway,
            &format!("fresh-{}-{number}", gateway.0 + 1),
            ms(200),
            is_fresh,
        )
    }

    /// A dose under an id of the caller's choosing.
    pub fn dose_named(
        &mut self,
        copy: CopyId,
        gateway: GatewayId,
        id: &str,
        duration: Duration,
    ) -> CallId {
        self.ask_for_dose(copy, gateway, id, duration, false)
    }

    /// The same, from a client that says that its id `is_fresh`.
    fn ask_for_dose(
        &mut self,
        copy: CopyId,
        gateway: GatewayId,
        id: &str,
        duration: Duration,
        is_fresh: bool,
    ) -> CallId {
        let id = ActionId(id.into());
        let pump = self.tanks[gateway.index()].pump;
        let dose = Dose { id, pump, value: 100.0, duration };
        let call = self.judge.asked(self.now, copy, Asked::Dose(dose.clone()));
        trace!(self, Story, Some(copy.into()), "call {}: {}", call.0, dose.id.0);
        let status = self.lease_status(copy);
        let view =
            status.and_then(|status| GatewayView::of_writer(&status.gateways, &self.line, gateway));
        let heard = view.filter(|view| view.age < STAMP_AGE).map(|view| Heard {
            stamp: view.report.quote.stamp,
            is_vouched_for: view.report.vouches_for_ids() || is_fresh,
        });
        self.ask(copy, Plane::Points, Input::Act(call, dose, heard));
        call
    }

    /// What a call has been told so far.
    pub fn answer(&self, call: CallId) -> Option<Answer> {
        self.judge.answer(call)
    }

    /// Reads all the points that are watched, if the copy answers. The audit sees them only once
    /// the copy has kept them, as a client would.
    pub fn read(&mut self, copy: CopyId) -> Option<Vec<(PointId, Reading)>> {
        self.read_as(copy, false)
    }

    /// The last command that a gateway accepted, or its partner.
    pub fn last_accepted(&self, gateway: GatewayId) -> Option<Accepted> {
        self.judge.last_accepted(gateway)
    }

    /// What a copy says of its points, if it answers.
    pub fn status(&mut self, copy: CopyId) -> Option<Status> {
        self.hosts[copy.index()].replica(self.now).map(|(replica, now)| replica.status(now))
    }

    /// The time by a copy's clock, if it answers.
    pub fn time_at_copy(&mut self, copy: CopyId) -> Option<baton_model::LocalTime> {
        self.hosts[copy.index()].replica(self.now).map(|(_, now)| now.local)
    }

    /// What a copy says of the lease, if it answers.
    pub fn lease_status(&mut self, copy: CopyId) -> Option<baton_lease::Status> {
        self.hosts[copy.index()].elector(self.now).map(|(elector, now)| elector.status(now))
    }

    /// Asks a copy to move the line to another, or to any other.
    pub fn hand_over(&mut self, asked: CopyId, to: Option<CopyId>) {
        trace!(self, Story, Some(asked.into()), "is asked to hand over to {to:?}");
        self.judge.handover_ordered(self.now, asked);
        self.ask(asked, Plane::Lease, Input::HandOver(to));
    }

    /// The terms that the arbiter would sign for a copy now, if the copy answers.
    pub fn petition(&mut self, copy: CopyId, duration: Duration, reseed: bool) -> Option<Terms> {
        let (elector, now) = self.hosts[copy.index()].elector(self.now)?;
        let voters = self.members.as_ref().map_or(0, |it| it.roster().voters.number);
        Some(elector.petition(now))
            .filter(|it| it.voters >= voters)?
            .terms(self.tokens, duration, reseed)
            .ok()
    }

    /// Whether this token would be below an era that nobody who takes part knows of: one that a gateway's disk
    /// lacks, or that only a gateway which it leaves out has obeyed. The guarantees end there.
    pub fn forgets_an_era(&self, terms: &Terms) -> bool {
        self.line.roster().gateway_ids().any(|gateway| {
            let obeyed = self.last_accepted(gateway).map_or(Epoch::NONE, |last| last.epoch);
            let is_named = terms.stamps.iter().any(|&(named, _)| named == gateway);
            let saved = self.epoch_on_disk(gateway.into()).filter(|_| is_named).unwrap_or_default();
            obeyed >= terms.epoch.next_era() && obeyed >= saved.next_era()
        })
    }

    /// Has the arbiter sign terms that were petitioned for just now.
    pub fn grant(&mut self, terms: Terms) -> Token {
        self.tokens = terms.tally();
        trace!(self, Story, None, "TOKEN {terms:?}");
        if self.judge.token_granted(self.now, &terms) {
            self.reach(Path::BeyondAssumptions, terms.epoch.owner().into());
        }
        terms.sign(|text| HashNotary(Signer::Arbiter).sign(text))
    }

    /// Hands a token to a copy, whatever it is worth.
    pub fn present(&mut self, copy: CopyId, token: Token) {
        trace!(self, Story, Some(copy.into()), "is given the token for {}", token.terms.epoch);
        self.ask(copy, Plane::Lease, Input::Token(token));
    }

    /// A `settled` read must show every saved write, and agree with the others.
    pub(crate) fn read_as(
        &mut self,
        copy: CopyId,
        settled: bool,
    ) -> Option<Vec<(PointId, Reading)>> {
        let watched = self.judge.watched();
        let ids = self.hosts[copy.index()].ids_of(watched);
        let (replica, now) = self.hosts[copy.index()].replica(self.now)?;
        let readings = replica.read(now, &ids).ok()?;
        let readings: Vec<_> = watched.iter().copied().zip(readings).collect();
        let status = replica.status(now);
        let said = if status.surviving { State::Survivor } else { state(status.standing) };
        trace!(self, Messages, Some(copy.into()), "shows {readings:?}");
        self.note_revision_read(copy);
        self.judge.read(self.now, copy, said, settled, &readings);

        // The audit takes a read's state for the whole copy's, but its lease side may lag behind.
        if said != self.state_of(copy) {
            self.judge.state_seen(self.now + Duration::from_nanos(1), copy, self.state_of(copy));
        }
        Some(readings)
    }

    pub(super) fn ask(&mut self, copy: CopyId, plane: Plane, input: Input) {
        self.hand(copy.index(), plane, self.now + CLIENT_DELAY, input);
    }
}

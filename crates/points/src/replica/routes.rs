//! Where each message goes, and what follows in other parts from what one part returns.

use std::time::Duration;

use baton_model::{CopyId, Epoch, GatewayId, NodeId, PointId, Reply, Setting};
use baton_wire::Packet;

use super::state::State;
use super::{Replica, adoption, denials, outlines, queries, reseeds};
use crate::ledger::Origin;
use crate::message::{Bulky, Heartbeat, Message, Outline, Part, Preview, Scope, Snapshot};
use crate::record::{Record, Reseeds};
use crate::registers::Batch;
use crate::stream::{Delivery, Mark};
use crate::{Basis, Effect, Event, Notice, Recovered, Standing, Version};

/// Messages and ticks.
impl Replica {
    pub(super) fn fits(&mut self, part: &Part) -> bool {
        self.validator.fits(&self.cx, &self.state.values, &self.streams, part)
    }

    /// Takes the parts that serve an [`adoption`], ours or a peer's. Says whether that is all to be done.
    pub(super) fn compare_disks(&mut self, from: NodeId, message: &Message) -> bool {
        let Self { cx, state, pulls, adoption: ours, .. } = self;
        let (is_adopting, mut taken) = (ours.is_some(), 0);
        let NodeId::Copy(from) = from else { return is_adopting };
        for part in &message.parts {
            match (part, &mut *ours) {
                (&Part::AskHoldings(page), Some(ours)) => {
                    ours.send(from, adoption::holdings(cx, state, page));
                }
                (&Part::AskHoldings(page), None) => {
                    pulls.note_adopting(cx.now.local, from);
                    cx.link.greet(from, adoption::holdings(cx, state, page));
                }
                (Part::Holdings(theirs), Some(ours)) => ours.take(cx, state, from, theirs),
                (Part::Holdings(_), None) => {}
                _ => continue,
            }
            taken += 1;
        }
        if ours.as_ref().is_some_and(|ours| ours.is_over(cx)) {
            self.adopt_disk();
        }
        is_adopting || taken > 0 && taken == message.parts.len()
    }

    /// Starts afresh, so that every wait of a starting copy counts from now.
    pub(super) fn adopt_disk(&mut self) {
        let Some(adoption) = self.adoption.take() else { return };
        let (cx, (recovered, seed)) = (&self.cx, adoption.start);
        let recovered = Recovered { is_adopted: false, ..recovered };
        let fresh = Self::new(cx.line.clone(), cx.me, cx.boot, seed, recovered, cx.now);
        // Control says only once what it uses.
        *self = Self { previews: std::mem::take(&mut self.previews), ..fresh };
    }

    pub(super) fn hear_copy(&mut self, from: CopyId, message: Message) {
        self.hear_reseeds(message.reseeds());
        let is_given_up = message.reseeds().has_missed(self.cx.log.label.reseeds);
        let (now, is_for_us) =
            (self.cx.now.local, message.to == Some(self.cx.boot) && !is_given_up);
        let is_new_life = self.cx.link.meet(from.into(), message.from);
        let ends_round = self.cx.peers.hear(now, from, &message, is_new_life, is_for_us);
        if is_new_life {
            self.cx.stamps.forget(from);
            self.queries.forget(from);
            self.state.pending.forget(from);
            self.pulls.forget(now, from);
            self.previews.forget(from);
            self.looks.forget(from);
            self.send_heartbeat(from, true);
        }
        if ends_round {
            self.begin_round();
            self.queries.reserve_again(&self.cx);
            self.opening.begin_pacing(now);
            self.catch_up.restart_merging(&self.pulls);
        }
        for part in message.parts.into_iter().filter(|_| is_for_us) {
            self.take_from_copy(from, part);
        }
    }

    fn hear_reseeds(&mut self, theirs: Reseeds) {
        let ours = self.cx.log.label.reseeds;
        reseeds::learn(&mut self.cx, &mut self.state.values, theirs);
        if ours.has_missed(theirs) {
            self.give_up_values();
        }
        if theirs.heard > ours.heard {
            // Those who have acknowledged a write may miss the reseed, and then drop it.
            self.begin_round();
            // One that is done may be years old. If it is not, catching up brings its gap.
            if theirs.done < theirs.heard {
                self.state.actions.note_reseed(&mut self.cx, theirs.heard);
            }
        }
    }

    pub(super) fn survive(&mut self, token: u32, reseed: bool) {
        self.survivor.begin(&mut self.cx, &mut self.state, token, reseed);
        self.count_on_from_last_survivor();
    }

    /// Only a survivor does. Any other copy's counter would leap from there when it learned of a reseed.
    fn count_on_from_last_survivor(&mut self) {
        if self.cx.is_surviving() {
            self.state.values.note_written(self.reports.landmarks.counter);
        }
    }

    /// A copy that is away may know of a reseed with a higher number than our token's, and would make us
    /// drop all that was saved since. So we wait for it, unless some node that runs would know too.
    fn announce_reseed(&mut self) {
        let Self { cx, catch_up, pulls, reports, .. } = self;
        if reseeds::is_due(cx)
            && (reports.any_vouches() || catch_up.has_sound_disk_or_all(cx, pulls))
        {
            reseeds::announce(cx, reports.landmarks);
            self.state.actions.note_reseed(cx, cx.log.label.reseeds.heard);
            self.begin_round();
        }
    }

    /// A survivor's next write must outrank these, or control would not take it.
    pub(super) fn note_in_use(&mut self, mut settings: Vec<(PointId, Setting)>) {
        settings.retain(|(_, used)| self.validator.believes_counter(&self.cx, used.rank.counter()));
        self.state.values.inherit_from_state(&mut self.cx, settings);
    }

    /// The line has been reseeded without us. Control must stop before it hears the initial values.
    fn give_up_values(&mut self) {
        let peers = self.cx.others();
        if self.state.cursor().values > 0 {
            self.cx.effects.report(Event::MissedReseed);
        }
        self.cx.link.drop_unsent(peers.clone());
        for peer in peers {
            self.pulls.forget(self.cx.now.local, peer);
            self.previews.forget(peer);
            self.looks.forget(peer);
        }
        if self.catch_up.start_over(&mut self.cx, &self.pulls) {
            self.follow_standing();
        }
        self.survivor.give_up_writes(&mut self.cx, &mut self.state);
    }

    /// Every acknowledgement, promise and vote must be given again.
    fn begin_round(&mut self) {
        self.cx.peers.begin_round();
        self.state.pending.restart_proposals(&mut self.cx);
        self.state.actions.restart_attempts();
    }

    fn take_from_copy(&mut self, from: CopyId, part: Part) {
        let (cx, State { values, pending, withdrawals, actions }) = (&mut self.cx, &mut self.state);
        match part {
            // A write, in the order of its steps.
            Part::Query { query, reserve, times } => {
                self.rivals.note_query(cx.now.local, from);
                queries::answer(cx, values, from, query, reserve, &times);
            }
            Part::Counter { query, counter, times } => {
                self.queries.take_times(cx, &times);
                self.queries.take_counter(cx, values, from, query, counter);
                self.propose_reserved();
            }
            Part::Enquiry(enquiry) => self.rivals.answer(cx, values, &self.queries, from, *enquiry),
            Part::Ended(answer) => {
                self.rivals.take_answer(cx.now.local, from, &answer);
                self.propose_reserved();
            }
            Part::Times(times) => cx.stamps.hear_copy(cx.now.local, &times),
            // The withdrawal has overtaken it.
            Part::Propose { batch, write_back: false, .. }
                if withdrawals.is_known(batch.version) => {}
            Part::Propose { round, batch, write_back } => {
                pending.take_proposal(cx, values, from, round, batch, write_back);
            }
            Part::Offer { round, version, write_back } => {
                match withdrawals.batch(version).cloned() {
                    Some(batch) => {
                        pending.take_proposal(cx, values, from, round, batch, write_back)
                    }
                    None => pending.take_offer(cx, from, round, version, write_back),
                }
            }
            Part::Want(version) => pending.take_want(cx, from, version),
            Part::Arrived { version, others } => pending.take_arrived(cx, from, version, others),
            Part::Synced { round, version } => {
                if pending.take_synced(cx, from, round, version) {
                    self.finish_if_saved(version);
                }
            }
            Part::Saved(version) => pending.show_pending(cx, values, version),
            Part::Learn(batch) => pending.learn(cx, values, batch),
            Part::Withdraw(versions) => withdrawals.take(cx, pending, from, versions),
            Part::Withdrawn(versions) => withdrawals.take_withdrawn(from, &versions),
            Part::Question { asked, writes } => {
                denials::answer(cx, pending, values.registers(), from, asked, writes);
            }
            Part::Denied { asked, versions } => denials::take(cx, pending, from, asked, versions),

            Part::Heartbeat(heartbeat) => self.take_heartbeat(from, &heartbeat),
            Part::Pull(pull) => self.pulls.answer(cx, &self.state, from, &pull),
            Part::Snapshot(snapshot) => self.merge(from, *snapshot),
            Part::WantPreview(wanted) => self.previews.answer(cx, &self.state, from, &wanted),
            Part::Preview(preview) => self.take_preview(from, *preview),
            Part::Outline(outline) => self.take_outline(from, *outline),
            Part::WantSlices(wanted) => cx.link.send_slices(cx.now.local, from, &wanted),
            Part::Slices { request, slices } => self.take_slices(from, request, &slices),
            Part::Packet(packet) => self.take_packet(from, packet),

            Part::Consider { round, id, entry } => actions.consider(cx, from, round, id, &entry),
            Part::Considered { round, id, entry } => {
                actions.take_vote(cx, from, round, &id, &entry);
            }
            Part::Decided { id, entry } => actions.learn_entry(cx, &id, &entry),

            Part::Receipt { stream, receipt } => {
                self.streams.take_receipt(cx, from, stream, receipt);
            }
            Part::Page { stream, delivery } => self.take_page(stream, &delivery),
            Part::Newest { stream, mark } => self.take_newest(stream, mark),
            Part::Reseeds(_) | Part::AskHoldings(_) | Part::Holdings(_) => {}
            Part::Report { .. } | Part::Remembered { .. } | Part::Unheard => {
                cx.effects.report(Event::Misfit(from.into()));
            }
        }
        self.hurry_saved_eras();
    }

    fn take_packet(&mut self, from: CopyId, packet: Packet) {
        let whole = self.cx.link.take_packet(self.cx.now.local, from, packet);
        self.pulls.note_packet(&self.cx, from);
        match whole {
            None => {}
            Some(Ok(part)) => self.take_large(from, part),
            Some(Err(_)) => self.cx.effects.report(Event::Misfit(from.into())),
        }
    }

    fn take_large(&mut self, from: CopyId, part: Part) {
        let may_be_large = matches!(
            part,
            Part::Propose { .. }
                | Part::Snapshot(_)
                | Part::Preview(_)
                | Part::Outline(_)
                | Part::Slices { .. }
        );
        if may_be_large && self.fits(&part) {
            self.take_from_copy(from, part);
        } else {
            self.cx.effects.report(Event::Misfit(from.into()));
        }
    }

    fn take_outline(&mut self, from: CopyId, mut outline: Outline) {
        let is_awaited = match &outline.bulky {
            Bulky::Snapshot(snapshot) => self.pulls.awaits(from, &snapshot.source),
            Bulky::Preview(preview) => self.previews.awaits(preview) || self.looks.awaits(preview),
        };
        if is_awaited {
            let (cx, ours) = (&mut self.cx, outlines::named_versions(&mut outline));
            cx.link.outlines.note_reseeds(cx.log.label.reseeds);
            cx.link.outlines.take(cx.now.local, from, outline, &self.state.batches_of(&ours));
            self.fill_outlines();
        }
    }

    fn take_slices(&mut self, from: CopyId, request: u64, slices: &[Batch]) {
        let cx = &mut self.cx;
        cx.link.outlines.note_reseeds(cx.log.label.reseeds);
        cx.link.outlines.take_slices(cx.now.local, from, request, slices);
        self.fill_outlines();
    }

    fn fill_outlines(&mut self) {
        let now = self.cx.now.local;
        while let Some((from, part)) = self.cx.link.outlines.poll_filled(now) {
            self.take_large(from, part);
        }
        self.cx.link.ask_for_slices(now);
    }

    pub(super) fn hear_gateway(&mut self, from: GatewayId, message: Message) {
        let is_for_us = message.to == Some(self.cx.boot);
        if self.cx.link.meet(from.into(), message.from) || !is_for_us {
            self.reports.report_to(&mut self.cx, &self.state.values, from);
        }
        for part in message.parts.into_iter().filter(|_| is_for_us) {
            match part {
                Part::Page { stream, delivery } => self.take_page(stream, &delivery),
                Part::Newest { stream, mark } => self.take_newest(stream, mark),
                Part::Remembered { positions, vouches, landmarks } => {
                    self.validator.hear_landmarks(&self.cx, &mut self.reports.landmarks, landmarks);
                    self.count_on_from_last_survivor();
                    self.remember(&positions);
                    self.reports.note_answer(from, vouches);
                }
                Part::Unheard => self.reports.note_unheard(self.cx.now.local, from),
                _ => self.cx.effects.report(Event::Misfit(from.into())),
            }
        }
    }

    pub(super) fn tick(&mut self) {
        let (now, cx) = (self.cx.now.local, &mut self.cx);
        cx.log.tick();
        cx.link.tick(now, cx.peers.shortest_round_trip(now));
        self.state.actions.answer_waiting_actors(cx);
        while let Some(failure) = cx.tickets.poll_expired(now) {
            cx.effects.push(failure);
        }
        if self.state.withdrawals.withdraw_failed(cx, &mut self.state.pending) {
            // One may come back in a write-back, where its old acknowledgements must not count.
            self.begin_round();
        }
        let Self { cx, state, .. } = self;
        if !cx.peers.is_in_touch(now) {
            state.pending.put_off_write_backs(cx);
        } else if cx.is_caught_up() && !cx.is_surviving() {
            state.pending.tell_control_of_stalled(cx, &mut state.values);
        }
        state.withdrawals.tell(cx);
        denials::ask(cx, &state.pending, state.values.registers());
        state.note_age(cx);
        state.actions.sweep_ledger(cx);
        self.refills.tick(cx, state.actions.ledger());
        self.survivor.tick(cx, state, &self.pulls);
        let is_due = !cx.link.spares_heartbeats();
        for peer in cx.others().filter(|_| is_due) {
            let link = &self.cx.link;
            self.send_heartbeat(
                peer,
                !link.has_met(peer) || link.congestion().needs_exact_timing(),
            );
        }
        self.tick_streams();
        self.reports.tick(&mut self.cx, &self.state.values);
        self.pull_for_surveys(true);
        self.finish_refresh();
        if self.cx.peers.is_in_touch(now) {
            self.cx.effects.push(Effect::Notice(Notice::InTouch));
        }
    }

    pub(super) fn propose_reserved(&mut self) {
        let Self { cx, state, queries, rivals, dated, pulls, .. } = self;
        dated.judge(cx, state, queries);
        dated.ask(cx, state, queries, rivals, pulls);
        dated.enquire(cx, queries, rivals);
        let (now, State { values, pending, .. }) = (cx.now.local, state);
        let reserved =
            queries.take_reserved(cx, values, |ticket, it| dated.allows(now, ticket, it));
        rivals.note_reserved(cx, &reserved);
        let quorum = pending.quorum(cx, queries.silent(cx));
        pending.propose_writes(cx, values, reserved, quorum);
    }

    pub(super) fn finish_if_saved(&mut self, version: Version) {
        self.state.pending.finish_if_saved(&mut self.cx, &mut self.state.values, version);
        self.hurry_saved_eras();
    }

    /// A reply brings its own version, so it needs no counter, and to save it twice changes nothing.
    pub(super) fn save_reply(&mut self, Reply { rank, serial, values: reply }: Reply) {
        let (cx, State { values, pending, .. }) = (&mut self.cx, &mut self.state);
        let batch = match values.check(&cx.line, reply) {
            Ok(values) => Batch { version: Version::of_reply(rank, serial), values },
            Err(error) => return cx.effects.report(Event::SaveRefused(error)),
        };
        let is_answering = self.opening.check_answering(cx).is_ok();
        if !is_answering || !self.validator.batch_fits(cx, values, &batch) {
            return;
        }
        if cx.is_surviving() {
            self.survivor.keep_unsaved(cx, values, batch, None);
        } else if self.queries.has_room_for(&batch, pending.weight()) {
            pending.write_back(cx, values, batch);
        }
    }
}

/// Heartbeats, snapshots and catching up.
impl Replica {
    fn send_heartbeat(&mut self, to: CopyId, wakes: bool) {
        let public_standing = self.opening.public_standing(&self.cx);
        let part = Part::Heartbeat(self.state.heartbeat(&self.cx, to, public_standing));
        if wakes { self.cx.link.greet(to, part) } else { self.cx.link.post(to, part) }
    }

    fn take_heartbeat(&mut self, from: CopyId, heartbeat: &Heartbeat) {
        self.state.values.raise_counter(heartbeat.counter);
        self.remember(&heartbeat.remembered);
        self.cx.peers.take_heartbeat(self.cx.now.local, from, heartbeat);
        let uptime = Duration::from_millis(heartbeat.sent_ms);
        self.cx.stamps.hear_clock(self.cx.now.local, from, uptime);
        if let Some(echo) = heartbeat.echo {
            self.cx.link.note_echo(self.cx.now.local, self.cx.uptime(), echo);
        }
        self.pulls.converge(&mut self.cx, &self.state, from, heartbeat);
        if heartbeat.echo.is_none() && heartbeat.standing > Standing::CatchingUp {
            // It has not heard us lately, and its values are stale until it has an echo to date ours by.
            self.send_heartbeat(from, true);
        }
    }

    /// Pulls from the idle peers that some survey lacks. A peer's standing may improve, so on a
    /// tick, those whose answers have not been good enough are asked `again`.
    fn pull_for_surveys(&mut self, again: bool) {
        let Self { cx, state, pulls, opening, .. } = self;
        let surveys = [
            pulls.refresh_survey(),
            self.survivor.survey(),
            opening.survey(),
            self.quorum_read.survey(),
            self.dated.quorum_read.survey(),
        ];
        let may_fetch = opening.admitted_points(cx) >= state.values.registers().points();
        for peer in cx.others() {
            let lacks = |&survey| again && !pulls.has_caught_up_answer(peer, survey);
            let is_unasked = |survey| pulls.merged_from(peer, survey).is_none();
            let is_surveyed =
                surveys.iter().flatten().any(lacks) || opening.survey().is_some_and(is_unasked);
            let scope = is_surveyed.then_some(Scope::Pending);
            let scope = scope.or_else(|| self.catch_up.wants(cx, pulls, peer, may_fetch, again));
            if let Some(scope) = scope.filter(|_| !pulls.is_pulling_from(peer)) {
                pulls.pull(cx, state, peer, scope);
            }
        }
    }

    fn merge(&mut self, from: CopyId, snapshot: Snapshot) {
        let scope = self.pulls.accept(&mut self.cx, &self.state, from, &snapshot.source);
        let Some(scope) = scope else { return };
        let revocable = snapshot.revocable.clone();
        let (source, records) = self.state.unpack(&self.cx, snapshot);
        let are_both_starting =
            source.standing == Standing::CatchingUp && self.catch_up.is_gathering();
        self.absorb(records, if are_both_starting { Origin::Recovered } else { Origin::Running });
        self.state.pending.note_overdue(&revocable);
        if scope >= Scope::Pending {
            // Whoever awaits this snapshot must get all that was saved until now.
            self.state.pending.void_denials(self.cx.now.local);
        }
        self.remember(&source.label.remembered);
        if !self.pulls.has_merged() {
            self.opening.note_progress(self.cx.now.local);
        }
        self.pulls.note_merged(&mut self.cx, from, scope, source);
        self.finish_refresh();
        self.survivor.finish_return(&mut self.cx, &mut self.state, &self.pulls);
        for read in [&mut self.quorum_read, &mut self.dated.quorum_read] {
            read.advance(&self.cx, &self.state.pending, &self.pulls);
        }
    }

    /// Takes the records of a disk or of a peer's snapshot, all at once, so that no reader sees a
    /// part of a batch.
    pub(super) fn absorb(&mut self, records: impl IntoIterator<Item = Record>, origin: Origin) {
        for record in records {
            match origin {
                Origin::Running => self.state.apply(&mut self.cx, record),
                Origin::Recovered => self.state.recover(&mut self.cx, record),
            }
            self.hurry_saved_eras();
        }
        self.state.pending.drop_covered(&mut self.cx, &mut self.state.values);
    }

    pub(super) fn refresh(&mut self, epoch: Epoch) {
        if self.pulls.begin_refresh(&mut self.cx, &self.state, epoch) {
            self.previews.begin(epoch);
            self.finish_refresh();
        }
    }

    fn take_preview(&mut self, from: CopyId, preview: Preview) {
        if self.looks.awaits(&preview) {
            return self.looks.take(&mut self.cx, &mut self.state, &self.previews, from, preview);
        }
        self.previews.take(&mut self.cx, &mut self.state, from, preview);
        self.state.values.inherit_what_is_ahead(&mut self.cx);
        self.finish_refresh();
    }

    pub(super) fn finish_refresh(&mut self) {
        let Self { cx, state, pulls, previews, .. } = self;
        let is_ready = |pulls: &_| {
            previews.are_from_a_majority(cx, state, pulls) && !state.pending.awaits_writers(cx)
        };
        if let Some(epoch) = pulls.poll_refreshed(is_ready) {
            // Any of these may have been answered as saved, and there is no time to make sure.
            self.state.pending.tell_control(&mut self.cx, &mut self.state.values);
            self.state.values.inherit_what_is_ahead(&mut self.cx);
            self.cx.effects.notify(Notice::Refreshed(epoch));
        }
        self.previews.list_sources(&mut self.cx, &self.state, &self.pulls);
    }

    pub(super) fn advance_catch_up(&mut self) {
        self.announce_reseed();
        let Self { cx, state, catch_up, pulls, .. } = self;
        if self.opening.public_standing(cx) == Standing::Serving {
            return;
        }
        catch_up.tell_if_held_up(cx, pulls, &self.reports);
        if let Some(basis) = catch_up.poll_basis(cx, pulls, &self.reports) {
            // A reseed may have lost every disk that was bound.
            if matches!(basis, Basis::ColdStart | Basis::BareMajority) {
                state.withdrawals.drop_withdrawn(cx);
            }
            if basis != Basis::Witnesses {
                state.take_up_set_aside(cx);
            }
            state.actions.discard_recovered(cx);
            if basis == Basis::Reseed {
                reseeds::finish(cx, &mut state.values);
            }
            catch_up.begin_write_back(cx, &mut state.pending, basis);
        }
        if catch_up.poll_caught_up(cx, &state.pending, pulls) {
            state.actions.vouch_for_ids();
            self.follow_standing();
        }
        self.advance_opening(false);
        self.pull_for_surveys(false);
    }

    fn remember(&mut self, positions: &[u64]) {
        if self.catch_up.remember(&mut self.cx, &self.pulls, positions) {
            self.follow_standing();
        }
    }

    /// Our standing has changed.
    fn follow_standing(&mut self) {
        let standing = self.cx.standing;
        if standing == Standing::Serving {
            self.state.withdrawals.discard_set_aside(&mut self.cx, &self.state.values);
        }
        self.state.note_age(&self.cx);
        self.streams.open(&self.state.values);
        self.advance_opening(true);
        self.cx.effects.notify(Notice::Standing(standing));
        self.cx.others().for_each(|peer| self.send_heartbeat(peer, true));
        self.finish_refresh();
    }

    fn advance_opening(&mut self, just_caught_up: bool) {
        let Self { cx, state, pulls, streams, .. } = self;
        self.opening.advance(cx, &state.values, pulls, streams, just_caught_up);
    }
}

/// Measured and computed points.
impl Replica {
    fn take_newest(&mut self, stream: usize, mark: Mark) {
        self.hear_origin(stream, mark);
        self.send_receipt(stream, false);
    }

    fn take_page(&mut self, stream: usize, delivery: &Delivery) {
        match delivery.relayed {
            true => self.save_era(stream, delivery.page.mark.era),
            false => self.hear_origin(stream, delivery.page.mark),
        }
        if self.streams.take_page(&self.cx, &self.state.values, stream, delivery) {
            self.opening.note_progress(self.cx.now.local);
        }
        self.send_receipt(stream, false);
    }

    fn hear_origin(&mut self, stream: usize, mark: Mark) {
        self.save_era(stream, mark.era);
        let Self { cx, state, .. } = self;
        if let Some(behind) = self.streams.hear_origin(cx, &state.values, stream, mark) {
            self.reports.report_to(cx, &state.values, behind);
        }
    }

    fn save_era(&mut self, stream: usize, era: u64) {
        let (cx, State { values, pending, .. }) = (&mut self.cx, &mut self.state);
        if era > values.era_of(stream) && self.validator.believes_era(cx, values, stream, era) {
            let batch = values.batch_of_era(stream, era);
            pending.write_back(cx, values, batch);
        }
    }

    /// A stream's values may be shown from the moment that its era is saved.
    fn hurry_saved_eras(&mut self) {
        for stream in self.state.values.take_saved_eras() {
            self.send_receipt(stream, false);
        }
    }

    fn send_receipt(&mut self, stream: usize, is_due: bool) {
        let share = self.opening.admitted_share(&self.cx, &self.state.values);
        self.streams.send_receipt(&mut self.cx, &self.state.values, stream, share, is_due);
    }

    fn tick_streams(&mut self) {
        let are_receipts_due = self.streams.tick(&self.cx);
        for stream in 0..self.streams.len() {
            if let Some(newest) = self.streams.computed_up_to(stream) {
                self.hear_origin(stream, newest);
            }
            self.streams.publish(&mut self.cx, &self.state.values, stream);
            self.send_receipt(stream, are_receipts_due);
        }
    }
}

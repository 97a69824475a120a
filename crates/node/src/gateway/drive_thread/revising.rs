//! A gateway's drive thread fetches a revision, has it prepared, and changes over.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::time::Duration;

use baton_line::{Courier, GatewayRevision, Inputs, MapDoubt, Message, Standing};
use baton_model::{Duty, GatewayId, LocalTime};
use baton_os::clock::host_time;
use baton_os::threads::Waker;

use super::{DriveThread, Life, News};
use crate::gateway::devices::{Mapper, Remap};
use crate::node::Node;
use crate::revisions::{Checked, Reviser, in_the_background, run_courier};
use crate::transport::Running;

/// The devices do not say when a command has settled, so a gateway that waits for that looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(2);

pub struct Revising {
    pub courier: Courier,
    /// Present until the map is confirmed.
    doubt: Option<MapDoubt>,
    reviser: Reviser<(GatewayRevision, Extras)>,
    /// Those that no life of the gateway has yet.
    pub waiting: VecDeque<GatewayRevision>,
    /// For each that it has yet to change to.
    extras: VecDeque<Extras>,
}

/// What the rest of the thread needs of a revision.
struct Extras {
    remap: Remap,
    running: Running,
}

impl Revising {
    pub fn start(
        node: &Node,
        me: GatewayId,
        data: &Path,
        mapper: Mapper,
        doubt: MapDoubt,
        waker: &Waker,
    ) -> io::Result<Self> {
        let reviser = Reviser::start(node, data, waker, move |transition, signed| {
            let (extras, mut revision) = in_the_background(|| {
                let extras = Extras {
                    remap: mapper.revise(&transition, signed),
                    running: Running::of(&transition.new)[1],
                };
                (extras, GatewayRevision::prepare(transition, me))
            });
            revision.keep_only_the_part_of(me);
            let line = revision.transition().new.clone();
            ((revision, extras), line)
        })?;
        Ok(Self {
            courier: node.courier(),
            doubt: Some(doubt),
            reviser,
            waiting: VecDeque::new(),
            extras: VecDeque::new(),
        })
    }
}

impl DriveThread {
    /// Returns when the thread is next needed.
    pub(super) fn tend_revisions(
        &mut self,
        life: &mut Life,
        inputs: &mut Inputs,
    ) -> io::Result<LocalTime> {
        let (now, Revising { courier, reviser, waiting, extras, .. }) =
            (self.clock.now(), &mut self.revising);
        for Checked(offer, prepared) in reviser.checked.drain() {
            let Some((revision, more)) = prepared.map(|it| *it) else { continue };
            courier.handle_taken(revision.transition().new.revision.number, offer.signed);
            let line = &revision.transition().new;
            courier.handle_roster(line.roster());
            self.transport.handle_revised(line.clone());
            waiting.push_back(revision);
            extras.push_back(more);
        }
        run_courier(courier, now.local, &mut self.transport, |offer| reviser.offer(offer));
        for revision in waiting.drain(..) {
            life.gateway.handle_revision(revision);
        }
        if life.gateway.has_revision_waiting() {
            self.try_to_change_over(life, inputs)?;
        }
        self.weigh_doubt(life.gateway.is_answered());
        let deadline = self.revising.courier.deadline_or(life.gateway.deadline());
        Ok(if life.gateway.has_revision_waiting() {
            deadline.min(now.local + LOOK_EVERY)
        } else {
            deadline
        })
    }

    fn try_to_change_over(&mut self, life: &mut Life, inputs: &mut Inputs) -> io::Result<()> {
        if let Some(transition) = life.gateway.change_over(self.clock.now()) {
            let Extras { remap, running } =
                self.revising.extras.pop_front().expect("each has its own");
            (self.node.line, *inputs) =
                (transition.new.clone(), inputs.revised(&transition, self.me));
            // The next life starts on this revision, and says what it lacks.
            self.io
                .revise(&self.node, &transition, remap)
                .expect("the system has room for the new devices");
            if self.revising.doubt.is_some() {
                life.gateway.handle_false_start(self.clock.now(), self.io.outputs());
            }

            self.meter.revise(running);
            self.scans.send(News::Revised(transition));
            tracing::info!(revision = running.revision, "changed over");
            life.log.revise(host_time(), self.node.line.clone())?;
        }
        self.decide(life, |_, _| {})
    }

    fn weigh_doubt(&mut self, is_answered: bool) {
        let Revising { doubt, courier, .. } = &self.revising;
        let standing = doubt.map(|it| it.standing(&self.node.line, courier, is_answered));
        self.take_standing(standing.unwrap_or(Standing::Confirmed));
    }

    /// A gateway that can begin no life still owes the safe state, so it still asks the copies.
    pub(super) fn weigh_doubt_between_lives(&mut self) {
        if self.revising.doubt.is_none() {
            return;
        }
        let (now, Revising { courier, reviser, .. }) = (self.clock.now().local, &mut self.revising);
        for (from, message) in self.transport.drain(now) {
            if let Message::Parcel(parcel) = message {
                courier.handle_parcel(from, parcel);
            }
        }
        run_courier(courier, now, &mut self.transport, |offer| reviser.offer(offer));
        self.weigh_doubt(false);
    }

    pub(super) fn take_duty(&mut self, duty: Duty) {
        for it in self.revising.doubt.iter_mut() {
            it.was_called |= duty == Duty::Called;
        }
        self.io.take_duty(duty);
    }

    pub(super) fn take_standing(&mut self, standing: Standing) {
        let standing = if self.transport.has_left() { Standing::Unfounded } else { standing };
        self.revising.doubt.take_if(|_| standing == Standing::Confirmed);
        self.io.take_standing(&self.node, standing).expect("the system has room for the devices");
    }

    /// The log has just said that the safe state is due.
    pub(super) fn explain_any_doubt(&self) {
        if self.revising.doubt.is_some() {
            tracing::warn!(
                "a revision may have changed the addresses, so until the copies answer, this gateway \
                 only brings outputs to rest, and feeds none of the devices' watchdogs"
            );
        }
    }
}

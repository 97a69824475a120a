//! A gateway's drive thread fetches a revision, has it prepared, and changes over.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::time::Duration;

use baton_line::{Courier, GatewayRevision, Inputs};
use baton_model::{Duty, GatewayId, LocalTime};
use baton_os::clock::host_time;
use baton_os::threads::Waker;

use super::{DriveThread, Life, News};
use crate::gateway::devices::{Left, Mapper};
use crate::node::Node;
use crate::revisions::{Checked, Reviser, run_courier};
use crate::transport::Running;

/// The devices do not say when a command has settled, so a gateway that waits for that looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(2);

pub struct Revising {
    pub courier: Courier,
    reviser: Reviser<(GatewayRevision, Extras)>,
    /// Those that no life of the gateway has yet.
    pub waiting: VecDeque<GatewayRevision>,
    /// For each that it has yet to change to.
    extras: VecDeque<Extras>,
}

/// What the rest of the thread needs of a revision.
struct Extras {
    left: Left,
    running: Running,
}

impl Revising {
    pub fn start(
        node: &Node,
        me: GatewayId,
        data: &Path,
        mut mapper: Mapper,
        waker: &Waker,
    ) -> io::Result<Self> {
        let reviser = Reviser::start(node, data, waker, move |transition| {
            let extras = Extras {
                left: mapper.revise(&transition),
                running: Running::of(&transition.new)[1],
            };
            (GatewayRevision::prepare(transition, me), extras)
        })?;
        Ok(Self {
            courier: node.courier(),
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
        let (now, Revising { courier, reviser, waiting, extras }) =
            (self.clock.now(), &mut self.revising);
        for Checked(offer, prepared) in reviser.checked.drain() {
            let Some((revision, more)) = prepared.map(|it| *it) else { continue };
            courier.handle_taken(
                revision.transition().new.revision.number,
                offer.signed,
                offer.is_live,
            );
            waiting.push_back(revision);
            extras.push_back(more);
        }
        run_courier(courier, now.local, &mut self.transport, |offer| reviser.offer(offer));
        waiting.drain(..).for_each(|revision| life.gateway.handle_revision(revision));
        if life.gateway.has_revision_waiting() {
            self.try_to_change_over(life, inputs)?;
        }
        self.tend_devices(None);
        let deadline = self.revising.courier.deadline_or(life.gateway.deadline());
        Ok(if life.gateway.has_revision_waiting() {
            deadline.min(now.local + LOOK_EVERY)
        } else {
            deadline
        })
    }

    fn try_to_change_over(&mut self, life: &mut Life, inputs: &mut Inputs) -> io::Result<()> {
        if let Some(transition) = life.gateway.change_over(self.clock.now()) {
            let Extras { left, running } =
                self.revising.extras.pop_front().expect("each has its own");
            (self.node.line, *inputs) =
                (transition.new.clone(), inputs.revised(&transition, self.me));
            // The next life starts on this revision, and says what it lacks.
            self.io
                .revise(&self.node, &transition, left)
                .expect("the system has room for the new devices");
            self.transport.handle_revised();
            self.meter.revise(running);
            self.scans.send(News::Revised(transition));
            tracing::info!(revision = running.revision, "changed over");
            life.log.revise(host_time(), self.node.line.clone())?;
        }
        self.decide(life, |_, _| {})
    }

    pub(super) fn tend_devices(&mut self, duty: Option<Duty>) {
        if let Err(error) = self.io.tend(&self.node, duty) {
            tracing::error!("cannot leave safe the outputs that have left the map: {error:#}");
        }
    }
}

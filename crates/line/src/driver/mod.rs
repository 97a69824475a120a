//! The side of a copy that drives: it votes, and while it holds the line it runs the loops.

mod pursuits;
mod task;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_control::{Cycle, Program};
use baton_lease::{self as lease, Cause, Elector, Event, Notary};
use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now};
use baton_points::{Notice, Request, Standing};

use self::pursuits::Pursuits;
use self::task::Task;
use crate::{Chronicle, Message, Scan};

/// Something that a driver needs done.
#[derive(Clone, Debug, PartialEq)]
pub enum DriverEffect {
    /// Send a message, or lose it.
    Send(NodeId, Message),
    /// Sync the ceiling to disk, then call [`Driver::handle_ceiling_saved`]. Nothing need wait for it.
    SaveCeiling(Epoch),
    /// Remove the ceiling from the disk, with any save of it that has not been made. From
    /// [`Notice::OldDisk`] until this is synced, the point plane's saves must wait: they may clear
    /// the only evidence against the ceiling.
    ForgetCeiling,
    /// Pass this to the point plane.
    Points(Request),
    /// Log or count this.
    Event(Event),
    /// Keep this to show to operators.
    Chronicle(GatewayId, Chronicle),
}

/// A copy's driving side, apart from its socket, clock and disk.
///
/// Hand it everything that has arrived, and then call [`Self::handle_timeout`]. Only that call sends
/// commands, so after a pause it answers the newest scan and not the backlog.
pub struct Driver {
    line: Arc<Line>,
    elector: Elector,
    program: Program,
    tasks: Vec<Task>,
    /// The newest epoch for which the point plane has delivered every saved setpoint.
    refreshed: Epoch,
    /// Why we were last elected.
    cause: Option<Cause>,
    pursuits: Pursuits,
    /// Whether the point plane has given us work since the last step.
    has_work: bool,
    effects: VecDeque<DriverEffect>,
}

impl Driver {
    /// Starts a copy, with the ceiling on its disk if it has one.
    pub fn new(
        line: Arc<Line>,
        me: CopyId,
        boot: BootId,
        ceiling: Option<Epoch>,
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        Self {
            elector: Elector::new(&line, me, boot, ceiling, notary, now),
            program: Program::new(&line),
            tasks: line.roster().gateway_ids().map(Task::new).collect(),
            refreshed: Epoch::NONE,
            cause: None,
            pursuits: Pursuits::default(),
            has_work: false,
            effects: VecDeque::new(),
            line,
        }
    }

    /// For the line's status, and for a token's petition.
    pub fn elector(&self) -> &Elector {
        &self.elector
    }

    /// For an operator's orders: a handover, a token, or leaving.
    pub fn elector_mut(&mut self) -> &mut Elector {
        &mut self.elector
    }

    /// Takes the time since 1970. It dates the alarm journal's entries, and decides nothing.
    pub fn set_time_of_day(&mut self, time: Duration) {
        self.program.set_time_of_day(time);
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        match (from, message) {
            (_, Message::Lease(message)) => self.elector.handle_message(now, from, message),
            (NodeId::Gateway(gateway), Message::Beacon(report)) => {
                self.elector.handle_report(now, gateway, report);
            }
            (NodeId::Gateway(gateway), Message::Scan(scan)) if self.fits(gateway, &scan) => {
                self.elector.handle_report(now, gateway, scan.report);
                if self.elector.knows_life(gateway, scan.taken.boot()) {
                    self.tasks[gateway.index()].handle_scan(now.local, scan, &mut self.program);
                }
            }
            (NodeId::Gateway(_), Message::Outcome(id, outcome))
                if self.pursuits.hear(&id, outcome) =>
            {
                self.request(Request::Outcome(id, outcome));
            }
            (NodeId::Gateway(gateway), Message::Chronicle(chronicle)) => {
                self.effects.push_back(DriverEffect::Chronicle(gateway, chronicle));
            }
            _ => {}
        }
    }

    /// Takes word from this copy's point plane.
    pub fn handle_notice(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Standing(standing) => {
                self.elector.handle_caught_up(now, standing != Standing::CatchingUp);
            }
            Notice::OldDisk => {
                self.drain_elector();
                self.effects.push_back(DriverEffect::ForgetCeiling);
                self.elector.handle_old_disk(now);
            }
            Notice::InTouch => self.elector.handle_points_in_touch(now),
            Notice::Settings(settings) => {
                settings.into_iter().for_each(|(point, value)| self.program.set(point, value));
            }
            Notice::Refreshed { epoch, computed } if epoch > self.refreshed => {
                self.program.restore(&computed);
                self.refreshed = epoch;
            }
            Notice::Refreshed { .. } => {}
            Notice::Action(action) => {
                self.pursuits.begin(action);
                self.has_work = true;
            }
            Notice::Settled(id) => {
                self.pursuits.end(&id);
            }
        }
    }

    /// The ceiling of a [`DriverEffect::SaveCeiling`] is on disk.
    pub fn handle_ceiling_saved(&mut self, now: Now, ceiling: Epoch) {
        self.elector.handle_saved(now, ceiling);
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Now) {
        self.has_work = false;
        self.elector.handle_timeout(now);
        self.drain_elector();
        for task in &mut self.tasks {
            task.age(now.local, &self.line.timing, &mut self.program);
        }
        for gateway in self.line.roster().gateway_ids() {
            self.drive(now.local, gateway);
        }
        let epoch = self.elector.leased_epoch(now.local);
        for action in self.pursuits.due(now.local, epoch.is_some(), &self.line.timing) {
            let gateway = self.line.actuators[action.actuator.index()].gateway;
            self.effects
                .push_back(DriverEffect::Send(gateway.into(), Message::Pursue(action, epoch)));
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<DriverEffect> {
        self.drain_elector();
        self.effects.pop_front()
    }

    /// When to call [`Self::handle_timeout`]. After most input, that is at once.
    pub fn deadline(&self) -> LocalTime {
        if self.has_work { LocalTime::default() } else { self.elector.deadline() }
    }

    fn drive(&mut self, now: LocalTime, gateway: GatewayId) {
        let Some(certificate) = self.elector.permit(now, gateway) else { return };
        let epoch = certificate.body.epoch;
        let program = (self.refreshed >= epoch).then_some(&mut self.program);
        if program.is_none() && self.tasks.iter().any(|task| task.has_held_for_too_long(epoch)) {
            return;
        }
        let task = &mut self.tasks[gateway.index()];
        let computed = task.compute(epoch, self.line.timing.cycle, program);
        if !self.elector.network_is_quiet(now) {
            task.remind(now, &self.line.timing);
        }
        if let Some(command) = task.command(certificate, self.cause.filter(|_| !epoch.is_token())) {
            self.effects.push_back(DriverEffect::Send(gateway.into(), Message::Command(command)));
        }
        if let Some((cycle, Cycle { computed: values, saves, .. })) = computed {
            self.request(Request::Computed { epoch, gateway, cycle, values });
            if !saves.is_empty() {
                self.request(Request::Save(saves));
            }
        }
    }

    fn drain_elector(&mut self) {
        while let Some(effect) = self.elector.poll_effect() {
            let effect = match effect {
                lease::Effect::Send(to, message) => DriverEffect::Send(to, Message::Lease(message)),
                lease::Effect::Save(ceiling) => DriverEffect::SaveCeiling(ceiling),
                lease::Effect::Event(event) => {
                    self.tell_points(event);
                    DriverEffect::Event(event)
                }
            };
            self.effects.push_back(effect);
        }
    }

    fn tell_points(&mut self, event: Event) {
        match event {
            Event::Elected(epoch, cause) => {
                self.cause = Some(cause);
                self.request(Request::Refresh(epoch));
            }
            Event::Surviving { epoch, reseed } => {
                self.request(Request::Survive { epoch, reseed });
                self.request(Request::Refresh(epoch));
            }
            Event::Lost(epoch, _) if epoch.is_token() => self.request(Request::StopSurviving),
            _ => {}
        }
    }

    fn request(&mut self, request: Request) {
        self.effects.push_back(DriverEffect::Points(request));
    }

    fn fits(&self, gateway: GatewayId, scan: &Scan) -> bool {
        let config = &self.line.gateways[gateway.index()];
        scan.inputs.len() == config.inputs.len()
            && scan.readback.as_ref().is_none_or(|back| {
                back.outputs.len() == config.actuators.len()
                    && back.outputs.iter().all(|output| output.is_finite())
            })
    }
}

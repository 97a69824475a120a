//! Gateways in pairs, judged at their devices.

mod at_rest;
mod devices;
mod doses;
mod doubtful_starts;
mod drains;
mod forces;
mod half_failures;
mod late_orders;
mod memory;
mod paused_writers;
mod revisions;
mod several_faults;
mod short_of_cores;
mod short_outages;
mod successors;
mod switches;

use baton_line::Record;
use baton_model::Network;
use baton_sim::MOTOR;

use super::*;

/// What can befall a paired line, whose holder is at home.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    WriterKilled,
    WriterFrozen,
    WriterCutOff,
    WriterDeaf,
    WriterMute,
    WriterLosesDevices,
    WritersMachineDies,
    WritersMachineFreezes,
    WritersMachineGoesDeaf,
    SparesMachineDies,
    HoldersMachineDies,
    HoldersMachineFreezes,
    WritersMachineIsDrained,
}

/// Two pairs, with blocks of every kind.
fn paired() -> Setup {
    Setup {
        is_paired: true,
        has_logic: true,
        amendments: &[("T1-TE > 98", "FT > 98")],
        ..Setup::default()
    }
}

impl Story {
    /// A paired line that its home has driven for a while, with watchdogs, and with any motors running.
    fn of_pairs(setup: Setup, network: Conditions, seed: u64) -> Self {
        let mut story = Self::seeded(setup, seed);
        story.wait(3_000);
        story.within(9_000, |story| story.holder() == Some(A));
        for it in story.gateways() {
            story.world.fit_watchdogs(gateway(it), ms(3_000));
        }
        let starts = Vec::from_iter(story.world.line().motors.iter().map(|it| (it.command, 1.0)));
        if !starts.is_empty() {
            story.world.write_values(copy(A), &starts);
        }
        story.wait(1_000);
        story.inject(Fault::Network(network));
        story.wait(if network == Conditions::HEALTHY { 1_000 } else { 8_000 });
        story.forget();
        story.wait(300 + seed * 37 % 100);
        story
    }

    fn sections(&self) -> Vec<NodeId> {
        self.world.line().sections().map(NodeId::from).collect()
    }

    /// When a pair's devices have been commanded, and by which gateway.
    fn writes(&self, section: NodeId) -> impl DoubleEndedIterator<Item = (Time, NodeId)> {
        let is_its = move |by| self.world.line().section_of(by) == gateway(section);
        let all = self.world.history().heartbeats.iter();
        all.filter(move |&&(_, by)| is_its(by)).map(|&(t, by)| (t, by.into()))
    }

    fn writer(&self, section: NodeId) -> NodeId {
        self.writes(section).next_back().expect("it has been driven").1
    }

    fn spare(&self, section: NodeId) -> NodeId {
        self.world.line().partner(gateway(self.writer(section))).unwrap().into()
    }

    fn machine_of(&self, node: NodeId) -> Vec<NodeId> {
        let line = self.world.line();
        self.nodes().into_iter().filter(|&it| line.host_of(it) == line.host_of(node)).collect()
    }

    fn all_but(&self, these: &[NodeId]) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|it| !these.contains(it)).collect()
    }

    /// The longest that any device has gone without a command.
    fn gap_at_devices(&self) -> Duration {
        let gap = |section| {
            let times =
                Vec::from_iter(self.writes(section).map(|it| it.0).chain([self.world.now()]));
            times.windows(2).filter(|it| it[1] >= self.since).map(|it| it[1] - it[0]).max().unwrap()
        };
        self.sections().into_iter().map(gap).max().unwrap()
    }

    fn switches(&self) -> usize {
        let count = |section| {
            let writes = Vec::from_iter(self.writes(section).filter(|&(t, _)| t >= self.since));
            writes.windows(2).filter(|it| it[0].1 != it[1].1).count()
        };
        self.sections().into_iter().map(count).sum()
    }

    fn approximate_starts(&self) -> usize {
        self.count(|it| matches!(it, Record::Cycle { is_approximate: true, .. }))
    }

    fn lose_devices(&mut self, at: NodeId) -> Vec<FaultId> {
        let lost = [baton_sim::Device::Valves, baton_sim::Device::Pump];
        lost.map(|device| self.world.inject(Fault::DeviceLost(gateway(at), device))).into()
    }

    fn deal(&mut self, blow: Blow) -> Vec<FaultId> {
        let (writer, freeze) = (self.writer(G1), |node| Fault::Stall(node, None));
        let (writers, spares) = (self.machine_of(writer), self.machine_of(self.spare(G1)));
        match blow {
            Blow::WriterKilled => self.kill(&[writer]),
            Blow::WriterFrozen => self.inject(freeze(writer)),
            Blow::WriterCutOff => self.part(&[writer], &self.copies()),
            Blow::WriterDeaf => self.cut(&self.all_but(&[writer]), &[writer]),
            Blow::WriterMute => self.cut(&[writer], &self.all_but(&[writer])),
            Blow::WriterLosesDevices => self.lose_devices(writer),
            Blow::WritersMachineDies => self.inject_at(&writers, Fault::PowerCut),
            Blow::WritersMachineFreezes => self.inject_at(&writers, freeze),
            Blow::WritersMachineGoesDeaf => self.cut(&self.all_but(&writers), &writers),
            Blow::SparesMachineDies => self.inject_at(&spares, Fault::PowerCut),
            Blow::HoldersMachineDies => self.inject(Fault::PowerCut(A)),
            Blow::HoldersMachineFreezes => self.inject(freeze(A)),
            Blow::WritersMachineIsDrained => self.drain(&writers),
        }
    }

    fn drain(&mut self, machine: &[NodeId]) -> Vec<FaultId> {
        self.inject_at(machine, |node| match node {
            NodeId::Copy(copy) => Fault::Terminate(copy),
            NodeId::Gateway(gateway) => Fault::Relieve(gateway),
        })
    }

    /// No valve has bumped, no motor has stopped, no watchdog has tripped, and control has lost nothing.
    /// The verdict compares every output with the reference controller's.
    #[track_caller]
    fn end_undisturbed(mut self, what: impl std::fmt::Debug) {
        for section in self.sections() {
            let moves = self.world.history().moves.iter();
            let moves = moves.filter(|it| it.0 >= self.since && it.1 == gateway(section));
            let valve = Vec::from_iter(moves.clone().filter(|it| it.2 == VALVE));
            // It creeps by 1% a second, and a command may be half a second old.
            let crept = |from: Time, to: Time| 0.6 + (to - from).as_secs_f32();
            let bump =
                valve.windows(2).find(|it| (it[1].3 - it[0].3).abs() > crept(it[0].0, it[1].0));
            assert_eq!(bump, None, "{what:?}");
            if !self.world.line().motors.is_empty() {
                assert_eq!(moves.clone().find(|it| it.2 == MOTOR), None, "{what:?}");
                assert_eq!(self.outputs(section)[MOTOR], 100.0, "{what:?}");
            }
        }
        assert_eq!(self.approximate_starts(), 0, "{what:?}");
        self.end();
    }
}

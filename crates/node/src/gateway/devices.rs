//! A gateway's devices, real or simulated. It leaves safe the outputs that its last life or its last revision had,
//! and that it no longer has. What they hear from it depends on [the standing of its map](Standing).

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use baton_api::Leftovers;
use baton_devices::{DrivenDevice, Modbus, driven_devices};
use baton_files::disk::OutputsFile;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_line::Standing;
use baton_model::{
    Deadline, DeviceFault, Duty, Epoch, GatewayId, Io, Line, LocalTime, Signed, Transition,
};
use baton_os::clock::{moment, since};
use baton_os::threads::Waker;

use super::leftovers::{Answer, Retirements};
use super::output_list::{self, Left, Note};
use super::shown::Shown;
use super::simulated::Simulated;
use super::uncommanded::LastCycle;
use crate::node::Node;

/// In percent. A device rounds what it is given.
const NEAR_ENOUGH: f32 = 1.0;

pub struct Devices {
    me: GatewayId,
    /// At least one is there. If both are, the real devices only have outputs to leave safe.
    modbus: Option<Modbus>,
    simulated: Option<Simulated>,
    /// As they were last given, for real devices that come later.
    duty: Duty,
    turn: (Epoch, u32),
    drive_waker: Waker,
    notes: mpsc::Sender<Note>,
    numbered: usize,
    retirements: Retirements,
    /// Whether the safe state has been ordered since the last command, and what the disk was last told of that.
    pub is_retreating: bool,
    is_marked_safe: Option<bool>,
    shown: Shown,
    /// As the devices have been told it.
    standing: Standing,
    /// When the gateway started, and how long after its last command.
    started: Deadline,
    was_away: Duration,
    /// Present until it has begun to leave safe what earlier lives had.
    doubted: Option<Remap>,
}

/// Works out what leaves the map, which may read other lines' files.
pub struct Mapper {
    me: GatewayId,
    line_dir: LineDir,
    /// What the disk says that earlier lives may have left on.
    listed: Vec<DrivenDevice>,
}

/// The outputs of one revision, and those that it lacks.
pub struct Remap {
    before: Vec<DrivenDevice>,
    driven: Vec<DrivenDevice>,
    of_last_revision: Vec<DrivenDevice>,
    of_earlier_lives: Vec<DrivenDevice>,
    /// As those left them.
    shown: Shown,
}

/// Refuses a file that has been edited to take another line's device. `baton apply` asks the other lines itself.
/// A device that its last life drove has passed on by a revision that it missed, and that it must start to hear of.
pub fn check_are_ours(node: &Node, me: GatewayId, data: &Path) -> Result<()> {
    if node.applied.is_some() || load::check_devices(&node.line_dir, &node.line, me).is_ok() {
        return Ok(());
    }
    let driven = Vec::from_iter(OutputsFile::new(data).load().iter().map(DrivenDevice::device));
    let mut line = Line::clone(&node.line);
    line.gateways[me.index()].devices.retain(|it| {
        !driven.iter().any(|was| (&was.address, was.unit_id) == (&it.address, it.unit_id))
    });
    load::check_devices(&node.line_dir, &line, me)
}

pub fn start(
    node: &Node,
    me: GatewayId,
    data: &Path,
    logged: Option<LastCycle>,
    answers: mpsc::Receiver<Answer>,
    drive_waker: &Waker,
) -> Result<(Devices, Mapper)> {
    let file = OutputsFile::new(data);
    let mapper = Mapper { me, line_dir: node.line_dir.clone(), listed: file.load() };
    let known = mapper.listed.iter().map(|it| it.revision).max();
    let missed = mapper.missed(&node.line, node.applied.as_deref(), known);
    let (mut remap, notes) = (mapper.map(Vec::new(), missed, &node.line), output_list::keep(file)?);
    let is_simulated = node.line.behind(me).devices.is_empty();
    let mut devices = Devices {
        me,
        modbus: None,
        simulated: is_simulated.then(|| Simulated::new(&node.line, me, drive_waker.clone())),
        duty: Duty::Spare,
        turn: (Epoch::NONE, 0),
        drive_waker: drive_waker.clone(),
        notes,
        numbered: 0,
        retirements: Retirements::new(node.line.partner(me).is_none(), answers),
        is_retreating: false,
        is_marked_safe: None,
        shown: std::mem::take(&mut remap.shown),
        standing: Standing::Unfounded,
        started: moment(),
        was_away: logged.map_or(Duration::MAX, |it| it.age),
        doubted: Some(remap),
    };
    devices.open(node, Vec::new(), None)?;
    Ok((devices, mapper))
}

impl Mapper {
    /// What leaves the map with this revision.
    pub fn revise(&self, Transition { old, new, .. }: &Transition, signed: &Signed) -> Remap {
        let missed = self.missed(new, Some(signed), Some(old.revision.number));
        self.map(driven_devices(old, old.section_of(self.me)), missed, new)
    }

    /// What its partner drove under the last text, if this gateway has only `known` an earlier revision, or none.
    fn missed(
        &self,
        line: &Line,
        signed: Option<&Signed>,
        known: Option<u64>,
    ) -> Vec<DrivenDevice> {
        let can_ask = line.partner(self.me).is_some();
        let deed = if can_ask { signed.and_then(Signed::deed) } else { None };
        let deed = deed.filter(|it| known < Some(it.replaces.number()));
        let Some(earlier) = deed.and_then(|it| it.replaced_line().ok()) else { return Vec::new() };
        let name = line.name_of(line.section_of(self.me));
        let ours = earlier.sections().find(|&it| earlier.name_of(it) == name);
        ours.map(|it| driven_devices(&earlier, it)).unwrap_or_default()
    }

    fn map(&self, before: Vec<DrivenDevice>, missed: Vec<DrivenDevice>, line: &Line) -> Remap {
        let me = line.section_of(self.me);
        let with_only = |left: &DrivenDevice| {
            let mut line = line.clone();
            line.gateways[me.index()].devices = vec![left.device()];
            line
        };
        let newer = Vec::from_iter(missed.iter().map(DrivenDevice::device));
        let [of_last_revision, mut of_earlier_lives] =
            [before.clone(), self.listed.clone()].map(|all| {
                let all = all.into_iter().filter_map(|it| it.without(&newer)).chain(missed.clone());
                let left = all.filter_map(|it| it.without(&line.behind(self.me).devices));
                let left = left
                    .filter(|it| it.abandoned_under.is_none_or(|it| it == line.revision.digest));
                Vec::from_iter(left.filter(|it| !has_passed_on(line, me, it)))
            });
        // Another line gets a device only once we have let go of it, unless we were switched off.
        of_earlier_lives
            .retain(|it| load::check_devices(&self.line_dir, &with_only(it), me).is_ok());
        let (driven, actuators) = (driven_devices(line, me), line.actuators_of(me));
        let shown = Shown::listed(actuators, &driven, &self.listed);
        Remap { before, driven, of_last_revision, of_earlier_lives, shown }
    }
}

fn has_passed_on(line: &Line, section: GatewayId, left: &DrivenDevice) -> bool {
    let device = left.device();
    line.has_ceded(section, &device, left.revision)
        || line.device_shared_with(section, &device).is_some()
}

impl Devices {
    /// Call it often. Until the map is confirmed the copies get a while to answer, before any device hears a word.
    pub fn take_standing(&mut self, node: &Node, standing: Standing) -> Result<()> {
        let (timing, started) = (node.line.timing, self.started);
        let is_due = |wait| standing != Standing::Unconfirmed || since(started) >= wait;
        if standing != self.standing && is_due(timing.cycle) {
            self.standing = standing;
            self.tell_the_standing();
        }
        let remap =
            self.doubted.take_if(|_| standing != Standing::Unfounded && is_due(timing.lease / 2));
        let Some(remap) = remap else { return Ok(()) };
        let left = self.note(&node.line, remap.driven, remap.of_earlier_lives);
        self.open(node, left, None)
    }

    fn tell_the_standing(&mut self) {
        let Some(modbus) = &mut self.modbus else { return };
        match self.standing {
            Standing::Confirmed => modbus.confirm(),
            Standing::Unconfirmed => {
                modbus.watch(self.was_away.saturating_add(since(self.started)))
            }
            Standing::Unfounded => modbus.fall_silent(),
        }
    }

    /// Goes on under the revision that `node` now has.
    pub fn revise(&mut self, node: &Node, transition: &Transition, mut remap: Remap) -> Result<()> {
        let [old, new] =
            [&transition.old, &transition.new].map(|it| it.actuators_of(it.section_of(self.me)));
        let seen = self.shown.by_name(old);
        for it in remap.before.iter_mut().chain(&mut remap.of_last_revision) {
            it.note(&seen);
        }
        self.shown = Shown::listed(new, &remap.driven, &remap.before);
        if self.standing != Standing::Confirmed {
            (self.standing, self.shown) = (Standing::Unfounded, std::mem::take(&mut remap.shown));
        }
        let is_simulated = node.line.behind(self.me).devices.is_empty();
        if !is_simulated {
            // So its first devices are added as any later ones are.
            self.start_modbus(node, &transition.old)?;
        }
        self.modbus.iter_mut().try_for_each(|it| it.revise(transition, self.me))?;
        for it in self.simulated.iter_mut() {
            it.revise(transition, self.me);
        }
        let simulate = || Simulated::new(&node.line, self.me, self.drive_waker.clone());
        self.simulated = is_simulated.then(|| self.simulated.take().unwrap_or_else(simulate));
        if let Some(doubted) = &mut self.doubted {
            *doubted = remap;
            return self.open(node, Vec::new(), None);
        }
        self.retirements.cede(|it| has_passed_on(&node.line, node.line.section_of(self.me), it));
        self.tend(&transition.old);
        if transition.old.revision.digest != transition.new.revision.digest {
            self.retirements.forget_the_ended();
        }
        let left = self.note(&node.line, remap.driven, remap.of_last_revision);
        self.open(node, left, Some(transition.old.revision.number))
    }

    /// Call it with every new duty.
    pub fn take_duty(&mut self, duty: Duty) {
        self.retirements.set_writes(duty == Duty::Writer);
        self.duty = duty;
        self.order(|io| io.set_duty(duty));
    }

    /// The same for a turn.
    pub fn take_turn(&mut self, epoch: Epoch, number: u32) {
        self.turn = (epoch, number);
        self.order(|io| io.set_turn(epoch, number));
    }

    /// Tells both kinds of device, since a pair's outputs are left safe only under its permits.
    pub fn order(&mut self, mut order: impl FnMut(&mut dyn Io)) {
        for it in self.simulated.iter_mut() {
            order(it);
        }
        for it in self.modbus.iter_mut() {
            order(it);
        }
    }

    fn start_modbus(&mut self, node: &Node, line: &Line) -> Result<()> {
        if self.modbus.is_none() {
            let mut modbus = Modbus::silent(line, self.me, &self.drive_waker, node.priority)?;
            modbus.set_turn(self.turn.0, self.turn.1);
            modbus.set_duty(self.duty);
            self.modbus = Some(modbus);
            self.tell_the_standing();
        }
        Ok(())
    }

    /// See [`Io::is_settled`]. Only real devices take time, even if they have left the map.
    pub fn is_settled(&self) -> bool {
        self.modbus.as_ref().is_none_or(Io::is_settled)
    }

    /// The same for [`Io::write_time`].
    pub fn write_time(&self) -> Duration {
        self.modbus.as_ref().map_or(Duration::ZERO, Io::write_time)
    }

    fn tend(&mut self, line: &Line) {
        for note in self.retirements.tend(line) {
            _ = self.notes.send(note);
        }
    }

    /// The number with which the copies are to be asked what its partner has left.
    pub fn question(&mut self, now: LocalTime) -> Option<u64> {
        self.retirements.question(now)
    }

    /// What the copies are to be told of the outputs that have left the map. Of a pair, only the writer knows.
    pub fn leftovers(&mut self, line: &Line, now: LocalTime) -> Option<Leftovers> {
        self.tend(line);
        let waiting = self.doubted.iter().flat_map(|it| &it.of_earlier_lives).map(|it| it.name());
        self.retirements.report((line, self.me), now, waiting)
    }

    /// For the copies.
    pub fn all_faults(&self) -> Vec<(String, DeviceFault)> {
        BTreeMap::from_iter(self.faults()).into_iter().collect()
    }

    /// Has the disk say whether the devices have taken the safe state, since there may be no copy left to tell.
    pub fn note_safe_state(&mut self, line: &Line, is_any_lost: bool) {
        let is_safe = |(position, safe): (usize, f32)| {
            self.last_move(position).is_some_and(|it| (it.value - safe).abs() < NEAR_ENOUGH)
        };
        let are_safe = self.is_retreating
            && !is_any_lost
            && (self.simulated.is_some()
                || line.safe_state(line.section_of(self.me)).into_iter().all(is_safe));
        if self.doubted.is_none() && self.is_marked_safe.replace(are_safe) != Some(are_safe) {
            _ = self.notes.send(Note::AreSafe(are_safe));
        }
    }

    /// Has the disk say which outputs their devices have shown.
    pub fn note_shown(&mut self, line: &Line, is_lost: impl Fn(usize) -> bool) {
        if self.simulated.is_some() {
            return;
        }
        let Some(modbus) = self.modbus.as_ref() else {
            return;
        };
        let is_found = |at| modbus.last_move(at).is_some() && !is_lost(at);
        if self.shown.see(is_found) && self.doubted.is_none() {
            self.save_shown(line);
        }
    }

    fn save_shown(&self, line: &Line) {
        let actuators = line.actuators_of(line.section_of(self.me));
        _ = self.notes.send(Note::Seen(self.shown.by_name(actuators)));
    }

    /// `ran` is the revision that this life has just had, if any.
    fn open(&mut self, node: &Node, left: Left, ran: Option<u64>) -> Result<()> {
        let (line, mut debts) = (&*node.line, Vec::new());
        for it in left {
            let has_just_left =
                Some(it.1.revision) == ran && it.1.revision + 1 == line.revision.number;
            let debt = self.retirements.begin((line, self.me), it, has_just_left);
            debts.extend(Some(debt).filter(|it| it.outcome().is_none()));
        }
        if self.simulated.is_none() || !debts.is_empty() {
            self.start_modbus(node, line)?;
        }
        let Some(modbus) = &mut self.modbus else { return Ok(()) };
        debts.into_iter().try_for_each(|debt| modbus.retire(line, self.me, debt))
    }

    /// Has the disk keep track of both, and numbers those that have left.
    fn note(&mut self, line: &Line, driven: Vec<DrivenDevice>, left: Vec<DrivenDevice>) -> Left {
        let left = Vec::from_iter((self.numbered..).zip(left));
        self.numbered += left.len();
        _ = self.notes.send(Note::Mapped(line.revision.digest, driven, left.clone()));
        self.save_shown(line);
        left
    }
}

/// The devices that are in the map.
impl Deref for Devices {
    type Target = dyn Io;

    fn deref(&self) -> &Self::Target {
        match &self.simulated {
            Some(simulated) => simulated,
            None => self.modbus.as_ref().expect("a gateway that does not simulate has devices"),
        }
    }
}

//! A gateway's devices, real or simulated. It leaves safe the outputs that its last life or its last revision had,
//! and that it no longer has. Until its map [is trusted](baton_line::MapDoubt), no device hears from it.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use baton_api::Leftovers;
use baton_devices::{DrivenDevice, Modbus, driven_devices};
use baton_files::disk::OutputsFile;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_model::{Deadline, Duty, GatewayId, Io, Line, LocalTime, Transition};
use baton_os::clock::{deadline_in, left_until, moment};
use baton_os::threads::{self, Waker};

use super::leftovers::Retirements;
use super::simulated::Simulated;
use crate::node::Node;

/// In percent. A device rounds what it is given.
const NEAR_ENOUGH: f32 = 1.0;

/// Outputs that have left the map, each with the number by which the gateway's disk lists them.
type Left = Vec<(usize, DrivenDevice)>;

pub struct Devices {
    me: GatewayId,
    /// At least one is there. If both are, the real devices only have outputs to leave safe.
    modbus: Option<Modbus>,
    simulated: Option<Simulated>,
    drive_waker: Waker,
    notes: mpsc::Sender<Note>,
    /// Whether it has no partner, or is the writer.
    writes: bool,
    /// What a spare leaves safe if it becomes the writer by that time. Its partner may have died without doing so.
    partners: (Left, Deadline),
    numbered: usize,
    retirements: Retirements,
    /// Whether the safe state has been ordered since the last command, and what the disk was last told of that.
    pub is_retreating: bool,
    is_marked_safe: Option<bool>,
    /// Present until the map is trusted.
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
    driven: Vec<DrivenDevice>,
    of_last_revision: Vec<DrivenDevice>,
    of_earlier_lives: Vec<DrivenDevice>,
}

/// For the thread that keeps the list of outputs on disk.
enum Note {
    Mapped(Vec<DrivenDevice>, Left),
    /// An address that has been left safe may be put to another use, and must not be written again.
    Ended(usize),
    AreSafe(bool),
}

pub fn start(
    node: &Node,
    me: GatewayId,
    data: &Path,
    drive_waker: &Waker,
) -> Result<(Devices, Mapper)> {
    let (file, (notes, noted)) = (OutputsFile::new(data), mpsc::channel());
    let mapper = Mapper { me, line_dir: node.line_dir.clone(), listed: file.load() };
    let remap = mapper.map(Vec::new(), &node.line);
    keep_list(file, noted)?;
    let is_simulated = node.line.behind(me).devices.is_empty();
    let mut devices = Devices {
        me,
        modbus: None,
        simulated: is_simulated.then(|| Simulated::new(&node.line, me, drive_waker.clone())),
        drive_waker: drive_waker.clone(),
        notes,
        writes: node.line.partner(me).is_none(),
        partners: (Vec::new(), moment()),
        numbered: 0,
        retirements: Retirements::default(),
        is_retreating: false,
        is_marked_safe: None,
        doubted: Some(remap),
    };
    devices.open(node, Vec::new())?;
    Ok((devices, mapper))
}

fn keep_list(file: OutputsFile, noted: mpsc::Receiver<Note>) -> Result<()> {
    let (mut driven, mut left, mut are_safe) = (Vec::new(), BTreeMap::new(), false);
    let take = move |note| {
        match note {
            Note::Mapped(now, more) => {
                driven = now;
                left.extend(more);
            }
            Note::Ended(number) => _ = left.remove(&number),
            Note::AreSafe(now) => are_safe = now,
        }
        let listed = Vec::from_iter(driven.iter().chain(left.values()));
        let marked = file.mark_as_safe(are_safe && left.is_empty());
        if let Err(error) = marked.and(file.save(&listed)) {
            tracing::warn!(
                "cannot note the outputs, so one that leaves the map may stay on: {error}"
            );
        }
    };
    threads::spawn("outputs", move || noted.into_iter().for_each(take))?;
    Ok(())
}

impl Mapper {
    /// What leaves the map with this revision.
    pub fn revise(&self, transition: &Transition) -> Remap {
        self.map(
            driven_devices(&transition.old, transition.old.section_of(self.me)),
            &transition.new,
        )
    }

    fn map(&self, before: Vec<DrivenDevice>, line: &Line) -> Remap {
        let me = line.section_of(self.me);
        let with_only = |left: &DrivenDevice| {
            let mut line = line.clone();
            line.gateways[me.index()].devices = vec![left.device()];
            line
        };
        let [of_last_revision, mut of_earlier_lives] = [before, self.listed.clone()].map(|all| {
            let left = all.into_iter().filter_map(|it| it.without(&line.behind(self.me).devices));
            Vec::from_iter(left.filter(|it| line.device_shared_with(me, &it.device()).is_none()))
        });
        // Another line gets a device only once we have let go of it, unless we were switched off.
        of_earlier_lives
            .retain(|it| load::check_devices(&self.line_dir, &with_only(it), me).is_ok());
        Remap { driven: driven_devices(line, me), of_last_revision, of_earlier_lives }
    }
}

impl Devices {
    /// Does all that has waited for this.
    pub fn trust_the_map(&mut self, node: &Node) -> Result<()> {
        let remap = self.doubted.take().expect("it is trusted once");
        let mut left = self.note(remap.driven, remap.of_earlier_lives);
        if node.line.partner(self.me).is_some() {
            for (_, device) in &left {
                device.abandon();
                _ = self.retirements.begin(device.name()).set(false);
            }
            self.forget(std::mem::take(&mut left));
        }
        self.open(node, left)
    }

    /// Goes on under the revision that `node` now has.
    pub fn revise(&mut self, node: &Node, transition: &Transition, remap: Remap) -> Result<()> {
        // Its orders, which are by the old map, go with it.
        self.modbus.take_if(|_| self.doubted.is_some());
        self.modbus.iter_mut().try_for_each(|it| it.revise(transition, self.me))?;
        self.simulated.iter_mut().for_each(|it| it.revise(transition, self.me));
        let simulate = || Simulated::new(&node.line, self.me, self.drive_waker.clone());
        let is_simulated = node.line.behind(self.me).devices.is_empty();
        self.simulated = is_simulated.then(|| self.simulated.take().unwrap_or_else(simulate));
        if let Some(doubted) = &mut self.doubted {
            *doubted = remap;
            return self.open(node, Vec::new());
        }
        self.retirements.forget_the_ended();
        let mut left = self.note(remap.driven, remap.of_last_revision);
        if !self.writes {
            let partners = (std::mem::take(&mut left), deadline_in(node.line.timing.hold));
            let (earlier, _) = std::mem::replace(&mut self.partners, partners);
            self.forget(earlier);
        }
        self.open(node, left)
    }

    /// Call it with every new duty, and now and then with none.
    pub fn tend(&mut self, node: &Node, duty: Option<Duty>) -> Result<()> {
        self.writes = duty.map_or(self.writes, |duty| duty == Duty::Writer);
        let is_over = || left_until(self.partners.1).is_zero();
        if self.partners.0.is_empty() || !self.writes && !is_over() {
            return Ok(());
        }
        let left = std::mem::take(&mut self.partners.0);
        if self.writes {
            return self.open(node, left);
        }
        self.forget(left);
        Ok(())
    }

    /// What the copies are to be told of the outputs that have left the map. Of a pair, only the writer knows.
    pub fn leftovers(&mut self, line: &Line, now: LocalTime) -> Option<Leftovers> {
        let waiting = self.doubted.iter().flat_map(|it| &it.of_earlier_lives).map(|it| it.name());
        self.writes.then(|| self.retirements.report((line, self.me), now, waiting))?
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

    fn open(&mut self, node: &Node, left: Left) -> Result<()> {
        let modbus = match &mut self.modbus {
            Some(modbus) => modbus,
            None if self.simulated.is_some() && left.is_empty() => return Ok(()),
            none => none.insert(Modbus::unconnected(&node.line, self.me, &self.drive_waker)?),
        };
        if self.doubted.is_none() {
            modbus.connect(node.priority)?;
        }
        left.into_iter().try_for_each(|(number, device)| {
            let (notes, outcome) = (self.notes.clone(), self.retirements.begin(device.name()));
            modbus.retire(device, move |is_safe| {
                _ = outcome.set(is_safe);
                _ = notes.send(Note::Ended(number));
            })
        })
    }

    /// Has the disk keep track of both, and numbers those that have left.
    fn note(&mut self, driven: Vec<DrivenDevice>, left: Vec<DrivenDevice>) -> Left {
        let left = Vec::from_iter((self.numbered..).zip(left));
        self.numbered += left.len();
        _ = self.notes.send(Note::Mapped(driven, left.clone()));
        left
    }

    fn forget(&self, left: Left) {
        left.into_iter().for_each(|(number, _)| _ = self.notes.send(Note::Ended(number)));
    }
}

impl Deref for Devices {
    type Target = dyn Io;

    fn deref(&self) -> &Self::Target {
        match &self.simulated {
            Some(simulated) => simulated,
            None => self.modbus.as_ref().expect("a gateway that does not simulate has devices"),
        }
    }
}

impl DerefMut for Devices {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match &mut self.simulated {
            Some(simulated) => simulated,
            None => self.modbus.as_mut().expect("a gateway that does not simulate has devices"),
        }
    }
}

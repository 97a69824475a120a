//! A gateway's devices, real or simulated. It leaves safe the outputs that its last life or its last revision had,
//! and that it no longer has. Until its map [is trusted](baton_line::MapDoubt), no device hears from it.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use baton_devices::{DrivenDevice, Modbus, driven_devices};
use baton_files::disk::OutputsFile;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_model::{Deadline, Duty, GatewayId, Io, Line, Transition};
use baton_os::clock::{deadline_in, left_until, moment};
use baton_os::threads::{self, Waker};

use super::simulated::Simulated;
use crate::node::Node;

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
        doubted: Some(remap),
    };
    devices.open(node, Vec::new())?;
    Ok((devices, mapper))
}

fn keep_list(file: OutputsFile, noted: mpsc::Receiver<Note>) -> Result<()> {
    let (mut driven, mut left) = (Vec::new(), BTreeMap::new());
    let take = move |note| {
        match note {
            Note::Mapped(now, more) => {
                driven = now;
                left.extend(more);
            }
            Note::Ended(number) => _ = left.remove(&number),
        }
        if let Err(error) = file.save(&Vec::from_iter(driven.iter().chain(left.values()))) {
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
        let [of_last_revision, of_earlier_lives] = [before, self.listed.clone()].map(|all| {
            let left = all.into_iter().filter_map(|it| it.without(&line.behind(self.me).devices));
            left.filter(|it| !self.is_anothers(line, it)).collect()
        });
        let driven = driven_devices(line, line.section_of(self.me));
        Remap { driven, of_last_revision, of_earlier_lives }
    }

    /// Whether the device has passed to another gateway, of this line or of one that this host has files of.
    fn is_anothers(&self, line: &Line, left: &DrivenDevice) -> bool {
        let (me, mut line, device) = (line.section_of(self.me), line.clone(), left.device());
        line.gateways[me.index()].devices = vec![device.clone()];
        line.device_shared_with(me, &device).is_some()
            || load::check_devices(&self.line_dir, &line, me).is_err()
    }
}

impl Devices {
    /// Does all that has waited for this.
    pub fn trust_the_map(&mut self, node: &Node) -> Result<()> {
        let remap = self.doubted.take().expect("it is trusted once");
        let mut left = self.note(remap.driven, remap.of_earlier_lives);
        if node.line.partner(self.me).is_some() {
            left.iter().for_each(|(_, device)| device.abandon());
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
            let notes = self.notes.clone();
            modbus.retire(device, move || _ = notes.send(Note::Ended(number)))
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

//! Starts a gateway's devices, and leaves safe the outputs that its last life had and its file no longer has.

use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use baton_devices::{DrivenDevice, Modbus, driven_devices};
use baton_files::disk::OutputsFile;
use baton_files::load;
use baton_model::GatewayId;
use baton_os::threads::{self, Waker};

use crate::node::Node;

/// Gives nothing for a gateway that simulates.
pub fn start(
    node: &Node,
    me: GatewayId,
    data: &Path,
    drive_waker: &Waker,
) -> Result<Option<Modbus>> {
    let section = node.line.section_of(me);
    let (file, ours) = (OutputsFile::new(data), &node.line.behind(me).devices);
    let left = file.load().into_iter().filter_map(|it: DrivenDevice| it.without(ours));
    let mut left: Vec<_> =
        left.map(|it| (!is_anothers(node, section, &it)).then_some(it)).collect();
    if node.line.partner(me).is_some() {
        left.drain(..).flatten().for_each(|device| device.abandon());
    }
    let driven = driven_devices(&node.line, section);
    let save = move |left: &[Option<DrivenDevice>]| {
        let all: Vec<_> = driven.iter().chain(left.iter().flatten()).collect();
        if let Err(error) = file.save(&all) {
            tracing::warn!(
                "cannot note the outputs, so one that leaves the map may stay on: {error}"
            );
        }
    };
    save(&left);
    if ours.is_empty() && left.iter().all(Option::is_none) {
        return Ok(None);
    }

    let mut modbus = Modbus::start(&node.line, me, drive_waker, node.priority)?;
    let (tell, ended) = mpsc::channel();
    for (at, device) in left.iter().enumerate().filter_map(|(at, it)| Some((at, it.clone()?))) {
        let tell = tell.clone();
        modbus.retire(device, move || _ = tell.send(at))?;
    }
    // An address that has been left safe may be put to another use, and must not be written again.
    threads::spawn("outputs", move || {
        for at in ended {
            left[at] = None;
            save(&left);
        }
    })?;
    Ok((!ours.is_empty()).then_some(modbus))
}

/// Whether the device has passed to another gateway, of this line or of one that this host has files of.
fn is_anothers(node: &Node, me: GatewayId, left: &DrivenDevice) -> bool {
    let (mut line, device) = ((*node.line).clone(), left.device());
    line.gateways[me.index()].devices = vec![device.clone()];
    line.device_shared_with(me, &device).is_some()
        || load::check_devices(&node.line_dir, &line, me).is_err()
}

//! A gateway's devices under a later revision.
//!
//! Each gets a new link, which takes the old one's place between two requests and inherits its connection and all that
//! it knew. So a device hears nothing unusual, but for a read-back if it has new outputs.

use std::sync::Arc;

use anyhow::Result;
use baton_model::modbus::Device;
use baton_model::{DeviceFault, GatewayId, Transition};

use super::connection::Connection;
use super::link::Link;
use super::mailbox::Warrant;
use super::remote::Remote;
use super::{Modbus, check_the_host, routes};

/// What follows a link.
pub struct Heir {
    pub link: Link,
    pub connection: Connection,
    pub places: Places,
}

/// By its old position, the new one of each output that stays on one device.
pub struct Places(Vec<Option<usize>>);

impl Places {
    fn on(device: &Device, positions: &[Option<usize>]) -> Self {
        let ours = std::collections::BTreeSet::from_iter(device.outputs.iter().map(|it| it.0));
        Self(positions.iter().map(|it| it.filter(|at| ours.contains(at))).collect())
    }

    pub fn of<C: FromIterator<usize>>(&self, old: impl IntoIterator<Item = usize>) -> C {
        old.into_iter().filter_map(|at| self.0[at]).collect()
    }

    pub fn keys<T, C: FromIterator<(usize, T)>>(
        &self,
        old: impl IntoIterator<Item = (usize, T)>,
    ) -> C {
        old.into_iter().filter_map(|(at, it)| Some((self.0[at]?, it))).collect()
    }
}

impl Modbus {
    /// Goes on with the new revision's map. A command that has yet to leave is withdrawn.
    /// If the old map was never confirmed, so are its retreats, and the devices are left in silence.
    pub fn revise(&mut self, transition: &Transition, gateway: GatewayId) -> Result<()> {
        let line = &transition.new;
        let positions = transition.positions(line.section_of(gateway));
        let (mut old, outputs) = (std::mem::take(&mut self.devices), self.outputs.clone());
        // A link that is busy may be several revisions behind.
        self.former.retain(|it| it.is_relieved());
        self.former.extend(old.iter().map(|it| it.mailbox.clone()));
        let silent = old.iter().filter(|it| it.fault() == Some(DeviceFault::Silent));
        self.were_silent =
            silent.map(|it| (it.config.address.clone(), it.config.unit_id)).collect();
        let (configs, caller) = routes(line, gateway);
        check_the_host(&configs, caller)?;
        self.servers = self.servers.revised(&configs, caller);
        if !self.warrant.was_confirmed() {
            self.warrant = Warrant::None;
        }
        let links = self.map(line, gateway, configs, &transition.old.behind(gateway).devices)?;
        for ((mut link, mut connection), device) in links.into_iter().zip(&mut self.devices) {
            let Some(mut before) = take_predecessor(&mut old, &device.config) else {
                device.ask_for_readings(self.timing.cycle);
                connection.laps.is_newcomer = true;
                link.note_that_it_is_new();
                self.runtime.spawn(link.run(connection));
                continue;
            };
            let places = Places::on(&device.config, &positions);
            device.inherit(&mut before, &places, &transition.back);
            if !device.config.has_the_map_of(&before.config) {
                link.note_that_it_is_new();
            }
            before.relieve(Some(Heir { link, connection, places }));
        }
        for gone in old {
            gone.relieve(None);
        }
        let staying = positions.iter().zip(outputs).filter_map(|(&at, it)| Some((at?, it)));
        for (at, output) in staying {
            self.outputs[at] = output;
        }
        self.retirements.retain(|it| Arc::strong_count(it) > 1);
        for it in self.retirements.iter() {
            it.spare(&line.behind(gateway).devices);
        }
        self.settled.set(0);
        self.waker.wake();
        Ok(())
    }
}

/// One unit may be listed twice, under two names.
fn take_predecessor(old: &mut Vec<Remote>, new: &Device) -> Option<Remote> {
    let is_its_unit = |at: &usize| {
        (&old[*at].config.address, old[*at].config.unit_id) == (&new.address, new.unit_id)
    };
    let at =
        (0..old.len()).filter(is_its_unit).min_by_key(|&at| old[at].config.name != new.name)?;
    Some(old.remove(at))
}

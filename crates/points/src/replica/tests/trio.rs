//! A line for the few tests that must reach inside a replica. All others use the simulator.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{BootId, CopyId, NodeId, Now};

use crate::{Effect, Recovered, Replica, Written};

/// Three copies on a perfect network, with disks that take no time.
pub(super) struct Trio {
    pub copies: Vec<Replica>,
    pub now: Now,
    pub written: Vec<Written>,
    /// What is sent to these is lost.
    pub deaf: [bool; 3],
}

impl Trio {
    pub fn start(disks: [Recovered; 3]) -> Self {
        let (line, now) = (Arc::new(baton_model::example(3)), Now::default());
        let start =
            |(me, disk)| Replica::new(line.clone(), CopyId(me), BootId(me.into()), 0, disk, now);
        let mut trio = Self {
            copies: (0..).zip(disks).map(start).collect(),
            now,
            written: vec![],
            deaf: [false; 3],
        };
        trio.run_for(20);
        trio
    }

    pub fn run_for(&mut self, seconds: u32) {
        (0..3).cycle().take(300 * seconds as usize).for_each(|at| self.step(at));
    }

    /// Lets a few milliseconds pass, and one copy do all that it has to.
    pub fn step(&mut self, at: usize) {
        self.now = self.now + Duration::from_millis(10) / 3;
        self.copies[at].handle_timeout(self.now);
        while let Some(effect) = self.copies[at].poll_effect() {
            self.perform(at, effect);
        }
    }

    pub fn perform(&mut self, at: usize, effect: Effect) {
        match effect {
            Effect::Send { to: NodeId::Copy(to), message } if !self.deaf[to.index()] => {
                self.copies[to.index()].handle_message(self.now, CopyId(at as u8).into(), message);
            }
            Effect::Save(save) => {
                self.copies[at].handle_saved(self.now, Ok(()));
                for (to, message) in save.then_send {
                    self.perform(at, Effect::Send { to, message });
                }
            }
            Effect::Written(_, written) => self.written.push(written.unwrap()),
            _ => {}
        }
    }
}

//! A copy changes to a later revision: its points first, and then, in order with their notices, its driver.

use std::io;
use std::path::Path;
use std::sync::Arc;

use baton_line::DriverRevision;
use baton_model::{CopyId, Line, Transition};
use baton_os::threads::Waker;

use super::drive_thread::ToDrive;
use super::point_thread::PointThread;
use crate::node::Node;
use crate::revisions::{Checked, Reviser};
use crate::transport::Running;

pub type Prepared = ([Running; 2], DriverRevision);

pub fn start(node: &Node, me: CopyId, data: &Path, waker: &Waker) -> io::Result<Reviser<Prepared>> {
    Reviser::start(node, data, waker, move |mut it: Transition, _| {
        // The copy keeps this, so it must not lie in the heap that parsed it.
        let parsed = it.new.clone();
        it.new = Arc::new(Line::clone(&parsed));
        let (running, revision) = (Running::of(&it.new), DriverRevision::prepare(it, me));
        let line = revision.transition.new.clone();
        ((running, revision), line)
    })
}

impl PointThread {
    /// Takes up what has been prepared. No request may be holding ids meanwhile, but across an `await`.
    pub fn take_up_revisions(&mut self) {
        for Checked(offer, prepared) in self.reviser.checked.drain() {
            let (now, logged) = (self.clock.now(), offer.logged);
            if let Some((running, revision)) = prepared.map(|it| *it) {
                let transition = revision.transition.clone();
                (self.line, self.applied) = (transition.new.clone(), Some(offer.signed.clone()));
                self.to_drive.send(ToDrive::Revision((offer, revision).into()));
                self.transport.handle_revised(self.line.clone());
                let is_same =
                    |node| transition.old.fate_in(&self.line, node) != baton_model::Fate::Forgotten;
                self.metrics.gateways.revise(self.line.clone(), is_same);
                self.files.revise(running);
                self.tokens.revise(&self.line);
                self.history.renumber(&transition.ids);
                self.adapters.revise(&self.line);
                self.replica.handle_revision(now, transition);
                tracing::info!(revision = self.line.revision.number, "changed over");
            }
            if let Some(number) = logged {
                self.replica.handle_checked(now, number);
            }
        }
    }
}

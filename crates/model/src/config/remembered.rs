//! Lines that have just been read, so that a text is parsed once, however many steps of a change need it.
//!
//! Nothing is kept unless somebody holds a [`Remembering`]. An answer from here is just what parsing would give.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use super::sources::{self, Reader};
use crate::revision::Nodes;
use crate::{GatewayConfig, Line};

static SHELF: Mutex<Shelf> = Mutex::new(Shelf { room: 0, entries: VecDeque::new() });

struct Shelf {
    room: usize,
    /// The most lately used comes first.
    entries: VecDeque<Arc<Parsed>>,
}

/// One text, and what it came to under one seating.
pub(super) struct Parsed {
    pub text: String,
    /// The names of its copies and of its gateways, in the order of the text.
    pub written: [Vec<String>; 2],
    /// Its own nodes, with nothing behind them.
    pub bare: Line,
    pub line: Line,
}

/// While this lasts, the process keeps the lines that it has parsed last.
#[must_use]
#[derive(Debug)]
pub struct Remembering(usize);

impl Remembering {
    /// Makes room for so many more. One of the usual size takes a megabyte.
    pub fn up_to(lines: usize) -> Self {
        shelf().room += lines;
        Self(lines)
    }
}

impl Drop for Remembering {
    fn drop(&mut self) {
        let Shelf { room, entries } = &mut *shelf();
        *room -= self.0;
        entries.truncate(*room);
    }
}

pub(super) fn has_room() -> bool {
    shelf().room > 0
}

pub(super) fn keep(parsed: Parsed) {
    let Shelf { room, entries } = &mut *shelf();
    entries.push_front(parsed.into());
    entries.truncate(*room);
}

pub(super) fn recall(
    text: &str,
    seat: &impl Fn(&str) -> Option<u8>,
    seated: Option<&Nodes>,
    read: Reader<'_>,
) -> Option<Line> {
    let alike = Vec::from_iter(shelf().entries.iter().filter(|it| it.text == text).cloned());
    for parsed in alike {
        if let Some(line) = parsed.reseated(seat, seated)
            && sources::are_still(&line.sources, read)
        {
            let entries = &mut shelf().entries;
            let at = entries.iter().position(|it| Arc::ptr_eq(it, &parsed));
            entries.make_contiguous()[..at.map_or(0, |at| at + 1)]
                .rotate_right(at.is_some().into());
            return Some(line);
        }
    }
    None
}

impl Parsed {
    /// Every id depends on how the gateways sit, and none on the copies.
    fn reseated(&self, seat: &impl Fn(&str) -> Option<u8>, seated: Option<&Nodes>) -> Option<Line> {
        let [mut copies, mut gateways] = self.written.clone();
        copies.sort_by_key(|name| seat(name));
        gateways.sort_by_key(|name| seat(name));
        if !gateways.iter().eq(self.bare.gateways.iter().map(|it| &it.name)) {
            return None;
        }
        let mut nodes = self.bare.clone();
        nodes.copies.sort_by_key(|copy| copies.iter().position(|name| *name == copy.name));
        if let Some(seated) = seated {
            seated.seat_in(&mut nodes);
        }
        let has_same_gateways = nodes.roster().gateways == self.line.roster().gateways
            && nodes.gateways.iter().map(place_of).eq(self.line.gateways.iter().map(place_of));
        // Parsing may refuse a device with a copy's name.
        let mut devices = self.line.gateways.iter().flat_map(|it| &it.devices);
        if !has_same_gateways || devices.any(|it| nodes.node_named(&it.name).is_some()) {
            return None;
        }
        Some(Line { copies: nodes.copies, membership: nodes.membership, ..self.line.clone() })
    }
}

fn place_of(gateway: &GatewayConfig) -> impl PartialEq {
    let GatewayConfig { name, host, partner_of, lease, points, quiet, .. } = gateway;
    (name, host, partner_of, lease, points, quiet)
}

fn shelf() -> MutexGuard<'static, Shelf> {
    SHELF.lock().expect("nothing panics while it is held")
}

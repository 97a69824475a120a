//! What the fuzz targets share: edits to genuine bytes, and a live line whose messages get them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::iter::repeat_n;
use std::rc::Rc;

use arbitrary::Arbitrary;
use baton_model::{CopyId, GatewayId, NodeId, Takeover};
use baton_sim::{Damage, Detail, Fault, Plane, Setup, World, ms};

/// A change to genuine bytes. Made-up ones would rarely get past a boot id or a stamp.
#[derive(Arbitrary, Clone, Debug)]
pub enum Edit {
    Set {
        at: u16,
        byte: u8,
    },
    /// Replaces the variable-length integer at that place.
    Number {
        at: u16,
        number: Number,
    },
    Splice {
        at: u16,
        removed: u8,
        inserted: Vec<u8>,
    },
    Replace(Vec<u8>),
}

#[derive(Arbitrary, Clone, Debug)]
pub enum Number {
    Small(u8),
    /// At the edge of some width.
    Edge {
        bits: u8,
        below: u8,
    },
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (at, removed, inserted) = match self {
            Self::Set { at, byte } => (*at, 1, vec![*byte]),
            Self::Number { at, number } => {
                let rest = &bytes[usize::from(*at) % bytes.len().max(1)..];
                let length = rest.iter().take_while(|&&byte| byte >= 0x80).count() + 1;
                (*at, length, postcard::to_stdvec(&number.value()).unwrap())
            }
            Self::Splice { at, removed, inserted } => (*at, (*removed).into(), inserted.clone()),
            Self::Replace(all) => (0, bytes.len(), all.clone()),
        };
        let at = usize::from(at) % bytes.len().max(1);
        bytes.splice(at..bytes.len().min(at + removed), inserted);
    }
}

impl Number {
    fn value(&self) -> u64 {
        match *self {
            Self::Small(number) => number.into(),
            Self::Edge { bits, below } => (u64::MAX >> (bits % 64)).saturating_sub(below.into()),
        }
    }
}

/// Something that happens to a line, so that every kind of message comes to be sent.
#[derive(Arbitrary, Debug)]
pub enum Step {
    /// Makes the same edits to many messages in a row, of whatever kinds they are.
    Forge {
        skipped: u8,
        count: u8,
        edits: Vec<Edit>,
    },
    Wait {
        centiseconds: u8,
    },
    Write {
        copy: u8,
    },
    Dose {
        copy: u8,
        number: u8,
    },
    HandOver {
        copy: u8,
    },
    Kill {
        node: u8,
        wipe: bool,
    },
    Grant {
        copy: u8,
        reseed: bool,
    },
    Heal,
}

const MOST_STEPS: usize = 16;

/// Runs the shipped machines through `steps`, forging messages of one plane. Nothing may panic or spin.
pub fn run_line(plane: Plane, fences: bool, steps: Vec<Step>) {
    let takeover = if fences { Takeover::Fence } else { Takeover::Wait };
    let setup = Setup { takeover, encodes: false, ..Setup::default() };
    let mut world = World::new(setup, 0, Detail::Nothing);
    world.run_for(ms(2000));
    let forgeries = Rc::new(RefCell::new(VecDeque::<Vec<Edit>>::new()));
    let queue = forgeries.clone();
    world.forge(move |sent_on, bytes| {
        let edits = (sent_on == plane).then(|| queue.borrow_mut().pop_front()).flatten();
        edits.into_iter().flatten().for_each(|edit| edit.apply(bytes));
    });
    for step in steps.into_iter().take(MOST_STEPS) {
        match step {
            Step::Forge { skipped, count, edits } => {
                let forged = repeat_n(edits, count.into());
                forgeries.borrow_mut().extend(repeat_n(Vec::new(), skipped.into()).chain(forged));
            }
            Step::Wait { centiseconds } => world.run_for(ms(10 * u64::from(centiseconds))),
            Step::Write { copy } => drop(world.write(copy_at(copy), &world.writable_points())),
            Step::Dose { copy, number } => {
                world.dose(copy_at(copy), GatewayId(0), number.into());
            }
            Step::HandOver { copy } => world.hand_over(copy_at(copy), None),
            Step::Kill { node, wipe } => {
                world.inject(Fault::Kill(node_at(node)));
                if wipe {
                    world.damage(node_at(node), Damage::Empty);
                }
            }
            Step::Grant { copy, reseed } => {
                if let Some(terms) = world.petition(copy_at(copy), ms(4000), reseed) {
                    let token = world.grant(terms);
                    world.present(copy_at(copy), token);
                }
            }
            Step::Heal => world.faults().into_iter().for_each(|(fault, _)| world.heal(fault)),
        }
    }
    world.run_for(ms(2000));
}

fn copy_at(position: u8) -> CopyId {
    CopyId(position % 3)
}

fn node_at(position: u8) -> NodeId {
    match position % 5 {
        copy @ ..3 => CopyId(copy).into(),
        gateway => GatewayId(gateway - 3).into(),
    }
}

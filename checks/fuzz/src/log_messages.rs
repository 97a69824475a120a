//! Authentic messages of the log with any content, snapshots included, among three copies with no network between them.
//!
//! A case edits some messages of a write, a recipe, a survivor's table and a restart on an empty disk.

use std::collections::VecDeque;
use std::time::Duration;

use arbitrary::Arbitrary;
use baton_log::disk::MemoryDisk;
use baton_log::{
    Cell, Effect, LONGEST_WAIT, Operation, Options, Register, Replica, Reported, State, Store,
};
use baton_model::{
    BootId, CopyId, LogPosition, Now, Override, OverrideId, OverrideKind, Owner, Roster,
};

use crate::{Edit, case};

const ROSTER: Roster = Roster::of(3, 0);
const REGISTERS: u32 = 120;
const STEP: Duration = Duration::from_millis(50);
/// A lie may set two copies answering each other, which takes no time here.
const MOST_IN_A_STEP: usize = 200;

#[derive(Arbitrary, Debug)]
struct Forgery {
    skipped: u8,
    edit: Edit,
}

/// Runs one case.
pub fn run(bytes: &[u8]) {
    let Some(mut forgeries) = case::<VecDeque<Forgery>>(bytes) else { return };
    let mut now = Now::default();
    let mut copies = [0, 1, 2].map(|copy| start(CopyId(copy), false, now));
    for step in 0..60 {
        let values = |count| Vec::from_iter((0..count).map(|it| (Register(it), 1.0)));
        let write = |count| Operation::Write { values: values(count), conditions: Vec::new() };
        match step {
            2 | 50 => _ = copies[0].submit(now, write(1).into(), now.local + LONGEST_WAIT),
            3 => _ = copies[1].submit(now, write(REGISTERS).into(), now.local + LONGEST_WAIT),
            4 => copies[1].keep(now, 1, survivors_write(), None),
            5 => copies[0].survey(now),
            8 => copies[0] = start(CopyId(0), true, now),
            _ => {}
        }
        exchange(&mut copies, now, &mut forgeries);
        now.local = now.local + STEP;
        for copy in copies.iter_mut() {
            copy.handle_timeout(now);
        }
    }
}

fn survivors_write() -> Vec<Reported> {
    let (id, base) = (OverrideId::default().next(), LogPosition::default());
    let reported = |(name, kind): (&str, _)| {
        Reported::new(name.into(), Override { id, value: 1.0, base, kind })
    };
    [("0", OverrideKind::Stop), ("1", OverrideKind::Setting)].map(reported).into()
}

fn start(copy: CopyId, is_empty: bool, now: Now) -> Replica {
    let (mut disk, owner) = (MemoryDisk::default(), Owner::named("line", "copy", None));
    if !is_empty {
        let cells = (0..REGISTERS).map(|it| (it.to_string(), Cell::default()));
        Store::init(&mut disk, &owner, State::first(ROSTER, cells)).unwrap();
    }
    let (_, recovered) = Store::open(disk, owner, ROSTER).unwrap();
    let options = Options { roster: ROSTER, removes_after: None };
    Replica::new(options, copy, BootId(is_empty.into()), recovered, now)
}

fn exchange(copies: &mut [Replica; 3], now: Now, forgeries: &mut VecDeque<Forgery>) {
    for from in ROSTER.copy_ids().cycle().take(MOST_IN_A_STEP) {
        match copies[from.index()].poll_effect() {
            Some(Effect::Save(_)) => copies[from.index()].handle_saved(now, Ok(())),
            Some(Effect::Send(to, message) | Effect::Carry(to, _, message)) => {
                let mut bytes = postcard::to_stdvec(&message).unwrap();
                match forgeries.pop_front_if(|it| it.skipped == 0) {
                    Some(forgery) => forgery.edit.apply(&mut bytes),
                    None => {
                        for it in forgeries.iter_mut().take(1) {
                            it.skipped -= 1;
                        }
                    }
                }
                if let Ok(message) = postcard::from_bytes(&bytes) {
                    copies[to.index()].handle_message(now, from, message);
                }
            }
            _ => {}
        }
    }
}

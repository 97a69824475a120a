//! How old the writes are that could lift a halt. A holder asks when their dates leave the order in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{Change, Register};
use baton_model::{CopyId, LocalTime, PointId, Stamp};

use super::context::Context;
use crate::message::Part;
use crate::registers::Purpose;
use crate::{Notice, Position, WriteAge};

/// For each such register's last entry: when we first knew of it, and whether that was as its leader.
#[derive(Clone, Debug, Default)]
pub(super) struct Ages(BTreeMap<Register, (Position, LocalTime, bool)>);

impl Ages {
    pub fn note(&mut self, cx: &Context, change: &Change) {
        let can_lift = |it| !cx.halts.is_plain(it) && cx.halts.reckoned_by(it).next().is_some();
        for &(register, _) in &change.values {
            if cx.registers.point(register).is_some_and(can_lift) {
                let age = cx.log.age_of(change);
                let since = cx.now.local - age.unwrap_or_default();
                self.0.insert(register, (change.position, since, age.is_some()));
            }
        }
    }

    /// Puts our driver's question to every copy.
    pub fn ask(&self, cx: &mut Context, asked: Stamp, point: PointId) {
        let Some(register) = cx.registers.of(Purpose::Point(point)) else { return };
        cx.others().for_each(|peer| cx.link.send(peer, Part::WantAge { asked, register }));
        if let Some(age) = self.of(cx, asked, register) {
            tell(cx, cx.me, register, age);
        }
    }

    pub fn answer(&self, cx: &mut Context, to: CopyId, asked: Stamp, register: Register) {
        if let Some(age) = self.of(cx, asked, register) {
            cx.link.send(to, Part::Age { register, age });
        }
    }

    fn of(&self, cx: &Context, asked: Stamp, register: Register) -> Option<WriteAge> {
        let (state, now) = (cx.log.state(), cx.now.local);
        let position = Position::from(state.setting(register)?.position);
        let given =
            state.reckoned(register).iter().find_map(|it| it.age_at(Stamp::new(cx.boot, now)));
        let known = self.0.get(&register).filter(|it| it.0 == position);
        Some(WriteAge {
            asked,
            position,
            age: given.max(known.map(|it| now - it.1)).unwrap_or(Duration::ZERO),
            is_whole: given.is_some() || known.is_some_and(|it| it.2),
        })
    }
}

/// Passes a copy's answer on to our driver.
pub(super) fn tell(cx: &mut Context, from: CopyId, register: Register, age: WriteAge) {
    if let Some(point) = cx.registers.point(register) {
        cx.effects.notify(Notice::Age(from, point, age));
    }
}

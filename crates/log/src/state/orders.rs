//! Clients' orders, the halts that make them void, and what control writes back.
//!
//! The log knows no motors. A request says which of its registers take orders, and whose orders it makes void.
//!
//! See `journal/decisions/control-follows-the-log.md`.

use std::collections::BTreeMap;

use baton_model::{Epoch, Issued, LogPosition, OverrideId, Setting, Writer};
use serde::{Deserialize, Serialize};

use super::halts::Witnesses;
use super::{Change, Refusal, State};
use crate::{Position, Register, Version, View};

/// A reading of the log's own clock. A new leader may set that late, so every time of a later view counts as later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogTime(pub(crate) View, pub(crate) u64);

/// What a write has to do with orders.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// Its client gave it no sooner than [this](crate::Replica::time).
    pub given: LogTime,
    /// The same on the clock of a later leader, if its copy has had to wait for one. The log fills that in.
    pub recounted: Option<LogTime>,
    /// It overlaps a client's halt that is appended up to so many milliseconds after that, and may follow it.
    pub overlap_ms: u32,
    /// The registers whose values are orders.
    pub orders: Vec<Register>,
    /// When it was given, on the clock of each register's gateway. Older disks also have [reckoned](Issued::is_reckoned) dates.
    pub dates: Vec<(Register, Issued)>,
    /// The registers that take no order from before it.
    pub voids: Vec<Register>,
}

/// Values that control uses, and wants saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// Control had taken every write up to here.
    pub seen: Position,
    /// Orders the replies for one register.
    pub number: (Epoch, u64),
    /// Each is saved or passed over by itself.
    pub values: Vec<Replied>,
}

/// One value of a [`Reply`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replied {
    /// Where.
    pub register: Register,
    /// What.
    pub value: f64,
    /// Only on older disks: the serial of its [`Merge`](crate::Merge), if a survivor wrote it.
    pub serial: Option<(u32, u64)>,
    /// If it is a trip: the registers that take no order from before it, and its date on their gateway's clock.
    pub voids: Vec<(Register, Issued)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Orders {
    /// For the registers whose last write was no plain one.
    origins: BTreeMap<Register, Origin>,
    /// The last entries that have made each register's orders void: a client's, and control's with its date.
    halts: BTreeMap<Register, Halt>,
    trips: BTreeMap<Register, (Halt, Issued)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Origin {
    Order(Issued),
    Reply((Epoch, u64)),
    /// Only on older disks: a client's write with several dates.
    Dates(Box<[Issued]>),
    /// What control wrote under a token.
    SurvivorsReply,
    /// Only on older disks: a client's write that could lift a halt, and its date if it is an order.
    Witnessed(Option<Issued>, Box<Witnesses>),
}

impl Origin {
    fn dates(&self) -> &[Issued] {
        match self {
            Self::Order(date) => std::slice::from_ref(date),
            Self::Reply(_) | Self::SurvivorsReply => &[],
            Self::Dates(dates) => dates,
            Self::Witnessed(date, _) => date.as_slice(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Halt {
    pub position: Position,
    pub time: u64,
}

impl Orders {
    pub fn len(&self) -> usize {
        self.origins.len() + self.halts.len() + self.trips.len()
    }

    pub fn note_survivors_reply(&mut self, register: Register) {
        self.origins.insert(register, Origin::SurvivorsReply);
    }

    /// The id of the reply that wrote a register's value, if one did.
    pub fn replied_by(&self, register: Register) -> Option<OverrideId> {
        let &Origin::Reply((epoch, count)) = self.origins.get(&register)? else { return None };
        Some(OverrideId { epoch, count })
    }

    pub fn note_written(&mut self, register: Register) {
        self.origins.remove(&register);
    }
}

impl Halt {
    /// Whether a client has named it or a later version, or its order was `given` no more than so long before.
    pub fn precedes(self, named: Option<Version>, given: LogTime, overlap_ms: u32) -> bool {
        Some(Version::of(self.position)) <= named
            || LogTime(self.position.view, self.time)
                <= LogTime(given.0, given.1.saturating_add(overlap_ms.into()))
    }
}

impl From<Position> for LogPosition {
    fn from(Position { view, index }: Position) -> Self {
        Self { view: view.0, index }
    }
}

impl From<LogPosition> for Position {
    fn from(LogPosition { view, index }: LogPosition) -> Self {
        Self { view: View(view), index }
    }
}

impl State {
    /// A register's value as control takes it, if it has ever been written.
    pub fn setting(&self, register: Register) -> Option<Setting> {
        let cell = self.cell(register).filter(|it| it.version != Version::INITIAL)?;
        Some(Setting {
            value: cell.value,
            is_single: false,
            position: self.written_at(register).position().unwrap_or_default().into(),
            origin: self.saved_override(register).map_or(OverrideId::default(), |it| it.id),
            writer: match self.orders.origins.get(&register) {
                None => Writer::Client(None),
                Some(Origin::Reply(_) | Origin::SurvivorsReply) => Writer::Control,
                Some(dated) => {
                    Writer::Client(dated.dates().iter().copied().find(|it| !it.is_reckoned()))
                }
            },
        })
    }

    /// Writes the values, unless one is an order from before a halt. `named` is the latest version in its conditions.
    pub(super) fn order(
        &mut self,
        values: &[(Register, f64)],
        named: Option<Version>,
        terms: &Terms,
        change: &mut Change,
    ) -> Result<(), Refusal> {
        let mut dates =
            BTreeMap::from_iter(terms.dates.iter().copied().filter(|it| !it.1.is_reckoned()));
        for register in &terms.orders {
            if let Some(halt) = self.orders.halts.get(register) {
                // A copy that was frozen with its clock counts back too little, so what it had counted on must agree.
                let agrees = halt.time <= terms.given.1.saturating_add(terms.overlap_ms.into());
                let recounted = terms.recounted.filter(|it| agrees && it.0 == halt.position.view);
                if !halt.precedes(named, recounted.unwrap_or(terms.given), terms.overlap_ms) {
                    return Err(Refusal::Halted(*register));
                }
            }
            // Control goes by the date, and the order's copy may have missed the gateway's last scans.
            if let Some((&(trip, tripped), date)) =
                self.orders.trips.get(register).zip(dates.get_mut(register))
                && date.precedes(tripped)
            {
                *date = trip
                    .precedes(named, terms.given, 0)
                    .then_some(tripped)
                    .ok_or(Refusal::Halted(*register))?;
            }
        }
        self.write_for_client(values, change);
        let halt = Halt { position: change.position, time: self.time };
        self.orders
            .origins
            .extend(dates.into_iter().map(|(register, date)| (register, Origin::Order(date))));
        self.orders.halts.extend(terms.voids.iter().map(|&register| (register, halt)));
        Ok(())
    }

    /// Control has yet to take a later write of a client's, and will reply again if it must.
    pub(super) fn reply(
        &mut self,
        reply: &Reply,
        replaced: &[(Register, OverrideId)],
        change: &mut Change,
    ) {
        let id = OverrideId { epoch: reply.number.0, count: reply.number.1 };
        for &Replied { register, value, serial, ref voids } in &reply.values {
            let follows = matches!(self.orders.origins.get(&register), Some(&Origin::Reply(last)) if last < reply.number);
            let is_replied = matches!(self.orders.origins.get(&register), Some(Origin::Reply(_)));
            if self.at(register).value == value && is_replied {
                change.unchanged.push((register, value));
                continue;
            }
            let follows = follows || self.yields_to_reply(register, id, replaced);
            if self.written_at(register) > Version::of(reply.seen) && !follows {
                continue;
            }
            self.write(register, value, change);
            self.orders.origins.insert(register, Origin::Reply(reply.number));
            // The survivor's own merge then changes nothing, and its later ones win.
            if let Some(serial) =
                serial.filter(|&it| self.merges.get(&register).is_none_or(|last| last.0 <= it))
            {
                self.merges.insert(register, (serial, Some(Version::of(change.position))));
            }
            let trip = Halt { position: change.position, time: self.time };
            self.orders
                .trips
                .extend(voids.iter().map(|&(register, date)| (register, (trip, date))));
        }
    }
}

//! Copies bring each other their line's latest list of tokens, as they do revisions, but on the point plane.

use std::sync::Arc;

use baton_line::{Courier, CourierEffect};
use baton_model::{CopyId, Gateways, Line, LocalTime, Roster};

use crate::access::TokenLists;
use crate::transport::{Payload, Transport};

pub struct TokenCourier {
    pub courier: Courier,
    lists: Arc<TokenLists>,
    /// The number of the list that it hands out.
    stock: u64,
}

impl TokenCourier {
    pub fn new(line: &Line, me: CopyId, lists: Arc<TokenLists>) -> Self {
        Self { courier: Courier::new(copies_of(line), me.into()), lists, stock: 0 }
    }

    pub fn revise(&mut self, line: &Line) {
        self.courier.handle_roster(copies_of(line));
    }

    /// It needs no timer, since the point thread has a turn at every tick.
    pub fn run(&mut self, now: LocalTime, transport: &mut Transport) {
        if let Some((number, signed)) = self.lists.stock().filter(|it| it.0 != self.stock) {
            self.stock = number;
            self.courier.handle_taken(number, signed);
        }
        self.courier.handle_timeout(now);
        while let Some(effect) = self.courier.poll_effect() {
            match effect {
                CourierEffect::Send(to, parcel) => {
                    transport.send(now, to, &Payload::Tokens(parcel))
                }
                CourierEffect::Offer(signed) => {
                    drop(self.lists.offer(Arc::unwrap_or_clone(signed)))
                }
            }
        }
    }
}

fn copies_of(line: &Line) -> Roster {
    let mut roster = line.roster();
    roster.gateways = Gateways::default();
    roster
}

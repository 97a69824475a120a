//! The messages that one peer is sending us.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::LocalTime;

use super::{GIVE_UP_AFTER, MAX_CARRIED, MAX_MESSAGES, PIECE_BYTES, Piece, Receipt, WINDOW};

/// A message is remembered until its sender must have given up, even on a slow clock.
const REMEMBER_FOR: Duration = GIVE_UP_AFTER.saturating_mul(2);

/// What one peer may make us hold: the largest message, and one that it has replaced.
const MAX_PIECES: usize = 2 * MAX_CARRIED / PIECE_BYTES;

#[derive(Clone, Debug, Default)]
pub(super) struct Incoming {
    messages: BTreeMap<u64, Message>,
    pieces: usize,
    swept_at: LocalTime,
    /// By message, with the sending that each answers.
    owed_receipts: BTreeMap<u64, u64>,
}

/// Once it is whole it keeps no pieces, and only answers repeats.
#[derive(Clone, Debug)]
struct Message {
    count: u32,
    pieces: BTreeMap<u32, Vec<u8>>,
    receipt: Receipt,
    heard: LocalTime,
}

impl Incoming {
    pub fn take(&mut self, now: LocalTime, piece: Piece) -> Option<Vec<u8>> {
        let is_sane = piece.index < piece.count && piece.bytes.len() <= PIECE_BYTES;
        if !is_sane || self.pieces >= MAX_PIECES {
            return None;
        }
        self.make_room_for(piece.message);
        let message = self.messages.entry(piece.message).or_insert_with(|| Message {
            count: piece.count,
            pieces: BTreeMap::new(),
            receipt: Receipt::default(),
            heard: now,
        });
        if piece.count != message.count {
            return None;
        }
        self.owed_receipts.insert(piece.message, piece.sent_us);
        self.pieces += usize::from(message.add(now, piece));
        if !message.is_whole() || message.pieces.is_empty() {
            return None;
        }
        self.pieces -= message.pieces.len();
        Some(std::mem::take(&mut message.pieces).into_values().flatten().collect())
    }

    /// The oldest whole one goes, since it could at worst arrive again. One that is still arriving would
    /// never be whole: its sender repeats no piece that has had a receipt.
    fn make_room_for(&mut self, message: u64) {
        if self.messages.len() < 2 * MAX_MESSAGES || self.messages.contains_key(&message) {
            return;
        }
        let whole = self.messages.iter().find(|(_, it)| it.is_whole());
        let least_alive = || self.messages.iter().min_by_key(|(_, it)| it.heard);
        if let Some((&id, _)) = whole.or_else(least_alive) {
            self.pieces -= self.messages.remove(&id).map_or(0, |gone| gone.pieces.len());
        }
    }

    pub fn owe_receipt(&mut self, message: u64, sent_us: u64) {
        if self.owed_receipts.len() < 2 * MAX_MESSAGES {
            self.owed_receipts.insert(message, sent_us);
        }
    }

    pub fn poll_receipt(&mut self) -> Option<Receipt> {
        let (message, sent_us) = self.owed_receipts.pop_first()?;
        let known = self.messages.get(&message).map(|it| it.receipt.clone());
        Some(Receipt { message, sent_us, ..known.unwrap_or_default() })
    }

    /// Whether a message that is not yet whole has had a piece `within` so long.
    pub fn is_receiving(&self, now: LocalTime, within: Duration) -> bool {
        let flows = |message: &Message| !message.is_whole() && now - message.heard < within;
        self.pieces > 0 && self.messages.values().any(flows)
    }

    /// Forgets old messages, and says whether any is left.
    pub fn expire(&mut self, now: LocalTime) -> bool {
        // A busy link remembers thousands of messages, and has a timeout for each.
        if now - self.swept_at >= REMEMBER_FOR / 20 {
            self.swept_at = now;
            self.messages.retain(|_, message| now - message.heard < REMEMBER_FOR);
            self.pieces = self.messages.values().map(|message| message.pieces.len()).sum();
        }
        !(self.messages.is_empty() && self.owed_receipts.is_empty())
    }
}

impl Message {
    /// Takes a piece, and says whether it is new.
    fn add(&mut self, now: LocalTime, piece: Piece) -> bool {
        let Receipt { first_missing, latest, .. } = &mut self.receipt;
        self.heard = now;
        let is_new = piece.index >= *first_missing && !self.pieces.contains_key(&piece.index);
        if is_new {
            self.pieces.insert(piece.index, piece.bytes);
        }
        while self.pieces.contains_key(first_missing) {
            *first_missing += 1;
        }
        latest.insert(0, piece.index);
        latest.retain(|index| index > first_missing);
        latest.truncate(2 * WINDOW);
        is_new
    }

    fn is_whole(&self) -> bool {
        self.receipt.first_missing == self.count
    }
}

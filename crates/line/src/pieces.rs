//! A scan of many datagrams, on a network that may be losing some.
//!
//! As one message it would be lost with any one of them. So while a command is late it goes in pieces, and
//! if the holder sees some go missing, with spares that make up for them. The holder still takes nothing
//! but a whole scan, just as it was sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_model::{BootId, LocalTime};
use baton_wire::MAX_MESSAGE;
use serde::{Deserialize, Serialize};

use crate::{Message, Scan, erasure};

/// With its name, a piece of so many bytes fills one datagram.
const PIECE: usize = 1_144;
/// A scan of up to so many arrives whole about every other time at 10% loss, and is never cut.
const MOST_UNCUT: usize = 7;
/// There is a spare for every so many pieces. At 10% loss, over nine scans in ten then arrive.
const PIECES_PER_SPARE: u8 = 4;
/// For how long spares are sent after they were last asked for.
const SPARES_FOR: Duration = Duration::from_secs(3);
/// A piece is taken for lost once so many later scans have begun to come.
const OVERTAKEN_BY: usize = 2;
/// The most scans of one gateway that wait for pieces. One more pushes out the oldest.
const MOST_WAITING: usize = 8;

/// One datagram's worth of a scan, or a spare.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    of: Sending,
    nth: u8,
    bytes: Vec<u8>,
}

/// Names one sending of one scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sending {
    boot: BootId,
    serial: u64,
    /// How many pieces it has, without the spares.
    count: u8,
}

impl Sending {
    fn spares(self) -> u8 {
        self.count.div_ceil(PIECES_PER_SPARE)
    }
}

/// The sending end.
#[derive(Debug, Default)]
pub(crate) struct Cutter {
    serial: u64,
    spares_until: LocalTime,
}

impl Cutter {
    /// A copy has seen pieces go missing.
    pub fn want_spares(&mut self, now: LocalTime) {
        self.spares_until = now + SPARES_FOR;
    }

    /// The messages that carry this scan. Behind a queue, spares would only lengthen it.
    pub fn cut(&mut self, now: LocalTime, scan: Scan, is_queued: bool) -> Vec<Message> {
        let has_spares = now < self.spares_until && !is_queued;
        let is_wary = has_spares || scan.report.complaint.is_some();
        let encoded = is_wary.then(|| postcard::to_stdvec(&scan).expect("our types encode"));
        let is_large = |bytes: &Vec<u8>| bytes.len() > MOST_UNCUT * PIECE;
        let Some(bytes) = encoded.filter(is_large) else { return vec![Message::Scan(scan)] };
        self.serial += 1;
        let pieces = pieces(scan.sample.taken.boot(), self.serial, &bytes, has_spares);
        pieces.into_iter().map(Message::ScanPiece).collect()
    }

    /// The messages that carry a starting gateway's [`Message::Inputs`]. No command shows whether those
    /// arrive, so large ones are always cut.
    pub fn cut_inputs(&mut self, now: LocalTime, boot: BootId, inputs: Message) -> Vec<Message> {
        let bytes = postcard::to_stdvec(&inputs).expect("our types encode");
        if bytes.len() <= MOST_UNCUT * PIECE {
            return vec![inputs];
        }
        self.serial += 1;
        let pieces = pieces(boot, self.serial, &bytes, now < self.spares_until);
        pieces.into_iter().map(Message::InputsPiece).collect()
    }
}

fn pieces(boot: BootId, serial: u64, bytes: &[u8], has_spares: bool) -> Vec<Piece> {
    let mut pieces = Vec::from_iter(bytes.chunks(PIECE).map(Vec::from));
    let count = u8::try_from(pieces.len()).expect("a file allows no scan that long");
    let of = Sending { boot, serial, count };
    let numbers = (count..count + of.spares()).filter(|_| has_spares);
    pieces.extend(Vec::from_iter(numbers.map(|nth| erasure::spare(nth, &pieces))));
    pieces.into_iter().zip(0..).map(|(bytes, nth)| Piece { of, nth, bytes }).collect()
}

/// The receiving end, for one gateway.
#[derive(Clone, Debug, Default)]
pub struct Gatherer {
    waiting: VecDeque<Gathered>,
    wants_spares: bool,
}

#[derive(Clone, Debug)]
struct Gathered {
    of: Sending,
    /// The numbers of all that has come.
    seen: BTreeSet<u8>,
    /// Their bytes, until they are enough.
    pieces: BTreeMap<u8, Vec<u8>>,
}

impl Gatherer {
    /// Takes a piece, and returns the scan that it completes.
    pub fn take(&mut self, piece: Piece) -> Option<Scan> {
        postcard::from_bytes(&self.add(piece)?).ok()
    }

    /// The same for a starting gateway's inputs.
    pub fn take_inputs(&mut self, piece: Piece) -> Option<Message> {
        let message = postcard::from_bytes(&self.add(piece)?).ok();
        message.filter(|message| matches!(message, Message::Inputs { .. }))
    }

    /// Whether, since this was last asked, a scan has lost pieces, and no more than spares make up for.
    pub(crate) fn poll_want(&mut self) -> bool {
        std::mem::take(&mut self.wants_spares)
    }

    fn add(&mut self, Piece { of, nth, mut bytes }: Piece) -> Option<Vec<u8>> {
        if usize::from(of.count) > MAX_MESSAGE.div_ceil(PIECE) {
            return None;
        }
        let at = self.waiting.iter().position(|it| it.of == of).unwrap_or_else(|| self.begin(of));
        let Gathered { seen, pieces, .. } = &mut self.waiting[at];
        if !seen.insert(nth) || seen.len() > usize::from(of.count) {
            return None;
        }
        bytes.resize(PIECE, 0);
        pieces.insert(nth, bytes);
        (seen.len() == usize::from(of.count))
            .then(|| erasure::restore(of.count, std::mem::take(pieces)))
    }

    fn begin(&mut self, of: Sending) -> usize {
        if let Some(Gathered { of, seen, .. }) = self.waiting.iter().nth_back(OVERTAKEN_BY - 1) {
            let lost = of.count - seen.range(..of.count).count() as u8;
            self.wants_spares |= (1..=of.spares()).contains(&lost);
        }
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(Gathered { of, seen: BTreeSet::new(), pieces: BTreeMap::new() });
        self.waiting.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u64) -> impl Iterator<Item = u64> {
        let next = |it: &u64| Some(it.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
        std::iter::successors(Some(seed), next).skip(2).map(|it| it >> 32)
    }

    #[test]
    fn any_pieces_that_are_enough_make_up_the_scan_exactly_once_and_fewer_never_do() {
        let mut gatherer = Gatherer::default();
        for count in MOST_UNCUT..=MAX_MESSAGE.div_ceil(PIECE) {
            let mut noise = noise(count as u64);
            let bytes = Vec::from_iter(noise.by_ref().map(|it| it as u8).take(count * PIECE - 9));
            let mut pieces = pieces(BootId(1), count as u64, &bytes, true);
            let bytes = [bytes, vec![0; 9]].concat();
            match count % 3 {
                0 => pieces.reverse(),
                _ => pieces.sort_by_cached_key(|_| noise.next()),
            }
            for (piece, nth) in pieces.into_iter().zip(1..) {
                let expected = (nth == count).then_some(&bytes);
                assert!(gatherer.add(piece).as_ref() == expected, "{nth} of {count}");
            }
        }
    }

    #[test]
    fn the_pieces_of_two_scans_or_two_lives_never_mix() {
        let scans = [(1, 1, 7), (1, 2, 8), (2, 1, 9)]
            .map(|(boot, serial, byte)| pieces(BootId(boot), serial, &[byte; 8 * PIECE], true));
        let mut gatherer = Gatherer::default();
        let in_turn = (2..10).flat_map(|nth| scans.iter().map(move |scan| scan[nth].clone()));
        let gathered = Vec::from_iter(in_turn.filter_map(|piece| gatherer.add(piece)));
        assert!(gathered == [7, 8, 9].map(|byte| vec![byte; 8 * PIECE]));
    }

    #[test]
    fn pieces_of_any_number_and_length_crash_nobody_and_take_bounded_room() {
        let (mut gatherer, mut noise) = (Gatherer::default(), noise(0));
        let mut below = |limit: u64| noise.next().unwrap() % limit;
        for serial in 0..200 {
            let count = [0, 1, 2, 3, 9, 129, 130, 255][below(8) as usize];
            let of = Sending { boot: BootId(below(2)), serial: serial % 12, count };
            for _ in 0..below(40) {
                let bytes = vec![below(256) as u8; below(3 * PIECE as u64) as usize];
                gatherer.take(Piece { of, nth: below(256) as u8, bytes });
            }
            let held = gatherer.waiting.iter().flat_map(|it| it.pieces.values());
            assert!(held.map(Vec::len).sum::<usize>() <= MOST_WAITING * MAX_MESSAGE);
        }
    }

    #[test]
    fn spares_are_wanted_only_where_they_would_help() {
        let wants = |lost| {
            let mut gatherer = Gatherer::default();
            let scans = (0..3).map(|serial| pieces(BootId(1), serial, &[7; 12 * PIECE], false));
            scans.flat_map(|scan| scan.into_iter().skip(lost)).for_each(|it| _ = gatherer.add(it));
            gatherer.poll_want()
        };
        assert_eq!([0, 1, 3, 4].map(wants), [false, true, true, false]);
    }

    #[test]
    fn a_piece_fits_in_a_datagram() {
        let piece = pieces(BootId(u64::MAX), u64::MAX, &vec![0; MAX_MESSAGE], true).pop().unwrap();
        let seal = 28;
        let size = postcard::to_stdvec(&Message::ScanPiece(piece)).unwrap().len();
        assert!(size + seal <= baton_wire::MAX_DATAGRAM, "{size} bytes");
    }
}

//! Reads the alarm journal of a line that once kept it in the log: a ring of numbers in the registers `JOURNAL.*`, and
//! a ledger with the words of its newest entries. Nothing writes either any more.

use std::collections::BTreeMap;

use baton_api::Record;
use baton_model::{Alarm, AlarmChange, BookLine, Line, Priority, Wording, fingerprint_of_bytes};
use serde::Deserialize;

use super::journal::{ALARMS, record_of};

const SLOTS: u32 = 500;
/// The value of a register that has held no entry.
const BLANK: f64 = 1.0;

/// Each line of the ledger has a list of these.
#[derive(Deserialize)]
struct Worded {
    sequence: u64,
    unix_ms: Option<u64>,
    state: u8,
    name: String,
    text: String,
    priority: Priority,
}

/// `registers` has the values of points that the line no longer has, by name.
pub fn records<'a>(
    line: &Line,
    registers: &BTreeMap<String, f64>,
    ledger: impl Iterator<Item = &'a BookLine>,
) -> Vec<Record> {
    let mut changes =
        BTreeMap::from_iter((1..=SLOTS).filter_map(|slot| in_ring(line, registers, slot)));
    let entries =
        ledger.flat_map(|it| postcard::from_bytes::<Vec<Worded>>(&it.body).unwrap_or_default());
    for Worded { sequence, unix_ms, state, name, text, priority } in entries {
        let wording = Wording { name, text, priority, unit: String::new() };
        let worded = change(wording, state, unix_ms);
        let known = changes.entry((sequence, unix_ms)).or_insert_with(|| worded.clone());
        known.wording = worded.wording;
    }
    let record = |((sequence, unix_ms), change): ((u64, Option<u64>), AlarmChange)| {
        record_of(ALARMS, sequence, unix_ms.unwrap_or(0), &change)
    };
    changes.into_iter().map(record).collect()
}

/// An entry with its number and time. Its event has 52 bits, from the top: a one, the state in 3, the force in 1, the
/// alarm's position in 15 and the value in 32. The oldest entries have no hash of their alarm's tag.
fn in_ring(
    line: &Line,
    registers: &BTreeMap<String, f64>,
    slot: u32,
) -> Option<((u64, Option<u64>), AlarmChange)> {
    let number = |family: &str| {
        let value = *registers.get(&format!("JOURNAL.{family}{slot:03}"))?;
        (value > BLANK).then_some(value as u64)
    };
    let event = number("EVENT")?;
    if event >> 51 != 1 {
        return None;
    }
    let alarm = match number("ALARM") {
        Some(hash) => line.alarms.iter().find(|alarm| hash_of(alarm) == hash),
        None => line.alarms.get((event >> 32) as usize & 0x7fff),
    };
    // The unit of that time is not known.
    let wording = alarm.map_or_else(removed, |alarm| Wording::of(alarm, &alarm.text, ""));
    let unix_ms = number("TIME");
    let change = AlarmChange {
        value: Some(f32::from_bits(event as u32)),
        is_forced: event >> 47 & 1 == 1,
        ..change(wording, (event >> 48) as u8 & 0b111, unix_ms)
    };
    // The first entry's number looks like a blank.
    Some(((number("SEQ").unwrap_or(1), unix_ms), change))
}

fn hash_of(alarm: &Alarm) -> u64 {
    1 << 52 | fingerprint_of_bytes(alarm.name.as_bytes()) >> 12
}

fn removed() -> Wording {
    let text = "An alarm that the line's file no longer has".into();
    Wording { name: "(removed)".into(), text, priority: Priority::Low, unit: String::new() }
}

fn change(wording: Wording, state: u8, unix_ms: Option<u64>) -> AlarmChange {
    let wording = wording.into();
    AlarmChange {
        wording,
        state,
        unix_ms,
        value: None,
        words: None,
        is_forced: false,
        is_found: false,
        is_at_rest: false,
        after_entry: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_ring_and_its_ledger_are_read_whole() {
        let mut line = baton_model::example(3);
        line.alarms.clear();
        let event = (1_u64 << 51 | 1 << 48 | 1 << 47 | u64::from(95.5_f32.to_bits())) as f64;
        let mut registers = BTreeMap::new();
        for (slot, sequence) in [("002", 1.0), ("003", 2.0)] {
            for (family, value) in
                [("SEQ", sequence), ("TIME", 70.0), ("EVENT", event), ("ALARM", 9e15)]
            {
                registers.insert(format!("JOURNAL.{family}{slot}"), value);
            }
        }
        let body = [1, 2, 1, 70, 1, 2, b'H', b'I', 3, b'H', b'o', b't', 2].into();
        let found = records(&line, &registers, [BookLine { number: 1, unix_ms: 0, body }].iter());
        let told = Vec::from_iter(found.iter().map(|it| (it.place(), &*it.subject, it.priority)));
        let [low, high] = [Priority::Low, Priority::High].map(Some);
        assert_eq!(
            told,
            [((70, "journal", 1), "(removed)", low), ((70, "journal", 2), "HI", high)]
        );
        let detail = found[1].alarm.as_ref().unwrap();
        assert_eq!(
            (&*found[1].text, detail.value, detail.forced),
            ("cleared: Hot", Some(95.5), true)
        );
    }
}

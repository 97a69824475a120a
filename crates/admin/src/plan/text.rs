//! A plan in words. What many tags have in common is said once.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use baton_control::Reset;

use super::{Change, Doubt, Fate, Leaving, Move, Plan, Value, Verb};

/// Any more like tags than this are counted. The JSON has them all.
const MOST_TAGS: usize = 6;
const MOST_FAMILIES: usize = 8;
/// Every revision carries the last hundred summaries, so they need a bound. Only dozens of unlike changes reach it.
const LONGEST_SUMMARY: usize = 2_000;

impl fmt::Display for Plan {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            ("Changes", self.changes.iter().map(change).collect()),
            ("Steps, each a revision", self.steps.clone()),
            ("Memory that is reset", together(self.resets.iter().map(reset))),
            ("Values", together(self.values.iter().map(value))),
            ("Addresses that leave the map", self.leaving.iter().map(leaving).collect()),
            ("Outputs that would move", together(self.moves.iter().map(movement))),
            ("To check yourself", together(self.doubts.iter().map(doubt))),
        ];
        for (heading, rows) in parts.iter().filter(|(_, rows)| !rows.is_empty()) {
            write!(out, "{heading}:\n  {}\n\n", rows.join("\n  "))?;
        }
        out.write_str(match (&*self.changes, &*self.moves) {
            ([], []) if self.steps.is_empty() => "Nothing changes.",
            (_, []) => "On the present readings, no output is seen to move.",
            _ => "The moves are those of the first cycles, on the present readings.",
        })
    }
}

impl Plan {
    /// Its changes in one line, for the list of revisions. Removals come first, since the file no longer shows them.
    pub fn summary(&self) -> String {
        let mut changes = Vec::from_iter(&self.changes);
        changes.sort_by_key(|it| it.verb != Verb::Removed);
        let all = Vec::from_iter(changes.into_iter().map(change)).join("; ");
        let count: usize = self.changes.iter().map(|it| it.tags.len()).sum();
        match all.floor_char_boundary(LONGEST_SUMMARY) {
            0 => "Only comments or layout".into(),
            end if end < all.len() => format!("{}... ({count} changes in all)", &all[..end]),
            _ => all,
        }
    }
}

fn change(Change { verb, kind, tags, keys, .. }: &Change) -> String {
    let colon = if keys.is_empty() { "" } else { ": " };
    format!("{verb:?} {kind} {}{colon}{}", some_of(tags), keys.join(", "))
}

fn reset(reset: &Reset) -> (&String, String) {
    match reset {
        Reset::Controller(tag) => (tag, "the controller starts again from its output".into()),
        Reset::Filter(tag) => (tag, "the dead time or lag starts again from its input".into()),
        Reset::Variable(tag) => (tag, "has another type, and takes its initial value".into()),
        Reset::Block(tag) => (tag, "moves to another gateway, and starts afresh".into()),
    }
}

fn value(Value { point, now, fate, units }: &Value) -> (&String, String) {
    let shown = |value: &f64, side: usize| match units {
        Some(units) => format!("{value} {}", units[side]).trim_end().to_owned(),
        None => value.to_string(),
    };
    let (now, then) = (shown(now, 0), |value| shown(value, 1));
    let words = match fate {
        Fate::Takes(file) | Fate::Revised(file) => {
            format!("{now} becomes the file's {}", then(file))
        }
        Fate::Overrides(file) => format!("stays {now}, although the file says {}", then(file)),
        Fate::Settled(value) => format!("{now} no longer fits, and becomes {}", then(value)),
        Fate::Keeps(value) => format!("{now} IS NOT CONVERTED, and becomes {}", then(value)),
    };
    (point, words)
}

fn leaving(Leaving { device, address, actuator, safe }: &Leaving) -> String {
    let end = safe.map_or("STAYS AS IT IS, for the actuator that takes it over".into(), |it| {
        format!("first goes to {it}%")
    });
    format!("{device} {address} ({actuator}): {end}")
}

fn movement(Move { actuator, from, to }: &Move) -> (&String, String) {
    (actuator, format!("{} -> {to:.0}%", from.map_or("new".into(), |it| format!("{it:.0}%"))))
}

fn doubt(doubt: &Doubt) -> (&String, String) {
    match doubt {
        Doubt::Reading(tag) => (tag, "control will act on a reading that is not known yet".into()),
        Doubt::Program(tag, targets) if targets.is_empty() => {
            (tag, "may compute other values".into())
        }
        Doubt::Program(tag, targets) => {
            (tag, format!("may act otherwise on [{}]", targets.join(", ")))
        }
        Doubt::OldRecipe(tag) => {
            (tag, "its batch finishes on the recipe that it began with, and the next gets the new one".into())
        }
        Doubt::UnknownBatch(tag) => (
            tag,
            "what it is making is not known; if a batch needs its phases as they were, it can then only be stopped or aborted".into(),
        ),
        Doubt::Unfound(tag) => (tag, "goes on from what is found at its new address".into()),
        Doubt::NoState(gateway) => {
            (gateway, "the state of its blocks is not known, so other outputs may move".into())
        }
        Doubt::Unconverted(tag, [was, now]) => (
            tag,
            format!(
                "any value that a stopped or absent copy has in `{was}` IS NOT CONVERTED, and will count in `{now}`"
            ),
        ),
        Doubt::LostTrip(tag) => {
            (tag, "is tripped or locked out, which no motor of another tag inherits".into())
        }
        Doubt::Unstarted(tag) => {
            (tag, "is not started by a revision: unless found running, it stops or trips".into())
        }
        Doubt::RenumberedTrip(tag) => {
            (tag, "stays tripped, but `.TRIP` no longer names the cause".into())
        }
    }
}

/// One row for each thing that is said.
fn together<'a>(all: impl Iterator<Item = (&'a String, String)>) -> Vec<String> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for (tag, words) in all {
        rows.entry(words).or_default().push(tag.clone());
    }
    let mut rows =
        Vec::from_iter(rows.iter().map(|(words, tags)| format!("{}: {words}", some_of(tags))));
    rows.sort();
    rows
}

/// One tag of many units is given by its first and last. If that leaves too many, so are all that differ only in digits.
fn some_of(tags: &[String]) -> String {
    let blank = |text: &str| text.replace(|it: char| it.is_ascii_digit(), "0");
    let mut families = grouped(tags, |tag| {
        tag.split_once('-').map_or(tag.into(), |(unit, own)| blank(unit) + own)
    });
    if families.len() > MOST_FAMILIES {
        families = grouped(tags, blank);
    }
    let each = families.values().map(|all| match all[..] {
        [first, .., last] if all.len() > MOST_TAGS => format!("{first} ... {last} ({})", all.len()),
        _ => all.join(", "),
    });
    Vec::from_iter(each).join(", ")
}

fn grouped(tags: &[String], family: impl Fn(&str) -> String) -> BTreeMap<String, Vec<&str>> {
    let mut families = BTreeMap::<_, Vec<&str>>::new();
    for tag in BTreeSet::from_iter(tags) {
        families.entry(family(tag)).or_default().push(tag);
    }
    families
}

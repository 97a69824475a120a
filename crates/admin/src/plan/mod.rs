//! What a new revision would do to a running line, for an engineer to read before it happens.
//!
//! It is a pure function of the two configurations and of the values that the line has now.

mod describe;
mod settings;
mod shadow;
#[cfg(test)]
mod tests;
mod text;
mod variables;

use std::collections::{BTreeMap, BTreeSet};

use baton_control::controller_shape;
use baton_model::{ConfigError, Contents, Line};
use serde::Serialize;

use self::describe::{Description, Fields, describe};
pub use self::settings::{Outcome, Setting};
pub use self::shadow::Move;

/// The difference between two configurations of a line, and what would come of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Plan {
    /// What is added, changed and removed.
    pub changes: Vec<Change>,
    /// Why it cannot be done while the line runs, each with its remedy. If there are any, nothing is done.
    pub obstacles: Vec<String>,
    /// What control will forget.
    pub resets: Vec<Reset>,
    /// The written points whose value or span the file changes.
    pub settings: Vec<Setting>,
    /// Written points that an earlier revision had. Each has again whatever was last saved for it.
    pub returning: Vec<String>,
    /// The outputs that would move in the first cycle, and would not without the revision.
    pub moves: Vec<Move>,
    /// Sensors that control will read, and that have no value yet. The moves take them as bad.
    pub unmeasured: Vec<String>,
}

/// One change, made alike to one or more things.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Change {
    /// What kind of things they are.
    pub kind: Kind,
    /// What is done to them.
    pub verb: Verb,
    /// Their tags.
    pub names: Vec<String>,
    /// The keys that differ. What is added or removed shows none.
    pub fields: Vec<Field>,
}

/// The things that a line's file describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "these are the file's own words")]
pub enum Kind {
    Line,
    Timing,
    Copy,
    Gateway,
    Device,
    Point,
    Sensor,
    Actuator,
    Loop,
    Motor,
    Calculation,
    Program,
    Phase,
    Recipe,
    Alarm,
    Graphic,
}

/// What is done to a thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it")]
pub enum Verb {
    Add,
    Change,
    Remove,
}

/// One key of the file, with its old and its new value. `None` is a key that is left out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Field {
    pub key: String,
    pub from: Option<String>,
    pub to: Option<String>,
}

/// Blocks that lose some of their memory.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Reset {
    /// Their tags.
    pub names: Vec<String>,
    /// What becomes of each.
    pub what: &'static str,
}

/// The values that a line has now, by name.
pub type Live = BTreeMap<String, Value>;

/// What a point holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Value {
    /// The number.
    pub number: f64,
    /// Whether it is a written point that somebody has written, so that it no longer follows the file.
    pub is_saved: bool,
}

impl Plan {
    /// All that can be said without the line's values.
    pub fn between(old: &Line, new: &Line) -> Self {
        let changes = changes(&describe(old, new), &describe(new, old));
        let mut obstacles: Vec<_> =
            moved_outputs(old, new).into_iter().chain(fixed_timing(old, new)).collect();
        if old.name != new.name {
            obstacles = vec![format!("the file is for {}, and not for {}", new.name, old.name)];
        }
        let mut resets: Vec<_> =
            changes.iter().filter_map(Change::reset).chain(variables::resets(old, new)).collect();
        match numbered(old, new) {
            Ok(numbered) => resets.extend(restarted_loops(old, &numbered)),
            Err(error) if obstacles.is_empty() => obstacles.push(error.to_string()),
            Err(_) => {}
        }
        let returning = settings::returning(old, new);
        Self { changes, obstacles, resets, returning, ..Self::default() }
    }

    /// The points of the running line that [`Self::with_values`] needs.
    pub fn points_to_read<'a>(&self, old: &'a Line, new: &'a Line) -> Vec<&'a str> {
        let mut names: BTreeSet<_> = settings::changed(old, new).map(|(it, _)| it.name).collect();
        if self.touches_control() {
            let used = [old, new].into_iter().flat_map(shadow::points_used);
            names.extend(used.filter(|name| old.catalog.find(name).is_some()));
        }
        names.into_iter().collect()
    }

    /// Adds what depends on the line's values.
    #[must_use]
    pub fn with_values(mut self, old: &Line, new: &Line, live: &Live) -> Self {
        self.settings = settings::outcomes(old, new, live);
        if self.touches_control()
            && self.obstacles.is_empty()
            && let Ok(numbered) = numbered(old, new)
        {
            self.moves = shadow::moves(old, &numbered, live);
            self.unmeasured = shadow::unmeasured(old, new);
        }
        self
    }

    /// Fails, in one message, if anything stands in the way.
    pub fn ensure_possible(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.obstacles.is_empty(), "{}", self.obstacles.join("\n  and "));
        Ok(())
    }

    /// The names of the things of one kind to which this is done.
    pub fn names(&self, verb: Verb, kind: Kind) -> impl Iterator<Item = &str> {
        let alike = self.changes.iter().filter(move |it| (it.verb, it.kind) == (verb, kind));
        alike.flat_map(|change| change.names.iter().map(String::as_str))
    }

    fn touches_control(&self) -> bool {
        self.changes.iter().any(|change| change.kind >= Kind::Point)
    }
}

impl Change {
    fn reset(&self) -> Option<Reset> {
        let what = match (self.verb, self.kind) {
            (Verb::Add, Kind::Loop | Kind::Motor) => "starts from where its actuator stands",
            (Verb::Change, Kind::Motor) if self.fields.iter().any(|it| it.key != "command") => {
                "starts its timers again"
            }
            (Verb::Change, Kind::Alarm)
                if self.fields.iter().any(|it| ["when", "unless"].contains(&&*it.key)) =>
            {
                "starts its delays again"
            }
            (Verb::Remove, Kind::Loop | Kind::Motor) => {
                "leaves its actuator, if that stays, where it stands"
            }
            (Verb::Add, Kind::Program) => "starts from its initial values",
            (Verb::Change, Kind::Program) if self.fields.iter().any(|it| it.key == "gateway") => {
                "starts again from its initial values"
            }
            (Verb::Remove, Kind::Program) => {
                "leaves its actuators, if those stay, where they stand"
            }
            (Verb::Change, Kind::Recipe)
                if self.fields.iter().any(|it| it.key.starts_with("step")) =>
            {
                "holds a batch of it that is running"
            }
            (Verb::Change, Kind::Phase)
                if self
                    .fields
                    .iter()
                    .any(|it| ["gateway", "inputs and outputs"].contains(&&*it.key)) =>
            {
                "holds a running batch whose recipe uses it"
            }
            (Verb::Remove, Kind::Phase | Kind::Recipe) => {
                "holds a running batch that uses it, which may then have to be aborted"
            }
            (Verb::Remove, Kind::Actuator) => "goes to its safe state, and is not written again",
            (Verb::Remove, Kind::Alarm) => "is forgotten, even if nobody has acknowledged it",
            _ => return None,
        };
        Some(Reset { names: self.names.clone(), what })
    }
}

/// `new` as the revision after `old`, so that an id means the same in both.
fn numbered(old: &Line, new: &Line) -> Result<Line, ConfigError> {
    let files = new.revision.contents()?.files;
    Line::draft(Contents::LINE_FILE, &Contents { files, ..old.next() })
}

fn restarted_loops(old: &Line, new: &Line) -> Option<Reset> {
    let shapes: BTreeMap<_, _> =
        old.loops.iter().map(|it| (&it.name, controller_shape(old, it))).collect();
    let restarted = new
        .loops
        .iter()
        .filter(|it| shapes.get(&it.name).is_some_and(|&shape| shape != controller_shape(new, it)));
    let names: Vec<_> = restarted.map(|block| block.name.clone()).collect();
    let what = "starts its controller again, from where its actuator stands";
    (!names.is_empty()).then_some(Reset { names, what })
}

/// Things that change alike make one change, so that an edit to twenty units reads as one.
fn changes(old: &Description, new: &Description) -> Vec<Change> {
    let mut alike = BTreeMap::<_, Vec<String>>::new();
    for thing @ (kind, name) in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
        let (verb, fields) = match (old.get(thing), new.get(thing)) {
            (Some(old), Some(new)) if old == new => continue,
            (Some(old), Some(new)) => (Verb::Change, differences(old, new)),
            (None, _) => (Verb::Add, Vec::new()),
            (_, None) => (Verb::Remove, Vec::new()),
        };
        alike.entry((*kind, verb, fields)).or_default().push(name.clone());
    }
    let change = |((kind, verb, fields), names)| Change { kind, verb, names, fields };
    alike.into_iter().map(change).collect()
}

fn differences(old: &Fields, new: &Fields) -> Vec<Field> {
    let keys: BTreeSet<_> = old.keys().chain(new.keys()).collect();
    let field = |key: &String| Field {
        key: key.clone(),
        from: old.get(key).cloned(),
        to: new.get(key).cloned(),
    };
    keys.into_iter().map(field).filter(|field| field.from != field.to).collect()
}

/// Nodes change revision at different moments, and two that differed in these would disagree on when a lease ends.
fn fixed_timing(old: &Line, new: &Line) -> Option<String> {
    let [before, after] = [old, new].map(|line| describe::timing(line, &line.timing.fixed()));
    let keys: Vec<_> = differences(&before, &after).into_iter().map(|field| field.key).collect();
    (!keys.is_empty()).then(|| {
        format!(
            "{} cannot change while the line runs, because its nodes must all count alike; put it back, or \
             choose a time when the line is shut down, and use `baton apply --stopped`",
            keys.join(" and ")
        )
    })
}

fn moved_outputs(old: &Line, new: &Line) -> Option<String> {
    let names: Vec<_> = new.taken_from(old).into_iter().map(|(name, _)| name.to_owned()).collect();
    (!names.is_empty()).then(|| {
        format!(
            "{} would move to another gateway, and for a moment both could write; apply one revision \
             that removes what moves, and then another that adds it",
            text::some_of(&names)
        )
    })
}

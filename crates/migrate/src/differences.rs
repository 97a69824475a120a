//! What an edited file changes, beside one that this release may be unable to read as a line.
//!
//! `baton apply` plans a change from two lines, and knows what is saved. Here there are only texts. So whatever could
//! lose something, or give a saved number another meaning, is refused, and the rest is shown.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use baton_log::{State, Version};
use baton_model::{Entries, Line, Sources, Usage, entries};
use toml::Value;

use crate::variables::{self, Dropped};

/// This release asks for their logic to be moved or deleted.
const REWRITTEN_KINDS: [&str; 2] = ["phase", "recipe"];

/// A line's file, and its programs.
pub type Files<'a> = (&'a str, &'a Sources);

/// The keys of one entry, each with its value as TOML.
pub type Keys = BTreeMap<String, String>;

/// An edit that the texts allow.
#[derive(Debug, Default)]
pub struct Differences {
    /// For a person, one to a line.
    pub shown: Vec<String>,
    dropped: Vec<Dropped>,
    /// The recipes' parameters that get another amount. Only a running line can give that to the next batch.
    revised: Vec<String>,
}

impl Differences {
    /// Refuses it if the edited `line` would not go by a value that is saved in `state`. Returns what more there is to show.
    pub fn against(&self, line: &Line, state: &State) -> Result<Vec<String>> {
        let (mut shown, mut refused) = (Vec::new(), Vec::new());
        for (name, register) in state.names().filter(|_| !self.shown.is_empty()) {
            let saved = state.cell(register).filter(|it| it.version != Version::INITIAL);
            let Some(value) = saved.map(|it| it.value) else { continue };
            let point = line.catalog.find(name);
            if let Some(it) = self.dropped.iter().find(|it| it.has_input(name, point.is_some())) {
                let words = format!("drops the saved value {name} = {value}");
                if it.is_of_a_phase { &mut shown } else { &mut refused }.push(words);
            } else if let Some(point) = point.filter(|&it| line.catalog.usage(it) == Usage::Setting)
                && let Err(misfit) = line.catalog.domain(point).admit(value)
            {
                refused.push(format!("has no room for the saved {name} = {value}, which {misfit}"));
            } else if let Some(point) = point.filter(|_| self.revised.iter().any(|it| it == name))
                && line.catalog.initial(point) != value
            {
                refused.push(format!("would leave the next batch the saved {name} = {value}"));
            }
        }
        refused.extend(self.dropped.iter().filter_map(|it| it.loses_retained(line, state)));
        refuse(&refused).map(|()| shown)
    }
}

pub fn differences((old_text, old_sources): Files, (text, sources): Files) -> Result<Differences> {
    let (old, new) = (with_parameters(entries(old_text)), with_parameters(entries(text)));
    let (mut shown, mut refused, mut dropped) = (Vec::new(), Vec::new(), Vec::new());
    let mut revised = Vec::new();
    for (entry @ (kind, tag), was) in &old {
        let (name, is_rewritten) = (format!("{kind} {tag}"), REWRITTEN_KINDS.contains(&&**kind));
        let name = name.trim_end();
        let source_of = |keys, all: &Sources| {
            let texts = files_of(keys).into_iter().filter_map(|file| all.get(&file).cloned());
            Vec::from_iter(texts).join("\n")
        };
        let source = source_of(was, old_sources);
        let edited = new.get(entry).map(|now| source_of(now, sources)).unwrap_or_default();
        if source != edited {
            refused.extend(variables::renumbered(&source, &edited));
            dropped.push(Dropped::between(tag, kind == "phase", &source, &edited));
        }
        let Some(now) = new.get(entry) else {
            if kind == "phase" { &mut shown } else { &mut refused }.push(format!("removes {name}"));
            continue;
        };
        if kind == "parameter" && was.get("initial") != now.get("initial") {
            revised.push(tag.to_string());
        }
        for (key, before) in was.iter() {
            match now.get(key) {
                Some(after) if after == before => {}
                Some(after) if key == "unit" && before != "\"\"" => {
                    refused.push(format!("changes the unit of {name} from {before} to {after}"));
                }
                Some(after) if key == "interlocks" && has_moved(before, after) => {
                    refused.push(format!("reorders or shortens the interlocks of {name}"));
                }
                Some(after) => shown.push(format!("changes {name}: {key} {before} -> {after}")),
                None if is_rewritten => shown.push(format!("removes `{key}` from {name}")),
                None => refused.push(format!("removes `{key}` from {name}")),
            }
        }
        for (key, value) in now.iter().filter(|(key, _)| !was.contains_key(*key)) {
            shown.push(format!("gives {name} {key} = {value}"));
        }
    }
    for (kind, tag) in new.keys().filter(|entry| !old.contains_key(entry)) {
        shown.push(format!("adds {kind} {tag}"));
    }
    for (file, source) in sources {
        if old_sources.get(file).is_some_and(|was| was != source) {
            shown.push(format!("changes {file}"));
        }
    }
    refused.dedup();
    refuse(&refused).map(|()| Differences { shown, dropped, revised })
}

fn refuse(reasons: &[String]) -> Result<()> {
    ensure!(
        reasons.is_empty(),
        "the edit {}. Nothing was changed. Begin from the file that the line runs, and make only the \
         edits that this release asks for. Apply any other after the migration, or before it with \
         the old release",
        reasons.join(", and ")
    );
    Ok(())
}

/// The files of all the programs and phases in a line's file.
pub fn sources_named_in(text: &str) -> impl Iterator<Item = String> {
    entries(text).into_values().flat_map(|keys| files_of(&keys))
}

/// A program's own file, and then its libraries.
fn files_of(keys: &Keys) -> Vec<String> {
    let own = keys.get("file").map(|file| format!("[{file}]"));
    let all = own.iter().chain(keys.get("libraries")).flat_map(|list| items(list));
    all.filter_map(|it| it.as_str().map(String::from)).collect()
}

fn items(list: &str) -> Vec<Value> {
    list.parse::<Value>().ok().and_then(|it| it.as_array().cloned()).unwrap_or_default()
}

/// A standing trip names its interlock by its place.
fn has_moved(old: &str, new: &str) -> bool {
    let (old, new) = (items(old), items(new));
    new.len() < old.len() || old.iter().zip(&new).any(|(was, now)| was != now && new.contains(was))
}

/// Makes each parameter of a recipe an entry of its own, since it is a point.
fn with_parameters(mut all: Entries) -> Entries {
    let mut parameters = Entries::new();
    for ((_, recipe), keys) in all.iter_mut().filter(|((kind, _), _)| kind == "recipe") {
        let Some(list) = std::rc::Rc::make_mut(keys).remove("parameters") else { continue };
        for parameter in items(&list).iter().filter_map(Value::as_table) {
            let name = parameter.get("name").and_then(Value::as_str).unwrap_or_default();
            let keys = parameter.iter().map(|(key, value)| (key.clone(), value.to_string()));
            let entry = ("parameter".into(), format!("{recipe}.{name}"));
            parameters.insert(entry, BTreeMap::from_iter(keys).into());
        }
    }
    all.extend(parameters);
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = "name = 'bar'
        [history]
        [[unit]]
        name = 'T{1..2}'
        gateways = ['g1']
        points = [{ name = 'SP', span = [0, 100], unit = 'degF' }, { name = 'WAIT', span = [0, 9] }]
        motors = [{ actuator = 'PUMP', interlocks = ['PT > 8'] }]
        phases = [{ name = 'FILL', file = 'p.st' }]
        recipes = [{ name = 'GLUE', parameters = [{ name = 'Water', unit = 'kg' }] }]";
    const PROGRAM: &str = "TYPE Feed : (Water, Acid); Odd : (A := 1, B := 0, C); END_TYPE";

    fn after(from: &str, to: &str) -> Result<Vec<String>> {
        let sources = |text: &str| Sources::from([("p.st".into(), text.into())]);
        let edited = (FILE.replace(from, to), sources(&PROGRAM.replace(from, to)));
        differences((FILE, &sources(PROGRAM)), (&edited.0, &edited.1)).map(|it| it.shown)
    }

    #[test]
    fn whatever_loses_something_or_gives_a_number_another_meaning_is_refused() {
        for (from, to, words) in [
            ("degF", "degC", r#"the unit of point T2-SP from "degF" to "degC""#),
            (", unit = 'degF'", "", "removes `unit` from point T1-SP"),
            ("'kg'", "'t'", "the unit of parameter T1-GLUE.Water"),
            ("'Water'", "'Aqua'", "removes parameter T1-GLUE.Water"),
            (", interlocks = ['PT > 8']", "", "removes `interlocks` from motor T1-PUMP"),
            ("'PT > 8'", "'PT < 1', 'PT > 8'", "reorders or shortens the interlocks"),
            ("[history]", "", "removes `history` from line"),
            ("{1..2}", "1", "removes unit T2"),
            ("(Water, Acid)", "(Acid, Water)", "takes the number 1 from FEED#ACID"),
        ] {
            let error = after(from, to).unwrap_err().to_string();
            assert!(error.contains(words), "{words}: {error}");
        }
    }

    const RUNNING: &str = "name = 'bar'
        copy = [{ name = 'a', address = '127.0.0.1' }, { name = 'b', address = '127.0.0.2' }, { name = 'c', address = '127.0.0.3' }]
        gateway = [{ name = 'g1', address = '127.0.0.4', simulate = true }]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        points = [{ name = 'SP', span = [0, 100] }]
        actuators = [{ name = 'V', safe = 0 }]
        programs = [{ name = 'P', file = 'p.st' }]
        phases = [{ name = 'FILL', file = 'f.st' }]
        recipes = [{ name = 'R', steps = [{ name = 'FILL', with = { Amount = 'Kg' } }], parameters = [{ name = 'Kg', span = [0, 500], initial = 120 }] }]";
    const PHASE: &str = "PROGRAM FILL VAR_INPUT Amount : REAL; END_VAR Done := TRUE; END_PROGRAM";
    const SOURCE: &str = "TYPE Feed : (Water, Acid); END_TYPE PROGRAM P
        VAR_INPUT Steam : REAL; Unwritten : REAL; Choice : Feed; END_VAR
        VAR RETAIN Count : DINT; END_VAR VAR Plain : DINT; END_VAR END_PROGRAM";

    /// `T-P.Gone` left the line by an earlier edit.
    fn with_saved_values(edits: &[(&str, &str)]) -> Result<Vec<String>> {
        let edit =
            |text: &str| edits.iter().fold(text.to_owned(), |all, it| all.replace(it.0, it.1));
        let (text, sources) =
            (edit(RUNNING), [(edit("p.st"), edit(SOURCE)), ("f.st".into(), PHASE.into())].into());
        let line = Line::parse_with("", &text, &sources).unwrap();
        let cell = baton_log::Cell { version: Version(0, 0, 0, 1), value: 20.0 };
        let saved = ["T-SP", "T-P.Steam", "T-P.Gone", "T-R.Kg"].map(|name| (name.into(), cell));
        let origin = (0, baton_control::Origin::Own);
        let retained = baton_control::RetainedValues::default();
        let retained = retained.restored(&line.programs[0], origin, &BTreeMap::new(), 0).unwrap();
        let state = State::first(line.roster(), saved).with_books(&[retained]);
        let old = [("p.st".into(), SOURCE.into()), ("f.st".into(), PHASE.into())].into();
        differences((RUNNING, &old), (&text, &sources))?.against(&line, &state)
    }

    #[test]
    fn an_edit_that_would_not_go_by_a_saved_value_is_refused_under_any_files_name() {
        for (edit, words) in [
            (("Steam", "Opening"), "drops the saved value T-P.Steam = 20"),
            (("Steam", "STEAM"), "drops the saved value T-P.Steam = 20"),
            (("Steam : REAL", "Steam : TIME"), "drops the saved value T-P.Steam = 20"),
            (("Count", "Total"), "drops the retained value of T-P.COUNT"),
            (("(Water, Acid)", "(Acid, Water)"), "takes the number 1 from FEED#ACID"),
            (("[0, 100]", "[0, 10]"), "has no room for the saved T-SP = 20"),
            (("initial = 120", "initial = 60"), "the next batch the saved T-R.Kg = 20"),
        ] {
            for edits in [&[edit][..], &[edit, ("p.st", "q.st")]] {
                let error = with_saved_values(edits).unwrap_err().to_string();
                assert!(error.contains(words), "{words}: {error}");
            }
        }
        with_saved_values(&[("Unwritten", "Other"), ("Plain", "Simple"), ("p.st", "q.st")])
            .unwrap();
        with_saved_values(&[("initial = 120", "initial = 20")]).unwrap();
    }

    #[test]
    fn what_this_release_asks_for_is_shown() {
        for (from, to, words) in [
            ("[0, 9]", "[0, 9], unit = 'ms'", r#"gives point T1-WAIT unit = "ms""#),
            ("PT > 8", "PT > 9", "changes motor T1-PUMP: interlocks"),
            ("'FILL'", "'HOLD'", "adds phase T1-HOLD"),
            ("B := 0, C", "B := 0, C := 2", "changes p.st"),
        ] {
            let shown = after(from, to).unwrap();
            assert!(shown.iter().any(|line| line.starts_with(words)), "{words}: {shown:?}");
        }
        assert_eq!(after("[0, 100]", "[0.0, 100.0]").unwrap(), [""; 0]);
    }
}

//! What an edited file changes, beside one that this release may be unable to read as a line.
//!
//! `baton apply` plans a change from two lines, and knows what is saved. Here there are only texts. So whatever could
//! lose something, or give a saved number another meaning, is refused, and the rest is shown.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use baton_model::{Entries, Sources, entries};
use toml::{Table, Value};

/// This release asks for their logic to be moved or deleted.
const REWRITTEN_KINDS: [&str; 2] = ["phase", "recipe"];

/// A line's file, and its programs.
pub type Files<'a> = (&'a str, &'a Sources);

/// For a person, one to a line.
pub fn differences((old_text, old_sources): Files, (text, sources): Files) -> Result<Vec<String>> {
    let (old, new) = (with_parameters(entries(old_text)), with_parameters(entries(text)));
    let (mut shown, mut refused) = (Vec::new(), Vec::new());
    for (entry @ (kind, tag), was) in &old {
        let (name, is_rewritten) = (format!("{kind} {tag}"), REWRITTEN_KINDS.contains(&&**kind));
        let name = name.trim_end();
        let Some(now) = new.get(entry) else {
            if kind == "phase" { &mut shown } else { &mut refused }.push(format!("removes {name}"));
            continue;
        };
        for (key, before) in was.iter() {
            match now.get(key) {
                Some(after) if after == before => {}
                Some(after) if key == "unit" && before != "\"\"" => {
                    refused.push(format!("changes the unit of {name} from {before} to {after}"));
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
            refused.extend(renumbered(&old_sources[file], source));
        }
    }
    if !refused.is_empty() {
        bail!(
            "it {}. Nothing was changed. Begin from the file that the line runs, and make only the \
             edits that this release asks for. Apply any other before or after the migration",
            refused.join(", and ")
        );
    }
    Ok(shown)
}

/// Makes each parameter of a recipe an entry of its own, since it is a point.
fn with_parameters(mut all: Entries) -> Entries {
    let mut parameters = Entries::new();
    for ((_, recipe), keys) in all.iter_mut().filter(|((kind, _), _)| kind == "recipe") {
        let Some(list) = std::rc::Rc::make_mut(keys).remove("parameters") else { continue };
        let table = format!("list = {list}").parse::<Table>().unwrap_or_default();
        let list = table.get("list").and_then(Value::as_array).into_iter().flatten();
        for parameter in list.filter_map(Value::as_table) {
            let name = parameter.get("name").and_then(Value::as_str).unwrap_or_default();
            let keys = parameter.iter().map(|(key, value)| (key.clone(), value.to_string()));
            let entry = ("parameter".into(), format!("{recipe}.{name}"));
            parameters.insert(entry, BTreeMap::from_iter(keys).into());
        }
    }
    all.extend(parameters);
    all
}

/// A saved choice is a number. Of two members that shared one, this release asks for one to move.
fn renumbered(old: &str, new: &str) -> Vec<String> {
    let (old, new) = (baton_logic::enumerations_in(old), baton_logic::enumerations_in(new));
    let mut changes = Vec::new();
    for (name, was) in &old {
        let Some(now) = new.get(name) else { continue };
        for (member, &number) in was {
            let is_shared = was.values().filter(|&&other| other == number).count() > 1;
            if now.get(member) != Some(&number) && !is_shared {
                changes.push(format!("takes the number {number} from {name}#{member}"));
            }
        }
    }
    changes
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
        differences((FILE, &sources(PROGRAM)), (&edited.0, &edited.1))
    }

    #[test]
    fn whatever_loses_something_or_gives_a_number_another_meaning_is_refused() {
        for (from, to, words) in [
            ("degF", "degC", r#"the unit of point T2-SP from "degF" to "degC""#),
            (", unit = 'degF'", "", "removes `unit` from point T1-SP"),
            ("'kg'", "'t'", "the unit of parameter T1-GLUE.Water"),
            ("'Water'", "'Aqua'", "removes parameter T1-GLUE.Water"),
            (", interlocks = ['PT > 8']", "", "removes `interlocks` from motor T1-PUMP"),
            ("[history]", "", "removes `history` from line"),
            ("{1..2}", "1", "removes unit T2"),
            ("(Water, Acid)", "(Acid, Water)", "takes the number 1 from FEED#ACID"),
        ] {
            let error = after(from, to).unwrap_err().to_string();
            assert!(error.contains(words), "{words}: {error}");
        }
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

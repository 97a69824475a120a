//! The edits that an engineer makes to a generated line's file.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use baton_audit::Name;
use toml::{Table, Value};

/// The names that copies can have: as many as a line can have at once, in the midst of a change.
pub const COPY_NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// Units that only these edits make have names that begin so.
const OURS: &str = "EDIT";

/// A unit with one of everything, which every other revision has.
const TANK: &str = r#"
    points = [{ name = "NOTE{1..9}", span = [0, 100] }]
    sensors = [{ name = "TT", span = [0, 100], simulate = { start = 50, lag_s = 4, gains = { TV = 1 } } }]
    actuators = [{ name = "TV", safe = 0, rest = 50 }]
    loops = [{ name = "TIC", pv = "TT", actuator = "TV", setpoint = 52, gain = 1, integral_s = 4 }]
    alarms = [{ name = "TAH", when = "TT > 90", text = "The tank is hot" }]
"#;

/// A line's file, being edited.
pub struct Draft(Table);

impl Draft {
    pub fn of(text: &str) -> Result<Self> {
        Ok(Self(text.parse()?))
    }

    pub fn text(&self) -> String {
        self.0.to_string()
    }

    /// Changes a loop and an alarm in every train. Where devices are simulated, it also adds or removes a
    /// unit behind each gateway, and gives each an actuator that stands at `mark`. Those are returned.
    pub fn revise_blocks(&mut self, is_odd: bool, mark: f32) -> Result<BTreeMap<Name, f32>> {
        let is_simulated = !self.0.contains_key("modbus");
        let units = tables(&mut self.0, "unit")?;
        units.retain(|unit| !name_of(unit).starts_with(OURS));
        let trains = units.last_mut().and_then(Value::as_table_mut).context("it has no units")?;
        let (gain, deadband) = if is_odd { (0.62, 4.5) } else { (0.6, 4.0) };
        set(trains, "loops", "FIC302", [("gain", gain.into())])?;
        let limits = vec![Value::from(0), Value::from(if is_odd { 99 } else { 100 })];
        set(trains, "loops", "FIC402", [("output_limits", limits.into())])?;
        set(trains, "alarms", "FAL101", [("deadband", deadband.into())])?;
        let gateways = trains["gateways"].clone();
        let count = gateways.as_array().map_or(0, Vec::len);
        if !is_simulated {
            return Ok(BTreeMap::new());
        }

        let marker = format!(
            r#"actuators = [{{ name = "MARK", safe = 0, actions = true, rest = {mark} }}]"#
        );
        let bodies = [("M", &*marker)].into_iter().chain(is_odd.then_some(("T", TANK)));
        for (letter, body) in bodies {
            let mut unit: Table = body.parse()?;
            unit.insert("name".into(), format!("{OURS}{letter}{{01..{count:02}}}").into());
            unit.insert("gateways".into(), gateways.clone());
            // In front, where it moves every other actuator to another position.
            units.insert(0, unit.into());
        }
        Ok((1..=count).map(|number| (format!("{OURS}M{number:02}-MARK").into(), mark)).collect())
    }

    pub fn copies(&mut self) -> Result<Vec<String>> {
        Ok(tables(&mut self.0, "copy")?.iter().map(|copy| name_of(copy).to_owned()).collect())
    }

    pub fn remove_copy(&mut self, name: &str) -> Result<()> {
        tables(&mut self.0, "copy").map(|copies| copies.retain(|copy| name_of(copy) != name))
    }

    /// Adds a copy at these addresses, or moves it there.
    pub fn place_copy(&mut self, name: &str, addresses: &[Ipv4Addr]) -> Result<()> {
        self.remove_copy(name)?;
        let addresses: Vec<_> = addresses.iter().map(Ipv4Addr::to_string).collect();
        let address = match &addresses[..] {
            [one] => Value::from(&**one),
            _ => addresses.into(),
        };
        let copy = Table::from_iter([("name".into(), name.into()), ("address".into(), address)]);
        tables(&mut self.0, "copy").map(|copies| copies.push(copy.into()))
    }
}

fn tables<'a>(table: &'a mut Table, key: &str) -> Result<&'a mut Vec<Value>> {
    table.get_mut(key).and_then(Value::as_array_mut).with_context(|| format!("it has no {key}"))
}

fn name_of(table: &Value) -> &str {
    table.get("name").and_then(Value::as_str).unwrap_or_default()
}

fn set<const N: usize>(
    unit: &mut Table,
    list: &str,
    name: &str,
    keys: [(&str, Value); N],
) -> Result<()> {
    let block = tables(unit, list)?.iter_mut().find(|block| name_of(block) == name);
    let block = block.and_then(Value::as_table_mut).with_context(|| format!("it has no {name}"))?;
    block.extend(keys.map(|(key, value)| (key.to_owned(), value)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use baton_admin::plan::Plan;
    use baton_model::Line;

    use super::*;

    #[test]
    fn each_edit_changes_blocks_and_adds_or_removes_one_of_everything() {
        let mut draft = Draft::of(&baton_plant::generate(&Default::default())).unwrap();
        let mut edit = |is_odd, mark| {
            let marks = draft.revise_blocks(is_odd, mark).unwrap();
            let line = Line::parse("line.toml", &draft.text()).unwrap();
            assert!(marks.len() == 4 && marks.keys().all(|it| line.actuator_named(it).is_some()));
            line
        };
        let lines = [edit(false, 1.0), edit(true, 2.0), edit(false, 3.0)];
        for (pair, verb) in lines.windows(2).zip(["add", "remove"]) {
            let plan = Plan::between(&pair[0], &pair[1]);
            let summary = plan.summary().join("\n");
            for kind in ["point", "sensor", "actuator", "loop", "alarm"] {
                assert!(summary.contains(&format!("{verb} {kind} EDITT01")), "{summary}");
            }
            assert!(plan.obstacles.is_empty() && summary.contains("change loop R01-FIC302"));
        }
    }
}

//! A plan in words.

use std::fmt::{self, Display, Formatter};

use super::{Change, Field, Kind, Move, Outcome, Plan, Setting, Verb};

/// More names than this are shown by the first two, the last and their number.
const MOST_NAMES: usize = 4;
/// A longer list of rows is cut short. The plan in JSON has them all.
const MOST_ROWS: usize = 40;

impl Plan {
    /// What is added, changed and removed, a line for each: what a revision says of itself.
    pub fn summary(&self) -> Vec<String> {
        cut_short(self.changes.iter().map(Change::to_string))
    }

    fn settings_that(&self, outcome: Outcome, say: fn(&Setting) -> String) -> Vec<String> {
        let alike = self.settings.iter().filter(|setting| setting.outcome == outcome);
        cut_short(alike.map(|setting| format!("{} {}", setting.point, say(setting))))
    }
}

impl Display for Plan {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.changes.is_empty() {
            return write!(f, "Nothing that the line does would change.");
        }
        let resets = self.resets.iter().map(|it| format!("{}: {}", some_of(&it.names), it.what));
        let wins = |it: &Setting| format!("stays {}, although the file says {}", it.now, it.file);
        let limited =
            |it: &Setting| format!("is saved as {}, and will count as {}", it.now, it.then);
        let follows = |it: &Setting| format!("goes from {} to {}", it.now, it.then);
        let one_row =
            |names: &[String]| Vec::from_iter((!names.is_empty()).then(|| some_of(names)));
        let parts = [
            ("Changes", self.summary()),
            ("State that is reset", cut_short(resets)),
            (
                "Saved values that win over the file",
                self.settings_that(Outcome::SavedValueWins, wins),
            ),
            ("Saved values outside their new span", self.settings_that(Outcome::Limited, limited)),
            (
                "Values that nobody has written follow the file",
                self.settings_that(Outcome::FollowsFile, follows),
            ),
            (
                "Points that return, with any value that was saved before they went",
                one_row(&self.returning),
            ),
            ("New sensors, which count as bad in what follows", one_row(&self.unmeasured)),
            ("Outputs that would move at once", cut_short(self.moves.iter().map(Move::to_string))),
        ];
        let parts = parts.iter().filter(|(_, rows)| !rows.is_empty());
        let parts: Vec<_> =
            parts.map(|(title, rows)| format!("{title}:\n  {}", rows.join("\n  "))).collect();
        write!(f, "{}", parts.join("\n"))?;
        if self.moves.is_empty() && self.obstacles.is_empty() {
            write!(f, "\nNo output would move at once.")?;
        }
        Ok(())
    }
}

impl Display for Change {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let verb = match self.verb {
            Verb::Add => "add",
            Verb::Change => "change",
            Verb::Remove => "remove",
        };
        let kind = format!("{:?}", self.kind).to_lowercase();
        match self.kind {
            Kind::Line | Kind::Timing => write!(f, "{verb} the {kind}")?,
            _ => write!(f, "{verb} {kind} {}", some_of(&self.names))?,
        }
        let fields = cut_short(self.fields.iter().map(Field::to_string));
        if fields.is_empty() { Ok(()) } else { write!(f, ": {}", fields.join("; ")) }
    }
}

impl Display for Field {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [from, to] = [&self.from, &self.to].map(|value| value.as_deref().unwrap_or("none"));
        write!(f, "{} {from} → {to}", self.key)
    }
}

impl Display for Move {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let from = self.from.map_or("new".into(), |from| format!("{from:.1}%"));
        write!(f, "{} {from} → {:.1}%", self.actuator, self.to)
    }
}

pub fn some_of(names: &[String]) -> String {
    match names {
        [first, second, .., last] if names.len() > MOST_NAMES => {
            format!("{first}, {second} … {last} ({} in all)", names.len())
        }
        few => few.join(", "),
    }
}

fn cut_short(mut rows: impl Iterator<Item = String>) -> Vec<String> {
    let mut shown: Vec<_> = rows.by_ref().take(MOST_ROWS).collect();
    shown
        .extend(Some(rows.count()).filter(|&more| more > 0).map(|more| format!("and {more} more")));
    shown
}

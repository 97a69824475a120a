//! Many lines from one template.
//!
//! A template is a line's file in which `${key}` stands for a value that a list gives for each line. No
//! value has a line break, so a mistake in the result is on the same line of the template.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use rayon::prelude::*;
use serde::Deserialize;
use toml::{Spanned, Value};

use super::error::{Checked, ConfigError, Mistake, require};
use super::file::Name;
use super::slips;
use crate::{Line, read_text};

const MOST_LINES: usize = 2_000;

type Values = BTreeMap<Name, Spanned<Value>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    template: Name,
    #[serde(default)]
    defaults: Values,
    line: Vec<Spanned<Values>>,
}

/// A template, as each text and the key that follows it, and the text at its end.
struct Template<'a>(Vec<(&'a str, &'a str)>, &'a str);

impl Line {
    /// The lines of the file at `path`, each with its own file's text: one, or all of a list that names a template.
    pub fn load_all(path: &Path) -> Result<Vec<(String, Self)>, ConfigError> {
        let text = read_text(path)?;
        let is_list = |it: toml::Table| {
            it.contains_key("template") || it.contains_key("line") && !it.contains_key("unit")
        };
        if text.parse().is_ok_and(is_list) {
            return load_list(path, &text);
        }
        Line::parse_at(path, &text).map(|line| vec![(text, line)])
    }
}

fn load_list(path: &Path, text: &str) -> Result<Vec<(String, Line)>, ConfigError> {
    let in_list = |mistake: Mistake| mistake.locate(&path.display().to_string(), text);
    let list: List = toml::from_str(text).map_err(|error| in_list(slips::explain(text, error)))?;
    let path = path.with_file_name(list.template.get_ref());
    let source = read_text(&path).map_err(|error| match error {
        ConfigError::Unreadable { error, .. } => {
            let problem = format!("cannot read `{}`: {error}", list.template);
            in_list(Mistake::at(
                &list.template,
                problem,
                "write its path from the folder of this file",
            ))
        }
        other => other,
    })?;
    let template =
        Template::parse(&source).map_err(|it| it.locate(&path.display().to_string(), &source))?;
    let line = |(name, text): (String, String)| match Line::parse_at(&path, &text) {
        Ok(line) => Ok((text, line)),
        Err(ConfigError::Invalid { mut mistakes, has_more }) => {
            for it in mistakes.iter_mut().filter(|it| Path::new(&it.file) == path) {
                it.problem.insert_str(0, &format!("for {name}: "));
            }
            Err(ConfigError::Invalid { mistakes, has_more })
        }
        Err(other) => Err(other),
    };
    // All are checked side by side, and the first mistake in the list's order is told.
    let lines: Vec<_> =
        list.fill(text, &template).map_err(in_list)?.into_par_iter().map(line).collect();
    lines.into_iter().collect()
}

impl List {
    /// Each line's name and text. `source` is the list's own.
    fn fill(
        &self,
        source: &str,
        Template(parts, end): &Template<'_>,
    ) -> Checked<Vec<(String, String)>> {
        let (file, count) = (&self.template, self.line.len());
        require!(
            (1..=MOST_LINES).contains(&count),
            file,
            "the list has {count} lines",
            "give it 1 to {MOST_LINES}"
        );
        let keys = BTreeSet::from_iter(parts.iter().map(|&(_, key)| key));
        // A misspelt key would otherwise leave its line with the default.
        for key in self.defaults.keys().chain(self.line.iter().flat_map(|it| it.get_ref().keys())) {
            let is_used = keys.contains(key.get_ref().as_str());
            require!(
                is_used,
                key,
                "{file} has no `${{{key}}}`",
                "correct this key, or use it there"
            );
        }
        let line = |own: &Spanned<Values>| {
            let mut text = String::new();
            for (before, key) in parts {
                text.extend([*before, &self.value(source, own, key)?]);
            }
            Ok((self.value(source, own, "name")?, text + end))
        };
        self.line.iter().map(line).collect()
    }

    fn value(&self, source: &str, own: &Spanned<Values>, key: &str) -> Checked<String> {
        let Some((key, value)) =
            own.get_ref().get_key_value(key).or(self.defaults.get_key_value(key))
        else {
            return Err(Mistake::at(
                own,
                format!("this line has no `{key}`"),
                "add it here, or under [defaults]",
            ));
        };
        let text = match value.get_ref() {
            Value::String(text) => text.clone(),
            // In an address, 1.10 is not 1.1.
            Value::Float(_) => source[value.span()].into(),
            other => other.to_string(),
        };
        let ends_a_string = value.get_ref().is_str() && text.contains(['"', '\\']);
        require!(
            !ends_a_string && !text.contains(char::is_control),
            key,
            "`{key}` has a double quote, a backslash or a line break",
            "write it without"
        );
        Ok(text)
    }
}

impl<'a> Template<'a> {
    /// A line that is only a comment is left as it is.
    fn parse(text: &'a str) -> Checked<Self> {
        let is_key = |key: &&str| {
            !key.is_empty()
                && key.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        };
        let (mut parts, mut done) = (Vec::new(), 0);
        for (at, opening) in text.match_indices("${") {
            if text[..at]
                .rsplit(['\n', '\r'])
                .next()
                .is_some_and(|it| it.trim_start().starts_with('#'))
            {
                continue;
            }
            let key = text[at + opening.len()..].split_once('}').map(|it| it.0).filter(is_key);
            let remedy = "write a key of letters, digits, `-` and `_`, as in ${net}";
            let key = key.ok_or_else(|| Mistake::new(at, "this `${` names no value", remedy))?;
            parts.push((&text[done..at], key));
            done = at + "${}".len() + key.len();
        }
        Ok(Self(parts, &text[done..]))
    }
}

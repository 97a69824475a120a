//! The other files that a line's file names.

use std::path::{Component, Path};

use super::error::{Checked, ConfigError, Mistake, require};
use super::file::{self, Name};
use super::programs;
use crate::Sources;

/// What it is called, and how its files' names end.
type Format = (&'static str, &'static str);
pub const STRUCTURED_TEXT: Format = ("Structured Text", ".st");
pub const SVG: Format = ("SVG", ".svg");

/// Every node compiles every source as it starts.
const MOST_SOURCE_BYTES: usize = 4 << 20;

/// Gives the text of a file, by its path from the line's.
pub type Reader<'a> = &'a dyn Fn(&str) -> Result<String, ConfigError>;

pub fn read_all(file: &file::File, read: Reader<'_>) -> Checked<Sources> {
    let mut sources = Sources::new();
    let programs =
        programs::tables(file).flat_map(|it| it.0.paths()).map(|it| (it, STRUCTURED_TEXT));
    let graphics = file.unit.iter().filter_map(|it| Some((it.graphic.as_ref()?, SVG)));
    for (path, format) in programs.chain(graphics) {
        let key = key_of(path, format)?;
        let text = read(&key).map_err(|error| match error {
            ConfigError::Unreadable { error, .. } => {
                let remedy = "write its path from the folder of this file";
                Mistake::at(path, format!("cannot read `{path}`: {error}"), remedy)
            }
            other => Mistake::Elsewhere(other),
        })?;
        require!(
            text.len() <= MOST_SOURCE_BYTES,
            path,
            "`{path}` is too long",
            "keep it to {MOST_SOURCE_BYTES} bytes"
        );
        sources.insert(key, with_plain_endings(&text));
    }
    Ok(sources)
}

/// Whether reading them all again would give the same.
pub fn are_still(sources: &Sources, read: Reader<'_>) -> bool {
    sources.iter().all(|(key, known)| {
        read(key).is_ok_and(|it| it.len() <= MOST_SOURCE_BYTES && with_plain_endings(&it) == *known)
    })
}

/// Hosts whose copies differ only in this must still agree.
fn with_plain_endings(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

/// Sources are written out again beside a plant's keys, so none may lie elsewhere or pass for one of those.
pub fn key_of(path: &Name, (format, ending): Format) -> Checked<String> {
    let parts = Path::new(path.get_ref()).components().filter(|&part| part != Component::CurDir);
    let names = parts.map(|it| if let Component::Normal(name) = it { name.to_str() } else { None });
    let key = names.collect::<Option<Vec<_>>>().unwrap_or_default().join("/");
    require!(
        !key.is_empty(),
        path,
        "`{path}` is not in or below the folder of this file",
        "move it there, or link it"
    );
    require!(
        key.to_ascii_lowercase().ends_with(ending),
        path,
        "`{path}` is not named as {format}",
        "end its name with {ending}"
    );
    Ok(key)
}

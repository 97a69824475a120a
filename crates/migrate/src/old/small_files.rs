//! The text of a ceiling, a fence or a gateway's `positions`. Each begins with a word that names its writer.

use baton_model::{Copies, Epoch, Foreign, Line, NodeId};

use super::Writer;

/// A copy's ceiling or a gateway's fence.
pub struct EpochText(pub Epoch);

/// What a gateway remembered of the copies' files.
#[derive(Clone, Debug, Default)]
pub struct PositionsText {
    /// How far each had come.
    pub each: Vec<u64>,
    /// The copies of which it had forgotten nothing.
    pub witnessed: Copies,
    /// The latest reseed that any had heard of.
    pub reseed: u32,
}

impl EpochText {
    /// Gives `None` unless an earlier release wrote it.
    pub fn parse(text: &str, line: &Line, node: NodeId) -> Result<Option<Self>, Foreign> {
        let parts = || {
            let (word, epoch) = text.split_once(' ')?;
            Some((writer_in(word)?, Epoch(epoch.parse().ok()?)))
        };
        parts().map(|(writer, epoch)| writer.check(line, node).map(|()| Self(epoch))).transpose()
    }
}

impl PositionsText {
    /// Gives `None` unless an earlier release wrote it.
    pub fn parse(text: &str, line: &Line, node: NodeId) -> Result<Option<Self>, Foreign> {
        let writer = match text.split(' ').next().filter(|word| word.contains('/')) {
            Some(word) => writer_in(word),
            // The first releases began with the positions.
            None => Some(Writer::named(&line.name, line.name_of(node))),
        };
        let Some(writer) = writer else { return Ok(None) };
        writer.check(line, node)?;
        let number_of = |name: &str| {
            let mut entries = text.split(' ').filter_map(|it| it.split_once(['=', '~', ':']));
            entries.find(|it| it.0 == name).and_then(|it| it.1.parse().ok()).unwrap_or(0)
        };
        let each = line.copies.iter().map(|copy| number_of(&copy.name)).collect();
        let is_witnessed =
            |&copy: &_| format!(" {text}").contains(&format!(" {}=", line.name_of(copy)));
        let witnessed = line.roster().copy_ids().filter(is_witnessed).collect();
        Ok(Some(Self { each, witnessed, reseed: number_of("reseed") as u32 }))
    }
}

/// A text of format 4 in today's, which differs only in that number.
pub fn relabelled(text: &str) -> Option<String> {
    let word = text.split(' ').next()?;
    word.contains("/format-4/").then(|| text.replacen("/format-4/", "/format-5/", 1))
}

fn writer_in(word: &str) -> Option<Writer> {
    match word.split('/').collect::<Vec<_>>()[..] {
        [line, node] => Some(Writer::named(line, node)),
        [line, node, "format-2" | "format-3", identity, copies, gateways] => Some(Writer {
            // A line with no identity had a dash.
            identity: identity.to_owned().try_into().ok(),
            members: Some((copies.into(), gateways.into())),
            ..Writer::named(line, node)
        }),
        _ => None,
    }
}

//! The line's own records. A request's note is entered by the entry that carries it out, so no saved change lacks
//! its record, and the old values in that are exactly those which it replaced.

use baton_model::{Append, BookLine};
use serde::{Deserialize, Serialize};

use super::{Change, Refusal, State};
use crate::{Operation, Register, Request, Version};

/// Room for the line of any program's write, so that none is moved as it grows.
const USUAL_LINE: usize = 256;

/// The books that the line's records fill. Disks hold these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ledger {
    /// What people have asked for.
    Changes,
    /// The writes of programs, which would soon push those out.
    Bulk,
    /// The system's own alarms.
    Alarms,
    /// By epoch.
    Takeovers,
    /// By revision.
    Revisions,
    /// Each line is the whole table of forces.
    Forces,
    /// Each line has the entries of a write to the ring of process alarms, with the words that the ring lacks.
    Journal,
    /// The book of [`Self::Changes`], with the room that it has while its lines wait for an archive.
    WaitingChanges,
    /// The same for [`Self::Journal`].
    WaitingJournal,
    /// The [mark](Self::mark) of the changes.
    ArchivedChanges,
    /// That of the journal.
    ArchivedJournal,
}

/// What a request is to be recorded with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// Where.
    pub ledger: Ledger,
    /// As in a [`BookLine`].
    pub unix_ms: u64,
    /// The beginning of its line. For a write, a [`Replacement`] follows.
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
    /// A line for each of these other books, whose number is the entry's index. It names who gave a batch an order, or labels its start.
    /// The last of each is in use, so control is told of it.
    pub signatures: Vec<(String, String)>,
}

/// What a write changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// The version that it gave.
    pub version: Version,
    /// Each register, with its listed or saved value before, if it had one, and after. Those that changed come first.
    pub values: Vec<(Register, Option<f64>, f64)>,
    /// How many more it wrote.
    pub more: usize,
}

impl Ledger {
    /// Those whose lines outlast their time in the log.
    pub const KEPT: [Self; 5] =
        [Self::Changes, Self::Alarms, Self::Takeovers, Self::Revisions, Self::Journal];
    /// Those that a burst can overrun, whose lines therefore [wait for an archive](Self::mark).
    pub const ARCHIVED: [Self; 2] = [Self::Changes, Self::Journal];
    const ALL: [Self; 9] = [
        Self::Changes,
        Self::Bulk,
        Self::Alarms,
        Self::Takeovers,
        Self::Revisions,
        Self::Forces,
        Self::Journal,
        Self::ArchivedChanges,
        Self::ArchivedJournal,
    ];

    /// Its book's.
    pub fn name(self) -> &'static str {
        match self {
            Self::Changes | Self::WaitingChanges => "changes",
            Self::Bulk => "bulk",
            Self::Alarms => "alarms",
            Self::Takeovers => "takeovers",
            Self::Revisions => "revisions",
            Self::Forces => "forces",
            Self::Journal | Self::WaitingJournal => "journal",
            Self::ArchivedChanges => "archived changes",
            Self::ArchivedJournal => "archived journal",
        }
    }

    /// For one of the [`Self::ARCHIVED`]: the book whose last number is that of its first line which no archive is
    /// known to have. No line waits until that of the changes has been begun, since release 0.2.0 drops its own.
    pub fn mark(self) -> &'static str {
        if self == Self::Journal { Self::ArchivedJournal } else { Self::ArchivedChanges }.name()
    }

    /// The one whose book has this name.
    pub(super) fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name() == name)
    }

    /// What its book may weigh. Every copy of every line holds them in memory.
    pub(super) fn bytes(self) -> usize {
        match self {
            Self::Changes | Self::Alarms => 48 << 10,
            Self::Bulk => 16 << 10,
            // The whole ring, at 160 bytes for a name and a text.
            Self::Journal => 96 << 10,
            Self::WaitingChanges | Self::WaitingJournal => 512 << 10,
            Self::ArchivedChanges | Self::ArchivedJournal => 0,
            Self::Takeovers | Self::Revisions | Self::Forces => 4 << 10,
        }
    }

    /// The values that a write's record names, of these. Each comes with the one that it replaces.
    pub fn select<T>(
        self,
        each: impl Iterator<Item = (T, Option<f64>, f64)> + Clone,
    ) -> Vec<(T, Option<f64>, f64)> {
        let changed = each.clone().filter(|it| it.1 != Some(it.2));
        let same = each.filter(|it| it.1 == Some(it.2));
        changed.chain(same).take(self.most_values()).collect()
    }

    /// How many of a write's values its line lists.
    pub fn most_values(self) -> usize {
        match self {
            Self::Bulk => 8,
            Self::Journal => 0,
            _ => 100,
        }
    }
}

impl State {
    /// Carries out a request, and enters its note unless it `is_recorded` already.
    pub(super) fn perform_noted(
        &mut self,
        Request { key, note, operation, .. }: &Request,
        is_recorded: bool,
        change: &mut Change,
    ) -> Result<(), Refusal> {
        let replacement = operation.written().zip(note.as_deref()).map(|(values, note)| {
            self.replacement(values, Version::of(change.position), note.ledger)
        });
        self.perform(operation, change)?;
        // Its author went by a line so old that the book no longer has the next one to compare.
        let is_awaited = note.is_some() || key.is_some();
        if is_awaited && matches!(operation, Operation::Append(_)) && change.book.is_none() {
            return Err(Refusal::Contradicted);
        }
        let Some(note) = note else { return Ok(()) };
        if matches!(operation, Operation::Act(..)) && change.action.is_none() {
            return Ok(());
        }
        for (book, name) in &note.signatures {
            let line = BookLine {
                number: change.position.index,
                unix_ms: 0,
                body: name.as_bytes().into(),
            };
            // A reseed can bring an index round again. The write stands all the same.
            _ = self.annex.books.append(&Append {
                book: book.clone(),
                lines: vec![line],
                keep_from: Some(change.position.index),
            });
            change.book.get_or_insert_with(|| book.clone());
        }
        if !is_recorded {
            self.enter_note(note, replacement, change);
        }
        Ok(())
    }

    pub(super) fn enter_note(
        &mut self,
        note: &Note,
        replacement: Option<impl Serialize>,
        change: &mut Change,
    ) {
        let mut line = Vec::with_capacity(USUAL_LINE);
        line.extend(&note.body);
        if let Some(replacement) = replacement {
            line = postcard::to_extend(&replacement, line).expect("our types encode");
        }
        let line = BookLine { number: 0, unix_ms: note.unix_ms, body: line[..].into() };
        let is_overrun = || {
            self.has_more_waiting(note.ledger, note.ledger.bytes().saturating_sub(weight_of(&line)))
        };
        let room = match note.ledger {
            Ledger::Changes if is_overrun() => Ledger::WaitingChanges,
            Ledger::Journal if is_overrun() => Ledger::WaitingJournal,
            ledger => ledger,
        };
        self.annex.books.enter(room, line, change);
        if let Some((ledger, _)) = change.entered.last_mut() {
            *ledger = note.ledger;
        }
    }

    /// The lines that no archive is known to have, once they take half of their ledger.
    pub fn awaiting_archive(&self, ledger: Ledger) -> impl Iterator<Item = &BookLine> {
        let is_due = self.has_more_waiting(ledger, ledger.bytes() / 2);
        self.waiting(ledger).take_while(move |_| is_due)
    }

    fn has_more_waiting(&self, ledger: Ledger, bytes: usize) -> bool {
        self.waiting(ledger).try_fold(bytes, |left, it| left.checked_sub(weight_of(it))).is_none()
    }

    fn waiting(&self, ledger: Ledger) -> impl Iterator<Item = &BookLine> {
        let archived = self.book(ledger.mark()).map_or(0, |it| it.last().saturating_sub(1));
        let book = self.book(Ledger::Changes.mark()).and(self.book(ledger.name()));
        book.into_iter().flat_map(move |it| it.after(archived))
    }

    fn replacement(
        &self,
        all: &[(Register, f64)],
        version: Version,
        ledger: Ledger,
    ) -> Replacement {
        let each = all.iter().map(|&(register, value)| {
            let saved = self.cell(register).filter(|it| it.version != Version::INITIAL);
            (register, self.listed_value(register).or(saved.map(|it| it.value)), value)
        });
        let values = ledger.select(each);
        Replacement { version, more: all.len() - values.len(), values }
    }
}

/// No less than it weighs in its book.
fn weight_of(line: &BookLine) -> usize {
    line.body.len() + size_of_val(&line.number) + size_of_val(&line.unix_ms)
}

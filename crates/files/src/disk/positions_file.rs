//! How far a gateway knows each copy's log to have come, kept for after a blackout.

use std::cell::Cell;
use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use baton_model::{Copies, CopyId, Foreign, GatewayId, Line, NodeId, Owner};
use baton_points::{KnownPositions, Landmarks, Position, View};

use super::place::Place;
use super::{KeptFile, checked};

const NAME: &str = "positions";

/// What stands between a copy's name and its position.
const WITNESSED: char = '=';
const HEARSAY: char = '~';

/// What begins the words that hold the landmarks. A line that has had no token has none.
const RESEED: &str = "reseed:";
const TOKEN: &str = "token:";

/// A thread of its own does the saving, so that a disk that hangs holds up no reading.
pub struct PositionsFile {
    path: PathBuf,
    owner: Owner,
    copies: Vec<String>,
    seats: usize,
    file: KeptFile,
    /// Of the last save. They seldom change, and a change waits for no slow disk.
    rarities: Cell<Option<(Copies, Landmarks)>>,
}

impl PositionsFile {
    /// The file in a gateway's data directory.
    pub fn start(data: &Path, line: &Line, us: GatewayId) -> io::Result<Self> {
        let path = data.join(NAME);
        let file = KeptFile::start_in(Place::of(data), NAME, path.clone())?;
        let owner = Owner::of(line, us);
        // A later copy goes by its seat, since it may have the name of an earlier one.
        let name = |seat| owner.first_copies().nth(seat).map_or(format!("#{seat}"), String::from);
        let copies = (0..baton_model::Roster::MOST_COPIES).map(name).collect();
        Ok(Self { path, owner, copies, seats: line.copies.len(), file, rarities: Cell::default() })
    }

    /// Each copy's position, which is zero if the file is missing or damaged, or does not name it.
    pub fn load(&self) -> KnownPositions {
        let text = checked::read(&self.path).unwrap_or_default();
        let position = |copy: &String, sign| {
            let mut entries = text.split(' ').filter_map(|entry| entry.split_once(sign));
            let (index, view) = entries.find(|(name, _)| name == copy)?.1.split_once('@')?;
            Some(Position { view: View(view.parse().ok()?), index: index.parse().ok()? })
        };
        let either =
            |copy| position(copy, WITNESSED).or(position(copy, HEARSAY)).unwrap_or_default();
        let witnessed = self.copies().filter(|(_, name)| position(name, WITNESSED).is_some());
        KnownPositions {
            each: self.copies[..self.seats].iter().map(either).collect(),
            witnessed: witnessed.map(|(copy, _)| copy).collect(),
            landmarks: Landmarks {
                reseed: number_after(RESEED, &text),
                token: number_after(TOKEN, &text),
            },
        }
    }

    /// Has these positions saved, or later ones, however many tries that takes.
    pub fn save(&self, KnownPositions { each, witnessed, landmarks }: &KnownPositions) {
        // Every position takes the same room, so that the file can be written in place.
        let entries = self.copies().zip(each).map(|((copy, name), at)| {
            let sign = if witnessed.contains(copy) { WITNESSED } else { HEARSAY };
            format!("{name}{sign}{:020}@{:020}", at.index, at.view.0)
        });
        let mut text = format!("{} {}", self.owner, entries.collect::<Vec<_>>().join(" "));
        if *landmarks != Landmarks::default() {
            text += &format!(" {RESEED}{} {TOKEN}{}", landmarks.reseed, landmarks.token);
        }
        let rarities = Some((*witnessed, *landmarks));
        self.file.save(text, self.rarities.replace(rarities) != rarities);
    }

    /// What the file says on a line whose log has yet to begin, after the reseed of this number.
    pub fn first_text(line: &Line, us: GatewayId, witnessed: Copies, reseed: u32) -> String {
        let entries = witnessed.iter().map(|copy| format!("{}{WITNESSED}0@0 ", line.name_of(copy)));
        format!("{} {}{RESEED}{reseed}", Owner::of(line, us), String::from_iter(entries))
    }

    /// Whether the last save has failed, or the present one seems to hang.
    pub fn is_failing(&self) -> bool {
        self.file.is_failing()
    }

    fn copies(&self) -> impl Iterator<Item = (CopyId, &String)> {
        (0..).map(CopyId).zip(&self.copies)
    }
}

fn number_after<T: FromStr + Default>(prefix: &str, text: &str) -> T {
    text.split(' ').find_map(|word| word.strip_prefix(prefix)?.parse().ok()).unwrap_or_default()
}

/// Checks that the file in a data directory, if there is one, is this node's.
pub(super) fn check_owner(data: &Path, line: &Line, us: NodeId) -> Result<(), Foreign> {
    let Some(text) = checked::read(&data.join(NAME)) else { return Ok(()) };
    // The first releases began with the positions.
    let word = text.split(' ').next().filter(|word| word.contains('/')).ok_or(Foreign::Earlier)?;
    Owner::of(line, us).accept(&Owner::parse(word)?)
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::super::kept_file::RETRY;
    use super::*;

    fn at(each: &[u64]) -> Vec<Position> {
        each.iter().map(|&index| Position { view: View(index / 2), index }).collect()
    }

    #[test]
    fn a_disk_that_fails_while_no_position_moves_is_noticed() {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let (data, away) = (root.path().join("data"), root.path().join("away"));
        std::fs::create_dir(&data).unwrap();
        let file = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        let wait_until = |holds: &dyn Fn() -> bool| {
            assert!((0..1_000).inspect(|_| thread::sleep(RETRY / 10)).any(|_| holds()));
        };
        file.save(&KnownPositions { each: at(&[1; 3]), ..Default::default() });
        wait_until(&|| file.load().each == at(&[1; 3]) && !file.is_failing());
        std::fs::rename(&data, &away).unwrap();
        wait_until(&|| file.is_failing());
        std::fs::rename(&away, &data).unwrap();
        wait_until(&|| !file.is_failing());
    }

    #[test]
    fn a_directory_that_has_taken_the_place_of_ours_is_a_failing_disk() {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let data = root.path().join("data");
        std::fs::create_dir(&data).unwrap();
        let file = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        std::fs::rename(&data, root.path().join("away")).unwrap();
        std::fs::create_dir(&data).unwrap();
        file.save(&KnownPositions { each: at(&[1; 3]), ..Default::default() });
        let is_written = || data.join(NAME).exists();
        let mut pauses = (0..1_000).map(|_| thread::sleep(RETRY / 10));
        assert!(pauses.any(|()| file.is_failing() || is_written()) && !is_written());
    }

    #[test]
    fn a_save_is_tried_until_it_works_and_is_found_again_by_the_copies_names() {
        let (root, mut line) = (tempfile::tempdir().unwrap(), baton_model::example(4));
        let data = root.path().join("not there yet");
        let file = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        let known = |each: &[u64], witnessed: &[u8]| KnownPositions {
            each: at(each),
            witnessed: witnessed.iter().copied().map(CopyId).collect(),
            landmarks: Landmarks::default(),
        };
        file.save(&known(&[1, 2, 3, u64::MAX], &[0, 2]));
        thread::sleep(RETRY);
        assert_eq!(file.load(), known(&[0; 4], &[]));

        std::fs::create_dir(&data).unwrap();
        line.copies.remove(0);
        let shorter = PositionsFile::start(&data, &line, GatewayId(0)).unwrap();
        let is_saved = |_| {
            thread::sleep(RETRY);
            shorter.load() == known(&[2, 3, u64::MAX], &[1])
        };
        assert!((0..100).any(is_saved));
    }

    #[test]
    fn landmarks_are_found_again() {
        let (data, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let file = PositionsFile::start(data.path(), &line, GatewayId(0)).unwrap();
        let landmarks = Landmarks { reseed: 7, token: 9 };
        let known = KnownPositions { each: at(&[1, 2, 3]), landmarks, ..KnownPositions::default() };
        file.save(&known);
        let is_saved = |_| {
            thread::sleep(RETRY);
            file.load() == known
        };
        assert!((0..100).any(is_saved));
        assert!(check_owner(data.path(), &line, GatewayId(0).into()).is_ok());
    }
}

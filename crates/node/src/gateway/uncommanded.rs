//! What a gateway tells its next life about how long the outputs have been left to hold.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use baton_model::RevisionId;
use baton_os::clock::{self, host_time};
use baton_os::threads;
use serde::Deserialize;

use super::log_files;

#[derive(Deserialize)]
struct Logged {
    t: u64,
    wall: String,
    kind: String,
    revision: Option<u64>,
}

/// The last computed command in the log.
#[derive(Clone)]
pub struct LastCycle {
    pub revision: u64,
    pub age: Duration,
}

pub fn last_cycle(dir: &Path) -> Option<LastCycle> {
    let cycle =
        |text: &[u8]| serde_json::from_slice::<Logged>(text).ok().filter(|it| it.kind == "cycle");
    let last = log_files::read_backward(dir)
        .find_map(|file| file.rsplit(|&b| b == b'\n').find_map(cycle))?;
    let revision = last.revision.unwrap_or(RevisionId::OF_A_FILE.number);
    Some(LastCycle { revision, age: last.age() })
}

/// For how long a life went on after the last computed command, and how long ago the next began.
/// It is `hold` if the outputs have gone to their safe state since, and zero after an ordinary stop.
/// If the log does not reach back to a command, it is at least what a [`Note`] has `noted`.
pub fn uncommanded_for(dir: &Path, noted: Duration, hold: Duration) -> Duration {
    let mut span = Duration::ZERO;
    for file in log_files::read_backward(dir) {
        let mut last_wait = None;
        let lines = file.rsplit(|&byte| byte == b'\n');
        for record in lines.filter_map(|text| serde_json::from_slice::<Logged>(text).ok()) {
            match &*record.kind {
                "cycle" => {
                    let waited = last_wait.map_or(0, |t: u64| t.saturating_sub(record.t));
                    return hold.min(span + Duration::from_nanos(waited));
                }
                "uncommanded" => last_wait = last_wait.or(Some(record.t)),
                "safe_state" => span = hold,
                "start" => span = span.max(record.age()),
                _ => {}
            }
            if span >= hold {
                return hold;
            }
        }
    }
    span.max(noted).min(hold)
}

/// The start of the first life that has obeyed no command, kept in case the log is lost at every start.
///
/// A thread of its own writes and empties the files, so that the drive thread waits for no disk.
pub struct Note {
    commanded: Option<mpsc::Sender<()>>,
}

impl Note {
    /// Begins a life, and says how long ago the first began, if any of these places knows.
    pub fn keep(places: Vec<PathBuf>) -> io::Result<(Self, Duration)> {
        let age = |place: &PathBuf| {
            Some(serde_json::from_slice::<Logged>(&fs::read(place).ok()?).ok()?.age())
        };
        let ages: Vec<_> = places.iter().map(age).collect();
        let oldest = ages.iter().flatten().max().copied().unwrap_or_default();
        let (t, wall) = (host_time().as_nanos(), humantime::format_rfc3339_millis(clock::wall()));
        let start = format!(r#"{{"t":{t},"wall":"{wall}","kind":"start"}}"#);
        let (commanded, news) = mpsc::channel();
        threads::spawn("uncommanded", move || {
            for (place, _) in places.iter().zip(ages).filter(|(_, age)| age.is_none()) {
                _ = fs::write(place, &start);
            }
            if news.recv().is_ok() {
                for place in places.iter() {
                    _ = fs::write(place, "");
                }
            }
        })?;
        Ok((Self { commanded: Some(commanded) }, oldest))
    }

    /// This life has obeyed a computed command.
    pub fn end(&mut self) {
        if let Some(commanded) = self.commanded.take() {
            _ = commanded.send(());
        }
    }
}

impl Logged {
    /// The host's clock begins again when the host does, and the wall clock can be set. Either
    /// could hide a long wait, so the one that shows the longer is believed: that errs to safety.
    fn age(&self) -> Duration {
        let wall = humantime::parse_rfc3339(&self.wall).ok();
        let by_wall = wall.and_then(|wall| clock::wall().duration_since(wall).ok());
        host_time().abs_diff(Duration::from_nanos(self.t)).max(by_wall.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const HOLD: Duration = Duration::from_secs(3600);

    /// Each life is its records' kinds, and how many minutes ago it was. Gives whole minutes.
    fn after(lives: &[(&[&str], u32)]) -> u64 {
        let dir = tempfile::tempdir().unwrap();
        for &(kinds, ago) in lives {
            let (mut file, _) = log_files::create_next(dir.path()).unwrap();
            let wall = humantime::format_rfc3339(clock::wall() - MINUTE * ago);
            for kind in kinds {
                let t = host_time().as_nanos();
                writeln!(file, r#"{{"t":{t},"wall":"{wall}","kind":"{kind}"}}"#).unwrap();
            }
        }
        uncommanded_for(dir.path(), Duration::ZERO, HOLD).as_secs() / 60
    }

    #[test]
    fn lives_that_obeyed_no_command_use_up_one_hold_between_them() {
        let driven = (&["start", "safe_state", "cycle", "window_closed"][..], 50);
        assert_eq!(after(&[driven]), 0);
        assert_eq!(after(&[driven, (&["start", "hold"], 40), (&["start"], 20)]), 40);
        assert_eq!(after(&[(&["start", "cycle", "safe_state", "hold"], 0)]), 60);
    }

    #[test]
    fn the_life_that_obeyed_the_last_command_uses_up_the_same_hold() {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, _) = log_files::create_next(dir.path()).unwrap();
        for (minute, kind) in
            [(1, "uncommanded"), (2, "cycle"), (3, "uncommanded"), (7, "uncommanded")]
        {
            let t = (MINUTE * minute).as_nanos();
            writeln!(file, r#"{{"t":{t},"wall":"","kind":"{kind}"}}"#).unwrap();
        }
        assert_eq!(uncommanded_for(dir.path(), HOLD, HOLD), MINUTE * 5, "a note outranks no log");
    }

    #[test]
    fn a_note_in_either_place_lasts_until_a_command() {
        let dir = tempfile::tempdir().unwrap();
        let places = ["lost", "kept"].map(|name| dir.path().join(name));
        let (t, wall) = (host_time().as_nanos(), humantime::format_rfc3339(clock::wall() - MINUTE));
        fs::write(&places[1], format!(r#"{{"t":{t},"wall":"{wall}","kind":"start"}}"#)).unwrap();
        let (mut note, noted) = Note::keep(places.to_vec()).unwrap();
        assert!(uncommanded_for(dir.path(), noted, HOLD) >= MINUTE);
        note.end();
        // The second is emptied last.
        let is_ended = |_| {
            std::thread::sleep(Duration::from_millis(10));
            fs::read(&places[1]).unwrap().is_empty()
        };
        assert!((0..6_000).any(is_ended));
        assert_eq!(Note::keep(places.to_vec()).unwrap().1, Duration::ZERO);
    }
}

//! A gateway's log: one JSON object a line, handed to the kernel before the actuators move.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_files::log_files::{self, LogFile};
use baton_line::{LoggedAction, Record};
use baton_model::{BootId, Cut, Epoch, GatewayId, Line, Roster};
use baton_os::clock::host_time;
use serde::{Deserialize, Serialize};

use super::logged_actions::{Carried, Unended};

/// The log of one life of a gateway. After an error it must not be used again.
pub struct Log {
    dir: PathBuf,
    /// The revision whose actuators the values are of, and the one that names the copies.
    line: Arc<Line>,
    newest: Arc<Line>,
    me: GatewayId,
    boot: BootId,
    file: LogFile,
    unended: Unended,
}

impl Log {
    /// Begins a new file, so that nothing is ever appended to a line that a crash tore.
    pub fn start(
        dir: PathBuf,
        line: Arc<Line>,
        me: GatewayId,
        boot: BootId,
        earlier: &[LoggedAction],
    ) -> io::Result<Self> {
        let (t, unended) = (host_time(), Unended::new(earlier));
        let file = LogFile::begin(&dir, t, Entry::start(&line, me, boot, unended.at(t)))?;
        Ok(Self { dir, newest: line.clone(), line, me, boot, file, unended })
    }

    /// Logs what was decided at `t`, on the host's clock.
    pub fn write(&mut self, t: Duration, record: &Record) -> io::Result<()> {
        if self.file.is_full(t) {
            let start = Entry::start(&self.line, self.me, self.boot, self.unended.at(t));
            self.file = LogFile::begin(&self.dir, t, start)?;
        }
        self.unended.note(t, self.boot, record);
        self.file.append(t, Entry::of(record, &self.newest))
    }

    /// A holder may be a copy that only this revision has.
    pub fn learn_names(&mut self, newest: Arc<Line>) {
        self.newest = newest;
    }

    /// The values are of another revision's actuators from now on. If those differ, it names them again.
    pub fn revise(&mut self, t: Duration, line: Arc<Line>) -> io::Result<()> {
        let keys = |line: &Line| {
            Vec::from_iter(line.actuators_of(line.section_of(self.me)).iter().map(|it| it.key))
        };
        let is_same = keys(&line) == keys(&self.line);
        (self.line, self.newest) = (line.clone(), line);
        let start = Entry::start(&self.line, self.me, self.boot, self.unended.at(t));
        if is_same { Ok(()) } else { self.file.append(t, start) }
    }
}

/// The revision of the last computed command in the log, or 0.
pub fn last_revision_obeyed(dir: &Path) -> u32 {
    #[derive(Deserialize)]
    struct Logged {
        kind: String,
        #[serde(default)]
        revision: u32,
    }
    let obeyed = |text: &[u8]| {
        let Logged { kind, revision } = serde_json::from_slice(text).ok()?;
        (kind == "cycle").then_some(revision)
    };
    let last = log_files::read_backward(dir)
        .find_map(|file| file.rsplit(|&b| b == b'\n').find_map(obeyed));
    last.unwrap_or(0)
}

/// The epoch of the last command in the log, whichever life accepted it.
pub fn last_epoch_obeyed(dir: &Path) -> Option<Epoch> {
    #[derive(Deserialize)]
    struct Logged {
        kind: String,
        epoch: Epoch,
    }
    let obeyed = |text: &[u8]| {
        let Logged { kind, epoch } = serde_json::from_slice(text).ok()?;
        (matches!(&*kind, "cycle" | "hold") && Roster::ANY.could_draw(epoch)).then_some(epoch)
    };
    log_files::read_backward(dir).find_map(|file| file.rsplit(|&b| b == b'\n').find_map(obeyed))
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Entry<'a> {
    Start {
        line: &'a str,
        gateway: &'a str,
        boot: String,
        actuators: Vec<&'a str>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        running: Vec<Carried>,
    },
    Cycle {
        epoch: Epoch,
        holder: &'a str,
        cycle: u64,
        revision: u32,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        approximate: bool,
        input_age_ms: f64,
        values: &'a [f32],
    },
    Hold {
        epoch: Epoch,
        holder: &'a str,
        cycle: u64,
        input_age_ms: f64,
        values: &'a [f32],
    },
    Action {
        epoch: Epoch,
        holder: &'a str,
        id: &'a str,
        actuator: &'a str,
        value: f32,
        duration_ms: u64,
    },
    ActionDone {
        id: &'a str,
        ran_ms: u64,
    },
    ActionCut {
        id: &'a str,
        ran_ms: u64,
        why: Cut,
    },
    WindowClosed {
        epoch: Epoch,
        holder: &'a str,
        why: &'a str,
    },
    Rejected {
        epoch: Epoch,
        holder: &'a str,
        why: &'a str,
        count: u64,
    },
    SafeState,
}

impl<'a> Entry<'a> {
    fn start(line: &'a Line, me: GatewayId, boot: BootId, running: Vec<Carried>) -> Self {
        Self::Start {
            line: &line.name,
            gateway: line.name_of(me),
            // As text, because JSON's numbers are exact only below 2^53.
            boot: format!("{:016x}", boot.0),
            actuators: line
                .actuators_of(line.section_of(me))
                .iter()
                .map(|actuator| &*actuator.name)
                .collect(),
            running,
        }
    }

    fn of(record: &'a Record, line: &'a Line) -> Self {
        let owner = |epoch: Epoch| line.name_of(epoch.owner());
        let ms = |age: Duration| age.as_micros() as f64 / 1e3;
        match *record {
            Record::Cycle {
                epoch,
                cycle,
                input_age,
                ref values,
                is_approximate: approximate,
                revision,
            } => {
                let (holder, input_age_ms) = (owner(epoch), ms(input_age));
                Self::Cycle { epoch, holder, cycle, revision, approximate, input_age_ms, values }
            }
            Record::Hold { epoch, cycle, input_age, ref values } => Self::Hold {
                epoch,
                holder: owner(epoch),
                cycle,
                input_age_ms: ms(input_age),
                values,
            },
            Record::Action { epoch, ref action } => Self::Action {
                epoch,
                holder: owner(epoch),
                id: &action.id.0,
                actuator: line.keys.actuators.name(action.actuator.0),
                value: action.value,
                duration_ms: action.duration.as_millis() as u64,
            },
            Record::ActionEnded { ref id, ran, cut } => {
                let (id, ran_ms) = (&*id.0, ran.as_millis() as u64);
                cut.map_or(Self::ActionDone { id, ran_ms }, |why| Self::ActionCut {
                    id,
                    ran_ms,
                    why,
                })
            }
            Record::WindowClosed { epoch, why } => {
                Self::WindowClosed { epoch, holder: owner(epoch), why: why.into() }
            }
            Record::Rejected { epoch, holder, why, count } => {
                Self::Rejected { epoch, holder: line.name_of(holder), why: why.into(), count }
            }
            Record::SafeState => Self::SafeState,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use serde_json::{Value, json};

    use super::*;

    fn files(dir: &tempfile::TempDir) -> Vec<Vec<Value>> {
        let mut paths: Vec<_> = dir.path().read_dir().unwrap().map(|e| e.unwrap().path()).collect();
        paths.sort();
        let parse = |text: String| text.lines().map(|l| serde_json::from_str(l).unwrap()).collect();
        paths.iter().map(|path| parse(std::fs::read_to_string(path).unwrap())).collect()
    }

    #[test]
    fn the_last_epoch_obeyed_is_found_behind_rejections_torn_lines_and_idle_lives() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let start =
            |boot| Log::start(dir.path().into(), line.clone(), GatewayId(0), BootId(boot), &[]);
        let mut log = start(1).unwrap();
        assert_eq!(last_epoch_obeyed(dir.path()), None);

        for epoch in [Epoch(8), Epoch(17)] {
            let cycle = Record::Cycle {
                epoch,
                cycle: 1,
                input_age: Duration::ZERO,
                values: vec![],
                is_approximate: false,
                revision: 1,
            };
            log.write(host_time(), &cycle).unwrap();
        }
        let (epoch, why) = (Epoch(24), baton_lease::Rejection::BadCertificate);
        let rejected = Record::Rejected { epoch, holder: epoch.owner(), why, count: 1 };
        log.write(host_time(), &rejected).unwrap();
        let newest = std::fs::read_dir(&dir).unwrap().map(|file| file.unwrap().path()).max();
        let mut newest = std::fs::File::options().append(true).open(newest.unwrap()).unwrap();
        newest.write_all(br#"{"kind":"cycle","epoch":3"#).unwrap();
        start(2).unwrap();
        assert_eq!(last_epoch_obeyed(dir.path()), Some(Epoch(17)));
    }

    #[test]
    fn a_hold_is_no_cycle_but_its_epoch_was_obeyed() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let mut log =
            Log::start(dir.path().into(), line.clone(), GatewayId(0), BootId(1), &[]).unwrap();
        let hold =
            Record::Hold { epoch: Epoch(9), cycle: 1, input_age: Duration::ZERO, values: vec![] };
        log.write(host_time(), &hold).unwrap();

        let logged = &files(&dir)[0][1];
        assert_eq!([&logged["kind"], &logged["holder"]], ["hold", "b"]);
        assert_eq!(last_epoch_obeyed(dir.path()), Some(Epoch(9)));
    }

    #[test]
    fn every_file_begins_with_a_start_and_a_restart_begins_a_file() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let start =
            |boot| Log::start(dir.path().into(), line.clone(), GatewayId(0), BootId(boot), &[]);
        let (input_age, values) = (Duration::from_micros(1500), vec![0.1, 100.0]);
        let cycle = Record::Cycle {
            epoch: Epoch(9),
            cycle: 4,
            input_age,
            values,
            is_approximate: false,
            revision: 1,
        };
        let mut log = start(1).unwrap();
        let later = host_time() + log_files::ROTATE_AFTER;
        log.write(later, &cycle).unwrap();
        start(2).unwrap();

        let mut files = files(&dir);
        let boots: Vec<_> = files.iter().map(|file| file[0]["boot"].as_str().unwrap()).collect();
        assert_eq!(boots, ["0000000000000001", "0000000000000001", "0000000000000002"]);
        let wall = files[1][1].as_object_mut().unwrap().remove("wall").unwrap();
        humantime::parse_rfc3339(wall.as_str().unwrap()).unwrap();
        let expected = json!({
            "t": later.as_nanos() as u64, "kind": "cycle", "epoch": 9, "holder": "b", "cycle": 4,
            "revision": 1, "input_age_ms": 1.5, "values": [0.1, 100.0],
        });
        assert_eq!(files[1][1], expected);
    }
}

//! A gateway's log: one JSON object a line, handed to the kernel before the actuators move.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Context;
use baton_files::log_files::{self, ROTATE_AFTER, tidy_in_background};
use baton_line::{LoggedActions, RecentActions, Record};
use baton_model::{ActionId, BootId, Cut, Epoch, GatewayId, Identity, Line, Owner};
use baton_os::clock::host_time;
use baton_os::threads;
use baton_points::lies_at;
use serde::{Deserialize, Serialize};

use super::logged_actions::Summary;
use super::logged_latches::{Fields, Writer};

/// The log of one life of a gateway. After an error it must not be used again.
pub struct Log {
    dir: PathBuf,
    line: Arc<Line>,
    me: GatewayId,
    boot: BootId,
    file: LogFile,
    /// For the file before it, until that has been synced.
    earlier_syncs: Option<SyncSender<()>>,
    recent: RecentActions,
}

impl Log {
    /// Begins a new file, so that nothing is ever appended to a line that a crash tore.
    pub fn start(
        dir: PathBuf,
        line: Arc<Line>,
        me: GatewayId,
        boot: BootId,
        earlier: &LoggedActions,
    ) -> io::Result<Self> {
        let t = host_time();
        let mut recent = RecentActions::new(t, boot, earlier);
        let actions = recent.list(t);
        let follows = Follows { follows: None, follows_bytes: log_files::newest_length(&dir) };
        let file = LogFile::begin(&dir, t, |file| {
            Entry::start(&line, me, boot, follows, Summary::of(actions, file))
        })?;
        Ok(Self { dir, line, me, boot, file, earlier_syncs: None, recent })
    }

    /// Each file has one revision, since its first record names the actuators.
    pub fn revise(&mut self, t: Duration, line: Arc<Line>) -> io::Result<()> {
        self.line = line;
        self.begin_next_file(t)
    }

    fn begin_next_file(&mut self, t: Duration) -> io::Result<()> {
        let actions = self.recent.list(t);
        let follows = Follows { follows: Some(self.file.records), follows_bytes: None };
        let start = |file: &File| {
            Entry::start(&self.line, self.me, self.boot, follows, Summary::of(actions, file))
        };
        let next = LogFile::begin(&self.dir, t, start)?;
        self.earlier_syncs = Some(std::mem::replace(&mut self.file, next).syncs);
        Ok(())
    }

    /// Logs what was decided at `t`, on the host's clock.
    pub fn write(&mut self, t: Duration, record: &Record) -> io::Result<()> {
        // Our next life would not read a file that has been deleted, moved or mounted over.
        let is_lost = !lies_at(&self.file.file, &self.file.path);
        if is_lost {
            tracing::warn!(
                "{} has gone, so the log goes on in a new file",
                self.file.path.display()
            );
        }
        if is_lost || t.saturating_sub(self.file.begun) >= ROTATE_AFTER {
            self.begin_next_file(t)?;
        }
        self.recent.note_record(t, record);
        let entry = Entry::of(record, &self.line, self.me, &mut self.file.latches);
        self.file.append(t, entry)?;
        // After a blackout and a reseed, only these records keep an action from running again.
        if matches!(
            record,
            Record::Action { .. } | Record::ActionRefused { .. } | Record::ActionExpired { .. }
        ) {
            // A power cut that left only the later of two files whole would fail the audit.
            _ = self.earlier_syncs.take().map(|syncs| syncs.try_send(()));
            // If the queue is full, a sync has yet to begin, and will cover this too.
            _ = self.file.syncs.try_send(());
        }
        Ok(())
    }
}

/// Checks that the log is this gateway's. It is asked for epochs and doses, and its old files are
/// deleted.
pub fn check_log_owner(dir: &Path, line: &Line, me: GatewayId) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Start {
        line: String,
        gateway: String,
        identity: Option<Identity>,
    }
    let writer_of = |file: Vec<u8>| {
        let start: Start = serde_json::from_slice(file.split(|&b| b == b'\n').next()?).ok()?;
        // A migration leaves the log as it is, so on a line that is older than identities it may name none.
        let identity = start.identity.or(line.identity.filter(|_| line.predates_identities));
        Some(Owner::named(&start.line, &start.gateway, identity))
    };
    let Some(writer) = log_files::read_backward(dir).find_map(writer_of) else { return Ok(()) };
    Owner::of(line, me).accept(&writer).with_context(|| format!("cannot use {}", dir.display()))
}

/// The epoch of the last command in the log, whichever life accepted it.
pub fn last_epoch_obeyed(dir: &Path, line: &Line) -> Option<Epoch> {
    #[derive(Deserialize)]
    struct Logged {
        kind: String,
        epoch: Epoch,
    }
    let obeyed = |text: &[u8]| {
        let Logged { kind, epoch } = serde_json::from_slice(text).ok()?;
        (matches!(&*kind, "cycle" | "hold") && line.roster().could_draw(epoch)).then_some(epoch)
    };
    log_files::read_backward(dir).find_map(|file| file.rsplit(|&b| b == b'\n').find_map(obeyed))
}

struct LogFile {
    file: File,
    path: PathBuf,
    begun: Duration,
    length: u64,
    records: u64,
    syncs: SyncSender<()>,
    latches: Writer,
}

impl LogFile {
    fn begin<'a>(
        dir: &Path,
        t: Duration,
        start: impl FnOnce(&File) -> Entry<'a>,
    ) -> io::Result<Self> {
        let (file, path) = log_files::create_next(dir)?;
        let start = start(&file);
        let syncs = sync_in_background(dir.into(), file.try_clone()?);
        let mut file =
            Self { file, path, begun: t, length: 0, records: 0, syncs, latches: Writer::default() };
        file.append(t, start)?;
        log_files::mark_newest(dir);
        tidy_in_background(dir.into());
        Ok(file)
    }

    fn append(&mut self, t: Duration, entry: Entry<'_>) -> io::Result<()> {
        let text = log_files::record(t, entry)?;
        if let Err(error) = self.file.write_all(&text) {
            // A full disk may have taken part of the line.
            return self.file.set_len(self.length).and(Err(error));
        }
        self.length += text.len() as u64;
        self.records += 1;
        Ok(())
    }
}

/// Syncs the file whenever it is asked to, since a command must never wait for the disk.
fn sync_in_background(dir: PathBuf, file: File) -> SyncSender<()> {
    let (syncs, requests) = sync_channel(1);
    let sync = move || {
        for () in requests {
            if let Err(error) = file.sync_data().and_then(|()| File::open(&dir)?.sync_all()) {
                tracing::warn!("cannot sync the log in {}: {error}", dir.display());
            }
        }
    };
    // If there is no thread to be had, the kernel still writes the file in its own time.
    drop(threads::spawn("log-sync", sync));
    syncs
}

/// What a file says of the one before it, so that the audit can tell if that loses its end.
#[derive(Clone, Copy, Serialize)]
struct Follows {
    /// Its records, if it is of this life.
    #[serde(skip_serializing_if = "Option::is_none")]
    follows: Option<u64>,
    /// Its length as this life found it, if it is of an earlier one.
    #[serde(skip_serializing_if = "Option::is_none")]
    follows_bytes: Option<u64>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Entry<'a> {
    Start {
        line: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        identity: Option<Identity>,
        gateway: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        partner_of: Option<&'a str>,
        boot: String,
        #[serde(flatten)]
        follows: Follows,
        actuators: Vec<&'a str>,
        #[serde(flatten)]
        actions: Summary,
    },
    Cycle {
        epoch: Epoch,
        holder: &'a str,
        cycle: u64,
        revision: u64,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        approximate: bool,
        input_age_ms: f64,
        values: &'a [f32],
        #[serde(flatten)]
        latches: Fields,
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
    ActionUnconfirmed {
        id: &'a str,
        ran_ms: u64,
    },
    ActionCut {
        id: &'a str,
        ran_ms: u64,
        why: Cut,
    },
    ActionRefused {
        id: &'a str,
    },
    ActionExpired {
        id: &'a str,
    },
    LogGap,
    LogRefilled {
        ids: &'a [ActionId],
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
    Uncommanded,
    SafeState,
    StoodDown {
        epoch: Epoch,
        holder: &'a str,
        turn: u32,
    },
}

impl<'a> Entry<'a> {
    fn start(
        line: &'a Line,
        me: GatewayId,
        boot: BootId,
        follows: Follows,
        actions: Summary,
    ) -> Self {
        Self::Start {
            line: &line.name,
            identity: line.identity,
            gateway: line.name_of(me),
            partner_of: line.gateways[me.index()].partner_of.map(|first| line.name_of(first)),
            // As text, because JSON's numbers are exact only below 2^53.
            boot: format!("{:016x}", boot.0),
            follows,
            actuators: line
                .actuators_of(line.section_of(me))
                .iter()
                .map(|actuator| &*actuator.name)
                .collect(),
            actions,
        }
    }

    fn of(record: &'a Record, line: &'a Line, me: GatewayId, writer: &mut Writer) -> Self {
        let owner = |epoch: Epoch| line.name_of(epoch.owner());
        let ms = |age: Duration| age.as_micros() as f64 / 1e3;
        match *record {
            Record::Cycle {
                epoch,
                cycle,
                input_age,
                ref values,
                ref latches,
                is_approximate: approximate,
            } => {
                let (holder, input_age_ms) = (owner(epoch), ms(input_age));
                Self::Cycle {
                    epoch,
                    holder,
                    cycle,
                    revision: line.revision.number,
                    approximate,
                    input_age_ms,
                    values,
                    latches: writer.fields(latches, line, me),
                }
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
                actuator: &line.actuators[action.actuator.index()].name,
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
            Record::ActionUnconfirmed { ref id, ran } => {
                Self::ActionUnconfirmed { id: &id.0, ran_ms: ran.as_millis() as u64 }
            }
            Record::ActionRefused { ref id } => Self::ActionRefused { id: &id.0 },
            Record::ActionExpired { ref id } => Self::ActionExpired { id: &id.0 },
            Record::WindowClosed { epoch, why } => {
                Self::WindowClosed { epoch, holder: owner(epoch), why: why.into() }
            }
            Record::Rejected { epoch, holder, why, count } => {
                Self::Rejected { epoch, holder: line.name_of(holder), why: why.into(), count }
            }
            Record::LogGap => Self::LogGap,
            Record::LogRefilled { ref ids } => Self::LogRefilled { ids },
            Record::Uncommanded => Self::Uncommanded,
            Record::SafeState => Self::SafeState,
            Record::StoodDown { turn } => {
                Self::StoodDown { epoch: turn.epoch, holder: owner(turn.epoch), turn: turn.number }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_control::Latches;
    use baton_model::{Action, ActionId, ActuatorId, LocalTime, Stamp};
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
        let start = |boot| {
            Log::start(
                dir.path().into(),
                line.clone(),
                GatewayId(0),
                BootId(boot),
                &Default::default(),
            )
        };
        let mut log = start(1).unwrap();
        assert_eq!(last_epoch_obeyed(dir.path(), &line), None);

        for epoch in [Epoch(8), Epoch(17)] {
            let cycle = Record::Cycle {
                epoch,
                cycle: 1,
                input_age: Duration::ZERO,
                values: vec![],
                latches: Latches { trips: vec![], alarms: Some(vec![]) },
                is_approximate: false,
            };
            log.write(host_time(), &cycle).unwrap();
        }
        let (epoch, why) = (Epoch(24), baton_lease::Rejection::BadCertificate);
        let rejected = Record::Rejected { epoch, holder: epoch.owner(), why, count: 1 };
        log.write(host_time(), &rejected).unwrap();
        log.file.file.write_all(br#"{"kind":"cycle","epoch":3"#).unwrap();
        start(2).unwrap();
        assert_eq!(last_epoch_obeyed(dir.path(), &line), Some(Epoch(17)));
    }

    #[test]
    fn a_hold_is_no_cycle_but_its_epoch_was_obeyed() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let mut log = Log::start(
            dir.path().into(),
            line.clone(),
            GatewayId(0),
            BootId(1),
            &Default::default(),
        )
        .unwrap();
        let hold =
            Record::Hold { epoch: Epoch(9), cycle: 1, input_age: Duration::ZERO, values: vec![] };
        log.write(host_time(), &hold).unwrap();

        let logged = &files(&dir)[0][1];
        assert_eq!([&logged["kind"], &logged["holder"]], ["hold", "b"]);
        assert_eq!(last_epoch_obeyed(dir.path(), &line), Some(Epoch(9)));
    }

    #[test]
    fn the_log_is_synced_after_a_decision_on_an_action_and_not_after_a_cycle() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let mut log =
            Log::start(dir.path().into(), line, GatewayId(0), BootId(1), &Default::default())
                .unwrap();
        let (syncs, requests) = sync_channel(1);
        log.file.syncs = syncs;
        let (epoch, input_age, id) = (Epoch(9), Duration::ZERO, ActionId("dose".into()));
        let cycle = Record::Cycle {
            epoch,
            cycle: 1,
            input_age,
            values: vec![],
            latches: Latches { trips: vec![], alarms: Some(vec![]) },
            is_approximate: false,
        };
        let (actuator, stamp) = (ActuatorId(1), Stamp::new(BootId(1), LocalTime::default()));
        let action = Action { id: id.clone(), actuator, value: 80.0, duration: input_age, stamp };
        let records = [cycle, Record::Action { epoch, action }, Record::ActionRefused { id }];
        let is_synced = records.map(|record| {
            log.write(host_time(), &record).unwrap();
            requests.try_recv().is_ok()
        });
        assert_eq!(is_synced, [false, true, true]);
    }

    fn start_in(dir: &Path) -> Log {
        let line = Arc::new(baton_model::example(3));
        Log::start(dir.into(), line, GatewayId(0), BootId(1), &Default::default()).unwrap()
    }

    fn refuse(log: &mut Log, t: Duration, id: &str) {
        log.write(t, &Record::ActionRefused { id: ActionId(id.into()) }).unwrap();
    }

    #[test]
    fn the_file_before_is_synced_with_the_first_decision_in_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let (mut log, (syncs, requests)) = (start_in(dir.path()), sync_channel(1));
        log.file.syncs = syncs;
        refuse(&mut log, host_time() + ROTATE_AFTER, "in the second file");
        requests.try_recv().unwrap();
    }

    #[test]
    fn a_log_that_is_taken_away_goes_on_where_the_next_life_will_look() {
        for script in ["rm log/*", "rm -r log", "mv log away", "mv log away; cp -a away log"] {
            let root = tempfile::tempdir().unwrap();
            let dir = root.path().join("log");
            let mut log = start_in(&dir);
            refuse(&mut log, host_time(), "before");
            let mut shell = std::process::Command::new("sh");
            assert!(shell.args(["-ec", script]).current_dir(&root).status().unwrap().success());
            refuse(&mut log, host_time(), "after");

            let logged = super::super::logged_actions::read(&dir).unwrap_or_default();
            let mut ids = Vec::from_iter(logged.each.iter().map(|it| &*it.id.0));
            ids.sort_unstable();
            assert_eq!(ids, ["after", "before"], "{script}");
        }
    }

    #[test]
    fn a_log_that_has_lost_its_newest_file_does_not_pass_for_one_that_lists_every_action() {
        let dir = tempfile::tempdir().unwrap();
        let mut log = start_in(dir.path());
        refuse(&mut log, host_time() + ROTATE_AFTER, "in the second file");
        let has_gap = || !super::super::logged_actions::read(dir.path()).unwrap().gap.is_zero();
        assert!(!has_gap());
        std::fs::remove_file(&log.file.path).unwrap();
        let flags = rustix::fs::XattrFlags::empty();
        assert_eq!(has_gap(), rustix::fs::setxattr(dir.path(), "user.any", b"", flags).is_ok());
    }

    #[test]
    fn every_file_begins_with_a_start_and_a_restart_begins_a_file() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let start = |boot| {
            Log::start(
                dir.path().into(),
                line.clone(),
                GatewayId(0),
                BootId(boot),
                &Default::default(),
            )
        };
        let (input_age, values) = (Duration::from_micros(1500), vec![0.1, 100.0]);
        let cycle = Record::Cycle {
            epoch: Epoch(9),
            cycle: 4,
            input_age,
            values,
            latches: Latches { trips: vec![], alarms: Some(vec![]) },
            is_approximate: false,
        };
        let mut log = start(1).unwrap();
        let later = host_time() + ROTATE_AFTER;
        log.write(later, &cycle).unwrap();
        start(2).unwrap();

        let mut files = files(&dir);
        let boots: Vec<_> = files.iter().map(|file| file[0]["boot"].as_str().unwrap()).collect();
        assert_eq!(boots, ["0000000000000001", "0000000000000001", "0000000000000002"]);
        let follows: Vec<_> = files.iter().map(|file| file[0]["follows"].as_u64()).collect();
        assert_eq!(follows, [None, Some(1), None]);
        let wall = files[1][1].as_object_mut().unwrap().remove("wall").unwrap();
        humantime::parse_rfc3339(wall.as_str().unwrap()).unwrap();
        let expected = json!({
            "t": later.as_nanos() as u64, "kind": "cycle", "epoch": 9, "holder": "b", "cycle": 4,
            "revision": 1, "input_age_ms": 1.5, "values": [0.1, 100.0],
        });
        assert_eq!(files[1][1], expected);
    }
}

//! What a gateway's log keeps of control's latches. They go by name, since a restart may bring another file.

use std::collections::BTreeMap;
use std::path::Path;

use baton_control::Latches;
use baton_model::{GatewayId, Line};
use serde::{Deserialize, Serialize};

use super::log_files::{self, Mark};

/// Their part of a `cycle` record.
#[derive(Serialize, Deserialize)]
pub struct Fields {
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    tripped: BTreeMap<String, u8>,
    /// Only those that have changed, since thousands can stand for days. Each file begins with all at 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    taken: BTreeMap<String, f32>,
}

/// Knows what one file says of the alarms so far.
#[derive(Default)]
pub struct Writer {
    alarms: Vec<(u16, f32)>,
}

impl Writer {
    pub fn fields(&mut self, latches: &Latches, line: &Line, me: GatewayId) -> Fields {
        let motor = |&(at, trip): &(u16, u8)| {
            (line.actuators_of(line.section_of(me))[usize::from(at)].name.clone(), trip)
        };
        let alarm = |(at, taken): (u16, f32)| (line.alarms[usize::from(at)].name.clone(), taken);
        let changes = self.changes(latches.alarms.as_deref().unwrap_or_default());
        Fields {
            tripped: latches.trips.iter().map(motor).collect(),
            taken: changes.into_iter().map(alarm).collect(),
        }
    }

    fn changes(&mut self, alarms: &[(u16, f32)]) -> BTreeMap<u16, f32> {
        if self.alarms == alarms {
            return BTreeMap::new();
        }
        let before = BTreeMap::from_iter(std::mem::replace(&mut self.alarms, alarms.into()));
        let cleared = before.keys().map(|&at| (at, 0.0));
        let mut changes: BTreeMap<_, _> = cleared.collect();
        changes.extend(alarms.iter().copied());
        changes.retain(|at, taken| before.get(at) != Some(taken));
        changes
    }
}

/// Those of the last cycle that was obeyed, unless the log may have lost that.
pub fn read(dir: &Path, line: &Line, me: GatewayId) -> Option<Latches> {
    let mut files = log_files::read_marked(dir).take_while(|(_, mark)| *mark != Mark::Doubtful);
    files.find_map(|(file, mark)| match mark {
        // That release went by the saved points alone, so an upgrade does, and trips no idle motor.
        Mark::Absent => Some(Latches { trips: Vec::new(), alarms: None }),
        _ => of_file(&file, line, me),
    })
}

fn of_file(file: &[u8], line: &Line, me: GatewayId) -> Option<Latches> {
    #[derive(Deserialize)]
    struct Logged {
        kind: String,
        #[serde(flatten)]
        fields: Fields,
    }
    let records = file.split(|&b| b == b'\n').flat_map(serde_json::from_slice::<Logged>);
    let cycles = records.filter(|logged| logged.kind == "cycle").map(|logged| logged.fields);
    let Fields { tripped, mut taken } = cycles.reduce(|mut so_far, next| {
        so_far.taken.extend(next.taken);
        Fields { tripped: next.tripped, taken: so_far.taken }
    })?;
    taken.retain(|_, taken| *taken != 0.0);
    let motors = line.actuators_of(line.section_of(me)).iter().map(|actuator| &actuator.name);
    let alarms = line.alarms.iter().map(|alarm| &alarm.name);
    Some(Latches {
        trips: by_position(motors, &tripped),
        alarms: Some(by_position(alarms, &taken)),
    })
}

fn by_position<'a, T: Copy>(
    names: impl Iterator<Item = &'a String>,
    values: &BTreeMap<String, T>,
) -> Vec<(u16, T)> {
    names.zip(0..).filter_map(|(name, at)| Some((at, *values.get(name)?))).collect()
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;
    use std::sync::Arc;
    use std::time::Duration;

    use baton_line::Record;
    use baton_model::{BootId, Epoch};
    use baton_os::clock::host_time;

    use super::*;
    use crate::gateway::log::Log;

    fn line() -> Line {
        const TEXT: &str = "
            name = 'line'
            copy = [
              { name = 'a', address = '127.0.0.1' },
              { name = 'b', address = '127.0.0.2' },
              { name = 'c', address = '127.0.0.3' },
            ]
            gateway = [{ name = 'g', address = '127.0.0.4', simulate = true }]
            [[unit]]
            name = 'T'
            gateways = ['g']
            sensors = [{ name = 'S', span = [0, 100] }]
            actuators = [{ name = 'M{1..2}', safe = 0 }]
            alarms = [
              { name = 'A', when = 'S > 40', text = 'High' },
              { name = 'B', when = 'S > 60', text = 'Very high' },
            ]";
        Line::parse("line.toml", TEXT).unwrap()
    }

    /// A life that obeys a command with each of these, so many minutes after its start.
    fn live(dir: &Path, commands: &[(u64, Latches)]) {
        let line = Arc::new(line());
        let mut log =
            Log::start(dir.into(), line, GatewayId(0), BootId(1), &Default::default()).unwrap();
        for (minutes, latches) in commands.iter().cloned() {
            let (epoch, input_age, values) = (Epoch(9), Duration::ZERO, Vec::new());
            let cycle = Record::Cycle {
                epoch,
                cycle: 1,
                input_age,
                values,
                latches,
                is_approximate: false,
            };
            log.write(host_time() + Duration::from_secs(60 * minutes), &cycle).unwrap();
        }
    }

    fn found(dir: &Path) -> Option<Latches> {
        read(dir, &line(), GatewayId(0))
    }

    fn only_file(dir: &Path) -> PathBuf {
        dir.read_dir().unwrap().next().unwrap().unwrap().path()
    }

    fn tripped(trips: &[(u16, u8)]) -> Latches {
        Latches { trips: trips.into(), alarms: Some(Vec::new()) }
    }

    #[test]
    fn the_last_cycles_trips_are_found_behind_an_idle_life_but_not_in_a_copy_of_its_file() {
        let dir = tempfile::tempdir().unwrap();
        live(dir.path(), &[(0, tripped(&[(0, 2)])), (0, tripped(&[(1, 6)]))]);
        let file = only_file(dir.path());
        live(dir.path(), &[]);
        assert_eq!(found(dir.path()), Some(tripped(&[(1, 6)])));
        std::fs::copy(&file, dir.path().join("image")).unwrap();
        std::fs::rename(dir.path().join("image"), &file).unwrap();
        assert_eq!(found(dir.path()), None);
    }

    #[test]
    fn its_alarms_are_found_though_they_last_changed_in_an_earlier_cycle_or_file() {
        let lists =
            [vec![], vec![(0, -1.0)], vec![(0, 0.1)], vec![(1, -1.0)], vec![(0, 0.1), (1, -1.0)]];
        let all = lists.map(|alarms| Latches { trips: Vec::new(), alarms: Some(alarms) });
        for (first, last) in all.iter().flat_map(|first| all.iter().map(move |it| (first, it))) {
            for minutes in [0, 6] {
                let dir = tempfile::tempdir().unwrap();
                live(dir.path(), &[(0, first.clone()), (0, last.clone()), (minutes, last.clone())]);
                assert_eq!(found(dir.path()).as_ref(), Some(last));
            }
        }
    }

    #[test]
    fn the_log_of_an_earlier_release_casts_no_doubt_on_the_saved_points() {
        let dir = tempfile::tempdir().unwrap();
        live(dir.path(), &[(0, tripped(&[]))]);
        let file = only_file(dir.path());
        let text = std::fs::read_to_string(&file).unwrap();
        std::fs::write(file, text.replace(r#""file":"#, r#""other":"#)).unwrap();
        live(dir.path(), &[]);
        assert_eq!(found(dir.path()), Some(Latches { trips: Vec::new(), alarms: None }));
    }
}

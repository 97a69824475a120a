//! Data directories that earlier releases really wrote, by `scripts/write-old-data`. They must migrate whole for good.
//!
//! Each line saved 11 and 5 and ran a dose. It lost two disks, and took 22 under a token that reseeded it. It saved 33
//! and ran another dose. The point with the 5 was removed. Then `a` took 44 under a second token, and all were killed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;
use baton_files::disk::{DataDir, EpochFile};
use baton_files::layout::{LineDir, PlantDir};
use baton_files::load;
use baton_log::disk::FileDisk;
use baton_log::earlier::without_birth;
use baton_log::{Loss, Recovered, State, Store};
use baton_migrate::{Edit, Plan, Request, Signer, Step, Summary, Verdict};
use baton_model::{ActionId, Epoch, GatewayId, Outcome, Owner};
use tempfile::TempDir;

const RELEASES: [&str; 3] = ["format-3", "format-3-with-orders", "format-6"];
/// These ended once the 44 had been saved.
const WITH_LOGS: [&str; 3] = ["format-8-protocol-14", "format-8", "format-9"];
const COPIES: [&str; 3] = ["a", "b", "c"];

type Files = BTreeMap<PathBuf, Vec<u8>>;

struct Plant(TempDir);

fn files_in(root: &Path) -> Files {
    let below = |entry: fs::DirEntry| match fs::read(entry.path()) {
        Ok(bytes) => vec![(entry.file_name().into(), bytes)],
        Err(_) => {
            let inner = files_in(&entry.path()).into_iter();
            inner.map(|(path, bytes)| (Path::new(&entry.file_name()).join(path), bytes)).collect()
        }
    };
    fs::read_dir(root).unwrap().flatten().flat_map(below).collect()
}

fn written_by(release: &str) -> Files {
    files_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases").join(release))
}

impl Plant {
    fn of(release: &str) -> Self {
        let plant = Self(tempfile::tempdir().unwrap());
        plant.put_back(release, "");
        plant
    }

    fn put_back(&self, release: &str, part: &str) {
        for (path, bytes) in written_by(release).iter().filter(|it| it.0.starts_with(part)) {
            let path = self.0.path().join(path);
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, bytes))
                .unwrap();
        }
    }

    fn dir(&self) -> LineDir {
        PlantDir::new(self.0.path()).line("bar")
    }

    fn data(&self, node: &str) -> PathBuf {
        self.dir().node(node).data()
    }

    fn files(&self) -> Files {
        files_in(self.0.path())
    }

    fn wipe(&self, node: &str) {
        fs::remove_dir_all(self.data(node)).and_then(|()| fs::create_dir(self.data(node))).unwrap();
    }

    fn plan(&self) -> Result<Plan> {
        self.plan_owning(&[])
    }

    fn plan_owning(&self, own: &[&str]) -> Result<Plan> {
        let signer = Signer { author: "", unix_ms: 0, sign: &|_| panic!("it has had no revision") };
        let edit = Edit::of(&self.dir(), None, &signer)?;
        Plan::make(&Request {
            edit: &edit,
            dirs: &[self.dir()],
            data: &|node| self.data(edit.line.name_of(node)),
            are_gathered: false,
            own: &Vec::from_iter(own.iter().filter_map(|it| edit.line.node_named(it))),
        })
    }

    fn migrate(&self) -> Summary {
        let plan = self.plan().unwrap();
        plan.steps.iter().try_for_each(Step::perform).unwrap();
        plan.summary
    }

    fn undoing(&self) -> Result<Plan> {
        let disks = [&COPIES.map(|copy| self.data(copy))[..], &[self.data("g1")]];
        Plan::undoing("bar", disks, &[self.dir().path().into()])
    }

    #[track_caller]
    fn assert_refused(&self, words: &str) {
        let refusal = format!("{:#}", self.plan().unwrap_err());
        assert!(refusal.contains(words), "{refusal}");
    }

    fn log(&self, copy: &str) -> Recovered {
        let line = load::line(&self.dir()).unwrap();
        let owner = Owner::of(&line, line.node_named(copy).unwrap());
        Store::open(FileDisk::new(self.data(copy)), owner, line.roster()).unwrap().1
    }

    /// What every copy begins with.
    fn state(&self) -> State {
        let [a, b, c] = COPIES.map(|copy| self.log(copy).state().clone());
        assert!(a == b && b == c);
        a
    }

    fn losses(&self) -> [Option<Loss>; 3] {
        COPIES.map(|copy| self.log(copy).loss())
    }

    fn value(&self, name: &str) -> Option<f64> {
        let state = self.state();
        let cell = state.cell(state.register(name)?)?;
        (cell.version != baton_log::Version::INITIAL).then_some(cell.value)
    }

    fn values(&self) -> [Option<f64>; 4] {
        ["T-BEFORE", "T-ALONE", "T-AFTER", "T-UNSAVED"].map(|name| self.value(name))
    }
}

#[test]
fn every_copy_gets_the_saved_values_the_survivors_write_and_both_actions() {
    for plant in RELEASES.map(Plant::of) {
        let summary = plant.migrate();
        assert!(summary.disks.iter().all(|it| it.found == Verdict::Sound), "{summary:?}");
        assert_eq!(
            (plant.values(), plant.losses()),
            ([11.0, 22.0, 33.0, 44.0].map(Some), [None; 3])
        );
        for (id, value) in [("before-the-reseed", 40.0), ("after-the-reseed", 60.0)] {
            let (dose, outcome) = plant.state().action(&ActionId(id.into())).unwrap();
            assert_eq!((dose.value, outcome), (value, Some(Outcome::Done)));
        }
    }
}

/// The releases that wrote format 3 dropped a removed point's value themselves.
#[test]
fn a_removed_point_keeps_the_value_that_format_6_kept_for_it() {
    let plant = Plant::of("format-6");
    plant.migrate();
    assert_eq!(plant.value("T-REMOVED"), Some(5.0));
}

#[test]
fn the_first_ceiling_is_above_every_old_epoch_and_the_fence_is_at_the_last_token() {
    for (release, token) in
        RELEASES.into_iter().zip([137_438_953_472, 137_438_953_472, 68_720_015_360])
    {
        let plant = Plant::of(release);
        plant.migrate();
        let line = load::line(&plant.dir()).unwrap();
        let fence = EpochFile::new(&plant.data("g1"), &line, GatewayId(0).into()).load();
        assert_eq!(fence.map(|it| it.0), Some(token), "{release}");
        let old_epochs = line.roster().node_ids().map(|node| {
            let name =
                if matches!(node, baton_model::NodeId::Copy(_)) { "ceiling" } else { "fence" };
            let path = plant.data(line.name_of(node)).join(format!("{name}.before-0.5"));
            let text = baton_files::disk::checked::read(&path).unwrap();
            text.rsplit_once(' ').unwrap().1.parse().unwrap()
        });
        let highest = old_epochs.fold(token, u64::max);
        for copy in line.roster().copy_ids() {
            let disk = baton_points::FileDisk::new(plant.data(line.name_of(copy)));
            let (_, log) = baton_points::Store::open(disk, &line, copy).unwrap();
            assert!(log.state().ceiling().0 > highest, "{release}");
        }
    }
}

#[test]
fn every_old_file_is_still_there_and_a_second_migration_has_nothing_to_do() {
    for release in RELEASES.into_iter().chain(["format-7"]).chain(WITH_LOGS) {
        let plant = Plant::of(release);
        plant.migrate();
        let files = plant.files();
        for (path, bytes) in written_by(release) {
            let kept = PathBuf::from(format!("{}.before-0.5", path.display()));
            assert_eq!(files.get(&kept).or(files.get(&path)), Some(&bytes), "{path:?}");
        }
        assert_eq!(plant.plan().unwrap().steps, []);
    }
}

#[test]
fn a_migration_that_is_killed_within_any_step_and_repeated_leaves_the_same_files() {
    let releases = RELEASES.into_iter().chain(["format-7"]).chain(WITH_LOGS);
    for (release, wiped) in releases.zip([&[][..], &["c"], &["b", "c"], &["b"], &["a"], &[], &[]]) {
        let whole = Plant::of(release);
        for copy in wiped.iter() {
            whole.wipe(copy);
        }
        let steps = whole.plan().unwrap().steps.len();
        whole.migrate();
        for done in 0..steps {
            let plant = Plant::of(release);
            for copy in wiped.iter() {
                plant.wipe(copy);
            }
            let steps = plant.plan().unwrap().steps;
            steps[..done].iter().try_for_each(Step::perform).unwrap();
            if let Step::Write(_, bytes) = &steps[done] {
                fs::write(steps[done].draft(), &bytes[..bytes.len() / 2]).unwrap();
            }
            plant.migrate();
            assert!(plant.files() == whole.files(), "{release}, after {done} steps");
        }
    }
}

#[test]
fn one_disk_that_is_empty_missing_or_damaged_anywhere_loses_nothing() {
    let faults: [fn(&Path); 5] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::remove_dir_all(file.parent().unwrap()).unwrap(),
        |file| fs::write(file, "rubbish").unwrap(),
        |file| fs::write(file, &fs::read(file).unwrap()[..40]).unwrap(),
        |file| {
            let mut bytes = fs::read(file).unwrap();
            let first_seal = bytes.windows(4).position(|it| it == b"SEAL").unwrap();
            bytes[first_seal - 1] ^= 1;
            fs::write(file, bytes).unwrap();
        },
    ];
    for (release, fault) in RELEASES.into_iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        let plant = Plant::of(release);
        fault(&plant.data("b").join("points.log"));
        assert_ne!(plant.migrate().disks[1].found, Verdict::Sound);
        assert_eq!(
            (plant.values(), plant.losses()),
            ([11.0, 22.0, 33.0, 44.0].map(Some), [None; 3])
        );
    }
}

#[test]
fn two_lost_disks_stay_marked_as_lost_so_that_the_line_waits_for_a_reseed() {
    let plant = Plant::of("format-6");
    for copy in ["a", "b"] {
        plant.wipe(copy);
    }
    assert!(plant.migrate().needs_reseed);
    assert_eq!(plant.losses(), [Some(Loss::Empty), Some(Loss::Empty), None]);
    assert_eq!(plant.values(), [Some(11.0), Some(22.0), Some(33.0), None]);
}

#[test]
fn a_line_most_of_whose_directories_are_elsewhere_is_refused() {
    let plant = Plant::of("format-6");
    for copy in ["a", "b"] {
        fs::remove_dir_all(plant.data(copy)).unwrap();
    }
    plant.assert_refused("give --disks");
}

#[test]
fn a_line_with_any_node_running_is_refused() {
    for node in ["c", "g1"] {
        let plant = Plant::of("format-6");
        let running = File::open(plant.data(node)).unwrap();
        running.lock().unwrap();
        plant.assert_refused(&format!("bar/{node} is running"));
    }
}

#[test]
fn another_plants_disk_is_refused_whether_or_not_either_plant_has_an_identity() {
    for (ours, theirs, words) in [
        ("format-6", "format-3", "of another plant"),
        ("format-7", "format-6", "of another plant"),
        ("format-6", "format-7", "of another plant"),
        ("format-3", "format-6", "of another plant"),
        ("format-3", "format-3-with-orders", "c/data may be another plant's"),
    ] {
        let plant = Plant::of(ours);
        plant.put_back(theirs, "lines/bar/c");
        plant.assert_refused(words);
    }
}

/// `a` alone has the 44, and its old file has gone.
#[test]
fn an_old_backup_of_one_disk_is_set_aside_and_takes_nothing_from_the_migrated_ones() {
    let plant = Plant::of("format-6");
    plant.migrate();
    fs::remove_file(plant.data("a").join("points.log.before-0.5")).unwrap();
    let before = ["a", "b"].map(|copy| files_in(&plant.data(copy)));
    plant.put_back("format-6", "lines/bar/c");
    assert!(plant.migrate().has_moved_on);
    assert!(["a", "b"].map(|copy| files_in(&plant.data(copy))) == before);
    assert_eq!(plant.losses(), [None, None, Some(Loss::Old)]);
    assert!(!plant.data("c").join("ceiling").exists());
}

/// The disk that turns up stands for any that has more than it had at the first attempt.
#[test]
fn a_minority_that_was_migrated_is_migrated_again_if_the_other_disks_have_more_by_now() {
    let plant = Plant::of("format-6");
    plant.wipe("a");
    let steps = plant.plan().unwrap().steps;
    steps
        .iter()
        .filter(|it| it.path().starts_with(plant.data("b")))
        .try_for_each(Step::perform)
        .unwrap();
    plant.put_back("format-6", "lines/bar/a");
    plant.migrate();
    assert_eq!((plant.value("T-UNSAVED"), plant.losses()), (Some(44.0), [None; 3]));
}

/// The ceiling in each copy's file of format 7.
const OLD_CEILING: Epoch = Epoch(68_720_525_328);

#[test]
fn logs_of_format_7_all_get_one_ceiling_above_the_old_files_though_some_of_those_are_lost() {
    for (lost, generations) in [(&[][..], 0), (&["a"], 0), (&COPIES, 1)] {
        let plant = Plant::of("format-7");
        for copy in lost.iter() {
            fs::remove_file(plant.data(copy).join("ceiling")).unwrap();
        }
        assert!(plant.migrate().keeps_logs);
        let [a, b, c] = COPIES.map(|copy| plant.log(copy).state().ceiling());
        assert!(a > OLD_CEILING && a == b && b == c);
        assert_eq!(
            (a.generation() - OLD_CEILING.generation(), plant.losses()),
            (generations, [None; 3])
        );
    }
}

/// With the old ceilings deleted, it would otherwise be given the next generation, and sign what no other log covers.
#[test]
fn a_late_log_of_format_7_gets_no_higher_ceiling_than_the_others_have() {
    let plant = Plant::of("format-7");
    plant.migrate();
    for it in COPIES.iter() {
        fs::remove_file(plant.data(it).join("ceiling.before-0.5")).unwrap();
    }
    plant.put_back("format-7", "lines/bar/c");
    plant.migrate();
    assert_eq!(plant.log("c").state().ceiling(), plant.log("a").state().ceiling());
}

#[test]
fn two_foreign_disks_are_refused_beside_the_plants_own_even_if_that_is_vouched_for() {
    for [ours, theirs] in [[RELEASES[0], RELEASES[1]], [RELEASES[1], RELEASES[0]]] {
        let plant = Plant::of(ours);
        for it in ["lines/bar/b", "lines/bar/c"] {
            plant.put_back(theirs, it);
        }
        plant.assert_refused("may be another plant's");
        match plant.plan_owning(&["a"]) {
            Ok(plan) => {
                assert_eq!([1, 2].map(|at| plan.summary.disks[at].found), [Verdict::Unrelated; 2])
            }
            Err(why) => assert!(why.to_string().contains("b/data may be another plant's"), "{why}"),
        }
    }
}

#[test]
fn each_log_of_format_8_or_9_is_refused_until_it_is_migrated_and_then_has_every_value_and_action() {
    for plant in WITH_LOGS.map(Plant::of) {
        let line = load::line(&plant.dir()).unwrap();
        for node in line.roster().copy_ids().map(Into::into) {
            let refusal = DataDir::check(&plant.data(line.name_of(node)), &line, node).unwrap_err();
            assert!(format!("{refusal:#}").contains("baton upgrade migrate"), "{refusal:#}");
        }
        let summary = plant.migrate();
        assert!(summary.keeps_logs && !summary.needs_reseed);
        assert_eq!(plant.losses(), [None; 3]);
        for state in COPIES.map(|copy| plant.log(copy).latest_state()) {
            let value = |name| state.cell(state.register(name).unwrap()).unwrap().value;
            let values = ["T-BEFORE", "T-REMOVED", "T-ALONE", "T-AFTER", "T-UNSAVED"].map(value);
            assert_eq!(values, [11.0, 5.0, 22.0, 33.0, 44.0]);
            assert!(state.action(&ActionId("after-the-reseed".into())).is_some());
        }
    }
}

#[test]
fn a_log_of_format_8_with_a_survivors_unsaved_write_is_refused() {
    Plant::of("format-8-unsaved").assert_refused("bar/a has a survivor's writes");
}

#[test]
fn a_log_of_format_8_that_alone_was_put_back_from_a_backup_stays_marked_as_old() {
    for done in 0..=4 {
        let plant = Plant::of("format-8");
        for copy in ["a", "c"] {
            let path = plant.data(copy).join("points.log");
            fs::write(&path, without_birth(&fs::read(&path).unwrap()).unwrap()).unwrap();
        }
        // It is killed near its end.
        let steps = plant.plan().unwrap().steps;
        steps[..steps.len() - done].iter().try_for_each(Step::perform).unwrap();
        plant.migrate();
        assert_eq!(plant.losses(), [None, Some(Loss::Old), None]);
    }
}

#[test]
fn an_undoing_that_is_killed_at_any_step_and_repeated_gives_back_every_file() {
    for release in WITH_LOGS {
        let mut before = written_by(release);
        for (path, bytes) in &mut before {
            if path.ends_with("points.log") {
                *bytes = without_birth(bytes).unwrap();
            }
        }
        for done in 0.. {
            let plant = Plant::of(release);
            plant.migrate();
            let steps = plant.undoing().unwrap().steps;
            let Some(first) = steps.get(..done) else { break };
            first.iter().try_for_each(Step::perform).unwrap();
            plant.undoing().unwrap().steps.iter().try_for_each(Step::perform).unwrap();
            assert!(plant.files() == before, "{release}, after {done} steps");
        }
    }
}

#[test]
fn an_undoing_is_refused_unless_it_sees_the_copies_logs() {
    let faults: [fn(&Plant); 2] = [
        |plant| fs::remove_dir_all(plant.data("a")).unwrap(),
        |plant| ["a", "b"].into_iter().for_each(|copy| plant.wipe(copy)),
    ];
    for fault in faults {
        let plant = Plant::of("format-9");
        plant.migrate();
        fault(&plant);
        assert!(plant.undoing().unwrap_err().to_string().contains("give --disks"));
    }
}

#[test]
fn a_running_gateway_is_refused_though_its_own_files_need_nothing() {
    let plant = Plant::of("format-9");
    let running = File::open(plant.data("g1")).unwrap();
    running.lock().unwrap();
    plant.assert_refused("bar/g1 is running");
}

/// Their snapshots were taken at different entries, and lack a part that today's rules make of later ones.
#[test]
fn copies_of_format_9_agree_on_what_their_entries_add_up_to() {
    let plant = Plant::of("format-9");
    plant.migrate();
    let [a, b, c] = COPIES.map(|copy| plant.log(copy).latest_state());
    assert!(a == b && b == c);
    assert_ne!(a.overridden().count(), 0);
}

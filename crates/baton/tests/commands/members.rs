//! Copies and gateways that are added, removed and moved while their line runs.

mod changes;

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use baton_admin::manifest::ProcessId;
use baton_admin::supervisor::Supervisor;

use crate::harness::{Plant, RECIPE, Remote, Site, block_on, copy_tree, eventually, text};

const FILE: &str = "plant/lines/line-01/line.toml";
const APPLY: &str = "apply plant new.toml --yes";
/// What follows the table of a third gateway.
const UNIT: &str = "simulate = true\n\n[[unit]]\nname = 'X'\ngateways = ['g3']\nsensors = [{ name = 'T', span = [0, 100] }]\n\
    points = [{ name = 'P', span = [0, 100], initial = 4 }]\nactuators = [{ name = 'V', safe = 0, follows = 'P' }]\n\
    calculations = [{ name = 'C', value = '2 * P', span = [0, 200] }]\n";

/// Runs the processes that a plant did not begin with. It stops none, so those that leave must stop by themselves.
pub struct Newcomers<'a> {
    plant: &'a Plant,
    pub started: Vec<Supervisor>,
}

impl<'a> Newcomers<'a> {
    pub fn of(plant: &'a Plant) -> Self {
        Self { plant, started: Vec::new() }
    }

    fn start(&mut self) {
        let mut manifest = self.plant.site.manifest();
        let known = self
            .started
            .iter()
            .chain([&self.plant.supervisor])
            .flat_map(|it| &it.manifest().processes);
        manifest.processes.retain(move |new| !known.clone().any(|it| it.argv == new.argv));
        if !manifest.processes.is_empty() {
            self.started.push(Supervisor::new(manifest, &self.plant.site.path("plant/output")));
            self.started.last().unwrap().start_all().unwrap();
        }
    }

    pub fn run(&mut self, arguments: &str) -> String {
        let mut command = self.plant.site.command(arguments);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        while child.try_wait().unwrap().is_none() {
            self.start();
            std::thread::sleep(Duration::from_millis(20));
        }
        let output = child.wait_with_output().unwrap();
        let said = text([output.stdout, output.stderr].concat());
        assert!(output.status.success(), "{said}");
        said
    }

    fn apply(&mut self, file: &str) -> String {
        fs::write(self.plant.site.path("new.toml"), file).unwrap();
        self.run(APPLY)
    }

    /// Every listed process stops at once, and starts again.
    pub fn black_out(&mut self) {
        self.plant.supervisor.stop_all(Duration::ZERO);
        self.started = vec![Supervisor::new(
            self.plant.site.manifest(),
            &self.plant.site.path("plant/output"),
        )];
        self.started[0].start_all().unwrap();
    }
}

impl Plant {
    fn text(&self) -> String {
        fs::read_to_string(self.site.path(FILE)).unwrap()
    }

    fn table(&self, kind: &str, name: &str, host: u8) -> String {
        format!("\n[[{kind}]]\nname = \"{name}\"\naddress = \"{}\"\n", self.site.address(host))
    }

    fn moved(&self, file: &str, node: &str, host: u8) -> String {
        file.replace(
            &format!("\"{}\"", self.process(node).address),
            &format!("\"{}\"", self.site.address(host)),
        )
    }

    fn assert_is_healthy_with(&self, nodes: &str) {
        let mut listed = Vec::from_iter(self.site.manifest().nodes().map(|it| it.id.clone()));
        listed.sort();
        assert_eq!(listed.join(" "), nodes);
        self.site.wait_for_health("healthy");
        self.site.ok("check plant");
    }

    fn wait_for_exit(&self, node: &str) {
        eventually(|| {
            self.supervisor
                .pid(&ProcessId::new("line-01", node))
                .map_or(Ok(()), |_| Err(format!("{node} to stop")))
        });
    }
}

fn without(file: &str, node: &str) -> String {
    Vec::from_iter(
        file.split("\n\n").filter(|it| !it.contains(&format!("]]\nname = \"{node}\"\n"))),
    )
    .join("\n\n")
}

fn assert_that_three_to_five_and_back_loses_nothing(flags: &str) {
    let plant = Plant::start_at(Site::alone(), flags);
    let mut newcomers = Newcomers::of(&plant);
    plant.assert_undisturbed_by(|| {
        newcomers
            .apply(&(plant.text() + &plant.table("copy", "d", 20) + &plant.table("copy", "e", 21)));
        plant.site.wait_for_health("healthy");
        assert_eq!(plant.site.manifest().copies("line-01").count(), 5);
        assert!(plant.site.ok(APPLY).contains("Nothing changes"));
        newcomers.run("rollback --yes");
    });
    plant.site.wait_for_health("healthy");
    assert_eq!(plant.site.manifest().copies("line-01").count(), 3);
}

#[test]
fn three_copies_become_five_and_three_again_under_load_and_lose_no_cycle_or_write() {
    assert_that_three_to_five_and_back_loses_nothing("");
}

#[test]
fn a_paired_line_with_tls_goes_from_three_copies_to_five_and_back_and_loses_no_cycle_or_write() {
    assert_that_three_to_five_and_back_loses_nothing("--paired --tls");
}

#[test]
fn a_line_outlives_all_its_first_copies_and_their_keys() {
    let plant = Plant::start("");
    let mut newcomers = Newcomers::of(&plant);
    plant.site.ok(&format!("set {RECIPE}=7"));
    plant.kill(&["c"]);
    for (old, new, host) in [("c", "d", 20), ("a", "e", 21), ("b", "a", 22)] {
        newcomers.apply(&(without(&plant.text(), old) + &plant.table("copy", new, host)));
        plant.wait_for_exit(old);
    }
    plant.site.fails("copy plant/lines/line-01/b", "has no node b");
    plant.site.ok("rotate");
    newcomers.black_out();
    plant.assert_is_healthy_with("a d e g1 g2");
    assert_eq!(plant.site.value(RECIPE), 7.0);

    for copy in ["a", "d"] {
        newcomers.started[0].kill(&ProcessId::new("line-01", copy)).unwrap();
    }
    plant.site.wait_for_health("no_output");
    plant.site.ok("arbiter grant plant --line line-01 --survivor e --yes");
    plant.wait_for_command("g1", "e");
}

#[test]
fn a_copy_that_moves_while_its_old_self_is_frozen_is_not_troubled_by_that() {
    let plant = Plant::start("");
    let mut newcomers = Newcomers::of(&plant);
    plant.site.ok("handover --to c");
    plant.freeze("c");
    plant.site.wait_for_health("degraded");
    newcomers.apply(&plant.moved(&plant.text(), "c", 20));
    plant.supervisor.resume(&ProcessId::new("line-01", "c")).unwrap();
    plant.assert_is_healthy_with("a b c g1 g2");
    plant.kill(&["a"]);
    plant.site.ok(&format!("set {RECIPE}=7"));
    drop(newcomers);
    plant.assert_audit_is_clean();
}

#[test]
fn a_file_that_would_leave_no_majority_changes_nothing() {
    let plant = Plant::start("");
    let (first, manifest) = (plant.text(), plant.site.manifest());
    let refuse = |file: String, words| {
        fs::write(plant.site.path("new.toml"), file).unwrap();
        plant.site.fails(APPLY, words);
    };
    refuse(
        without(&plant.moved(&first, "b", 20), "c") + &plant.table("copy", "d", 21),
        "too few copies would stay for a majority: 1 of 3",
    );
    plant.kill(&["b"]);
    refuse(plant.moved(&first, "c", 20), "only 1 of 2 copies would be serving");
    assert_eq!((plant.text(), plant.site.manifest()), (first, manifest));
    assert_eq!(plant.site.json("revisions")["lines"]["line-01"]["running"], 1);
}

#[test]
fn a_change_of_copies_is_finished_by_running_it_again_after_a_blackout_at_each_step() {
    let plant = Plant::start("");
    let mut newcomers = Newcomers::of(&plant);
    fs::write(
        plant.site.path("new.toml"),
        without(&plant.text(), "a") + &plant.table("copy", "d", 20),
    )
    .unwrap();
    for (value, step) in
        ["admit d", "count a majority of", "count only the new voters"].iter().enumerate()
    {
        plant.site.ok(&format!("set {RECIPE}={value}"));
        let apply = plant.site.spawn(APPLY);
        eventually(|| {
            let printed = apply.printed();
            let has_taken = |step: &str| printed.contains(&format!("line-01: {step}"));
            // The copies may take the last of these themselves. The command then tells of the next.
            let is_taken = has_taken(step) || (value == 2 && has_taken("stop a"));
            is_taken.then_some(()).ok_or(format!("`{step}` in:\n{printed}"))
        });
        drop(apply);
        newcomers.black_out();
        eventually(|| {
            Some(())
                .filter(|()| plant.site.output(&format!("get {RECIPE}")).status.success())
                .ok_or("a majority".into())
        });
        assert_eq!(plant.site.value(RECIPE), value as f64);
        eventually(|| {
            Some(())
                .filter(|()| plant.site.output("apply plant new.toml --dry-run").status.success())
                .ok_or("a plan".into())
        });
        if value == 0 && plant.site.manifest().copies("line-01").count() == 3 {
            plant.site.spawn(APPLY).wait_for("Waiting for these to be started");
            newcomers.start();
        }
    }
    newcomers.run(APPLY);
    plant.assert_is_healthy_with("b c d g1 g2");
    drop(newcomers);
    plant.assert_audit_is_clean();
}

#[test]
fn a_gateway_comes_and_goes_with_its_unit_and_costs_the_others_no_cycle() {
    let plant = Plant::start_at(Site::alone(), "");
    let mut newcomers = Newcomers::of(&plant);
    let first = plant.text();
    plant.assert_undisturbed_by(|| {
        for host in [20, 21] {
            newcomers.apply(&(first.clone() + &plant.table("gateway", "g3", host) + UNIT));
            plant.assert_is_healthy_with("a b c g1 g2 g3");
            plant.site.ok(&format!("set X-P={host}"));
            eventually(|| {
                Some(())
                    .filter(|()| {
                        plant.site.value("X-C") == f64::from(2 * host)
                            && plant.site.value("X-T").is_number()
                    })
                    .ok_or("g3's values".into())
            });
            newcomers.apply(&first);
            fs::remove_dir_all(plant.site.path("plant/lines/line-01/g3/log")).unwrap();
        }
    });
    plant.assert_is_healthy_with("a b c g1 g2");
}

#[test]
fn a_partner_is_moved_removed_and_added() {
    let plant = Plant::start_at(Site::alone(), "--paired");
    let mut newcomers = Newcomers::of(&plant);
    let moved = plant.moved(&plant.text(), "g1", 20);
    for (file, gateways) in
        [(moved.clone(), "g1 g1b"), (without(&moved, "g1b"), "g1"), (moved, "g1 g1b")]
    {
        newcomers.apply(&file);
        plant.assert_is_healthy_with(&format!("a b c {gateways} g2 g2b"));
    }
    let before = plant.cycles("g1b").len();
    newcomers.started[0].kill(&ProcessId::new("line-01", "g1")).unwrap();
    eventually(|| {
        Some(()).filter(|()| plant.cycles("g1b").len() > before).ok_or("g1b to write".into())
    });
    drop(newcomers);
    plant.assert_audit_is_clean();
}

#[test]
fn one_command_replaces_a_dead_machine_on_all_its_lines() {
    let Remote { hosts: [_first, dead, _third], site } = Remote::start("--lines 2");
    site.ok(&format!("set --line line-02 {RECIPE}=7"));
    drop(dead);
    site.wait_for_health("degraded");
    let (old, new) = (site.address(2), site.address(4));
    let command = site.spawn(&format!("replace plant {old} {new} --yes --isolated"));
    command.wait_for("Waiting for these to be started");
    copy_tree(&site.path(&format!("plant/hosts/{new}")), &site.path(&format!("far/{new}")));
    let _new = site.spawn(&format!("up far/{new}"));
    command.wait_for("line-01 runs revision");
    command.wait_for("line-02 runs revision");
    eventually(|| {
        Some(text(site.output("status --json").stdout))
            .filter(|it| it.matches(r#""health":"healthy""#).count() < 2)
            .map_or(Ok(()), Err)
    });
    assert!(site.ok(&format!("get --line line-02 {RECIPE}")).contains('7'));
    assert!(site.manifest().nodes().all(|it| it.address.to_string() != old));
    assert!(site.ok(&format!("replace plant {old} {new} --yes")).contains("Nothing changes"));
}

#[test]
fn no_change_begins_that_rests_on_a_dead_copy_or_leaves_a_gateway_untold() {
    let plant = Plant::start("");
    plant.kill(&["b", "g2"]);
    plant.site.wait_for_health("degraded");
    std::thread::sleep(Duration::from_secs(1));
    for (node, complaint) in [("c", "only 1 of 2"), ("g2", "--isolated")] {
        fs::write(plant.site.path("new.toml"), plant.moved(&plant.text(), node, 20)).unwrap();
        plant.site.fails(APPLY, complaint);
        assert!(!plant.site.path("plant/lines/line-01/revision").exists());
    }
}

#[test]
fn no_gateway_joins_while_every_older_one_would_miss_that() {
    let plant = Plant::start("");
    plant.kill(&["g1", "g2"]);
    plant.site.wait_for_health("no_output");
    std::thread::sleep(Duration::from_secs(1));
    let file = plant.text() + &plant.table("gateway", "g3", 20) + UNIT;
    fs::write(plant.site.path("new.toml"), file).unwrap();
    plant.site.fails(&format!("{APPLY} --no-wait"), "does not hear g1, g2");
    assert!(!plant.site.path("plant/lines/line-01/revision").exists());

    plant.restart(&["g1"]);
    let before = plant.cycles("g1").len();
    eventually(|| (plant.cycles("g1").len() > before).then_some(()).ok_or("g1's cycles".into()));
    Newcomers::of(&plant).run(APPLY);
    assert!(plant.text().contains("g3"));
}

#[test]
fn the_copies_leave_the_line_to_the_new_voters_though_the_command_is_cut_short() {
    let plant = Plant::start("");
    let mut newcomers = Newcomers::of(&plant);
    let file = without(&plant.text(), "c") + &plant.table("copy", "d", 20);
    fs::write(plant.site.path("new.toml"), file).unwrap();
    plant.site.ok(&format!("{APPLY} --no-wait"));
    newcomers.start();
    plant.site.spawn(APPLY).wait_for("line-01: count a majority of a, b, d too");
    eventually(|| {
        let nodes = block_on(plant.client("a").revisions()).unwrap().nodes;
        nodes.values().all(|&it| it == Some(4)).then_some(()).ok_or(format!("{nodes:?}"))
    });

    plant.kill(&["b", "c"]);
    eventually(|| {
        let output = plant.site.output(&format!("set {RECIPE}=7"));
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });
    // For a moment the dead still count as heard.
    eventually(|| {
        let nodes = block_on(plant.client("a").revisions()).unwrap().nodes;
        (nodes["b"].or(nodes["c"]).is_none()).then_some(()).ok_or(format!("{nodes:?}"))
    });
    newcomers.run(APPLY);
    newcomers.black_out();
    plant.assert_is_healthy_with("a b d g1 g2");
    assert_eq!(plant.site.value(RECIPE), 7.0);
    drop(newcomers);
    plant.assert_audit_is_clean();
}

#[test]
fn a_change_of_copies_can_be_taken_back_by_most_of_the_old_voters() {
    let plant = Plant::start("");
    fs::write(plant.site.path("old.toml"), plant.text()).unwrap();
    fs::write(plant.site.path("new.toml"), plant.moved(&plant.text(), "c", 20)).unwrap();
    plant.site.spawn(APPLY).wait_for("line-01: count a majority of a, b too");
    eventually(|| {
        let nodes = block_on(plant.client("a").revisions()).unwrap().nodes;
        nodes.values().all(|&it| it == Some(2)).then_some(()).ok_or(format!("{nodes:?}"))
    });
    plant.kill(&["b"]);
    plant.site.wait_for_health("no_output");
    baton_known::still_fails("a-change-of-copies-cannot-go-back", "is not taken back", || {
        let output = plant.site.output("apply plant old.toml --yes");
        assert!(output.status.success(), "it is not taken back: {}", text(output.stderr));
    });
}

#[test]
fn a_gateway_neither_loses_nor_gains_a_partner_during_a_dose() {
    let plant = Plant::start("--paired");
    let (mut newcomers, paired) = (Newcomers::of(&plant), plant.text());
    let actuators = block_on(plant.client("a").catalog()).unwrap().actuators;
    let valve = &actuators.iter().find(|it| it.actions && it.gateway == "g1").unwrap().name;
    for (id, text) in [("first", without(&paired, "g1b")), ("second", paired)] {
        plant.site.wait_for_health("healthy");
        fs::write(plant.site.path("during-a-dose.toml"), &text).unwrap();
        let dose = format!("act {valve} 80 --duration-ms 12000 --id {id}");
        plant.site.ok(&dose);
        plant.site.fails("apply plant during-a-dose.toml --yes", "has a dose running");
        eventually(|| {
            let mut dosing = ["a", "b", "c"]
                .into_iter()
                .flat_map(|copy| block_on(plant.client(copy).revisions()).unwrap().dosing);
            dosing.next().map_or(Ok(()), |it| Err(format!("the dose of {it} to end")))
        });
        assert_eq!(plant.site.json(&dose)["state"], "done");
        newcomers.apply(&text);
    }
}

#[test]
fn a_gateway_gains_a_partner_and_loses_no_cycle() {
    let plant = Plant::start("--paired");
    let (mut newcomers, paired) = (Newcomers::of(&plant), plant.text());
    newcomers.apply(&without(&paired, "g1b"));
    plant.site.wait_for_health("healthy");
    let from = baton_lab::clock::now();
    newcomers.apply(&paired);
    plant.site.wait_for_health("healthy");
    let report = baton_audit::audit_paths(&[plant.site.path("plant")], &Default::default());
    let report = report.unwrap();
    baton_known::still_fails("a-change-of-partners-pauses-a-section", "cycles were lost", || {
        let gaps = Vec::from_iter(report.lines[0].gaps.iter().filter(|it| it.until > from));
        assert!(gaps.is_empty(), "cycles were lost: {gaps:?}");
    });
}

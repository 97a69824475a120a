//! Changing a line while it runs: `apply`, `revisions` and `rollback`.

use std::time::Duration;
use std::{fs, thread};

use baton_admin::client::{CopyClient, Error};
use baton_audit::LogEvent;
use baton_model::{Line, Revision};
use baton_wire::RevisionKey;
use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{Plant, RECIPE, Running, SMALL, Site, block_on, copy_tree, eventually, text};

const FILE: &str = "plant/lines/line-01/line.toml";
const MORE_POINTS: (&str, &str) = ("RCP{001..120}", "RCP{001..121}");

/// Writes to `name` the text of `from`, with each of these pieces replaced.
fn edit(site: &Site, from: &str, name: &str, edits: &[(&str, &str)]) {
    let replace = |text: String, &(old, new): &(&str, &str)| {
        assert!(text.contains(old), "{old}");
        text.replace(old, new)
    };
    let text = fs::read_to_string(site.path(from)).unwrap();
    fs::write(site.path(name), edits.iter().fold(text, replace)).unwrap();
}

fn node(site: &Site, kind: &str, name: &str, host: u8) -> String {
    format!("[[{kind}]]\nname = \"{name}\"\naddress = \"{}\"\n", site.address(host))
}

fn append(site: &Site, name: &str, more: &str) {
    let text = fs::read_to_string(site.path(name)).unwrap();
    fs::write(site.path(name), format!("{text}\n{more}")).unwrap();
}

/// The table of one of a generated line's copies.
fn table_of(site: &Site, copy: &str) -> String {
    let text = fs::read_to_string(site.path(FILE)).unwrap();
    let from = text.find(&format!("[[copy]]\nname = \"{copy}\"")).unwrap();
    text[from..].split_inclusive("\n\n").next().unwrap().to_owned()
}

fn up(site: &Site, flags: &str) -> Running {
    site.ok(&format!("init plant {SMALL} {} {flags}", site.base()));
    let up = site.spawn("up");
    site.wait_for_health("healthy");
    up
}

fn revisions_obeyed(plant: &Plant, gateway: &str) -> Vec<u64> {
    let named = plant.log(gateway).into_iter().filter_map(|event| match event {
        LogEvent::Cycle { revision, .. } => revision,
        _ => None,
    });
    let mut revisions: Vec<_> = named.collect();
    revisions.dedup();
    revisions
}

#[test]
fn under_load_a_change_and_its_rollback_lose_no_cycle_and_no_write() {
    let plant = Plant::start_at(Site::alone(), "");
    let site = &plant.site;
    let first = fs::read_to_string(site.path(FILE)).unwrap();
    site.ok("set R01-FIC402.GAIN=0.5");
    let edits = [MORE_POINTS, ("setpoint = 2500, gain = 0.7", "setpoint = 2500, gain = 0.8")];
    edit(site, FILE, FILE, &edits);
    plant.assert_undisturbed_by(|| {
        let plan = site.ok(&format!("apply plant {FILE} --dry-run"));
        assert!(plan.contains("R01-FIC402.GAIN stays 0.5, although the file says 0.8"), "{plan}");
        assert!(plan.contains("R02-FIC402.GAIN goes from 0.7 to 0.8"), "{plan}");
        site.fails(&format!("apply plant {FILE}"), "nothing has changed");
        assert_eq!(site.status()["revision"], 1);

        site.ok(&format!("apply plant {FILE} --yes --author ann --note retune"));
        assert_eq!(
            [&revisions_obeyed(&plant, "g1"), &revisions_obeyed(&plant, "g2")],
            [&[1, 2]; 2]
        );
        assert_eq!([site.value("R01-FIC402.GAIN"), site.value("R02-FIC402.GAIN")], [0.5, 0.8]);
        site.ok("set R01-RCP121=7");
        site.ok("rollback --yes");
    });
    assert_eq!(revisions_obeyed(&plant, "g1"), [1, 2, 3]);
    site.fails("get R01-RCP121", "there is no point");
    assert_eq!(fs::read_to_string(site.path(FILE)).unwrap(), first);
    assert_eq!(site.ok("revisions --show 1"), first);

    let listed = &site.json("revisions")["lines"][0]["revisions"];
    assert_eq!([&listed[0]["note"], &listed[1]["author"]], ["back to revision 1", "ann"]);
    assert!(listed[1]["changes"][1].as_str().unwrap().ends_with("gain 0.7 → 0.8"), "{listed}");
    assert!(site.ok("rollback --to 2 --yes").contains("Points that return"));
    assert_eq!(site.value("R01-RCP121"), 7.0);
}

#[test]
fn the_plan_names_the_outputs_that_then_do_move() {
    let plant = Plant::start("");
    edit(
        &plant.site,
        FILE,
        "new.toml",
        &[("\"PV304\", setpoint = 50", "\"PV304\", output_limits = [0, 30], setpoint = 50")],
    );
    let plan = &plant.site.json("apply plant new.toml --yes")["lines"][0]["plan"];
    let moves = plan["moves"].as_array().unwrap();
    assert_eq!(moves.len(), 20, "{plan}");
    assert!(
        moves
            .iter()
            .all(|it| it["actuator"].as_str().unwrap().ends_with("PV304") && it["to"] == 30.0)
    );
    eventually(|| {
        Some(()).filter(|()| plant.site.value("R20-PIC304.OUT") == 30.0).ok_or("the limit".into())
    });
}

#[test]
fn bad_input_changes_nothing_and_gets_one_message() {
    let plant = Plant::start("--lines 2");
    let site = &plant.site;
    let two_new = [node(site, "copy", "d", 101), node(site, "copy", "e", 101)];
    let (b, c) = (table_of(site, "b"), table_of(site, "c"));
    let taken = format!("\"{}\"", site.manifest().copies("line-02").next().unwrap().address);
    for (edits, complaint) in [
        (vec![("gain = 0.7", "gian = 0.7")], "new.toml:"),
        (vec![("line-01", "line-07")], "is for line-07, and not for any line of this plant"),
        (vec![("line-01", "line-02")], "both use"),
        (
            vec![("lease_ms = 1500", "lease_ms = 1400")],
            "lease_ms cannot change while the line runs",
        ),
        (vec![(r#"["g1", "g2"]"#, r#"["g2", "g1"]"#)], "would move to another gateway"),
        (vec![(&*c, "")], "the line has 2 copies"),
        (vec![(&*c, &*two_new.concat())], "is used twice"),
        (vec![(&*format!("\"{}\"", site.address(3)), &*taken)], "both use"),
    ] {
        edit(site, FILE, "new.toml", &edits);
        site.fails("apply plant new.toml --yes", complaint);
        let stderr = text(site.output("apply plant new.toml --yes").stderr);
        assert_eq!(stderr.matches("error:").count(), 1, "{stderr}");
    }
    edit(site, FILE, "new.toml", &[MORE_POINTS]);
    site.fails("apply plant new.toml --yes --line 2", "and not for line-02");
    site.fails("apply plant new.toml --yes --if-revision 4", "runs revision 1, and not 4");
    site.fails("apply plant missing.toml --yes", "missing.toml");
    site.fails("rollback --line 1 --yes", "nothing to go back to");

    fs::rename(site.path("plant/revision.key"), site.path("kept.key")).unwrap();
    site.fails("apply plant new.toml --yes", "only the plant's key can sign");
    fs::rename(site.path("kept.key"), site.path("plant/revision.key")).unwrap();
    plant.kill(&["c"]);
    edit(site, FILE, "moved.toml", &[(&b, &node(site, "copy", "b", 102))]);
    site.fails("apply plant moved.toml --yes", "would leave no majority, since c and b");
    plant.kill(&["b"]);
    site.fails("apply plant new.toml --yes", "no majority without b and c, so nothing has changed");
    plant.restart(&["b", "c"]);
    site.ok("status --wait 1m");
    assert_eq!(site.json("status")["lines"][1]["revision"], 1);
    assert_eq!(revisions_obeyed(&plant, "g1"), [1]);
}

#[test]
fn a_copy_takes_a_revision_only_from_an_engineer_and_only_with_the_plants_signature() {
    let plant = Plant::start("--lines 2");
    let read = |path: &str| fs::read_to_string(plant.site.path(path)).unwrap();
    let key = RevisionKey::from_text(&read("plant/revision.key")).unwrap();
    let arbiter = baton_wire::ArbiterKey::from_text(&read("plant/arbiter/arbiter.key")).unwrap();
    let next = |line| {
        Line::load(plant.site.path(&format!("plant/lines/{line}/line.toml"))).unwrap().next()
    };
    let (ours, theirs) = (next("line-01"), next("line-02"));
    let good = Revision::seal(&ours, |text| key.sign(text));
    let status_of =
        |client: &CopyClient, revision: &Revision| match block_on(client.activate(revision)) {
            Ok(_) => 200,
            Err(Error::Refused { status, .. }) => status,
            Err(error) => panic!("{error}"),
        };
    let engineer = plant.client("a");
    assert_eq!(status_of(&engineer, &Line::draft("", &ours).unwrap().revision), 422);
    assert_eq!(status_of(&engineer, &Revision::seal(&ours, |text| arbiter.sign(text))), 422);
    assert_eq!(status_of(&engineer, &Revision::seal(&theirs, |text| key.sign(text))), 422);
    assert_eq!(status_of(&plant.client_as("a", "ann --role operator"), &good), 403);
    assert_eq!(block_on(engineer.status()).unwrap().revision, 1);

    assert_eq!([&engineer, &plant.client("b")].map(|client| status_of(client, &good)), [200; 2]);
    let rival = baton_model::Contents { note: "mine".into(), ..ours };
    assert_eq!(status_of(&plant.client("c"), &Revision::seal(&rival, |text| key.sign(text))), 409);
}

#[test]
fn of_two_engineers_at_once_one_wins_and_the_other_is_told_who() {
    let plant = Plant::start("");
    let site = &plant.site;
    for (round, name) in (2..=6).flat_map(|round| [(round, "ann"), (round, "bob")]) {
        let count = format!("RCP{{001..{}}}", 120 + 2 * round + usize::from(name == "bob"));
        edit(site, FILE, &format!("{name}{round}.toml"), &[(MORE_POINTS.0, &count)]);
    }
    for round in 2..=6 {
        let apply =
            |name| site.output(&format!("apply plant {name}{round}.toml --yes --author {name}"));
        let [ann, bob] = thread::scope(|scope| {
            ["ann", "bob"].map(|it| scope.spawn(move || apply(it))).map(|it| it.join().unwrap())
        });
        assert_ne!(ann.status.success(), bob.status.success(), "{ann:?}\n{bob:?}");
        let (winner, loser) = if ann.status.success() { ("ann", bob) } else { ("bob", ann) };
        let refusal = text(loser.stderr);
        assert!(
            refusal.contains(&format!("{winner} has just applied revision {round}")),
            "{refusal}"
        );
        assert_eq!(
            fs::read(site.path(FILE)).unwrap(),
            fs::read(site.path(&format!("{winner}{round}.toml"))).unwrap()
        );
    }
    assert_eq!(revisions_obeyed(&plant, "g2"), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_node_that_loses_its_disk_runs_the_lines_revision_whatever_has_been_done_to_the_file() {
    let plant = Plant::start("");
    let site = &plant.site;
    let lose_disks = |nodes: &[&str]| {
        for node in nodes {
            plant.kill(&[node]);
            fs::remove_dir_all(&plant.process(node).data).unwrap();
            plant.restart(&[node]);
            site.ok("status --wait 1m");
        }
    };
    site.ok("status --wait 1m");
    edit(site, FILE, FILE, &[MORE_POINTS]);
    lose_disks(&["b", "g1"]);
    assert_eq!(site.status()["revision"], 1);

    site.ok("apply plant --yes");
    site.ok("set R01-RCP121=7");
    fs::write(site.path(FILE), "half an edit").unwrap();
    lose_disks(&["a", "g2"]);
    let read = block_on(plant.client("a").read(&["R01-RCP121"])).unwrap();
    assert_eq!(read.points["R01-RCP121"].value, Some(7.0));
    site.ok("rollback --yes");
    assert_eq!(fs::read_to_string(site.path(FILE)).unwrap(), "half an edit");
    plant.assert_audit_is_clean();
}

#[test]
fn a_new_loops_tuning_is_an_engineers_from_the_moment_that_it_exists() {
    let plant = Plant::start("");
    let operator = plant.client_as("a", "ann --role operator");
    edit(&plant.site, FILE, FILE, &[("R{01..20}", "R{01..21}")]);
    plant.site.ok("apply plant --yes");
    let refusal = block_on(operator.write(&[("R21-FIC101.GAIN", 1.0)])).unwrap_err();
    assert!(matches!(refusal, Error::Refused { status: 403, .. }), "{refusal}");
    block_on(operator.write(&[("R21-FIC101.SP", 41.0)])).unwrap();
}

#[test]
fn several_lines_change_one_after_another_until_one_is_not_healthy() {
    let plant = Plant::start("--lines 3");
    let site = &plant.site;
    for line in 1..=3 {
        let file = format!("plant/lines/line-0{line}/line.toml");
        edit(site, &file, &file, &[MORE_POINTS]);
    }
    let second = site.manifest().copies("line-02").last().unwrap().process_id();
    let revisions = || {
        site.json("status")["lines"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["revision"].clone())
            .collect::<Vec<_>>()
    };
    plant.supervisor.kill(&second).unwrap();
    site.fails(
        "apply plant --yes --watch 1s",
        "stopped at line-02, and 2 of 3 lines are untouched",
    );
    assert_eq!(revisions(), [2, 1, 1]);
    plant.supervisor.start(&second).unwrap();
    site.ok("status --wait 1m");
    assert!(site.ok("apply plant --yes --watch 1s").contains("The same as for line-02"));
    assert_eq!(revisions(), [2, 2, 2]);
}

#[test]
fn timing_changes_only_while_the_line_is_stopped() {
    let plant = Plant::start("");
    let (site, all) = (&plant.site, ["a", "b", "c", "g1", "g2"]);
    site.ok(&format!("set {RECIPE}=7"));
    site.ok("status --wait 1m");
    edit(site, FILE, FILE, &[("lease_ms = 1500", "lease_ms = 1200"), MORE_POINTS]);
    plant.kill(&all[..4]);
    site.fails("apply plant --yes", "--stopped");
    site.fails("apply plant --yes --stopped", "line-01/g2 is running");
    plant.kill(&all);
    assert!(site.ok("apply plant --yes --stopped").contains("lease_ms 1500 → 1200"));
    plant.restart(&all);
    assert_eq!(site.wait_for_health("healthy")["revision"], 2);
    assert_eq!([site.value(RECIPE), site.value("R01-RCP121")], [7.0, 50.0]);
    plant.assert_audit_is_clean();
}

#[test]
fn up_says_so_if_a_file_has_been_edited_and_not_applied() {
    let site = Site::new();
    let mut first = up(&site, "");
    site.ok("status --wait 1m");
    first.stop(Signal::SIGINT);
    edit(&site, FILE, FILE, &[MORE_POINTS]);
    site.spawn("up").wait_for("has been edited, and line-01 does not run it yet");
}

#[test]
fn up_starts_and_stops_the_copies_that_come_go_and_move_and_no_saved_write_is_lost() {
    let site = Site::new();
    let _up = up(&site, "--tls");
    site.ok(&format!("set {RECIPE}=7"));
    let copies = || site.manifest().copies("line-01").map(|it| it.id.clone()).collect::<Vec<_>>();
    let [a, b, c] = ["a", "b", "c"].map(|copy| table_of(&site, copy));
    let five = [c.clone(), node(&site, "copy", "d", 21), node(&site, "copy", "e", 22)].concat();
    edit(&site, FILE, FILE, &[(&c, &five)]);
    site.ok("apply plant --yes");
    assert_eq!(copies(), ["a", "b", "c", "d", "e"]);

    edit(&site, FILE, FILE, &[(&a, ""), (&b, "")]);
    site.ok("apply plant --yes");
    edit(&site, FILE, FILE, &[(&c, &node(&site, "copy", "c", 23))]);
    site.ok("apply plant --yes");
    assert_eq!(
        site.manifest().copies("line-01").next().unwrap().address.to_string(),
        site.address(23)
    );
    // A name that returns is another node.
    edit(&site, FILE, FILE, &[(&node(&site, "copy", "c", 23), &a)]);
    site.ok("apply plant --yes");
    site.ok("status --wait 1m");
    assert_eq!(
        (copies(), site.value(RECIPE)),
        (["a", "d", "e"].map(String::from).into(), json!(7.0))
    );
    eventually(|| Some(()).filter(|()| site.node_pids().len() == 5).ok_or("five processes".into()));
    site.ok("audit plant --max-gap-ms 2000");
    site.ok("rotate");
    site.ok("status --wait 1m");
}

#[test]
fn a_unit_moves_to_a_new_gateway_in_two_revisions_once_the_old_one_has_let_go() {
    let site = Site::new();
    let _up = up(&site, "");
    let unit = |gateway| {
        format!(
            "[[unit]]\nname = 'X'\ngateways = ['{gateway}']\nactuators = [{{ name = 'V', safe = 0 }}]\n"
        )
    };
    fs::copy(site.path(FILE), site.path("without.toml")).unwrap();
    append(&site, FILE, &unit("g2"));
    site.ok("apply plant --yes");
    fs::copy(site.path("without.toml"), site.path("moved.toml")).unwrap();
    append(
        &site,
        "moved.toml",
        &(node(&site, "gateway", "g3", 21) + "simulate = true\n" + &unit("g3")),
    );
    site.fails("apply plant moved.toml --yes", "X-V would move to another gateway");

    let g2 = site.status()["gateways"][1]["pid"].as_u64().unwrap() as u32;
    crate::harness::send(Signal::SIGSTOP, g2);
    thread::sleep(Duration::from_secs(2));
    site.ok("apply plant without.toml --yes");
    site.fails("apply plant moved.toml --yes", "--isolated g2");
    crate::harness::send(Signal::SIGCONT, g2);
    site.ok("status --wait 1m");
    site.ok("apply plant moved.toml --yes");
    assert_eq!(site.wait_for_health("healthy")["gateways"][2]["driven"], true);
    site.ok("apply plant without.toml --yes");
    assert_eq!(site.wait_for_health("healthy")["gateways"].as_array().unwrap().len(), 2);
    site.ok("audit plant");
}

#[test]
fn revisions_and_tokens_reach_hosts_that_nobody_copies_files_to_and_outlast_new_keys() {
    let site = Site::new();
    let hosts = [1, 2, 3].map(|host| site.address(host));
    site.ok(&format!("init plant {SMALL} --hosts {}", hosts.join(",")));
    copy_tree(&site.path("plant/hosts"), &site.path("far"));
    let mut running = hosts
        .clone()
        .map(|h| site.spawn(&format!("up far/{h} --first-start plant/first-start/{h}")));
    site.wait_for_health("healthy");
    edit(&site, FILE, FILE, &[MORE_POINTS]);
    site.ok("apply plant --yes");

    let statuses = |token: &str| {
        let answers = site
            .manifest()
            .copies("line-01")
            .map(|copy| block_on(CopyClient::new(copy, token).status()))
            .collect::<Vec<_>>();
        answers.iter().filter(|answer| answer.is_ok()).count()
    };
    let token = site.ok("token add ann --role viewer");
    eventually(|| {
        Some(()).filter(|()| statuses(token.trim()) == 3).ok_or("the token at every copy".into())
    });
    site.ok("token revoke ann");
    site.ok("token revoke engineer");
    eventually(|| Some(()).filter(|()| statuses(token.trim()) == 0).ok_or("its end".into()));
    site.ok("set R01-RCP121=7");

    // Only keys are carried, so a copy that has lost its disk must fetch a revision that the new key has signed.
    let key = fs::read(site.path("plant/revision.key")).unwrap();
    let carry =
        "cd plant/hosts; cp --parents */lines/*/public-keys.toml */lines/*/*/node.key ../../far";
    fs::write(site.path("carry"), carry).unwrap();
    site.ok("rotate --distribute sh<carry");
    assert_ne!(fs::read(site.path("plant/revision.key")).unwrap(), key);
    running[0].stop(Signal::SIGINT);
    fs::remove_dir_all(site.path(&format!("far/{}/lines/line-01/a/data", hosts[0]))).unwrap();
    running[0] = site.spawn(&format!("up far/{}", hosts[0]));
    assert_eq!(site.wait_for_health("healthy")["revision"], 6);
    assert_eq!((statuses(token.trim()), site.value("R01-RCP121")), (0, json!(7.0)));
}

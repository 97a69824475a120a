//! A dose that ends early is never reported as done.

use std::fs;

use baton_admin::client::{ActionRequest, ActionState};
use baton_audit::LogEvent;
use baton_model::Cut;

use crate::control::kill_the_holder;
use crate::harness::{Plant, Site, block_on, eventually};

const DOSE: &str = "act T1-PUMP 80 --duration-ms 600000 --id charge";

fn dosing() -> Plant {
    let site = Site::new();
    let [a, b, c, g1] = [1, 2, 3, 4].map(|host| site.address(host));
    let file = format!(
        r#"name = "line-01"
        copy = [{{ name = "a", address = "{a}" }}, {{ name = "b", address = "{b}" }}, {{ name = "c", address = "{c}" }}]
        gateway = [{{ name = "g1", address = "{g1}" }}]
        [[unit]]
        name = "T1"
        gateways = ["g1"]
        points = [{{ name = "LID", span = [0, 1] }}]
        sensors = [{{ name = "WT", span = [0, 500], simulate = {{ start = 0 }} }}]
        actuators = [{{ name = "PUMP", safe = 0, actions = true, interlocks = ["LID = 1"] }}]"#
    );
    fs::write(site.path("tank.toml"), file).unwrap();
    site.ok("init plant --from tank.toml");
    let plant = Plant::run(site);
    let said = plant.site.ok(DOSE);
    assert!(said.starts_with("started") && !said.contains("600000"), "{said}");
    plant
}

/// Every copy, the command and the log agree that it was cut, and after how long.
fn assert_cut(plant: &Plant, why: Cut) -> u64 {
    let request = ActionRequest {
        actuator: "T1-PUMP".into(),
        value: 80.0,
        duration_ms: 600_000,
        fresh: false,
    };
    let cut_at = |copy| {
        eventually(|| match block_on(plant.client(copy).act("charge", &request)) {
            Ok(answer) if answer.state == ActionState::Cut => Ok((answer.ran_ms, answer.why)),
            other => Err(format!("{copy} to say `cut`: {other:?}")),
        })
    };
    let answers = ["a", "b", "c"].map(cut_at);
    let mut log = plant.log("g1");
    log.retain(|event| matches!(event, LogEvent::ActionCut { .. } | LogEvent::ActionDone { .. }));
    let [LogEvent::ActionCut { ran_ms, .. }] = log[..] else { panic!("{log:?}") };
    assert_eq!(answers, [(Some(ran_ms), Some(why)); 3]);
    let output = plant.site.output(DOSE);
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success() && said.contains(&format!("for {ran_ms} ms of")), "{said}");
    ran_ms
}

/// The cycles in which the pump was on.
fn cycles_on(plant: &Plant) -> u64 {
    let is_on =
        |event: &LogEvent| matches!(event, LogEvent::Cycle { values, .. } if values[0] > 0.0);
    plant.log("g1").into_iter().filter(is_on).count() as u64
}

#[test]
fn a_dose_that_an_interlock_ends_after_a_takeover_is_cut_at_every_copy() {
    let plant = dosing();
    kill_the_holder(&plant);
    plant.site.ok("set T1-LID=1");
    let ran_ms = assert_cut(&plant, Cut::Interlock);
    assert!(ran_ms >= 80 * (cycles_on(&plant) - 1), "{ran_ms}");

    plant.site.ok("set T1-LID=0");
    let said = eventually(|| {
        let output = plant.site.output("act T1-PUMP 80 --duration-ms 300 --wait");
        let said = String::from_utf8(output.stdout).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    });
    assert_eq!(said.trim(), "done: T1-PUMP at 80% for 300 ms");
    plant.assert_audit_is_clean();
}

#[test]
fn a_dose_whose_gateway_is_killed_is_cut_by_the_next_life() {
    let plant = dosing();
    eventually(|| (cycles_on(&plant) > 10).then_some(()).ok_or("a second of dosing".into()));
    plant.kill(&["g1"]);
    plant.restart(&["g1"]);
    let ran_ms = assert_cut(&plant, Cut::GatewayRestart);
    assert!(ran_ms >= 80 * (cycles_on(&plant) - 1), "{ran_ms}");
    plant.assert_audit_is_clean();
}

#[test]
fn a_dose_during_which_every_copy_is_killed_is_done_by_their_machines_clocks() {
    let plant = dosing();
    plant.site.ok("set T1-LID=1");
    assert_cut(&plant, Cut::Interlock);
    plant.site.ok("set T1-LID=0");
    let dose = "act T1-PUMP 80 --duration-ms 2500 --id short";
    plant.site.ok(dose);
    plant.kill(&["a", "b", "c"]);
    plant.restart(&["a", "b", "c"]);
    plant.site.wait_for_health("healthy");
    let said = plant.site.ok(&format!("{dose} --wait"));
    assert!(said.contains("done"), "{said}");
    plant.assert_audit_is_clean();
}

/// No clock that is trusted can tell this from a night with everything off.
#[test]
fn an_id_that_is_given_again_after_a_blackout_is_answered_as_a_repeat() {
    let plant = dosing();
    plant.site.ok("set T1-LID=1");
    assert_cut(&plant, Cut::Interlock);
    plant.site.ok("set T1-LID=0");
    let request =
        ActionRequest { actuator: "T1-PUMP".into(), value: 80.0, duration_ms: 1, fresh: false };
    let mut ids = (0..).map(|number| format!("daily-{number}"));
    let id = eventually(|| {
        let id = ids.next().unwrap();
        let first = plant.site.output(&format!("act T1-PUMP 80 --duration-ms 1 --wait --id {id}"));
        let said = String::from_utf8(first.stdout).unwrap();
        if said.starts_with("done:") { Ok(id) } else { Err(said) }
    });

    let nodes = ["a", "b", "c", "g1"];
    plant.kill(&nodes);
    plant.restart(&nodes);
    for copy in ["a", "b", "c"] {
        let again = eventually(|| match block_on(plant.client(copy).act(&id, &request)) {
            Ok(answer) if answer.state == ActionState::Done && !answer.running => Ok(answer),
            other => Err(format!("{copy} to say `done`: {other:?}")),
        });
        assert!(again.repeat, "at {copy}");
    }
    let said = plant.site.ok(&format!("act T1-PUMP 80 --duration-ms 1 --id {id}"));
    assert!(said.starts_with("done when this id was first given"), "{said}");
    assert!(!block_on(plant.client("a").act("another", &request)).is_ok_and(|first| first.repeat));
    plant.assert_audit_is_clean();
}

#[test]
fn after_a_reseed_and_a_lost_log_only_a_fresh_id_runs() {
    let plant = dosing();
    plant.kill(&["a", "b", "c"]);
    for copy in ["a", "b", "c"] {
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
    }
    plant.kill(&["g1"]);
    fs::remove_dir_all(plant.process("g1").log.as_ref().unwrap()).unwrap();
    plant.restart(&["a", "b", "c", "g1"]);
    let said = |command: &str, words: &str| {
        eventually(|| {
            let output = plant.site.output(command);
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            if said.contains(words) { Ok(()) } else { Err(said) }
        });
    };
    eventually(|| {
        let grant =
            plant.site.output("arbiter grant plant --line line-01 --survivor c --reseed --yes");
        grant.status.success().then_some(()).ok_or(format!("{grant:?}"))
    });
    plant.site.wait_for_health("healthy");

    said(DOSE, "nobody knows whether this id has been used");
    assert_eq!(cycles_on(&plant), 0);
    said(&format!("{DOSE} --fresh"), "started");
}

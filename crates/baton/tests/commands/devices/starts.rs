//! What a starting gateway makes of its file and its limits.

use super::*;
use crate::nodes::restart_after;

/// Where an edit puts the pump.
const OTHER_PUMP: u16 = 5;

impl Rig {
    fn move_the_pump(&self) {
        let path = self.plant.site.path("plant/lines/line-01/line.toml");
        let place = |address| format!("'T-PUMP', table = 'holding', address = {address}");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace(&place(PUMP), &place(OTHER_PUMP))).unwrap();
        self.plant.restart(&["g1"]);
    }
}

#[test]
fn an_address_that_leaves_the_map_is_given_its_safe_value_once() {
    let rig = Rig::pumping();
    rig.move_the_pump();
    rig.wait_for_output(PUMP, 0);
    let note = rig.plant.process("g1").data.join("outputs");
    let is_forgotten = || fs::read_to_string(&note).unwrap().matches("T-PUMP").count() == 1;
    eventually(|| is_forgotten().then_some(()).ok_or("the gateway to forget it".into()));

    rig.rack.state().put(PUMP, 7);
    rig.plant.restart(&["g1"]);
    rig.wait_for_commands(10);
    assert_eq!(rig.rack.state().value(PUMP), 7, "it has been put to another use");
}

#[test]
fn an_address_that_refuses_its_safe_value_as_it_leaves_the_map_is_a_fault_and_is_remembered() {
    const DEVICE_FAILURE: u8 = 4;
    let rig = Rig::pumping();
    rig.rack.reply(|it| {
        if it.writes(PUMP) == Some(0) { Reply::Refuse(DEVICE_FAILURE) } else { Reply::Serve }
    });
    rig.move_the_pump();
    let is_named = || {
        String::from_utf8_lossy(&rig.plant.site.output("status").stdout).contains("refuses writes")
    };
    eventually(|| is_named().then_some(()).ok_or("a fault".into()));
    rig.plant.kill(&["g1"]);
    rig.rack.mend();
    rig.plant.restart(&["g1"]);
    rig.wait_for_output(PUMP, 0);
}

#[test]
fn a_gateway_is_not_held_to_a_soft_limit_of_open_files() {
    let rig = Rig::idle();
    restart_after(&rig.plant, "g1", "ulimit -Sn 200");
    rig.wait_for_cycles(3);
    let pid = rig.plant.supervisor.pid(&id("g1")).unwrap();
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    let files = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    let files: Vec<_> = files.split_whitespace().collect();
    assert_eq!(files[0], files[1]);
}

#[test]
fn a_gateway_that_could_run_out_of_open_files_refuses_to_start() {
    let rig = Rig::idle();
    rig.plant.kill(&["g1"]);
    let mut shell = std::process::Command::new("sh");
    shell
        .args(["-c", r#"ulimit -n 100; exec timeout 20 "$0" "$@""#])
        .args(&rig.plant.process("g1").argv);
    let said = String::from_utf8(shell.output().unwrap().stderr).unwrap();
    assert!(said.contains("open files, and this process may have 100"), "{said}");
}

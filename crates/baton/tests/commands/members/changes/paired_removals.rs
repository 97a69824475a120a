//! A pair owes a removed output its safe value until either gateway has seen it safe, and no longer.

use std::sync::mpsc;

use baton_rack::scripted::Reply;
use nix::sys::signal::Signal;

use super::*;
use crate::harness::{PATIENCE, Running, send};

const DEVICE_FAILURE: u8 = 4;

fn both_skids() -> Layout {
    one_skid().with(0, "g1")
}

fn one_skid() -> Layout {
    north().with(1, "g1")
}

impl Works {
    fn apply_paired(&mut self, layout: &Layout) -> Result<String, String> {
        self.run(&self.paired_apply(layout))
    }

    /// The command that applies this layout with a partner for g1.
    fn paired_apply(&self, layout: &Layout) -> String {
        let path = self.site.path(&self.file(layout));
        let text = fs::read_to_string(&path).unwrap();
        let text = text.replace("\nport =", "\nheartbeat = 9\ntimeout_ms = 100\nport =");
        let partner = "[[gateway]]\nname = 'g1b'\npartner_of = 'g1'";
        fs::write(path, format!("{text}\n{partner}\naddress = '{}'", self.site.address(20)))
            .unwrap();
        "apply plant north.toml --yes".into()
    }

    fn paired() -> Self {
        let mut works = Self::start(&[both_skids()]);
        works.apply_paired(&both_skids()).unwrap();
        works.switch_to("g1");
        works.wait_until_open(0);
        works
    }

    fn switch_to(&mut self, gateway: &str) {
        eventually(|| self.run(&format!("switch --to {gateway}")));
    }

    /// Removes the first skid. Its rack kills those nodes at the first try to shut its valve, before the writer can give up.
    fn kill_as_the_valve_refuses_to_shut(&self, nodes: &[&str]) -> Running {
        let pid = |node: &&str| self.supervisor.pid(&ProcessId::new("north", node)).unwrap();
        let (mut pids, (tell, told)) = (Vec::from_iter(nodes.iter().map(pid)), mpsc::channel());
        self.racks[0].reply(move |request| {
            if request.writes(0) != Some(0) {
                return Reply::Serve;
            }
            for pid in pids.drain(..) {
                send(Signal::SIGKILL, pid);
            }
            _ = tell.send(());
            Reply::Refuse(DEVICE_FAILURE)
        });
        let applying = self.site.spawn(&self.paired_apply(&one_skid()));
        told.recv_timeout(PATIENCE).expect("the writer to try");
        self.kill_in_the_north(nodes);
        applying
    }
}

#[test]
fn one_edit_adds_a_partner_and_shuts_a_removed_valve() {
    let mut works = Works::start(&[both_skids()]);
    works.wait_until_open(0);
    works.apply_paired(&one_skid()).unwrap();
    assert_eq!(works.valve(0), 0);
}

#[test]
fn a_partner_shuts_the_valve_that_a_dead_writer_could_not_even_if_it_has_lost_its_list() {
    let works = Works::paired();
    let _applying = works.kill_as_the_valve_refuses_to_shut(&["g1", "g1b"]);
    fs::remove_file(works.site.path("plant/lines/north/g1b/data/outputs")).unwrap();
    works.racks[0].mend();
    works.supervisor.start(&ProcessId::new("north", "g1b")).unwrap();
    eventually(|| (works.valve(0) == 0).then_some(()).ok_or("the valve to shut".into()));
}

#[test]
fn a_partner_that_was_off_leaves_alone_what_the_writer_has_made_safe() {
    let (mut works, spare) = (Works::paired(), ProcessId::new("north", "g1b"));
    works.supervisor.kill(&spare).unwrap();
    works.site.wait_for_health("degraded");
    works.apply_paired(&one_skid()).unwrap();
    assert_eq!(works.valve(0), 0);
    works.take_writers(0);
    works.supervisor.start(&spare).unwrap();
    works.switch_to("g1b");
    works.apply_paired(&north().with(2, "g1")).unwrap();
    assert!(works.take_writers(0).is_empty());
}

impl Works {
    /// Has copy `a` drive alone, with g1b alone.
    fn survive_with_the_partner(&mut self) {
        let grant = "arbiter grant plant --line north --survivor a --yes --isolated g1";
        eventually(|| self.run(grant));
    }

    fn kill_in_the_north(&self, nodes: &[&str]) {
        for node in nodes {
            self.supervisor.kill(&ProcessId::new("north", node)).unwrap();
        }
    }
}

#[test]
fn a_partner_shuts_a_removed_valve_under_a_survivor() {
    let mut works = Works::paired();
    let _applying = works.kill_as_the_valve_refuses_to_shut(&["b", "c", "g1"]);
    works.racks[0].mend();
    works.survive_with_the_partner();
    eventually(|| (works.valve(0) == 0).then_some(()).ok_or("the valve to shut".into()));
}

/// Neither has had the writer's word. Only the revision that followed it says that the valve may be in another use.
#[test]
fn a_partner_and_a_survivor_that_were_both_off_leave_alone_what_the_writer_has_made_safe() {
    let mut works = Works::paired();
    works.kill_in_the_north(&["g1b"]);
    works.site.wait_for_health("degraded");
    eventually(|| works.run("handover --to b"));
    works.kill_in_the_north(&["a"]);
    eventually(|| works.apply_paired(&one_skid()));
    works.kill_in_the_north(&["g1"]);
    works.supervisor.start(&ProcessId::new("north", "a")).unwrap();
    let revision_in = |node: &str| {
        fs::read(works.site.path(&format!("plant/lines/north/{node}/data/revision"))).ok()
    };
    eventually(|| {
        let is_level = revision_in("a").is_some() && revision_in("a") == revision_in("b");
        is_level.then_some(()).ok_or("a to take up the last revision".into())
    });
    works.kill_in_the_north(&["b", "c"]);
    works.take_writers(0);
    works.take_writers(1);
    works.supervisor.start(&ProcessId::new("north", "g1b")).unwrap();
    works.survive_with_the_partner();
    eventually(|| {
        let state = works.racks[1].state();
        let commands = state.requests.iter().filter(|it| it.writes(0).is_some()).count();
        (commands >= 30).then_some(()).ok_or("three seconds of commands".into())
    });
    assert!(works.take_writers(0).is_empty());
}

//! A dose opens its valve once, and is `done` only if its device closed it on time.

use baton_admin::client::{ActionRequest, ActionState};
use baton_model::Cut;

use super::*;
use crate::harness::block_on;

fn request(duration_ms: u64) -> ActionRequest {
    ActionRequest { actuator: "T-DOSE".into(), value: 80.0, duration_ms, fresh: false }
}

impl Rig {
    /// Returns as soon as the valve has opened.
    pub(super) fn begin_dose(&self, duration_ms: u64) {
        block_on(self.plant.client("a").act("dose", &request(duration_ms))).unwrap();
        eventually(|| (self.rack.openings(DOSE) == 1).then_some(()).ok_or("the dose".into()));
    }

    /// Why the dose was cut, and after how many milliseconds.
    #[track_caller]
    fn cut(&self, duration_ms: u64) -> (Cut, u64) {
        let answer = eventually(|| {
            match block_on(self.plant.client("a").act("dose", &request(duration_ms))) {
                Ok(answer) if !answer.running => Ok(answer),
                other => Err(format!("the dose's last word: {other:?}")),
            }
        });
        assert_eq!(answer.state, ActionState::Cut);
        (answer.why.unwrap(), answer.ran_ms.unwrap())
    }

    /// From the write that would end the dose on, the rack treats every request so.
    fn fail_at_the_end(&self, reply: Reply) {
        let mut has_opened = false;
        let is_end = move |request: &Request| {
            has_opened |= request.writes(DOSE) > Some(0);
            has_opened && request.writes(DOSE) == Some(0)
        };
        self.rack.reply_once(is_end, reply, reply);
    }
}

#[test]
fn a_dose_that_its_watchdog_closed_during_a_stall_is_cut_and_not_opened_again() {
    let rig = Rig::idle();
    rig.begin_dose(60_000);
    rig.stall(|| rig.wait_for_watchdog(WATCHDOG));
    rig.wait_for_cycles(5);
    assert_eq!(rig.rack.openings(DOSE), 1);
    rig.cut(60_000);
}

#[test]
fn a_dose_whose_end_falls_in_a_stall_is_cut_whether_or_not_the_watchdog_closed_it() {
    for has_watchdog in [true, false] {
        let rig = Rig::idle();
        rig.begin_dose(3_000);
        rig.stall(|| {
            if has_watchdog {
                rig.rack.state().trip();
            }
            std::thread::sleep(Duration::from_millis(3_400));
        });
        let (_, ran_ms) = rig.cut(3_000);
        assert!(has_watchdog || ran_ms >= 3_000, "an overdose is given as {ran_ms} ms");
        rig.wait_for_output(DOSE, 0);
        assert_eq!(rig.rack.openings(DOSE), 1);
    }
}

#[test]
fn a_dose_whose_device_does_not_take_its_end_is_cut_and_is_ended_when_it_does() {
    for reply in [Reply::Ignore, Reply::Refuse(BUSY)] {
        let rig = Rig::idle();
        rig.fail_at_the_end(reply);
        rig.begin_dose(1_000);
        assert_eq!(rig.cut(1_000).0, Cut::DeviceLost);
        rig.rack.mend();
        rig.wait_for_output(DOSE, 0);
    }
}

#[test]
fn a_dose_whose_opening_goes_unanswered_is_cut_and_not_opened_by_a_second_write() {
    let rig = Rig::idle();
    rig.rack.reply_once(|request| request.writes(DOSE) > Some(0), Reply::Ignore, Reply::Serve);
    block_on(rig.plant.client("a").act("dose", &request(3_000))).unwrap();
    assert_eq!(rig.cut(3_000), (Cut::DeviceLost, 0));
    rig.wait_for_cycles(5);
    assert_eq!(rig.rack.openings(DOSE), 0);
}

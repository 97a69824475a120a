//! A writer that cannot know that it has been replaced: its machine is paused with its clock, or the next holder's clock races.

use super::*;

/// What became of a replaced writer.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Replaced {
    wrote_after_its_partner: bool,
    /// Whether every copy has its word that it may have.
    says_so: bool,
}

const CLEANLY: Replaced = Replaced { wrote_after_its_partner: false, says_so: false };

fn replaced(mut story: Story, writer: NodeId) -> Replaced {
    let mut since_the_switch = story.writes(G1).skip_while(|write| write.1 == writer);
    let wrote_after_its_partner = since_the_switch.any(|write| write.1 == writer);
    drop(since_the_switch);
    let says_so = [A, B, C].into_iter().all(|at| {
        let view = story.world.lease_status(copy(at)).unwrap().gateways[gateway(writer).index()];
        view.and_then(|it| it.report.pair).unwrap().may_have_overlapped
    });
    if wrote_after_its_partner {
        assert_eq!(story.world.verdict().violations, [""; 0]);
    } else {
        story.end();
    }
    Replaced { wrote_after_its_partner, says_so }
}

/// A command may be on its way as it is paused. It hears nothing of the switch at first.
fn after_a_pause_at(phase_ms: u64, stops_its_clock: bool, kills_the_holder: bool) -> Replaced {
    let mut story = doses::one_pair(0);
    let (writer, spare, holder) = (story.writer(G1), story.spare(G1), story.holder().unwrap());
    story.wait(phase_ms);
    let on_its_way = story.clog(&[A, B, C], &[writer]);
    story.wait(10);
    let mut pause = story.inject(Fault::Stall(writer, None));
    if stops_its_clock {
        pause.extend(story.inject(Fault::ClockRate(writer, -100)));
    }
    story.heal(on_its_way);
    story.wait(10);
    let unheard = story.cut(&[A, B, C], &[writer]);
    if kills_the_holder {
        story.restart(&[holder]);
    }
    story.wait(3_000);
    assert_eq!(story.writer(G1), spare);
    story.heal(pause);
    story.wait(200);
    story.heal(unheard);
    story.wait(2_000);
    replaced(story, writer)
}

fn after_pauses(stops_its_clock: bool, kills_the_holder: bool) -> Vec<Replaced> {
    let phases = (0..100).step_by(10);
    phases.map(|phase_ms| after_a_pause_at(phase_ms, stops_its_clock, kills_the_holder)).collect()
}

#[test]
fn a_replaced_writer_refuses_the_command_that_waited_through_its_pause() {
    for kills_the_holder in [false, true] {
        assert_eq!(after_pauses(false, kills_the_holder), [CLEANLY; 10]);
    }
}

// Limit: a-paused-writer-obeys-an-old-command
#[test]
fn it_obeys_that_if_its_clock_stood_still_and_then_says_so() {
    for kills_the_holder in [false, true] {
        let all = after_pauses(true, kills_the_holder);
        assert!(all.iter().any(|it| it.wrote_after_its_partner), "{all:?}");
        assert!(all.iter().all(|it| it.says_so), "{all:?}");
    }
}

/// The holder and the writer are cut off together, and go on until their lease ends. The other copies wait that out.
fn after_a_partition(clock_error_percent: i32) -> Replaced {
    let mut story = doses::one_pair(0);
    let (writer, spare, holder) = (story.writer(G1), story.spare(G1), story.holder().unwrap());
    let others = Vec::from_iter([A, B, C].into_iter().filter(|&it| it != holder));
    let cut = story.part(&[holder, writer], &[others[0], others[1], spare]);
    let mut racing = Vec::new();
    for &other in &others {
        racing.extend(story.inject(Fault::ClockRate(other, clock_error_percent)));
    }
    story.wait(300);
    story.heal(racing);
    story.wait(1_700);
    assert_eq!(story.writer(G1), spare);
    story.heal(cut);
    story.wait(2_000);
    replaced(story, writer)
}

#[test]
fn so_does_one_that_a_racing_clock_has_replaced_too_soon() {
    assert_eq!(after_a_partition(10), CLEANLY);
    assert_eq!(after_a_partition(900), Replaced { wrote_after_its_partner: true, says_so: true });
}

/// The partner goes on from its own last state, however long after the overlap that is.
#[test]
fn the_old_writers_last_command_leaves_no_trace_though_an_outage_follows_it() {
    let mut story = doses::one_pair(0);
    let (writer, spare, holder) = (story.writer(G1), story.spare(G1), story.holder().unwrap());
    let others = Vec::from_iter([A, B, C].into_iter().filter(|&it| it != holder));
    story.part(&[holder, writer], &[others[0], others[1], spare]);
    let racing = story.inject_at(&others, |it| Fault::ClockRate(it, 900));
    story.within(1_000, |story| story.writer(G1) == spare);
    story.inject_at(&others, |it| Fault::Stall(it, None));
    story.heal(racing);
    story.wait(2_700);
    assert_eq!(story.writer(G1), writer);
    story.reconnect();
    story.wait(2_000);
    assert_eq!(story.writer(G1), spare);
    assert_eq!(replaced(story, writer), Replaced { wrote_after_its_partner: true, says_so: true });
}

/// The writer is frozen with a command in its socket, until so long after its partner's first write.
fn after_a_short_freeze(clock_error_percent: i32, overlap_ms: u64) -> Replaced {
    let mut story = doses::one_pair(0);
    let (writer, spare, holder) = (story.writer(G1), story.spare(G1), story.holder().unwrap());
    let last = story.writes(G1).next_back().unwrap().0;
    story.world.run_to(last + ms(95), &[]);
    let on_its_way = story.clog(&[holder], &[writer]);
    story.wait(6);
    let mut faults = story.inject(Fault::Stall(writer, None));
    faults.extend(story.inject(Fault::ClockRate(holder, clock_error_percent)));
    story.heal(on_its_way);
    story.within(1_000, |story| story.writer(G1) == spare);
    story.wait(overlap_ms);
    story.heal(faults);
    story.wait(2_000);
    replaced(story, writer)
}

/// It may not be able to tell, if it wakes before the holder has heard of its partner's write.
#[test]
fn so_does_one_whose_own_holders_clock_races_through_its_permit() {
    for (overlap_ms, must_say_so) in [(0, false), (4, true), (8, true)] {
        assert_eq!(after_a_short_freeze(10, overlap_ms), CLEANLY);
        let Replaced { wrote_after_its_partner, says_so } = after_a_short_freeze(900, overlap_ms);
        assert!(wrote_after_its_partner && (says_so || !must_say_so), "{overlap_ms} ms");
    }
}

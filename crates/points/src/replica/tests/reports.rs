use baton_model::GatewayId;

use super::*;
use crate::replica::reports::Reports;

#[test]
fn half_of_the_gateways_vouch_for_a_disk_and_the_rest_are_still_asked() {
    let (mut cx, state) = starting_as(Standing::CatchingUp);
    let mut reports = Reports::new(cx.roster());
    assert!(!reports.gateways_vouch());
    reports.note_answer(GatewayId(0), true);
    assert!(reports.gateways_vouch());
    reports.tick(&mut cx, &state.values);
    let asks = |(_, part)| matches!(part, Part::Report { wants_answer: true, .. });
    assert!(sent(&mut cx).into_iter().map(asks).eq([false, true]));
}

#[test]
fn a_serving_copy_reports_when_its_position_moves_and_otherwise_once_a_second() {
    let (mut cx, state) = serving();
    let mut reports = Reports::new(cx.roster());
    let mut tells_after = |cx: &mut Context, millis| {
        wait(cx, millis);
        reports.tick(cx, &state.values);
        !sent(cx).is_empty()
    };
    assert!(tells_after(&mut cx, 1_000) && !tells_after(&mut cx, 100));
    cx.log.label.step();
    cx.log.touch();
    sync(&mut cx);
    assert!(tells_after(&mut cx, 100));
}

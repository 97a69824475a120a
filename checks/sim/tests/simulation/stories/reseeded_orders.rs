//! A reseed can give up a stop, and so uncover the start before it. That has been carried out already.

use baton_points::Standing;
use baton_sim::MOTOR;

use super::*;

#[test]
fn a_reseed_that_gives_up_a_stop_does_not_start_its_motor_again() {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = []")];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.order(C, &[("T1-M.CMD", 1.0)]);
    story.wait(400);
    assert_eq!(story.outputs(G1)[MOTOR], 100.0);
    let cut = story.part(&[C], &[A, B]);
    story.order(A, &[("T1-M.CMD", 0.0)]);
    story.within(1_000, |story| story.outputs(G1)[MOTOR] == 0.0);
    for node in [A, B] {
        story.restart_with(node, Damage::Empty);
    }
    story.heal(cut);
    story.wait(2_000);
    let terms = story.world.petition(copy(C), ms(60_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    for _ in 0..100 {
        story.wait(50);
        assert_eq!(story.outputs(G1)[MOTOR], 0.0, "it has started again");
    }
    story.expect_all(Standing::Serving);
    story.assert_listed(&[A, B, C], "T1-M.CMD", [1.0, 0.0]);
    story.end();
}

//! A start that has been saved is carried out with its own amounts, whatever is written before control's next step.

use super::super::unsaved_halts::answer_to;
use super::*;

const UREA: &str = "K1-UF.Urea";

#[test]
fn a_start_keeps_its_amount_though_forty_later_ones_come_before_the_next_step() {
    for comes_with_the_start in [false, true] {
        let mut kettle = Kettle::new(false, 0);
        let story = &mut kettle.story;
        let unheard = story.part(&[G1, G2], &[A, B, C]);
        let both = [(UREA, 300.0), ("K1-UF.START", 1.0)];
        for write in both.chunks(if comes_with_the_start { 2 } else { 1 }) {
            assert!(answer_to(story, A, write).saved().is_some());
        }
        for later in 400..440 {
            assert!(answer_to(story, A, &[(UREA, later.into())]).saved().is_some());
        }
        story.heal(unheard);
        kettle.run_until(5_000, |it| it.lines_of("begun").next().is_some());
        let Some((_, Entry::Begun { parameters, .. })) = kettle.lines_of("begun").next() else {
            unreachable!()
        };
        assert!(parameters.contains(&("Urea".into(), 300.0)), "{parameters:?}");
        assert_eq!(kettle.value(UREA), Some(439.0));
        kettle.story.end();
    }
}

//! A batch takes the orders of one cycle in the order in which they were saved.

use baton_model::BatchState::*;

use super::*;

fn begun(rig: &Rig) -> (String, f64) {
    let Entry::Begun { recipe, parameters, .. } = record(rig).remove(0).1 else { panic!() };
    (recipe, parameters.first().map_or(0.0, |it| it.1))
}

#[test]
fn a_batch_has_the_amount_that_it_was_started_with_and_the_first_of_two_starts_wins() {
    for later in [&[("K-R.Kg", 400.0)][..], &[("K-R.Kg", 400.0), ("K-R.START", 1.0)]] {
        let mut rig = Rig::of(line("", &[]));
        rig.set_together(&[("K-R.START", 1.0), ("K-R.Kg", 100.0)], 0.0);
        rig.set_together(later, 0.0);
        rig.run(1.0);
        assert_eq!(begun(&rig).1, 100.0);
    }
}

#[test]
fn the_first_of_two_recipes_starts_and_a_start_that_is_not_carried_out_is_taken_back() {
    let mut rig = Rig::of(line(
        "",
        &[("\"P\" }] }]", "'P' }] }, { name = 'S', steps = [{ name = 'Q' }] }]")],
    ));
    rig.set("K-S.START", 1.0);
    give(&mut rig, "K-R.START", 1.0, 1.0);
    give(&mut rig, "K-S.START", 2.0, 1.0);
    assert_eq!((&*begun(&rig).0, rig.get("K-R.START"), rig.get("K-S.START")), ("S", 0.0, 1.0));
}

#[test]
fn a_halt_counts_in_the_cycle_of_the_start_and_though_the_next_write_wipes_it() {
    for (order, end) in
        [("K-BATCH.HOLD", Held), ("K-BATCH.STOP", Stopped), ("K-BATCH.ABORT", Aborted)]
    {
        let mut rig = Rig::of(line("", &[]));
        rig.set("K-R.START", 1.0);
        give(&mut rig, order, 1.0, 1.0);
        assert_eq!(state(&rig), end);

        let mut rig = started("", &[]);
        rig.set(order, 1.0);
        give(&mut rig, order, 0.0, 1.0);
        assert_eq!(state(&rig), end);
    }
}

#[test]
fn an_abort_counts_for_a_repeated_start_that_was_on_its_way() {
    let mut rig = Rig::of(line("FEED := State = Running;", &[]));
    rig.run(10.0);
    rig.set_together(&[("K-R.START", 1.0)], 9.0);
    give(&mut rig, "K-BATCH.ABORT", 1.0, 0.1);
    assert_eq!(rig.get("K-R.START"), 0.0);
    rig.set_together(&[("K-R.START", 1.0)], 0.5);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 2), state(&rig)), (0.0, Aborted));
    give(&mut rig, "K-R.START", 2.0, 1.0);
    assert_eq!(rig.output("K-FEED"), 100.0);
}

fn questions(rig: &Rig) -> Vec<(f64, String)> {
    let asked = |(line, it)| {
        if let Entry::Asked { text, .. } = it { Some((line as f64, text)) } else { None }
    };
    record(rig).into_iter().filter_map(asked).collect()
}

#[test]
fn two_answers_of_one_cycle_are_both_taken() {
    let body = "IF State = Running THEN Done := Lab.Answered; Lab.Ask := NOT Done; Out := Lab.Value; END_IF;";
    let mut rig =
        started(body, &[("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q', after = [] }")]);
    for ((line, _), value) in questions(&rig).into_iter().zip([0.25, 0.5]) {
        rig.set_together(&[("K-BATCH.PROMPT", line), ("K-BATCH.ANSWER", value)], 0.0);
    }
    rig.run(1.0);
    assert_eq!((state(&rig), rig.get("K-P.Out"), rig.get("K-Q.Out")), (Complete, 0.25, 0.5));
}

#[test]
fn a_question_has_the_words_and_the_range_that_the_phase_has_assigned() {
    let body = "Lab.Text := SEL(NOTE > 0.0, 'Acid', 'Melamine'); Lab.High := 25.0; Lab.Ask := State = Running; Out := Lab.Value;";
    let mut rig = started(body, &[]);
    give(&mut rig, "K-NOTE", 1.0, 1.0);
    let asked = questions(&rig);
    assert_eq!(Vec::from_iter(asked.iter().map(|it| &*it.1)), ["Acid", "Melamine"]);
    for (line, taken) in [(asked[0].0, 0.0), (asked[1].0, 20.0)] {
        rig.set_together(&[("K-BATCH.PROMPT", line), ("K-BATCH.ANSWER", 20.0)], 0.0);
        rig.run(0.5);
        assert_eq!(rig.get("K-P.Out"), taken);
    }
}

#[test]
fn a_start_or_a_resume_that_is_not_recorded_in_time_does_not_lie_in_wait() {
    let mut rig = Rig::of(line("FEED := State = Running;", &[]));
    for order in [|rig: &mut Rig| rig.set("K-R.START", 1.0), resume] {
        rig.loses_saves = true;
        order(&mut rig);
        rig.run(9.0);
        rig.loses_saves = false;
        rig.run(2.0);
        assert_eq!((state(&rig), rig.output("K-FEED")), (Held, 0.0));
    }
}

#[test]
fn a_batch_whose_parameter_was_renamed_while_the_line_was_down_keeps_its_amount() {
    let with = |name| {
        let (parameter, step) = (
            format!("'{name}'"),
            format!("steps = [{{ name = 'P', with = {{ Amount = '{name}' }} }}]"),
        );
        let text = edited(
            &[UNIT, RECIPE].concat(),
            &[
                ("\"Kg\"", &parameter),
                ("steps = [{ name = \"P\" }]", &step),
                ("steps = [", "steps = [{ name = 'Q', with = { Amount = 0 } }, "),
            ],
        );
        let body = "VAR_EXTERNAL OPEN : BOOL; END_VAR VAR_INPUT Amount : REAL; END_VAR Done := State <> Running OR OPEN AND Amount = 0.0;";
        parse(&text, format!("PROGRAM P {body} END_PROGRAM"))
    };
    let mut old = Rig::of(with("Kg"));
    old.set_together(&[("K-R.Kg", 70.0), ("K-R.START", 1.0)], 0.0);
    old.run(1.0);
    let mut rig = Rig::of(with("Mass"));
    rig.books = old.books.clone();
    rig.start_on_the_disks_of(&old, |_| true);
    give(&mut rig, "K-OPEN", 1.0, 1.0);
    resume(&mut rig);
    rig.run(2.0);
    assert_eq!((state(&rig), rig.get("K-P.Amount")), (Running, 70.0));
}

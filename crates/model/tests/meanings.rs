//! No number comes to mean something else unnoticed, however many revisions lie between.

use baton_model::{BatchState, Keeping, Line, Meanings, Refusal, Transition};

const LINE: &str = "name = 'l'
    copy = [{ name = 'a', address = '10.0.0.1' }, { name = 'b', address = '10.0.0.2' }, { name = 'c', address = '10.0.0.3' }]
    gateway = [{ name = 'g', address = '10.0.0.4', simulate = true }]
    [[unit]]
    name = 'U'
    gateways = ['g']
    points = [{ name = 'P{08..12}', unit = 'degF', span = [0, 250] }]
    sensors = [{ name = 'SCALE', unit = 'ton', span = [0, 9] }]
    programs = [{ name = 'MIX', file = 'mix.st' }]
    phases = [{ name = 'FEED', file = 'feed.st' }]
    recipes = [{ name = 'GLUE', parameters = [{ name = 'Mass', unit = 'kg', span = [0, 9] }], steps = [{ name = 'FEED', with = { Amount = 'Mass' } }] }]";
const MIX: &str = "TYPE Stuff : (Nothing, Acid, Base); END_TYPE
    PROGRAM Mix VAR_INPUT Feed : Stuff; END_VAR VAR_OUTPUT Sour : BOOL; Now : Stuff; END_VAR Sour := Feed = Acid; Now := Feed; END_PROGRAM";
const FEED: &str = "PROGRAM Feed VAR_EXTERNAL SCALE : REAL; END_VAR VAR_INPUT Amount : REAL; END_VAR Done := Amount < SCALE; END_PROGRAM";

fn line((from, to): (&str, &str)) -> Line {
    let sources = [("mix.st".into(), MIX.replace(from, to)), ("feed.st".into(), FEED.into())];
    Line::parse_with("line.toml", &LINE.replace(from, to), &sources.into()).unwrap()
}

#[test]
fn just_the_points_that_return_in_another_unit_are_renewed() {
    let edits = [
        ("", ""),
        ("P{08..12}", "Q"),
        ("P{08..12}", "R"),
        ("{08..12}', unit = 'degF", "{10..14}', unit = 'degC"),
    ];
    let lines = edits.map(line);
    let meanings = lines.windows(2).fold(Meanings::default(), |all, it| all.after(&it[0], &it[1]));
    let renewed = meanings.renewals(&lines[3]).into_keys().map(|it| lines[3].catalog.name(it));
    assert_eq!(Vec::from_iter(renewed), ["U-P10", "U-P11", "U-P12"]);
}

#[test]
fn only_the_numbers_that_go_to_other_members_are_void() {
    let [old, new] = [("", ""), ("Acid, Base", "Water, Acid, Base")].map(line);
    let renewals = Meanings::default().after(&old, &new).renewals(&new);
    assert_eq!(Vec::from_iter(renewals.into_values().map(|it| it.void)), [[1, 2]]);
    assert_eq!(Keeping(&old, &new).at_stake(), [old.catalog.find("U-MIX.Feed").unwrap()]);
}

#[test]
fn an_outputs_old_number_is_not_shown_under_other_members() {
    let is_carried = |members| {
        let step = Transition::between(line(("", "")), line(("Acid, Base", members)));
        step.streamed(step.old.catalog.find("U-MIX.Now").unwrap()).is_some()
    };
    assert_eq!(["Water, Acid, Base", "Acid, Base, Water"].map(is_carried), [false, true]);
}

#[test]
fn a_start_that_control_has_yet_to_take_keeps_its_parameters_units() {
    let [old, new] = [("", ""), ("kg", "lb")].map(line);
    let [start, number] =
        ["U-GLUE.START", "U-BATCH.NUMBER"].map(|it| old.catalog.find(it).unwrap());
    let check = |started| {
        let value = |id| (id == start).then_some(started).or((id == number).then_some(4.0));
        Keeping(&old, &new).check(value, &[])
    };
    assert!(matches!([4.0, 5.0].map(check), [Ok(()), Err(Refusal::Parameter { .. })]));
    assert_eq!(Keeping(&old, &new).at_stake(), [start]);
}

#[test]
fn a_scale_keeps_its_unit_while_a_batch_may_have_amounts_in_that() {
    let [old, new] = [("", ""), ("'ton'", "'tonne'")].map(line);
    let [start, number, state] =
        ["U-GLUE.START", "U-BATCH.NUMBER", "U-BATCH.STATE"].map(|it| old.catalog.find(it).unwrap());
    let is_refused = |(started, its_state): (f64, Option<BatchState>)| {
        let values = [
            (start, Some(started)),
            (number, Some(4.0)),
            (state, its_state.map(BatchState::value)),
        ];
        let value = |id| values.iter().find(|(point, _)| *point == id)?.1;
        matches!(Keeping(&old, &new).check(value, &[]), Err(Refusal::Rescaled { .. }))
    };
    let (held, complete) = (Some(BatchState::Held), Some(BatchState::Complete));
    let cases = [(4.0, complete), (4.0, held), (4.0, None), (5.0, complete)];
    assert_eq!(cases.map(is_refused), [false, true, true, true]);
    assert_eq!(Keeping(&old, &new).at_stake(), [start]);
}

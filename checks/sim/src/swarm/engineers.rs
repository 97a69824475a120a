//! Engineers who change the line in the middle of a storm.

use std::time::Duration;

use baton_model::CopyId;

use super::dice::Dice;
use crate::{World, ms};

type Amendments = &'static [(&'static str, &'static str)];

/// A revision has any of these, so the next may take each away or bring it back.
const EDITS: &[Amendments] = &[
    // A value that nobody has written.
    &[("gain = 1, integral_s", "gain = 0.5, integral_s")],
    // Points ahead of all the others in the file.
    &[("points = [", "points = [{ name = 'NEW{1..3}', span = [0, 9], initial = 4 }, ")],
    // A sensor, an actuator and a loop.
    &[
        ("sensors = [", "sensors = [{ name = 'NT', span = [0, 100] }, "),
        (
            "]\n            loops = [",
            ", { name = 'NV', safe = 0, rest = 10 }]\n            loops = [{ name = 'NIC', pv = 'NT', actuator = 'NV', setpoint = 50, gain = 1, integral_s = 5 }, ",
        ),
    ],
    // A loop that starts its controller again, and reads from behind another gateway.
    &[(
        "actuator = \"FV\", ",
        "actuator = \"FV\", feedforward = { from = 'T1-TE', gain = 0.001 }, ",
    )],
];

/// For a line that has logic: an alarm goes and another comes, and a motor and a latching loop change.
const EDITS_OF_LOGIC: &[Amendments] = &[
    &[("name = \"XA\"", "name = \"XB\"")],
    &[("T1-TE > 98\"]", "T1-TE > 98\", \"FT < 1\"]")],
    &[("gain = 2, latch", "gain = 2, integral_s = 30, latch")],
];

/// For a line that has programs: variables and members of an enumeration come before the others, and one changes its type.
const EDITS_OF_PROGRAMS: &[Amendments] = &[
    &[("VAR Now", "VAR Added : INT := 7; Now")],
    &[("(Idle, Dosing", "(Spare, Idle, Dosing"), ("Now : Phase;", "Now : Phase := Idle;")],
    &[("Mean : LREAL", "Mean : REAL"), ("[0..7]", "[-1..7]")],
];

/// Applies a revision, or two at once. Returns the pause before the next.
pub(super) fn apply(world: &mut World, dice: &mut Dice) -> Duration {
    let copies: Vec<CopyId> = world.copies();
    // Once most disks have lost a revision, its number can be taken twice.
    let engineers = if world.judge.is_beyond_assumptions() { 0 } else { dice.pick(&[1, 1, 2]) };
    for _ in 0..engineers {
        let of_logic = if world.line.motors.is_empty() { &[] } else { EDITS_OF_LOGIC };
        let of_programs = if world.line.programs.is_empty() { &[] } else { EDITS_OF_PROGRAMS };
        world.apply(
            dice.pick(&copies),
            &dice.subset(&[EDITS, of_logic, of_programs].concat()).concat(),
        );
    }
    dice.any_scale(ms(8_000)) + ms(100)
}

/// Takes the next step in a change of copies, or begins another. Now and then an engineer has second
/// thoughts halfway. Returns the pause before the next try.
pub(super) fn change_copies(world: &mut World, dice: &mut Dice) -> Duration {
    if world.has_listed_copies() || dice.one_in(60) {
        let (hosts, count) = (world.copies(), dice.pick(&[3, 3, 4, 5]));
        let letter = |copy: CopyId| char::from(b'a' + copy.0);
        let mut letters: Vec<_> = dice.some(&hosts, count).into_iter().map(letter).collect();
        if dice.one_in(5) {
            letters[0].make_ascii_uppercase();
        }
        world.list_copies(&String::from_iter(letters));
    }
    if !world.judge.is_beyond_assumptions() {
        let voters: Vec<_> = world.latest_line().members.voters().iter().collect();
        world.apply(dice.pick(&voters), &[]);
    }
    dice.any_scale(ms(1_000)) + ms(20)
}

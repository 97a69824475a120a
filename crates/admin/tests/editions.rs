//! A deed has the files of its line's earlier revisions, and they show what other files would overwrite.

use baton_admin::plan::{Overwritten, changes};
use baton_model::{Applied, Deed, Files, Line, Revision, Signed};
use fastrand::Rng;

const LINE: &str = "name = 'l'
copy = [{ name = 'a', address = '127.0.0.1' }, { name = 'b', address = '127.0.0.2' }, { name = 'c', address = '127.0.0.3' }]
gateway = [{ name = 'g1', address = '127.0.0.4', simulate = true }]
[[unit]]
name = 'T'
gateways = ['g1']
points = [{ name = 'HIGH', span = [0, 200], initial = 92 }, { name = 'LOW', span = [0, 200], initial = 10 }]
actuators = [{ name = 'V', safe = 0 }]
programs = [{ name = 'P', file = 'p.st' }]
";
const PROGRAM: &str = "PROGRAM P
VAR_EXTERNAL V : REAL; END_VAR
VAR Base, Trim : REAL; END_VAR
Base := 40.0;
Trim := 1.0;
V := Base + Trim;
END_PROGRAM
";

type Edits<'a> = &'a [(&'a str, &'a str)];

fn files(edits: Edits<'_>) -> Files {
    let edited =
        |text: &str| edits.iter().fold(text.to_owned(), |text, it| text.replace(it.0, it.1));
    Files { text: edited(LINE), sources: [("p.st".into(), edited(PROGRAM))].into() }
}

/// A line's past, whose deeds have all been packed and read again.
struct Past {
    running: Revision,
    deed: Option<Deed>,
}

impl Past {
    fn of(files: &Files) -> Self {
        let line = Line::parse_with("", &files.text, &files.sources).unwrap();
        Self { running: Revision::first(&files.text, &line), deed: None }
    }

    /// Gives what that overwrites.
    fn apply(&mut self, files: &Files, is_from_a_list: bool) -> Vec<String> {
        let line = Line::parse_with("", &files.text, &files.sources).unwrap();
        let next = self.running.with_files(&files.text, &line);
        let (number, author) = (next.number(), "ann".into());
        let applied = Applied { number, author, unix_ms: 0, summary: String::new() };
        let before = std::mem::replace(&mut self.running, next.clone());
        let mut deed = Deed::new(None, self.deed.take(), [before.clone(), next], applied);
        deed.editions.list = is_from_a_list.then_some(number);
        let signed = deed.signed(|_| [0; 64]);
        assert!(signed.0.len() <= Signed::LARGEST);
        self.deed = signed.deed();
        Overwritten::by(&deed, &before.files()).map_or(Vec::new(), |it| it.changes)
    }

    fn files_of(&self, number: u64) -> Option<Files> {
        let mut editions = self.deed.as_ref()?.editions();
        editions.find(|it| it.numbers.contains(&number)).map(|it| it.files)
    }
}

#[test]
fn every_revisions_files_come_back_byte_for_byte() {
    for seed in 0..20 {
        let (mut dice, mut all) = (Rng::with_seed(seed), vec![files(&[])]);
        let mut past = Past::of(&all[0]);
        for _ in 0..30 {
            let Files { mut text, sources } = dice.choice(&all).unwrap().clone();
            let (mut name, mut source) = sources.into_iter().next().unwrap();
            match dice.u8(..6) {
                0 => text += &format!("# ü {}\r\n", dice.u8(..3)),
                1 => source = source.trim_end().to_owned(),
                2 => source = format!("// {}\n{source}", dice.u8(..3)),
                3 => source = source.replace("Trim := 1.0;\n", ""),
                4 => {
                    let renamed = format!("p{}.st", dice.u8(..3));
                    text = text.replace(&std::mem::replace(&mut name, renamed.clone()), &renamed);
                }
                _ => {}
            }
            all.push(Files { text, sources: [(name, source)].into() });
            past.apply(&all[all.len() - 1], dice.bool());
        }
        for (number, files) in (1..).zip(all) {
            assert_eq!(past.files_of(number), Some(files), "seed {seed}, revision {number}");
        }
    }
}

#[test]
fn earlier_files_give_way_from_the_oldest_and_never_make_a_revision_too_large() {
    let mut dice = Rng::with_seed(1);
    let mut noisy = |bytes: usize| {
        let line = |dice: &mut Rng| String::from_iter((0..76).map(|_| dice.alphanumeric()));
        let noise = String::from_iter((0..bytes / 80).map(|_| format!("// {}\n", line(&mut dice))));
        files(&[("PROGRAM P\n", &format!("{noise}PROGRAM P\n"))])
    };
    let all = Vec::from_iter((0..8).map(|_| noisy(20_000)));
    let mut past = Past::of(&all[0]);
    for files in &all[1..] {
        past.apply(files, false);
    }
    assert_eq!([past.files_of(1), past.files_of(5)], [None, Some(all[4].clone())]);

    let large = noisy(160_000);
    past.apply(&large, false);
    past.apply(&Files { text: format!("{}# more\n", large.text), ..large.clone() }, false);
    assert_eq!(past.files_of(9), Some(large));
}

#[test]
fn a_list_overwrites_a_local_change_only_if_it_lacks_that() {
    let (fix, limit) = (("Trim := 1.0", "Trim := 2.5"), ("initial = 92", "initial = 95"));
    let (base, low) = (("40.0", "45.0"), ("initial = 10", "initial = 12"));
    let cases: [(Edits<'_>, &[&str]); 5] = [
        (&[base, low], &["point T-HIGH: initial 95", "p.st:5: Trim := 2.5;"]),
        (&[base, low, fix], &["point T-HIGH: initial 95"]),
        (&[base, low, fix, limit], &[]),
        (&[limit, ("Trim := 1.0", "Trim := 3.0")], &["p.st:5: Trim := 2.5;"]),
        (&[fix, ("initial = 92", "initial = 90")], &["point T-HIGH: initial 95"]),
    ];
    for (edits, lost) in cases {
        let mut past = Past::of(&files(&[]));
        assert!(past.apply(&files(&[fix, limit]), false).is_empty());
        assert_eq!(past.apply(&files(edits), true), lost);
    }
}

#[test]
fn edits_that_follow_one_another_overwrite_nothing_even_after_a_rollback() {
    for is_from_a_list in [false, true] {
        let mut past = Past::of(&files(&[]));
        for amount in ["41.0", "42.0", "43.0"] {
            assert!(past.apply(&files(&[("40.0", amount)]), is_from_a_list).is_empty());
        }
        past.apply(&files(&[("40.0", "42.0")]), false);
        assert!(past.apply(&files(&[("40.0", "44.0")]), is_from_a_list).is_empty());
    }
}

#[test]
fn an_edit_of_an_old_copy_overwrites_what_has_been_applied_since() {
    let mut past = Past::of(&files(&[]));
    past.apply(&files(&[("Trim := 1.0;\n", "")]), false);
    let lost = past.apply(&files(&[("initial = 10", "initial = 12")]), false);
    assert_eq!(lost, ["p.st:5: lines that were removed"]);
}

#[test]
fn an_old_copy_is_known_even_if_it_edits_the_same_row_of_the_file() {
    let mut past = Past::of(&files(&[]));
    past.apply(&files(&[("initial = 92", "initial = 95")]), false);
    let lost = past.apply(&files(&[("initial = 10", "initial = 12")]), false);
    assert_eq!(lost, ["point T-HIGH: initial 95"]);
}

#[test]
fn two_edits_are_the_same_only_if_their_texts_are() {
    let edit = |edits: Edits<'_>| changes(&files(&[]), &files(edits));
    assert_ne!(edit(&[("40.0", "41.0")]), edit(&[("40.0", "42.0")]));
    let adding = |safe: &str| {
        edit(&[("safe = 0 }", &format!("safe = 0 }}, {{ name = 'W', safe = {safe} }}"))])
    };
    assert_ne!(adding("0"), adding("100"));
    assert_eq!(adding("0"), adding("0"));
}

#[test]
fn a_difference_shows_its_lines_and_no_control_character() {
    let rows = changes(&files(&[]), &files(&[("1.0;", "2.0; // \x1b[2J")]))[0].rows(usize::MAX);
    let [_, place, _, _, removed, added, ..] = &rows[..] else { panic!("{rows:?}") };
    assert_eq!(
        [place, removed, added],
        ["  @@ -3,5 +3,5 @@", "  -Trim := 1.0;", "  +Trim := 2.0; // \u{fffd}[2J"]
    );
}

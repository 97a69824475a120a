//! The steps by which revisions take a line from one set of copies to another.

use baton_model::{ConfigError, Contents, Copies, CopyId, Line};

/// Each copy's name is one letter, which also gives its address.
fn text(copies: &str) -> String {
    let copy = |name: char| format!("{{ name = '{name}', address = '127.0.0.{}' }},", name as u8);
    let copies: String = copies.chars().map(copy).collect();
    format!(
        "name = 'line'\ncopy = [{copies}]
        gateway = [{{ name = 'g1', address = '127.0.0.1', simulate = true }}]
        unit = [{{ name = 'U', gateways = ['g1'], actuators = [{{ name = 'V', safe = 0 }}] }}]"
    )
}

fn step(line: &Line, text: String) -> Result<Line, ConfigError> {
    let files = [(Contents::LINE_FILE.into(), text)].into();
    Line::draft("line.toml", &Contents { files, ..line.next() })
}

/// All the copies, and then the old and the new set, after each step.
fn steps(line: &mut Line, copies: &str) -> Vec<String> {
    let mut steps = Vec::new();
    while steps.is_empty() || !line.is_final() {
        *line = step(line, text(copies)).unwrap();
        let names = |set: Copies| set.iter().map(|copy| line.name_of(copy)).collect::<String>();
        steps.push([line.roster().copies, line.members.old, line.members.new].map(names).join(" "));
    }
    steps
}

fn line_of(copies: &str) -> Line {
    Line::parse("line.toml", &text(copies)).unwrap()
}

#[test]
fn newcomers_vote_only_after_a_step_of_their_own_and_leavers_go_last() {
    let line = &mut line_of("abc");
    assert_eq!(steps(line, "cab"), ["abc abc abc"]);
    assert_eq!(steps(line, "abcde"), ["abcde abc abc", "abcde abc abcde", "abcde abcde abcde"]);
    assert_eq!(steps(line, "ace"), ["abcde abcde ace", "ace ace ace"]);
    assert_eq!(steps(line, "efa"), ["acef ace ace", "acef ace aef", "aef aef aef"]);
    assert_eq!((line.members.stage.0, line.name_of(CopyId(1))), (6, "b"));
}

#[test]
fn a_newcomer_can_be_dropped_again_but_a_joint_stage_is_finished_first() {
    let joining = step(&line_of("abc"), text("abd")).unwrap();
    assert_eq!(steps(&mut joining.clone(), "abc"), ["abc abc abc"]);
    let joint = &mut step(&joining, text("abd")).unwrap();
    assert_eq!(steps(joint, "abc"), ["abcd abd abd", "abcd abd abc", "abc abc abc"]);
}

#[test]
fn an_id_is_given_again_only_once_its_copy_has_gone_and_no_other_is_left() {
    let line = &mut line_of("abcde");
    assert!(step(line, text("efghi")).unwrap_err().to_string().contains("fewer at a time"));
    steps(line, "cdefg");
    let before = line.clone();
    steps(line, "efghi");
    assert_eq!(line.node_named("h"), Some(CopyId(7).into()));
    assert_eq!(line.node_named("i"), Some(CopyId(0).into()));
    assert_eq!(
        before.nodes_removed_by(line).map(|it| before.name_of(it)).collect::<String>(),
        "cd"
    );
}

#[test]
fn a_newcomer_cannot_have_the_address_of_a_copy_that_it_replaces() {
    let error = step(&line_of("abc"), text("abc").replace("'c'", "'d'")).unwrap_err();
    assert!(error.to_string().contains("copy `c` runs until"), "{error}");
}

#[test]
fn copies_that_move_leave_the_voters_one_at_a_time_and_come_back_at_their_new_addresses() {
    let (mut line, mut steps) = (line_of("abc"), Vec::new());
    let moved = text("abc").replace("0.97'", "1.97'").replace("0.99'", "1.99'");
    while steps.is_empty() || !line.is_final() {
        line = step(&line, moved.clone()).unwrap();
        let name = |id: CopyId| {
            let copy = &line.copies[id.index()];
            let has_moved = copy.lease.first().to_string().starts_with("127.0.1");
            if has_moved { copy.name.to_uppercase() } else { copy.name.clone() }
        };
        let names = |set: Copies| set.iter().map(name).collect::<String>();
        steps.push([line.roster().copies, line.members.old, line.members.new].map(names).join(" "));
    }
    let expected =
        ["abc abc bc", "Abc bc bc", "Abc bc Ab", "AbC Ab Ab", "AbC Ab AbC", "AbC AbC AbC"];
    assert_eq!(steps, expected);
}

use super::*;

#[test]
fn a_batch_decides_only_about_its_own_equipment_however_many_units_there_are() {
    let text = "name = 'test'
        copy = [{ name = 'a', address = '127.0.0.1' }, { name = 'b', address = '127.0.0.2' }, { name = 'c', address = '127.0.0.3' }]
        gateway = [{ name = 'g1', address = '127.0.0.4', simulate = true }]
        [[unit]]
        name = 'S{01..40}'
        gateways = ['g1']
        actuators = [{ name = 'V{1..2}', safe = 0 }]
        phases = [{ name = 'FILL', file = 't.st' }]
        recipes = [{ name = 'R', steps = [{ name = 'FILL' }] }]";
    let phase = "PROGRAM Fill VAR_EXTERNAL V1, V2 : BOOL; END_VAR V1 := TRUE; V2 := TRUE; Done := TRUE; END_PROGRAM";
    let line = Line::parse_with("t.toml", text, &[("t.st".into(), phase.into())].into()).unwrap();
    let section = Section::new(&line, line.batch_units[0].gateway);
    assert!(section.claimants.iter().all(|claimants| claimants.len() == 1));
    assert_eq!(section.stages_of.iter().map(Vec::len).sum::<usize>(), 80);
}

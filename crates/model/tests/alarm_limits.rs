//! A file is refused if its trips could not be in time.

use baton_model::{ConfigError, Line};

/// So many motors, each with eight alarms and this interlock, spread over these gateways.
fn line(units: usize, interlock: &str, gateways: &str) -> Result<Line, ConfigError> {
    let node =
        |(kind, name), host| format!("[[{kind}]]\nname = '{name}'\naddress = '127.0.0.{host}'\n");
    let nodes = [("copy", "a"), ("copy", "b"), ("copy", "c"), ("gateway", "g1"), ("gateway", "g2")];
    let nodes: String = nodes.into_iter().zip(1..).map(|(it, host)| node(it, host)).collect();
    let alarms =
        ('A'..='H').map(|it| format!("{{ name = 'X{it}', when = 'TE > 90', text = 'Hot' }},"));
    let alarms: String = alarms.collect();
    let nodes = nodes.replace("[[gateway]]", "[[gateway]]\nsimulate = true");
    let text = format!(
        "name = 'line'
         [[unit]]
         name = 'U{{0001..{units}}}'
         gateways = {gateways}
         sensors = [{{ name = 'TE', span = [0, 100] }}]
         actuators = [{{ name = 'M', safe = 0 }}]
         alarms = [{alarms}]
         motors = [{{ actuator = 'M', interlocks = ['{interlock}'] }}]
         {nodes}"
    );
    Line::parse("line.toml", &text)
}

#[test]
fn too_many_watched_alarms_behind_one_gateway_are_refused_with_a_number_that_works() {
    let refusal = line(2_001, "XA.ACTIVE = 1", "['g1']").unwrap_err().to_string();
    for words in ["g1 has 2001 `alarms` that other blocks watch", "keep them to 2000", "`gateways`"]
    {
        assert!(refusal.contains(words), "{refusal}");
    }
    line(2_000, "XA.ACTIVE = 1", "['g1']").unwrap();
    line(2_001, "XA.ACTIVE = 1", "['g1', 'g2']").unwrap();
}

#[test]
fn too_many_alarms_in_all_are_refused_with_a_number_that_works() {
    let refusal = line(2_001, "TE > 90", "['g1']").unwrap_err().to_string();
    assert!(refusal.contains("16008 `alarms` in all") && refusal.contains("to 16000"), "{refusal}");
}

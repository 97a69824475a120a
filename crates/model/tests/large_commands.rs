//! What one gateway's blocks change in a cycle must fit in a command.

use baton_model::{ConfigError, Line};

fn line(cascades: u32, gateways: &str) -> Result<Line, ConfigError> {
    Line::parse("line.toml", &text(cascades, gateways))
}

/// So many cascades, spread over these of two gateways.
fn text(cascades: u32, gateways: &str) -> String {
    let node = |(name, host)| format!("{{ name = '{name}', address = '127.0.0.{host}' }}, ");
    let copies = String::from_iter([("a", 1), ("b", 2), ("c", 3)].map(node));
    format!(
        "name = 'l'
        copy = [{copies}]
        gateway = [{{ name = 'g1', address = '127.0.0.4', simulate = true }}, {{ name = 'g2', address = '127.0.0.5', simulate = true }}]
        [[unit]]
        name = 'U{{0001..{cascades}}}'
        gateways = [{gateways}]
        sensors = [{{ name = 'FT', span = [0, 100] }}]
        actuators = [{{ name = 'FV', safe = 0 }}]
        loops = [{{ name = 'FIC', pv = 'FT', actuator = 'FV', setpoint = 50, gain = 1 }},
                 {{ name = 'TIC', pv = 'FT', cascade = 'FIC', setpoint = 50, gain = 1 }}]"
    )
}

#[test]
fn more_loops_than_one_command_carries_are_refused_until_they_are_spread() {
    line(3_076, "'g1'").unwrap();
    let refusal = line(3_077, "'g1'").unwrap_err().to_string();
    assert!(refusal.contains("6154 loops") && refusal.contains("one command"), "{refusal}");
    line(4_000, "'g1', 'g2'").unwrap();
}

#[test]
fn what_is_read_from_behind_another_gateway_counts_too() {
    let with_remote_sensors = |gateway: &str| {
        let unit =
            format!(
                "\n[[unit]]\nname = 'FAR'\ngateways = ['{gateway}']
            sensors = [{{ name = 'T{{1..9}}', span = [0, 100] }}]
            [[unit]]\nname = 'NEAR'\ngateways = ['g1']
            alarms = [{}]",
                String::from_iter((1..=9).map(|n| format!(
                    "{{ name = 'A{n}', when = 'FAR-T{n} > 5', text = 'High' }}, "
                )))
            );
        Line::parse("line.toml", &(text(3_076, "'g1'") + &unit))
    };
    with_remote_sensors("g1").unwrap();
    assert!(with_remote_sensors("g2").unwrap_err().to_string().contains("one command"));
}

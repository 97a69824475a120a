//! What one gateway's blocks change in a cycle must fit in a command.

use baton_model::{ConfigError, Line};

/// So many cascades, spread over these of two gateways.
fn line(cascades: u32, gateways: &str) -> Result<Line, ConfigError> {
    let node = |(name, host)| format!("{{ name = '{name}', address = '127.0.0.{host}' }}, ");
    let copies = String::from_iter([("a", 1), ("b", 2), ("c", 3)].map(node));
    let text = format!(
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
    );
    Line::parse("line.toml", &text)
}

#[test]
fn more_loops_than_one_command_carries_are_refused_until_they_are_spread() {
    line(3_076, "'g1'").unwrap();
    let refusal = line(3_077, "'g1'").unwrap_err().to_string();
    assert!(refusal.contains("6154 loops") && refusal.contains("one command"), "{refusal}");
    line(4_000, "'g1', 'g2'").unwrap();
}

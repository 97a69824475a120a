//! A pair and its rack on real links: network namespaces that virtual cables join.

mod containers;
mod flaps;
mod held_writes;
mod wiring;

use crate::harness::Site;

const GATEWAYS: [&str; 2] = ["g1", "g1b"];
const HEARTBEAT: u16 = 100;

/// The addresses of [`GATEWAYS`].
fn gateways_at(site: &Site) -> [String; 2] {
    [4, 5].map(|host| site.address(host))
}

/// A line with one valve behind a pair. `keys` say where its rack is, and whatever else.
fn paired_line(site: &Site, keys: &str) -> String {
    let [a, b, c] = [1, 2, 3].map(|host| site.address(host));
    let [g1, g1b] = gateways_at(site);
    format!(
        "name = 'line-01'
        copy = [{{ name = 'a', address = '{a}' }}, {{ name = 'b', address = '{b}' }}, {{ name = 'c', address = '{c}' }}]
        gateway = [{{ name = 'g1', address = '{g1}' }}, {{ name = 'g1b', address = '{g1b}', partner_of = 'g1' }}]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        sensors = [{{ name = 'FT', span = [0, 100] }}]
        actuators = [{{ name = 'FV', safe = 0 }}]
        loops = [{{ name = 'FIC', pv = 'FT', actuator = 'FV', setpoint = 50, gain = 1 }}]
        [[modbus]]
        name = 'rack'
        gateway = 'g1'
        heartbeat = {HEARTBEAT}
        watchdog_ms = 5000
        inputs = [{{ tag = 'T-FT', table = 'input', address = 0, raw = [0, 10000] }}]
        outputs = [{{ tag = 'T-FV', table = 'holding', address = 0, raw = [0, 10000] }}]
        {keys}"
    )
}

//! What a line with pairs may have, though one failure would then cost it a cycle or more.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::modbus::Device;
use crate::{GatewayId, Line, Network};

/// The least that a permit lasts beyond its devices' timeout.
const LEAST_SLACK: Duration = Duration::from_millis(20);
/// For the new writer to be called, to scan and to be commanded, on a healthy network.
const HANDING_OVER: Duration = Duration::from_millis(15);
/// A switch or a takeover may take this long on a congested network.
const LONGEST_GAP: Duration = Duration::from_secs(2);

impl Line {
    pub(crate) fn pair_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        for pair in self.pairs() {
            warnings.extend(self.shared_machine(pair));
            for device in &self.behind(pair[0]).devices {
                let each = [Self::long_timeout, Self::quick_watchdog, Self::one_network];
                warnings.extend(each.into_iter().filter_map(|warning| warning(self, device)));
                warnings.extend(one_connection(device));
            }
        }
        if self.pairs().next().is_some() {
            warnings.extend(self.no_home().into_iter().chain(self.machines_with_too_many_copies()));
        }
        warnings
    }

    fn shared_machine(&self, pair: [GatewayId; 2]) -> Option<String> {
        let ([one, other], host) = (pair.map(|it| self.name_of(it)), self.host_of(pair[0]));
        (host == self.host_of(pair[1])).then(|| {
            format!(
                "the partners {one} and {other} are both on {host}, and would fail together; \
                 give them different `host`s"
            )
        })
    }

    fn no_home(&self) -> Option<String> {
        self.homes().is_empty().then(|| {
            "every copy shares its `host` with a gateway, so losing the holder's machine means \
             waiting out a lease; put one copy on a machine with none of this line's gateways"
                .into()
        })
    }

    fn machines_with_too_many_copies(&self) -> impl Iterator<Item = String> {
        let hosts = || self.each_copy().map(|copy| &copy.host);
        BTreeSet::from_iter(hosts()).into_iter().filter_map(move |host| {
            let (there, all) = (hosts().filter(|&it| it == host).count(), hosts().count());
            (2 * there >= all).then(|| {
                format!(
                    "{host} is the `host` of {there} of the {all} copies, so losing it leaves no \
                     majority; move one to another machine, or keep 3 or 5 copies on three"
                )
            })
        })
    }

    /// A switch waits until the old writer's permit has ended on the slowest clock.
    fn long_timeout(&self, device: &Device) -> Option<String> {
        let timing = &self.timing;
        let wait = timing.on_another_clock(device.timeout + LEAST_SLACK) + HANDING_OVER;
        (device.is_written() && wait >= timing.cycle).then(|| {
            let remedy = match timing.paired_timeout() {
                usual if usual < device.timeout => format!("lower it to {}", usual.as_millis()),
                _ => "lengthen cycle_ms".into(),
            };
            format!(
                "{} has a timeout_ms of {}, so replacing a failed writer takes {} ms and costs a \
                 cycle; {remedy}",
                device.name,
                device.timeout.as_millis(),
                wait.as_millis(),
            )
        })
    }

    fn quick_watchdog(&self, device: &Device) -> Option<String> {
        device.watchdog.filter(|&time| time <= LONGEST_GAP).map(|time| {
            format!(
                "{} has a watchdog_ms of {}, and a pair feeds it only with commands, so a slow \
                 takeover would trip it; set it to over {} ms",
                device.name,
                time.as_millis(),
                LONGEST_GAP.as_millis()
            )
        })
    }

    fn one_network(&self, device: &Device) -> Option<String> {
        (self.has_two_networks() && device.sockets()?.on(Network::Second).is_none()).then(|| {
            format!(
                "{} has one `address`, so both partners would lose it with that network; \
                 give it one on each",
                device.name
            )
        })
    }
}

fn one_connection(device: &Device) -> Option<String> {
    device.has_one_connection.then(|| {
        format!(
            "{} has `one_connection`, so the spare cannot test it, nor take over until it has \
             dropped a failed writer; set it to drop an idle connection well before its watchdog trips",
            device.name
        )
    })
}

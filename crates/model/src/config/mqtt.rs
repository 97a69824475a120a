//! The broker to which the line is published.

use std::time::Duration;

use super::error::{Checked, Mistake, require};
use super::{file, names};
use crate::{Broker, Line, Mqtt};

const USUAL_GROUP: &str = "baton";
const USUAL_INTERVAL_MS: u32 = 1000;
const LEAST_INTERVAL_MS: u32 = 100;
/// The publisher names every point in one request. This leaves room for the rest of that.
const MOST_NAME_BYTES: usize = (4 << 20) - 64;

pub fn check_size(mqtt: &file::Mqtt, Line { catalog, actuators, .. }: &Line) -> Checked<()> {
    let points = catalog.ids().map(|id| catalog.point(id).name);
    // Each is quoted, and has a comma.
    let bytes: usize =
        points.chain(actuators.iter().map(|it| &*it.name)).map(|it| it.len() + 3).sum();
    let excess = bytes.saturating_sub(MOST_NAME_BYTES);
    require!(
        excess == 0,
        &mqtt.broker,
        "the points' names are too long in all to be published",
        "shorten or remove names by {excess} characters, or leave out [mqtt]"
    );
    Ok(())
}

pub fn resolve(mqtt: &file::Mqtt) -> Checked<Mqtt> {
    // The text is not quoted back, since someone may have put a password in it.
    let broker = Broker::from_url(mqtt.broker.get_ref()).ok_or_else(|| {
        let remedy = "write mqtts://HOST:PORT, or mqtt://HOST:PORT on loopback";
        Mistake::at(&mqtt.broker, "the MQTT broker's address cannot be read", remedy)
    })?;
    require!(
        broker.tls || broker.is_loopback(),
        &mqtt.broker,
        "the MQTT broker is not on loopback, so it must speak TLS",
        "write mqtts://"
    );
    if let Some(interval) = &mqtt.interval_ms {
        require!(
            *interval.get_ref() >= LEAST_INTERVAL_MS,
            interval,
            "points do not change that often",
            "write at least {LEAST_INTERVAL_MS}"
        );
    }
    let interval_ms = mqtt.interval_ms.as_ref().map_or(USUAL_INTERVAL_MS, |ms| *ms.get_ref());
    Ok(Mqtt {
        broker,
        group: mqtt.group.as_ref().map_or(Ok(USUAL_GROUP), names::plain)?.into(),
        interval: Duration::from_millis(interval_ms.into()),
    })
}

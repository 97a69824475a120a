//! Digests that tell one configuration from another. They catch mistakes, not forgeries.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::time::Duration;

use serde::Serialize;

use crate::{Alarm, CopyConfig, GatewayConfig, Line, PointId, Timing};

impl Line {
    /// A digest of all that two nodes must agree on before they talk: what each id means, the timing,
    /// and whatever can change an output. So only a copy with a gateway's own logic can drive it.
    ///
    /// Blocks go in whole, and the other parts are taken apart without `..`. So a new field is either
    /// in, or does not compile until someone has decided.
    pub fn fingerprint(&self) -> u64 {
        let Self {
            name,
            timing,
            copies,
            gateways,
            actuators,
            catalog,
            loops,
            motors,
            stops,
            calculations,
            programs,
            batch_units,
            alarms,
            // These follow from the phases.
            feeds: _,
            // Each program has a digest of its own.
            sources: _,
            // Nodes of two lines have no keys in common.
            identity: _,
            predates_identities: _,
            ceded: _,
            is_unlogged: _,
            // Each message names its own.
            revision: _,
            // Only a revision changes these.
            membership: _,
            renewals: _,
            renumbered_trips: _,
            protocol: _,
            // These decide how soon a copy drives, but not what it commands. They are in the digests.
            takeover: _,
            catch_up_rate: _,
            // These move nothing.
            display_rate: _,
            descriptions: _,
            graphics: _,
            mqtt: _,
            history: _,
            simulation: _,
        } = self;
        let copies: Vec<_> = copies.iter().map(shared_by_copy).collect();
        let gateways: Vec<_> = gateways.iter().map(shared_by_gateway).collect();
        let names = (catalog.fingerprint(), catalog.fingerprint_of(0..catalog.len() as u32));

        let mut used = points_in(&(actuators, loops, motors, calculations));
        used.extend(programs.iter().flat_map(|it| points_in(&(&it.bindings, &it.points))));
        for unit in batch_units {
            used.extend(unit.phases.iter().flat_map(|it| points_in(&it.bindings)));
            used.extend(points_in(&unit.recipes));
        }
        let blocks = (actuators, loops, motors, stops, calculations, programs);
        // Every alarm has words in its section's state, and so does each point that it reads.
        let layout =
            Vec::from_iter(alarms.iter().map(|it| {
                (it.gateway, it.when.points(), it.unless.as_ref().map(|it| it.points()))
            }));
        let alarms = alarms_that_feed(&mut used, alarms);
        used.extend(points_in(&layout));
        let scales: Vec<_> =
            used.iter().map(|&id| (catalog.span(id), catalog.initial(id))).collect();
        let rest =
            fingerprint(&(name, timing, copies, gateways, names, blocks, alarms, layout, scales));
        batch_units.iter().fold(rest, |digest, unit| fingerprint(&(digest, unit)))
    }

    /// A digest of the *frame*, which no revision changes: the name, and the timing that safety rests on.
    pub fn frame(&self) -> u32 {
        let timing =
            Timing { hold: Duration::ZERO, max_settings_age: Duration::ZERO, ..self.timing };
        (fingerprint(&(&self.name, timing)) >> u32::BITS) as u32
    }

    /// Whether a running node of the one could change over to the other.
    pub fn has_the_frame_of(&self, other: &Self) -> bool {
        self.frame() == other.frame()
    }

    /// Digests of what changes a node's behaviour and is left out of the fingerprint, so that nodes can
    /// take it up one at a time. Until they all have, the line is not healthy.
    pub fn digests(&self) -> Digests {
        let Self { takeover, display_rate, catch_up_rate, mqtt, .. } = self;
        // Only copies run alarms.
        let scales = self.catalog.scales(self.alarms.iter().flat_map(Alarm::tuning).collect());
        // Nodes of protocol 14 have a 1 here, for `restart = "strict"`.
        let of_gateway = fingerprint(&(takeover, 1_u8, display_rate, scales));
        let alarms = Vec::from_iter(self.alarms.iter().map(|it| (it, &it.text, it.priority)));
        Digests { of_gateway, of_copy: fingerprint(&(of_gateway, catch_up_rate, mqtt, alarms)) }
    }
}

/// What each kind of node should have in common with a copy. Addresses may differ, and only a gateway's
/// own file says what its devices are.
#[derive(Clone, Copy, Debug)]
pub struct Digests {
    /// Of what gateways use too.
    pub of_gateway: u64,
    /// Of that, and what only copies use.
    pub of_copy: u64,
}

/// Addresses may differ between hosts.
fn shared_by_copy(copy: &CopyConfig) -> impl Serialize {
    let CopyConfig { name, host: _, lease: _, points: _, quiet: _, http: _, opcua: _ } = copy;
    name
}

/// Only the gateway itself uses its devices' map.
fn shared_by_gateway(gateway: &GatewayConfig) -> impl Serialize {
    let GatewayConfig {
        name,
        sensors,
        inputs,
        actuators,
        partner_of,
        host: _,
        devices: _,
        lease: _,
        points: _,
        quiet: _,
    } = gateway;
    (name, sensors, inputs, actuators, partner_of)
}

/// The alarms whose state is among the `used` points, to which theirs are added. Any other alarm
/// moves nothing, so its limits can be changed one node at a time.
fn alarms_that_feed<'a>(used: &mut BTreeSet<PointId>, alarms: &'a [Alarm]) -> Vec<&'a Alarm> {
    let (mut others, mut feeding) = (Vec::from_iter(alarms), Vec::new());
    while let Some(at) = others.iter().position(|a| a.points().iter().any(|id| used.contains(id))) {
        used.extend(points_in(others[at]));
        feeding.push(others.remove(at));
    }
    feeding
}

/// Every point that a value mentions. Its derived `Debug` visits each field, as no list by hand would.
pub(crate) fn points_in(value: &impl Debug) -> BTreeSet<PointId> {
    let number = |rest: &str| rest.split_once(')')?.0.parse().ok().map(PointId);
    format!("{value:?}").split("PointId(").skip(1).filter_map(number).collect()
}

/// FNV-1a over postcard's encoding. Both are specified, so every build and platform agrees.
pub(crate) fn fingerprint(value: &impl Serialize) -> u64 {
    fingerprint_of_bytes(&postcard::to_stdvec(value).expect("configuration is plain data"))
}

/// FNV-1a.
pub fn fingerprint_of_bytes(bytes: &[u8]) -> u64 {
    let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, mix)
}

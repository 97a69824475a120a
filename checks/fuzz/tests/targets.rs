//! Gives each target its seeds, every case that once failed, and some random ones, so that none rots.

use std::fs;
use std::path::Path;

use baton_fuzz::*;

const RANDOM_CASES: usize = 200;

type Target = fn(&[u8]);

const TARGETS: &[(&str, Target)] = &[
    ("configuration", configuration::run),
    ("datagrams", datagrams::run),
    ("disks", disks::run),
    ("gateway_logs", gateway_logs::run),
    ("http", http::run),
    ("keys", keys::run),
    ("lease_messages", messages::on_the_lease_plane),
    ("log_messages", log_messages::run),
    ("modbus", modbus::run),
    ("mqtt", mqtt::run),
    ("opc_ua_channel", opc_ua_channel::run),
    ("opc_ua_services", opc_ua_services::run),
    ("point_messages", messages::on_the_point_plane),
    ("programs", programs::run),
    ("tokens", tokens::run),
];

fn main() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    assert_eq!(fs::read_dir(root.join("targets")).unwrap().count(), TARGETS.len());
    let mut rng = fastrand::Rng::with_seed(0);
    for (name, run) in TARGETS {
        println!("{name}");
        for seed in fs::read_dir(root.join("seeds").join(name)).into_iter().flatten() {
            run(&fs::read(seed.unwrap().path()).unwrap());
        }
        for length in 0..RANDOM_CASES {
            run(&(0..length).map(|_| rng.u8(..)).collect::<Vec<_>>());
        }
    }
}

//! The example of `docs/strategies.md`, on virtual time and on real processes.

use std::fs;

use crate::control::kill_the_holder;
use crate::guide;
use crate::harness::{Plant, Site, eventually};

fn site_with_example() -> Site {
    let (site, example) = (Site::new(), include_str!("../../../../examples/strategies.toml"));
    let at_home =
        |text: String, host| text.replace(&format!("127.22.0.{host}"), &site.address(host));
    fs::create_dir(site.path("examples")).unwrap();
    fs::write(
        site.path("examples/strategies.toml"),
        (1..=5).fold(example.replace("\"strategies\"", "\"line-01\""), at_home),
    )
    .unwrap();
    site
}

#[test]
fn the_guides_command_prints_what_it_shows() {
    let site = site_with_example();
    for (command, shown) in guide::steps(include_str!("../../../../docs/strategies.md")) {
        let printed = site.ok(&command.strip_prefix("baton ").unwrap().replace('\'', ""));
        guide::check(printed, shown).unwrap();
    }
}

#[test]
fn a_selector_and_a_master_across_gateways_control_through_a_takeover() {
    let site = site_with_example();
    site.ok("init plant --from examples/strategies.toml");
    let plant = Plant::run(site);
    plant.site.ok("set FEED-FIC.SP=80 HEADER-PIC.SP=11 FEED-FDA.LIMIT=15");
    kill_the_holder(&plant);
    let settled = [("FEED-PT", 6.0), ("B2-FT", 55.0), ("MIX-FT", 30.0), ("FEED-FDA.ACTIVE", 1.0)];
    for (point, expected) in settled {
        eventually(|| {
            let value = plant.site.value(point);
            let is_near = value.as_f64().is_some_and(|it| (it / expected - 1.0).abs() < 0.02);
            is_near.then_some(()).ok_or(format!("{point} is {value}"))
        });
    }
    assert!(plant.site.value("FEED-CHARGED").as_f64().is_some_and(|kg| kg > 1.0));
    plant.assert_audit_is_clean();
}

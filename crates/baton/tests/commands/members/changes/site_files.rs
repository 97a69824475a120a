//! What only the site can provide is carried to a new machine, or asked for.

use super::*;
use crate::harness::{Plant, Remote};

#[test]
fn under_a_sites_own_authority_nodes_move_and_the_certificate_to_provide_is_named() {
    let plant = Plant::start("--tls --history");
    let (site, mut manifest) = (&plant.site, plant.site.manifest());
    for it in manifest.processes.iter_mut().flat_map(|it| &mut it.authority) {
        it.push('\n');
    }
    manifest.save(&site.path("plant")).unwrap();
    fs::remove_file(site.path("plant/authority.key")).unwrap();
    site.fails("check", "run `baton adapters`");
    site.ok("adapters");
    site.ok("check");

    let output = site.output(&format!(
        "replace plant {} {} --yes --no-wait",
        plant.process("c").address,
        site.address(30)
    ));
    assert!(output.status.success(), "{}", text(output.stderr));
    assert!(text(site.output("line add").stderr).contains("line-02/a/tls.pem"));
}

#[test]
fn a_new_copys_adapter_gets_the_brokers_authority_and_its_login_is_asked_for() {
    let mut layout = Layout { more: "[mqtt]\nbroker = 'mqtts://127.0.0.1:1'", ..north() };
    let works = Works::made(std::slice::from_ref(&layout));
    let file =
        |copy, name| works.site.path(&format!("plant/adapters/north.{copy}.sparkplug/{name}"));
    for name in ["mqtt-authority.pem", "mqtt-login"] {
        fs::write(file("a", name), name).unwrap();
    }
    // No adapter is started, so nothing calls that broker.
    let nodes = works.supervisor.manifest().nodes();
    for it in nodes {
        works.supervisor.start(&it.process_id()).unwrap();
    }
    layout.copies.push(("d".into(), 30));
    let said = eventually(|| {
        let output =
            works.site.output(&format!("apply plant {} --yes --no-wait", works.file(&layout)));
        if output.status.success() { Ok(text(output.stderr)) } else { Err(text(output.stderr)) }
    });
    assert!(said.contains("north.d.sparkplug/mqtt-login"), "{said}");
    assert!(file("d", "mqtt-authority.pem").exists());
}

#[test]
fn a_new_address_under_tls_has_every_share_that_changed_named_and_leaves_the_check_content() {
    let remote = Remote::start("--history");
    let site = &remote.site;
    let (old, new) = (site.address(3), site.address(30));
    let output = site.output(&format!("replace plant {old} {new} --yes --no-wait"));
    let said = text(output.stderr);
    assert!(output.status.success() && said.contains("the new authority.pem"), "{said}");
    for host in [1, 2, 30].map(|it| site.address(it)) {
        assert!(said.contains(&format!("hosts/{host} to {host}.")), "{said}");
    }
    site.ok("check");
}

#[test]
fn after_a_theft_the_certificates_that_only_the_site_can_replace_are_named() {
    let plant = Plant::start("--tls");
    fs::remove_file(plant.site.path("plant/authority.key")).unwrap();
    let said = plant.site.ok("rotate --after-theft");
    assert!(said.contains("every tls.pem is as it was"), "{said}");
}

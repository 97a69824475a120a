//! The runbooks, one after another, on machines that each have a share of their own.

use nix::sys::signal::Signal;

use super::*;
use crate::harness::{Remote, Running, copy_tree};

/// Gives a machine its share, and starts that.
fn boot(site: &Site, host: u8) -> Running {
    let host = site.address(host);
    copy_tree(&site.path(&format!("plant/hosts/{host}")), &site.path("far"));
    site.spawn(&format!("up far/{host}"))
}

/// The guide's way to distribute, which fails for a machine that is not there.
fn carrying_every_share(site: &Site) -> &'static str {
    let script = "for h in $(ls plant/hosts); do test -d far/$h && rsync -rc plant/hosts/$h/ far/$h || bad=1; done; exit $bad";
    fs::write(site.path("carry"), script).unwrap();
    "--distribute sh<carry"
}

#[test]
fn a_machine_that_dies_in_a_rotation_is_replaced_and_the_plant_is_then_rotated_and_watched() {
    let Remote { hosts: [_first, dead, _third], site } = Remote::start("");
    let rotate = format!("rotate --patience 5s {}", carrying_every_share(&site));
    site.fails("rotate --patience 2s", "1/3");
    drop(dead);
    fs::rename(site.path(&format!("far/{}", site.address(2))), site.path("stolen")).unwrap();
    site.fails(&rotate, "failed");

    let replace = format!("replace plant {} {} --yes --isolated", site.address(2), site.address(4));
    site.ok(&format!("{replace} --no-wait"));
    let _new = boot(&site, 4);
    site.ok(&replace);
    site.ok("monitor watch");
    let [given, plants] = ["watch", "plant"]
        .map(|it| fs::read_to_string(site.path(it).join("authority.pem")).unwrap());
    assert_eq!(given, plants);
    site.ok(&format!("rotate --after-theft {}", carrying_every_share(&site)));
    site.wait_for_health("healthy");
}

#[test]
fn a_dead_machine_that_had_a_copy_and_the_only_gateway_is_replaced() {
    let site = Site::new();
    let hosts = [1, 2, 3].map(|it| site.address(it));
    site.ok(&format!("init plant --points 12000 --gateways 1 --hosts {}", hosts.join(",")));
    copy_tree(&site.path("plant/hosts"), &site.path("far"));
    let start = |it: String| {
        (it.clone(), site.spawn(&format!("up far/{it} --first-start plant/first-start/{it}")))
    };
    let mut running = BTreeMap::from(hosts.map(start));
    site.wait_for_health("healthy");
    let (old, new) = (site.manifest().gateways("line-01").next().unwrap().address, site.address(4));
    running.remove(&old.to_string());
    site.wait_for_health("no_output");

    let replace = format!("replace plant {old} {new} --yes --isolated --no-wait");
    let mut machine = None;
    for awaited in ["line-01/g1", "line-01/"] {
        eventually(|| {
            let said = text(site.output(&replace).stderr);
            said.contains(&format!("run this again: {awaited}")).then_some(()).ok_or(said)
        });
        let mut rsync = peer("rsync");
        rsync
            .args(["-rc", "--delay-updates", &format!("plant/hosts/{new}"), "far"])
            .current_dir(site.path(""));
        assert!(rsync.status().unwrap().success());
        drop(machine.take());
        machine = Some(site.spawn(&format!("up far/{new} --respawn")));
        eventually(|| (site.status()["health"] == "degraded").then_some(()).ok_or("output".into()));
    }
    site.ok(replace.trim_end_matches("--no-wait"));
    site.wait_for_health("healthy");
}

#[test]
fn a_node_that_cannot_start_takes_no_other_of_its_machine_with_it() {
    let Remote { mut hosts, site } = Remote::start("--lines 2");
    hosts[0].stop(Signal::SIGTERM);
    let manifest = site.manifest();
    let copy =
        manifest.copies("line-01").find(|it| it.address.to_string() == site.address(1)).unwrap();
    fs::remove_file(site.path(&format!("far/{}/lines/line-01/{}/node.key", copy.address, copy.id)))
        .unwrap();
    hosts[0] = site.spawn(&format!("up far/{}", copy.address));
    hosts[0].wait_for("It stays down");
    site.ok("status --line line-02 --wait 1m");
}

#[test]
fn the_empty_folders_of_disks_that_have_been_used_keep_no_later_line_from_its_own() {
    let Remote { mut hosts, site } = Remote::start("--lines 2");
    hosts[0].stop(Signal::SIGTERM);
    let (manifest, host) = (site.manifest(), site.address(1));
    for node in manifest.nodes().filter(|it| it.address.to_string() == host) {
        let disk = site.path(&format!("disks/{}.{}", node.line, node.id));
        fs::create_dir_all(&disk).unwrap();
        if node.line == "line-02" {
            fs::rename(site.path(&format!("far/{host}/lines/line-02/{}/data", node.id)), disk)
                .unwrap();
        }
    }
    site.spawn(&format!("up far/{host} --first-start disks")).wait_for("share is running");
}

#[test]
fn a_gateway_starts_and_leaves_a_skid_safe_though_its_hosts_files_give_that_to_another_line() {
    let mut works = Works::start(&[north().with(0, "g1"), south()]);
    works.copy_the_directory();
    works.apply("other", &north()).unwrap();
    works.apply("other", &south().with(0, "g1")).unwrap();
    works.restart();
    works.wait_until_open(0);
    works.apply("other", &south()).unwrap();
    assert_eq!(works.valve(0), 0);
}

#[test]
fn a_machine_that_two_lines_name_differently_is_drained_and_replaced_on_both() {
    let site = Site::new();
    for (line, host, port, gateway) in [("north", "edge", 7400, 4), ("south", "io", 7420, 2)] {
        let node = |kind, name, at, port: u16| {
            let host = if at == 2 { host.into() } else { format!("m{at}") };
            let (address, [lease, points, quiet]) =
                (site.address(at), [1, 2, 3].map(|it| port + it));
            format!(
                "[[{kind}]]\nname = '{name}'\naddress = '{address}'\nhost = '{host}'
                lease_port = {lease}\npoints_port = {points}\nquiet_port = {quiet}\n"
            )
        };
        let mut file = format!("name = '{line}'\n");
        for (name, at) in [("a", 1), ("b", 2), ("c", 3)] {
            file += &format!("{}http_port = {port}\n", node("copy", name, at, port));
        }
        file += &node("gateway", "g1", gateway, port + 5);
        file += "simulate = true\n[[unit]]\nname = 'T'\ngateways = ['g1']\nactuators = [{ name = 'V', safe = 0 }]";
        fs::write(site.path(&format!("{line}.toml")), file).unwrap();
    }
    site.ok("init plant --from north.toml south.toml");
    let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
    let mut works = Works { supervisor, racks: Vec::new(), site };
    works.restart();
    works.site.fails("drain edge --wait 0s", "south: ");

    for (line, node) in [("north", "b"), ("south", "b"), ("south", "g1")] {
        works.supervisor.kill(&ProcessId::new(line, node)).unwrap();
    }
    // South takes one round more, for its gateway.
    let new = works.site.address(5);
    let replace = format!("replace plant edge {new} --yes --isolated --no-wait --json");
    eventually(|| {
        let report = works.run(&replace)?;
        if report.contains(r#""applied":true"#) { Ok(()) } else { Err(report) }
    });
    let manifest = works.site.manifest();
    let moved = manifest.nodes().filter(|it| it.address.to_string() == new);
    let moved = Vec::from_iter(moved.map(|it| it.process_id().to_string()));
    assert_eq!(moved, ["north/b", "south/b", "south/g1"]);
    assert!(!works.site.path(&format!("plant/unfinished-replacement-{new}.json")).exists());
}

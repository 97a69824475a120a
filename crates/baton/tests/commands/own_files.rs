//! A node and `baton check` refuse the same files and disks, say why, and leave them as they were.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use baton_files::disk::DataDir;
use baton_model::{CopyId, Line};
use baton_wire::PublicKeys;

use crate::harness::{Plant, SMALL, Site, copy_tree, eventually, files_under};

const LINE: &str = "plant/lines/line-01";

fn made() -> Site {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {} --copies 5", site.base()));
    site
}

fn contents(dir: &Path) -> BTreeSet<(PathBuf, Vec<u8>)> {
    files_under(dir).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Both `node` and `baton check` must make this complaint.
#[track_caller]
fn assert_refused(site: &Site, node: &str, complaint: &str) {
    let before = contents(&site.path("plant"));
    let kind = if node.starts_with('g') { "gateway" } else { "copy" };
    let process = site.spawn(&format!("{kind} {LINE}/{node}"));
    eventually(|| {
        let printed = process.printed();
        assert!(!printed.contains(&format!("{node} starts")), "it runs, despite: {complaint}");
        if printed.contains(complaint) { Ok(()) } else { Err(format!("{complaint} in {printed}")) }
    });
    site.fails("check plant", complaint);
    let after = contents(&site.path("plant"));
    let changed: BTreeSet<_> = after.symmetric_difference(&before).map(|(path, _)| path).collect();
    assert!(changed.is_empty(), "{node} has changed {changed:?}");
}

/// Makes each edit of the line's file in turn, and undoes it.
#[track_caller]
fn assert_edits_are_refused(site: &Site, edits: &[(String, &str)]) {
    let path = site.path(&format!("{LINE}/line.toml"));
    let text = fs::read_to_string(&path).unwrap();
    for (edited, complaint) in edits {
        assert_ne!(*edited, text);
        fs::write(&path, edited).unwrap();
        assert_refused(site, "b", complaint);
        assert_refused(site, "g1", complaint);
    }
    fs::write(path, text).unwrap();
    site.ok("check plant");
}

/// The line's file, and the table that it has for each of these nodes.
fn tables<const N: usize>(site: &Site, nodes: [&str; N]) -> (String, [String; N]) {
    let text = fs::read_to_string(site.path(&format!("{LINE}/line.toml"))).unwrap();
    let table = |node| text.split("\n\n").find(|it| it.contains(&format!("name = \"{node}\"\n")));
    let tables = nodes.map(|node| table(node).unwrap().to_owned());
    (text, tables)
}

fn swapped(site: &Site, nodes: [&str; 2]) -> String {
    let (text, [first, second]) = tables(site, nodes);
    text.replace(&second, "SECOND").replace(&first, &second).replace("SECOND", &first)
}

fn edit_keys(site: &Site, edit: impl FnOnce(&mut PublicKeys)) {
    let path = site.path(&format!("{LINE}/public-keys.toml"));
    let mut keys = PublicKeys::from_text(&fs::read_to_string(&path).unwrap()).unwrap();
    edit(&mut keys);
    fs::write(path, keys.to_text()).unwrap();
}

#[test]
fn no_node_starts_on_a_file_that_would_give_the_line_a_second_majority() {
    let site = made();
    let (text, [d, e]) = tables(&site, ["d", "e"]);
    let e_as_gateway = e.replace("[[copy]]", "[[gateway]]").replace("http_port = 7400\n", "");
    assert_edits_are_refused(
        &site,
        &[
            (text.replace(&d, "").replace(&e, ""), "cannot add or remove nodes (d, e)"),
            (text.replace(&e, &e_as_gateway), "list a, b, c, d, e in `copy`"),
        ],
    );
}

#[test]
fn a_disk_knows_its_lines_nodes_even_if_the_keys_are_edited_to_match_the_file() {
    let site = made();
    let (text, [d, e]) = tables(&site, ["d", "e"]);
    fs::write(site.path(&format!("{LINE}/line.toml")), text.replace(&d, "").replace(&e, ""))
        .unwrap();
    edit_keys(&site, |keys| {
        keys.nodes.retain(|name, _| name != "d" && name != "e");
        let founding = keys.founding.iter_mut();
        for it in founding {
            it.members.retain(|member| keys.nodes.contains_key(&member.name));
        }
    });
    assert_refused(&site, "a", "written with the copies a, b, c, d, e");
    assert_refused(&site, "g1", "written with the copies a, b, c, d, e");
}

#[test]
fn no_node_starts_on_a_file_that_lists_the_nodes_in_another_order() {
    let site = made();
    assert_edits_are_refused(
        &site,
        &[
            (swapped(&site, ["a", "b"]), "list a, b, c, d, e in `copy`, in that order"),
            (swapped(&site, ["g1", "g2"]), "list g1, g2 in `gateway`, in that order"),
        ],
    );
}

#[test]
fn no_node_starts_on_a_file_that_moves_a_node_or_mixes_address_families() {
    let site = made();
    let (text, [c, g2]) = tables(&site, ["c", "g2"]);
    let (old, new) = (site.address(3), site.address(99));
    assert_edits_are_refused(
        &site,
        &[
            (
                text.replace(&c, &c.replace(&old, &new)),
                &format!("`address` of c back to \"{old}\""),
            ),
            (text.replace(&c, &c.replace("7400", "80")), "`http_port` of c back to 7400"),
            (text.replace(&g2, &g2.replace("7401", "80")), "of g2 back to 7401"),
            (text.replace(&g2, &g2.replace(&site.address(7), "::1")), "give g2 an IPv4 `address`"),
        ],
    );
}

#[test]
fn a_plant_that_recorded_no_founding_is_held_to_its_list_of_processes() {
    let site = made();
    edit_keys(&site, |keys| keys.founding = None);
    for node in site.manifest().nodes() {
        fs::remove_dir_all(&node.data).unwrap();
    }
    let (text, [c]) = tables(&site, ["c"]);
    assert_edits_are_refused(
        &site,
        &[
            (swapped(&site, ["a", "b"]), "list a, b, c, d, e in `copy`, in that order"),
            (text.replace(&c, &c.replace(&site.address(3), &site.address(99))), "`address` of c"),
        ],
    );
}

#[test]
fn check_fails_a_plant_whose_nodes_lack_a_file_that_they_need() {
    let site = made();
    for file in ["public-keys.toml", "api-tokens.toml", "a/node.key"] {
        let path = site.path(&format!("{LINE}/{file}"));
        let sound = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert_refused(&site, "a", file);
        fs::write(&path, "rubbish").unwrap();
        assert_refused(&site, "a", file);
        site.fails(&format!("check {LINE}/line.toml"), file);
        fs::write(&path, sound).unwrap();
    }
    fs::write(site.path(&format!("{LINE}/b/tls.pem")), "rubbish").unwrap();
    assert_refused(&site, "b", "tls.pem");
    fs::remove_dir_all(site.path(&format!("{LINE}/b"))).unwrap();
    site.fails("check plant", "b/node.key");
}

#[test]
fn check_reads_each_hosts_share_too() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {} --shares", site.base()));
    let share = format!("plant/hosts/{}", site.address(2));
    site.ok(&format!("check plant {share}"));
    fs::remove_file(site.path(&format!("{share}/lines/line-01/b/node.key"))).unwrap();
    site.fails("check plant", "b/node.key");
    site.fails(&format!("check {share}"), "b/node.key");
}

#[test]
fn any_file_that_an_earlier_plant_of_the_same_name_has_left_is_refused() {
    let Plant { supervisor, site } = &Plant::start("");
    let positions = site.path(&format!("{LINE}/g1/data/positions"));
    eventually(|| if positions.exists() { Ok(()) } else { Err("the positions".into()) });
    supervisor.stop_all(std::time::Duration::ZERO);
    fs::rename(site.path("plant"), site.path("earlier")).unwrap();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    fs::rename(site.path("earlier/output"), site.path("plant/output")).unwrap();

    for (node, left) in
        [("c", "data/points.log"), ("g1", "data/fence"), ("g1", "data/positions"), ("g1", "log")]
    {
        let ours = site.path(&format!("{LINE}/{node}"));
        copy_tree(&ours, &site.path("sound"));
        copy_tree(&site.path(&format!("earlier/lines/line-01/{node}/{left}")), &ours.join(left));
        assert_refused(site, node, &format!("line-01/{node} of another plant"));
        fs::remove_dir_all(&ours).unwrap();
        fs::rename(site.path("sound"), ours).unwrap();
    }
    site.ok("check plant");
}

#[test]
fn a_running_node_does_not_take_up_the_keys_of_a_new_plant() {
    let site = made();
    site.ok(&format!("init later {SMALL} {} --copies 5", site.base()));
    let copy = site.spawn(&format!("copy {LINE}/a"));
    copy.wait_for("a starts");
    for file in ["a/node.key", "public-keys.toml"] {
        let theirs = site.path(&format!("later/lines/line-01/{file}"));
        fs::rename(theirs, site.path(&format!("{LINE}/{file}"))).unwrap();
    }
    copy.wait_for("is another plant's");
}

#[test]
fn two_plants_that_were_made_without_an_identity_refuse_each_others_disks() {
    let site = made();
    edit_keys(&site, |keys| keys.founding = None);
    for node in site.manifest().nodes() {
        fs::remove_dir_all(&node.data).unwrap();
    }
    let another_plants = Line::load(site.path(&format!("{LINE}/line.toml"))).unwrap();
    let data = site.path(&format!("{LINE}/c/data"));
    DataDir::mark_as_member(&data, &another_plants, CopyId(2).into()).unwrap();
    assert_refused(&site, "c", "of another plant");
}

#[test]
fn two_lines_on_one_device_are_refused_when_they_are_made_and_when_one_is_edited() {
    let site = Site::new();
    let file = |line: u8, device: u8| {
        let node = |name, host| {
            format!("{{ name = '{name}', address = '{}' }}", site.address(10 * line + host))
        };
        let (copies, gateway) =
            ([node("a", 1), node("b", 2), node("c", 3)].join(","), node("g1", 4));
        format!(
            "name = 'line-0{line}'\ncopy = [{copies}]\ngateway = [{gateway}]
             unit = [{{ name = 'U', gateways = ['g1'], actuators = [{{ name = 'V', safe = 0 }}] }}]
             [[modbus]]\nname = 'rack'\ngateway = 'g1'\naddress = '{}'
             outputs = [{{ tag = 'U-V', table = 'holding', address = 0 }}]",
            site.address(device)
        )
    };
    let complaint = "two holders would drive it";
    fs::write(site.path("one.toml"), file(1, 100)).unwrap();
    fs::write(site.path("two.toml"), file(2, 100)).unwrap();
    site.fails("check one.toml two.toml", complaint);
    site.fails("init plant --from one.toml two.toml", complaint);

    fs::write(site.path("one.toml"), file(1, 101)).unwrap();
    site.ok("init plant --from one.toml two.toml");
    fs::write(site.path(&format!("{LINE}/line.toml")), file(1, 100)).unwrap();
    assert_refused(&site, "g1", complaint);
    site.fails(&format!("check {LINE}/line.toml"), complaint);
}

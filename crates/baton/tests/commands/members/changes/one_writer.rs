//! A device passes to another gateway or line only once its writer has let go.

use baton_admin::apply::plants_key;
use baton_admin::client::LineClient;
use baton_admin::manifest::Manifest;
use baton_files::disk::RevisionFile;
use baton_files::layout::PlantDir;
use baton_model::Line;

use super::*;
use crate::harness::block_on;

const CLASH: &str = "two holders would drive it";

#[test]
fn a_skid_that_one_directory_gave_to_a_line_is_refused_to_another_until_it_is_free() {
    let mut works = Works::start(&[north(), south()]);
    works.copy_the_directory();
    works.apply("plant", &north().with(0, "g1")).unwrap();
    assert_refused(works.apply("other", &south().with(0, "g1")), CLASH);
    let west = works.file(&Layout::new("west", 21).with(0, "g1"));
    assert_refused(works.run(&format!("line add --plant other {west}")), CLASH);

    works.apply("other", &north()).unwrap();
    works.apply("plant", &south().with(0, "g1")).unwrap();
    works.wait_until_open(0);
}

#[test]
fn an_edit_that_was_never_applied_frees_no_skid() {
    let mut works = Works::start(&[north(), south().with(0, "g1")]);
    let draft = works.site.path(&works.file(&south()));
    fs::copy(draft, works.site.path("plant/lines/south/line.toml")).unwrap();
    assert_refused(works.apply("plant", &north().with(0, "g1")), CLASH);

    for copy in ["a", "b"] {
        works.supervisor.kill(&ProcessId::new("south", copy)).unwrap();
    }
    assert_refused(works.apply("plant", &north().with(0, "g1")), "south has no majority");
}

#[test]
fn of_two_lines_that_are_given_one_skid_at_once_at_most_one_gets_it() {
    let mut works = Works::start(&[north(), south()]);
    works.copy_the_directory();
    for skid in 0..SKIDS {
        let commands = [("plant", north()), ("other", south())]
            .map(|(dir, line)| format!("apply {dir} {} --yes", works.file(&line.with(skid, "g1"))));
        let have_succeeded = thread::scope(|scope| {
            let both = commands
                .each_ref()
                .map(|it| scope.spawn(|| works.site.output(it).status.success()));
            both.map(|it| it.join().unwrap())
        });
        assert_ne!(have_succeeded, [true; 2]);
        // The loser has left no claim behind.
        let winner = if have_succeeded[1] { south() } else { north() };
        works.apply("plant", &winner.with(skid, "g1")).unwrap();
        works.wait_until_open(skid);
        assert_eq!(works.take_writers(skid).len(), 1);
    }
}

#[test]
fn a_directory_that_lacks_a_line_gives_no_line_a_device() {
    let mut works = Works::start(&[north()]);
    works.copy_the_directory();
    works.run(&format!("line add {}", works.file(&south().with(0, "g1")))).unwrap();
    // The hosts of north have not been given their new shares.
    let [old, new] = ["other", "plant"].map(|it| PlantDir::new(works.site.path(it)).directory());
    fs::copy(old, new).unwrap();
    assert_refused(
        works.apply("other", &north().with(0, "g1")),
        "south, which this directory lacks",
    );
}

#[test]
fn a_gateway_that_has_only_just_fallen_silent_neither_loses_a_skid_nor_moves() {
    let mut works = Works::start(&[north().with(0, "g1")]);
    let mut moved = north().with(0, "g1");
    moved.gateways[0].1 = 30;
    works.with_frozen("north", "g1", |works| {
        for layout in [moved, north()] {
            assert_refused(works.apply("plant", &layout), "does not hear g1");
        }
    });
    works.supervisor.kill(&ProcessId::new("north", "g1")).unwrap();
    works.apply("plant --isolated", &north()).unwrap();
    assert_refused(works.apply("plant", &north().with(0, "g2")), "g1 is not heard");

    works.supervisor.start(&ProcessId::new("north", "g1")).unwrap();
    works.apply("plant", &north().with(0, "g2")).unwrap();
    works.wait_until_open(0);
}

#[test]
fn a_gateway_that_was_declared_isolated_leaves_alone_a_skid_that_has_passed_to_another_line() {
    pass_a_skid_on(&[north()]);
}

#[test]
fn an_isolated_gateway_leaves_a_skid_alone_that_passed_on_several_edits_after_its_removal() {
    pass_a_skid_on(&[north(), north().with(1, "g2"), north()]);
}

#[test]
fn a_gateway_that_missed_its_lines_first_revision_starts_though_a_neighbour_has_its_skid() {
    let mut works = Works::start(&[north().with(0, "g1"), south()]);
    works.wait_until_open(0);
    works.copy_the_directory();
    works.supervisor.kill(&ProcessId::new("north", "g1")).unwrap();
    for line in [north(), south().with(0, "g1")] {
        works.apply("other --isolated", &line).unwrap();
    }
    works.take_writers(0);
    works.supervisor.start(&ProcessId::new("north", "g1")).unwrap();
    eventually(|| works.apply("other", &north()));
    let (writers, old) = (works.take_writers(0), works.site.address(north().gateways[0].1));
    assert!(!writers.contains(&old.parse().unwrap()), "it has written: {writers:?}");
}

fn pass_a_skid_on(edits: &[Layout]) {
    let mut works = Works::start(&[north().with(0, "g1"), south()]);
    works.wait_until_open(0);
    works.supervisor.kill(&ProcessId::new("north", "g1")).unwrap();
    // Its host has no files of the other line.
    works.copy_the_directory();
    fs::remove_dir_all(works.site.path("other/lines/south")).unwrap();
    let [from, to] = ["plant", "other"].map(|it| works.site.path(it).join("lines/north/g1/data"));
    fs::rename(from, to).unwrap();
    for line in edits.iter().chain([&south().with(0, "g1")]) {
        works.apply("plant --isolated", line).unwrap();
    }
    works.take_writers(0);
    let _returned = works.site.spawn("gateway other/lines/north/g1");
    works.apply("plant", &north()).unwrap();
    let (writers, old) = (works.take_writers(0), works.site.address(north().gateways[0].1));
    assert!(!writers.contains(&old.parse().unwrap()), "it has written: {writers:?}");
}

#[test]
fn a_rollback_of_a_claim_gives_that_up_and_takes_back_no_edit() {
    let mut works = Works::start(&[north(), south()]);
    works.apply("plant", &north().with(0, "g1")).unwrap();
    let (site, manifest) = (&works.site, works.site.manifest());
    let last = RevisionFile::new(&site.path("plant/lines/north")).load().unwrap().deed().unwrap();
    let wanted = Line::load(site.path(&works.file(&north().with(1, "g1")))).unwrap();
    let mut claim = last.clone();
    (claim.revision, claim.claims) =
        (last.revision.clone().above(last.revision.number()), wanted.claims());
    let key = plants_key(&site.path("plant")).unwrap();
    let signed = (&claim.signed(|text| key.sign(text))).into();
    block_on(LineClient::new(&manifest, "north").any(async |it| it.apply(&signed).await)).unwrap();
    eventually(|| works.run("rollback --line north --yes"));
    works.apply("plant", &south().with(1, "g1")).unwrap();
    works.wait_until_open(0);
}

#[test]
fn a_skid_that_a_dead_gateway_never_let_go_of_passes_on_only_once_its_line_can_cede_it() {
    let mut works = Works::start(&[north().with(0, "g1").with(1, "g2"), south()]);
    works.wait_until_open(0);
    works.supervisor.kill(&ProcessId::new("north", "g1")).unwrap();
    let copies = ["a", "b"].map(|it| ProcessId::new("north", it));
    for (how, edit) in [("plant --isolated", north().with(1, "g2")), ("plant", north())] {
        for it in copies.iter() {
            works.supervisor.resume(it).unwrap();
        }
        eventually(|| works.apply(how, &edit));
        for it in copies.iter() {
            works.supervisor.pause(it).unwrap();
        }
        assert_refused(works.apply("plant --isolated", &south().with(0, "g1")), "has not let go");
    }
    works.apply("plant --isolated", &south().with(1, "g1")).unwrap();

    for it in copies.iter() {
        works.supervisor.resume(it).unwrap();
    }
    eventually(|| works.apply("plant --isolated", &south().with(0, "g1").with(1, "g1")));
}

#[test]
fn lines_that_were_down_when_another_was_added_hear_of_it_before_it_gets_a_device() {
    let mut works = Works::start(&[north()]);
    works.copy_the_directory();
    works.supervisor.stop_all(Duration::ZERO);
    // North runs from the first directory, which gets none of this.
    works.site.ok(&format!("line add --plant other {}", works.file(&south())));
    works.restart();
    let mut added = Manifest::load(&works.site.path("other")).unwrap();
    added.processes.retain(|it| it.line == "south");
    let added = Supervisor::new(added, &works.site.path("plant/output"));
    added.start_all().unwrap();
    eventually(|| works.apply("other", &south().with(0, "g1")));
    assert_refused(
        works.apply("plant", &north().with(0, "g1")),
        "south, which this directory lacks",
    );
}

//! A revocation is for good, and a token reaches only the lines that it was made for.

use baton_admin::client::{AdapterCredentials, CopyClient, Error};
use baton_admin::credentials::{Credentials, Reach, Role};
use baton_admin::files::read_json;
use baton_files::disk::RevisionFile;
use baton_files::tokens::TokenList;

use super::*;
use crate::harness::block_on;

impl Works {
    /// How many of a line's copies take a token.
    fn takers(&self, line: &str, token: &str) -> usize {
        let takes = |copy: &&_| match block_on(CopyClient::new(*copy, token.trim()).status()) {
            Err(Error::Refused { status: 401, .. }) => false,
            answer => answer.map(|_| true).unwrap(),
        };
        self.supervisor.manifest().copies(line).filter(takes).count()
    }

    /// The directory `other` is from before the token's revocation.
    fn with_a_revoked_token() -> (Self, String) {
        let works = Self::start(&[north()]);
        let leaver = works.site.ok("token add leaver --role operator");
        works.copy_the_directory();
        works.site.ok("token revoke leaver");
        (works, leaver)
    }
}

#[test]
fn an_old_directory_adds_a_token_and_undoes_nothing_that_was_done_since() {
    let (works, leaver) = Works::with_a_revoked_token();
    let ann = works.site.ok("token add ann --role viewer");
    let bob = works.site.ok("token add bob --role viewer --plant other");
    assert_eq!([leaver, ann, bob].map(|it| works.takers("north", &it)), [0, 3, 3]);
}

#[test]
fn a_list_that_knows_nothing_of_a_revocation_counts_neither_as_a_request_nor_as_a_file() {
    let (mut works, leaver) = Works::with_a_revoked_token();
    let mut stale = Credentials::open(&works.site.path("other"), None).unwrap();
    stale.add_token((&["north"], Reach::Plant), "bob", Role::Viewer, None, None).unwrap();
    let refusal = block_on(stale.spread(&["north"])).unwrap_err();
    assert!(refusal.to_string().contains("changed from another directory"), "{refusal}");

    let [from, to] =
        ["other", "plant"].map(|it| works.site.path(&format!("{it}/lines/north/api-tokens.toml")));
    fs::copy(from, to).unwrap();
    works.restart();
    assert_eq!(works.takers("north", &leaver), 0);
}

#[test]
fn a_later_line_takes_only_the_tokens_that_were_made_for_the_whole_plant() {
    let mut works = Works::start(&[north()]);
    let contractor = works.site.ok("token add contractor --role operator --line north");
    let ann = works.site.ok("token add ann --role operator");
    works.site.ok("monitor watch");
    works.run(&format!("line add {}", works.file(&south()))).unwrap();
    works.site.ok("status --wait 1m");
    works.site.ok("monitor watch");
    let [of_north, of_south] = ["north", "south"]
        .map(|it| fs::read_to_string(works.site.path(&format!("watch/tokens/{it}"))).unwrap());
    assert_eq!(
        [contractor, of_north, ann, of_south].map(|it| works.takers("south", &it)),
        [0, 0, 3, 3]
    );
}

#[test]
fn a_revocation_is_confirmed_only_once_every_disk_has_it_and_a_disk_is_tried_again() {
    let mut works = Works::start(&[north()]);
    let leaver = works.site.ok("token add leaver --role operator");
    works.copy_the_directory();
    let obstacle = works.site.path("plant/lines/north/c/data/tokens.new");
    eventually(|| fs::create_dir(&obstacle).map_err(|it| it.to_string()));
    works.site.fails("token revoke leaver --plant other", "may still work at north/c");
    fs::remove_dir(obstacle).unwrap();
    let kept =
        |copy| fs::read(works.site.path(&format!("plant/lines/north/{copy}/data/tokens"))).ok();
    eventually(|| (kept("c") == kept("a")).then_some(()).ok_or("c to keep the list".into()));
    works.restart();
    assert_eq!(works.takers("north", &leaver), 0);
}

#[test]
fn a_copy_that_refuses_our_token_is_not_taken_for_stopped() {
    let mut works = Works::start(&[north()]);
    works.apply("plant", &north().with(0, "g1")).unwrap();
    works.copy_the_directory();
    works.site.ok("token revoke engineer");
    works.site.fails("apply other north.toml --stopped --yes", "still running on a, b, c");
    for command in ["status other", "arbiter grant other --survivor c --yes"] {
        works.site.fails(command, "`baton token revoke`");
    }
}

impl Works {
    /// Puts back the manifest and the tokens that `other` has.
    fn restore_the_directory(&self) {
        for file in ["processes.json", "lines/north/api-tokens.toml"] {
            let text = fs::read_to_string(self.site.path("other").join(file)).unwrap();
            fs::write(self.site.path("plant").join(file), text.replace("/other/", "/plant/"))
                .unwrap();
        }
    }
}

#[test]
fn a_restored_directory_revokes_a_token_of_a_stopped_line() {
    let mut works = Works::start(&[north()]);
    let leaver = works.site.ok("token add leaver --role operator");
    let earlier = works.site.ok("token add earlier --role operator");
    works.copy_the_directory();
    works.site.ok("token revoke earlier");
    eventually(|| {
        let kept = RevisionFile::of_tokens(&works.site.path("plant/lines/north/a/data")).load();
        let list = kept.and_then(TokenList::from_signed);
        list.filter(|it| it.tokens.0.len() == 2).map(drop).ok_or("a to keep the list".into())
    });
    works.supervisor.stop_all(Duration::ZERO);
    works.restore_the_directory();
    works.site.ok("token revoke leaver");
    works.restart();
    assert_eq!([leaver, earlier].map(|it| works.takers("north", &it)), [0, 0]);
}

#[test]
fn a_restored_directory_whose_token_was_revoked_gets_another() {
    let works = Works::start(&[north()]);
    let leaver = works.site.ok("token add leaver --role operator");
    let first = works.site.manifest().token;
    works.copy_the_directory();
    works.site.ok("token revoke engineer");
    let second = works.site.manifest().token;
    works.restore_the_directory();
    works.site.ok("token revoke leaver");
    let tokens = [leaver, first, second, works.site.manifest().token];
    assert_eq!(tokens.map(|it| works.takers("north", &it)), [0, 0, 3, 3]);
}

#[test]
fn a_distant_directory_whose_token_was_revoked_is_told_so_and_works_with_a_valid_one() {
    let mut works = Works::start(&[north()]);
    let leaver = works.site.ok("token add leaver --role operator");
    let first = works.site.manifest().token;
    works.copy_the_directory();
    works.site.ok("token revoke engineer");
    let refusal = works.run("token revoke leaver --plant other").unwrap_err();
    assert!(refusal.contains("put a valid engineer's token in processes.json"), "{refusal}");

    let list = works.site.path("other/processes.json");
    let mended = fs::read_to_string(&list).unwrap().replace(&first, &works.site.manifest().token);
    fs::write(list, mended).unwrap();
    works.run("token revoke leaver --plant other").unwrap();
    assert_eq!([leaver, first].map(|it| works.takers("north", &it)), [0, 0]);
}

#[test]
fn a_later_line_takes_no_token_that_the_last_release_may_have_made_for_one_line() {
    let mut works = Works::start(&[north()]);
    let path = works.site.path("plant/lines/north/api-tokens.toml");
    let mut tokens = TokenList::from_text(&fs::read_to_string(&path).unwrap()).unwrap().tokens;
    let bob = baton_files::provision::new_api_token();
    tokens.0.insert("bob".into(), baton_files::tokens::Grant::new(&bob, Role::Operator, None));
    fs::write(path, tokens.to_text()).unwrap();
    let ann = works.site.ok("token add ann --role operator");
    works.run(&format!("line add {}", works.file(&south()))).unwrap();
    works.restart();
    let tokens = [bob, ann, works.site.manifest().token];
    assert_eq!(tokens.each_ref().map(|it| works.takers("north", it)), [3, 3, 3]);
    assert_eq!(tokens.map(|it| works.takers("south", &it)), [0, 3, 3]);
}

#[test]
fn a_revocation_without_the_plants_key_is_undone_by_no_directory_that_has_it() {
    let mut works = Works::start(&[north()]);
    let leaver = works.site.ok("token add leaver --role operator");
    works.copy_the_directory();
    fs::remove_file(works.site.path("plant/plant.key")).unwrap();
    works.site.ok("token revoke leaver");
    // Copying a share has the keys read again too.
    let keys =
        baton_files::layout::PlantDir::new(works.site.path("plant")).line("north").public_keys();
    fs::write(&keys, fs::read_to_string(&keys).unwrap() + "\n").unwrap();
    thread::sleep(baton_files::RELOAD_EVERY * 3);
    let said = text(works.site.output("token add ann --role viewer --plant other").stderr);
    assert_eq!(works.takers("north", &leaver), 0);
    assert!(said.contains("changed without plant.key"), "{said}");

    let [theirs, ours] =
        ["other", "plant"].map(|it| works.site.path(&format!("{it}/lines/north/api-tokens.toml")));
    let unsigned = fs::read(&ours).unwrap();
    fs::copy(theirs, &ours).unwrap();
    works.restart();
    assert_eq!(works.takers("north", &leaver), 0);

    fs::write(ours, unsigned).unwrap();
    fs::copy(works.site.path("other/plant.key"), works.site.path("plant/plant.key")).unwrap();
    let bob = works.site.ok("token add bob --role viewer");
    assert_eq!([leaver, bob].map(|it| works.takers("north", &it)), [0, 3]);
}

#[test]
fn a_directory_that_lacks_a_running_line_speaks_for_the_whole_plant_in_nothing() {
    let mut works = Works::start(&[north()]);
    works.site.ok("token add leaver --role operator");
    works.copy_the_directory();
    works.run(&format!("line add {}", works.file(&south()))).unwrap();
    works.site.ok("status --wait 1m");
    let machine = works.site.manifest().processes[0].machine();
    for command in
        ["token revoke leaver", "rotate --after-theft", "backup all/", &format!("drain {machine}")]
    {
        works.site.fails(
            &format!("{command} --plant other"),
            "has a line south, which this directory lacks",
        );
    }
    works.site.ok("token revoke leaver --line north --plant other");
    for it in works.site.manifest().nodes().filter(|it| it.line == "south") {
        works.supervisor.terminate(&it.process_id()).unwrap();
    }
    eventually(|| works.run("line remove south --yes --isolated"));
    works.site.ok("backup all/ --plant other");
}

/// The first line with a history beside each copy, and these further copies.
fn north_with(copies: &[(&str, u8)]) -> Layout {
    let mut layout = Layout { more: "[history]", ..north() };
    layout.copies.extend(copies.iter().map(|&(name, host)| (name.into(), host)));
    layout
}

#[test]
fn a_directory_from_before_a_rotation_changes_no_credentials_and_no_nodes() {
    let mut works = Works::start(&[north()]);
    works.copy_the_directory();
    works.site.ok("rotate --line north");
    let larger = works.file(&north_with(&[("d", 6)]));
    let commands =
        ["token add ann --role viewer", "rotate"].map(|it| format!("{it} --plant other"));
    for command in commands.into_iter().chain([format!("apply other {larger} --yes --no-wait")]) {
        let refusal = works.run(&command).unwrap_err();
        assert!(refusal.contains("keys of north have been rotated since"), "{refusal}");
    }
}

#[test]
fn a_directory_from_before_a_change_of_nodes_changes_no_credentials() {
    let mut works = Works::start(&[north()]);
    works.site.ok("token add leaver --role viewer");
    works.copy_the_directory();
    let mut larger = north();
    larger.gateways.push(("g3".into(), 6));
    works.apply("plant", &larger).unwrap();
    for command in ["token revoke leaver", "rotate", "rotate --after-theft"] {
        works.site.fails(&format!("{command} --plant other"), "added, moved or removed g3,");
    }
    works.site.ok("token revoke leaver");
}

#[test]
fn a_copy_that_an_old_directory_adds_gets_no_revoked_token() {
    let works = Works::start(&[north_with(&[])]);
    works.site.ok("token add leaver --role operator");
    works.copy_the_directory();
    works.site.ok("token revoke leaver");
    let larger = works.file(&north_with(&[("d", 6)]));
    works.site.ok(&format!("apply other {larger} --yes --no-wait"));
    let text = fs::read_to_string(works.site.path("other/lines/north/api-tokens.toml")).unwrap();
    assert!(text.contains("adapter.d.history") && !text.contains("leaver"), "{text}");
}

#[test]
fn a_copy_that_leaves_takes_its_adapters_token_with_it() {
    let mut works = Works::start(&[north_with(&[("d", 6)])]);
    let path = works.site.path("plant/adapters/north.d.history/adapter.json");
    let token = read_json::<AdapterCredentials>(&path, "credentials").unwrap().token;
    works.copy_the_directory();
    // No copy reads the files of this directory.
    works.apply("other", &north_with(&[])).unwrap();
    let copies = works.supervisor.manifest().copies("north").take(3);
    for copy in copies {
        eventually(|| match block_on(CopyClient::new(copy, &token).status()) {
            Err(Error::Refused { status: 401, .. }) => Ok(()),
            _ => Err(format!("{} to refuse the token", copy.id)),
        });
    }
}

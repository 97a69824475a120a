//! Tokens reach hosts to which nobody copies a file.

use std::fs;

use baton_admin::apply::plants_key;
use baton_admin::client::{CopyClient, Error};
use baton_api::SignedRevision;
use baton_files::disk::checked;
use baton_files::tokens::{Grant, Role, TokenList};
use nix::sys::signal::Signal;

use crate::harness::{Plant, Remote, Site, block_on, copy_tree, eventually, files_under, text};

/// The word before the number, in hexadecimal.
const LIST: &str = "6c69737420";

/// For each copy that answers.
fn accepted(site: &Site, token: &str) -> Vec<bool> {
    let accepts = |copy| match block_on(CopyClient::new(copy, token.trim()).status()) {
        Err(Error::Refused { status: 401, .. }) => Some(false),
        answer => answer.ok().map(|_| true),
    };
    site.manifest().copies("line-01").filter_map(accepts).collect()
}

fn signed_list(site: &Site, line: &str) -> SignedRevision {
    let text = fs::read_to_string(site.path(&format!("plant/lines/{line}/api-tokens.toml")));
    (&TokenList::from_text(&text.unwrap()).unwrap().signed.unwrap()).into()
}

impl Remote {
    fn start_host(&mut self, at: usize) {
        self.hosts[at] = self.site.spawn(&format!("up far/{}", self.site.address(at as u8 + 1)));
    }

    fn await_answers(&self, token: &str, wanted: &[bool]) {
        eventually(|| {
            (accepted(&self.site, token) == wanted).then_some(()).ok_or(format!("{wanted:?}"))
        });
    }
}

#[test]
fn tokens_are_added_and_revoked_at_once_with_no_share_copied() {
    let remote = Remote::start("");
    let (site, first) = (&remote.site, remote.site.manifest().token);
    let ann = site.ok("token add ann --role operator");
    assert_eq!(accepted(site, &ann), [true; 3]);
    site.ok("token revoke engineer");
    assert_eq!(accepted(site, &first), [false; 3]);
    site.ok("token revoke ann");
    assert_eq!(accepted(site, &ann), [false; 3]);
}

#[test]
fn a_copy_that_was_away_learns_of_a_revocation_from_the_others_and_remembers_it_alone() {
    let mut remote = Remote::start("");
    let ann = remote.site.ok("token add ann --role operator");
    remote.hosts[1].stop(Signal::SIGTERM);
    remote.site.fails("token revoke ann", "may still work at line-01/b");
    let bob = remote.site.ok("token add bob --role operator");
    remote.start_host(1);
    remote.await_answers(&ann, &[false; 3]);

    for host in remote.hosts.iter_mut() {
        host.stop(Signal::SIGTERM);
    }
    remote.start_host(1);
    remote.await_answers(&bob, &[true]);
    assert_eq!(accepted(&remote.site, &ann), [false]);
    remote.site.fails("token revoke bob", "may still work at line-01/a");
    assert_eq!(accepted(&remote.site, &bob), [false], "that takes no majority");
}

#[test]
fn a_list_of_tokens_that_is_old_or_altered_or_another_lines_changes_nothing() {
    let plant = Plant::start("--lines 2");
    let (site, client) = (&plant.site, plant.client("a"));
    let ann = site.ok("token add ann --role operator");
    let old = signed_list(site, "line-01");
    site.ok("token revoke ann --line 1");
    site.ok("token add bob --role viewer --line 2");
    let altered = old.signed.replacen(LIST, &format!("{LIST}39"), 1);
    block_on(client.give_tokens(&old)).unwrap();
    for list in [SignedRevision { signed: altered }, signed_list(site, "line-02")] {
        let answer = block_on(client.give_tokens(&list));
        assert!(matches!(answer, Err(Error::Refused { status: 422, .. })), "{answer:?}");
    }
    assert_eq!(accepted(site, &ann), [false; 3]);
}

#[test]
fn a_rotation_ends_a_list_that_the_old_key_has_numbered_beyond_reach() {
    let plant = Plant::start("");
    let site = &plant.site;
    site.ok("token add ann --role viewer");
    let mut list = TokenList::from_signed(signed_list(site, "line-01").signed().unwrap()).unwrap();
    list.tokens.0.insert("eve".into(), Grant::new("eve", Role::Engineer, None));
    let key = plants_key(&site.path("plant")).unwrap();
    let text = TokenList { number: u64::MAX, tokens: list.tokens, ..TokenList::default() }
        .text(list.line.unwrap(), Some(&key));
    let signed = TokenList::from_text(&text).unwrap().signed.unwrap();
    block_on(plant.client("a").give_tokens(&(&signed).into())).unwrap();
    eventually(|| (accepted(site, "eve") == [true; 3]).then_some(()).ok_or("her token".into()));
    site.ok("rotate --after-theft");
    assert_eq!(accepted(site, "eve"), [false; 3]);
}

#[test]
fn an_old_share_does_not_undo_a_revocation_that_came_in_a_share() {
    let plant = Plant::start("");
    let (site, copies) = (&plant.site, ["a", "b", "c"]);
    let ann = site.ok("token add ann --role operator");
    let file = site.path("plant/lines/line-01/api-tokens.toml");
    let kept = || fs::read(plant.process("a").data.join("tokens")).ok();
    plant.kill(&copies);
    let (old, before) = (fs::read(&file).unwrap(), kept());
    site.ok("token revoke ann");
    plant.restart(&["a"]);
    eventually(|| (kept() != before).then_some(()).ok_or("the list on its disk".into()));
    fs::write(file, old).unwrap();
    plant.restart(&copies);
    eventually(|| (accepted(site, &ann) == [false; 3]).then_some(()).ok_or("refusals".into()));
}

impl Remote {
    /// Copies a file of the line from these shares to every host.
    fn put_back(&self, shares: &str, file: &str) {
        for host in [1, 2, 3].map(|it| self.site.address(it)) {
            let [from, to] = [shares, "far"]
                .map(|it| self.site.path(&format!("{it}/{host}/lines/line-01/{file}")));
            fs::copy(from, to).unwrap();
        }
    }
}

#[test]
fn a_share_from_before_a_rotation_brings_back_neither_keys_nor_tokens() {
    let mut remote = Remote::start("");
    let ann = remote.site.ok("token add ann --role operator");
    copy_tree(&remote.site.path("plant/hosts"), &remote.site.path("old"));
    remote.site.ok("token revoke ann");
    remote.site.ok(&format!("rotate {}", remote.carrying_to(&[1, 2, 3])));
    let node = format!("{}/lines/line-01/a", remote.site.address(1));
    let mark = remote.site.path(&format!("far/{node}/data/rotations"));
    let is_noted = || checked::read(&mark).is_some_and(|it| it.ends_with(" 3"));
    eventually(|| is_noted().then_some(()).ok_or("a to note the rotation".into()));

    remote.put_back("old", "api-tokens.toml");
    let [from, to] = ["old", "far"].map(|it| remote.site.path(&format!("{it}/{node}/node.key")));
    fs::copy(from, to).unwrap();
    remote.put_back("old", "public-keys.toml");
    let output = remote.site.path(&format!("far/{}", remote.site.address(1)));
    let has_refused = || {
        let mut texts = files_under(&output).into_iter().flat_map(fs::read_to_string);
        let said = |it: String| it.contains("from before a rotation");
        said(remote.hosts[0].printed()) || texts.any(said)
    };
    eventually(|| has_refused().then_some(()).ok_or("a to refuse the keys".into()));
    assert_eq!(accepted(&remote.site, &ann), [false; 3]);

    remote.hosts[0].stop(Signal::SIGTERM);
    remote.site.fails(&format!("copy far/{node}"), "from before a rotation");
}

#[test]
fn a_revocation_outlasts_the_loss_of_every_disk() {
    let mut remote = Remote::start("");
    let ann = remote.site.ok("token add ann --role operator");
    remote.put_back("plant/hosts", "api-tokens.toml");
    remote.site.ok("token revoke ann");
    for (at, copy) in ["a", "b", "c"].into_iter().enumerate() {
        remote.hosts[at].stop(Signal::SIGTERM);
        let host = remote.site.address(at as u8 + 1);
        fs::remove_dir_all(remote.site.path(&format!("far/{host}/lines/line-01/{copy}/data")))
            .unwrap();
    }
    (0..3).for_each(|at| remote.start_host(at));
    remote.await_answers(&ann, &[true; 3]);
    eventually(|| {
        let output = remote.site.output("arbiter grant plant --survivor c --reseed --yes");
        output.status.success().then_some(()).ok_or_else(|| text(output.stderr))
    });
    remote.await_answers(&ann, &[false; 3]);
}

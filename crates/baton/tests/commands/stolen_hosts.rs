//! What someone who has one copy's host can do with what clients show it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::time::Duration;

use baton_admin::client::{CopyClient, Endpoint, Error, WatchRequest};
use baton_admin::credentials::Credentials;
use baton_admin::manifest::ProcessId;
use baton_files::layout::PlantDir;

use crate::harness::{Plant, RECIPE, block_on, eventually, id, peer};

/// A client that shows a copy just these words.
fn showing(plant: &Plant, line: &str, copy: &str, words: &str) -> CopyClient {
    let copy = plant.supervisor.manifest().process(&ProcessId::new(line, copy)).unwrap();
    CopyClient::new(Endpoint { audience: None, ..copy.into() }, words)
}

fn is_accepted(client: &CopyClient) -> bool {
    match block_on(client.status()) {
        Ok(_) => true,
        Err(Error::Refused { status: 401, .. }) => false,
        Err(error) => panic!("{error}"),
    }
}

/// Answers in the place of copy c of the first line, and gives what `baton status` shows it.
fn overhear_a_command(plant: &Plant) -> String {
    plant.kill(&["c"]);
    let thief = eventually(|| TcpListener::bind(plant.socket("c")).map_err(|it| it.to_string()));
    let _command = plant.site.spawn("status");
    let mut head = BufReader::new(thief.accept().unwrap().0).lines().map(Result::unwrap);
    head.find_map(|line| Some(line.strip_prefix("authorization: Bearer ")?.to_owned())).unwrap()
}

#[test]
fn what_a_command_shows_one_copy_opens_no_other_and_nothing_after_a_rotation() {
    let plant = Plant::start("--lines 2");
    let shown = overhear_a_command(&plant);
    plant.restart(&["c"]);
    plant.site.wait_for_health("healthy");
    for (line, copy) in [("line-02", "c"), ("line-01", "a")] {
        assert!(!is_accepted(&showing(&plant, line, copy, &shown)), "it opens {line}/{copy}");
    }

    let at_c = || showing(&plant, "line-01", "c", &shown);
    block_on(async {
        let request = WatchRequest { points: vec![RECIPE.into()], every_ms: None };
        let mut watch = at_c().watch(&request).await.unwrap();
        plant.site.ok("rotate --line 1");
        let until_it_ends = async { while watch.next().await.is_ok() {} };
        tokio::time::timeout(Duration::from_secs(6), until_it_ends).await.unwrap();
    });
    assert!(!is_accepted(&at_c()));
    // The first has the manifest from before the rotation.
    assert!(is_accepted(&plant.client("c")));
    assert!(is_accepted(&showing(&plant, "line-02", "a", &plant.site.manifest().token)));
}

#[test]
fn the_token_that_prometheus_shows_one_line_opens_no_other() {
    let plant = Plant::start("--lines 2");
    plant.site.ok("monitor watch");
    let token = fs::read_to_string(plant.site.path("watch/tokens/line-02")).unwrap();
    let opens = |line| is_accepted(&showing(&plant, line, "a", &token));
    eventually(|| opens("line-02").then_some(()).ok_or("its own line".into()));
    assert!(!opens("line-01"));
}

#[test]
fn commands_refuse_a_copy_that_shows_its_certificate_from_before_a_rotation() {
    let plant = Plant::start("--tls");
    let path = plant.site.path("plant/lines/line-01/c/tls.pem");
    let stolen = fs::read(&path).unwrap();
    plant.site.ok("rotate");
    plant.kill(&["c"]);
    fs::write(&path, stolen).unwrap();
    plant.restart(&["c"]);

    // This client has the manifest from before the rotation.
    eventually(|| block_on(plant.client("c").status()).map_err(|error| error.to_string()));
    let manifest = plant.site.manifest();
    let ask = |copy| {
        block_on(CopyClient::new(manifest.process(&id(copy)).unwrap(), &manifest.token).status())
    };
    assert!(ask("a").is_ok());
    let answer = ask("c");
    assert!(matches!(&answer, Err(Error::NotSent(why)) if why.contains("Revoked")), "{answer:?}");
}

#[test]
fn nothing_else_that_a_host_has_had_outlasts_a_rotation() {
    let plant = Plant::start("--tls");
    let (site, token) = (&plant.site, plant.site.ok("token add ann --role operator"));
    let whole = || showing(&plant, "line-01", "c", token.trim());
    eventually(|| is_accepted(&whole()).then_some(()).ok_or("the new token".into()));
    fs::copy(site.path("plant/lines/line-01/c/tls.pem"), site.path("stolen.pem")).unwrap();
    site.ok("rotate --after-theft");

    assert!(!is_accepted(&whole()), "a token that the host has seen still works");
    let mut verify = peer("openssl");
    verify.args(["verify", "-CAfile", "plant/authority.pem", "stolen.pem"]);
    let verdict = verify.current_dir(site.path("")).output().unwrap().status;
    assert!(!verdict.success(), "the authority still vouches for the old certificate");
}

#[test]
fn after_a_theft_each_token_is_replaced_by_one_with_the_same_rights() {
    let plant = Plant::start("--lines 2");
    let site = &plant.site;
    let ann = site.ok("token add ann --role operator --line 1 --rate 70 --expires-in 1h");
    let bob = site.ok("token add bob --role viewer");
    let (engineer, rights) = (site.manifest().token, site.json("token list"));
    site.fails("rotate --after-theft --line 1", "leave out --line");
    let report = site.json("rotate --after-theft");

    let opens = |token: &str| {
        ["line-01", "line-02"].map(|line| is_accepted(&showing(&plant, line, "b", token.trim())))
    };
    assert_eq!([ann, bob, engineer].map(|old| opens(&old)), [[false; 2]; 3]);
    let [ann, bob] = [0, 1].map(|at| report["new_tokens"][at]["token"].as_str().unwrap());
    assert_eq!(
        [ann, bob, &site.manifest().token].map(opens),
        [[true, false], [true; 2], [true; 2]]
    );
    assert_eq!(site.json("token list"), rights);
}

#[test]
fn a_command_that_is_cut_short_while_it_replaces_its_own_token_locks_no_later_one_out() {
    let plant = Plant::start("--lines 2");
    let (site, old) = (&plant.site, plant.site.manifest().token);
    // It stops at the second line's file, when the first line's has changed.
    let (lines, mut credentials) =
        (["line-01"], Credentials::open(&site.path("plant"), None).unwrap());
    let (file, aside) =
        (PlantDir::new(site.path("plant")).line("line-02").api_tokens(), site.path("aside"));
    fs::rename(&file, &aside).unwrap();
    block_on(credentials.revoke_token(&lines, "engineer")).unwrap_err();
    drop(credentials);
    fs::rename(aside, file).unwrap();

    site.ok("rotate --after-theft --patience 20s");
    for line in ["line-01", "line-02"] {
        let opens = |token: &str| is_accepted(&showing(&plant, line, "b", token));
        assert_eq!([&old, &site.manifest().token].map(|token| opens(token)), [false, true]);
    }
}

#[test]
fn after_a_theft_a_rotation_that_lacks_a_node_says_that_the_theft_is_not_undone() {
    let plant = Plant::start("");
    plant.kill(&["c"]);
    for complaint in ["what was stolen may still work", "c must be running"] {
        plant.site.fails("rotate --after-theft --patience 2s", complaint);
    }
}

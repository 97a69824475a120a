//! What the plant's authority can vouch for, as OpenSSL sees it.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::harness::{Plant, SMALL, Site, block_on, eventually, files_under, peer, text};

/// Whether the command succeeds in the plant's directory, and what it says.
fn run(site: &Site, program: &str, arguments: &str) -> (bool, String) {
    let mut command = peer(program);
    let output =
        command.args(arguments.split(' ')).current_dir(site.path("plant")).output().unwrap();
    (output.status.success(), text([output.stdout, output.stderr].concat()))
}

/// Whether `curl` gets an answer from copy c, if it trusts this file.
fn is_served(plant: &Plant, authority: &str) -> bool {
    let ask = format!("-sSf --noproxy * --cacert {authority} https://{}/", plant.socket("c"));
    run(&plant.site, "curl", &ask).0
}

/// Signs a certificate as a thief with the authority's key would, and verifies it.
fn verify_forged(site: &Site, subject: &str, names: &str) -> (bool, String) {
    let key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout forged.key";
    let signer = "-CA authority.pem -CAkey authority.key";
    let forge = format!("req {key} {signer} -subj /CN={subject} -addext subjectAltName={names}");
    let (is_forged, said) = run(site, "openssl", &format!("{forge} -out forged.pem"));
    assert!(is_forged, "{said}");
    run(site, "openssl", "verify -CAfile authority.pem forged.pem")
}

#[test]
fn the_authority_can_vouch_for_the_plant_and_for_nobody_else() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} --base-address 192.0.2.0"));
    let (is_good, said) = verify_forged(&site, "copy", "IP:192.0.2.2");
    assert!(is_good, "{said}");
    for (subject, names) in [
        ("copy", "DNS:bank.example"),
        ("copy", "IP:192.0.2.2,DNS:bank.example"),
        ("bank.example", "IP:192.0.2.2"),
        ("copy", "IP:192.0.2.0"),
        ("copy", "IP:192.0.2.6"),
        ("copy", "IP:2001:db8::1"),
    ] {
        let (is_good, said) = verify_forged(&site, subject, names);
        assert!(!is_good && said.contains("permitted subtree violation"), "{names}: {said}");
    }
    let (_, shown) = run(&site, "openssl", "x509 -in authority.pem -noout -text");
    assert!(shown.contains("Name Constraints: critical"), "{shown}");
    let lasts = |days: u32| {
        run(&site, "openssl", &format!("x509 -in authority.pem -checkend {}", days * 86_400)).0
    };
    assert!(lasts(730) && !lasts(825));
}

#[test]
fn after_a_renewal_clients_with_the_old_certificate_or_the_new_are_served() {
    let plant = Plant::start("--tls");
    let site = &plant.site;
    let served = || run(site, "openssl", &format!("s_client -connect {}", plant.socket("a"))).1;
    let certificate = |said: &str| said.split("CERTIFICATE-----").nth(1).unwrap().to_owned();
    let old = certificate(&served());
    fs::copy(site.path("plant/authority.pem"), site.path("plant/old.pem")).unwrap();
    site.ok("renew");
    eventually(|| (certificate(&served()) != old).then_some(()).ok_or("a new certificate".into()));
    let [old, new] = ["old.pem", "authority.pem"].map(|authority| {
        let ask = format!("-sSf --noproxy * --cacert {authority} https://{}/", plant.socket("a"));
        let (is_served, said) = run(site, "curl", &ask);
        assert!(is_served, "{said}");
        fs::read(site.path("plant").join(authority)).unwrap()
    });
    assert_ne!(old, new);
    let metrics = block_on(plant.client("a").metrics()).unwrap();
    let expiry =
        metrics.lines().find_map(|line| line.strip_prefix("baton_certificate_expiry_seconds "));
    let expiry = UNIX_EPOCH + Duration::from_secs_f64(expiry.unwrap().parse().unwrap());
    assert_eq!(expiry.duration_since(SystemTime::now()).unwrap().as_secs() / 86_400, 817);
    site.wait_for_health("healthy");
}

#[test]
fn after_rotations_an_old_authority_still_serves_and_the_new_one_refuses_a_stolen_key() {
    let plant = Plant::start("--tls");
    let (site, path) = (&plant.site, |name: &str| plant.site.path("plant").join(name));
    let is_served = |authority: &str| is_served(&plant, authority);
    let mut stolen = Vec::new();
    for kept in ["first.pem", "second.pem"] {
        fs::copy(path("authority.pem"), path(kept)).unwrap();
        stolen = fs::read(path("lines/line-01/c/tls.pem")).unwrap();
        site.ok("rotate");
    }
    assert_eq!(["first.pem", "second.pem", "authority.pem"].map(is_served), [true; 3]);

    plant.kill(&["c"]);
    fs::write(path("lines/line-01/c/tls.pem"), stolen).unwrap();
    plant.restart(&["c"]);
    eventually(|| is_served("second.pem").then_some(()).ok_or("the thief".into()));
    assert!(!is_served("authority.pem"), "the stolen key is still trusted");
}

#[test]
fn rotating_the_only_line_by_name_leaves_the_authority() {
    let plant = Plant::start("--tls");
    let files =
        || ["key", "pem"].map(|it| fs::read(plant.site.path(&format!("plant/authority.{it}"))));
    let before = files().map(Result::unwrap);
    let report = plant.site.json("rotate --line 1");
    assert!(files().map(Result::unwrap) == before && report["authority_replaced"] == false);
}

/// Its `authority.pem`, of which there is a copy in `old.pem`, allows no authority below it.
fn with_an_earlier_releases_authority() -> Plant {
    let plant = Plant::start("--tls");
    let path = |name: &str| plant.site.path("plant").join(name);
    fs::write(path("limit"), "basicConstraints=critical,CA:TRUE,pathlen:0").unwrap();
    let limit = "x509 -in authority.pem -signkey authority.key -extfile limit -out old.pem";
    let (is_made, said) = run(&plant.site, "openssl", limit);
    assert!(is_made, "{said}");
    fs::copy(path("old.pem"), path("authority.pem")).unwrap();
    plant
}

#[test]
fn an_earlier_releases_authority_goes_on_serving_until_its_clients_could_get_a_new_one() {
    let plant = with_an_earlier_releases_authority();
    assert!(plant.site.ok("rotate").contains("before the next rotation"));
    assert!(is_served(&plant, "old.pem"));
    fs::copy(plant.site.path("plant/authority.pem"), plant.site.path("plant/new.pem")).unwrap();
    assert_eq!(plant.site.json("rotate")["authority_replaced"], true);
    assert!(is_served(&plant, "new.pem"));
}

#[test]
fn after_a_theft_an_earlier_releases_authority_is_replaced_at_once() {
    let plant = with_an_earlier_releases_authority();
    assert!(plant.site.ok("rotate --after-theft").contains("cannot connect until"));
    assert_eq!(["old.pem", "authority.pem"].map(|file| is_served(&plant, file)), [false, true]);
}

#[test]
fn a_copys_expired_certificate_is_named_by_the_copy_and_by_the_commands() {
    let plant = Plant::start("--tls");
    let (site, own) = (&plant.site, "lines/line-01/a/tls.pem");
    fs::write(site.path("plant/names"), format!("subjectAltName=IP:{}", site.address(1))).unwrap();
    let sign = "x509 -req -in a.csr -CA authority.pem -CAkey authority.key -extfile names -days 0";
    for step in
        [format!("req -new -key {own} -subj /CN=a -out a.csr"), format!("{sign} -out old.pem")]
    {
        let (is_done, said) = run(site, "openssl", &step);
        assert!(is_done, "{said}");
    }
    let (_, key) = run(site, "openssl", &format!("pkey -in {own}"));
    let old = fs::read_to_string(site.path("plant/old.pem")).unwrap();
    fs::write(site.path("plant").join(own), key + &old).unwrap();
    eventually(|| {
        let said = text(site.output("status").stdout);
        said.contains("its certificate has expired: renew it").then_some(()).ok_or(said)
    });
    eventually(|| {
        let outputs = files_under(&site.path("plant/output")).into_iter();
        let said = String::from_iter(outputs.map(|path| fs::read_to_string(path).unwrap()));
        said.contains("this copy's certificate expired at").then_some(()).ok_or(said)
    });
    site.ok("renew");
    site.wait_for_health("healthy");
}

//! A pair joins before it has devices, and leaves after it has lost them.

use baton_rack::scripted::Reply;

use super::*;

const ILLEGAL_VALUE: u8 = 3;
const TURN: u16 = 110;

impl Works {
    /// Applies a file in which g1 has a partner, and skid 0 with these `keys`.
    fn add_the_pair(&mut self, keys: &str) {
        let path = self.site.path(&self.file(&north().with(0, "g1")));
        let text = fs::read_to_string(&path).unwrap();
        let keys = format!("\nheartbeat = 9\ntimeout_ms = 100\n{keys}\nport =");
        let (text, address) = (text.replace("\nport =", &keys), self.site.address(20));
        let partner =
            format!("[[gateway]]\nname = 'g1b'\npartner_of = 'g1'\naddress = '{address}'");
        fs::write(path, format!("{text}\n{partner}")).unwrap();
        self.run("apply plant north.toml --yes").unwrap();
    }
}

#[test]
fn a_pair_that_is_removed_first_shuts_its_valve() {
    let mut works = Works::start(&[north().with(0, "g1")]);
    works.add_the_pair("");
    works.wait_until_open(0);
    works.apply("plant", &north().without("g1")).unwrap();
    assert_eq!(works.valve(0), 0);
    works.site.ok("status --wait 1m");
}

#[test]
fn a_new_pair_drives_its_first_skid_though_that_has_seen_a_later_turn() {
    let (mut works, mut highest) = (Works::start(&[north().without("g1")]), vec![0, 1, 0, 0, 0, 7]);
    works.racks[0].set(baton_model::modbus::Table::Holding, TURN, &highest);
    works.racks[0].reply(move |it| match it.writes(TURN) {
        Some(_) if it.written < highest => Reply::Refuse(ILLEGAL_VALUE),
        Some(_) => {
            highest.clone_from(&it.written);
            Reply::Serve
        }
        None => Reply::Serve,
    });
    works.add_the_pair(&format!("turn = {TURN}"));
    works.wait_until_open(0);
    works.site.ok("status --wait 1m");
}

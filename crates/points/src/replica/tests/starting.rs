//! From a start to serving, on any disk and under any file.

use baton_model::{ActionId, ActuatorId, Owner, Stamp};

use super::*;

/// Its written points and its actuators are numbered as they are listed.
fn line_of(points: &str, actuators: &str) -> Line {
    let list = |names: &str, rest| {
        Vec::from_iter(names.split(' ').map(|it| format!("{{ name = '{it}', {rest} }}"))).join(",")
    };
    let points = list(points, "span = [0, 100]");
    let actuators = list(actuators, "safe = 0, actions = true");
    let text = format!(
        "name = 'L'
         copy = [{{ name = 'a', address = '::1' }}, {{ name = 'b', address = '::2' }},
                 {{ name = 'c', address = '::3' }}]
         gateway = [{{ name = 'g', address = '::4', simulate = true }}]
         unit = [{{ name = 'U', gateways = ['g'], points = [{points}], actuators = [{actuators}] }}]"
    );
    Line::parse("line.toml", &text).unwrap()
}

impl Trio {
    fn dose(&mut self, at: usize, actuator: u16) -> Result<Ticket, Error> {
        let command = Command {
            actuator: ActuatorId(actuator),
            value: 50.0,
            duration: Duration::from_secs(1),
        };
        let heard = Heard { stamp: Stamp::new(BootId(0), self.now.local), is_vouched_for: true };
        self.copies[at].replica.handle_action(
            self.now,
            ActionId("dose".into()),
            command,
            Some(heard),
            None,
            None,
        )
    }

    fn restart_all_on(&mut self, line: Line) {
        self.line = line.into();
        for at in [A, B, C] {
            self.restart(at);
        }
        self.run(5_000);
    }
}

#[test]
fn a_copy_takes_no_write_or_dose_until_its_own_disk_has_what_it_missed() {
    let mut trio = Trio::serving();
    trio.restart(C);
    trio.copies[C].disk = Health::Hung;
    trio.run(3_000);
    trio.save(A, 7.0);
    assert_eq!([trio.begin(C, vec![(POINT, 1.0)]), trio.dose(C, 0)], [Err(Error::CatchingUp); 2]);
    assert!(!trio.notices(C).any(|it| matches!(it, Notice::Standing(_))));
    trio.copies[C].disk = Health::Sound;
    trio.run(3_000);
    assert_eq!((trio.status(C).waiting, trio.read(C, POINT).value), (None, Some(7.0)));
}

#[test]
fn a_copy_that_has_waited_for_sensors_asks_a_majority_again_before_it_answers() {
    let mut trio = Trio::serving();
    trio.hear(A, G1, Part::Newest { stream: 0, mark: stream::Mark { era: 1, tick: 1 } });
    trio.run(300);
    trio.restart(C);
    assert!((0..1_000).any(|_| {
        trio.run(3);
        trio.notices(C).any(|it| *it == Notice::Standing(Standing::Serving))
    }));
    trio.run(300);
    for (is_cut_off, standing) in [(true, Standing::CatchingUp), (false, Standing::Serving)] {
        trio.copies[C].is_cut_off = is_cut_off;
        trio.run(2_000);
        assert_eq!(trio.status(C).standing, standing);
    }
}

#[test]
fn the_catch_up_rate_counts_from_when_a_peer_first_appears() {
    let mut trio = Trio::serving();
    Arc::make_mut(&mut trio.line).catch_up_rate = Some(trio.line.catalog.len() as u32 / 4);
    trio.restart(C);
    for (is_cut_off, millis, serves) in
        [(true, 6_000, false), (false, 3_500, false), (false, 4_000, true)]
    {
        trio.copies[C].is_cut_off = is_cut_off;
        trio.run(millis);
        assert_eq!(trio.status(C).standing == Standing::Serving, serves);
    }
}

#[test]
fn stragglers_from_a_former_life_keep_no_copy_from_catching_up_or_saving() {
    let mut trio = Trio::serving();
    trio.copies[C].is_cut_off = true;
    trio.run(2_000);
    for _ in 0..300 {
        trio.save(A, 7.0);
    }
    let stragglers = [A, B].map(|at| trio.copies[at].missed.pop().unwrap());
    trio.copies[C].is_cut_off = false;
    trio.restart(C);
    let run = |trio: &mut Trio, rounds| {
        for _ in 0..rounds {
            for (copy, (from, message)) in trio.copies.iter_mut().zip(stragglers.clone()) {
                copy.replica.handle_message(trio.now, from, message);
            }
            trio.run(48);
        }
    };
    run(&mut trio, 80);
    assert_eq!(trio.read(C, POINT).value, Some(7.0));
    let write = trio.begin(C, vec![(POINT, 8.0)]).unwrap();
    run(&mut trio, 40);
    assert!(trio.answer(C, write).unwrap().unwrap().saved);
}

#[test]
fn values_doses_and_a_survivors_batch_outlast_files_that_lack_their_names() {
    let (right, [q, r]) = (|| line_of("P Q R", "V W"), [1, 2].map(PointId));
    let mut trio = Trio::on(right(), |disk, line, copy| Store::init(disk, line, copy).unwrap());
    trio.write(A, vec![(q, 1.0)]).unwrap();
    trio.dose(A, 1).unwrap();
    trio.run(300);
    trio.survive(C);
    trio.write(C, vec![(POINT, 2.0), (r, 3.0)]).unwrap();
    trio.copies[C].is_cut_off = false;
    let pursued = |trio: &Trio| {
        trio.notices(B)
            .find_map(|it| if let Notice::Action(it) = it { Some(it.actuator) } else { None })
    };
    for wrong in [line_of("P", "V"), line_of("X Y Z", "T U")] {
        trio.restart_all_on(wrong);
        assert_eq!(pursued(&trio), None);
    }
    assert_eq!([POINT, q, r].map(|it| trio.read(B, it).version), [Some(Version::INITIAL); 3]);
    trio.restart_all_on(right());
    assert_eq!([POINT, q, r].map(|it| trio.read(B, it).value), [2.0, 1.0, 3.0].map(Some));
    assert_eq!(pursued(&trio), Some(ActuatorId(1)));
}

#[test]
fn writes_go_on_beside_a_disk_that_has_promised_the_highest_view() {
    // Each edge of the range, and of what is believed.
    let half = View::LAST_RESEED / 2;
    for highest in [half, half + 1, half + 3, half + 4, View::LAST_RESEED] {
        let mut trio = Trio::serving();
        let (mut disk, owner) = (MemoryDisk::default(), Owner::of(&trio.line, CopyId(2)));
        let first = registers::first_state(&trio.line, |_| Default::default());
        baton_log::Store::init_as(&mut disk, &owner, first, highest, None).unwrap();
        trio.save(A, 1.0);
        trio.copies[C] = trio.start(C, disk);
        trio.run(5_000);
        assert_eq!(trio.read(B, POINT).value, Some(1.0));
        for at in [A, B] {
            trio.save(at, 2.0);
        }
    }
}

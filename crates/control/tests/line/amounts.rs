//! A batch gets the recipe's amounts, or those that were written for it, and never those of another start.

use baton_model::Line;

use crate::rig::{Rig, seeds};

/// The phase shows the amount that it was given, and ends half a second later.
fn rig(recipes_amount: f64) -> Rig {
    let text = format!(
        "name = 'line'
         copy = [{{ name = 'a', address = '127.0.0.1' }}, {{ name = 'b', address = '127.0.0.2' }}, {{ name = 'c', address = '127.0.0.3' }}]
         gateway = [{{ name = 'g1', address = '127.0.0.4', simulate = true }}]
         [[unit]]
         name = 'K'
         gateways = ['g1']
         points = [{{ name = 'GO', span = [0, 1] }}]
         actuators = [{{ name = 'FEED', safe = 0 }}]
         phases = [{{ name = 'P', file = 'k.st' }}]
         [[unit.recipes]]
         name = 'R'
         parameters = [{{ name = 'Kg', span = [0, 500], initial = {recipes_amount} }}]
         steps = [{{ name = 'P', with = {{ Amount = 'Kg' }} }}]"
    );
    let source = "PROGRAM P VAR_INPUT Amount : REAL; END_VAR VAR_OUTPUT Given : REAL; END_VAR
        Given := Amount; Done := TRUE; END_PROGRAM";
    Rig::of(Line::parse_with("k.toml", &text, &[("k.st".into(), source.into())].into()).unwrap())
}

/// Makes the next batch, with these values beside its start, and gives its amount.
fn make(rig: &mut Rig, beside: &[(&str, f64)]) -> f64 {
    let number = rig.get("K-BATCH.NUMBER") + 1.0;
    rig.set_together(&[beside, &[("K-R.START", number)]].concat(), 0.0);
    rig.run(2.0);
    assert_eq!(rig.get("K-BATCH.NUMBER"), number);
    rig.get("K-P.Given")
}

#[test]
fn every_batch_gets_what_its_parameter_showed_or_its_start_said_and_nothing_of_another_start() {
    for seed in seeds(40) {
        let (mut rig, mut random) = (rig(100.0), fastrand::Rng::with_seed(seed));
        rig.run(10.0);
        let mut next = 100.0;
        for _ in 0..20 {
            let amount = f64::from(random.u32(1..500));
            let number = rig.get("K-BATCH.NUMBER") + 1.0;
            match random.u8(0..7) {
                0 => assert_eq!(
                    make(&mut rig, &[]),
                    std::mem::replace(&mut next, 100.0),
                    "seed {seed}"
                ),
                1 => {
                    assert_eq!(make(&mut rig, &[("K-R.Kg", amount)]), amount, "seed {seed}");
                    next = 100.0;
                }
                2 => {
                    rig.set("K-R.Kg", amount);
                    next = amount;
                }
                3 => {
                    // It comes too late.
                    rig.set_together(&[("K-R.Kg", amount), ("K-R.START", number)], 9.0);
                    next = 100.0;
                }
                4 => {
                    // It names the wrong batch.
                    rig.set_together(&[("K-R.Kg", amount), ("K-R.START", number + 5.0)], 0.0);
                    next = 100.0;
                }
                5 => rig.take_over(),
                _ => rig.restart(),
            }
            rig.run(1.0);
            assert_eq!(rig.get("K-R.Kg"), next, "seed {seed}");
        }
    }
}

#[test]
fn an_amount_that_follows_a_start_within_one_cycle_is_the_next_batchs() {
    for (earlier, beside, given) in [
        (None, None, 100.0),
        (Some(200.0), None, 200.0),
        (None, Some(250.0), 250.0),
        (Some(200.0), Some(250.0), 250.0),
    ] {
        let mut rig = rig(100.0);
        if let Some(amount) = earlier {
            rig.set("K-R.Kg", amount);
        }
        rig.run(1.0);
        let mut start = vec![("K-R.START", 1.0)];
        start.extend(beside.map(|amount| ("K-R.Kg", amount)));
        rig.set_together(&start, 0.0);
        rig.set("K-R.Kg", 300.0);
        rig.run(2.0);
        assert_eq!((rig.get("K-BATCH.NUMBER"), rig.get("K-P.Given")), (1.0, given));
        assert_eq!(make(&mut rig, &[]), 300.0);
    }
}

#[test]
fn a_start_does_not_get_the_amount_of_one_that_failed_in_the_same_cycle() {
    let mut rig = rig(100.0);
    rig.set_together(&[("K-R.Kg", 300.0), ("K-R.START", 7.0)], 0.0);
    assert_eq!(make(&mut rig, &[]), 100.0);
}

#[test]
fn a_start_does_not_get_the_amount_of_one_that_it_has_beaten() {
    let mut rig = rig(100.0);
    rig.set("K-R.START", 1.0);
    assert_eq!(make(&mut rig, &[("K-R.Kg", 300.0)]), 100.0);
    assert_eq!(make(&mut rig, &[]), 100.0);
}

#[test]
fn a_start_whose_amount_a_revision_has_made_the_log_forget_is_taken_back() {
    let mut rig = rig(100.0);
    rig.miss_hidden_writes(|rig| {
        rig.set_together(&[("K-R.Kg", 250.0), ("K-R.START", 1.0)], 0.0);
        rig.set("K-R.Kg", 300.0);
        rig.at_orders.clear();
    });
    rig.run(2.0);
    baton_known::still_fails("a-revision-takes-back-a-start", "no batch began", || {
        assert!(rig.get("K-BATCH.NUMBER") == 1.0, "no batch began");
    });
    // Until that is mended, the start's point must say so, and its amount must go to no other batch.
    assert_eq!((rig.get("K-BATCH.NUMBER"), rig.get("K-R.START")), (0.0, 0.0));
    assert_eq!(make(&mut rig, &[]), 300.0);
}

/// Whatever is written between two steps, the first start of the next batch gets what its amount was at its turn.
#[test]
fn no_later_write_hides_a_start_or_its_amount() {
    for seed in seeds(200) {
        let (mut rig, mut random) = (rig(100.0), fastrand::Rng::with_seed(seed));
        let (mut next, mut given) = (100.0, None);
        if random.bool() {
            next = 50.0;
            rig.set("K-R.Kg", next);
        }
        rig.run(1.0);
        let is_stalled = random.bool();
        let mut write = |rig: &mut Rig| {
            for _ in 0..random.u32(2..8) {
                let amount = f64::from(random.u32(1..500));
                let number = [0.0, 1.0, 1.0, 7.0][random.usize(..4)];
                match random.u8(0..3) {
                    0 => {
                        for _ in 0..[1, 40][random.usize(..2)] {
                            rig.set("K-R.Kg", amount);
                        }
                        next = amount;
                    }
                    1 => {
                        rig.set("K-R.START", number);
                        if number == 1.0 {
                            given.get_or_insert(next);
                        }
                    }
                    _ => {
                        rig.set_together(&[("K-R.Kg", amount), ("K-R.START", number)], 0.0);
                        if number == 1.0 {
                            given.get_or_insert(amount);
                        }
                        next = if number == 0.0 { amount } else { 100.0 };
                    }
                }
            }
        };
        if is_stalled {
            rig.miss_hidden_writes(write);
        } else {
            write(&mut rig);
        }
        rig.run(2.0);
        let made = (rig.get("K-BATCH.NUMBER") == 1.0).then(|| rig.get("K-P.Given"));
        assert_eq!(made, given, "seed {seed}");
    }
}

#[test]
fn a_flood_of_starts_gives_none_the_amount_of_one_that_it_has_hidden() {
    let mut rig = rig(100.0);
    rig.set_together(&[("K-R.Kg", 300.0), ("K-R.START", 7.0)], 0.0);
    for _ in 0..40 {
        rig.set("K-R.START", 1.0);
    }
    rig.run(2.0);
    assert_eq!((rig.get("K-BATCH.NUMBER"), rig.get("K-R.START")), (0.0, 0.0));
}
